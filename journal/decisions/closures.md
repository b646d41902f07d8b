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

## Branches

The order of campaigns is not the order of commits. A branch without the fix inherited its closure, and read `fixed` if an edit hid the bug from the
replay. Its runs equal those of a release with the fix, so no further test can tell them apart. Only the code or its history can.

| Option | Why not |
|---|---|
| Declared `release` numbers alone | They are optional, and 2.0 can branch off before the fix in 1.9.5. They remain as a second condition. |
| Git ancestry of a declared `revision` | The default stays wrong. It needs the repository where the campaign starts, misses reverts, and refuses cherry-picks. |
| No inheritance without a declaration | A true fix would need a decision at every release. |
| Give the recheck the accepted builds | They can be retired and pruned. |
| Equal hashes of the changed functions | Any later edit of a fixed function would need a second decision. |

So each result stores a sample of its *change*: for each function that differs from the culprit's, the hashes of the runs of four instructions that were
removed and added. Addresses, registers and plain copies are left out. The key of a form includes the id of that change, and a later test uses the key
only if its builds contain the change. One function with over half of its removed code back, and less of its added code, refutes that. A majority of all
functions would not do: a branch from the commit before the fix has everything but one function.

A release that reverts an unrelated edit then looks like that branch, and `benchmarks/releases` has exactly such releases. So for a WebAssembly bug whose
location has high confidence and has changed, only that function is stored. Elsewhere the error is on the safe side, and costs a closure.

My guess was that compiler noise would refute real descendants, since one function of hundreds suffices. Unmodified releases did not show that. Each triple
takes one release as the faulty one, a later one as the accepted one, and a third as the candidate:

| Releases | Descendants that contain the change | Ancestors that do, as stand-ins for branches | Functions that differ | Stored | CPU for one comparison |
|---|---|---|---|---|---|
| NATS 2.10.20 to 2.10.26 | 9 of 9 | 0 of 9 | 223 to 808 | 20 to 38 kB | 3.8 to 4.7 s |
| etcd 3.5.14 to 3.5.19 | 7 of 7 | 0 of 7 | 3 to 494 | 0.3 to 30 kB | 6.2 to 7.0 s |

The first run on etcd got 3 of 14 wrong: `go.etcd.io/...` matched the pattern for Go's standard package `go`, so etcd's own code was left out.

A closure can come after the test of a later release. So a test also gets the changes that are still open, and reports those that its builds contain as
`equivalent_keys`.

### Smaller fixes, and reverts

Four kinds of fix escaped that comparison, and one later release of 50 needed a second decision.

| Case | Change | Limit |
|---|---|---|
| A stripped executable was one function, in which any edit outweighed the fix. With one exported symbol, the rest was not compared at all. | Each *hunk*, a contiguous piece of old code, is stored by its runs of 12 instructions. One that is back refutes. | The 1,024 smallest |
| A small fix beside a larger edit of the same function, which no list had | The same | With hunks in every function, 4 of 7 descendants of NATS 2.10.20 to 2.10.23 were refuted, each by one or two hunks. So named functions are split only if at most 64 have changed. |
| A WebAssembly constant above 8,191 | Addresses move together. A literal counts unless it moved by the same amount as two others. | Two constants that change by one amount |
| A fix in data | A native object with a symbol is compared as a function, without its pointers. Go's numbered objects, such as `..gobytes.7`, refuted descendants, and are left out. | Data without a symbol. That of WebAssembly builds has line numbers and tables, which any edit changes. |
| The revert of an unrelated edit | A function that neither the culprit nor the successor executes in the minimized run holds no fix, and is ignored. | WebAssembly only. A revert on the path of that run still looks like a branch. |

With these rules, 14 of 14 descendants among NATS 2.10.20 to 2.10.24 and etcd 3.5.14 to 3.5.18 contain the change, and 0 of 14 ancestors. The rules were
corrected on those NATS releases.

Locations of lower confidence were not used for reverts: a branch with an edit there would inherit. The rule for a location of high confidence has that
flaw too, and stays, since without it any revert on the bug's path costs a decision.

## One lifecycle

Findings had a `RecheckTask`, and reports a chunk of a rerun series whose reasons were found again by parsing task ids. Now each minimized
report has a `RecheckTask` too. Original scenarios stay in the bulk reruns. Three differences remain, all in scheduling:

- The first unit of a campaign waits only for the rechecks of findings. Those of reports share the limit of the reruns, half of the fleet.
- Blocked builds do not recheck reports. No result could change their verdict, and the demo has five times as many reports as findings.
- Only a minimized report is tested, so `clean` now waits for the minimizations on other builds.

## Culprits

`findings blame` stores a build name with a sequence number; the highest wins, with no clock. A check counts only for the culprit with which it ran.
The declared culprit also decides which later builds a report follows, and which limited reader sees the item.
