# Another build's bug held a true fix

Date: 2027-01-10

**How it showed.** `make demo` failed in 1 of 2 runs at 9c5ee678. The fix of a deviation that named rust had `weak_evidence`, with 0 of 20 timings. That data
was lost. Eight more demos at 7bba2ea2 passed, so their 140 distinct reports were tested one by one. Two had no evidence from shadows:

| Report | Cause | Result on correct builds |
|---|---|---|
| go prevotes nil at height 5, and rust is at fault | go had accepted a forged catch-up at height 4. Blame looked for broken rules only at height 5, and took a wrong value that rust computed later. The correct builds act as rust did, so no step of rust was corrected. | `fixed`, but only because 20 of 20 timings showed it. The failed demo had the same message with 0. |
| c finalizes early at height 9 | On another node, go's bug differed from c at that height, after rust had left the run with a third bug. That looked like a step of c which all new builds repeat. | `repeated_output`. The gate had tested an equivalent report instead. |

This was the third failure of the demo in which [a wrong name](blame-for-a-later-fault.md) or a third build decided the faulty step.

**Fix.** Blame also counts a rule that the node broke at an earlier height, and a wrong value has its time. The test of a fix no longer relies on that name:

- If independent clients all act as the named build did, and the other side of the deviation has a proven fault, the step of that side is the one to correct.
- Once the faulty step is corrected, a step that all independent clients share is no repetition.
- A broken rule shows its step itself, so it needs no other old build that is still in the run.

The first attempt excused a shared step only if the other build had a proven fault there. A shadow's fault often vanishes when that build runs the node
itself, and the third case of the test failed.

**Measured.** Short searches on the demo's builds gave 177 more blocking reports with at most 16 nodes and 40 heights. At b1d8f9ff, two were inconclusive on the
correct builds after minimization: one of each row, the first with `weak_evidence` as in the failed demo. With the fix, all 177 have a corrected step and no
dispute in their first trial with shadows. These reports were not used to write it.

**Tests.** `test_bug_of_another_old_build_does_not_hold_a_fix` and `test_fault_at_an_earlier_height_explains_a_deviation`.
