# A limited reader got the id of another client's finding

Date: 2027-01-09

**Found by** an independent model tester of the cluster, whose checker compared each reply with the reader's client.

**Symptom.** After an admin merged findings of two clients, `merged_into` had an id for which that reader gets 404. Nothing but the id was shown.

**Cause.** The list of reports hid such a link, and `views.describe_finding` did not.

**Fix.** `merged_into` is null unless the reader can see that finding. It costs nothing.

**Test.** `test_limited_reader_gets_no_link_to_a_hidden_finding` in `tests/cluster/test_access.py`.
