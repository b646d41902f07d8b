# A restart while another storage node is down

Date: 2027-01-10

**Problem.** A starting node cannot know whether its disk is old, so it caught up from both peers. With one peer down, a restart of a second node
stopped the cluster: in the scale study, the fleet was idle within 15 s. A replacement with another address also needed a restart of every server.

| Option | Why not |
|---|---|
| Five nodes | Two thirds more disks, and every existing cluster has three. |
| Trust a disk that has a mark of a clean stop | An old copy of the disk has that mark too. It also does nothing after SIGKILL. |
| The stopping node hands its data and a token to both peers | It can rejoin through one, write with it, lose its disk, and rejoin through the other, which lacks that write. It needs a single witness, and still does nothing after SIGKILL. |
| **Exclude the node that is down** | Chosen. It covers SIGKILL, and old or empty disks. |

**The rule.** Nodes A and B revoke the incarnation of C, and their votes then show C as superseded. Once B has pulled everything from a ready A that knew the
revocation, every saved record is on B: any later majority is A and B. That holds until C announces a new incarnation, which it must do to B. Meanwhile, A can catch up from B alone.

**Wrong guesses.**
- Letting C also return through one peer looked symmetric. The other peer then still believes that it holds everything (`NO_EXCLUDED_PULLER_CHECK` gives the counterexample).
- Revoking by raising C's entry in the stored crash vector would make C's intact disk look old. Beside one real loss, that would record a double loss. Revocations are a second vector, in memory.
- A node's view that C is down can be a second old. It therefore revokes the incarnation that it knew before its last failed pull, and never a later one.
- A switch that kept the confirmation across the holder's own restart gave no counterexample within the memory limit, so the model has no such switch. The code drops the confirmation anyway.

**Cost.** An excluded node that was only cut off must catch up from both peers, so a second failure at that moment is an outage. Hence two refused pulls exclude a node, but timeouts do so
only after 15 s, and only if both others agree. A node of an earlier release is never excluded, because it would not notice.

**Model check** (`models/storage.pml`, before the code was written). Six switches each remove one condition, and each gives a lost record.

| Exclusions | Faults | States | Result |
|---|---|---|---|
| 1 | 1 | 1.2 million | No violation, for each node as the first to revoke. It is a test, as is 2 exclusions without faults. |
| 1 | 2 | 38.6 million, with hash compaction | No violation, with node 0 as the first to revoke |
| 2 | 1 | 81.5 million, with hash compaction | No violation up to the limit of 3 GB. The search was incomplete. |

**Addresses.** Servers and workers read `cluster.json` again at most once a second, before a request. A signal would need access to every one of 1,000 workers.
