# Listing reports was quadratic

Date: 2027-01-09

- **Found by** an independent model auditor, from a measurement in `fleet.md`: 518 ms for 495 reports, during which the coordinator answers nothing.
- **Cause:** `link_reports` compared each report with every finding and every unlinked report.
- **Fix:** an index by client, signature, failure, rule, behavior, function and switch gives at most 32 candidates for each feature.
- **Cost:** beyond 32 causes of one client, a link that shares none of those features is missed. Links never change a verdict.
- **Test:** `test_comparisons_of_causes_grow_linearly_with_the_reports`.
