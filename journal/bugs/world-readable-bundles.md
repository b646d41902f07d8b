# Exported findings were readable by every local user

Date: 2027-01-09

**Found by** an independent model tester of the interfaces.

**Symptom.** With umask 022, bundles, `gate.xml` and `gate.md` had mode 644, although SECURITY.md calls them secrets.

**Cause.** They were created with the default mode. So were `explain --html` pages and `--trace` files.

**Fix.** All of these are created with mode 600.

**Cost.** A CI step that runs as another user needs a `chmod` first.

**Test.** `tests/cli/test_private_outputs.py`.
