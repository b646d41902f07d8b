# A report was minimized into a lag of the protocol

Date: 2027-01-10

## Symptom

To find further failures of the demo cheaply, the correct builds were tested as the fix of 296 findings and minimized reports on its seeded builds, with the
search cut to one variant. That took 8 core-minutes. One lag of the C client was `same_symptom`, which no closure accepts.

## Cause

Its original scenario lags only on the old C build, in 7 of 24 timings. Its minimized one lags on every build, old and new, in about half of them.

1. The last check of the minimization attributed that lag again, and accepted any result that named C. The attribution had moved to a default cluster with the
   same faults, where the bug does show, and had named all three builds.
2. The test of a fix compared the lag of the new C build with one run of each reference. Both finished with that seed.

## Fix

1. A stall that is specific to a build must stay specific, in the same cluster.
2. The new build and the references get 20 timings, and the new one must stall over three times as often. This also covers the variants of the search,
   any of which can meet a stall of the protocol.

The first version counted all references, also a suspect that always stalls. Two builds that both stall then passed as the fix of a tie, which
`test_fix_of_one_of_two_clients_that_avoided_a_stall_...` caught. Only those that have finished count now.

The tests are in `tests/triage/test_true_fixes.py`, with the fixture `protocol_lag`.

## A missed value

A user's exact fix of raftkv was `missed_values` for 4 of 5 findings. In the one that was examined, a scenario of 6 heights diverged at height 13, on a node that had
installed a snapshot. The test looked for that node's value only at height 6, which the snapshot skips. The height of the divergence now counts too.
