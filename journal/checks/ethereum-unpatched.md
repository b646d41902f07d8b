# A campaign on unpatched Prysm and Lodestar

Date: 2027-01-10

`forkhunt run --scenarios 300` ran on the builds of 03fa00af, with 9 executors on a host at a load average of 60 to 230. **It was stopped after 36
minutes, before its verdict.** It had then counted 134 scenarios, and its executors had run 183 distinct ones. 173 of those had faults.

| | |
|---|---|
| Core-seconds for a scenario | A mean of 61, a median of 57, and at most 183 |
| Scenarios with crashes; partitions; pauses; skews; twins | 147; 126; 50; 23; 7 |
| Divergences, violations and client failures | None, also of the [new check of weights](../decisions/ethereum-weights.md) |
| Audits | 23, all with equal digests |
| Stalls and lag | One lag, whose attribution had not ended |

## The lag

A Prysm node crashed in slot 5, and restarted with only the genesis in its fork choice. It built its own chain, and had finalized nothing when the
other nodes reached epoch 16. It had three peers, and logged no error about a block.

The likely cause is in Prysm. Its database still has the blocks from before the crash, so it does not fetch them again. `validatePhase0Block` marks
a block as bad if its parent is not in the fork choice. We read that in the source, and did not confirm it with a debug log or outside the simulator.

## No edits

No scenario edited a message, and 29 only surveyed them. A unit has time for one iteration of that stage, and pins its corpus at its start. So
concurrent units kept repeating the first surveys. For a daemon with a slow start-up, a survey is now followed by its first edits.
