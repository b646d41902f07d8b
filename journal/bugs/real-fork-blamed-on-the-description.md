# A real fork without faults was blamed on the description

Date: 2027-01-10

**Found by** a model's campaign on https://github.com/etcd-io/etcd/issues/18667, in which a writing transaction reads a compacted revision.

**How it showed.** The `self_disagreement` report said that the described value is no function of the height, or that the build is nondeterministic.
It had neither the values nor the request.

**Cause.** The check was written for descriptions that compare a local value. No experiment separates that from a bug, since both need no fault.

**Fix.** The message gives both values from where they first differ, the scenario's requests with the description's text for each, and the query.
It names the daemon's bug first. The report stores those texts, so that its minimized message has them too. With etcd 3.6.18 and that transaction
as `submit`, it shows the two keys of revision 8, and `POST /v3/kv/txn` with its body.

**Option.** A finding instead of a report would be `blocked`, and confirmed 100 times. A wrong description would then give a finding for every run.

**Test.** `test_self_disagreement_shows_both_values_and_the_requests` in `tests/daemons/test_descriptions.py`.
