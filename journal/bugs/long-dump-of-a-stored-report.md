# A stored report of a long crash dump no longer replayed

Date: 2027-01-10

**Symptom.** 7df98ba kept only the last 64 KiB of a step's log. If a dump of all goroutines followed the fatal line, the report's key had the first
remaining line with the word "panic", such as a frame in `runtime/panic.go`. c192c998 kept the fatal line, so the same run had another key. The trace digest
was equal, but `replay` exited with code 3. A dump without such a frame gave a key without a message, which still matched by its prefix.

**Fix.** The console cuts its log as before in a recording that precedes `Revision.KEPT_FAILURE_LINES`.

**Also checked.** 688031ff changed which processes count as Go programs, but only within `Revision.SLEEPING_GO_MONITOR`. Three bundles that 7df98ba wrote for a
packed Go daemon replay with their digests. New runs of their scenarios have other digests.

**Test.** `test_report_whose_key_is_from_the_end_of_a_long_crash_dump_still_replays` in `tests/native/test_earlier_recordings.py`.
