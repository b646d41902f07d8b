# A busy loop and the depth of a recursion depended on the host

Date: 2027-01-10

## CPU time of a native step

**Symptom.** A step of about 5 CPU seconds was the daemon's `busy loop` on a slow host, and passed on a fast one.

| Option | Outcome |
|---|---|
| Count instructions with a performance counter | The virtual machine of this work has no `cpu` event source, and users' containers often have none. |
| Count by single steps | Each instruction would cost a signal, so billions of them would take hours. Not built. |
| An error from 5 seconds, and a report from 50 | It only moves the boundary, and costs 50 seconds for each endless loop. |
| **An error that blames no client (chosen)** | Two hosts never give different results, but a slow one can give none. |

The limit of calls and a proven spin loop are equal on every host, and stay reports. `replay` repeats a run that met the error with 10 times the limit.

**Cost.** An endless loop that changes its state without any call had no bundle, until endless-loops.md combined the last two options.
A description that sets `limits.step_seconds` gets the report at that limit, with the dependence on the host. So does a plug-in's own daemon interface: its
recordings have no revision, and its stored reports must replay.

**Tests.** `tests/native/test_cpu_limit.py`, and the expected failure in `tests/native/test_kernel_calls.py`.

## WebAssembly stack

**Symptom.** A recursion with 4,000 live operands needed 12.8 MB of native stack for 1.7 of the 2 MiB that every host allows. It ended with an error.

| Option | Outcome |
|---|---|
| Charge a proven bound for each frame | It lowers the depth of large functions in existing builds, and so changes stored runs. |
| Raise `RLIMIT_STACK` | The hard limit can be 8 MiB, and it does not apply to threads. |
| `swapcontext` | Two system calls for each step. |
| **Switch to a stack of 256 MiB in compiled code (chosen)** | A dynamic `alloca` moves the stack pointer, without assembly for either processor. It was run only on x86-64. |

A function is charged an eighth of its code size, up to 4 KiB, and a value takes at most 16 bytes. So 128 times the portable limit
covers a function of up to 32 KiB whose instructions have one result each, and any frame of up to 512 KiB.

**What remains.** A larger frame in a recursion can still reach the host's limit, as can calls that return hundreds of values. That is an error
that blames no client. With `NUMBA_DISABLE_JIT=1` the limit stays 6 MiB.

**Tests.** `test_recursion_within_the_portable_stack_limit_succeeds` in `tests/runtimes/test_hosts.py`, beside the expected failure.
