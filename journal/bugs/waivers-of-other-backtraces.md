# One waiver covered another backtrace, or another assertion

Date: 2027-01-09

- **Found by** an independent model tester who reviewed the path from an observation to the verdict.
- **Symptom:** a waiver of an overread covered a use after free below the same hash function. A waiver of a daemon's assertion covered
  another, if the daemon logged 32 lines first.
- **Cause:** frames were empty if the symbol (`load_u64.76`) was in no frame, and never had callers. Empty frames fell back to triggers.
  A daemon's log was cut before the search for its panic, and positions in ordinary log lines counted as frames.
- **Fix:** without an exact intervention, the whole backtrace must be equal, and must have source lines. Only the log from the fatal line on
  counts, and the excerpt contains that line. A failure that has neither covers only its own scenario.
- **Cost:** one memory error that several paths reach needs up to four waivers.
- **Tests:** `tests/native/test_failure_logs.py`, and the tests of backtraces in `tests/triage/test_variants.py`.
