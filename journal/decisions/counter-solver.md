# Counts beyond the generators' limits

Date: 2027-01-10

## Problem

Loops ended at 1,100 repetitions and episodes at 270, however long a campaign ran. A bug behind the 4,096th round or the 9,000th timer
left the verdict `clean`: the search of 7df98ba forked on five such bugs in 0 of 10 trials of 120 core-seconds.

## The solver

It runs a loop 2, 4 and 6 times on probed builds, and solves each comparison whose operands approach each other linearly. A prototype kept its state in
the process. Now the corpus has the pending solutions and the runs, so a unit stays a function of its request.

| Choice | Reason |
|---|---|
| A solution runs with the probability of three times the sample's work over its own | A balance of work would need shared state. |
| The weight of a solution is the inverse square of its work, which each earlier run of that comparison multiplies by 16 | Concurrent units would all run the cheapest one. |
| Random scripts continue from the end of the loop, as in `single_node` | Two decisions show only an effect on the ledger. |
| Half of the loops repeat one operation, of a uniformly drawn kind | A loop of only submissions was an estimated 2% of the drawn ones. |
| A run ends at four times its predicted work | One solution ran into the limit of 24 s. |

The stage alone reached a wrong value on the five bugs in 19 of 20 trials of 20 seconds of work, in a median of 3.6. The bugs are in
`benchmarks/patches/counters/` and `tests/search/patches/round-total-4096.patch`. The four others were written with the prototype, so they show only reachability.
On correct builds, the solutions are the clients' own limits, such as the window of future heights and the lengths of varints.

## Growing limits

A counter that only wraps has no comparison. The limits therefore double at 5 core-minutes of a campaign, and with each fourfold time. A unit estimates that from
its part number. A heavy-tailed distribution would need no such input, but would make a check of a pull request pay for runs of half a minute.

- At first a raised limit only moved the upper bound of a size. Small sizes are so much likelier that no unit of 30 took noticeably longer. A raised draw now starts at the ordinary limit.
- With up to 2 million events, an executor reached 2 GiB, and the correct Go client ran out of fuel when it recovered about 18,000 heights. That is only a
  `slow_step`, but its test took 30 s. Raised scenarios now end at 1.3 million events and 10,000 heights.
- Rounds in a cluster do not grow. Their timeouts add up to the longest time of a scenario. Scripts reach more.

## More for `lift`

`lift` had 18% of the CPU even after a wrong vote. Its weight is now multiplied by 1 + 7 / (1 + attempts / 64)², for the unforked symptom with the fewest attempts.
The additional work is outside the large clusters' half, since such builds are blocked already. The square makes the sum of the additional shares finite, so a
symptom that can never fork does not starve a campaign with many bugs. A report that no script has reproduced adds nothing, because `lift` then has nothing to climb from.

## Measurements

`benchmarks/bugs_alone.py`, old and new in turns on an idle machine of 32 cores, three times with other seeds.

| Change | Bugs | Forks before | Forks after |
|---|---|---|---|
| More for `lift` (`no-counters`), 60 s | Eight with an early symptom and an improbable fork, 32 trials | 16, 13, 14 | 18, 15, 25 |
| The solver, 55 s | The five with a compared count, 20 trials | 1, 0, 1 | 9, 13, 14 |
| The limits after 16 core-hours (`--age 16`), with `single_node=100`, 55 s | Three whose count wraps at 4,096 or 8,192, 12 trials | 0, 0, 0 | 0, 0, 0 |
| More for `lift` and the solver, 40 s | Set E, 30 trials | 22, 25, 26 | 23, 26, 26 |
| The same | Hard, 16 trials | 11, 11, 12 | 12, 10, 10 |

The geometric mean of set E's times fell from 6.1, 5.2 and 5.8 to 4.8, 4.8 and 5.0 core-seconds. That of the hard set was 13.5, 12.4 and 8.0, and is 13.0, 12.6 and 8.0.
The eight bugs of the first row were those of the study that proposed the change, and one more.

**The growing limits have shown no gain.** A trial has only a few loops of the raised length, and few of those repeat the right operation. A campaign of that age has many more,
which was not measured. Nor was the triage of a hit with thousands of rules.
