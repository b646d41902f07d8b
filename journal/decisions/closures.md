# An inconclusive fix is closed once

Date: 2027-01-10

## The problem

A waiver holds for one set of digests. So a true fix whose test was `inconclusive` needed a new waiver at every release, for ever.
The new test of a fix accepts only strong evidence: its prototype held 24 of 32 true fixes of daemons. That is usable only if each needs one
decision. The verdict also gave no next step: the report behind an `inconclusive` reason was in no list, its page said that it "does not
concern this campaign's builds", and waiving its id exited with 2.

## The decision

The engine's `FixResult` has opaque *keys*: one for each minimized form and culprit, and one for each observation that contradicts a fix.
A closure stores the keys of the inconclusive results, and a `fixed` result accepts its own. A check is open unless all its keys are accepted.
So "a new form, another culprit or a returning file reopens the item" needs no rule in the coordinator.

Acceptance on the builds A holds on the builds B if they have the same digests, or if

    the last builds before B that showed the item  <  A  <  B

in the order of their first campaigns. It is computed from the state at each query, so the order of the records cannot matter.

| Option | Why not |
|---|---|
| A closure holds for all builds | rc2 moves the bug and is `inconclusive`; rc3 fixes it. Closing it on rc3 would make rc2 `clean`. |
| It holds for all later builds | Rechecks also run backwards. A release from before the bug is `fixed` with strong evidence, and would clear every release after the bug. |
| Only a new form reopens it | A bug that returns can have the same minimized scenario. A report then gets no new form at all. |
| The reducer decides which tasks need evidence | Each result would have to update the tasks of all later builds, which is quadratic in the history. |

The scheduler adds the accepted keys when it assigns a task, and the completion stores those that it assumed. If an earlier release then turns out
to have the bug again, that result is open, and needs a closure instead of another test.

The order of campaigns is not the order of commits. A campaign on an old branch that starts after a closure inherits it, and gets the replay and the
search, but no test of evidence.

## One lifecycle

Findings had a `RecheckTask`, and reports a chunk of a rerun series whose reasons were found again by parsing task ids. Now each minimized
report has a `RecheckTask` too. Original scenarios stay in the bulk reruns. Three differences remain, all in scheduling:

- The first unit of a campaign waits only for the rechecks of findings. Those of reports share the limit of the reruns, half of the fleet.
- Blocked builds do not recheck reports. No result could change their verdict, and the demo has five times as many reports as findings.
- Only a minimized report is tested, so `clean` now waits for the minimizations on other builds.

## Culprits

`findings blame` stores a build name with a sequence number; the highest wins, with no clock. A check counts only for the culprit with which it ran.
The declared culprit also decides which later builds a report follows, and which limited reader sees the item.
