# The daemon search ran no upgrade

**Found by** an independent model tester of the clients and connectors.

**How it showed.** A daemon's release aborted after every upgrade. A campaign of 200 scenarios was `clean` with 1 of 4 seeds, and with 3 of 4
if the old build was a `release_of` the new one.

**Cause.** The `daemon` stage, which gets five sixths of the work, used neither `upgrades` nor `release_of` builds. The deep stages lacked the latter too.

**Fix.** Both mix releases as the ordinary stage does. With `upgrades`, half of a daemon's series start with one, or a fifth if its rounds can be planned.
All 8 campaigns now block, and two on a correct release are `clean`.

**Cost.** Campaigns with `upgrades` plan fewer rounds. Those without `upgrades` or `release_of` generate the same scenarios as before.

**Tests.** The last three in `tests/search/test_generated_faults.py`.
