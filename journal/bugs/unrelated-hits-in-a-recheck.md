# Another bug could make a fixed finding `inconclusive`

Date: 2027-01-09

**Found by** one failure of `test_new_bug_in_the_same_function_does_not_take_over_a_fixed_finding`, which a model audit listed as untraced.

**What was ruled out.** Of 24,871 neighbors of that test's scenario, 305 diverge through the new bug, and none has the old symptom. So the search itself is not the cause.

**Cause.** A recheck excused another bug's hit only if the search had run that very scenario. The same hit in an experiment, such as a stall check, counted against the fix.
A test shows this path. Whether the one failure took it is unknown, since its reason was not recorded.

**Fix.** The symptom of the hit decides. The search also ends after 16 such hits, because every other set of builds has to rerun them.

**Test.** `test_hit_of_another_bug_in_an_experiment_does_not_delay_the_fix` in `tests/triage/test_fix_evidence.py`.
