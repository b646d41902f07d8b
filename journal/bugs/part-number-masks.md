# A long campaign collapsed, because applying a unit grew with its part number

Date: 2027-01-10

Two schedulers can issue the same part numbers, so `seeds.py` counts each part once. It kept a bit mask for each block of
part numbers, and a block is 1/256 to 1/512 of its first part number long. In hour 72 of 1,000 workers with 64 executors, a mask
had 4 million bits. Each unit decoded, combined and encoded it for eight counters, on every coordinator.

With real servers and simulated workers at 7df98ba, gate queries were refused in hour 8, and 0 to 13% of the executors were
busy in hour 32. With 8 executors a worker, the same happened by hour 60. The fleet benchmark missed it, because all its
preloaded units had `first_part=0`.

| Hour | Masks: ms for one 64-part unit and eight counters | Intervals |
|---|---|---|
| 1 | 0.66 | 0.06 |
| 8 | 6.9 | 0.05 |
| 32 | 31 | 0.04 |
| 72 | 57 | 0.05 |

## Options

| Option | Result |
|---|---|
| Smaller blocks (`SIGNIFICANT_BIT_COUNT=17`) | The fleet was 100% busy, but memory grows 256-fold, and the cost still grows with age. |
| Intervals for each stream | Two schedulers that alternate leave one interval for each unit, and each total needs a sweep over them. Not built. |
| **One set of intervals for all streams** | It has a gap only for each run of unfinished units. Chosen. |

With one set, a block knows how many completions were repeats, but not of which stream. Copies of a part come from different
streams, so a repeat is at most as large as the second largest of the streams' largest parts. That bound does not depend on the
order of records, is exact for equal sizes, and for two streams is never below the total that the masks gave.

A unit whose statistics omit a client would leave a permanent gap in that client's counter, so the reducer adds a count of 0.
