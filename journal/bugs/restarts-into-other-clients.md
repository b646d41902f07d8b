# Nodes restarted into another client

Date: 2027-01-09

**Found by** an independent model tester of the verdicts.

**How it showed.** With `upgrades`, or after a stored upgrade scenario and new client names, a CometBFT node restarted as Malachite on its old files. Unmodified builds got blocking reports.

**Cause.** Five places changed the clients or nodes of a scenario and kept `Crash.client`: the fault generator, the mutator, `assign_clients`, the substitutions of triage, and the binding to new builds.

**Fix.** Each passes its variant through `model/upgrades.py`, which turns a restart into a plain one unless its pair is listed in the campaign or was in the original.

**Cost.** A rerun on renamed and rebuilt clients without `release_of` has no upgrade. A finding that needs one is then `inconclusive`.

**Test.** `tests/search/test_upgrades.py`.
