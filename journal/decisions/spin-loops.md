# Threads that spin without a call

Date: 2027-01-10

## Problem

With `GOMAXPROCS=4`, 5 of 20 fault-free runs of three etcd nodes ended in a blocking `busy loop` at 7df98ba. An earlier
measurement had 6 of 20. `runtime.bgsweep` loops until the other sweepers have finished, with no system call and no `pause`.
The simulator runs one thread at a time, and had preempted one of those sweepers, so the loop never ended. Any spin lock without
`pause` has the same fault, in any language. The daemon was blamed for it.

## Options

| Option | Result |
|---|---|
| A breakpoint in `runtime.freeSomeWbufs` that counts as `pause` | A prototype gave 0 of 20. It knows one loop of some Go releases, and needs symbols. |
| Never preempt a thread at the calls that a sweep makes | Not tried. The allocator's calls are already exempt, and clock reads, the remaining ones, are where races are found. |
| Preempt after a count of instructions or branches | Needs performance counters, which many virtual machines lack. |
| Preempt after some CPU time | The thread would stop in a state that depends on the host. |
| **Interrupt after some CPU time, and prove that the thread is in a cycle** | Chosen |

A thread whose registers and memory repeat would stay in that cycle for ever, so it does not matter when the host notices.
The supervisor single-steps it with the trap flag, decodes each instruction's memory operands, and compares them and the registers
with the first state. It then steps on to the least state of the cycle, which is a function of the cycle alone. The thread is parked until
a word that the cycle accesses changes, or it gets a signal. If nothing repeats, the thread continues and has observed nothing.

Details that the design needs:

- The stub returns from a system call without `rt_sigreturn`, so it cannot block the interrupt. Its handler ignores an interrupt
  whose instruction pointer is in the stub, and `SA_RESTART` repeats a canceled notification.
- A probe ends before `pushf` and `syscall`, which would copy the trap flag to where the client can read it.
- A probe has one instruction for each 0.5 ms that the thread has computed, up to 2,048. Otherwise a full probe would follow every
  long computation. The addresses of a known cycle get a full probe at once. Neither rule changes which cycles are found.
- A cycle that nothing releases is a `busy loop` at once and on every host, without the limit of 5 CPU seconds.

## Measurements

Twenty seeds of three etcd nodes (3.6.18 and 3.7.5), eight heights, on a loaded host:

| | Runs that fail | Core-seconds for each run | Probes; cycles found |
|---|---|---|---|
| 7df98ba, `GOMAXPROCS=4` | 5 | 2.5 | |
| This change, `GOMAXPROCS=4`, twice | 0, 0 | 1.28, 1.37 | 20; 13 and 19; 13 |
| This change, one processor | 0 | 0.93 | 0; 0 |

The two repetitions had different numbers of probes and equal digests. A Go program that only allocates on four processors failed
with 5 of 6 seeds before, and with none after (`tests/native/test_spin_loops.py`).

## What remains

A loop that counts its iterations has no cycle, and stays a `busy loop`. No host can know at which count to stop it without
counting instructions.
