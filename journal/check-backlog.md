# Rechecks and reruns arrived faster than a campaign could run them

**Found by** [the long history check](history-check.md), which exited with 1 because its `failing` releases got no final verdict.

**Cause.** A verdict needs a moment without unfinished checks, and every search on other builds adds some. In one run of 784 s, each
set of builds that was not blocked got about 215 CPU seconds of them, which was about its equal share of the 3 executors, so it never caught up.
Two things made that worse.

- A set that had settled for an instant was in the smallest share. The rechecks of blocked builds, of up to 30 s each, used that share up.
- New builds ran their rechecks in the order of the findings. The frequent bug that they still had then showed in the recheck of another
  finding, which took up to 30 s. Its hits needed analyses, and gave a second finding for that bug, with rechecks on all other sets.

**Fix.** Only the order of tasks changes. No recheck or rerun is dropped or shortened.

| Rule | Where |
|---|---|
| The oldest awaited builds that are not blocked, and whose next task is a recheck or rerun, get at least half of the fleet | `Shares.find_priority_queue` |
| The rechecks of awaited blocked builds have their own third of a share | `Shares` |
| The finding with the most hits is rechecked first | `planner._find_rechecks` |
| While an analysis or a confirmation can block the builds, their rechecks get only idle executors | `planner.find_urgent_tasks` |

A first version put the rechecks of blocked builds into the share of their searches. The check passed, but each new queue of rechecks came
first there, and only 117 of about 700 small campaigns on blocked builds got their unit.

Letting a search precede its own rechecks would not have helped: the verdict waits for both. Late rechecks still repeat the timing variants
of a finding's smallest form.

**Cost.** While one set of builds has such a backlog, all other campaigns share half of the fleet. The checks of older and of blocked
builds can together take two fifths of a fleet with one campaign, instead of a quarter.

**Tests.** `tests/cluster/test_check_backlog.py`, and
`test_rechecks_of_blocked_builds_use_up_neither_their_share_nor_that_of_older_builds` in `test_fleet_shares.py`.
