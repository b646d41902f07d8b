# An event's name in a daemon description had to be in lower case

Date: 2027-01-09

**Found by** an independent model tester, as a lead. A model developer reproduced it.

**Symptom.** `log.events.Snap` was refused, although keys can have any letter case, and a scenario can name that event as `Snap`.

**Cause.** Only the fields of records were respelled, and `events` is a table with the user's keys.

**Fix.** These names are converted to lower case before a build's description is merged with the shared one. Two spellings in one table are an error.
The keys of the other such tables are paths and variable names, in which case matters. The records in them have [their own entry](list-key-letter-case.md).

**Cost.** None: no accepted file changes its digest.

**Test.** `test_event_name_in_a_description_ignores_case` and `test_keys_of_a_node_list_ignore_case` in `tests/daemons/test_events.py`.
