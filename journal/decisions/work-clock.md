# One measure of work

Date: 2027-01-08

## Problem

Budgets counted events, with a divisor for native builds and separate estimates for rules, failures and scripts. A build with a
million instructions a message turned 30 s into 274, and one with two million a step gave no scenario in 234 s. Among the
stages, the estimates were off by up to 2, so large clusters got 42% of the CPU instead of half.

## Options

- **CPU time** is exact, but a lost unit must find again what its worker found.
- **A counter in each simulator** misses tapes, scripts and probed runtimes, unless each passes it on.
- **A process-wide clock** (chosen). The runtimes advance it themselves, so no caller can forget to. Its cost is that filling a
  cache must be excluded by hand, or a result depends on the executor's earlier tasks.

The clock counts in units of fuel. My first version rounded on each read, which made a difference depend on the remainder that
earlier tasks had left. A read now drops the remainder. Coverage probes use fuel too; each costs exactly six units, which are refunded.

## Calibration

The coefficients are rounded from non-negative least-squares fits of each iteration's CPU time, on a shared 32-core AMD EPYC.
`python benchmarks/work_clock.py CAMPAIGN.toml` gives CPU seconds for each second of work, here in one run each:

| Builds | Ratio |
|---|---|
| Nerova | 0.76 |
| Tendermint | 0.76 |
| Raft | 0.90 |
| Nerova with a million instructions a message | 1.04 |
| Nerova with two million iterations a step | 0.52 |
| Nerova with an endless loop | 1.56 |
| CometBFT daemons | 1.15 |
| etcd daemons | 0.96 |

After large runs lost most of their probes, an event's work fell from 0.1 to 0.05, which is what the profile gives it. In five
units on a busy machine, the large stages then had ratios of 0.96 and 0.99 and took 51% of the CPU. Small clusters and scripts
had 0.89 to 1.15, operands 1.33 and the sanitizer 1.59.

A microsecond runs 4,000 to 17,000 units of fuel, depending on the code, and no deterministic count can tell which. A native
build's instructions cannot be counted at all, so its system calls stand for them.

## Bounding a run

At first a run simply stopped at its limit. That made a build that livelocks after a restart `clean`: its runs were dropped, and
no other showed the stall. Slowness and a livelock look alike until the stall timeout. So a stopped run is now cut to the rules
that fired and one more height, and that runs to its end. The livelock is reported, and its 60 s campaign takes 257 s.

Wall time of `forkhunt run` with one executor, or two for CometBFT, one run each at a load of 25 to 120:

| Builds | Duration | Before | Now |
|---|---|---|---|
| A million instructions a message | 30 s | 274 s | 54 s |
| Two million iterations a step | 10 s | over 300 s | 50 s |
| An endless loop | 30 s | 71 s | 52 s |
| That with `fuel = 2_000_000_000` | 30 s | 522 s | 102 s |
| CometBFT | 120 s | 1.5 to 3.4 times a duration of 880 s | 194 s |

What remains is the first unit, which the duration does not count, and the triage of the last units' results.

## Naming a slow build

A unit that was slow runs four nodes of each build without faults. The work of an event is 4 to 8 for Nerova's builds, and 109 and
1,896 for the two slow ones. CometBFT's adapter takes 14 times as much as Malachite's, so it is named too. The first version
sampled for 1% of the unit. In a short unit Go's starts used that up before any event, which named Go.
