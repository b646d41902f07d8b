# One scheduler

Date: 2027-01-08

## Problem

Five mechanisms divided a unit's budget, each with its own estimates. Small clusters, the fastest stage, got 3% of the CPU, and
clusters of 16 to 64 nodes got 42%. Bursts ended with their unit, and a full corpus stored nothing more, for later releases too.

## Design

The stage that is furthest below its weight, by the [work clock](work-clock.md), runs next. Assisting stages wait while they have
over 46%. On correct builds, a campaign of 240 search core-seconds gave large clusters 55% of them, small clusters 17%, scripts 21%,
the sanitizer 4% and the solver 4%.

- **An iteration cannot be interrupted,** so a stage with long ones exceeds its weight: one attempt at lifting can take all that the
  assisting stages get in a unit. Running until every stage has caught up would make units several times longer, so that was left.
- **Deep stages start after 30% of a unit,** and a long hit is cut off after its divergence. In a short campaign on set A, replays
  and analyses had taken 86% of the CPU. The gain of these two was not measured apart from the changes to triage.
- **Weights favor the hardest bugs.** Shallow ones fall in the first minutes at any weight.
- **A full corpus is followed by a [distilled one](corpus-distillation.md),** at first by an empty one, at most once an hour. Evicting single entries would break the pinned versions that
  make a unit repeatable. Without the hourly limit, a large fleet would refill it every few seconds, and the log keeps every entry.

## Each part switched off

Twenty-six bugs planted alone: the hard set, the slowest of set A and four seeded ones. The figure is the geometric mean of each
bug's median core-seconds to a fork, over three trials with a cap of 120 (`benchmarks/bugs_alone.py`, at 6b3114a). Ratios under
about 1.3 are noise. The last column is one campaign of a core-hour on the 30 bugs of set A (`benchmarks/score --search`), where a
difference of 2 is noise.

| Without | Core-seconds | What it loses alone | Saved of set A |
|---|---|---|---|
| Nothing | 8.1 | | 27 |
| All feedback and scripts (`unguided`) | 16.4 | Three values, and three voting bugs | Not run |
| `lift` | 11.3 | Four voting bugs, in every trial | 27 |
| `dictionary` | 10.9 | The three values take 2 to 14 times as long | 28 |
| `single_node` | 9.6 | Three bugs take 7 to 14 times as long | 28 |
| `violations` | 9.0 | Nothing | 28 |
| `escalation` | 8.6 | `quorum-two-f-plus-one`, in two trials | 28 |
| `operands` | 7.8 | Nothing in this set | 26 |
| `small_deep` | 7.4 | `account-table-never-grows`, in two trials | Not finished |
| `large_deep` | 6.9 | The same | 28 |
| `shadows` | 6.8 | Nothing | 29 |
| `small` | 6.6 | Nothing | 26 |

The parts overlap, so most can go singly. These stay for reasons that the table does not measure:

- `shadows` report deviations that never fork, and `violations` are all that escalation has without comparable builds.
- `small` serves protocols and native builds that have no scripts.
- `operands` finds values that no constant gives: `balance-range.patch` in 11 s, which is otherwise missed in two of three
  trials of 100 s.
- `protocol_states` show no gain on Nerova: 4.8 against 5.2 s without, on twelve bugs in five trials. They are the only feedback
  of a plug-in without rules or comparable builds, for which no gain has been measured either. Their first ablation lost all three
  values, by a defect: without any corpus entry, the dictionary and the solver never started.

## Each part switched off, on set D

One campaign of 0.55 core-hours for each row, at c914a88 (`benchmarks/score d --jobs 9 --search`). A patch logged each hit with its stage,
and each was replayed with every bug alone. The last column is the geometric mean of the core-seconds to each bug's first hit, from
10 to 2,000 for a miss.

| Without | Hit, of 30 | Saved | First hit |
|---|---|---|---|
| Nothing | 27 | 25 | 309 |
| Nothing, seed 2 | 25 | 24 | 222 |
| `large_deep` | 28 | 25 | 300 |
| `small` | 25 | 24 | 283 |
| `small_deep` | 27 | 27 | 269 |
| `operands` | 27 | 27 | 299 |
| `sanitizer` | 28 | 26 | 289 |
| `escalation` | 27 | 26 | 239 |
| `single_node` | 26 | 24 | 228 |
| `lift` | 24 | 23 | 305 |
| `shadows` | 26 | 26 | 356 |
| `violations` | 27 | 26 | 252 |
| `dictionary` | 25 | 23 | 322 |
| `protocol_states` | 28 | 24 | 228 |

| First hits in all 14 campaigns | `lift` | `large` | `small` | `large_deep` | `small_deep` | `escalation` | `sanitizer` | `single_node` | `operands` |
|---|---|---|---|---|---|---|---|---|---|
| All | 88 | 87 | 53 | 45 | 29 | 26 | 17 | 8 | 0 |
| After 600 core-seconds | 54 | 7 | 4 | 24 | 12 | 11 | 3 | 3 | 0 |

**No row is over 2 saved bugs from a baseline.** The test is weak: triage
took 57 to 73% of the CPU, so a campaign searched for about 500 core-seconds, and thirteen shared a seed. Nothing was removed.

- `lift` has the most late hits. `lock-takes-first-proposal-id` was missed only without it, and `section-offset-sixteen-bits` only
  without `large_deep`.
- `operands`, `dictionary` and `sanitizer` serve kinds of bugs that set D lacks. Their evidence is above, and in the Hard set.
- `small` hit almost only shallow bugs first. On Raft 0.4.2 with the default sizes, 3 of 6 trials found the missing sync within 25
  core-seconds, and 1 of 6 without it. That is weak evidence, but Raft has no scripts to replace it.
- `protocol_states` gained nothing again, nor on Raft, where 5 of those 6 trials succeeded without it. It stays because it is released,
  and the only coverage-guided mutation of schedules.
