# Signatures and duplicates

## Problem

One finding per cause, with no stack trace, no fixed build to compare with, and several bugs in each client. All
figures are from single campaigns with 25 to 28 seeded bugs planted at once, on a loaded machine, for 0.15 to 0.45
core-hours. Ground truth is a replay of each minimized form on single-bug builds.

## What was tried, in order

| Signature | Findings | Lesson |
|---|---|---|
| (clients, first deviation by shadow replay, features of the minimized scenario) | 72 for 25 planted bugs | See 1 and 2. |
| Execution differences judged from the finalized values; shadows only for forks | 2.5 per cause | See 3. |
| A second minimization with the height free; supersets merged by experiment | 3.4 per cause | Execution bugs improved. Forks got worse, see 4. |
| For forks, the second minimization keeps only the deviation | 2.0 per cause | Analysis took 70% of the CPU, see 5 and 6. |

1. **Shadows are the wrong tool for execution bugs.** A client that rejects a long memo also proposes another block, so
   its first deviation is a prevote, and the minimizer then preserved that accident.
2. **A fixed symptom splits causes.** "EXPIRED instead of BAD_NONCE" and "EXPIRED instead of OK" are one bug. Differences
   that share either half are now related, so the minimizer can move between them.
3. **A fixed height splits causes.** A reward bug has a fee form and a block-reward form, which diverge at different
   heights. The finding keeps its height; the signature comes from a form that is free to move.
4. **A minimal fork is not a minimal cause.** Most of its atoms only turn a wrong vote into a fork, they are fragile, and
   what survives (a capped validator set, 17 nodes) is noise. The deviation alone needs far less.
5. **The minimizer's normal form need not match the hit.** It turns an unbond into a bond, so the learned trigger missed
   the next unbond, and each such hit was minimized again: 62 times in 2,161 scenarios for one bug. A cause now learns
   further triggers, from what the hit and the normal form have in common.
6. **The converse test is too strict to decide.** Removing a fork's unrelated payloads often destroys its schedule, so
   many true duplicates failed it. Failing it now only makes the duplicate doubtful, and doubtful ones are sampled.

Steps 5 and 6, with shadows on a few nodes only, took the scenarios explored per core-second of a ten-process loop
from 4.9 to 20, once the causes were known (single runs, measured together).

## Shadows have bugs too

With nine bugs in each client, a shadow often goes its own way first, and then the correct node looks like the deviant. A
shadow is dropped once it votes or decides in a way that its node never does, and a deviation against two dissenters ranks
above one against a single dissenter. Comparing step by step was rejected on paper: a threshold bug votes one message early
at every height, which would mask every later deviation of that client.

## What cannot be decided

If a frequent bug needs a coincidence that no feature names (a tie), then a minimal form with extra features is either the
same bug, where the features build the coincidence, or a second bug. The rule used is statistical: a form that diverges in
over 70% of varied contexts is not explained by one that does not. Edge coverage of the suspect build might separate them,
and was not tried.

## Minimization can change the cause

The goal "same client, symptom and height" let a rare bug slide into a frequent one: replacing its transaction by the
default transfer kept the symptom. A simplification may now not introduce a known trigger of that client, unless the hit
had over half of its features, or the known cause needs a coincidence (it diverges in at most 20% of varied contexts).
That costs some of the merging that normal forms gave: 2.26 findings per cause before and 2.32 after, with 28 bugs planted
(one campaign of 0.7 core-hours each). An extra finding costs a merge command, and a hidden one costs a chain split.
