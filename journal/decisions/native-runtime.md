# The native runtime

Date: 2027-01-08

**Problem.** Run unmodified multi-threaded Linux daemons deterministically, without root, under a Python supervisor, at
10,000 deliveries per core-second or more. All figures are from one shared 32-core AMD EPYC VM at load averages of 10 to
40. Its speed drifted by a factor of 1.6 within minutes, so compare only figures from one table.

## Interception: one kernel thread, signal frames in shared memory

An earlier prototype used ptrace and seccomp notification with real kernel threads. It measured 12 to 21 µs for a call,
295 µs for a Go message and its reply, and 0.5 s to start 64 processes. At four to five calls a delivery, that leaves
nothing for the supervisor's own work.

| Option | Verdict |
|---|---|
| Real threads; notification for most calls, ptrace for `clone`, signals and faults | Not built. It needs two wait channels, a blocked `SIGCHLD` in every thread of the host process, and ptrace. No call can be answered inside the process. |
| A whole Linux layer inside the process, compiled by numba | Not built. It would be the fastest, as a step would cost one context switch. It means writing sockets, epoll and signals over raw pointers. |
| Seccomp raises `SIGSYS`; a one-page stub parks on a notification; threads are saved signal frames | **Chosen.** |

With the frame in shared memory, reading registers costs no call, and a thread switch is a copy of 3 KB. `clone`, futexes
and signals become plain Python. The supervisor also loads the ELF file and picks every address, so nothing depends on
the host's ASLR, vDSO, `xsave` size or mmap policy. Starting an empty sandbox takes 1.0 to 1.6 ms.

`SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP` keeps both sides on one core, so nothing is pinned. Pinning by `taskset` gave
16,200 deliveries per core-second against 15,400 in one pair of runs, which is within the noise.

**Wrong guess.** I expected a round trip near 5 µs. It is 11 to 15 µs, about 40% of it in the two context switches. So
the stub answers by itself what needs no decision: clock reads (it is also the vDSO), socket reads from a prepared slot,
and socket writes into a log. The stub is assembly text that llvmlite, which numba already needs, assembles at start.

## Host-dependent instructions are replaced, not trapped

The prototype had the kernel trap `rdtsc` and `cpuid`, which raised a call from 13 to 61 µs unless the supervisor set the
same flags on itself. That is unsafe in a process that reads the clock, and not every processor can fault on `cpuid`.
Instead, a byte search finds candidates, iced-x86 confirms each in a 512-byte window, and they become `int3`. Loading the
3.7 MB Go daemon takes 30 to 40 ms. This also covers `rdrand`, `rdseed`, `rdpid`, `xgetbv`, and `pause`, which becomes a
yield. The cost is that generated code is not covered.

## Speed, change by change

Six fault-free mixed scenarios of 16 to 64 nodes. All variants ran at the same time, three times. Deliveries per
core-second:

| Variant, cumulative | Median | Range | Gain by itself |
|---|---|---|---|
| The stub answers only clock reads | 8,370 | 8,040–9,030 | |
| The stub answers socket reads and writes | 12,490 | 11,650–13,560 | 1.49 |
| Fewer Python frames, slotted sockets, mutable `ioctl` buffers | 13,620 | 13,250–15,440 | 1.09 |
| `mmap` rides on the next resume | 13,320 | 12,680–16,560 | none measurable; it removes 0.03 to 0.09 round trips a delivery |
| The stub answers `setsockopt` | 14,340 | 13,710–17,270 | 1.08 |
| Limits on the supervisor's own work in a step | 13,180 | 12,530–15,890 | 0.92 |
| Fewer objects for the garbage collector | 14,070 | 13,290–17,350 | 1.07 |
| Rejected: 400 µs of timer slack, so that Go's sysmon wakes less | 14,630 | 14,020–16,330 | 1.04; sysmon would never see a sync in progress |
| Rejected: longer time slices for more instances | 14,710 | 14,070–16,410 | 1.04; half as many instances would search races closely |

`fcntl.ioctl` with a `bytes` argument first fails to parse it as a writable buffer, and formats an error message. That
showed as `vfprintf` in the profile.

## Roofline

On the reference mix, with faults, a delivery takes 1.72 round trips (11.0 to 13.4 µs each in a warm loop) and 2.42 traps
that the stub answers (2.5 to 2.9 µs).

| Bound | Deliveries per core-second | Measured 11,100–11,200 is |
|---|---|---|
| Every trap is a round trip, as in the prototype | 18,000–21,900 | 1.6 to 2.0 times below |
| This design | 33,200–40,000 | 3.0 to 3.6 times below |

So the target of 10,000 is met with little margin, and the aim of half the roofline is **missed**. A profile gives 47% to
Python and its C library, 39% to the kernel, and 10% to the clients. The Python part is flat: no function has more than
6%. A step carries only 5.6 deliveries, and its fixed cost in Go or tokio is about six round trips (epoll, futex wakes,
sysmon). The next real gain is to compile the scheduler, futexes and epoll, or to move them into the stub.

## A second pass on speed

The search's mix has changed: a delivery now takes 2.62 round trips and 2.69 stub answers, and the roofline is 28,300.
Seven fixed scenarios, each variant alternating with its predecessor three times. Their digests never changed.

| Change | Gain by itself, three pairs | Verdict |
|---|---|---|
| The stub restores the frame with `xrstor` and `jmp rcx`, without `rt_sigreturn` | 1.05, 1.05, 1.03 | Kept. `SIGSYS` must then block no signal, so the stub detects a nested frame and ends the process. |
| Send, poll and receive in one numba function | 1.06, 1.09, 1.21 | Kept. |
| The CPU clock is read only in steps of over 50 ms; the inbox is copied with one call | 1.00, 1.02, 1.12 | Kept; within the noise. |
| Collection thresholds of (20000, 3, 3) | 5 to 3 µs of collection a delivery, but 2.2 to 2.0 after `gc.freeze` | Removed. Executors freeze, so only the benchmark gained. |
| Pinning to the current core while a process starts | 1.18, 0.98, 0.84 | Rejected. Migrations fell from 160–300 to 24–88, and that did not show. |
| `SCHED_BATCH`, so that a wake-up does not preempt | 0.92, 0.91 (two pairs) | Rejected. |
| `taskset` for the whole run | 1.24, 1.09 (two pairs) | Not built: independent executors could choose the same core. Unexplained, and worth another look. |
| No `poll` before the receive | Not built | A client can write the shared turn word and then spin, which would hang the supervisor. |

On `speed --count 40`, with both versions running at once, the kept changes give 8,880–9,390 against 8,180–8,880: 1.02,
1.08 and 1.09 times. That is 3.0 to 3.2 times below the roofline, so the aim of 2 is **missed** again. On this mix and at
load averages of 15 to 40, so is the target of 10,000.

The clients' processes alone take 35% of the time, about 39 µs a delivery, against a roofline of 35 µs. Within twice the
roofline, the supervisor would have 32 µs, its kernel time included, and it uses 70. Its profile is flat: about 95 function
calls a delivery, on caches that the client has just used. Only a compiled Linux layer can close that gap. Answering more
calls in the stub with equal digests is hard, because each call to the supervisor advances the clock and can draw a time
slice.

## What failed

- Go crashed at start on a vDSO without version definitions, which musl and glibc accept.
- The C daemon was reported as a busy loop in one 16-node run. Its thread spun, with no call and no `pause`, while
  the other thread was preempted in the allocator's `mmap`. Memory calls are no longer preemption points. Parking a pure
  spin by single-stepping, as the prototype did, was rejected: a loop that counts in memory would make it nondeterministic.
- ctypes returns an undefined value when `KeyboardInterrupt` arrives before a callback's first line, which could skip a
  step silently. The entry point is a cffi callback, which has an error value.
- Time slices first came from `random.expovariate`. Its `log` belongs to the host's C library, so they now come from a
  table built by multiplication.

## Attribution of forks

A WebAssembly shadow gets its node's timer expiries. A native shadow has its own timers, so it can propose a block with
another timestamp, and then deviates harmlessly. On 12 witnesses of fork bugs, with up to 4 seeds each:

| Method | Right client | Wrong client | No client |
|---|---|---|---|
| Shadows (kept) | 42 | 3 | 0 |
| Substitution only | 41 | 0 | 4 |

Substitution names no behaviour, so it merges two bugs of one client that share a trigger. With mixed runtimes, shadows
named the right client in 20 of 20 trials, and another behaviour than WebAssembly alone in 3.

The cause is that the clients choose different timeouts: 102, 104 and about 112 ms for one proposal. A WebAssembly shadow
is told which timer expired. A native one has not reached its own, so the node's proposal counts as a deviation and ends
the comparison before the real one. With 8 seeds for each of 11 witnesses:

| Method | Right client | Wrong client | No client |
|---|---|---|---|
| Shadows | 78 | 10 | 0 |
| Rejected: at its node's expiry, a shadow skips to a deadline within 3 ms. I had guessed at rounding. | 78 | 10 | 0 |
| Kept: shadows, if the blamed client also forks alone; otherwise substitution | 80 | 0 | 8 |

The 8 are all `votes-use-previous-powers`, which forks only in a mixed cluster.

A campaign also blamed Rust for the thread race in C. With the shadows out, each side's nodes get the other clients.
That changed the schedule and hid the race, so both sides tied and the first was named. A tie now tries up to 32 seeds,
and that finding names C. `forkhunt explain` can still show a timing difference as the first one.

## Why a campaign outlasts its duration

- A search unit had 3 million events: 3 seconds of WebAssembly, and over 5 minutes of native builds. A campaign waits for
  its running units. Native units now have a fifteenth of that, and `--duration 10s --jobs 1` on the unpatched daemons
  takes 51 s instead of 355 s.
- Each finding's original scenario is replayed 100 times, which the promise of reproduction requires. In a campaign with
  one finding, that took 178 CPU seconds, the search 172, the analysis 40 and audits 23. This remains.
- A frequent bug whose trigger is not sufficient is minimized at many hits, and each new signature is confirmed. A 300 s
  campaign with all three bugs on 4 cores ran only 52 scenarios, listed the map-order bug three times, and was still
  confirming when I stopped it after 17 minutes. This remains too.

## `rename` and `unlink`

They stay denied. The event kernel keeps each numbered file by itself, and a crash can cut an outbox after any record. A
rename written as a copy and a truncation would not be atomic, so a correct client could lose data and diverge. It needs
a directory with its own sync in the disk model. `unlink` could be a truncation, but databases use the two together.

## The seeded native bugs

`forkhunt run --jobs 8 --duration 60s` on the reference mix, with all three bugs: 40 scenarios, 3,074 CPU seconds, of
which 2,063 in analysis and 806 in confirmation. Each minimized form replayed 100 of 100.

| Bug | Atoms | Minimized | Note |
|---|---|---|---|
| `native-hasher-thread-race` | 62 | 1 | A 4-node scenario with the bond shows it under 6 of 40 seeds. |
| `native-remainder-map-order` | 56 | 0 | Also listed a second time, with a transaction in its trigger. |
| `native-reward-wall-clock` | 28 | 1 | Names Go as well as Rust: the frequent map-order bug has the same symptom. |

An earlier map-order bug, in the stake queue, had a symptom of its own. That campaign gave exactly three findings, each
with the right client, in 1,303 CPU seconds. It was replaced because a WebAssembly bug has the same defect.

With the current search, three campaigns with all three bugs (31, 58 and 52 scenarios) each found the race and the map
order, and none found the wall clock. Only 6% of generated scenarios have both a skew of 5 s and a block reward. Alone,
`native-reward-wall-clock` was found within 100 scenarios and minimized from 59 atoms to 2. One minimized form of each bug
replayed 100 of 100.

## The two runtimes

| | WebAssembly | Native |
|---|---|---|
| Deliveries per core-second, reference mix, alternating runs | 745,000–841,000 | 11,100–11,200 |
| A 64-node scenario with faults, CPU seconds | 0.02–0.03 | 4.0–4.6 |
| of which starting the nodes and their connections | 0.02 or less | 0.9 |
| Memory that this scenario adds (PSS) | 31 MiB | 93 MiB: 74 in the clients, 19 in the supervisor |
| Witnesses of the 28 shared bugs that diverge, 3 seeds each | 84 of 84 | 84 of 84 |
| Witnesses with the same attributed client and behaviour in both | | 26 of 28 |
| One campaign with 4 shared bugs, `--jobs 8 --duration 30s`: scenarios | 1,555 | 82 |
| bugs found, and findings listed | 4 of 4, in 8 | 4 of 4, in 5 |
| CPU seconds, triage included | 234 | 2,086, of which 1,457 in confirming replays |
| Cannot run | Threads, sockets, and the daemon's own I/O code | Other processes, renames, mapped data files; no snapshots or edge coverage |

The campaign's bugs were `expiry-signed`, `memo-size-cap`, `closed-account-revived` and `lock-round-zero`. All four
showed within 82 scenarios, so this compares the cost of triage and not the reach of the search.

## Determinism

0 mismatches in 1,000 generated scenarios run twice, with no divergence, stall or client failure on the unpatched
daemons. One digest in 100 of 100 replays of a 64-node scenario, with 10 jobs on 6 cores. The digest was the same as user
65534 without capabilities. Four other VMs, given a copy of the builds, each printed the same digest in 100 of 100
replays. They had the same kernel and processor model (AMD EPYC, family 26, model 2), so this does not test Intel.
