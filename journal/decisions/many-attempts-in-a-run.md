# Many attempts in one run of a daemon

Date: 2027-01-10

## Problem

A run of etcd or NATS costs 1 to 3 core-seconds, so 2 core-hours are a few thousand runs. Each added one fault. `python -m benchmarks.first_hits` runs the search
without triage. At 7bba2ea2, with seed 1, it gave these core-seconds to the first hit. The machine had two to four times as many runnable processes as cores.

| Bug | First hit | What the search lacked |
|---|---|---|
| etcd 14370; 18667; NATS 6888 | 25; 32; 46 | |
| etcd 14571; ASA-2024-011; ASA-2025-003 | 146; 155; 268 | |
| etcd 14382; 14685; 17780 | None in 181; 142; 446 | Enough crashes right after a particular request |
| etcd 13766; 20271 | None in 300; 451 | Suspensions in the code of a rare operation, such as the installation of a snapshot |
| NATS 5939; 6459; 6944; 7424 | None in 407; 457; 448; 472 | A second and a third outage within a catch-up. A unit ended after about six runs of a series. |
| ASA-2024-009 | Not run | State sync, and a false reply of an RPC server |

## What was added

| Change | Reason | Measured by itself |
|---|---|---|
| **Restart cycles**: up to eight times, a few requests and then a crash of one node | A restart costs a quarter of a run. The triggers are the requests' own events, so no earlier run is needed. | etcd 14685 in 1 of 12 runs of a cluster. etcd 17780 in 0 of 120 runs. |
| **Rotations**: up to eight outages, each as the previous minority returns | A quorum that depends on a node in its catch-up is the common part of the four NATS reports. | NATS 5939 in 1 of 127 runs, whose log has both stalls of the catch-up. 6459, 6944 and 7424 in 0 of 134, 116 and 112. |
| Outages that start within an election, and crashes of the returning node at a sync | The reports of 6944 and of ZooKeeper need a leader that cannot use its votes. | No. The row above precedes it. |
| Suspensions at the blocks that a step first ran, with up to 16 different requests meanwhile | A traced block is new to its process, so a suspension there fires in exactly that step. | One hit of etcd 13766. None of 20271. |
| Outages and joins around a rare step; crashes of all nodes at points of their own; moved crashes | They combine a request's state with each way of recovery. | No |
| A third of the mixes ignore the weights | A template with weight 1 was in 3% of the mixes. | No |
| Units of daemons last up to 48 instead of 18 seconds of work | A series of nine runs never ended. | No |

## What failed

- Without restart cycles, the other changes hit neither etcd 14382 nor 14685 in 350 core-seconds. With them, the next seed hit both within 43.
  Two further seeds hit each of them once, so the gain is small against the variance. Cycles were then 6% of the runs, and their share was raised.
- The first cycles counted every write as a height, and ran up to 18 seconds past their last crash.
- The benchmark first applied the score's test of timing to each hit, which took more CPU than the search. Its plain test with the patch also counts other
  bugs whose window the patch moves. Three of its "hits" of 20271 and five of 14382 were forks of other bugs, by a model's reading of their scenarios.
- NATS multiplies its clock by ten, and so its messages take 1 to 7 ms of a run. A fault at a time seldom falls within a catch-up. Most outages of a rotation
  therefore start at a sync of the returning node.

## What the remaining misses need

| Bug | Need |
|---|---|
| etcd 17780 | No write between a deletion and the end of its compaction. `submit` writes every 600 ms, and a compaction of one key at a time takes about as long. A scenario cannot switch `submit` off. |
| NATS 6459 | By the code, a stop during a catch-up that follows a restart, and then no further message until that replica leads. A gap alone reads as a removed message. |
| NATS 6944, 7424 | Three outages, each within a window of a few messages. Estimated at 1 in 1,000 rotations for 6944. |

## The score

[docs/benchmarks.md](../../docs/benchmarks.md#real-bugs) has the trials on 1950495f. Triage decided them: the four missed bugs had 15 to 315 scenarios, and replays of other bugs took most of the rest.
Rotations and cycles make an original form last 8 to 15 simulated seconds, and it is replayed 100 times. Keeping only the minimized form, as for Ethereum, was not tried.

Cycles also exposed two gaps in triage, which d9561e12 closed:

- The test of a self-disagreement removed the crashes, so the requests after a restart were never sent. etcd 18667 needs no fault, and became a finding at 913 core-seconds. It is now a report at 282.
- The minimizer could not remove an earlier cycle, since the later rules count restarts.
