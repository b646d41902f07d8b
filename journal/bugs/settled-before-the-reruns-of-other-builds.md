# A settled `clean` became `blocked`

Date: 2027-01-09

**Found by** an independent model tester of the cluster, without a fault. `gate --wait` passed a release whose submitted scenarios the previous release had yet to rerun.
One diverged there, and 30 s later the recheck of that finding blocked the new release.

**Cause.** A campaign waited for the triage of other builds, but not for their reruns of its own scenarios, which lead to it.

**Fix.** It waits for those too, and a worker that is limited to the campaign runs them. The first version waited for no blocked builds, and a second tester showed that those with an open
or the latest campaign still rerun scenarios.

**Not awaited.** Omitted hits. Nor does a campaign wait for the search of another: that can last for days, and its
findings are later evidence.

**Cost.** A campaign that keeps scenarios settles only after each earlier release that is not blocked has run them, and its own open rechecks before that.

**Test.** `tests/cluster/test_settlement.py`.
