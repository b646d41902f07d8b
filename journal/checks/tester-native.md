# Independent check of the native runtime's fixes

Date: 2027-01-10

A model that wrote none of these fixes ran its own small C, Go and Rust daemons through the command line, on a loaded host. "Before" is 7df98ba.
The runs used 858a3e0d, or that commit with e2984ce9 and 23a7b682, which this check added.

| Entry | What ran | Result |
|---|---|---|
| The sync of a range | 40 scenarios each on a log whose `msync` ends one page early, one that syncs only its header with `O_DSYNC`, and a correct one | A finding for each faulty log, and none for the correct one. Before, the first had none, and 14 tests of `test_range_syncs.py` fail. |
| Large recordings | A campaign with the real engine and `MAX_ENCODED_SIZE = 1`, then replays and a release without the bug, each with an emptied cache of parts | The bundle has its parts, both forms reproduce, and the finding becomes `fixed`. No run with really over 32 MiB was made. |
| Unanswered queries | A Go daemon that hangs after a restart, and one that loses its first height | Both block, and name the faulty build. |
| Early votes | Only the existing test, on the code from before | It fails there. |
| Netlink, Go's sweeper | A Go daemon that lists its interfaces and collects garbage with `GOMAXPROCS=4`, 16 scenarios | `clean` |
| A refused feature | That daemon needs IPv6 after a restart, or tolerates the refusal and then panics | An error that blames no client, and a `client_failure` of the faulty build |
| Spin loops | A Rust daemon that spins on an atomic at each height, 60 scenarios | `clean`, with no nondeterminism report |
| The crash model of internal scenarios | A daemon with a Unix socket that stalls after a restart | Only the faulty build's lag. Before, both builds also got a false `client_failure`. |
| ZooKeeper | One scenario of 3.8.4 and 3.9.4 with a power loss | The node restarts, and the run finishes. |
| Endless loops | Counting after a restart, and calling after a clock jump | **No scenario, and a wrong `clean`.** Fixed (../bugs/endless-loops.md). The first now has a report with a bundle, and its 30 scenarios took 9.6 core-minutes. |
| A failure that becomes an error or a loop | `replay --expect fixed` with an unsupported call, a loop and a true fix | Exit codes 2, 125 and 0 |
| Budgets and unfired faults | The totals of all these campaigns, and a daemon with 150,000 calls at its start | Unfired faults are shown. The slow daemon's crash bug is found, but also before, so that case proves nothing. Only the existing tests cover the budget and the refusal of `clean`. |
| The faulty step | `explain` on 55 bundles, with a script that compares the node and time of the rule, the comparison and the view, and the node of the command | They agree in all. One explanation has only the comparison. The diagram was not compared, and the new tests cannot import the code from before. |
| Native coverage | 8 crash scenarios each on a Rust, a Go and a C executable, with all breakpoints and with none | 24 of 24 digests are equal. **Prebuilt libraries counted as the daemon's code**, which gave 10% of 48 functions for 3 of 4. Fixed. |
| Bundles from before | 58 of WebAssembly builds and 2 of daemons, findings and reports, with the 54 minimized forms | All reproduce, with the digests that 7df98ba prints. |

Not checked: a second host, the limit of the WebAssembly stack, and real daemons other than ZooKeeper.

A fault that waits for a message never fires on a daemon that sends none. Such a campaign is `clean` after crashes and partitions alone, and shows the
other faults as unfired.
