# Trial of the manual in three roles

Date: 2027-01-10

A model that had not written forkhunt followed README.md and docs/ at e00db23f, as a client engineer, a release manager and an operator. It read the source only
after all three trials. The fixes end at 6bd3bce7, and nobody else has checked them. Each time is one run on 4 cores that other work shared, at a load of 70 to 230.
No verdict was wrong, and nothing was lost.

## A client engineer

The daemon was `raftkv`, with 30 commits after its release. Six shift timing, and five do not build. Commit 18 keeps the old hash if it restores a snapshot into a state
that is not empty. `crane` made the images and served the registry. The old release was a dynamically linked executable in a `docker save` archive, and the new one an OCI layout.
The new image gave the same trace digest from a registry on loopback, and from a URL of a compressed archive in Docker's legacy format. The campaign and the scenario had CRLF and a byte-order mark.

| Command | Time | Result |
|---|---|---|
| `run`, 200 scenarios | 426 s, and 1,106 CPU seconds | `blocked`, with **five findings for the one bug**, none merged |
| `explain` | 7 s | The right node and build. None of its five locations was the faulty function. One was `Raft.installSnapshot`, which leads to it. |
| `bisect` | 194 s, of which 17 s compiled | Commit 18, exit code 0 |
| `debug` | 5 s until it listened, and 2 s in gdb | `reverse-continue` reached the faulty line, with its variable. |
| `regression-test export`; `run` | 6 s; 2 s | With the fixed build as the reference, the faulty build fails, and the fixed and the old one pass. |
| `replay --build --expect fixed` | 165 s | Exit code 0 |
| `run` on the fixed image, 40 scenarios | 473 s | `incomplete`: one finding was `fixed`, and **four were `inconclusive`** |
| `cluster up`, four closures, `gate` | Not timed | `clean` |

The fixed build differed from the faulty one only by the fix. All four had the reason `missed_values`, whose advice to update the description did not apply.

`debug` also reached the faulty line of a WebAssembly finding of the stand-in protocol, in Go, C and Rust. The last two needed a build by hand.

These were refused with a message that names the cause: a tag without a digest, a wrong digest, a cut archive, an entry with `..`, a link out of the image, a download of 5 GiB,
and wrong revisions, clients, nodes and ports.

## A release manager

Three candidates ran on one cluster of local processes. The first had a fork in Go, a wrong result in Rust and a trap in C. Once it had settled, the gate and the dashboard showed
one blocker for each team. The second kept the trap, and became `clean` by the printed commands: one closure and four waivers, in three rounds. The third was `clean` without a further decision.

A checker's `check` passed on the correct build in 20 s, with a budget of 10 s, and failed on the faulty one in 18 s. Two webhooks had valid signatures, repeated the events that the receiver refused,
and delivered a new event after coordinator 0 was killed. `events --follow` continued across a restart. Tickets, `stop`, `retire`, `revive` and `cluster replace` worked as described.
After old copies had replaced all directories, the verdict had a `restore-` reason.

## An operator

The machine has no running systemd, so the units' commands ran as processes, each with only its own certificate. The cluster started on 0.4.0, saved a finding, and was upgraded by the guide.
Roles, revocation, renewal, a storage node with a new address and an empty disk, backup, the restore after two lost disks, a prune and the rollback to 0.4.0 all worked. A worker ended 0.3 s after SIGTERM,
and another finished its tasks and exited when idle. The Slurm script ran outside Slurm.

## Faults

Each fix of code has a test that failed before, except the reworded message.

| Fault | Now |
|---|---|
| **The installation of the deployment guide and of the Containerfile failed.** requirements.txt pinned setuptools 80 through an override of uv, and pip follows the pin 83 of eth-consensus-specs. | The lock omits setuptools. |
| With one native build among WebAssembly ones, `explain` gave a prevote as the first difference of an execution bug, and `debug` stopped there, 100 ms early. The node's timers do not expire in its shadows. | Such a vote is ignored unless the divergence is a fork. |
| `bisect` and `replay` printed `runs so far: 3` for a minute, because other processes ran the trials. `bisect` printed a second count beside it. | There is one count, which includes them. |
| `coverage --files` said that a build without a matching file has no probes. A pruned build was `not measured yet`. | Both give the true reason. |
| A download was refused only after 4 GiB, although the server had declared its size. | It is refused at once. |
| The charts of a campaign with one interval were empty. | They show the point. |
| `regression-test export` said that a cluster of only the new build does not show the bug, and `explain` said that it does. The first tries one timing. | The message says so. |
| The manual's gdb example used `continue`, which misses a line before the faulty step. It did not say that the bundled native C and Rust builds have no symbols. | debugging.md has both, with commands that were run. |
| The manual did not say that `gate --wait` returns with only the first blockers, that a closure after `run` needs `cluster up`, or that the systemd unit restarts an idle worker. | It does. |

A wrong guess: the closure after `run` first looked like a fault of the command. `run` does print how to start the cluster, on stderr, and the tester had cut that line off.

## Left as it is

- A daemon's one bug can need several closures, and the verdict prints a command for each.
- The trap in C got a second blocking report, a `value_difference` after a restart, which was not grouped with it.
- While a large build downloads, the periodic line names the command's later work, such as `running the scenario`.
- A revoked certificate gets `the cluster is unavailable`, and `events` on a cluster of 0.4.0 gets `404: Not Found`. The manual names both.
- The last lines of `explain` do not mention `debug` or `bisect`. The dashboard does.

## The other pages

The commands of the README, scenarios.md, nerova.md, simulator.md, stalls.md, raft.md, adding-a-client.md, adding-a-protocol.md, daemon-operations.md and commands.md worked.
Where a page shows a trace digest, the run had it. Steps 1 to 3 of daemons.md worked too. Its step 5 promised `clean`, and ended `incomplete` with the known snapshot loop of hashicorp/raft. The guide now says so.
The campaign of tendermint.md ran for 5 s instead of 2 minutes, and was `clean`.

These were skipped for their cost: `make demo`, `make test`, all of benchmarks.md and performance.md, `fleet_timeline.py`, the campaigns of raft.md and bundled-daemons.md, the patched library of tendermint.md,
steps 4 and 6 of daemons.md, and ethereum.md. Docker, Kubernetes, Slurm, `useradd` and `systemctl` were not run, and neither was the replacement of the certificate authority.
