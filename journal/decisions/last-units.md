# The last units of a campaign

Date: 2027-01-10

## Problem

After the counter solver was added, `benchmarks/throughput.py --jobs 32 --duration 40s` took 59 to 82 s, against 58 to 62 s at 7df98ba. A campaign waits for its last unit.

Of the first 853 units of a campaign on the hard bugs, the median took 3.6 s, 3% took over 11 s, and the longest 21 s. Each of the 25 longest had a loop of the solver, of up to
14.5 s. The large stages then run for as long again, to keep their share.

## Options

| Option | Result |
|---|---|
| End the campaign without its running units | Rejected. Such a unit can have seen a divergence. |
| Let the longest loop grow with the campaign's earlier work | Rejected. The solver finds its bugs within a core-minute, which that would prevent. |
| **Tell the units of the last minute how much time remains** | Chosen. A unit starts no loop of more than a third of that, and the solution stays pending in the corpus. The value is part of the task, so a unit is still a function of it. |

## Result

In three alternating runs on 32 idle cores, the command took 56.7 to 58.7 s at 668ab439, and 55.4 to 58.4 s at 7df98ba.

A campaign with a limit in scenarios or core-hours has no such bound. Neither has triage: campaigns on the 20 bugs of set F ended 21 to 63 s late, and 15 to 83 s at 7df98ba.
