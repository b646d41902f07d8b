# Starting six daemons that the simulator had never run

Date: 2027-01-10

Users bring daemons that nobody has tried. Six from conda-forge were packed and started on three nodes, with only docs/daemons.md and docs/native.md as the guide, at 1c47110a.
Each ran for 8 simulated seconds, without faults and without compared values. So this checks the start, and not a campaign.

| Daemon | Runtime | At first | Now |
|---|---|---|---|
| Consul 1.7.3 | Go | It elected a leader and replicated. | The same |
| Garage 2.2.0 | Rust, tokio | It listened. | The same |
| Nomad 1.11.3 | Go, cgo | An error for `landlock_create_ruleset` | That call fails with `ENOSYS`, as on a kernel without Landlock. It elects a leader. |
| Valkey 9.1.0 | C | An error for `setitimer` | `setitimer`, `getitimer` and `alarm` exist. It serves writes. |
| Vault 2.0.1 | Go, position-independent | "Not a valid ELF file": a program header lies over the header of the reserved section 0, as patchelf leaves it. | That section is ignored. It initializes its Raft storage. |
| MongoDB 8.3.7 | C++ | **A client failure**, by a failed assertion in its allocator, for a missing file in `/sys`. With that file, an error for `MADV_REMOVE`. Then **a client failure** by a division by zero, without `/proc/meminfo` and `/proc/cpuinfo`. | An error that blames no client lists the missing files. With those three in `files`, and `failing_calls = ["ioctl"]`, it listens. |

**The wrong blame.** A missing file was recognized only if the daemon's last lines named it. The first fix took the last failed `open` before a `SIGABRT`, which missed the division by zero.
Now any signal counts, with all missing files, but only in the first second of a node with a new disk and no input. No fault or message can explain a failure there. Files in `/proc/self` do not count, because crash handlers read them.

**Not done.** The simulator could supply `/proc/meminfo` and the CPU files by itself. The JVM, Node.js and glibc read them, so that changes existing runs, and needs a revision of its own.

A campaign with one daemon was refused without saying what to do. The error now says it.
