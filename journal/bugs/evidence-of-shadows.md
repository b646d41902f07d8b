# What shadows showed, and nobody read

Date: 2027-01-09

**Found by** three independent model testers of the verdicts, and by reading the comparison.

| How it showed | Cause | Fix |
|---|---|---|
| With five builds, a submitted scenario of one client never ran on the faulty fifth, and was `clean`. | A node had at most three shadows. | It has every comparable build. |
| One client's failure hid a shadow's failure, vote or value anywhere in that run. | A failed shadow was noticed only by its missing votes, and was skipped if any node had failed. | A result lists `shadow_failures`. A build is compared up to its failure. |
| One shadow's deviation or other value hid a later one of another shadow. | Only the first of each node was read. | The first of each node, height and pair of sides is read, and each shadow's first other value. |
| A failure, violation, vote or omitted vote vanished if it did not recur in a plain run, or with its build on the node. | A report needed such a run. But a shadow gets one input in each step, and its node's timeouts and blocks. | The report `is_shadow_only`, and replays with shadows. |
| A crash rule discarded a shadow's failure or vote, although it fired later or never. | The test looked at the scenario's rules. | It looks at the crashes before the observation. |
| A shadow's flood, or a long run with many shadows, ended the comparison silently. | The full run blamed a node, and the plain run did not repeat that. | It is truncated, and a flooding shadow fails. |

A shadow's own failure or vote counts only on an honest node that has not crashed within a step, and only with exact shadows.

**Cost.** With n comparable builds, a run with shadows has n instances for each node, and not at most four.

**Tests.** `tests/simulator/test_masked_evidence.py`.
