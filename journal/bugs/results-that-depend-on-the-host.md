# Limits of the host that could decide a result

Date: 2027-01-09

Partly superseded by [limits-of-the-host.md](../bugs/limits-of-the-host.md).

**Found by** a model audit of the code and the journal.

## CPU time of a native step

**Symptom.** A finding with a step of under 5 CPU seconds did not replay on a slower host, where that step was a `busy loop`. A
finding whose node had been stopped by that limit was saved, and did not replay on a faster host.

**Fix.** A confirmation repeats a run that met the limit with 10 times the limit, and the finding is saved only if that run is equal.
Otherwise it stays `unconfirmed`, which forbids `clean`. A replay that meets the limit and differs gets the higher limit too. Every
saved finding therefore replays on hosts that are up to 10 times slower or faster.

**Not fixable.** The report itself still depends on the host. Unmodified code can be stopped portably only by counting its
instructions, and virtual machines and containers often have no performance counters. Without a limit, an endless loop never ends.
That report forbids `clean`, and a host that completes the step has the result that any host would reach.

**Cost.** 50 more CPU seconds for each endless loop in a confirmation.

**Test.** `tests/native/test_cpu_limit.py`. The report is an expected failure in `tests/native/test_kernel_calls.py`.

## WebAssembly stack

**Symptom.** A recursion with 4,000 live operands reached wasmtime's limit before the portable one, and was a client failure at a
depth that depends on the host's code generator.

**Fix.** wasmtime's limit is now an error that blames no client. Two hosts never give different results, but one can give none.

**Not fixed.** The run cannot succeed: its frames need 12.8 MB, and a stack has 8 MiB. A portable bound on a frame would have to
count every value of the function, because Cranelift also keeps common subexpressions across calls. That would lower the depth of
existing builds, and change stored runs. A larger stack only moves the bound: a call is charged at most 4 KiB for its operands, and can keep any
number of them. The error [no longer discards a divergence](error-after-a-divergence.md) of its run.

**Test.** `test_stack_limit_of_the_host_is_no_client_failure` in `tests/runtimes/test_hosts.py`, beside the expected failure.

## Recorded inputs over 4 MiB

**Symptom.** Such a finding replayed on any host, but only with the same version of the plug-in. A daemon's scenario with 6 MB of random
transactions was enough.

**Partly fixed.** The limit dated from results of at most 32 MiB. Those can now have 96 MiB, so a scenario and its recording can have 32 MiB together,
and a bundle's manifest 128 MiB. That covers the transactions of any daemon scenario within the limit of a file, if they are ASCII.

**Not fixed.** Forged messages can add up to a run's capacity of 4 GiB, and their signatures do not compress. A recording travels
inside one work result and one log record, so no such limit covers them. They would have to be stored, repaired, backed up and served like
builds. That was not attempted.

**Cost.** Earlier releases refuse a manifest over 64 MiB. A scenario of over 28 MiB has less room for its recording than before.

**Test.** `test_large_inputs_are_recorded_for_later_plugin_versions` in `tests/formats/test_recorded_inputs.py`, beside the expected failure.

## Memory of a compilation

**Not fixed.** Cranelift's memory grows with the product of a function's locals and blocks: a module of 29 kB added 214 MiB, and
one of 65 kB 779 MiB. wasmtime has no setting that limits it, and ending the compilation would leave the build without a verdict.
An executor that the host kills fails its task, which forbids `clean`.

A second attempt compiled one function with 4,000 locals and 3,500 blocks in other ways. It added 519 MiB by default, 404 MiB without
optimization, 519 MiB with the single-pass register allocator, and 7 MiB with wasmtime's baseline compiler, Winch. But Winch
cannot compile tail calls, and charges no fuel for the bytes of `memory.fill`, so it would change the results of stored runs.

The expected failure sometimes passed, because it read `ru_maxrss`, which starts at the peak of the parent process. It now reads `VmHWM`.

**Test.** `test_compilation_takes_at_most_200_mib_for_a_megabyte` in `tests/runtimes/test_hosts.py`, an expected failure.
