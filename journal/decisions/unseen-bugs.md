# The rebuilt search and triage on unseen bugs

Date: 2027-01-08

## Result

The first measurement, at 69a0ea1, is a regression in bugs saved and a gain in grouping. Trials used 1.85 core-hours on 8 cores.

| Set A, 30 bugs | 30283d6 | 69a0ea1 |
|---|---|---|
| Saved by a form that needs no other bug | 26, 24, 25 | 21, 19, 19 |
| Findings for each bug | 4.2, 4.2, 4.3 | 1.4, 1.6, 1.6 |
| Findings whose form diverges with two bugs | 11, 15, 14 | 4, 1, 4 |
| Large scenarios | 60,000 to 75,000 | 20,000 to 26,000 |

On the 43 seeded bugs, 69a0ea1 saves 24, where 30283d6 saved 36 or 37. The old score gains from findings that count for two
bugs, but that does not explain the gap.

## Suspected causes

Eight bugs of set A that the old search saved are missing from at least one new trial. Five of them it hit within 700
core-seconds in both trials that were compared. By reading, not by experiment:

- All consensus bugs of one client without an exact intervention share one signature (`is_same_cause`).
- A loose match makes a hit an ambiguous duplicate, and those are analyzed with a probability that falls with the cube of the
  cause's analyses, and further with the hit's size.
- Steering no longer removes inputs, so a frequent bug without an exact intervention ends many runs early.
- A campaign runs a third as many large scenarios.

Each part had been measured with bugs planted alone, or on bugs that its author knew. Nobody ran many bugs at once on the
combined code before the end. That benchmark should gate every change to grouping or to the stages' weights.

## Quick variants, none adopted

One run each, at about half of the budget, so compare them only loosely with the 19 to 21 of set A and the 15 of set B above.

| Change | Core-hours | Set | Saved | Findings for each |
|---|---|---|---|---|
| `PROMOTION_EXPONENT` 1 | 1.14 | A | 17 | 1.6 |
| That, with `CHEAP_HIT_SIZE` 120 and `CHEAP_HIT_EVENT_COUNT` 200,000 | 1.13 | B | 16 | 1.9 |
| Those two sizes, `PROMOTION_SCALE` 16, and repairs in half of the units | 1.15 | A | 20, 19 | 1.5, 1.6 |
| The second row, and consensus causes are one only with equal behavior and near locations | 0.92 | A | 21, 20 | 1.9, 1.8 |
| The same | 0.92 | B | 17 | 3.0 |

Splitting consensus causes saves as many bugs in half of the time, and pays in findings. No variant reaches the old 24 to 26.
Four further runs had not finished their analyses when these were scored: one long analysis can hold a campaign open for over
14 minutes. These trials used both sets, and the names of set A's misses were read, so a claim after tuning needs a new set.

## Correct builds found a false alarm

Deep scenarios gave the Go client steps of over 200 million units of fuel, and two of three campaigns were `incomplete` within
three minutes. A higher limit would make every endless loop ten times slower, and change stored reports. Instead, the one
failing node runs again with 32 times the fuel.

## `make score`, and the rebuilt triage and scripts

`make score` now gives each bug's last step. Its first run confirmed that bd9548c lost most of its misses after analysis. Cells
give saved bugs, findings in parentheses, and the CPU share of triage. Each is one trial on an 8-core VM, unless it lists several.

| Commit | A, 30 | B, 20 | Seeded, 43 | Tendermint, 10 | Four draws, 18 |
|---|---|---|---|---|---|
| bd9548c | Stopped 8 minutes late | 13 (29), 15% | 24 (42), 33% | 4 (6), 3% | 18 (25), 10-25% |
| 3222584: every form saved, isolation, rule monitor, scripts of all nodes | 28 (40), 57% | 19 (45), 81% | 37 (80), 89% | 6 (15), 20% | |
| 257389d: fewer classes of hits, needed conditions | 28 (51), 47% | 19 (50), 46% | 37 (88), 72% | | 18 (32), 39-52% |
| ee88117: one run's equal symptoms sampled, more weight on lifting | 27, 29 | 19, 20 | 38, 39, 40 | 7 (22), 23% | 18 (37), 24-52% |

bd9548c's share omits the duplicate test, which it counted as search. docs/benchmarks.md has the rest of the last row.

| Unseen set C, 30 | Saved | Findings | Never hit |
|---|---|---|---|
| 30283d6 | 22, 23 | 63, 82 | 5, 5 |
| bd9548c | 21, 26; a third trial was stopped 16 minutes late | 36, 38 | 1, 0 |
| ee88117 | 28, 27, 27 | 44, 46, 45 | 1, 0, 1 |

- C's misses are `long-log-record-read-as-corrupt` and `relock-not-logged` in all trials, and `undo-generation-wraps` in two.
- Tendermint B was written by the author of the rule monitor, and gives 10 or 11 of 12. The blind Tendermint C gives a median
  of 7, and most of its misses are never hit. A set that is not blind overstated the result.
- Saving first and merging on evidence raised the findings for each bug. Wrong tallies and values have no exact intervention,
  and one such bug can give most of a draw's findings. Interventions on values are untried.
- The final trials showed two faults. Recording a fault limit above 2^64 failed, which quarantined a task in 3 of about 55
  campaigns. And the analysis of a script with 11,357 rules ran for over 9 minutes: replaying recorded signature checks took
  quadratic time, which the work clock does not count. Both were fixed after the measurement.
- Six trials ran again after bf3a0ec, where blame goes to the violation that a fork needs: Tendermint gave 9 (was 7), Tendermint C
  8, 7 and 10 (was 6, 10 and 7), and the unfinished trials of A and B 28 and 19. docs/benchmarks.md uses these.
- Caching the history's digest did not help the long script, because each injection extends the history. Variants now ask the
  plug-in, and that analysis takes 110 core-seconds. It still removes no rule, so lifting should not export such scripts.

## Set D

D was written blind, after C had been used for tuning. Its defects were mostly drafted from the clients' code, and matched to
public reports afterwards. The machine was overloaded, so trials got 1.6 to 1.9 core-hours.

| Commit | Saved, of 30 | Findings | Never hit | Hit, and not saved |
|---|---|---|---|---|
| 30283d6 | 24, 21, 22 | 116, 109, 113 | 6, 8, 8 | 0, 1, 0 |
| d4462ab | 27, 26, 25 | 42, 45, 39 | 3, 2, 2 | 0, 2, 3 |

`full-tally-table-merges-values` and `quorum-threshold-in-floating-point` were never hit. `vote-subject-compares-half-id` was lost
at `hit` twice, and `resend-signs-with-current-round`, `deferred-checkpoint-truncates-log` and `log-repair-rewrites-in-place` once.
The seeded set gave 37 in 1.58 core-hours, against 38 to 40 before; one trial cannot tell the lower budget from a regression.

## A blind set whose files were lost

D was then used for tuning. The next blind set of 30 was measured but not committed, so these figures cannot be repeated.

| Commit | Saved | Findings | Lost: never hit, hit, analyzed |
|---|---|---|---|
| 30283d6 | 19, 17, 20 | 60, 54, 66 | |
| 70cd1fb | 23, 23, 24 | 34, 37, 29 | 3, 2, 2; 2, 3, 2; 5, 1, 0 |

The names of its misses led to the scripts in [stages.md](stages.md#late-precommits-torn-rounds-and-stake-walks).

## Set E

E was written blind. 13 of its bugs follow a public report closely, and 17 are only related to one; its author read excerpts of the
reports. Trials got 1.75 to 1.95 core-hours. 30283d6 ran on 8-core VMs, the first trial of 3adc45d on 3 cores, and the others on 16 of 32 busy ones.

| Code | Saved, of 30 | Findings | Never hit | Hit, and not saved | CPU in triage |
|---|---|---|---|---|---|
| 30283d6 | 20, 22, 24 | 68, 74, 78 | 9, 8, 6 | 1, 0, 0 | 18 to 19% |
| 3adc45d | 27, 27, 28 | 47, 47, 43 | 2, 1, 2 | 1, 2, 0 | 49 to 61% |
| fcc3e93: new scripts, weights and classes of hits | 25, 26, 27 | 49, 48, 43 | 5, 2, 3 | 0, 2, 0 | 53 to 59% |
| That, with the weights of 44cef63 reverted | 26, 24 | 48, 41 | 3, 4 | 1, 2 | 62 to 64% |

**The last batch lowered E's median by one bug,** and raised the tuned sets: the seeded one from 39 or 40 to 42, and A from 28 to 29 or 30.
It stays because the total over all sets rose, but the only blind evidence is against it.

- The first guess was the weights, which halved the share of escalation. Reverting them gained nothing.
- The second was that the new scripts displace old ones. `catch-up-mode-forgets-votes`, `replay-appends-messages-again` and
  `synced-length-survives-truncation` were lost only after the batch. Planted alone with a cap of 50 core-seconds, they gave 19 misses in 30
  trials before it, and 20 after. So the loss is chance, or needs other bugs beside them. The triage changes were not measured alone on E.
- `recovery-resumes-at-locked-round` was never hit in any of the eight trials since 3adc45d, although scripts had just been added for that kind.
  Start there, and with the 25 to 40% of the CPU that analyses take. The names of E's misses have been read, so a claim after tuning needs a new set.
