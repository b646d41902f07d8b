# Independent check of the test of a fix

Date: 2027-01-10

A model that wrote none of the redesign read it, and compared its tests with those of 7df98ba. The cases ran at 858a3f3c, and again with
[the changes that they led to](../bugs/kept-bugs-that-passed-the-new-test.md). Most went through `Engine.verify`, as a worker's do.

| Entry | What ran | Result |
|---|---|---|
| Changed tests | The diff of each test file that calls the test of a fix | **Two tests that kept a bug out had been weakened, and the bug had returned.** Fixed. The [list](../decisions/test-of-a-fix.md) now has them, and the harmless changes that it lacked. |
| A rare bug beside a frequent one | The C client, with a frequent bug in 15 of 16 runs | **`fixed`.** It is now `weak_evidence`. Without a mask it still passes, as an expected failure. |
| A moved bug | A C daemon whose bug moves from height 4 to 6, to 40, or to another hidden id | **All were `fixed`.** The search now finds the first. The others are expected failures. |
| A revert | Two upgrade bugs of the C client, and a daemon's wrong result, each after its fix | **All were `fixed`.** They now reopen the item, and a correct later release does not. |
| A shipped release beside a candidate | A trap and a stall that the candidate keeps behind other timing, and a true fix | **Three of four cases with the trap failed the restored test.** All kept bugs are held now, and the true fix is not. The gate's part ran with the fake engine. |
| Reworded log lines, partial fixes, renamed and dropped builds | The code and the existing tests were read. No new case ran. | Nothing found. |
| A report's simulator version | The code and its test were read. | The version reaches the run. No stored daemon report of version 1 was tried. |
| The demo's false result | `simulate` with the early finalization, and `replay --builds` on correct builds | `Fixed`, by shadows, with no closure. `make demo` did not run. |
| `replay --builds` and the gate | Another bug at the recorded height, and a slow step that correct builds keep | **`replay` called both reproduced.** The test of a fix now decides both. |
| Direct result, progress and `--timeout` | The early finalization, on two loaded cores | The direct result came 22 s before `Fixed`, with progress about every 5 s. `--timeout 1s` gave exit code 125. **A stub that lost the timeout's exception gave `fixed`.** Fixed. |

A report with over 700 rules printed no progress for 152 s, and did not finish within `--timeout 3m`. Its result is unknown.

Not checked: real daemons, and `python -m benchmarks.releases` after the changes. The true fixes in `upgrade_from_the_skipped_release_...` still assert
only that there is no `substitution` reason.
