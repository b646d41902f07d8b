# An argument that is not UTF-8 gave an internal error

Date: 2027-01-09

**Found by** an independent model tester of the operator's tools.

**Symptom.** Such a subject, campaign id or address gave exit code 70 and a traceback.

**Cause.** Only `--reason` was checked.

**Fix.** The entry point turns an encoding error into exit code 2 if an argument is not UTF-8, and names it. Refusing all such
arguments would also refuse valid paths. An address is checked when it is parsed, before `cluster init` writes any file.

**Test.** The three tests with `not_utf8` in `tests/cluster/test_access.py`.
