# Single-node fuzzing and lifting

## Problem

Cluster runs missed bugs that need several rounds, restarts or a particular value: a quorum hides a wrong vote, and each state
needs every node's help. A C++ prototype showed that feeding one node directly sees most of them in seconds, and that turning a
wrong vote into a fork within the fault budget was the open part.

All figures are from a shared 32-core machine at a load of 25 to 60, mostly from one seed. Treat ratios under 3 as noise. The
bugs were known while the grammar was written, so none of this estimates unseen bugs.

## Decisions

**One interpreter for both stages.** An operation asks for "a quorum of prevotes for this block". With every other key, the
harness signs them. Within the budget, it signs for a third and leads real honest nodes to cast the rest, recursively: catch up,
reach the round, get the proposal. So the minimized script keeps its meaning in lifting, at any depth. The prototype's lifting
gained nothing from its seed script. Here, bugs planted behind round 12, round 256 and height 40 forked in 1, 11 and 4
core-seconds.

**One percent is enough.** With stakes of 1, 33, 33 and a Byzantine 33, the quorums are those of four equal nodes. Most voting bugs
fork with 1% on the faulty build. In 52 of the prototype's 69 forks one node had over two thirds.

**The harness copies the simulator's clock, seeds and disks,** so an execution is exported as timed `inject` rules, and replay needs
nothing new. A scenario rule that fires timers on demand would have decoupled the nodes, but changed the format and the kernel.
The copy was wrong in 3 of 200 executions, where two timers expired in one millisecond, and in 0 of 200 after ordering those.

**Long waits are pauses.** A timeout in round 500 lasts 100 seconds, and resend timers took most of all steps. A `pause` rule makes a
wait two steps: iterations of medium depth went from 42 to 104 scripts a second, and deep ones from 16 to 47.

**Constants, not operands.** The dictionary prefers constants that only one build compares with: 54 of them for the three clients.
It takes 1 to over 15 core-seconds for a magic amount. Operand replacement was not built here, since the operand stage solves
transaction values in about 3.

**Known causes are switched off.** With 52 bugs planted, the first version spent 60% of its time lifting, mostly bugs that it had
already lifted, and a quarter minimizing. Bugs with a finding of their own, by the stages' core-seconds:

| Version | Core-seconds | Bugs of 52 | Duplicate forks |
|---|---|---|---|
| No interventions | 147 | 24 | 249 |
| Interventions of known causes | 149, 229 | 25, 28 | 84, 92 |
| Also shares for frequent symptoms | 114, 118 | 28, 26 | 112, 132 |
| Also low priority for abstentions | 166 | 30 | 128 |

The gains in bugs are within the noise of such short runs. About five causes in six had an exact intervention. Leads had not
stopped growing (364 in the last row), so a long campaign may still spend most of lifting on known bugs.

## Results

`benchmarks/stages.py`, each of 52 bugs alone, no cluster runs, cap 15 core-seconds: 42 gave a lead and 39 a fork.

With cluster runs, core-seconds to a fork in three trials, cap 60. Cluster stages found the last four, and one trial of the fourth:

| Bug | Trials |
|---|---|
| `buffered-lock-wrong-height` | 28.6, 11.4, 11.1 |
| `conflicting-entries-unverified` | 7.8, 2.0, 2.5 |
| `vote-height-unchecked` | 3.3, 20.4, none |
| `replay-filter-keeps-failed` | 0.7, 6.4, 1.5 |
| `lock-table-full` | 0.1, 1.3, 0.9 |
| `c-4099` | 12.0, 3.1, 2.8 |
| `go-7352` | 21.4, 3.5, 3.0 |
| `c-amount-range` | 7.0, 3.3, 2.7 |

`account-table-never-grows` did not fork in two trials of 60.

- **Mutants:** of 110 drawn at random, with about one core-second each, 80 gave a lead, 40 a report and 27 a fork. Of 19 that a
  short campaign had called clean, 4 gave a lead in 15 core-seconds, 3 a report, and none a fork.
- **Correct builds:** no lead in 20 core-seconds, and `clean` after 7,402 scripts in a campaign. Of six builds that only write their
  disks differently, none gave a report in 20 core-seconds. `extra-syncs` and `snapshot-every-height` gave 6 leads and 1: after
  a crash within a step no cut is equivalent for two builds.
- **CPU** in that campaign: `explore` 65%, `single_node` 35%, `lift` under 1%.
- **Speed:** 150 to 260 scripts a core-second on three builds, against a goal of 1,000. A short script has about 22 steps on each
  build, and the clients and their resets take about a third of its time. The prototype's scripts were shorter.

## What failed

- **Two quorums in one round.** The simplest script for a lock bug often has them, and can never be lifted. Justifications now
  avoid such rounds, and a lead that failed to lift explains no other difference. `held-out-02` went from no fork to 0.5 to 15
  core-seconds.
- **Asking the subject last.** It used up the honest nodes that the second certificate needs. Completion now asks it first.
- **Replacing hints.** An execution that stopped early lost the proposers and prevotes that later operations need. Hints are merged.
- **Deep states by count.** Uniform loop counts let one iteration take seconds. Each magnitude of cost now has a fixed share.
- **Long scenarios are slow to minimize.** Injected messages form a hash chain, so almost none is removable, but the minimizer tries
  each. The analysis of 434 and of 1,010 rules did not end in 100 seconds. With a limit of 50,000 injections in failed runs it took
  20 and 27. Letting the network run the plain heights would avoid the chain, and was not tried.
- **Not found in 25 core-seconds:** planted lock bugs behind height 300 and behind a full message buffer.
  `votes-use-previous-powers` gives leads in seconds, and was not lifted.
