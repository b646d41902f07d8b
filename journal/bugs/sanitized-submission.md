# A submitted `sanitized` scenario ran on the ordinary build

Date: 2027-01-09

**Found by** an independent model review of the design.

**How it showed.** `simulate` printed a sanitizer's trap for a scenario, but the gate was `clean` after its submission, if one build was native.

**Cause.** Submitted scenarios run with coverage probes, which are in the ordinary module. The sanitized variant ran only in the
second run with shadows, which builds without exact shadows skipped.

**Fix.** A `sanitized` scenario gets no probes.

**Cost.** It adds no coverage.

**Test.** `test_submitted_scenario_runs_on_the_sanitized_variant_without_shadows` in `tests/triage/test_second_bugs.py`.
