# The regression set dropped hits that no experiment had explained

Date: 2027-01-10

It narrows the bounds of [regression-set.md](../decisions/regression-set.md).

## Problem

The bounds of 1,024 hits for a class and 4,096 for a finding applied to every hit, and a later release was `clean` without the others. That included:

- hits that `is_test_optional` had left untested, and those that were tested and fit no known cause;
- every hit of a daemon, whose class is its symptom, its broken rule, or a range of distances;
- untested stalls, untested occurrences of a trap, and divergences of experiments. These shared **one** class for each set of builds, so 1,024 traps displaced a later divergence.

A campaign of 10 s on `benchmarks/patches/frequent.patch` filled that class with the experiments of its analyses, and dropped 25 scenarios. The correct builds then read `clean`.

Three tests of the old guarantee had been removed or relaxed, and two variants of the history check.

## How often such a hit has a second bug

One campaign ran for about 200 s on three contended cores. Its C client had `benchmarks/patches/frequent.patch`, `expiry-signed`, `transaction-trailing-bytes` and
`cutoff-tie-keeps-incumbent`. A temporary patch logged each match of `HitCollector`. Each hit then ran on builds with only the three rare bugs.

| Hits counted under the most frequent cause | Number | Diverge without the frequent bug |
|---|---|---|
| Tied by interventions | 0 | 0 |
| Tested, ambiguous | 227 | 8 |
| Tested, and fit no known cause | 24 | 15 |
| Untested | 21 | 3 |

So one in ten had a second bug. These three bugs are easy, and each got a finding of its own. A rarer one depends on those hits alone. The 51 tied hits were all of other causes.
No daemon was measured.

## Options

| Option | Result |
|---|---|
| Test each hit before it is dropped | A test does not tie a hit of this frequent bug, or of any daemon. |
| Keep all of them | The reruns grow with the campaign again. |
| Keep 100,000 for each set of builds, and need a waiver beyond that | Chosen. It stores as many as 7df98ba did, and replaces its regeneration by one decision. |

At first, tied hits and minimized forms kept the small bounds, without a reason in the verdict. That was the same bug: a tie shows that a known cause explains the
differences of the recorded run, and says nothing about the run that follows once that cause is fixed. They now count toward the 100,000 like all others. A second limit
for tied hits alone was rejected, because it doubles the worst cost, and matters only after an omission that needs the waiver anyway.

A set of builds writes one `HitsOmitted`, with its first omission. A record for each unit would change the subject with every result, so that no waiver held while the campaign ran.
Only a unit writes it, and other tasks keep all such hits until then. Otherwise one recheck on blocked builds could end the `clean` of every release.

## Cost

Computed, not measured: each set of builds that reaches the limit adds about one core-hour to every later release, and about 10 MB of scenario ids to a coordinator.
[Real workers](../decisions/where-the-time-goes.md#real-workers) then took four core-hours, and the ids now take 0.8 MB. The figures of [costs-against-age.md](../decisions/costs-against-age.md) precede this change.
