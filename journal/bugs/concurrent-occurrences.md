# Concurrent analyses lost a cause, or depended on their order

Date: 2027-01-09

**Found by** a model review of the design, as two leads.

**How it showed.** In tests, two bugs with one signature that were submitted together gave one finding. Of two equally isolated forms, each coordinator used the one that it had applied first.

**Cause.** A signature was assigned from saved records only, and the reducer then dropped the worse occurrence of an id. Ties were broken by arrival.

**Fix.** The reducer orders the occurrences of a finding by isolation and id. One that cannot share its id with the shown one stays pending, and a coordinator saves it under a new signature.

**Cost.** The replays of the second occurrence.

**Test.** `test_two_bugs_that_concurrently_got_one_id_become_two_findings` and `test_concurrently_saved_occurrences_give_one_state_in_any_order` in `tests/cluster/test_occurrences.py`.
