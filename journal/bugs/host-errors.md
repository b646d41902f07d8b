# Errors that depend on the host were forgotten

Date: 2027-01-10

## Problem

A slow start-up, a step of 5 to 50 CPU seconds, or a loop after a jump of the clock fails its task and forbids `clean`. But the scenario was not stored, so the
next release passed unless its own search met the error again. The test of a fix skipped such a variant, and any error of a variant of the old hit.

## Options

| Option | Outcome |
|---|---|
| Store the scenario, and count a rerun with the error as rejected | The count is permanent. In `test_slow_host_does_not_hold_the_rerun_of_a_correct_build`, one slow host then held a correct build. |
| Fail the task, so that another worker repeats it | Three loaded workers still quarantine it. |
| **Repeat the run with ten times the CPU time, and only then fail the task (chosen)** | That is the margin of a confirmation. A step that ends within it gives a whole run, which is checked like any other. |

The test of a fix has the same margin, and then gives `step_error`. A release that sets `limits.catches_up` gets the stored scenario with the skews and the
check of proportion that its own search would use. Otherwise the very remedy that the error names would have held that release.

## Left as it is

The minimizer rejects a variant with an error. Its variants are no evidence for a verdict, and many are clusters that the description does not support.

## Tests

`test_scenario_of_an_error_that_depends_on_the_host_is_kept_too`, `test_variant_with_an_error_holds_the_fix` and the test above. All three failed before.
