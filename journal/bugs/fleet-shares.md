# Rechecks and triage starved the search and the reruns

Date: 2027-01-09

**Found by** an independent model tester of the cluster, who traced the failing long history check. Its 3 executors had spent about 1,200 CPU
seconds on rechecks, 13 on searching the correct builds and 4 on reruns.

**Cause.** Tasks had one order of priority across all builds. Each finding adds a recheck to every build set, so the lower kinds never ran.
Omitted hits also had no executor in a busy fleet of one.

**Fix.** The order now holds within one build set, and build sets take turns (`coordinator/shares.py`).

| Builds | Share |
|---|---|
| Not blocked, and open, latest or not yet settled | One for each open campaign, and at least one |
| The same, but blocked | One together: their verdict is final, and each of their hits is a rerun for all others |
| All older ones, and the reruns of blocked ones | A third of one, together |
| The rechecks of blocked ones | Another third. See [check-backlog.md](check-backlog.md), also for the minimum of half of the fleet. |

The next executor goes to the share with the fewest, and then to that with the least recent CPU time. Leases alone cannot divide one
executor. CPU time alone reacts only when a task ends. The times come from the log, so a failover keeps them.

Within a share, a build set counts once for each open campaign. With equal parts, 790 small campaigns on one blocked set got 22 CPU seconds
of search in 15 minutes. With their own rechecks and reruns first, they got no unit in 6 minutes.

The turns of the campaigns on one build set come from the log too. Each new scheduler used to begin with the oldest campaign, so under
frequent failovers no later one ever got a unit. Only the first campaign on a build set waits for its rechecks.

A model tester of this change suspected a new starvation, and a test showed it: with two machines, each campaign kept one, so a confirmation never reached
the other. A task whose turn came on a machine that it avoids now precedes all others.

The short history check failed once in CI, on a busy machine. Its log showed that the correct builds had settled for an instant, before any reader saw `clean`. With the next hit they
were in the smallest share, where the reruns of nine blocked sets had less CPU time and so came first: in 160 s, they completed 29 tasks and fell 84 behind. The checks of blocked builds now come last in that share.
A model tester showed that this starved a new campaign on blocked builds, whose first unit waits for its rechecks. Those keep their turn.

Blocked builds also keep their turn while a closed campaign on other builds waits for their reruns. Otherwise its `clean` did not settle
for as long as any search gave the older builds new hits. The blocked builds' own `is_settled` still waits, which is an expected failure.

**Cost.** Triage gets less than the whole fleet while other builds have work. In a busy fleet, the other checks of blocked builds wait until older builds have finished theirs.

**Tests.** `tests/cluster/test_fleet_shares.py`, and [the long history check](../decisions/history-check.md).
