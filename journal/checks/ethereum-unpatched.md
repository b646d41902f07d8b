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

The cause is in Prysm, as a run with `--verbosity=debug` on e00db23f confirmed. In epoch 0, it logs "Chain started within the last epoch - not syncing". Its database
still has the blocks of slots 1 and 3, and its fork choice does not. So `validatePhase0Block` rejects the block of slot 4 as "not descendant of finalized checkpoint", and
caches it as invalid. Prysm then rejects every descendant and every vote for one. It was not repeated outside the simulator. The search still restarts nodes in epoch 0.

## No edits

No scenario edited a message, and 29 only surveyed them. A unit has time for one iteration of that stage, and pins its corpus at its start. So
concurrent units kept repeating the first surveys. For a daemon with a slow start-up, a survey is now followed by its first edits.

## A second campaign

`forkhunt run --scenarios 20 --seed 2` ran on a5ff83d5, with one executor that got a third of a core. **It was stopped after 7 scenarios** and 762 core-seconds. It also ran one
survey, one edit of a block and one audit. It had no report, and the stop was the only reason for its `incomplete`.

So edits have run in campaigns, but hardly: this one, and about three in [the unseen trials](ethereum-unseen.md). None gave a report. A campaign of only edits was given up for lack of memory.
