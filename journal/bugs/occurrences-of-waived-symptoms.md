# A waiver covered occurrences that were never tested

Date: 2027-01-09

- **Found by** an independent model auditor, from the journal, and by a model tester of the operator's tools, after an upgrade.
- **Symptom:** a build had two traps with one first line. After a waiver of one, the gate said `clean`, although the search had run both.
  After an upgrade from bd9548c, or while a minimization was quarantined, no occurrence was tested at all.
- **Cause:** a unit stored one report for each symptom. Later units tested a falling share of the occurrences, within a budget, and none while
  any form was missing. The rest was dropped. The gate also took equal triggers, or a subset of the switches, for one cause.
- **Fix:** each occurrence ends in one of three ways (`triage/variants.py`). An experiment ties it to a stored cause. Or it is stored: as a report,
  or in `other_scenarios`, which the minimize task tests once it has the cause. Or it is counted, and the count is the reason `unexplained` once
  the symptom is waived. Forms of earlier releases count as having no evidence, and their symptoms get that reason too.
- **Cost:** each occurrence takes about three more runs, unless the builds already have a divergence. A frequent bug without evidence needs
  one waiver for each of its symptoms, and three more. Successive releases that keep one frequent trap inherit each other's occurrences:
  a model tester needed 2, 4 and then 5 waivers for each of six, where b9eb912 needed 1, 2 and 2.
- **Later builds** rerun the counted scenarios: see `counted-occurrences-not-rerun.md`.
- **Tests:** `tests/triage/test_variants.py`, `tests/cluster/test_waiver_properties.py`, `tests/gate/test_waiver_orders.py`, and for logs that
  bd9548c and b9eb912 wrote, `tests/cluster/test_concurrent_reports.py`.

| Option | Why not |
|---|---|
| Store and minimize every occurrence | A frequent bug has millions. |
| Test only after a waiver | It needs all of them stored, and workers after every waiver. |
| Compare triggers or broken rules where there is no other evidence | Unrelated bugs share both. |
| The limit on waivers, and the counted reason, for each symptom | `header-type-unset.patch` has five symptoms, and needed 16 waivers. |
| Only the best repair as the mask | It can be the switch that two halts share, which hides the second in one scenario. |
| Keeping every counted scenario of the search around a report | Three releases with one rare trap kept 18,000, and had not settled after 12 minutes. |
| A report for every occurrence without evidence | A frequent one would never reach `clean`. The counted reason bounds the waivers, and names what they accept. |
