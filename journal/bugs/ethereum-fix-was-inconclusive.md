# The true fix of an invalid block was inconclusive

Date: 2027-01-10

The unpatched builds were `inconclusive` for a wrong consolidation in Prysm. The suspects were the budget and the "same run" tie.

## Cause

The report said that Prysm had accepted an invalid block, at 2,725 ms. That is when the sidecar logs the block. Prysm had sent it at 2,700 ms, and the sidecar had logged
the wrong state at 2,620. The tie compared all outputs up to the report's time, so no fix could have it. Without a tie, the test needs 10 timings, which its budget never holds.
A report in which Prysm rejects a valid block had the tie, because Prysm logs that at once.

## Fix

A violation can have an `onset_ms`, at which the tie ends. For `block_validity`, it is when the node logged the block's parent. On real builds with two nodes, the
violation was at 2,725 ms, its onset at 2,525 and the first difference at 2,620. The tie failed without the onset, and held with it.

## What remains

The budget. These are seconds of work for a minimized scenario of two nodes without a fault:

| Step | Runs | Work |
|---|---|---|
| Replays of the minimized scenario: both roles, and both variants of Lodestar | 4 | 48 |
| Replays of the original, with four nodes | 4 | About 140, estimated |
| The recorded run, and its tie | 5 | 55 |
| Each timing: the old builds, both variants, and a substitution that equals one of them | 4 | 46 |

The evidence has 576, which leaves about seven timings, and it needs five. A scenario that costs twice as much gets too few. **No whole test was run after the fix**, so no
Ethereum bug has read `fixed` yet. One was started, and stopped for lack of CPU.
