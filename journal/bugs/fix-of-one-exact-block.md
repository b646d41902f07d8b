# The true fix of a bug of one block was inconclusive

Date: 2027-01-09

Superseded by [test-of-a-fix.md](../decisions/test-of-a-fix.md).

**Found by** a model developer who checked true fixes.

**How it showed.** C executed one block id wrongly, at height 7. The next release fixed that, and also added 1 ms to every timestamp. The finding stayed `inconclusive`.

**Cause.** A shadow of a proposer proposes its own block, never learns the decided one, and so leaves the run. Every node had proposed before
height 7. Timing variants never have that block.

**Fix.** If shadows decide nothing on a difference in execution, the old run is repeated, and one node restarts into a current build just before that
height, on its own files. The old builds are its shadows. They must finalize the values of the finding, and every current build one of them, so the faulty
build and its successor execute the same block on the same inputs. Each node of the finding is tried.

An independent model tester of this change got a wrong `fixed`: the successor had a correct node's files, and so never ran the faulty write or recovery.
Now the scenario must have no crash, each old build must give its value on those same files too, and every build must finalize in the same step, so not by catching up
(`test_other_files_are_no_fix`).

| Option | Why not |
|---|---|
| Wipe the node, so that all shadows catch up | It tests only the catch-up path. A fix of that path alone would pass. |
| A separate run for each old and new build | Their inputs differ, so a shift in timing could pass for a fix. |
| For a stall, accept a successor that finishes after a restart on the old chain | One that discards the old files catches up past the faulty height, and so finishes with the bug. Not built. |

**What remains.** A fork, vote, failure or recovery that needs one exact timing, if an unrelated change takes the successor off the run, or outputs are not comparable.
No run then reaches the faulty code, in a fixed build or in one that only moved the bug, so no test of outputs can tell them apart.

**Cost.** For the minimized form, up to one run for each node and old or new build, and six times that for the node that shows the fix.

**Test.** `test_fix_of_a_bug_of_one_block_beside_a_change_to_every_block_is_fixed`.
