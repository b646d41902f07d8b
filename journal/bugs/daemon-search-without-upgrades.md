# The daemon search ran no upgrade

Date: 2027-01-09

**Found by** an independent model tester of the clients and connectors.

**How it showed.** A daemon's release aborted after every upgrade. A campaign of 200 scenarios was `clean` with 1 of 4 seeds, and with 3 of 4
if the old build was a `release_of` the new one.

**Cause.** The `daemon` stage, which gets five sixths of the work, used neither `upgrades` nor `release_of` builds. The deep stages lacked the latter too.

**Fix.** Both mix releases as the ordinary stage does. With `upgrades`, half of a daemon's series start with one, or a fifth if its rounds can be planned.
All 8 campaigns now block, and two on a correct release are `clean`.

**Cost.** Campaigns with `upgrades` plan fewer rounds. Those without `upgrades` or `release_of` generate the same scenarios as before.

**Tests.** The last three in `tests/search/test_generated_faults.py`.

## The gate

`clean` now needs a run of each declared pair, in which the node kept its files and restarted. That minimum alone would have failed correct builds:
with three pairs of Nerova releases, 393 scenarios and their small ones had each pair two or three times. So the first unit of a campaign begins with a
short scenario for each pair. Its crash fired in 98 of 100 tries for Raft, and in all for Nerova (100), Tendermint (30), etcd (12) and CometBFT (12),
without any report. A pair gets up to four tries.

**Cost.** One short run for each pair and campaign. A stored campaign with `upgrades` has no such count, so it is `incomplete` until an upgrade of each pair
is submitted to it, or another campaign replaces it.

**Tests.** `test_clean_needs_a_run_of_each_declared_upgrade`, and the last two in `tests/search/test_upgrades.py`.
