# A usage error of `gate` emptied the campaign file

Date: 2027-01-09

**Found by** an independent model tester of the operator's tools.

**How it showed.** `forkhunt gate --junit $REPORT campaign.toml`, with `REPORT` unset, exited with 2 and left `campaign.toml` empty.

**Cause.** The fix for [stale reports](stale-gate-reports.md) emptied whatever followed `--junit` or `--markdown`, before parsing.

**Fix.** Before parsing, only a file that starts like a gate report is emptied. Any other is replaced once the parser has accepted the line.
A model tester of this fix found that an error in reading one path left the other report. Each is now handled on its own.

**Test.** `test_usage_error_keeps_a_file_that_is_no_report` in `tests/cluster/test_gate_command.py`. The tests of stale reports now start from real reports, not from the word `clean`.
