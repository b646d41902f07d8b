# A daemon's failure was fixed by rewording its log line

Date: 2027-01-09

Superseded by [test-of-a-fix.md](../decisions/test-of-a-fix.md).

**Found by** an independent model tester of the clients.

**Symptom.** A release logged `FATAL: checkpoint is corrupt` after a crash, and kept running. The next kept the bug, logged
`level=fatal msg="checkpoint is corrupt"`, and was `fixed` and `clean`.

**Cause.** Nothing checked that `log.failure` could still match. A true fix does not log the line either, so its absence cannot be required.

**Fix.** The stored scenario and each timing variant also run with the successor's log. The rerun is `inconclusive` if a line has two thirds of the
words of the matched text, unless:

- the old builds log those words in an ordinary line too;
- its level is a warning or lower, as after a fix that recovers from the condition; or
- the old pattern matches it, so that the user has narrowed the pattern on purpose.

The same tester showed that a pattern such as `FATAL` left too few words, and that levels such as `WRN` or CometBFT's `I[` were not known.
A match of fewer than three words now adds the words of its whole line, and words are compared by their first six letters.

Another model tester got `inconclusive` for a true fix: after a restart every release logged `recovered state from checkpoint file`, and the failure was
`cannot recover ...`. The old run's only restart had failed, so it lacked that line. Ordinary lines now also come from a harmless restart of each old
build. And if the failure has a negation, a line needs one too, or an error's level.

Searching the executables for the text was rejected: a true fix can delete the message, and a library can contain it.

**What remains.** A line with other words, or at a lower level, passes: a fix that recovers can log any line. That is an expected failure.

**Cost.** For a logged failure, twice the runs of the new builds. A true fix that recovers, but logs nearly the same words without a lower level,
is `inconclusive`.

**Tests.** `test_reworded_failure_line_is_no_fix`, the next three and `test_line_of_a_successful_restart_is_no_reworded_failure` in `tests/native/test_moved_reports.py`.

An independent model tester of the fixes showed that cost with a true fix that logs `wrote consensus state checkpoint file`, where the failure was
`FATAL: corrupt consensus state checkpoint file` (`test_fix_can_log_a_new_line_about_the_same_file`, an expected failure). The wrong `fixed` was worse, so the fix stays.
