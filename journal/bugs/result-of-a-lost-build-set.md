# A result was dropped if a restore had lost its set of builds

Date: 2027-01-10

A result named its builds only by an id. If the backup had no campaign with that id, the coordinator answered 404, and the worker dropped a
divergence. Builds with the same digests under other client names could then be `clean`.

A result now has the whole set of builds. The coordinator starts and stops a campaign on it, and records the result as that of any lost campaign.

The files can be lost too, and a finding is saved only with its builds. Registering the campaign without them would break that promise.
Holding the result until an admin uploads them would lose it with the worker. So the coordinator answers 424, and the worker uploads its copies.
Other workers then run those files, so a worker must not be able to choose them: each assignment has a signature of its set of builds, under a
key that is not in the log.

A result that is held across both a restore and a renewal of the coordinators' certificate is still refused.

A later check held each kind of result across a restore. That of a confirmation left no trace, because its occurrence was lost, and one waiver of the restore then gave `clean`.
It now counts as an unconfirmed hit, as an analysis without its candidate does. The scenario itself stays lost.
