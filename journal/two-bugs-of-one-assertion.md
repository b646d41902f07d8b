# A waiver covered a second bug that fails the same assertion

- **Found by** an independent model tester of the waiver fixes.
- **Symptom:** wrong arithmetic in a transfer and a wrong branch in a bond failed one invariant check. A waiver of the first covered the second.
  Also, two errors at one `unwrap()` of a native Rust daemon shared a waiver.
- **Cause:** disabling an assertion removes every bug that it detects, and their backtraces are equal. The test only asked whether the waived
  bug's switches work. Rust prints its panic message on a second line, which was not compared.
- **Fix:** the test also tries every switch that the occurrence executes and at most 3 passing traces do. A further repair makes it another bug,
  and the gate needs equal sets of switches. All lines of a Rust panic are part of the backtrace: with only two, another model
  tester showed that `assert_eq!` still hid a second error.
- **Cost:** one replay for each such switch, up to 2 core-seconds for an occurrence.
- **Still open:** two bugs without any branch, store or call of their own, or in a build without switches, look exactly like one bug whose
  trap has a condition. Counting all such occurrences as unexplained would make a waiver of any trap cover nothing later.
- **Tests:** `tests/triage/test_shared_assertions.py`, with an expected failure for the open case, and `tests/native/test_failure_logs.py`.
