# One test of a fix, which needs strong evidence

Date: 2027-01-10

It supersedes the earlier entry of this name, and the entries on single counterexamples that followed it.

## Problem

The old test decided every case. Each counterexample added a heuristic, until there were two verifiers and 3,362 lines. On 203 checks recorded
from the tests, it passed 10 of 116 kept bugs and held 15 of 87 true fixes, at every release. `make demo` failed in 2 of 7 runs. `replay --builds` printed
`Fixed` for a report that the gate held. Lineage came from the similarity of files, which gave a wrong `fixed` when the correct daemon was dropped.

No finite test tells every moved bug from a fixed one. So the test now gives `fixed` only on strong evidence, and an admin decides the rest once.

## Options

A prototype measured these policies on the same checks, and on 146 realistic ones: the demo's items, and 43 seeded bugs kept or fixed.

| Policy | Kept bugs passed (116) | True fixes held (87) | Realistic fixes held (103) |
|---|---|---|---|
| The old test | 10 | 15 | 2 |
| Replay alone | 91 | 0 | 0 |
| Replay, and a search calibrated on the old builds | 65 | 2 | 0 |
| Also shadows and substitution, with any 10 old hits as evidence | 18 | 22 | 0 |
| Also only shadows, 20 of 20 timings or masked hits as evidence | 2 | 43 | 1 |

Calibration fails because it measures a frequent bug with the same symptom. Keeping the old builds in every test held 24 of the demo's 60 items, because
those builds have other bugs. The last row is the design (docs/fixing.md).

## Changes from the prototype

- **Keys instead of flags.** A result lists a key for each form and culprit file, and one for each observation against a fix. A fix or closure accepts
  those keys. A new form, another culprit or a returning file then reopens the item without any further rule.
- **Later releases also get step 3.** One run with shadows is cheap, and it finds a closed bug that returns behind another pause.
- **Shadows compare by step.** A finalization that is early within one millisecond had no evidence otherwise (18 of 20 timings).
- **Faults last 1 to 7 ms longer in each timing trial,** and shadows compare timeouts. The prototype passed the bug of one exact timer lateness.
- **Daemons: the same events.** A daemon that has every log event and file operation of the old run in the same millisecond, and then gives the right value,
  was in the old state. This is the only evidence for the fix of the snapshot race in raftkv, which shows in 0 of 20 other timings.
  Events must match only until the second value appears: after it, the faulty node's heights differ. Torn writes are excluded, since no event has their bytes.
- **16 of 20 timings suffice, or 10 with a broken rule.** With 20 of 20, the true fixes of a third-party plug-in's fork (18) and of raft-rs 0.4.2 (3 forks,
  but 13 broken rules) were held. The frequent bugs that hide a rare one in the tests reach at most 7.
- **In the search, only the item's own symptom holds it.** At first any report of a similar kind did, so one waived report would have cost a closure for each fix.
- **After a problem, the remaining bindings still run,** but only to look for a finding's recorded values. A renamed and rebuilt client can diverge
  in another role first, which gave `inconclusive` instead of `reproduces`.
- **Variants postpone all rules by heights or by a round.** They also change the numbers of transactions. See the results.

### What failed: finding the faulty step

The demo's old builds have seven bugs, so a report can name the wrong build, and two builds can make the same faulty output for different reasons.

| Faulty step | Demo items held (46) |
|---|---|
| Where the culprit differs from all others; a tie must not adopt the minority's behavior | 6 |
| Where the culprit differs from any other, at the item's height | 4 |
| Also an earlier difference, if the old builds agree without the form's rules | 4 |
| Also a build that only a majority named is a tie, and only successors' timeouts are compared | 0 |

Many reports are consequences of a wrong finalization one or two heights earlier. Accepting any earlier difference would let the fix of an unconditional
one, such as another timestamp, stand for a later rare bug. Minimization keeps only the rules that an item needs, so a difference that needs them leads to the item.

## Results

`python -m benchmarks.releases` gives each seeded bug five releases: the fix, the fix with edits that change all timing, a later release, the edits alone,
and a revert after the fix was accepted. Nine bugs also get partial fixes. The table has one seed. WebAssembly ran at 046857b8, raftkv soon after
89becf25, and the clusters at b2fbb964.

| Builds | Pairs | Kept bugs that are `fixed` | True fixes without a closure | Second decisions | Most CPU seconds |
|---|---|---|---|---|---|
| WebAssembly, 43 bugs | 225 | 1 of 96 | 83 of 86 | 0 of 43 | 24 |
| raftkv, 4 bugs | 22 | 0 of 10 | 3 of 8 | 0 of 4 | 69 |
| WebAssembly through a cluster, 2 bugs | 8 | 0 of 4 | 1 of 2 | 0 of 2 | 241, for the campaign |

The first run passed 5 of 12 partial fixes, and none of the other kept bugs. Shadows confirm that the stored scenario is fixed, so only the search can find
the rest of a bug. Postponing rules found 2 of them, and changing a transaction's numbers 2 more. Those mutations were added for these cases, so
11 of 12 overstates the rate for unseen partial fixes. Postponing by up to 3 rounds instead of 1 did not find the last one.

All 3 fixes of raftkv that passed did so by the same events. With a changed heartbeat none did: their bugs need a particular leader, which other seeds change.

| Real fix | Result | CPU seconds |
|---|---|---|
| raftkv, a snapshot of the live state | `fixed`, by the same events, in 36 s on 4 cores. The old test took 1,758 s on 3, and was inconclusive. | 86 |
| raft-rs 0.4.2 to 0.6.0 | `fixed`, by its broken rule | Not measured |
| etcd 3.5.5 to 3.5.6 | Needs a closure: 0 of 20 timings | 187 |
| etcd 3.5.13 to 3.5.14 | Inconclusive: 0 of 20 timings | 254 |
| NATS 2.10.22 to 2.10.29 | Needs a closure: 0 of 20 timings | 558 |

The minimized forms of etcd and NATS crash a node at one exact event, and a release has other events. The old test was not run on these three.

`make demo` gave `blocked` and then `clean`, without a closure, in all 3 runs after the change to the faulty step. The run before it held 6 reports.

## Limits

- A release that keeps a bug for other inputs passes unless the search finds one. `test_other_constant_is_no_fix_for_a_bug_of_one_amount` stays an expected
  failure: its new amount is the preimage of a hash, which no dictionary has.
  So does `test_partial_fix_for_round_0_of_a_minimal_schedule_is_no_fix`, the benchmark's one miss: no variant has its schedule in a later round.
- A daemon's true fix needs a closure if it removes the file operation that a crash waits for, or if it comes with edits that change timing and the bug
  needs a particular leader. A release with the bug at another height has the same runs.

## Tests that now expect a closure or a declared culprit

Each was a true fix that passed on weak evidence, or an expected failure. `assert_needs_one_closure` checks the reason, that nothing else blocks, and that
the next test adds no key. tests/cluster/test_closures.py checks that accepted keys give `clean`.

| File | Tests | Now |
|---|---|---|
| triage/test_fix_evidence.py | `fix_of_a_bug_of_one_block_beside_a_change_to_every_block`, `fix_of_a_rare_bug_of_random_numbers` (was xfail) | `weak_evidence` |
| triage/test_moved_bugs.py | The true fixes in `..._in_native_builds`, `fix_of_one_form_...`, `rule_monitor_..._script_of_one_seed`; `fix_of_a_stall_of_one_block` (was xfail) | `weak_evidence` |
| triage/test_moved_bugs.py | `fix_of_one_of_the_alternative_suspects[only_the_correct_one_named]` | A declared culprit |
| triage/test_report_doubts.py | `fix_of_a_rare_stall_beside_a_frequent_one` (4 cases), the true fixes in `..._in_a_scenario_with_faults` (3) and `..._of_its_assertion`, `rare_bug_..._beside_a_release_that_leaves_the_old_run` (was xfail) | `weak_evidence` |
| triage/test_report_doubts.py | `report_that_another_simulator_version_no_longer_shows`, also for the current version | `unreproduced` |
| triage/test_report_doubts.py | `undoing_a_format_change_fixes_a_downgrade`, `..._into_a_rebuild[False]` (was xfail), `fix_of_one_of_two_clients_that_avoided_a_stall` (was xfail) | A declared order or culprit |
| triage/test_report_doubts.py | The true fixes in `upgrade_from_the_skipped_release_...` | Only no `substitution` reason |
| triage/test_fix_verification.py | `bug_of_two_clients_is_fixed_once_both_are_named_...` | `unchanged_culprit` while it names the correct build |
| triage/test_reports.py, formats/test_recorded_inputs.py | `revert_to_the_other_suspect` (was xfail), `other_builds_get_the_recorded_transactions` | A declared culprit |
| gate/test_name_independence.py | The true fix in `verdict_depends_only_on_the_files`; the kept bugs declare nothing | A declared `client` |
| daemons/test_daemon_fixes.py | The true fixes in `faulty_write_at_another_height` and `fix_of_a_frequent_bug_...` (2) | `missed_rules`, `substitution` |
| native/test_moved_reports.py | Every true fix that removes the trigger's file operation (3 were xfail) | `missed_rules` |
| native/test_moved_reports.py | Every true fix of a failure that only `log.failure` showed (1 was xfail) | `log_failure` |
| gate/test_broken_builds.py | `rare_report_follows_its_build_until_it_is_fixed`, where no build succeeds `c-previous` | One closure, then `clean` |
| daemons/test_daemon_fixes.py | `release_after_the_fix_of_one_of_two_disagreeing_builds` (was xfail) | `fixed` by the keys of the first fix |
| raft/, third_party/ | The true fix in `test_rare_bug.py`, `stored_contradiction_after_a_fork`, `fix_of_a_fork_of_one_timing` (was xfail) | `weak_evidence` |

Tests of kept bugs still assert that the result is not `fixed`. Where they matched an English reason, they now match a code or only the status.
`timing_shift_is_no_fix_without_comparable_outputs` also accepts the blocking report of the broken rule, which now comes first.

The "correct" release of `new_write_does_not_replace_a_trigger_whose_path_every_height_uses` now reads `reproduces`. It creates its file before writing it,
and the search moves the crash between the two.

These tested only deleted code, and went with it: `vote_that_was_only_early_is_not_repeated_by_a_later_one`, `variants_keep_their_times_after_enough_similar_hits`,
and the assertions on `has_untested_upgrade` in search/test_upgrades.py. Step 4 now covers missing upgrades, in test_report_doubts.py.
`changed_source_of_an_upgrade_is_no_fix` is stricter: the old source always stays, unless it is the declared culprit.

The [independent check](../checks/tester-fixes.md) added these to the list:

- `previous_release_hides_no_doubt_on_the_new_build` had lost its assertion on the new build, and `search_around_a_report_needs_a_successor_that_does_not_show_it`
  its case with such a successor. Both kept a bug out, and [the behavior had gone with them](../bugs/kept-bugs-that-passed-the-new-test.md).
  The first is restored in triage/test_kept_bugs.py, and the other successors get the whole test again, with its search.
- `self_contradiction_gets_the_comparison_of_timings` patched a limit, and now uses a release that keeps the bug.
- `doubt_is_kept_whatever_else_blocks` and `failure_is_a_doubt_only_if_it_remains_and_no_rerun_shows_it` now expect `reproduces`, which is stricter.
- A rerun has no search, so `rerun_counts_a_rejected_scenario_and_runs_the_others` lost its case with a budget. The tests of submitted reruns pass `is_submitted`.
