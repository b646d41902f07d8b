# Campaigns end long after their duration

Date: 2027-01-09

**Found by** a model audit of the journal and the benchmarks. **Not fixed.**

**Cause.** A CometBFT campaign of 120 s (seed 20) took 356 s on 3 executors of a shared machine. Its first units do not count. Its ten blocking
reports were then minimized, with up to 46 s between results, and six audits followed the close. Each of these tasks can change the verdict.

| Option | Why not |
|---|---|
| Cancel the running tasks at the close | `clean` would ignore what they had seen. |
| Count minimizations toward the duration | A waiver then gives `clean` after [a part of the search](duration-used-by-other-work.md). |
| Give the last analyses all executors | [It did not help](../decisions/fleet.md#campaigns-that-end-late). |

One wait was removed: a running minimization no longer holds back the last units of builds that are not blocked.

Minimizations also precede the new units of their builds, so a campaign on daemons can run no scenario for minutes. Another order would not settle it sooner, because the
verdict needs all of these tasks. It would add work: until a report is minimized, each unit stores further occurrences of it, and each of those is minimized too.

A second look measured whether that starves the search. A CometBFT campaign (seed 20) ran for 22 minutes on 2 executors of overloaded cores.
It spent 747 CPU seconds on the search and 1,079 on minimizing its 14 client failures and their variants, and used 514 s of its duration. No unit ended for at most 3 minutes at a time.
So the search slows down, but loses none of its duration. The order was left as it is.

**No fix is possible for the last tasks.** A campaign is settled only once no task can change its verdict, and a unit that ends with the duration can add such a task.

**Test.** `tests/cluster/test_fleet_shares.py` has a test of that, and the expected failure.
