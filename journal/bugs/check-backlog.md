# Rechecks and reruns arrived faster than a campaign could run them

Date: 2027-01-09

**Found by** [the long history check](../decisions/history-check.md), which exited with 1 because its `failing` releases got no final verdict.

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
| While their first recheck, an analysis or a confirmation can block the builds, their other rechecks get only idle executors | `planner._get_urgent_recheck_limit` |
| The share of blocked builds is not charged for what builds used before they were blocked | `reducer.apply_record` |
| Builds that settle with a check keep their share for the fleet's next 120 CPU seconds, because no reader may have seen that moment | `SchedulingHints.grace_seconds` |

Each version passed the check, which waits 180 s for its cycles after the last fault.

| Version | Wait | What was left |
|---|---|---|
| 1. The rechecks of blocked builds in the share of their searches | 143 s | Only 117 of about 700 small campaigns on blocked builds got their unit. |
| 2. Those rechecks in their own share | 56 and 146 s | 239 and 194 did. Each newly blocked set brought the time of its first rechecks into that share. |
| 3. The first recheck alone, and no charge for that time | 131 and 175 s | 464 and 591 did. A release then took minutes for its last reruns, at the rate of the smallest share. |
| 4. The grace period | 61, 79 and 4 s | 249 and 284 did in the first two, which were shorter. |

Two runs of a version do not separate its effect from chance: the same source differed by up to 90 s.

Letting a search precede its own rechecks would not have helped: the verdict waits for both. Late rechecks still repeat the timing variants
of a finding's smallest form.

**Cost.** While one set of builds has such a backlog, all other campaigns share half of the fleet. The checks of older and of blocked
builds can together take two fifths of a fleet with one campaign, instead of a quarter. In a busy fleet, new builds wait for one
recheck before they start the others.

**Tests.** `tests/cluster/test_check_backlog.py`, and
`test_rechecks_of_blocked_builds_use_up_neither_their_share_nor_that_of_older_builds` in `test_fleet_shares.py`.

**A later gap in the grace period.** Only builds whose last task was a check got it. In the short history check, a release that settled with its unit or its close read `clean` once, fell to the
smallest share, and was `incomplete` for the next 175 s. That happened in CI and in one of three runs on quiet cores; the others took 12 s. Now every settlement gets the period, except one by a stop,
whose reply shows the verdict. With it for stops too, eight stopped releases took all executors from the search in `test_rechecks_on_old_releases_do_not_starve_the_search`.

That change hung the fleet benchmark's test, with all workers in regenerations of over 100,000 simulated seconds. The first guess was that builds in their
grace period got a full share for those, so the period now excludes builds whose regenerations would outlast it. The short check's case then passed 12 runs of 12,
but the benchmark's test still hung in 7 of 8. Its log showed 24 of 32 executors taking regenerations at once, before the new release had a unit. While that
release waited for its rechecks, the idle executors got the older builds' regenerations as spare tasks. Those are no longer spare tasks while a campaign is open, and the
benchmark ended in 6 runs of 6.
