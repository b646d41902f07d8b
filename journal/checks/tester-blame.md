# Independent check of blame, shared halts and lost writes

Date: 2027-01-10

A model that wrote none of these fixes ran their tests against the parent of de9d77e9, and its own small C daemons through the commands of a real cluster.
The runs used 6293baf3 with this check's changes, on a loaded host.

| Entry | What ran | Result |
|---|---|---|
| A halt that all builds share | The new tests on the old code | 9 cases fail on their assertions, and one on the new key `allow_stalls`. The cases of correct builds pass on both. |
| | Three daemons that all halt after a restart | A blocking `lag`, with all three as suspects. |
| | Raft builds that halt after a membership command, with a crash or with unequal heights | Neither blocks. Both have a strict expected failure in `test_forbidden_stalls.py`. |
| | Seven daemons that print their clocks | All were equal, which could give a false block. [Fixed](../bugs/equal-clocks-at-the-start.md). |
| Reports that name a correct client | `test_finding_blame.py` and `test_shared_bugs.py` on the old code | All 6 fail on their assertions. |
| | Two of three daemons compute the same wrong value | A tie between the correct build and one faulty build, so nobody is convicted. The second faulty build is not listed as a suspect. |
| | Two of three daemons contradict themselves, and then one is fixed | Only the unfixed one has findings that reproduce, but it has two for one bug. The finding of the fixed one is `inconclusive`. |
| A daemon that contradicts itself | The same builds, with a reader certificate for each | Each faulty build's reader sees its own finding, and the correct build's reader sees nothing (`test_limited_readers.py`). |
| A fork without faults | Its new test on the old code | It fails, because the message lacks the values. |
| Changed assertions | The diffs of de9d77e9 and 2f23f5c3 | `assert_blocking_report` accepted a report that convicts a correct build beside the faulty one. It no longer does. `test_crash_or_halt_is_no_fix` has the same gap. The others follow from the new rule. |
| Lost writes | The store daemon, with a `put` as its only marker, and with a template that lacks `keys` | Two losses passed, and the template was accepted. [Fixed](../bugs/marker-hid-lost-writes.md). |

Not checked: `tests/triage/test_blame.py` and the test of a recheck on the old code, the etcd scenario with equal timeouts, and NATS and ZooKeeper with the new clocks.
