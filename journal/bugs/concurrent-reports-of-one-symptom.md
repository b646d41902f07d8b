# Two results in one log round lost a blocking report

Date: 2027-01-09

- **Found by** an independent model tester who reviewed the path from an observation to the verdict.
- **Symptom:** two submitted scenarios trapped in one function for different reasons, and one waiver gave `clean`.
  `test_waiver_uncovers_another_bug_that_was_seen_before_it` failed now and then for this reason.
- **Cause:** a report got an id of its own only if the coordinator had already applied another of its symptom. Two results in one
  round of the log got one id, and the reducer kept the first.
- **Fix:** a report's id is a hash of its scenario and message, whatever its coordinator has applied. In an older log, the reducer lists
  each of several records with one id as a report of its own.
- **Cost:** concurrent tasks that find one bug each get a minimization.
- **Test:** `tests/cluster/test_concurrent_reports.py`.
