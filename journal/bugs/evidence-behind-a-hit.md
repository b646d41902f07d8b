# Evidence that was dropped because something else blocked

Date: 2027-01-09

**Found by** an independent model tester of the verdicts, a model audit of the code, and a reading of every place between a run
and the submitted result.

## How it showed

C had two rare bugs, which one scenario of the search reached: another state root on a shadow at height 4, and a divergence at
height 9. The first release had a finding for height 9 only. The next fixed that one, and was `clean`. Without the second bug, it was `blocked`.

## Cause

The sink asked whether the verdict on *these* builds needed an observation. It did not if the task had a hit, the builds had a known
cause, or a report had that identity. But the other bug gets fixed or waived, and the next release then has nothing to rerun.

## Fix

A check can still be skipped, but its scenario is then stored with the hits, and later builds rerun hits with shadows too.

| Dropped before | Now |
|---|---|
| Every deviation of a run that also diverged | Followed up as in any other run |
| What only shadows show in the scenario of a hit | The rerun repeats it with shadows, unless it diverges again |
| A shadow's other value with the symptom of a hit or a known cause | Its scenario is kept |
| A deviation or value difference after three attempts in a task | No limit |
| A deviation whose last node failed the confirmation | Each node is tried, those without a crash within a step first |
| An occurrence of a stored report that got no check | Its scenario is kept |
| A run of the search that diverged only with shadows, probes or a sanitizer, after a hit with its symptom | Its scenario is kept |
| Divergences of experiments beyond four in a task | One for each symptom and height, without a limit |
| Scripts, if the builds had any hit, or their group had a reproducer | Each new script with a problem runs as a scenario. After a hit, or beyond a budget, it is kept and counted as untested. |
| The runs that record the passing traces for triage | Kept by the analyses that precede the first known cause |
| A stall in a burst that had a violation | Attributed at the end of the unit. Within the burst, that used up the budget: 1 fork in 15 units, against 5. |
| Shadows of an exported script in which a node failed | They run |
| A second build's contradiction in one run | Reported |
| A halt of a build that also failed on another node | Only the failed nodes are replaced in a second test |

## Cost

A hit that no longer diverges now runs a second time, with every other comparable build as a shadow. Builds with a frequent
deviation or failure store more scenarios.

## Experiments with one symptom

The first fix stored one experiment for each symptom and height, on the guess that a minimization has thousands of diverging runs.
Two bugs can share both, and the guess was wrong: the analyses of `expiry-signed`, `lock-round-zero` and `memo-size-cap` had 20, 11 and 55,
of 21 to 77 kB in all. A rerun of them took at most 0.3 s, against 10 to 17 s for the analysis.

Now every run, shadow or script with different values is stored, unless it is a hit. Only the triage within the task still takes one for each symptom.

## Tests

`tests/simulator/test_masked_evidence.py`, `test_rerun_of_a_hit_finds_the_other_value_of_a_shadow` in
`tests/triage/test_second_bugs.py`. The property test `tests/gate/test_added_bug.py` guards the rule through the gate, but its seeds also pass without these fixes:
restarts, unbatched networks and the search of a recheck all reach its rare bug, even in one scenario of 12. In
`tests/cluster/test_masking_property.py` a single scenario has it. Of its 8 seeds, 4 fail if counted occurrences are dropped, 1 if blocked
builds drop their hits, and 4 without regeneration.
