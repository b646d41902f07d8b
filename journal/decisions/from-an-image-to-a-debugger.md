# Images, bisection, the debugger and regression tests

Date: 2027-01-10

## Problem

A model that used 0.4.0 as a client engineer needed a handwritten wrapper for `git bisect run`, could attach no debugger, and had no way to keep a finding as a test
without the other teams' builds. `image`, `url` and `sha256` were unknown keys.

## Images

| Option | Assessment |
|---|---|
| The whole image as the build | The runtime scans every ELF file of a build, and each worker and bundle would carry a whole distribution. |
| Extracting with `tarfile` and its `data` filter | It refuses absolute links, which every image has, and a layer must be able to write through a link of an earlier one. |
| **A tree in a dictionary, and the existing packer with another root** | No name from an archive reaches the host's file system, and an image gives the same build as `clients pack` inside it. |

The packer moved from `runtimes/` to `files/` for this, because loading a campaign now calls it.

## Bisection

A hit proves that a commit has the bug, but a miss proves nothing: a commit that shifts timing hides the bug from the stored scenario. The whole test of a fix at each commit
would answer `inconclusive` for most good commits of a daemon. So the test is one-sided, with variants, and only the final boundary is checked with a count of variants that
is calibrated on the first bad commit. A commit whose node fails at once shows no other symptom, so it is skipped and not good.

In the test's history of 30 commits, the bug shows in one timing of eight, and the stored scenario misses it at the first bad commit. With builds that are only copied, the whole
command took 3.1 s on one loaded core. It has not been timed on a daemon.

## The debugger

| Option | Assessment |
|---|---|
| `ptrace` on the client's process | gdb would see the stub's signals and one kernel thread, and could not go backward. |
| **gdb's remote protocol, served by the supervisor** | The registers are already in shared memory, and threads are the supervisor's own. |

The node runs alone on its recorded inputs, so going backward is a replay of one node. A position is the number of traps so far, and then arrivals at addresses or single steps. That needs no
instruction counter, which virtual machines often lack. Interrupts of the search for spin loops arrive when the host decides, so they do not count, and breakpoints stay in place during them.
Snapshots would make going backward faster for a slow node. That is not built.

## Regression tests

A cluster of only the faulty build shows a bug in voting, but not one in execution, since all its nodes agree. One node's recorded inputs show the latter, but not a write that is missing before a
restart, since the recorded files lack it. So a test has both parts, and keeps those that the faulty build fails. On the witnesses of ten seeded bugs, six had the scenario, and the
other four only the recorded steps. Each test failed on its faulty build and passed on the correct one.
