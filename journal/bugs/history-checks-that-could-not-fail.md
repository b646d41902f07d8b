# The history check missed wrong verdicts, and charged a wrong failover

Date: 2027-01-09

**Found by** an independent model review of the design, and a model tester of the cluster.

| Error of the checker | Now |
|---|---|
| After any waiver of a report, no `clean` on those builds was checked against reports. | `clean` needs one waiver for each symptom, and one for each submitted scenario that fails there. |
| Nothing compared the coordinators. | The audit reads the first again. Where its two replies agree, the others must too. |
| A scenario limit was compared with all campaigns on the builds together. | It is also compared with the campaign's own count. |
| A query that began 0.155 s before an outage, and waited through it, was charged to the next single fault: 2.5 s. | A query counts until an outage begins. |
| Every fault that was not single excused queries, also those of a worker or a clock. | Only a fault of several servers does. |

A query that is sent during an outage still counts for no fault: the promise allows its refusal.

Both checkers were run on histories of b9eb912 with the real engine:

| Case | Wrong runs | Old checker | New checker |
|---|---|---|---|
| Two traps, and `clean` after one waiver | 1 of 1 | Nothing | `known_failure` |
| Two schedulers, and `clean` beside `incomplete` | 2 of 4 | Nothing | `disagreement` in those 2 |
| A control of each | 0 of 2 | Nothing | Nothing |

**Cost.** None. No limit, timing, workload or seed changed.

**Test.** `tests/history/test_checker.py`.
