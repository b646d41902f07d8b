# Independent check of events, checks and closures, and the round's final check

Date: 2027-01-10

A model that wrote none of forkhunt checked the features that [the previous check](tester-promises.md) did not cover, with a recorder and a checker of its own.
Three storage nodes, three coordinators and three workers ran the real engine on WebAssembly builds. Each node had its own network namespace and a tmpfs of 300 MB,
so partitions dropped real packets, and disks were really full. Clients sent each request to one coordinator, without a token.

The bugs of every release were known to the checker. One client ran releases with bugs, fixes, a waiver, a closure, branches, retirements and prunes, and another ran checks.
Six readers, four followers of events and four webhooks ran beside them. One receiver failed, redirected or hung for 35% of its requests.

The faults were kills of one to nine nodes, pauses, partitions in one or both directions, a split between the coordinators, a sender without a route to the receivers,
old and empty storage disks, one or two full storage disks, full disks of coordinators and workers, restarts of two storage nodes while the third was down, and new addresses.
Each run ended with an audit on empty coordinators and one empty storage disk.

## Promises

| Promise | Rule of the checker | Result |
|---|---|---|
| The list only grows, and `blocked` is final | Against all earlier replies, events and webhooks | Held |
| `clean` is not stale | Never on builds with a bug whose scenario was acknowledged, nor on retired builds | Held |
| Only a divergence blocks | `blocked` and `failed` only with a planted bug | Held |
| A saved finding replays | Each `next` command of a blocker ran after the audit, and both forms of its bundle replayed 100 times | Held |
| Events arrive at least once, in order | Each follower and webhook got every event that it selects. Its last event on a campaign was that campaign's verdict. | Held, but see the first bug below |
| An event says `clean` only while the gate does | As for `clean`, and against the verdicts of the surrounding 2 s | Held |
| A cursor outlasts a restore | A restore lost the events of five restarts. Each earlier cursor, and a webhook, got all later events. | Held |
| Webhooks are signed, and their secrets stay in the file | The manual's code verified each request. No log or backup had a secret or a URL. | Held |
| No bug is described in public (A21) | No summary, function or reason of a decision in an event, in `gate` outside a terminal, or in its report files | Held |
| A limited reader sees only its client (A22) | No id, summary or location of another client's item on any route that it read | Held |
| Each reason has an owner and a command | A blocker's suspects also include a client with a bug. | Held |
| A verdict says what `clean` is worth | A new function that nothing calls was the only one under `never ran`. | Held |
| One closure holds for later releases (A15) | Two descendants were `clean` without a decision, and listed the closure. | Held |
| A branch without the fix inherits nothing | Two branches moved the bug to another constant, one before and one after a prune. | Held: both stayed `incomplete`. |
| A check fails only for a new cause, and is final | Also: no `passed` with a known new bug, and no details of the base for a checker | Held |
| A storage node restarts while another is down, and machines are replaced | All servers became `ready` after every fault, and no verdict reported a loss. | Held |

Two bugs cost no evidence, and both were fixed:

- `events --follow` kept the addresses that it had read at its start. Once all three coordinators had been replaced, it waited for ever.
- A backup omitted the builds of a running check, which ended as `incomplete` after the restore.

## Runs

The independent check ran on four cores. A seed fixes its choice of faults only in part.

| Source | Seed | Faults | Requests | Releases | Checks | Events | Result |
|---|---|---|---|---|---|---|---|
| e00db23f | 1 | 71 | 34,352 | 17 | 18 | 101 | `events --follow` missed the last 25 events. Three further alarms were errors of the checker. |
| e00db23f | A restore | 1 | Not counted | 3 | 1 | 8, then 4 | The backup lacked a check's build. |
| e32d3e75 | 2 | 68 | 35,129 | 15 | 21 | 72 | No broken promise. A coordinator logged one traceback of uvloop, for a write to a closed TLS connection, and went on. |
| **ed340da2** | 3 | 63 | 31,696 | 11 | 21 | 48 | **No violation** |

The checker's errors: it expected a closure for a fix that had evidence, it took a function name that two clients share for a leak, and it called a build correct
whose timestamps differed from its base's. So the first run tested no closure, and the later ones use a fix that needs one. The last run's time ended before a bug's return, which the others
had. Kills of all nodes kept restarting its rechecks of 50 s. The later runs did not replace every coordinator or restore a backup, so they do not confirm the two fixes.

These are all runs of the long history check. Limits, timing and seeds were the defaults, except in the trial with 10 faults.

| Workload | Source | Cores | Load of the machine | Exit code | Result |
|---|---|---|---|---|---|
| Second | 668ab439 | 4, shared with a CI run | 180 to 238 | 1 | Aborted after 38 faults, by [an error of the test](../bugs/history-check-waited-for-a-pruned-build.md). Failovers took up to 3 s or more, while the servers waited for cores. |
| First, with 10 faults | 8e5e7aa1 | 4, at first shared with one job | 129 to 217 | 1 | No violation in 50,183 requests. It had too few faults and cycles, and one failover of 2.07 s. |
| Second | 7fbd6b14 | 4 | Not read | None | Stopped after 102 faults, to free its cores for the final runs. It was not checked. |
| **First** | **8351644f** | 8 | 171 to 244 | **0** | No violation in 136,289 requests and 200 faults. The worst failover took 0.23 s, and the worst repair 3.8 s. |
| **Second** | **8351644f** | 8 | 125 to 187 | **0** | No violation in 120,892 requests and 200 faults, with 73 prunes, 7 closures and 56 checks. The worst failover took 0.24 s, and the worst repair 5.8 s. |

Four cores are too few for the first workload. In the 3.5 s around its slow failover they were never idle, and each coordinator ran for about 0.9 s and waited 1.5 s for a core.
Writes to the disk took 0.4 ms. The eight cores of the final runs had no other job, and were 35% idle in the first workload.

Two commits changed `src/` between 8351644f and ed340da2: 5682888f, on the test of a stall's fix, and 63e0e114, which selects skipped hits with less work. The history check did not run on them.
Neither check ran on the three later changes of `src/`: 0b8a0203, 57af1a60 and 6a31f815.

## The test of a fix

Twelve releases kept one of three bugs of the C client in another form. At e00db23f, **five read `fixed`**.

| The release keeps `amount == 4099` | e00db23f | 668ab439 |
|---|---|---|
| Only in a transaction's fourth step, or only for a rich recipient | **`fixed`** | `reproduces` |
| Only above height 25, or only above 16 nodes | **`fixed`** | `untested_guard` |
| With that condition in a helper function, or before the old comparison | Not run | `untested_guard` |
| In another function of its file | **`fixed`** | **`fixed`**, also at ed340da2. It is among the [known issues](../../docs/known-issues.md). |

The other seven reproduced or were inconclusive. The true fixes were `fixed`, also beside a new assertion that no run reaches.
The first four led to [the check of new conditions](../bugs/partial-fix-behind-a-new-condition.md).

## Changed tests

| Change | Judgement |
|---|---|
| `tests/history/fix_evidence.py` at ba07c5a6 | By reading, it rejects the histories of [the earlier review](tester-history-checker.md). Two of the seven conditions that were removed in turn failed no test, so each got one. |
| `header-type-unset.patch` | As strict. The assertions are unchanged, and require a stall of the C client. The old patch's fork after a restart is no longer exercised there. |
| The rare stall beside a frequent one now expects `fixed` | Right, since that release has neither bug. The cases that keep the rare bug are unchanged. |
| The third-party revert now expects `fixed` | Stricter. It fails without its fix. |
| `stale_coordinator` requires `clean` with fake builds | Stricter. It also changes the second workload. |
| Two expected failures of kept bugs became tests | Stricter |
| Four rules of the test of a fix that let more pass | This tester read them, and saw no way to a wrong `fixed`. **That was wrong:** the rule on the rate of a stall passed a tie in which both builds stall, until 5682888f. |
| The wait for a repair [allows a pruned build](../bugs/history-check-waited-for-a-pruned-build.md) | This tester wrote it. Another model reviewed it, and found it as strict. |

Each fix below was undone in a copy, by a reverse patch or an edit of its condition. Its test then failed on an assertion or a missing result. Letters name the round's known bugs.

| Area | Fixes |
|---|---|
| Fixes | [A power of two](../bugs/partial-fix-for-a-power-of-two.md), [round 0](../bugs/partial-fix-for-round-0.md), [a slow step](../bugs/fix-behind-a-slow-step.md), [the simulator version](../bugs/simulator-version-of-a-report.md) (A11), [closures](../bugs/closures-that-gave-a-wrong-clean.md), the comparison of code (A15), declared clients (A2), [the share of earlier items](../bugs/share-of-earlier-items.md) |
| The demo (A13) | [Another build's bug](../bugs/another-bug-held-a-true-fix.md), [a later fault](../bugs/blame-for-a-later-fault.md), [an unchanged minority](../bugs/unchanged-minority-held-a-true-fix.md) |
| Waivers and readers | [A failure's waiver](../bugs/waiver-of-a-failure-covered-another.md) (A3), [stored subjects](../bugs/waiver-subjects-hashed-text.md) (A10), [details](../bugs/details-in-logs-and-for-other-teams.md) (A21, A22) |
| Daemons | [Host errors](../bugs/host-errors.md), the CPU limit of [a slow host](../bugs/limits-of-the-host.md), [lost writes](../bugs/lost-writes-without-a-marker.md), [logged votes](../bugs/vote-that-was-only-logged.md), [early votes](../bugs/votes-before-their-quorum.md), [unanswered heights](../bugs/unanswered-heights.md), [range syncs](../bugs/range-syncs.md), [gaps](../bugs/simulator-gaps.md), [start-up](../bugs/faults-lost-to-start-up.md) (A6), [contradictions](../bugs/contradiction-blamed-on-every-build.md), shared Raft halts, the stored hit of a finding with one form |
| Cluster | [Slow workers](../bugs/slow-workers-quarantined-tasks.md), [a late start](../bugs/late-copy-of-a-start.md) (B6), [part numbers](../bugs/part-number-masks.md), [source polls](../bugs/source-polls-starved-downloads.md) (B3), [background requests](../bugs/failed-background-requests.md) (B4), [minimizations](../bugs/minimizations-in-a-small-share.md), [the activity index](../bugs/gaps-in-the-activity-index.md) |
| New features | The second read for a `clean` event, a reader's filter, a webhook's retry, the two records of `passed`, an undecided problem, [skipped hits](../decisions/skipped-hits.md), [explanations](../bugs/explanations-of-the-wrong-step.md) |

Two tests need more than one part of their fix to be undone. That of source polls passes with shared connections while the locks remain. That of skipped hits passes without
any one of the conditions on the waiver, on `clean` and on `blocked`, because in its cases they imply each other.

## Not checked

The tests of recordings over 32 MiB, of the WebAssembly stack, of the fleet benchmark (B5) and of bugs from earlier rounds were not run without their fixes. No daemon ran in the cluster.
Skipped hits and findings with one form were read, and checked only through their tests. No receiver used HTTPS. These runs had no power loss, and measured no latency.
