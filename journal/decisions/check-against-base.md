# A check runs every problem on its base

Date: 2027-01-10

It extends [checks.md](checks.md).

## A new bug with the symptom of a frequent one passed

A check learned each cause of its base anew, counted similar hits under it, analyzed 16 samples of those, and examined three reports of each symptom.
The trial then searched around a cause on the base, and any hit with that function and symptom made it the base's.

The base had `benchmarks/patches/frequent.patch`, which rounds transfers in the C client down to an even amount. The change also subtracted 2 from amounts that are 2 modulo 16,
in the same line. The runs had a budget of 20 s on three cores of a busy machine, from the command's start to its exit.

| Change | Before | After |
|---|---|---|
| That second bug, `--fail-fast` | `passed`, after 76 s | `failed`, after 24 s |
| None in behavior, with a build that no worker had compiled | `passed`, after 110 s ([then](checks.md#results)) | `passed`, after 43, 61 and 55 s in three runs |

## Design

The executor has the base's builds too, and runs each scenario with a problem on them.

| Outcome | Meaning | Effect |
|---|---|---|
| The same values at the same height, or a report's trace is equal | Shared | No triage in the check. The base gets it as a candidate or report, unless it has that class or symptom. |
| At least 8 of 16 timings show the symptom, and none does on the base | Regression | It is minimized without known causes, confirmed, and `new` without a trial. |
| Neither | | As before: the duplicate test, samples, and the trial |

A minimization may never make a hit more like the base's. Without that rule, the smallest amount is 1, which has the frequent bug.

| Option | Why not |
|---|---|
| Analyze every similar hit | 5 hits in a core-second, at 15 s or more each. The trial would still call each the base's. |
| `incomplete` once a hit is left unexamined | No correct change could pass against a base with a frequent bug. |
| One replay on the base decides | A change that shifts timing would fail for a race of its base. Hence the 16 timings: two builds with one rate, whichever, pass that test with a probability below 0.0003. |
| Give the check the base's known causes | Their evidence is void for a rebuilt client, which is the one that matters. |

A change that only shifted the Go client's timers ran against three bases with five seeded races in all. Of the 46 hits that were not shared and got an analysis, none was taken for a regression.

With `rare.patch` as the change, a budget of two minutes passed: none of its 478 scenarios differed from the base. Whether the search would do better with the frequent bug masked was not measured.

What is left needs all of these: the new bug has the function and symptom of a bug of the base, and even its minimized form shows in under half of all timings.
One scenario cannot tell that from a harmless shift in timing, which must pass. Only the rates of two long searches could, at many times a check's budget.

## Two coordinators

One coordinator could decide `passed`, pause, and save it after another had issued a further unit and saved its divergence. `CheckFinished` frees the check's state, so no rule of the reducer
could undo it in every order of the records.

Now a first record closes the check, and `passed` follows a read that began after that record was saved. A scheduler reads once more before it hands out a check's task, and withholds it if the
check is closed. One of the two reads sees the other's write. A result of a concurrent task opens the check again. A concurrent task without a result gives `incomplete`,
because nobody can tell whether a worker has it. Waiting for it would need a lease that all coordinators share.

The cost is one small record for each check, and one more read in each pass that assigns a check's task.

## Rare timings

The 16 timings left a wrong `passed`: a new bug that showed in fewer than 8 was a duplicate of the base's, or its trial found the base's bug nearby.
The guess above was that only long searches could tell such a bug from a harmless shift. That was wrong, because a harmless shift seldom leaves any doubt.
With the Go client's timers shifted, on three bases with one seeded race each, the base had the symptom in the very same scenario for 34 of 37 hits and minimized forms
that it did not share. It showed the symptom of the other three in the first, the first and the eighth timing.

| Change | Why |
|---|---|
| The comparison is sequential. It ends at the first timing in which the base has the symptom, or at 12 hits of the change. | Twelve hits in a row for one side have a probability of 2^-12 at any common rate. A deterministic bug needs 12 timings instead of 16. |
| It runs up to 512 timings, or 10 s of work and at least 24 timings. | That decides bugs down to a few percent of the timings. |
| What is still open is `undecided`. It gets its own analysis and trial, and a trial that reproduces gives `incomplete`. | The trial cannot tell two bugs with one function and symptom apart, so it is no evidence for `passed`. |
| A duplicate is analyzed if the base diverges at the same height with one side equal and another different. | Its run can have both bugs. A shift in timing would have changed the block, and so all sides. |

Counting only the timings in which the two builds differ would also find a bug that adds to a race of the base. It was rejected on paper: a harmless shift that raises
one scenario's rate from 20 to 80% would fail half of the time, against 3% now.

`passed` now means that the base shows the symptom of each problem in that problem's own scenario. A second bug that only ever shows where the base has the same symptom is
masked, as it is in a campaign, and the next release's search or reruns find it once the first is fixed.

## On a daemon

The base had raftkv on hashicorp/raft 1.7.3 and 1.8.0. The bug leaves the hash out of a snapshot. Each check ran once, with `--fail-fast` on two executors of a machine with a load average of 90 to 230.

| Base | Change | Budget | Verdict | Used budget | Real time; CPU time |
|---|---|---|---|---|---|
| Correct | A log line | 30 s | `passed`, without any problem | 46 s | 149 s; not measured |
| Correct | That, and the bug | 30 s | `failed`, as a regression without a trial | 11 s | 294 s; 172 s |
| With the bug | Two other log lines | 15 s | `passed`, with two divergences and two reports of the base | 54 s | 669 s; 546 s |

The first ran just before the change of the timings, and the others at e39fe466. All three verdicts are right. The last is slow: a rebuild shifts a daemon's timing, so most problems are not shared,
and each gets a minimization and a trial. One unit also exceeded the budget by 39 s. How much of that was the comparison with the base was not measured.
