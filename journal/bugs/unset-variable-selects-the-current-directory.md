# An empty path was the current directory

Date: 2027-01-09

**Found by** an independent model tester of the operator's tools.

**How it showed.** With `DATA` unset, `forkhunt run FILE --data-dir "$DATA"` created a cluster in the workspace, and said `clean` for builds that
were `blocked` in the real directory. Without the quotes, the next option became the directory. An empty `--identity` was `admin`.

**Cause.** Python reads an empty path as `.`, and the parser takes any argument as an option's value.

**Fix.** Every command refuses an empty argument, and another of its options in the place of a value, also the second
of `--export-disk`. `clients pack` refuses an empty source in `--data`. The documented rollback had the same
fault: with `DIR` unset, it would have moved `/*`. It now stops.

**Test.** `tests/cli/test_missing_values.py`.
