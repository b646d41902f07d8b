# A damaged build in a worker's cache was stored as a rejected scenario

Date: 2027-01-09

**Found by** an independent model tester of the cluster.

**Symptom.** One bit flipped in a cached build after an executor had loaded it. The next rerun of a sanitized scenario was stored as one that
"the plug-in rejects". The campaign stayed `incomplete`, and after the waiver of that reason, a build that traps on the scenario was `clean`.
A trap after the damage gave a report without source lines, and with another id.

**Cause.** The sanitized variant, probes and source maps read the file again, and a wrong digest or a failed read raised `InputError`.
Their callers take that for a property of the scenario or the module, and continue without it.

**Fix.** Both raise `HostError`, which no such caller handles. The task fails, and the worker verifies and downloads its builds again.
No worker repairs a sanitized variant in the cache, so its runtime extracts that again before it reads the source map. An invalid
`FORKHUNT_CACHE_MIB`, which the same callers could meet, is a `HostError` too.

**Cost.** One failed attempt of a task. A local command whose build is replaced while it runs exits with 2, where it could omit source lines.

**Test.** `test_damaged_build_fails_a_rerun_and_is_no_rejected_scenario` in `tests/triage/test_reports.py`, and `tests/runtimes/test_damaged_builds.py`.
