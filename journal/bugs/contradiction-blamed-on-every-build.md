# A daemon that contradicted itself was blamed on every build

Date: 2027-01-10

**Found by** a model tester, with a raftkv whose `Snapshot` returns the live state, and by a model's campaign on etcd issue 17780.

**How it showed.** One node finalized two values at a height. The finding read `every build: agrees in a cluster of its own, but a mixed cluster
forks`, and had no client, so the faulty build's limited reader could not see it. `findings show` printed the daemon's hexadecimal text in hexadecimal again.

**Cause.** A fork without a broken rule was attributed only by running each build alone. Replacing a build changes the timing, so the crash rules did
not fire, and the summary stated that absence of evidence as a fact. The contradiction was not used, because after a real fork a correct node can
restart and follow the other branch.

**Fix.** A contradiction names its node's build if the other nodes agree up to that height. It also counts for later heights, at which the node
has only the wrong value; the first version missed those. Without evidence, a finding names all builds of its scenario as suspects, and says only that
they fork. Values that are text are printed as text.

**What remains.** A correct follower that installs a faulty leader's snapshot can contradict itself, and is then named.

**Tests.** `tests/simulator/test_finding_blame.py`, and `test_stored_values_of_a_daemon_are_shown_as_text` in `tests/daemons/test_descriptions.py`.
