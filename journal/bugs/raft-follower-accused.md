# The Raft monitor accused the follower of a leader that had lost entries

Date: 2027-01-09

**Found by** an independent model tester of the verdicts.

**Symptom.** Beside raft-rs 0.4.0, the correct etcd raft got a saved finding and a `durability` violation. With the real fix,
raft-rs 0.7.0, the verdict stayed `incomplete`.

**Cause.** A follower answers an append below its commit index with that index. The monitor took this for an entry of the leader's
term, which holds only if the leader has every committed entry.

**Fix.** An acknowledgement above the leader's log at its election, and within what was committed by then, is no promise about
that leader's entries.

**Test.** `test_follower_of_a_leader_that_lost_committed_entries_breaks_no_rule` in `tests/raft/test_old_releases.py`.
