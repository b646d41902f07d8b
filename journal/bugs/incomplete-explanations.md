# Explanations omitted or misdated evidence

Date: 2027-01-09

**Found by** an independent model tester of the dashboard.

**Symptom.** A report's page had no locations. A fork's diagram could end before an honest node finalized the second value. A line
paired its first arrival's time with its last tally. An open page kept the explanation of a report's original scenario after its
minimization.

**Cause.** The heading ignored a report's cause. The diagram counted Byzantine finalizations. The line stored one time. The page
loaded one explanation for each id.

**Fix.** The heading lists the locations, the diagram prefers honest finalizations, the line names its last time, and the page
reloads when the scenario changes.

**Test.** `tests/cli/test_explained_fault.py`, `tests/cli/test_node_view.py`, and
`test_explanation_follows_the_minimization_of_its_report` in `tests/web/test_items.py`.
