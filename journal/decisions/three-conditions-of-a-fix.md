# Three conditions of a fix

Date: 2027-01-10

It restates [test-of-a-fix.md](test-of-a-fix.md) and [untested-triggers.md](untested-triggers.md), and changes their evidence.

## Problem

- Four kinds of kept bug read `fixed`: a hashed amount that moved in a native build, without a comparison, or to another file, and a daemon that fixed
  a constant bug and shifted the state that a rare one needs.
- No true fix of raftkv passed, because the same events had been demoted for that last kind.
- The budget covered only some trials. The test of an Ethereum fix gave no verdict in 18 minutes.
- `verifier.py` decided all of this in one class, with three kinds of evidence and three ties that each applied to some of them.

## Decision

`fixed` needs three things, and each has its modules in `triage/verification/`:

| Condition | Modules |
|---|---|
| No run of the new builds contradicts the fix | `verifier.py`, `problems.py`, `shadow_checks.py` |
| Those runs would have shown the bug: a corrected step, or 10 hits that are tied to the item | `evidence.py`, `old_run.py` |
| Faulty code that a successor has kept is tested | `triggers.py`, `mutants.py` |

`series.py` has the one budget. No trial starts unless the most expensive one so far would still fit.

### Constants

All three moved amounts have one thing in common: the successor has the faulty instructions with another operand. That can be shown by an experiment
instead of a diff of the source. Constants are paired by the opcodes around them, which needs no function, file or symbol. The old values go back into
the successor, and if the bug returns, the release has only changed a constant.

| Question | Options | Choice |
|---|---|---|
| Which build gets the other's constants? | With the new ones in the old build, any longer timeout removes a bug of one timing, although the release has a true fix too. | The successor |
| When is such a change correct? | Both results of its comparison were the first idea. The limit of `memo-size-cap` is no operand of a comparison: Rust packs it as `200 << 32`. | If making the change twice alters 10 runs. With one, a bug that moved to height 40 passed: the run that reached that height lacked its other condition. |
| Which constants? | Against its fix, a seeded bug has 0 to 212 changed constants. The large counts were Go's return addresses, which are now left out with all other addresses. The rest are mostly frame sizes and offsets, whose old values break the build. Eight compilations of a Go build took a test from about 10 to 50 core-seconds, so aligned offsets are left out too. | All at once, and then halves with the largest values first, in at most 8 experiments |

### The same run

A daemon's hidden state is seldom hidden from its disk and its peers. So "the same events" now includes the bytes of every write and message. An earlier
difference is taken for the faulty step only if it vanishes without the minimized rules, as with shadows.

That alone is still no evidence, since a release can shift a state in memory. It ties hits to the item, as a mask does, so 10 hits in any variants now suffice
for a daemon too. The search on the new builds is three times as long, so it finds a bug that moved and stayed as frequent. A bug of one timing still needs a closure.

The first version passed only 1 of 8 true fixes of raftkv, and not that of its snapshot race, for three reasons:

- The unchanged correct release also took the culprit's role, where it has other timing. It cannot have hidden the bug, so it needs no evidence.
- A node that panics omits a value 15 ms before its failure shows. The new run must now contain the old events, and need not equal them.
- After a restart, the faulty node contradicted itself two heights before the divergence. The comparison now ends at the first wrong value.

Options that were rejected without being built:

| Option | Why not |
|---|---|
| The same run alone is evidence | A rare bug with a shift in memory is held today, and would pass. |
| Negative clock skews, from the release's new constants | It would find the fixture's shift of 7 ms, and no other state. |
| Every condition that a release adds must take both results | It held 6 of 11 true fixes in WebAssembly, and no run takes most error paths of a daemon. |

### False alarms of triggers

| True fix | Cause | Change |
|---|---|---|
| A third-party client's revert, 3 of 3 forks | Two new builds had one file, and only one of them got its probes. | All 3 are `fixed`. |
| A lock rule of the Rust client | The diff paired the removed comparison with its rewritten neighbor. A run that takes that one came after 1,573 variants and 6 seconds with one seed, and not in 10 with another. | The search gets 30 seconds. The wrong pair remains. |

### One decision for a bug

Closing every linked item with the finding was rejected, since a link means only that a report *can* have that cause. The verdict prints one command with all
their ids instead, and the admin sees what it accepts.

## Tests that now expect `fixed`

`test_fix_of_a_rare_stall_beside_a_frequent_one_...` without other edits, which follows the old run, and the third-party revert. No test of a kept bug changed.

## What still passes

Each has a strict expected failure.

- A release that replaces the hash function too, without a comparison or in a native build. It has no constant that pairs with an old one.
- A release that fixes a constant bug and keeps it for one state that it neither stores nor sends. The old build fails in every run, so this release is also a
  true fix beside a new bug of one in 100,000 clocks. [The check of guards](../bugs/partial-fix-behind-a-new-condition.md) has since held it.
