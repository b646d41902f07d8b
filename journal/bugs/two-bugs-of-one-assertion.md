# A waiver covered a second bug that fails the same assertion

Date: 2027-01-09

- **Found by** an independent model tester of the waiver fixes.
- **Symptom:** wrong arithmetic in a transfer and a wrong branch in a bond failed one invariant check. A waiver of the first covered the second.
  Also, two errors at one `unwrap()` of a native Rust daemon shared a waiver.
- **Cause:** disabling an assertion removes every bug that it detects, and their backtraces are equal. The test only asked whether the waived
  bug's switches work. Rust prints its panic message on a second line, which was not compared.
- **First fix:** the test also tries every switch that the occurrence executes and at most 3 passing traces do. A further repair makes it another bug,
  and the gate needs equal sets of switches. All lines of a Rust panic are part of the backtrace: with only two, another model
  tester showed that `assert_eq!` still hid a second error. That left bugs without a switch of their own, and builds without switches.
- **Second fix:** the minimized form of a failure has its *code path*, and a waiver covers only occurrences that run the same code.
  - An occurrence without one of the form's functions is another report.
  - One that also runs other code is counted as `unexplained`, and later builds rerun it. As reports, these would use up the limit of 8.
  - Without switches, a backtrace shows nothing, so every occurrence is counted.
  - Minimization had turned the faulty bond into a faulty transfer. It now stops before a reduction that needs a new function.
- **Cost:** one more run for each occurrence. Most occurrences of the search run other code, so a frequent failure needs a waiver of
  `unexplained` too, and the next release reruns all its occurrences. Forms that were stored without a code path cover nothing.
- **Tests:** `tests/triage/test_shared_assertions.py`, `tests/cluster/test_waiver_properties.py`, `tests/native/test_failure_logs.py`.

| Option | Why not |
|---|---|
| Compare the triggers of the scenarios | Both are "a transaction". |
| Require equal sets of sites | One bug's nodes differed in 2 to 29 sites, by their role and by the growth of buffers. So any branch may run in a function that a cluster without rules calls. |
| Disable the form's code, and see whether the failure stays | A harmless transfer that is made to fail also ends the faulty bond of its batch. |

## Two forms of one native assertion

Another model tester gave a daemon two bugs with crashes at different files. Both minimized forms had the trigger "a crash", so only the first got a test of
its fix, and a release that hid the second was `clean`. Each distinct minimized scenario of a failure without a code path now gets that test, at the cost of one comparison of
timings each. The test is `test_each_minimized_failure_without_a_code_path_gets_a_test_of_its_fix`.

## Covered failures were forgotten

A covered occurrence was neither counted nor kept. A later release that fixed only the waived bug never ran the second bug's scenario, and was
`clean` without any waiver. Covered failures are now kept like hits. The cost is one rerun of each on each other build set.
The test is `test_later_builds_rerun_a_failure_that_a_waiver_covers`.

## What has no fix

Two faults in the same straight-line code give one path, one backtrace and one switch. The build is then also that of a single bug whose
condition is the union of the two, so no experiment on it can tell them apart. Only a waiver that covers no other scenario at all would be safe.
The test has an expected failure for this. Faults in different branches of functions that every cluster runs are not told apart either,
unless one has a switch of its own.

The proof needs only that a rule for coverage is a function of the build, the waived scenario and the other scenario. `same-code.patch` adds
`f(amount)` and `g(amount)` to one sum. A source with the one line `sum += h(amount)`, where `h` combines both, can compile to the same bytes. With two lines,
promise "no other bug" needs the amount `3 << 16` to be uncovered. With one line, "a waiver accepts one cause" needs it to be covered, as
`test_cause_of_the_first_bug_explains_only_its_occurrences` asserts. The function has equal arguments in both cases, so it is wrong in one.

| Option | Why not |
|---|---|
| Compare the operands of the failed comparison | One overflow gives many differences, and two faults can give one. |
| Cover only the waived scenario | The rest becomes one `unexplained` reason, whose waiver accepts the second bug with no more information. |
