# Later builds did not rerun every counted occurrence of a report

Date: 2027-01-09

- **Found by** the model that added the counts, and recorded as two expected failures.
- **Symptom:** a rare bug had the symptom of a frequent one, and its occurrence was only counted. The next release fixed the frequent bug,
  never ran that scenario, and was `clean`.
- **Cause:** the coordinator dropped the scenario in four cases: beyond `MAX_KEPT_HITS`, for a kind that blocks only through
  `blocking_reports`, in the search around an earlier report, and in `other_scenarios` of a report whose minimization failed.
- **Fix:** every scenario that a result has, and that gets no report of its own, is kept like a hit. Beyond the limit, the unit stands for
  them: its record has a digest of each report, and a later release runs the unit again. If a digest is missing then, `omitted_hits` forbids
  `clean`. Scenarios of a kind that does not block by default are in series that become active once any campaign lists that kind.
- **Found on the way:** regenerated hits ran as submitted scenarios, so a failure that needs a Byzantine quorum accused a correct client.
- **Cost:** a set of correct builds stores up to 100,000 stalls, and then one record for each unit with a stall. A release after one with a
  frequent unexplained report repeats that search, as for a frequent divergence. The search around a report ends after 32 untested
  occurrences, since keeping hundreds from each search had once kept three releases from settling. Earlier releases cannot read the records.
- **Tests:** `tests/cluster/test_counted_occurrences.py`, `tests/cluster/test_waiver_properties.py`.

## The analysis of a rerun's hit

It kept what its experiments saw only if it found a new form. Otherwise each kept scenario would give another build set a hit, an analysis
and further scenarios, for ever. A bound on the length of that chain only moves the gap.

- **Fix:** these scenarios are kept as `derived_hits`, which only builds that are not blocked rerun. No rerun changes the verdict of blocked
  builds. A hit on the others blocks them, so each build set extends the chain only until its first finding is saved.
- **Cost:** correct builds rerun more scenarios after two faulty releases. `HitsKept` has the optional field `is_derived`.
- **Tests:** `test_occurrences_in_the_analysis_of_a_rerun_hit_are_rerun`, and for the end of the chain,
  `test_blocked_builds_do_not_rerun_what_the_analysis_of_a_rerun_hit_saw`.
