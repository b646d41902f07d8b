# One sink for all observations

Date: 2027-01-08

## The problem

The gate said `clean` although a fuel retry, a shadow and a script had each seen two builds finalize different values. Each
caller of the simulator chose what to report, and 40 call sites read only the field that they needed. The previous cases
of this kind had been fixed one by one, and new code added these three.

## Where the runs are observed

| Option | Why not, or result |
|---|---|
| Each caller passes its result to the unit's builder | That was the design that failed. |
| A sink in each `Simulator` and its copies | The inspector and the fix check construct their own simulators, so a constructor call would bypass it. |
| A listener in a context variable, which the simulator calls for every result | Chosen. A nested listener raises, and a test lists the files that may create a `Run`. |

A separate class for modified builds would leave the choice to the caller again. The sink looks at the runtimes instead, and
ignores a run only on proof: another digest, or a set switch. A wrapper that it cannot see through counts as unmodified.
That default has a price: the native runtime did not name its build, so a recheck's runs of the old daemons counted against the new.

The listener only takes notes, one for each identity, because a run inside it would discard the minimizer's checkpoints and
overwrite probe counters. Checks run between the runs of the search, and at the end of a task.

## What a task stores

The sink notes the shortest diverging run for each symptom (the plug-in's labels, and the
smaller side) that no hit of the task has. One with new labels gets the duplicate test. All other diverging runs are kept for reruns,
without analysis ([evidence-behind-a-hit.md](../bugs/evidence-behind-a-hit.md)). Analyzing by client split too was rejected: every substitution experiment makes a new split.

## What a shadow shows

The sink sees only what the comparison yields, and that had two gaps. A shadow left the comparison at its first different
proposal, which hid later differences in execution. And only a node's outputs were looked up in its shadows, so a shadow that
finalized another block first was dropped silently: an audit showed that for 5 of 12 seeded witnesses. Both directions are
compared now. `shadow_deviations` is a field of its own, because attribution must not blame an output that was never sent.

## Fuel

Dismissing every step that ends with 32 times the fuel hid a build that lost all its nodes at height 2. Blocking on all of them
accuses the correct Go client: once in 1,000 core-seconds of search, in a run with 1.2 MB of output for each node. So the
step blocks unless its run has 100 kB a node. That first rule accused a build that spends 1 million units on each message,
since a step can have hundreds. A step with 32 inputs is now exempt too.

## Waivers

| Option | Why not, or result |
|---|---|
| The source line in a failure's key | The compiler merged two traps of one function into one instruction without a line. Stalls and deviations have none. |
| Triggers | Two halts, and two traps, all minimized to the trigger `transaction`. |
| Test occurrences only after a waiver | A waiver usually comes after the campaign, and would accept all that was dropped before. |
| Store and minimize a sample of unexplained occurrences, and compare their interventions | Chosen. It separates all three pairs. A further minimization took 0.1 to 0.7 s. |

One shared intervention, which groups findings, was not enough: both halts end in one `if`, whose inversion repairs either.
A waiver therefore needs the exact repairs of one occurrence to include those of the other.

## The resulting rules

| A run shows | Result |
|---|---|
| A divergence | A hit. If the task already has a hit with that symptom, the experiment is kept for reruns. |
| Another finalized value in a shadow, a script or a retry with more fuel | Each side takes that node in turn. If no such scenario diverges, a `value_difference` report. |
| An empty finalized value | The height does not count toward `min_compared_heights`. In a daemon description, it is an error. |
| Anything else | A report with a bundle. A stall counts only outside experiments. |

Variants were first sampled, and compared by trigger where they had no evidence. Both let a waiver cover a second bug:
[occurrences-of-waived-symptoms.md](../bugs/occurrences-of-waived-symptoms.md) has what replaced them.
