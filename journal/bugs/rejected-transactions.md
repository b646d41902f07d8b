# A daemon that rejected every transaction was `fixed`

Date: 2027-01-09

**Found by** an independent model tester of daemons.

**How it showed.** A release kept its bug and moved its endpoint. The finding needed one transaction, and read `fixed`.

**Cause.** A `submit` rule counted as fired once the node had it, whatever the response was.

**Fix.** The runtime records each successful response, outside the trace digest. The successor of a build that accepted a transaction must accept one in the timing variants. Likewise, a rule of a report that waits for a log line must still fire.

**Cost.** One record for each accepted transaction.

**Test.** `tests/daemons/test_changed_descriptions.py`.
