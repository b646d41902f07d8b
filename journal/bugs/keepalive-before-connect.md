# Keepalive that was set before `connect` never sent a probe

Date: 2027-01-09

**Found by** a model developer, who reran a tester's campaign on a correct replicated log.

**Symptom.** The campaign was `incomplete`, with a blocking report that the cluster never recovers. A follower waited for ever on its
connection to a node that had lost power, although it had enabled keepalive.

**Cause.** Only `setsockopt` on an existing connection, or `accept`, started the timer.

**Fix.** The end of the handshake starts it too, as in Linux.

**Cost.** Such a daemon gets other trace digests. New recordings have a key `has_early_keepalive`, and earlier ones replay without the probes.

**Test.** The case `early_keepalive` of `test_peer_sees_the_end_of_a_connection_as_on_linux` in `tests/native/test_crash_models.py`.
