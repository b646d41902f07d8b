# Search: which feedback pays

Date: 2027-01-08

## Problem

A quorum masks most voting bugs, so random faults almost never turn one into a fork. The figures are mean core-seconds to
the first hit, with one bug planted, from `experiments/search_ablation.py --budget 50` of bd9548c, on a loaded 32-core AMD EPYC: one
run for each cell, so differences under about 20% are noise. No held-out bug was used.

## Ordinary scenarios

Each scenario enables only some kinds of input (swarm testing), so that one bug does not hide the others.

| Part | Choices |
|---|---|
| Cluster | Zipf, equal, small or huge stakes. Often one client has most of the stake. Byzantine nodes usually take the whole fault budget. |
| Faults | Drops, delays, partitions, pauses, clock skew, corruption, crashes and repeated restarts |
| Transactions, forgeries, schedules | From the plug-in. |

A quorum masks one wrong vote unless the tally is on its boundary, so BFT plug-ins plan the rounds of a height:

| Round | Plan |
|---|---|
| Idle | No proposal arrives. |
| Below quorum | Too few nodes lock a block to decide it. |
| Commit | The smallest quorum locks a block, and one node decides it. |
| Split | Two sides get two blocks. |
| Conflicting proposal | Another block misses a quorum by one vote. |
| Minority commit | A minority precommits a block that the others abandon. One node of each client learns of it live, from its buffer or by catch-up. |

Groups of nodes get different histories of locks, crashes and late arrivals. Forgeries
[edit](../../docs/scenarios.md#edits) any field of any message, and sign it again.

## Deep scenarios

Most have up to 310 heights at 16 nodes, and 5,000 at 4. A few have four times as many, and slow builds get fewer. The
plug-in's history fills, ages and churns the state. Up to three episodes follow: 270 restarts or failed rounds at most, many
late heights, a long lag, clock jumps of up to a year, or stale messages.

## Each source of feedback alone

| Variant | 12 schedule-dependent bugs | The 6 slowest other bugs |
|---|---|---|
| The generator alone | 4.10 | 5.64 |
| Protocol-state features, 30% mutants | 4.58 | 7.01 |
| Edge coverage of all builds, 30% mutants | 3.87 | 7.83 |
| Deviations between builds, with escalation | 2.15 | 6.19 |
| Deviations, plus state features with 10% mutants (chosen) | 1.89 | 4.77 |

- **Corpus mutation alone does not pay**, whichever coverage fills the corpus. Both kinds of feature saturate within a
  few hundred scenarios, and a mutant then mostly repeats its parent. It is kept at 10%, where it costs nothing measurable,
  because a plug-in without a good generator has nothing else. Edge coverage is not used by campaigns.
- **Deviations pay**, and most on the hardest bugs: `quorum-two-f-plus-one` and `votes-use-previous-powers` went from no hit
  in 50 core-seconds to one every 6 to 10. Builds differ on equal inputs far more often than they fork.
- **The generator matters more than any feedback.** Planning whole rounds from predicted powers took
  `justification-any-value` from 8 to 2 core-seconds, and `second-vote-after-restart` from no hit in 80 to 8.
- Distance to a fork is only a coarse feature (a vote against a finalized value), and was not measured apart from the
  other state features. Comparison operands and branching from snapshots were not tried: the planner already puts every
  tally on its boundary, and a 10-height prefix costs less than saving 16 to 64 instances.

## Many bugs at once

- A burst first ended at any divergence. With a frequent bug in the same client, that bug ended nearly every burst, and
  `second-vote-after-restart` was missed in two campaigns of 0.5 and 0.7 core-hours. A burst now continues past known
  causes other than its own, and the next campaign of 0.7 core-hours saved all 28 tuning bugs.
- A bug in 43% of scenarios hid one in about 1 of 5,000, twice over. Its trigger was "any transaction", so steering
  removed them all. With that narrowed to transfers, the rare bug was hit but still got no finding in 44,000 scenarios:
  the minimizer replaced its transaction with the simplest one, which the frequent bug also fails. See signatures.md.

## A protocol without schedules

A Paxos plug-in written from the guide alone forgot its accepted value on restart, and 3,000 scenarios returned `clean`.
Independent faults rarely meet at one height. The default schedule now loses one message type of a height and restarts
most nodes during it, which finds that bug within the same 3,000.

## The untuned measurement, and what it showed

The 15 held-out bugs were first run at commit d6236b7 (the figures are in docs/benchmarks.md). They missed three targets: 86%
of all bugs and 67% of the held-out ones in 2 core-hours, 8.9 times Twins, and 1.4 times `unguided`. Only then were they
read. Every figure after this point is tuned on them.

**Alone,** three were mostly missed. Each needed a history that the planner could express but almost never drew: a crash
while the decision is being recorded, a torn write in a round before the lock, and a lock on one block that is renewed
after a quorum for another. With those added, they take about 20, 15 and 55 core-seconds.

**Together,** triage was the problem, not the generator. The rows are single 12-process runs of 0.57 core-hours with all 43
bugs, cumulative, counting only forms that diverge with their bug alone. Runs of one version differ by about 2 bugs.

| Change | Bugs | Analyses that ended at a known fork |
|---|---|---|
| Start | 31 | 871, in 838 core-seconds |
| Forks with only known deviations are doubtful duplicates; steering needs observed hits; rerun without the trigger | 33 | 238, in 321 |
| Fewer runs for a cause that the unit has seen; no bursts for known behaviors | 33 | 225, in 287 |
| A trigger with a crash, or with no rule, is never sufficient; an extra rule is another cause | 37 | 212, in 330 |

- Substitution assumes that the substitute is correct. With five voting bugs in each client it almost never is.
- Steering was the largest hidden cost. Probes near a minimal scenario rated `crash; block reward` as certain, so crashes
  were removed from a quarter of all scenarios, and another quarter were redrawn for having unequal rewards.
- I expected bursts to dominate the CPU. They are a third of the runs and 3% of the time. Recognizing duplicate forks is 25%.
- Forbidding a fork's minimization to introduce known deviations gave 36 bugs, no better, and was left out.

In real campaigns of 2 core-hours, these changes together took the median from 37 to 40 bugs. Findings per bug stayed near 3.

## Values, capacities and long histories

Two thirds of a new set of bugs need a value, a long history, a capacity limit, several restarts or late rounds. To tune
without it, `benchmarks/patches/canaries.patch` plants 52 such conditions in the C client. They only log, so one search
times them all. The same model wrote them and the search, so they show what is reachable and little more. The machine had
a load of 40 to 100 on 32 cores: treat time ratios under 2 as noise.

The search before this work met 9, 11 and 8 of them in 80 core-seconds. Each row below has three seeds, the new generators,
and no script stages (`benchmarks/canaries.py --cap 80`). Times are geometric means of medians, and a miss counts as 80.

| Feedback | 15 values: met | Seconds | 37 others: met | Seconds |
|---|---|---|---|---|
| None (`unguided`) | 3, 2, 2 | 66 | 26, 31, 31 | 10 |
| Dictionary | 6, 6, 5 | 48 | 31, 28, 30 | 14 |
| Operands | 11, 10, 9 | 20 | 26, 29, 30 | 12 |
| High-water marks and checkpoints | 3, 2, 1 | 60 | 23, 28, 29 | 13 |
| All three | 10, 10, 7 | 23 | 28, 25, 28 | 13 |

The last four rows also have shadows and the protocol-state corpus.

- **The generator gave most of the gain again.** Histories and deep faults alone meet about 30 conditions.
- **The target of 3 times is met only for values** (2.9, limited by the cap). On the 31 conditions that take `unguided` over
  10 seconds, all feedback is 1.8 times faster. On the other 21 it is 1.7 times slower: shadows and probes cost time there.
- **The solver beats replacing operands.** Two equal steps give each comparison's slope, so sums, sizes, quotients and range
  checks need no separate mechanism, and the distance probes are unused. It needs tiny scenarios, because a site keeps only
  its last eight operands. Alone it meets 12 or 13 value conditions in 10 core-seconds. Two conditions joined without a
  branch (a fee and an amount), and three on one address, were never met.
- **The dictionary adds nothing measurable to the solver.** It stays because it also works in deep and large runs, which
  the solver does not see. It holds about 110 constants, and Go's compiler hides some, such as 256, from the scan.

### High-water marks: no gain shown

The deep stage alone, for 110 to 130 core-seconds. "Beyond" counts five conditions at or past the generator's largest sizes.

| Parents | Met | Beyond |
|---|---|---|
| None | 37, 40 | 1, 1 |
| Late entries, marks at powers of 2 | 36 | 0 |
| Holders of a mark, weighted by its level squared | 30 | 0 |
| Holders of a mark, each once (chosen) | 38, 38, 39 | 1, 3, 2 |

- Marks at powers of 4 were my first choice. A mutant doubles its parent, so half of the steps earned no mark and were lost.
- Weighting by level chose runs of thousands of empty heights, and runs per second fell to a third.
- A checkpoint saves less than I expected. Python still encodes every rule, and a node's first restart replays all of its
  file operations. Its gain was not measured apart from the marks.
- They stay, at under a third of one stage, because nothing else passes the generator's limits. A campaign of hours should
  decide whether they are worth it.

### Costs

- `compile_rules` sorted its rows once for each rule, and the prediction copied all accounts for each transaction. An undo
  log and resuming from the previous prediction leave the bytes and features of 2,792 scenarios unchanged.
- A small cluster is cheaper than its message count suggests only without Python: an ordinary scenario of 4 to 7 nodes takes
  about 12 ms, mostly in the adversary and in restarts. So a run's cost now counts its rules and output bytes.
- Frequent bugs end deep runs early. With all 43 seeded bugs, 79% of them diverged, and only 38% of their heights came before
  the first divergence. Plain genesis and feature sets are now more common. No mechanism learns which features to avoid.
- Minimizing a capacity bug takes a run for each of hundreds of transactions: 11 core-seconds to over 25. Simplifying every
  field of each took longer still, so large workloads are simplified in bulk.
- The series of restarts found a real bug in the example client of the protocol guide. After a process crash it reported
  values that it had not synced.

High-water marks were later measured again, with three times the weight on small deep scenarios (`experiments/high_water_marks.py`,
120 core-seconds). They met 34, 33 and 33 of the 37 conditions, against 31, 34 and 30, but the geometric mean over all 52 rose from
12.3 to 16.8 s. They and the continuations were removed. One deep scenario in 31 now has four times the usual limit instead.

## A second set of canaries

`benchmarks/patches/combinations.patch` has 72 conditions that each join two things, such as a restart and a validator change. The
figures are medians of three trials of 100 core-seconds, without scripts.

| Change | Conditions | Before | After |
|---|---|---|---|
| Large clusters reach 70 heights | Over 32 validators after height 32 | Missed, missed | 40, 51 |
| An episode that fails many first rounds | 12 and 70 late heights | Missed, 87 | 2, 30 |
| A phase that repeats transactions on new addresses | A close or rollback as a large table grows | Missed, missed | 54, 41 |
| A phase of exits and joins | Eight rejoins | Missed | 16 |

All 72 went from 18.7 to 14.2 s. The first set went from 11.1 to 19.1, since more kinds share the same runs, so the deep stages
got more weight. Still missed in that time: text that is compared with `memcmp`, values in a fifth step or in some bits of an amount,
blocks of over 32 KiB, a sender that returns after 256 others, and over a thousand repeats of one event.

**The solver wasted its runs.** It followed every solution that reached new code at once, with all variables, so 2,500 runs went to
the descendants of one scenario. Leaving solutions to the corpus raised the hits on `balance-range.patch` from 0, 1 and 0 to 13, 6 and 5.

## Minority commits

Sets A and B each have a bug that checks a catch-up batch with the validators of its first height, and no search had hit either
in 60 core-seconds. The planner makes its locked group as large as possible, and then no other block can be decided. These bugs need
the opposite: a group under a third, which only a wrong count takes for a quorum. With that round, the one of set A takes 37
core-seconds (median of eight).

- My first version only dropped messages. A third of its rounds decided anyway, because the proposer and the observers also vote.
- Observers that read the whole round from their buffers raised the forks of `buffered-vote-keeps-power` from 6 to 27 in 400 scenarios.

## Branches for single bugs

Median core-seconds of eight trials, with and without all of the branches.

| Branch | Its bug | With | Without | Decision |
|---|---|---|---|---|
| Aligning clients with the quorum | `votes-use-previous-powers` | 6 | 13 | Removed |
| The equivocation round | `proposal-keyed-by-round` | 1.5 | 1.4 | Removed |
| Halving the quorum | `quorum-two-f-plus-one` | 33 | 69, with two misses | Kept: it tests any threshold that is too low |
| Retrying a failed transaction | `replay-filter-keeps-failed` | 0.5 | 0.6 | Kept: `unpaid-fee-cached.patch`, of the same kind, takes 3 s with it, and was missed in two of three trials of 90 s without |

Both were measured again with the [newer scripts](stages.md#kinds-that-no-stage-reached), in three trials with a cap of 60. Scripts alone
forked `quorum-two-f-plus-one` in one of three trials of 30 core-seconds, because both sides need the low threshold.

| Branch | Bug | With | Without |
|---|---|---|---|
| Halving | `quorum-two-f-plus-one` | 21, 1, 45 | 41, -, 13 |
| | `same-ranking-keeps-thresholds`, of set D | 2, 33, 2 | 29, 35, 1 |
| Retrying | `unpaid-fee-cached` | 5, 3, 9 | 29, -, 43 |
| | `unknown-sender-cache-misses-rewards`, of set D | 16, 0, 20 | 10, 0, 31 |

## The test of feedback

With 4 and 8 units, it passed partly by chance. [feedback-test-by-chance.md](../bugs/feedback-test-by-chance.md) has its replacement.

## Escalation

A burst forks `quorum-two-f-plus-one` about once for each second of work. Two ideas gained nothing: shrinking the cluster to 4 to 7
nodes (7 forks against 9, on two bugs), and moving all honest stake to the suspect (223 against 249, on three). What held the
stage back was attributing the stalls that follow a violation, which took up to 6 s in a unit.

## Bugs alone, mutants and coverage

Core-seconds to a fork with all stages, in three trials with a cap of 120 (`benchmarks/bugs_alone.py`), on a loaded machine. The
second column has [lock histories](stages.md#lock-histories). All of these bugs had been read.

| Bug | aa7c7cf | 3d23373 |
|---|---|---|
| `buffered-lock-wrong-height` | 11, 1, 3 | 7, 7, 12 |
| `buffered-vote-keeps-power` | 20, 3, 21 | 25, 5, 3 |
| `conflicting-entries-unverified` | 3, 0.4, 1 | 1, 4, 2 |
| `lock-table-full`, `replay-filter-keeps-failed` | Under 1 | Under 1 |
| `vote-height-unchecked` | 8, 5, 18 | 1, 19, 64 |
| `c-4099`, `go-7352`, `c-amount-range` | 2 to 11 | 4 to 12 |
| `account-table-never-grows` | -, 14, 69 | 83, 16, 24 |
| `signer-index-unchecked`, `snapshot-stakes-skipped` | No fork | Not run |
| `long-log-record-read-as-corrupt` | -, -, - | 7, 23, 25 |
| `undo-generation-wraps` | -, 115, - | 25, -, 75 |
| `relock-not-logged` | 45, 41, 31 | 70, 13, 16 |
| `precommits-summed-across-rounds` | 13, 53, 13 | 92, 79, 35 |
| `precommit-for-abandoned-round` | 9, 21, 5 | 105, 7, 15 |
| `recovered-log-not-synced` | -, 25, 27 | 48, 1, 31 |

- **30283d6** missed the four bugs that it was given, in one trial each: the first three and `account-table-never-grows`. That
  bounds the gain from below, at 5 to 62 times, and does not show the target of 30 for all.
- **Together,** in one campaign of one core-hour each, set C had 30 bugs hit and 29 saved. Tendermint C had 10 of 12 hit and 7 saved.
- **Mutants** (`--seed 77 --mode engine`, 30 seconds each) were stopped after 33 of 60. Of the 11 that the ground truth shows to
  diverge, 10 gave a finding and one only a deviation. That sample is too small to test the target of 97%.
- **Coverage** of correct builds after 1,127 core-seconds, with the verdict `clean`: 99.2% of the lines of `c`, 98.8% of `go` and
  98.2% of `rust`. The totals include unreachable lines and the hosts.
