# Signatures and duplicates

Date: 2027-01-08

## Problem

One finding per cause, with no stack trace, no fixed build to compare with, and several bugs in each client. All
figures are from single campaigns with 25 to 28 seeded bugs planted at once, on a loaded machine, for 0.15 to 0.45
core-hours. Ground truth is a replay of each minimized form on single-bug builds.

## The resulting rules

Causes in different clients differ. Within a client, the first row that applies decides:

| Both causes have | The same if | Otherwise |
|---|---|---|
| A failure, but not both an exact intervention | The messages differ only in numbers | Different |
| Exact interventions | They share one | Similar if they are only imitations, with one function and symptom; else different |
| Evidence from the same builds | They share an intervention. If neither is exact, their functions and symptom suffice. | Similar if they share those, a mechanism or rare code, and neither has a verified exact repair; else unknown |
| Locations, from different builds | They share a function, and a symptom or broken rule | Different |
| A broken rule | It is the same, in like circumstances | Different |
| Only a symptom | Never | Unknown if it is equal |

Findings are merged if they are the same or similar, or if one's repair removes the other's unproven form. Only "the same" shares a
waiver.

Of several violations, the cause is the first finalization on a side where no node had a quorum, or else a vote for a
finalized value. Without an exact intervention, a wrong vote is listed under a fork of its client that can have caused it.

| The hit, before minimization | Result |
|---|---|
| Known exact interventions remove every difference | A duplicate |
| What is left has the *class* of an analyzed hit: its client, kind of difference, and symptom or broken rule | An *ambiguous* duplicate |
| Otherwise | A candidate |

This test is `duplicate_test` in `cpu_seconds_by_kind`. A long run with a known symptom in execution often skips it, and is
ambiguous.

The coordinator sends the cheapest duplicates of each class to analysis. An ambiguous class gets analyses until three in a row
find nothing new, or one while analysis and confirmation take over 20% of the CPU. Under 10%, every class gets more, in
proportion to the square root of its hits. Ambiguous hits of submitted scenarios are always analyzed.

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

## Triggers replaced by evidence from inside the build

Everything above describes the input, and on 26 unseen bugs it gave 3.5 to 11.4 findings a bug, with half of the CPU in
analysis. Triggers now remain only for builds that cannot be probed, and for stored findings.

**Outputs are more comparable than the specification demands.** On 400 tapes, the three clean builds agreed at every step on
messages, `STATE`, each timer, the bytes of each file, and the order of file operations and sends. So a wrong write shows at the
step that makes it, and no disk model is needed in the replay. Channels are still calibrated, as other clients may differ. The
step-by-step comparison that was rejected above works once known bugs are repaired first, and harmless differences rank last.

**Interventions.** A tape replays in 0.1 to 0.7 ms, and a search of one build takes 1 to 3 s. With each of 48 bugs alone and up
to 6 hits each, every bug got one id. Skipped stores and calls gave exact interventions where comparisons gave none
(`held-out-11`, and in a reference `held-out-14` and `lock-lost-on-restart`). No exact one exists for the wrong tallies, two swapped
calls (`held-out-01`, `held-out-09`), a stale field (`held-out-08`) or a wrong sort (`held-out-12`).

**Wrong tallies** get *local* interventions, which are set only in the differing step. They name the decision that went wrong,
and work on unminimized hits. They do not separate two tallies of one client, so those share a finding.

What failed, mostly in campaigns with 24 bugs at once:

| Attempt | Result | Now |
|---|---|---|
| Test every minimization step for the fault | Half of a minimization's time | Minimize freely, and start over with the test only after a slip |
| Minimize the hit again with its new cause known, for a second bug | `lock-table-full` was analyzed 14 times, at 5 to 80 s | Other divergences of a known bug must be half its size |
| Diagnose every reading of a tie in every build | 9 searches for one hit | Known bugs first, and references only for an unfamiliar hit |
| Forbid a minimization to match an inexact cause | It evaded the threshold, and ended in another form of that bug | Forbid a gain in its features, and accept the result only with an exact intervention |
| Features against runs without each rule | 64 features, nearly all of which any transaction has | Also against the plug-in's simplifications |
| 90% of one analysis's features | Raw hits of the same bug reached 82 to 89% | Also the features that most analyses share, and the raw hits' symptoms |
| The last differing write | Two ids for `held-out-04` | The first |
| A fork is a duplicate only if all differences are known | Harmless tallies sent frequent forks to analysis | It is an ambiguous duplicate |
| Analyze every hit that known causes do not fully explain | 58% of the CPU, and not falling: hits with several known bugs cost 5 to 50 s each | They are ambiguous duplicates if their symptom is known |

Single campaigns on those 24 bugs, on a loaded machine: 1.20 findings a bug and 72% of 0.40 core-hours in triage before the last
row, and 1.15 and 46% of 0.45 core-hours after it, with 2.9 times as many scenarios. The goal of 15% is missed. Three of the last 50
analyses, on long runs or large blocks, took 36, 69 and 88 s and found nothing new. A work budget for hits that resemble a known
cause is the next thing to try.

Not tried: tracing values across builds, and splitting by which later builds fix which hits.

## One rule, and forms that can change

**Problem.** On the 30 bugs of set A, the search hit 27 and triage saved 20. For six of the other seven it had computed a form
that diverges with that bug alone, and filed it under a finding that showed only its first form. Eight rules joined causes, by
function, line and features as well as by interventions, and a join was permanent and transitive. One harmless order of writes
also made 73% of a client's passing steps unusable. On Tendermint, an empty trigger matched every fork.

**Design.** A signature is a function of one form's evidence, so no analysis inherits an id. `compare_causes` only decides
merges, and whether a second bug has the same signature. A wrong merge therefore hides no form. Merges are recomputed from the
shown forms, each of which is compared with the leaders of the groups only, so they do not depend on the order of arrival.

Pairs of forms in one client, from a replay of labelled hits of sets A, B and the seeded bugs (same bug / different bugs). Rows
after the first leave out the pairs that share an intervention.

| Evidence | Neither exact | One exact | Both exact |
|---|---|---|---|
| A shared intervention | 26 / 0 | 2 / 0 | 58 / 0 |
| All other pairs | 117 / 99 | 6 / 370 | 1 / 261 |
| First function among the other's three | 63 / 2 | 6 / 4 | 1 / 8 |
| Same broken rule and kind of difference | 53 / 0 | 0 / 0 | 0 / 1 |
| One's repair removes the other's form | 0 / 0 | 0 / 0 | 0 / 0 |

So functions count only where neither cause is exact. The last row was implemented and removed: isolation already
keeps a form from depending on a known repair.

Each step, on 87 hits of set A and 106 of set B (bugs saved, ids, unmerged findings):

| Step | Set A | Set B |
|---|---|---|
| Interventions in all builds, isolation, one digest for each file | 19, 23, 20; one group had two bugs | 19, 36, 36 |
| The violating node's trace only, and the symptom of the masked run | 18, 20, 18 | 19, 34, 33 |
| Functions and rules for inexact causes | Not run | 19, 37, 26 |

What failed or was dropped:

| Attempt | Result |
|---|---|
| No features at all | A rare bug was minimized into a frequent one that has no intervention (`amount & ~1`). Features remain for such causes only. |
| Blame by the majority in a fork | With bugs in all three clients, 4 of 36 findings of set B named a client for a harmless difference. |
| Replace a form whenever it survives twice as many masks | 82 confirmations for 50 ids, and two good forms gave way to ones that need two bugs. Masks now count only in forks, and after the number of clients and violations. |
| Rank forms by how many seeds fork | No relation to needing one bug, on 44 Tendermint forms. One client only: 19 of 21 need one bug, against 12 of 23. |
| Diagnose a client's first differing write | A harmless order hid a wrong snapshot. Files that differ on a quarter of all traces now come last. |
| Sample duplicates inside a unit, with a falling probability | It lost a bug with two hits. The coordinator now keeps samples until their turn. |
| Call an intervention inexact if it breaks a simpler variant of the form | 26 unmerged findings on set B with and without it |
| A class for each cause and rule, and a full analysis of every sample | 33% of the CPU with nine bugs, 98 of 108 analyses for known findings |
| Merge inexact causes that break one rule | No wrong pair offline, but full campaigns on sets A and B had 4 and 5 groups with two bugs |
| Key the classes of similar hits by signature | Each extra finding added classes, whose analyses added findings: 81% of the CPU on set B |
| Let a known cause that failed verification take the form | Forms of two other bugs of set B were filed under it |
| Keep only the symptom of an execution hit | With two clients left it is symmetric, and a smaller amount showed the other client's bug |
| Count every site on every passing trace | Too large for a 26 MB module. Only sites that run have a row. |

**Which form to show.** Full campaigns still lost one bug each in three of six trials although they had stored a good form of it.
Counts of clients and violations only guess whether a form needs a second bug. The direct test is to mask the form's own cause
and replay every node: if no difference is left, no other bug acted. All 44 forms that passed diverge with one bug alone, against
33 of the 44 that did not. Such forms now rank first.

**Classes decide the cost.** With three bugs in execution, analysis took 36% of a short campaign. Where two bugs met, the correct
client of the tie got a class for each symptom. One class for all such hits brought that to 24%, and nearly all of it falls in the
first 330 core-seconds. Not repeating a failed intervention search for forms with the same features gave 18%.
With 20 to 43 bugs, triage still takes far more than its goal of 15%. The bottleneck is bugs without an exact
intervention: their hits are never certain, and each new context gives an id whose replays cost 4 to 20 core-seconds. Interventions
that change a value are the next thing to try.

**Two comparisons remain.** Shadows ignore timing, and find what a node does that others never would: the search, reports,
summaries and `explain` use them. An intervention needs the first step that differs, about 2,000 times for each build, at 0.26 ms
a replay. Those compare digests of input traces.

## Mechanisms, and the repairs of other findings

**Problem.** 13 campaigns (sets A, B and seeded at 0.44 to 0.63 core-hours, and ten draws at 0.15) saved 139 bugs under 227
findings. Most extra findings had a few hits and an *unverified* form: no intervention was shown to remove it. Wrong tallies gave
the most, with up to 14 ids for one bug. Their inexact "repairs" only suppress a vote, so their functions are noise.

Pairs of shown forms in one client, in nine of those campaigns (same bug / different bugs). The second form is unverified, and
pairs that share an intervention are left out.

| The first form has | Equal symptom in execution | Same first function | Shared mechanism |
|---|---|---|---|
| An isolated exact repair | 9 / 15 | 3 / 8 | 1 / 3 |
| Isolated exact imitations only | 3 / 0 | 8 / 1 | 0 / 1 |
| Unverified evidence too | 17 / 11 | 50 / 6 | 223 / 1 |

So likeness says nothing beside a repair, which would have removed the other form. An imitation fits only some inputs.

**Mechanisms.** The violating node is replayed without its catch-up batches, and without each kind of defective vote. A kind is
*needed* if the violation disappears while the node's other votes stay. That name is equal for prevotes and precommits. If nothing is
needed, the mechanism is "too few votes", beside the kinds that no replay can rule out, such as the node's own vote.

**Repairs of other findings.** An unproven form runs once with each isolated exact repair of its client. If the divergence disappears,
the form is listed under that finding, and any independent form replaces it. In six campaigns such a repair never removed a form
that another bug causes alone. About half of the removed forms need two bugs. The earlier test of this had missed the forms that no
mask isolates. A repair that is found after the form is not tested, and one of a merged finding links nothing.

Each rule alone, on the stored forms of the same campaigns (findings, of which with two bugs):

| Rules | The 13 campaigns and 3 more draws: 154 bugs, used for tuning | A later campaign on the seeded bugs: 37 saved |
|---|---|---|
| Before | 250, 6 | 85, 4 |
| Now | 217, 2 | 66, 4 |
| Without mechanisms | 39 more findings, 1 | 74, 2 |
| Without the repairs of other findings | 4 more findings, 2 | 75, 5 |

The 13 draws went from 110 to 89 findings for 71 bugs, and none has two bugs. "Too few votes" is the weak mechanism: two bugs in
the weights or thresholds of one client share it, which gave three of the six findings with two bugs.

| Dropped | Findings | With two bugs |
|---|---|---|
| List a form without evidence under an equal symptom | 5 fewer | 1 more |
| Merge all unverified wrong writes of a client | 4 fewer | 1 more |
| List an unverified form under an imitation with an equal symptom | 5 fewer | 0 more; 1 more in the later campaign |
| Merge exact causes that share two functions and a symptom | 4 fewer | 1 more |
| Let isolated forms, then those with one mechanism, lead | 1 fewer | 0 |
| Another mechanism for "too few votes" among more than 10 nodes | 4 more | 1 fewer |
| Shared features (37 / 5 pairs), which the rules had before | Among no best subset of the rules | |
| Test whether another finding's mask leaves no difference | | Holds for every mask where two builds are wrong alike |

Single campaigns with these rules:

| Bugs | Core-hours | Saved | Findings | With two bugs | CPU in triage |
|---|---|---|---|---|---|
| `lock-table-full` and five of set A | 0.57 | 6 of 6 | 6 | 0 | 20% |
| `replay-filter-keeps-failed` | 0.38 | 1 of 1 | 1 | 0 | 17% |
| Diverging mutants, from `python -m benchmarks.mutants.bug_set` | 0.84 | 10 of 19 | 23 | 3 | 49% |

All 19 mutants were hit, and seven of the nine lost ones were analyzed. The patched function was named for 4. The loss is not traced.
Some mutants have thousands of hits and no mask, so minimization probably slides into them.

**Where the CPU goes.** On set B, 174 analyses took 620 core-seconds, 142 confirmation tasks 356, and 89 reports 200. In a profile of
8 analyses and 12 reports, half was minimization and about 30% the search for interventions. The cheapest confirmation task takes 1.4 s,
for its fresh process, which is over half of their sum. Replaying only the minimized form of merged and better forms would spare 34% of
the events there, which is about 2% of the campaign. Not built, since each can lose a bug: one id for each mechanism, and not counting a
merged finding as news when samples are chosen. Interventions on values remain untried.

## Bugs that took the blame for others

**Problem.** Bugs were hit, and often analyzed, but got no finding. Every analysis of three campaigns at c914a88 was labelled with
single-bug builds. The guess had been that minimization slides into frequent bugs. Mostly, the form was right and its diagnosis wrong.
Each fix was checked by diagnosing the stored forms again, with the causes that were known at the time.

| Mechanism | Seen in | Fix, and its own effect on the stored forms |
|---|---|---|
| A reference has a bug, so its repair looks like an imitation | 4 forms of two lock bugs in set D | References replay with their proven repairs. All 4 got the right function. |
| Skipping the snapshot was an "exact" repair, since passing traces ended at the first differing file | `held-out-14`, 6 forms | Each file's sum of writes is validated. That repair is gone, and the bug has findings of its own. |
| No search if the features resembled a bug without interventions | `flush-recaches-closed-account`, 3 forms | Always search. All 3 got an exact repair. |
| If only several masks together explained a step, the first known cause was named. It failed verification, and the form lost its evidence. | 2 forms | Name a needed one. Masks whose sites never ran are not replayed. |
| The first difference was harmless, and belonged to another bug | `catch-up-tip-unchecked` under a restart bug | The step of the needed violation is a second hypothesis. 1 of 2 forms was corrected. |
| One client's known difference made the whole hit a certain duplicate | 2 of the 3 small hits of `log-repair-rewrites-in-place` | Each violating client is classified, and the minimizer keeps the unexplained violation. Not measured alone. |
| One broad mask removed a fork and a wrong snapshot | `deferred-checkpoint-truncates-log`, 2 forms | Forms that are not isolated share an id only with the same kind of symptom and rule. |
| A second bug changed only a timer or the state, so the form looked isolated | 3 of 4 falsely isolated forks, and 13 of 181 others | Such a form ranks lower. |
| "Too few votes" stood for four bugs | Seeded set | Two more ablations, and whether the weights changed. The four witnesses have four mechanisms. |

Single trials with seed 1 on 12 shared cores. Cells give saved bugs, and then findings, those with two bugs, and triage's CPU share.

| Code | Seeded, 43 | D, 30 | Others |
|---|---|---|---|
| c914a88 | 38 (63, 4, 63%) | 25 (42, 1, 41%) | 15 mutants, 0.63 core-hours: 8 (16, 1, 48%) |
| The fixes, without the ranking and the id for each rule | 39 (67, 2, 69%) | 27 (43, 1, 46%) | |
| Also fewer searches and replays of known causes | | | C, 1.37 core-hours: 30 (47, 1, 53%). A, 1.02 core-hours: 28 (47, 1, 52%). |
| Also an id for each rule, merges by features, and the search of 54be47b | 40 (84, 6, 73%) in 1.65 core-hours | | |
| 0cc4901: also the ranking, and stricter merges of forks | | 28 (49, 4, 43%) | |

The last two rows include a change to the search, so their gain is not triage's alone. Listing more forms saves bugs, and pays in findings, in
findings with two bugs, and in CPU. Still lost: in D, `quorum-threshold-in-floating-point` and `vote-subject-compares-half-id` at `hit`; in the
seeded set, `held-out-01`, `reward-product-overflow` and `total-power-wraps`. The few analyzed scenarios of those three gave another bug's form.
The two of D are not traced.

**Mutants.** Four of the seven lost ones are in C, and two others make Go and Rust diverge at height 1 of nearly every run. By reading,
C then has no synchronized reference. Two more are listed under a Go mutant without a mask. Requiring the reference model to blame the
suspect of a tie, during minimization too, recovered none in a replay of 31 analyses, and was removed. Not fixed.

**Merge rules**, each alone on the shown forms of six campaigns, with 280 findings of which 8 have two bugs:

| Rule | Findings | With two bugs | Adopted |
|---|---|---|---|
| No interventions, a related symptom, and a quarter of the features shared | 13 fewer | Same | With a fifth |
| A rule without mechanisms also needs a shared function | Same | 1 fewer | Yes |
| Both unproven, in execution, with an equal symptom | 31 fewer | 5 more | No |
| That, with equal use of restarts and files | 19 fewer | Same | No: two wrong values in one client would always merge |
| The same first function and symptom, even with exact repairs | 10 fewer | 1 more | Only for imitations |
| A form without evidence under an equal symptom | 11 fewer | 4 more | No |
| Forks that share only functions stay apart | 11 more | 1 fewer | Yes |
| An unverified form with over two violations stays apart | 8 more | 1 fewer | Yes |
| An unverified form of 512 atoms or more stays apart; chosen on the last trial of D | 2 more there | 2 fewer there | Yes |

With all adopted rules, the stored forms of the latest trials give 51 findings on D (2 with two bugs), 90 on the seeded set (3), 44 on C (0) and
51 on A (0). Those campaigns also chose the rules.

Blaming a form's earlier divergence was dropped too: in about half of 23 forms, that was another bug's or unknown. Interventions on values remain untried.

**CPU.** In 30 analyses of the seeded set, minimization took 40%, the search for interventions 36%, and the choice of masks 11%. Over half of
all analyses end in a known finding. In the duplicate test, 80% is the second run that records the traces, so recording during the search is the
next step. No report of three campaigns was a variant; their 4 to 7% goes to about 60 kinds of deviation. The goal of 15% is far off.

## Which hits get an analysis

**Problem.** After those fixes, triage took 62% of a campaign on set B. Classifying its 299 analyzed hits again showed about 130 classes. A fork
with several violating clients had one for each column and rule, and such forks took 120 analyses. In 54 the fork did not need the suspect's
violation: 39 of those blamed another client, and one gave an isolated form of the suspect. Meanwhile a hit of `held-out-01` with 5 nodes, which no
cause explained, was never analyzed, since its class had had one duplicate. A hit of `total-power-wraps` shared its class with a wrong tally.

| Change | Evidence from the stored analyses of B and the seeded set |
|---|---|
| Forks with several violating clients share a class for each rule, and unneeded violations one for each client | Alone: the second row of B below |
| Each condition of a violation is a class | That hit of `total-power-wraps` becomes a candidate. The names of D's two lost bugs also suggested it. |
| Under overload, a small sample that fits no cause gets three attempts, and a large one that fits a cause waits | Below 100,000 events times atoms, 113 samples took 208 s and gave 16 new isolated forms. From 3 million on, 83 took 828 s and gave 1. |
| Hits with several faults are tested at a quarter of the cost limit | Not measured alone. The duplicate test's share did not fall on the seeded set. |
| References replay with their repairs in the test of isolation | 21 more forms of the seeded set are isolated, and 19 of them diverge with one bug |
| No count of masks in the rank of a form | The same bugs saved, with 4 fewer confirmations |
| A report reuses the evidence of a finding that explains it | 59 searches for 91 reports, against 96 for 97 |

Single trials with seed 1, on 16 cores of a loaded machine. The same analysis took up to 1.7 times as long in one trial as in another.

| Set | Code | Core-hours | Saved | Findings | With two bugs | CPU in triage |
|---|---|---|---|---|---|---|
| B, 20 | 3adc45d | 0.95 | 20 | 54 | 0 | 62% |
| | The first change | 0.86 | 19 | 45 | 1 | 60% |
| | All changes | 0.94 | 19 | 49 | 2 | 69% |
| | Also the merge rules below | 1.73 | 20 | 52 | 0 | 54% |
| Seeded, 43 | 3adc45d | 1.86 | 39 | 88 | 3 | 67% |
| | All changes | 1.79 | 42 | 87 | 2 | 62% |
| D, 30 | Without the two changes to isolation | 1.81 | 30 | 52 | 2 | 38% |
| A, 30 | All changes | 1.70 | 29; one was never hit | 58 | 0 | 46% |

The number of analyses did not fall: 505 against 511 on the seeded set. Conditions and repeated samples use what the coarser classes spare, and
save more bugs with it. Most of that cost is fixed: B had 303 analyses in the short trial, and 382 in the long one. The extra findings are mostly
unverified forks with several violations. Each new id also resets its class's count of duplicates, which buys further samples.

**Merge rules**, each alone on the shown forms of the first six trials, with 375 findings of which 10 have two bugs:

| Rule | Findings | With two bugs | Adopted |
|---|---|---|---|
| An unverified form with two violations stays apart, unless it has a tally's mechanism | 11 more | 3 fewer | Yes |
| A form without evidence stays apart from one with evidence | 9 more | 2 fewer | For forks |
| Both adopted rules | 15 more | 5 fewer | |
| Every unverified fork without a mechanism stays apart | 26 more | 4 fewer | No: 15 findings beyond the first rule for one group |
| An exact intervention shared with an isolated form, whatever the rule | 9 fewer | 1 more | No |
| Equal mechanisms, with or without a restart | 20 fewer | 3 more | No |

**Not solved.** `held-out-02` and `quorum-two-f-plus-one` had a finding with the right repair in the first seeded trial, but its shown form needed a
second bug. Seven other rankings, by runs with the known masks or repairs, recovered at most the second, and one lost a third bug. Ending the duplicate
test's second run after the hit's height would spare about a quarter of its heights.

## Builds without a comparable peer

**Problem.** A broken rule is the only evidence, and several bugs of one library break the same rule. With one finding for each
client, rule and coarse variant, 6 of the 10 bugs of the `tendermint` set were saved.

**Design.** A violation lists *conditions*, such as "a restart since the lock" or "repeated prevotes". Replays of the node without
the restart, or without the proposal's valid round, remove those that it does not need. A cause stands for another whose conditions
include its own. The reverse would let a form of two bugs hide both.

| Set, 2 core-hours | Saved | Unmerged findings | Client named | Function named |
|---|---|---|---|---|
| `tendermint` | 8, 8 of 10 | 31, 31 | 8, 7 | |
| `tendermint-b`, written with knowledge of the search | 11, 11 of 12 | 23, 29 | 11, 11 | |
| `tendermint` with `--keep-unpatched` | 9 of 10 | 18 | 9 | 6 |

Conditions describe inputs, not code. A wrong tally breaks three rules under many conditions: it had up to 12 findings, and hid
both lost bugs of the first trial. In the second trials, a fork with several violations went to a known cause. That gave no fewer
findings, and three forks that a CometBFT bug causes alone were blamed on a violation of Malachite.

**Blame among several violations.** Each violating client was a suspect, and both the minimizer and the diagnosis kept the suspect's
first violation, needed or not. Substitution cannot decide: none of the 6 mixed forms with several violations forked with one client
on every node. The monitor now lists all nodes that finalized without a quorum. A side of only such nodes blames its first
finalization. Otherwise a vote for a finalized value is blamed.

| 16 forks with violations of both clients, which also fork with a bug of only one | Suspects: that client | Both | The other |
|---|---|---|---|
| Every violating client | 0 | 16 | 0 |
| Needed violations | 10 | 3 | 3 |

In the last three, the other client did finalize alone without a quorum, so the named bug is real.

**Erased votes.** Replays without the votes of one defect remove the miscounts that a tally does not need, and add "for other values"
where an unsent vote of the node hid it. 383 violations of `cometbft-total-tally` had 38 contexts, 4 of them minimal, and now have 27
and 3. Five other tally bugs had that condition as often as before (86 of 674). A reduction of that bug takes 27 ms instead of 11.

With both changes, one trial of 0.84 core-hours saved 7 bugs and named the right client in every finding of a single bug. The wrong
tally had 5 findings. Of its 12 in the earlier trial, 8 had been hit by then, and 1 of those named Malachite. One trial proves little.

Not built: merging a miscount of prevotes with the same one of precommits, or letting the fewest conditions lead whatever the form's
isolation. Either can put two bugs under one finding.

With the unpatched release in the campaign, the replay stops at the violation's step, and changed functions come first.

| A function counts as changed if | Patched function in the first three, of 37 forms |
|---|---|
| Its number of probe sites differs | 23 |
| Its instructions differ | 27 |

Leaving out functions that also have an unchanged inlined copy made the ranking worse.
