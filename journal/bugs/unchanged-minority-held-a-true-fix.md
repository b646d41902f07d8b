# An unchanged minority held the fix of a bug that the majority shared

Date: 2027-01-10

## Problem

`test_fix_of_a_bug_that_the_majority_shares_is_fixed_and_clean` gave `incomplete` on correct builds. The C and Go builds shared a wrong
quorum, and one deviation was a tie whose subject was the correct Rust build. The test of a fix took an unchanged subject as faulty.
It therefore gave `repeated_output` when the fixed builds acted as Rust did.

## Options

- Never suspect the unchanged subject. Then a release passes in which the other builds copy the subject's bug, which
  `test_report_on_an_unchanged_build_outlasts_the_replacement_of_the_others` forbids. Outputs alone do not separate the two cases.
- Use evidence, which is the fix. The old scenario runs as recorded, and with each old build on all nodes. The others may adopt the
  subject's behavior if one of them breaks a rule or computes a wrong value there, and the subject does neither.

`test_unchanged_minority_is_not_faulty_if_the_majority_breaks_a_rule` failed before the fix.

## Limits

If those runs show no fault of any build, the fix stays inconclusive until the culprit is declared or the item is closed.
