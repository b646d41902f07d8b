# A bug that stayed behind a new condition read `fixed`

Date: 2027-01-10

## Symptom

- A daemon fixed a bug of every run, and kept it for one clock, which it neither stored nor sent. This had a strict expected failure.
- An independent tester narrowed `amount == 4099` by `&& X`, for three rare X. All three releases read `fixed` at e00db23f.

## Cause

The checks of code looked only at what the old build had: its comparisons and its constants. In the daemon, the compiler had folded the rare bug into the
constant one, so the old file had no trace of it. In the others, the replay took the old comparison, and nothing asked about the new one.

## Fix

A *guard* is a new condition whose inversion makes the successor repeat the old failure. Its other result must then alter a run. A true fix that adds a
check has such a condition too, and any ordinary run tests it at once. This has the shape of the check of constants, so both are now a `MutantChecker`.

| Question | Choice | What failed |
|---|---|---|
| What counts as the old failure? | The recorded values, or the same faulty step. For a stall, the same trace. | Not tried: the symptom alone, which nearly any inverted condition gives. |
| When is a guard tested? | When forcing it alters a run | The first version counted any run that took the other result. Without a branch, `a == 4099 & height > 25` takes it for other amounts. |
| How are native conditions inverted? | By one bit of a jcc, setcc or cmovcc, in at most 16 groups of distant conditions | Halving one group, as for constants: the inversions of `a` and `b` in `a && b` cancelled, and the release passed. |

## Costs

In `benchmarks.releases`, it holds 1 of 86 true fixes of WebAssembly builds, that of `second-vote-after-restart`, and no fix of raftkv. Its guard is probably the check of a stored vote's length,
which no run fails. The gate's test of that fix expected `fixed`, and failed in 4 of 4 runs. It now expects `inconclusive`, and `clean` after the closures. It allows one closure for each item, since the bug had one to three. A test of the witness alone requires exactly one. A strict expected failure keeps the earlier expectation.

The experiments at first ignored the budget of the test. With expensive builds they left the search no work, and a true fix read `work_limit`, which
`test_one_budget_bounds_all_runs` caught. None starts beyond 85% of the budget now.

## What still passes

A bug behind two new conditions that are both false in the replay, or behind arithmetic without a comparison. In a native build with over 16 new conditions,
another one of the same group can hide the guard.

The tester's rerun at 668ab439 held all six bugs behind an added condition, and passed both true fixes. One kept bug still passed: `amount == 4099`, moved from
transfers to bonds. The comparison is paired with the old one, so a passing run must have taken it without any effect. Requiring an effect of every trigger
was not built: a true fix can make a trigger irrelevant, as a deleted faulty branch does for the checks that led to it.
