# Independent check of untested triggers

Date: 2027-01-10

A model that wrote none of [the change](../decisions/untested-triggers.md) read it, and compared its tests with those of 2882251c. The cases ran at ffa0d71a, and again with their fixes.
The kept bugs in the C client went through `replay --build c=FILE --expect fixed`. Each gives a bonus for one hashed amount, and the release moves it to another.

| Promise | What ran | Result |
|---|---|---|
| No test that keeps a bug out is weaker | The diff of the tests of fixes was read. | None is. Five lost their xfail marker, and four true fixes now allow a closure. |
| A closure is needed once | The true fixes that now expect one, in the engine | The raft-rs fix and `step_error` did not assert that. They now do, and pass. The third-party fix runs only `replay`, which has no closures. |
| A kept trigger holds the fix | The release renames the function, extracts the comparison into a new one, or inlines it. | **All three were `fixed`.** They are now `untested_trigger`, and a true fix with the renaming is still `fixed`. |
| No kept bug is `fixed` | The bonus as arithmetic without a comparison, in a native build, and extracted into another file | **All three are `fixed`.** They are expected failures. |
| Frequent hits count only if they are the item's | A daemon fixes a constant bug, and shifts the hidden state that a rare one needs. | **`fixed`**, since it has the events of the old run. It is an expected failure. Without that evidence, every fix of a daemon would need a closure. |
| Later releases rerun the scenario of an error | Three releases of a daemon that forks after a restart, with `forkhunt run` on one data directory | The search of the first has the error. The second keeps it, searches one scenario, and gets `rejected` from its rerun. The fixed third is `clean`. |
| | The first attempt at that | **The search of a stripped daemon raised `TypeError` in the thread stage, which ended the campaign.** Fixed. |
| A verdict summarizes each reason | The code was read. | **The three new codes had no summary.** Fixed. |

## The new rule

Comparisons were paired only within functions of one name. Now those that remain unpaired in both builds are diffed again. The cost is wrong pairs,
which hold a true fix if no run takes the new comparison.

| Scope of the second diff | Of 46 seeded bugs, those with more pairs against their fix | Result |
|---|---|---|
| The whole build | 9 | The true fixes of two upgrade bugs were held: it paired a comparison in `read_frame` with one in a header's `make_reader`. |
| **Each file (chosen)** | 6, and none of the demo's | Those two pass again. The true fixes of 5 of the 6 are `fixed`, and the witness of the sixth does not diverge in WebAssembly. |

Not checked: `python -m benchmarks.releases` with the new rule, real daemons, the new rule for slow steps, and why the third-party fix has an untested trigger.
