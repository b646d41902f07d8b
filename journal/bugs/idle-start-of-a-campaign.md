# A fleet waited for seven rechecks, and compiled only afterward

Date: 2027-01-10

## Symptom

On 32 real workers of eight cores, the campaign of a fix gave half of the workers, 90% and the last their first task after the same 21.0 s
([where-the-time-goes.md](../decisions/where-the-time-goes.md)). That was read as "no worker got a task". On 493 workers of one core, waiting for a task and compiling took 70% of a short campaign.

## Cause

The quantiles hid that a few workers did have a task. The first unit and all reruns waited until the rechecks of the earlier findings had ended, and there were seven
findings. The real policy at 2882251c, in virtual time with that fleet and seven findings, gives 7 of 32 workers a recheck, and the others nothing. A recheck takes
11 CPU seconds after the compilation, which fits the 21 s. The real run was not repeated.

The waiting workers downloaded the builds, but compiled them only after their first lease. So each round of the slow start paid for a compilation again.

## Fix

- Above 64 executors, the first units wait only until the rechecks are leased. In the same simulation, 29 of 32 workers then get a task at once, and the slow start holds back the rest.
- A worker without a task has one executor compile the builds of each open campaign, with the variants for coverage, operands and the sanitizer. It runs no scenario,
  because every run must be reported. With an empty cache of WebAssembly code, that takes 29 CPU seconds for the three bundled clients, and the first two units then compile for 0.1 s.

| Option | Why not |
|---|---|
| Compiled code from a peer | It is machine code that runs outside the sandbox, and no digest that an admin has signed covers it. Any worker could take over the fleet. It also depends on the CPU's features. |
| A short search whose result is dropped | A divergence in it would be seen and lost. |
| Preparing the builds of checks on every idle worker | 500 a day on 1,000 machines. A check stays on few workers instead. |
