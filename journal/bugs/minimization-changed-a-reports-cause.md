# Minimization turned one trap into another

Date: 2027-01-09

- **Found by** an independent model auditor.
- **Symptom:** a build trapped on `amount % 4 == 1` and on `amount % 6 == 0`. One waiver gave `clean`, even with a submitted scenario for each.
- **Cause:** the minimizer kept only the symptom, and simplified each amount to 1. The gate compared the minimized forms.
- **Fix:** each exact intervention of the minimized form must remove the original's difference. Otherwise the report goes back to the last
  reduction that lacks that cause, and the other form becomes a report. If the original still shows the report under the mask, it has a
  second bug, and is minimized again under that mask. A failure keeps its frames, and one of fuel stays blocking.
- **Not chosen:** diagnosing the original first. The search for interventions has 2 core-seconds, which a long trace uses up.
- **Cost:** three more runs for each minimization, and after a change of cause a form that is not minimal.
- **Tests:** `test_minimization_keeps_its_bug_and_reports_the_one_that_a_simpler_amount_reaches` and
  `test_second_bug_of_one_scenario_gets_its_own_report` in `tests/triage/test_variants.py`.
