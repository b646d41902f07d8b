# One mechanism for each job

Date: 2027-01-09

## Two comparisons of builds

Shadows give a `Deviation` to the search, to a cause's behavior and to `explain`. Replays of input traces give a
`Difference` to the search for interventions. `experiments/comparisons.py` runs each on the other's job. Times are CPU
time, the fastest of three calls, from one run on a busy machine.

| Job | Shadows | Replays |
|---|---|---|
| One node of a witness, as a trial of an intervention needs (10 seeded bugs) | 1.4 to 5.4 ms | 0.01 to 0.20 ms |
| All nodes of 60 scenarios with 16 nodes, on correct builds | 1,901 ms, no false alarm | 1,761 ms, no false alarm |

Interventions need replays: a trial is at least 16 times cheaper. The guess that replays would be too slow or too noisy
for the search was wrong. Shadows stay because `TraceReplayer` takes only WebAssembly builds, and because each shadow
restarts from its own disk. What the search would lose without them is not measured.

For 9 of the 10 bugs, the first `Difference` and the deviation that `explain` shows were on the same node. For
`quorum-two-f-plus-one` they were on two nodes of the faulty client.

## Other jobs

| Job | State |
|---|---|
| Run a node | The kernel, `TraceReplayer`, and `NodeVariation`, which rewrites messages in Python. Only the kernel decides timer order and crash points. |
| Minimize | `triage/minimize/` for scenarios, and `Lifter.prune_best` for scripts before their export |
| Group hits | `compare_causes`. A waiver adds a stricter test, because its error gives `clean`. |
| Migrate | `files/migrations.py` for documents, and `coordinator/migrations.py` for [what needs the state](file-formats.md) |
| Hedge requests | One with threads for commands, and one with asyncio for servers |
| Dictionary, daemon interface, budget of the stages | One each |

A search for repeated syntax trees, unused definitions and unused parameters in `src/` led to the removal of 86 lines.

## Disabled mechanisms

142 functions of the search, triage and gate were made to return a neutral value, one at a time, to see whether a test
fails. The function's result was replaced by an empty one, by its argument, or by one truth value. The opposite truth value
was not tried, nor were functions outside this list.

| Choice of tests | Functions | An existing test failed | Got a new test | No longer exists | Undecided |
|---|---|---|---|---|---|
| About 20 seconds of the cheapest callers | 142 | 82 | 15 | 0 | 45 |
| The test of the function's purpose, found by reading | 45 | 19 | 25 | 1 | 0 |

Choosing the cheapest callers was a mistake: the test of a mechanism is often a slow one. It was faster to log in which tests
of `tests/triage` a function returned anything but its neutral value, because only those can fail. No function was without
effect. `tests/gate` was not run in the second pass, so some of the 25 may have had a slow test there.

| New tests in `tests/` | Functions |
|---|---|
| `triage/test_fix_verification.py` | `_list_halts`, `_has_only_unrelated_divergences`, `is_disputed`, `list_replaced_clients` |
| `triage/test_reports.py` | `start_submitted_scenario`, `_mark_variants`, `_move_crashes_between_steps`, `_remove_unreached_rules`, `_vary_timing`, `list_stall_references`, `_list_earliest_differences` |
| `triage/test_isolation.py` | `_find_covering_rule`, `has_isolated_form`, `_locate_violation`, `_can_be_form_of`, `_match_features` |
| `triage/test_attribution.py` | `_find_joining_clients`, `_is_causal`, `is_faulty_client` |
| `triage/test_locations.py` | `promote_ambiguous_hits`, `_can_explain` |
| `triage/test_identity.py` | `_match_foreign_cause` |
| `triage/test_causes.py` | `_is_synchronized` |
| `simulator/test_shadow_values.py` | `_has_decided` |
| `cluster/test_blocking_reports.py` | `_list_exact_switches` |

Seven of these tests show that the function works, but not that real builds need it: they use stubs or edited evidence, or
call the function directly. They are those of `_vary_timing`, `list_stall_references`, `_find_covering_rule`,
`has_isolated_form`, `_can_be_form_of`, `is_faulty_client` and `_can_explain`. For `_vary_timing`, 12 variants of a stall of the
protocol on correct builds got the same attribution without it.

A neutral value can also hang a test. A stage that returns at once spends no work, so a loop over a work budget never ends.
The neutral `explore_cluster` therefore had to run its scripts and discard them.

One test found a fault. The cause in a recheck kept the `hit_classes` of its old builds, so `_match_foreign_cause` never ran
there. A remaining bug that finalized other values than the recorded ones gave `inconclusive` and a new candidate, and not
`reproduces`. `_bind_cause` now clears them.

## One hit through the architecture page

A model that wrote none of `src/` followed one hit with `docs/architecture.md`. Every path existed. The diagram had hits come
from the observers, and the page did not name the code that assigns a finding's id, runs its replays, schedules rechecks or reads
a majority. It is corrected. These steps still have a second way:

| Step | Ways |
|---|---|
| Run a scenario | Whole runs, and the sessions of scripts |
| Make a hit | A stage's `add_run`, the sink, and a recheck's match of the recorded values |
| Test for a duplicate | `match_hit`; `analyze_hit`, with its own conditions; `_match_foreign_cause` for causes of other builds |
| Sample duplicates | `SampleThinner` in a worker, and `HitSampler` in a coordinator |
| Find a cause | `white_box.py` and `black_box.py` |
| Compare causes | `compare_causes` is the base, but `can_share_id`, `can_represent`, `link_reports` and `_can_share_waiver` each add rules |
