# A Python daemon's finding from b9eb912 did not replay

Date: 2027-01-09

**Found by** an independent model tester of the daemons and connectors.

**Symptom.** The faulty value held a timestamp in nanoseconds, and the replay gave one that was 800 ns earlier.

**Cause.** Simulator version 1 refused every `mremap`, so `realloc` of a large block made two more calls, each of which advances the clock.
Any daemon can make that call, unlike most of the other corrected ones.

**Fix.** A described daemon's finding of version 1 replays with that refusal for anonymous memory. A file mapping gets the corrected call, since
its refusal had only caused false reports.

**Not fixed.** The other corrected calls have no such switch: it would keep a second, faulty emulation of sockets and mappings. No real
finding is known to depend on them. `replay` names both versions if one does.

**Test.** `test_finding_of_simulator_version_1_replays_with_its_failing_mremap` in `tests/native/test_kernel_calls.py`, with a bundle of b9eb912.
