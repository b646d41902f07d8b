# A usage error left the previous release's gate reports

Date: 2027-01-09

**Found by** an independent model tester of the interfaces.

**Symptom.** After a failed `campaign start`, the documented `forkhunt gate $id ...` had no argument. It exited with 2, and
`gate.md` and `gate.xml` still said `clean`.

**Cause.** The command's body truncated the files, and does not run after a usage error.

**Fix.** Eager callbacks of the two options truncate them. The documented lines also delete the files first: under `set -e`, or
with an option that does not parse, the command never gets that far.

**Test.** `test_usage_error_leaves_no_earlier_report` in `tests/cluster/test_gate_command.py`.

**Second fault.** An independent model tester of the operator's tools found that an unknown option, or `--timeout` without a value,
still left the files: the parser fails before any callback. The entry point now finds the two options itself, before parsing. It also
gives an existing file mode 600. `test_option_without_a_value_leaves_an_empty_private_report` shows both.

**Third fault.** A model tester of that fix found that an unusable path for one report left the other. Each file is now emptied whatever
happens to the other: `test_unusable_report_path_leaves_no_other_earlier_report`.
