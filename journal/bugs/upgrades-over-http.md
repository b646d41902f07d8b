# Reruns ignored the `upgrades` of a campaign that was started over HTTP

Date: 2027-01-09

**Found by** an independent model tester of the operator's tools.

**How it showed.** A stored upgrade scenario never ran on a newly declared pair, and the verdict was `clean`. From a campaign file, it was `blocked`.

**Cause.** Reruns read the pairs from the settings that the command line appends to each target build. A program that uploads plain files has none.

**Fix.** A coordinator refuses a new campaign whose pairs are not in its builds. Giving reruns the pairs of one campaign would make the verdict of a set
of builds depend on the order of its campaigns.

**Cost.** A campaign with `upgrades` needs the command line of this release. Stored campaigns are not checked.

**Test.** `test_upgrades_that_the_target_build_does_not_list_are_refused` in `tests/cluster/test_request_validation.py`.
