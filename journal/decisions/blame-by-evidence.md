# Blame follows evidence, and a majority names nobody

Date: 2027-01-10

## Problem

A model tester replayed the demo's bundles at 7df98ba with only some builds fixed. Six of 51 reports named a correct client, five of
them beside a broken rule of the faulty one. With bugs only in c and go, five blocking items named rust. Each kind of item had its own
rule: deviations and value differences took the minority, stalls the minority or the build whose replacement ended them, and findings
a mixture of rule, model and minority. On Raft, a report said that nothing told go from rust, although go stalled alone and rust did not.

## Options

| Option | Result |
|---|---|
| Keep the majority, and overrule it where a rule is broken | It corrects five of the six reports. A shared bug that breaks no rule, such as a wrong size limit, still names the correct client. |
| Trust an exact intervention | It is symmetric. Inverting rust's correct check of a catch-up made rust act like the others, with `high` confidence. |
| Drop a deviation whose other side breaks a rule, since the violation has a report | Fewer reports, but a second bug in that step would have no item. Not built. |
| One ranked list of evidence, and otherwise all suspects | Chosen. |

`model/blame.py` has the ranking, `triage/faults.py` the faults that one run proves, and two small modules apply them to reports and findings.
The minority still says where to look: it stays in a report's key and message, and in a finding's signature, so no stored id changes.
`compare_causes` lets an undecided cause match one that names a subset of its builds, so that a recurring bug keeps its earlier finding.

## What the evidence must be tied to

- Any fault of a build in the run would be sound, but would name the wrong one of two faulty builds. A deviation therefore counts only
  faults on its node and at its height. A run lists one violation for each client and rule, so the monitor runs again for that height.
- A stall counts a fault only if the cluster finishes without the faulty builds.
- My first version named a build that stalled alone, and kept the mixed scenario. On the demo's report-d1fffd4c7db4d23c that named c for
  a scenario that still stalls with c fixed. Such a report now has the cluster of that build as its scenario.
- Minimization can move a report to another client's bug, as with report-884cb57032e435bd. Each reduction must now keep its culprit.
- With comparable outputs, a stall that the protocol allows names nobody, since the build that finishes can be the wrong one.

## Rechecks

A recheck kept the old names, so a fixed release stayed named beside the previous one. It now assigns blame on its hit. Naming only the builds
in that hit would drop a faulty release without a node there, so each other earlier culprit replaces the one that was found, with up to four seeds.

## Cost

A confirmed deviation takes up to one more run for each build. More items are undecided, and every suspect's limited readers see those.

## Results

`python -m benchmarks.blame` runs 20 campaigns of 30 s on two executors. Each has two to four random bugs in at most two clients, and every second one
also a bug that those two share.

| Commit | Campaigns | CPU seconds | Findings and blocking reports | Blame the correct client | Undecided |
|---|---|---|---|---|---|
| 7df98ba | The first 10 | 920 | 66 | 3 | Not stored |
| c3dddbee | All 20 | 2,053 | 158 | 0 | 15, all reports |
| 6793849b | The first 10 | 1,014 | 61 | 0 | 3, all reports |
| 6793849b | All 20 | 2,106 | 167 | 0 | 17, all reports |

Of the last run's 52 findings, a broken rule decided 27 and the reference model 25. The benchmark does not check which of two faulty clients an item names.
Five of the demo's six reports, run again, name only builds that break a rule in their runs, or that stall alone. The sixth does so in its original form; the stored
minimized form gave no report in a fresh run, before or after this change.

## Tests

`tests/triage/test_blame.py`, `tests/triage/test_blame_model.py`, `tests/simulator/test_finding_blame.py`, `tests/simulator/test_shared_bugs.py` and
`test_stall_that_needs_both_builds_names_the_one_that_stalls_alone` in `tests/raft/test_removed_leader.py`.

These older assertions changed:

| Test | Before | Now |
|---|---|---|
| Deviations of scripted clients in `test_masked_evidence.py`, and of `parent-unchecked` in `test_reports.py` and `test_broken_builds.py` | The minority is named. | The report blocks, lists every build, and has the minority as its subject. |
| The lag of a build that also fails, in `test_masked_evidence.py` | That build | Every build, because a cluster of it fails before it lags |
| Stalls of one of two, or two of three builds, in `test_stall_reasons.py` and `test_stall_blame.py` | Every build | The builds that stall alone |
