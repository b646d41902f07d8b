# A rule at a misspelled event never fired

Date: 2027-01-09

**Found by** an independent model tester of the interfaces.

**Symptom.** `simulate` accepted `event = "Snapshot"` and unknown names, and ran without the fault.

**Cause.** Event names belong to the builds' descriptions, and the scenario's loader did not read those.

**Fix.** It does, if a rule has an event. The name ignores case, and an unknown one is an error with file and line.

**Test.** `test_event_name_in_a_scenario_file_ignores_case_and_must_exist` in `tests/daemons/test_events.py`.
