"""The single-node and lifting stages: silence on correct builds, exact exports, reports and forks."""

from pathlib import Path
from random import Random

import pytest
from msgspec import structs

from forkhunt.fuzzer.corpus import Corpus
from forkhunt.fuzzer.limit_growth import compute_max_loop_work, list_limit_scales
from forkhunt.fuzzer.scripts.counter_solver import Solution
from forkhunt.fuzzer.scripts.execution import Placement, ScriptExecutor
from forkhunt.fuzzer.scripts.exploration import Explorer
from forkhunt.fuzzer.scripts.lifting import Lifter, is_fork_of, score_execution
from forkhunt.fuzzer.scripts.reproducers import Reproducer, ReproducerStore, SymptomGroup
from forkhunt.fuzzer.scripts.sampling import ItemSampler, list_paths
from forkhunt.fuzzer.scripts.search import ScriptSearch
from forkhunt.fuzzer.scripts.symptoms import ScriptSymptom
from forkhunt.model import abi
from forkhunt.model.dictionary import DictionaryRandom
from forkhunt.model.scenario import Submit
from forkhunt.model.scenario_codec import decode_scenario, encode_scenario
from forkhunt.model.scripts import LOOP, Item, Script
from forkhunt.observers.constants import load_dictionary
from forkhunt.protocols.bft.scripts.grammar import Lag, RoundEnd, Share
from forkhunt.protocols.bft.scripts.lock_histories import generate_lock_history
from forkhunt.protocols.nerova.scripts.recurrences import generate_recurrence
from forkhunt.runtimes.work_clock import WORK_PER_SECOND, WorkBudget, charge_work
from forkhunt.simulator.memory import read_payload
from forkhunt.simulator.publication import listen_to_runs
from forkhunt.simulator.simulator import create_simulator
from forkhunt.simulator.state import NONE
from forkhunt.triage.detection.reports import is_report_reproduced
from forkhunt.triage.unit_result import UnitResultBuilder, observe_task

pytestmark = pytest.mark.slow


TESTS = Path(__file__).parents[1]
BUG_SETS = TESTS.parent / "benchmarks/bug_sets"
DISK_VARIANTS = ["batched-writes", "deferred-snapshots", "extra-snapshot", "extra-syncs", "split-writes"]
PLACEMENT = Placement("go", "rust", "c")
WORK_LIMIT = 10 * WORK_PER_SECOND


def item(kind, *children, **fields):
    return Item(kind, fields, children)


LOCK_VIOLATION = item("proposal"), item("votes"), item("next_round"), item("proposal", slot=2)


class Search(ScriptSearch):
    def __init__(self, simulator, entries=(), repaired=None, seed=1, constants=()):
        self.simulator, self.builder = simulator, UnitResultBuilder(simulator, ())
        self.corpus, self.executor = (
            Corpus(simulator, entries),
            ScriptExecutor(simulator.copy_with_runtimes(repaired or {})),
        )
        super().__init__(
            DictionaryRandom(seed, constants), self.builder, self.executor.simulator, self.corpus
        )

    def run_until(self, stage, is_done, seconds):
        budget = WorkBudget(seconds * WORK_PER_SECOND)
        while not is_done() and not budget.is_spent:
            stage()
        return is_done()

    def add_script(self, *operations, is_within_budget=False, **setup):
        script = Script(item("setup", **setup), operations, is_within_budget)
        self.add_executions([self.executor.run_script(script, PLACEMENT, WORK_LIMIT)])

    def find_fork(self, seconds=60):
        assert self.run_until(self.seek_fork, lambda: self.builder.new_hits, seconds)
        return self.builder.new_hits[0]

    def list_states(self):
        return [state for states in self.store.groups.values() for state in states.values()]


@pytest.fixture
def load_bugs(build_clients, load_engine):
    def load_simulator(*bugs, patches=(), **options):
        return load_engine(build_clients(bugs, patches=list(patches), **options)).simulator

    return load_simulator


def generate_scripts(protocol, count, *, is_within_budget):
    sampler = ItemSampler(Random(1), protocol.script_grammar)
    for _ in range(count):
        sampler.reset_swarm(0.5)
        script = Script(
            protocol.generate_setup(sampler, is_within_budget=is_within_budget), (), is_within_budget
        )
        yield structs.replace(script, operations=tuple(protocol.generate_operations(sampler, script)))


def compute_stake_share(scenario, client):
    stakes = (stake for stake, name in zip(scenario.stakes, scenario.clients, strict=True) if name == client)
    return sum(stakes) / sum(scenario.stakes)


def list_outputs(run, end_ms):
    """Return the (node, time, payload) of the honest nodes' sends and finalizations."""
    records = run.memory.get_records()
    is_output = (records["kind"] == abi.FINALIZE) | (records["kind"] == abi.SEND) & (
        records["input_type"] != NONE
    )
    honest = set(range(len(run.scenario.clients))) - run.faulty_nodes
    records = records[is_output & (records["time"] < end_ms)]
    return {
        (int(row["node"]), int(row["time"]), read_payload(row)) for row in records if row["node"] in honest
    }


@pytest.mark.parametrize("name", [None, *DISK_VARIANTS])
def test_conforming_builds_give_no_report(load_bugs, name):
    search = Search(load_bugs(patches=[TESTS / f"triage/patches/{name}.patch"] if name else []))
    for stage in (search.explore_node, search.seek_fork):
        search.run_until(stage, lambda: False, 1)
    assert search.builder.counts["script_count"] > 50
    assert (search.builder.sink.reports, search.builder.new_hits) == ([], [])
    assert name or not search.store.groups


@pytest.mark.parametrize("is_within_budget", [False, True])
def test_exported_scenario_repeats_the_execution(clean_simulator, is_within_budget):
    protocol, executor, output_count = clean_simulator.protocol, ScriptExecutor(clean_simulator), 0
    for script in generate_scripts(protocol, 60, is_within_budget=is_within_budget):
        execution = executor.run_script(script, PLACEMENT, WORK_LIMIT)
        end_ms = execution.session.time_ms
        expected = list_outputs(execution.session.run, end_ms)
        scenario = decode_scenario(encode_scenario(execution.export_scenario()), protocol)

        def compare_outputs(run, result, expected=expected, end_ms=end_ms):
            # The simulator drops a message with a forged signature, and outputs would then be missing.
            assert list_outputs(run, end_ms) == expected
            return result

        assert not clean_simulator.run(scenario, observers=[compare_outputs]).divergences
        weights = protocol.get_initial_weights(scenario)
        byzantine_weight = sum(weights[node] for node in scenario.byzantine)
        assert not is_within_budget or byzantine_weight <= protocol.get_fault_limit(sum(weights))
        output_count += len(expected)
    assert output_count > 500


@pytest.mark.parametrize("is_within_budget", [False, True])
def test_checkpoint_continues_as_the_whole_script(clean_simulator, is_within_budget):
    executor = ScriptExecutor(clean_simulator)
    for script in generate_scripts(clean_simulator.protocol, 30, is_within_budget=is_within_budget):
        expected = executor.run_script(script, PLACEMENT, WORK_LIMIT).export_scenario()
        prefix = structs.replace(script, operations=script.operations[: len(script.operations) // 2])
        base = executor.run_script(prefix, PLACEMENT, WORK_LIMIT, saves_checkpoint=True)
        assert base.restore_session
        for _ in range(2):
            assert executor.run_script(script, PLACEMENT, WORK_LIMIT, base=base).export_scenario() == expected


@pytest.mark.parametrize(("bug", "client"), [("lock-round-zero", "go"), ("held-out-02", "rust")])
def test_single_node_reproducer_gives_a_report_and_a_fork(load_bugs, clean_simulator, bug, client):
    search = Search(simulator := load_bugs(bug))
    assert search.run_until(search.explore_node, lambda: search.builder.sink.reports, 30)
    report = search.builder.sink.reports[0].report
    assert (report.client, report.is_blocking) == (client, True)
    reported = decode_scenario(report.scenario, simulator.protocol)
    assert is_report_reproduced(simulator, reported, report)
    assert not is_report_reproduced(clean_simulator, reported, report)

    assert not clean_simulator.run(search.find_fork().scenario).divergences
    assert search.builder.create_statistics().scenario_count == 0


@pytest.mark.parametrize("seed", range(4))
def test_lifted_fork_needs_little_stake(load_bugs, seed):
    search = Search(load_bugs("lock-round-zero"), seed=seed)
    search.add_script(*LOCK_VIOLATION)
    (state,) = search.list_states()
    assert search.run_until(lambda: search.lift_reproducer(state), lambda: search.builder.new_hits, 5)
    assert compute_stake_share(search.builder.new_hits[0].scenario, "go") == 0.01


def test_search_finds_a_fork_that_needs_new_stakes_and_a_lagging_node(load_bugs, clean_simulator):
    hit = Search(load_bugs(patches=[BUG_SETS / "a/catch-up-batch-keeps-validator-set/bug.patch"])).find_fork()
    assert not clean_simulator.run(hit.scenario).divergences


SILENT_ROUND = item("next_round", lag=Lag.ALL_HEIGHTS)
MIXED_COMMIT = item("commit", item("entries", wildcards=2), slot=1, share=Share.ALL)
FORKING_SCRIPTS = {
    "precommit-for-abandoned-round": (
        item("proposal"),
        item("next_round", round_end=RoundEnd.ONE_LOCK),
        item("proposal", slot=2),
        item("votes", round=-1),
    ),
    "precommits-summed-across-rounds": (
        *(item("cast", node=1, step=1, voters=1), SILENT_ROUND),
        *(item("cast", node=2, slot=2, is_quorum=1, voters=1), SILENT_ROUND),
        *(item("cast", step=1, slot=1), item("catch_up", MIXED_COMMIT)),
    ),
    "recovered-log-not-synced": (
        *(item("crash", output=4, disk=3), item("proposal")),
        *(item("timer", is_all=1), item("crash"), item("proposal", slot=2)),
    ),
}


@pytest.mark.parametrize("bug", FORKING_SCRIPTS)
def test_completion_turns_a_violation_into_a_fork(load_bugs, clean_simulator, bug):
    executor = ScriptExecutor(simulator := load_bugs(patches=[BUG_SETS / "a" / bug / "bug.patch"]))
    script = Script(item("setup", layout=1), FORKING_SCRIPTS[bug], is_within_budget=True)
    placement = executor.run_script(script, Placement("go", "go", "go"), WORK_LIMIT).observations[0].placement
    execution = executor.run_script(script, placement, WORK_LIMIT)
    assert execution.result.violations
    assert not execution.result.divergences
    scenario = executor.run_script(script, placement, WORK_LIMIT, completes_fork=True).export_scenario()
    assert simulator.run(scenario).divergences
    assert not clean_simulator.run(scenario).divergences


def test_state_that_differs_is_lifted_but_not_reported(load_bugs):
    search = Search(load_bugs("lock-lost-on-restart"))
    search.add_script(item("proposal"), item("votes"), item("crash"))
    (state,) = search.list_states()
    assert (state.group.symptom.kind, search.builder.sink.reports) == ("state", [])
    assert search.run_until(lambda: search.lift_reproducer(state), lambda: search.builder.new_hits, 5)


def test_rule_monitor_is_the_oracle_of_builds_without_shadows(load_bugs):
    patch = BUG_SETS / "tendermint/cometbft-pol-block/bug.patch"
    hit = Search(load_bugs(patches=[patch], protocol="tendermint")).find_fork()
    violation = hit.result.list_violations(hit.divergence.height)[0]
    assert (violation.client, violation.rule) == ("cometbft", "lock")


def test_violation_beyond_the_fault_budget_is_reported_and_lifted(load_bugs):
    simulator = load_bugs("lock-round-zero")
    search = Search(create_simulator(simulator.protocol, {"go": simulator.builds["go"]}))
    execution = search.executor.run_script(
        Script(item("setup"), LOCK_VIOLATION), Placement("go", "go", "go"), WORK_LIMIT
    )
    search.add_executions([execution])
    (state,) = search.list_states()
    kinds = [report.kind for report, _ in search.builder.sink.reports]
    assert (state.group.symptom.kind, kinds) == ("violation", ["violation"])
    assert search.run_until(lambda: search.lift_reproducer(state), lambda: search.builder.new_hits, 5)


def test_violation_beyond_the_fault_budget_is_stored_without_shadows_or_lifting(load_bugs):
    simulator = load_bugs("lock-round-zero")
    search = Search(create_simulator(simulator.protocol, {"go": simulator.builds["go"]}))
    script = Script(item("setup"), LOCK_VIOLATION)
    search.add_executions([search.executor.run_script(script, Placement("go", "go", "go"), WORK_LIMIT)])
    search.builder.sink.finish()
    assert search.builder.sink.reports or search.builder.sink.list_kept_scenarios()


def test_failure_beyond_the_fault_budget_is_stored_without_shadows(load_bugs):
    simulator = load_bugs(patches=[TESTS / "triage/patches/trap-at-height-2.patch"])
    search = Search(create_simulator(simulator.protocol, {"c": simulator.builds["c"]}))
    script = Script(item("setup"), (item("decide"), item("decide")))
    execution = search.executor.run_script(script, Placement("c", "c", "c"), WORK_LIMIT)
    if not execution.result.failures:
        pytest.fail("the script does not reach the trap")
    with listen_to_runs(search.builder.sink.add_observation):
        search.add_executions([execution])
        search.builder.sink.finish()
    assert [report.kind for report, _ in search.builder.sink.reports] == ["client_failure"]


def test_exploration_passes_on_a_failure_beyond_the_fault_budget(load_bugs):
    simulator = load_bugs(patches=[TESTS / "triage/patches/trap-at-height-2.patch"])
    search = Search(create_simulator(simulator.protocol, {"c": simulator.builds["c"]}))
    assert search.run_until(search.explore_node, lambda: search.builder.sink._scripts, 5)


def test_score_prefers_the_fault_budget_and_then_fewer_votes(load_bugs):
    executor, scores = ScriptExecutor(load_bugs("lock-round-zero")), []
    second_quorum = (*LOCK_VIOLATION, item("cast", is_quorum=1, voters=2))
    for operations, is_within_budget in (
        (LOCK_VIOLATION, False),
        (second_quorum, True),
        (LOCK_VIOLATION, True),
    ):
        script = Script(item("setup", layout=1), operations, is_within_budget)
        execution = executor.run_script(script, PLACEMENT, WORK_LIMIT)
        scores.append(score_execution(execution, execution.observations[0].symptom).score)
    assert 0 < scores[0] < scores[1] < scores[2]


def test_stake_change_takes_effect_while_the_target_node_lags(clean_simulator):
    decisions = item("decide", node=1, moves_stake=1), item("decide", node=1)
    early_votes = item("votes", lag=Lag.ONE_HEIGHT, share=Share.COALITION)
    script = Script(item("setup", layout=1, height=3, genesis_seed=5), (*decisions, early_votes), True)
    executor = ScriptExecutor(clean_simulator)
    execution, roles = executor.run_script(script, PLACEMENT, WORK_LIMIT), executor.get_roles(script)
    assert [execution.result.finalized_heights[roles.validators[index]] for index in (0, 2)] == [1, 2]
    scenario = execution.session.interpreter.create_workload_scenario()
    weights = clean_simulator.protocol.predict_weights(scenario, 3)
    assert [100 * weights[node] // sum(weights) for node in roles.validators] == [1, 33, 33, 33, 0]
    assert tuple(weights) != scenario.stakes


def test_ledger_difference_becomes_a_workload(load_bugs):
    search = Search(load_bugs("expiry-signed"))
    transactions = item("transaction", count=5), item("transaction", expiry=1 << 63, fee=3)
    search.add_script(item("next_round"), item("decide"), item("decide", item("block", *transactions)))
    assert [type(rule) for rule in search.builder.new_hits[0].scenario.rules] == [Submit]


def test_every_script_with_another_value_is_stored_without_a_follow_up(load_bugs):
    executor = ScriptExecutor(simulator := load_bugs("expiry-signed"))
    with observe_task(simulator, has_stored_hit=True) as builder:
        scenarios = set()
        for fee in (3, 4):
            block = item("block", item("transaction", expiry=1 << 63, fee=fee))
            script = Script(item("setup"), (item("decide", block),))
            scenarios.add(executor.run_script(script, PLACEMENT, WORK_LIMIT).export_scenario())
    assert len(scenarios.intersection(builder.sink.list_kept_scenarios())) == 2


def test_compared_constant_is_found_and_becomes_a_workload(load_bugs):
    simulator = load_bugs(patches=[TESTS / "gate/inputs/go-7352.patch"])
    search = Search(simulator, constants=load_dictionary(simulator))
    assert search.run_until(search.explore_node, lambda: search.builder.new_hits, 40)
    (rule,) = search.builder.new_hits[0].scenario.rules
    assert 7352 in [step.amount for step in rule.transaction.steps]


def test_ledger_difference_that_no_workload_shows_diverges(load_bugs):
    search = Search(load_bugs(patches=[TESTS / "search/patches/round-total-4096.patch"]))
    search.add_script(item(LOOP, *[item("next_round")] * 16, item("decide"), count=260))
    assert [side.clients for side in search.builder.new_hits[0].divergence.sides].count(("c",)) == 1


def test_lift_stage_gets_more_until_a_wrong_vote_forks_or_many_attempts_fail(load_bugs):
    search = Search(load_bugs("lock-round-zero"))
    assert search.compute_lift_factor() == 1
    search.add_script(*LOCK_VIOLATION)
    assert search.compute_lift_factor() == 8
    states = search.list_states()
    for state in states * 64:
        search.store.add_attempt(state, "open")
    assert 1 < search.compute_lift_factor() < 3
    for state in states:
        search.store.add_attempt(state, "forked")
    assert search.compute_lift_factor() == 1


def test_solver_runs_the_loop_count_at_which_a_comparison_flips(load_bugs):
    simulator = load_bugs(patches=[TESTS / "search/patches/round-total-4096.patch"])
    first = Search(simulator)
    first.counter_solver.solve_loop(item("setup"), (*[item("next_round")] * 16, item("decide")))
    # A later unit gets the solutions from the corpus.
    second = Search(simulator, first.corpus.new_entries)
    solutions = second.counter_solver.solutions
    assert solutions == first.counter_solver.solutions
    [solution, *_] = (
        item for item in solutions.values() if item.script.operations[0].fields["count"] in (256, 258)
    )
    assert solution.comparison[0] == "c"
    second.add_executions(second.counter_solver.run_solution(solution))
    assert [side.clients for side in second.builder.new_hits[0].divergence.sides].count(("c",)) == 1
    third = Search(simulator, first.corpus.new_entries + second.corpus.new_entries)
    assert solution.comparison not in third.counter_solver.solutions


def test_loop_that_would_outlast_its_campaign_stays_pending(clean_simulator, monkeypatch):
    solver = Search(clean_simulator).counter_solver
    solution = Solution(("c", 0), 0, 10 * WORK_PER_SECOND, Script(item("setup"), ()))
    solver.solutions = {solution.comparison: solution}
    monkeypatch.setattr(solver, "_sample_loop", lambda: charge_work(solution.work))
    monkeypatch.setattr(solver, "run_solution", lambda solution: [solution])
    limits = [compute_max_loop_work(work) for work in (0, 20 * WORK_PER_SECOND, 40 * WORK_PER_SECOND, None)]
    assert [solver.explore_counters(limit) for limit in limits] == [[], [], [solution], [solution]]
    scales = [list_limit_scales(4800 * WORK_PER_SECOND, limit) for limit in limits]
    assert scales == [[], [2, 4], [2, 4, 8], [2, 4, 8]]


def test_solver_finds_no_symptom_in_correct_builds(clean_simulator):
    search = Search(clean_simulator)
    assert not search.run_until(search.explore_counters, search.list_states, 3)
    assert Search(clean_simulator, search.corpus.new_entries).counter_solver._run_counts
    assert not search.builder.sink.reports


@pytest.mark.parametrize(("earlier_seconds", "expected"), [(299, 1100), (300, 2200), (4800, 8800)])
def test_longest_loop_grows_with_the_work_of_the_campaign(clean_simulator, earlier_seconds, expected):
    sampler = ItemSampler(Random(1), clean_simulator.protocol.script_grammar)
    scales = list_limit_scales(earlier_seconds * WORK_PER_SECOND)
    explorer, script = Explorer(ScriptExecutor(clean_simulator), sampler, scales), Script(item("setup"), ())
    loops = (explorer._generate_loop(script, PLACEMENT, 100 * WORK_PER_SECOND) for _ in range(20))
    assert max(loop.fields["count"] for loop in loops) == expected


def test_deep_state_is_reached(load_bugs):
    search = Search(load_bugs(patches=[TESTS / "search/patches/late-reward.patch"]))
    assert search.run_until(search.explore_node, lambda: search.builder.new_hits, 30)
    assert search.builder.new_hits[0].divergence.height == 150


def test_trap_of_a_shadow_gives_a_client_failure(load_bugs):
    search = Search(simulator := load_bugs(patches=[TESTS / "gate/inputs/trap-at-height-2.patch"]))
    search.add_script(item(LOOP, item("decide"), count=20))
    (report, _), *_ = search.builder.sink.reports
    assert report.kind == "client_failure"
    assert is_report_reproduced(simulator, decode_scenario(report.scenario, simulator.protocol), report)


def test_other_builds_go_on_after_one_differs(load_bugs):
    search = Search(load_bugs("expiry-signed", "memo-size-cap"))
    blocks = (
        item("block", item("transaction", **fields)) for fields in ({"expiry": 1 << 63}, {"memo_size": 250})
    )
    search.add_script(*(item("decide", block) for block in blocks))
    forked = [state.group.symptom.client for state in search.list_states() if state.outcome != "explained"]
    assert sorted(forked) == ["c", "rust"]


def test_search_goes_on_past_a_known_cause_of_the_same_build(build_clients, load_engine):
    engine = load_engine(build_clients(["expiry-signed", "transaction-trailing-bytes"]))
    frequent = item("decide", item("block", item("transaction", expiry=1 << 63)))
    first = Search(engine.simulator)
    first.add_script(frequent)
    repaired = engine.repairer.repair_builds([engine.analyze(first.builder.hits.candidates[0], ()).cause])

    later = Search(engine.simulator, first.corpus.new_entries, repaired)
    later.add_script(
        frequent, item("decide", item("block", *(item("transaction", fault=n) for n in range(1, 30))))
    )
    (rule,) = later.builder.new_hits[0].scenario.rules
    assert rule.transaction.fault
    later.lift_reproducer(known := later.list_states()[0])
    assert known.outcome == "explained"
    assert engine.repairer.repair_builds(()) is None


def test_group_takes_another_reproducer_only_after_an_attempt(load_bugs):
    search = Search(load_bugs("lock-round-zero"))
    for seed in (1, 2):
        search.add_script(*LOCK_VIOLATION, seed=seed)
    (state,) = search.list_states()
    search.lift_reproducer(state)
    search.add_script(*LOCK_VIOLATION, seed=2)
    assert len(search.store.list_reproducers(state.group)) == 2


def test_reproducers_and_attempts_pass_through_the_corpus_of_an_equal_scope(clean_simulator):
    group = SymptomGroup(ScriptSymptom("c", "vote", "label"), has_loop=False)
    reproducer, better = (
        Reproducer(Script(item("setup"), (item("crash"),) * count), PLACEMENT, 1, 100, 1.0)
        for count in (2, 1)
    )
    store = ReproducerStore(corpus := Corpus(clean_simulator), "scope")
    state = store.add_reproducer(group, reproducer)
    store.add_attempt(state, "open", better)
    store.add_attempt(state, "forked")
    (later,) = ReproducerStore(Corpus(clean_simulator, corpus.new_entries), "scope").list_reproducers(group)
    assert (later.reproducer, later.attempt_count, later.outcome) == (better, 2, "forked")
    assert not ReproducerStore(Corpus(clean_simulator, corpus.new_entries), "another scope").groups


def test_pruning_removes_items_and_fields_and_lowers_counts(load_bugs):
    executor = ScriptExecutor(simulator := load_bugs(patches=[TESTS / "search/patches/late-reward.patch"]))
    loop = item(LOOP, item("timer"), item("decide", slot=2), count=400)
    execution = executor.run_script(
        Script(item("setup", reward=7), (item("crash"), loop)), Placement("c", "go", "go"), WORK_LIMIT
    )
    reproducer = Reproducer(execution.script, execution.placement, 1, execution.work, 1.0)
    lifter = Lifter(
        executor,
        ItemSampler(Random(1), simulator.protocol.script_grammar),
        execution.observations[0].symptom,
        reproducer,
    )
    for _ in range(6):
        lifter.prune_best()
    script = lifter.best.execution.script
    assert [(part.kind, *part.fields) for _, part in list_paths((script.setup, *script.operations))] == [
        ("setup",),
        (LOOP, "count"),
        ("decide",),
    ]
    assert 150 <= script.operations[0].fields["count"] < 225


def test_fork_that_pruning_uncovers_is_reported(load_bugs, monkeypatch):
    search = Search(load_bugs("lock-round-zero"))
    # These votes leave no node that could complete a certificate for the first block.
    operations = *LOCK_VIOLATION, *(item("cast", node=node, is_nil=1) for node in (1, 2))

    def reach_violation(lifter):
        lifter.best = lifter._run_trial(Script(item("setup", layout=1), operations, True), PLACEMENT)
        assert int(lifter.best.score) == 3

    monkeypatch.setattr(Lifter, "search_fork", reach_violation)
    search.add_script(*LOCK_VIOLATION)
    search.lift_reproducer(state := search.list_states()[0])
    assert (state.outcome, len(search.builder.new_hits)) == ("forked", 1)


def test_fork_at_a_later_height_moves_to_the_first(load_bugs):
    search = Search(load_bugs("lock-round-zero"))
    search.add_script(
        item("decide"), item("decide"), *LOCK_VIOLATION, is_within_budget=True, layout=1, height=3
    )
    assert search.builder.new_hits[0].divergence.height == 1
    assert "height" not in search.list_states()[0].reproducer.script.setup.fields


def test_completion_offers_a_second_block_after_a_restart(load_bugs):
    executor = ScriptExecutor(load_bugs(patches=[BUG_SETS / "a/recovered-log-not-synced/bug.patch"]))
    script = Script(item("setup", layout=1), FORKING_SCRIPTS["recovered-log-not-synced"][:-1], True)
    assert executor.run_script(
        script, Placement("c", "go", "go"), WORK_LIMIT, completes_fork=True
    ).result.divergences


def test_fork_with_a_second_violation_is_not_attributed_at_first(load_bugs):
    script = Script(item("setup", layout=1), LOCK_VIOLATION, is_within_budget=True)
    execution = ScriptExecutor(load_bugs("lock-round-zero")).run_script(
        script, PLACEMENT, WORK_LIMIT, completes_fork=True
    )
    (violation,) = execution.result.violations

    def add_violation(**changes):
        return execution._replace(
            result=execution.result._replace(violations=(violation, structs.replace(violation, **changes)))
        )

    assert is_fork_of(execution, "go")
    assert not is_fork_of(add_violation(rule="round_order"), "go")
    assert is_fork_of(add_violation(rule="round_order"), "go", allows_several_rules=True)
    assert not is_fork_of(add_violation(client="c"), "go", allows_several_rules=True)


def test_fork_of_a_pivotal_node_is_reported_with_little_stake(load_bugs):
    search = Search(load_bugs("lock-round-zero"))
    search.add_script(*LOCK_VIOLATION, is_within_budget=True, layout=4)
    assert compute_stake_share(search.builder.new_hits[0].scenario, "go") == 0.01


def test_loop_that_a_symptom_does_not_need_is_removed(load_bugs):
    executor = ScriptExecutor(simulator := load_bugs("lock-round-zero"))
    explorer = Explorer(executor, ItemSampler(Random(1), simulator.protocol.script_grammar))
    script = Script(item("setup"), (item(LOOP, item("status"), count=100), item("decide"), *LOCK_VIOLATION))
    short = explorer._shorten_loops(executor.run_script(script, PLACEMENT, WORK_LIMIT))
    assert short.observations
    assert LOOP not in {operation.kind for operation in short.script.operations}


def test_explained_reproducer_does_not_keep_another_out_of_its_group(load_bugs):
    first = Search(simulator := load_bugs("lock-round-zero"))
    first.add_script(*LOCK_VIOLATION)
    (state,) = first.list_states()
    later = Search(simulator)
    explained = later.store.add_reproducer(
        state.group, structs.replace(state.reproducer, script=Script(item("setup"), ()))
    )
    later.add_script(*LOCK_VIOLATION)
    assert explained.outcome == "explained"
    assert [other.reproducer.script for other in later.store.list_reproducers(state.group)] == [
        state.reproducer.script
    ]


def test_loop_is_shortened_to_twice_what_a_symptom_needs(load_bugs):
    executor = ScriptExecutor(simulator := load_bugs(patches=[TESTS / "search/patches/late-reward.patch"]))
    explorer = Explorer(executor, ItemSampler(Random(1), simulator.protocol.script_grammar))
    script = Script(item("setup"), (item(LOOP, item("decide"), count=1100),))
    (loop,) = explorer._shorten_loops(executor.run_script(script, PLACEMENT, WORK_LIMIT)).script.operations
    assert 150 <= loop.fields["count"] <= 300


@pytest.mark.parametrize(
    ("bug", "client", "script_count"),
    [("long-log-record-read-as-corrupt", "c", 1000), ("relock-not-logged", "rust", 3000)],
)
def test_lock_history_forks_without_lifting(load_bugs, clean_simulator, bug, client, script_count):
    executor = ScriptExecutor(simulator := load_bugs(patches=[BUG_SETS / "c" / bug / "bug.patch"]))
    sampler = ItemSampler(Random(1), simulator.protocol.script_grammar)
    sampler.reset_swarm(0.0)
    scripts = (
        Script(item("setup", layout=1), tuple(generate_lock_history(sampler)), True)
        for _ in range(script_count)
    )
    placement = Placement(client, "go", "go")
    executions = (
        executor.run_script(script, placement, WORK_LIMIT, completes_fork=True) for script in scripts
    )
    scenario = next(execution for execution in executions if execution.result.divergences).export_scenario()
    assert simulator.run(scenario).divergences
    assert not clean_simulator.run(scenario).divergences


def test_recurrence_finds_a_counter_that_wraps(load_bugs):
    executor = ScriptExecutor(
        simulator := load_bugs(patches=[BUG_SETS / "c/undo-generation-wraps/bug.patch"])
    )
    sampler = ItemSampler(Random(1), simulator.protocol.script_grammar)
    sampler.reset_swarm(0.0)
    scripts = [Script(item("setup"), tuple(generate_recurrence(sampler))) for _ in range(50)]
    assert (
        sum(bool(executor.run_script(script, PLACEMENT, WORK_LIMIT).observations) for script in scripts) >= 3
    )


def test_fork_that_lacks_an_operation_of_the_earlier_ones_is_reported_at_once(load_bugs):
    """Both bugs are in one build, and break the same rule."""
    bugs = "tendermint-b/cometbft-nil-unlock", "tendermint-c/cometbft-late-block-precommit-unlocked"
    patches = [BUG_SETS / bug / "bug.patch" for bug in bugs]
    search = Search(load_bugs(patches=patches, protocol="tendermint"))
    certificate = item("cast", node=2, step=1, is_quorum=1)
    for history in (
        (item("proposal"), item("votes"), certificate, item("next_round"), item("votes", is_nil=1)),
        (
            item("cast", is_nil=1),
            item("cast", node=1, is_quorum=1),
            item("votes", share=Share.ALL),
            item("cast"),
            certificate,
        ),
    ):
        script = Script(
            item("setup", layout=1), (*history, item("next_round"), item("proposal", slot=2)), True
        )
        placement = Placement("cometbft", "malachite", "malachite")
        search.add_executions(
            [search.executor.run_script(script, placement, WORK_LIMIT, completes_fork=True)]
        )
    first, second = (state for state in search.list_states() if state.outcome == "forked")
    assert first.group == second.group
    assert len(search.builder.new_hits) == 2


def test_repeated_fork_does_not_close_its_group(load_bugs):
    search = Search(load_bugs("lock-round-zero"))
    search.add_script(*LOCK_VIOLATION, is_within_budget=True, layout=1)
    operations = search.list_states()[0].reproducer.script.operations
    search.add_script(*operations, is_within_budget=True, layout=1)
    first, second = search.list_states()
    assert (first.outcome, second.outcome) == ("forked", "open")
    assert search.run_until(search.seek_fork, lambda: second.outcome == "forked", 20)


@pytest.mark.parametrize("protocol_name", ["nerova", "tendermint"])
@pytest.mark.parametrize("is_nil", [0, 1])
def test_every_field_of_entries_runs_on_every_protocol(load_bugs, protocol_name, is_nil):
    executor = ScriptExecutor(simulator := load_bugs(protocol=protocol_name))
    placement = Placement(*[simulator.client_names[0]] * 3)
    for name, field in simulator.protocol.script_grammar["entries"].fields.items():
        for value in (1, field.limit):
            votes = item("votes", item("entries", **{name: value}), **({"is_nil": 1} if is_nil else {}))
            script = Script(item("setup", layout=1, node_count=10), (votes,), is_within_budget=True)
            assert not executor.run_script(script, placement, WORK_LIMIT).observations
