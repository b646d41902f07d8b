# The keys of a daemon's list had to be in lower case

Date: 2027-01-09

**Found by** an independent model tester of the clients.

**Symptom.** `lists.members.Item` and `nodes = "Others"` were refused, and the error named the key `daemon.lists.].Item`.

**Cause.** Respelling did not descend into tables with the user's keys. msgspec writes such a key as `[...]`, which the parser of its errors misread.

**Fix.** The values of those tables are respelled too. An error that msgspec finds below one has `*` for the key.

**Cost.** None: no accepted file changes its digest.

**Test.** `test_keys_and_values_of_a_list_ignore_case` in `tests/daemons/test_descriptions.py`.
