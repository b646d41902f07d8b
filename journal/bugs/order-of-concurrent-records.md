# Two coordinators disagreed on a settled campaign

Date: 2027-01-09

Partly superseded by [part-number-masks.md](../bugs/part-number-masks.md).

**Found by** an independent model review of the design: one coordinator answered `clean`, and another "unique scenarios: 30, below the minimum
of 40". The same review noted that the test of repeated records never had two different concurrent records.

**Cause.** Of two units with the same seeds, the one that was applied second counted no unique scenario. Other records had the same mistake.

| What depended on the order | Now |
|---|---|
| Unique scenarios of overlapping units | The largest count for each part (`coordinator/seeds.py`) |
| Hits of two completions of one task, as of a rerun whose chunk grew. The subject of an `unconfirmed` waiver contains the count. | The largest count for each finding |
| A rerun's failure beside a completion of a part of its chunk | A failure counts only at the offset at which it began |
| The message of a quarantined task or an unreproduced divergence; the order of reasons; the first 100 findings | Chosen by sorting |
| The start of a campaign that two coordinators wrote | The later one |

Keeping a count for every unit would need memory for millions of them, so parts beyond 512 share blocks of at most 0.4% of their number.
Letting a completion's writer decide fails, because a result can go to two writers.

**Cost.** A repeated part in a shared block [can count too little](undercount-with-two-schedulers.md). CPU seconds still come from the
completion that a coordinator applies first.

**Test.** `tests/cluster/test_record_order.py`: three schedulers write concurrently, and every order must give the same statuses.
