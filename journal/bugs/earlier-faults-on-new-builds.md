# A recheck ran new builds with the faults of an earlier runtime

Date: 2027-01-09

**Found by** an independent model tester of the fixes to the native runtime.

**Symptom.** After an upgrade, the true fix of a stored finding got `unconfirmed` and a false `nondeterminism` report. It had set keepalive
before `connect`. `replay --builds` also reproduced the finding on it.

**Cause.** An earlier recording replays with flags that restore the earlier runtime's behavior. They applied on any builds. The recheck then
recorded its run anew, without them, and that did not replay.

**Fix.** The flags apply only to the builds of the recording.

**Test.** `tests/native/test_earlier_recordings.py`.
