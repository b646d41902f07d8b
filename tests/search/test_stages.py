"""The single-node and lifting stages: silence on correct builds, exact exports, reports and forks."""

from pathlib import Path
from random import Random

import pytest
from msgspec import structs

from forkhunt.fuzzer.lifting.stage import LiftingStage
from forkhunt.fuzzer.lifting.stake_share import compute_stake_share
from forkhunt.fuzzer.single_node.comparison import Difference
from forkhunt.fuzzer.single_node.execution import Executor, Placement, export_scenario
from forkhunt.fuzzer.single_node.leads import Lead, LeadStore
from forkhunt.fuzzer.single_node.minimization import describe_script, minimize_script
from forkhunt.fuzzer.single_node.sampling import Dictionary, ItemSampler
from forkhunt.fuzzer.single_node.stage import SingleNodeStage
from forkhunt.model import abi
from forkhunt.model.scenario import Inject, Submit
from forkhunt.model.scenario_codec import decode_scenario, encode_scenario
from forkhunt.model.scripts import LOOP, Item, Script
from forkhunt.observers.deviations import run_with_shadows
from forkhunt.triage.reports import is_report_reproduced
from forkhunt.triage.unit_result import UnitResultBuilder

TESTS = Path(__file__).parents[1]
DISK_VARIANTS = ["batched-writes", "deferred-snapshots", "extra-snapshot", "extra-syncs", "split-writes"]


def item(kind, *children, **fields):
    return Item(kind, fields, children)


class Stages:
    def __init__(self, simulator, seed=1, corpus=(), repaired=None):
        self.simulator, self.builder = simulator, UnitResultBuilder(simulator, ())
        self.store = LeadStore(simulator.digests, simulator.protocol.script_grammar, corpus)
        self.single_node = SingleNodeStage(Random(seed), self.builder, self.store, repaired)
        self.lifting = LiftingStage(Random(seed), self.builder, self.store, repaired)

    def run_until(self, stage, is_done, cost_limit):
        while not is_done() and stage.executor.cost < cost_limit:
            stage.run_iteration()
        return is_done()

    def add_script(self, *operations, **setup):
        origin = self.single_node.executor.create_origin(item("setup", **setup), self.simulator.client_names)
        self.single_node.continue_script(origin, operations, checkpoint_cost=10**6)

    def lift_leads(self):
        for cost_limit in range(200_000, 20_000_000, 200_000):
            if self.run_until(self.lifting, lambda: self.builder.new_hits, cost_limit):
                break
            self.run_until(self.single_node, lambda: False, cost_limit)
        return self.builder.new_hits[0].scenario


def is_explained(store, difference, features, *, needs_depth):
    return any(store.list_explanations(difference, features, needs_depth=needs_depth))


def generate_scripts(protocol, count):
    sampler = ItemSampler(Random(1), protocol.script_grammar, Dictionary())
    for _ in range(count):
        sampler.reset_swarm()
        yield sampler, Script(protocol.generate_setup(sampler), tuple(protocol.generate_operations(sampler)))


def list_outputs(simulator, scenario, end_ms):
    """Return each node's sends and finalizations in the simulator."""
    outputs = {}

    def record_step(step):
        if step.time_ms <= end_ms:
            found = (payload for kind, _, payload in step.outputs if kind in (abi.SEND, abi.FINALIZE))
            outputs.setdefault(step.node, set()).update(found)

    result = simulator.run(
        decode_scenario(encode_scenario(scenario), simulator.protocol), on_step=record_step
    )
    return result, outputs


@pytest.mark.parametrize("name", [None, *DISK_VARIANTS])
def test_conforming_builds_do_not_differ(build_clients, load_engine, name):
    stages = Stages(
        load_engine(build_clients(patches=[TESTS / f"triage/patches/{name}.patch"] if name else [])).simulator
    )
    stages.run_until(stages.single_node, lambda: False, 800_000)
    assert stages.single_node.executor.execution_count > 50
    assert [lead for lead in stages.store.leads.values() if lead.difference.is_comparable] == []
    assert stages.builder.sink.reports == []


def test_simulator_repeats_a_single_node_execution(clean_simulator):
    executor, output_count = Executor(clean_simulator.protocol, clean_simulator.runtimes), 0
    for _, script in generate_scripts(clean_simulator.protocol, 60):
        harness = executor.compare_builds(script, ("go", "c"))
        scenario = export_scenario(harness, ("go",) * len(harness.cast.order))
        seen = harness.nodes[harness.cast.subject].seen
        assert list_outputs(clean_simulator, scenario, harness.now)[1][harness.cast.subject] == seen
        output_count += len(seen)
    assert output_count > 500


def test_lifted_executions_stay_within_the_budget_and_the_simulator_repeats_them(clean_simulator):
    protocol = clean_simulator.protocol
    executor, helper_output_count = Executor(protocol, clean_simulator.runtimes), 0
    for sampler, script in generate_scripts(protocol, 60):
        script = protocol.adapt_script(sampler, script, is_minimal_stake=False)
        harness, _ = executor.seek_fork(script, Placement("c", "rust", "go"), 50_000, needs_difference=False)
        scenario = export_scenario(harness)
        weights = protocol.get_initial_weights(scenario)
        assert sum(weights[node] for node in scenario.byzantine) <= protocol.get_fault_limit(sum(weights))
        result, outputs = list_outputs(clean_simulator, scenario, harness.now)
        assert not result.divergences
        # The simulator drops a message with a forged signature, and outputs would then be missing.
        for index, node in harness.nodes.items():
            assert node.seen <= outputs[index]
            helper_output_count += len(node.seen) * (index != harness.cast.subject)
    assert helper_output_count > 500


def test_checkpoint_continues_as_the_whole_script(clean_simulator):
    executor = Executor(clean_simulator.protocol, clean_simulator.runtimes)
    for _, script in generate_scripts(clean_simulator.protocol, 30):
        middle, origin = len(script.operations) // 2, executor.create_origin(script.setup, ("go", "c"))
        base = executor.extend_script(origin, script.operations[:middle], checkpoint_cost=10**7)[1]
        whole = executor.compare_builds(script, ("go", "c"))
        for _ in range(2):
            harness = executor.extend_script(base, script.operations[middle:], checkpoint_cost=10**7)[0]
            assert (harness.actions, harness.values) == (whole.actions, whole.values)


@pytest.mark.parametrize(("bug", "client"), [("lock-round-zero", "go"), ("held-out-02", "rust")])
def test_voting_bug_gives_a_report_and_a_fork(build_clients, load_engine, clean_simulator, bug, client):
    stages = Stages(load_engine(build_clients([bug])).simulator)
    assert stages.run_until(stages.single_node, lambda: stages.builder.sink.reports, 20_000_000)
    report, simulator = stages.builder.sink.reports[0].report, stages.simulator
    assert (report.kind, report.client, report.is_blocking) == ("deviation", client, True)
    reported = decode_scenario(report.scenario, simulator.protocol)
    assert is_report_reproduced(simulator, reported, report)
    assert not run_with_shadows(clean_simulator, reported).deviations

    scenario = stages.lift_leads()
    assert simulator.run(scenario).divergences
    assert not clean_simulator.run(scenario).divergences
    assert stages.builder.create_statistics().scenario_count == 0


@pytest.mark.parametrize("seed", range(4))
def test_lifted_fork_needs_little_stake(build_clients, load_engine, seed):
    stages = Stages(load_engine(build_clients(["lock-round-zero"])).simulator, seed)
    stages.add_script(item("proposal"), item("votes"), item("next_round"), item("proposal", slot=1))
    assert stages.run_until(stages.lifting, lambda: stages.builder.new_hits, 2_000_000)
    assert compute_stake_share(stages.simulator.protocol, stages.builder.new_hits[0].scenario, ["go"]) == 0.01


def test_compared_constant_is_found_and_transplanted(build_clients, load_engine):
    stages = Stages(load_engine(build_clients(patches=[TESTS / "gate/inputs/go-7352.patch"])).simulator)
    assert stages.run_until(stages.single_node, lambda: stages.store.leads, 40_000_000)
    scenario = stages.lift_leads()
    assert [type(rule) for rule in scenario.rules] == [Submit]
    assert 7352 in [step.amount for step in scenario.rules[0].transaction.steps]


def test_trap_gives_a_client_failure(build_clients, load_engine):
    simulator = load_engine(build_clients(patches=[TESTS / "gate/inputs/trap-at-height-2.patch"])).simulator
    stages = Stages(simulator)
    stages.add_script(item(LOOP, item("decide"), count=20))
    (report, _), *_ = stages.builder.sink.reports
    assert report.kind == "client_failure"
    assert is_report_reproduced(simulator, decode_scenario(report.scenario, simulator.protocol), report)


def test_crash_within_a_step_is_lifted_but_not_reported(build_clients, load_engine):
    stages = Stages(load_engine(build_clients(["held-out-09"])).simulator)
    assert stages.run_until(stages.single_node, lambda: stages.store.leads, 40_000_000)
    assert stages.builder.sink.reports == []
    assert any(isinstance(rule, Inject) for rule in stages.lift_leads().rules)


def test_other_builds_go_on_after_one_differs(build_clients, load_engine):
    stages = Stages(load_engine(build_clients(["expiry-signed", "memo-size-cap"])).simulator)
    blocks = (
        item("block", item("transaction", **fields)) for fields in ({"expiry": 1 << 63}, {"memo_size": 250})
    )
    stages.add_script(*(item("decide", block) for block in blocks))
    assert [list(lead.difference.symptoms) for lead in stages.store.leads.values()] == [["c"], ["rust"]]


def test_known_lead_is_seldom_minimized_again(build_clients, load_engine):
    simulator = load_engine(build_clients(["expiry-signed"])).simulator
    decision = item("decide", item("block", item("transaction", expiry=1 << 63, fee=3)))
    first = Stages(simulator)
    first.add_script(item("next_round"), decision)
    later = Stages(simulator, corpus=first.store.new_entries)
    for _ in range(10):
        later.add_script(item("crash"), decision)
    assert later.single_node.executor.execution_count < 4 * first.single_node.executor.execution_count


def test_search_goes_on_past_a_known_cause_of_the_same_build(build_clients, load_engine):
    engine = load_engine(build_clients(["expiry-signed", "transaction-trailing-bytes"]))
    frequent = item("decide", item("block", item("transaction", expiry=1 << 63)))
    first = Stages(engine.simulator)
    first.add_script(frequent)
    first.lift_leads()
    repaired = engine.repairer.repair_builds([engine.analyze(first.builder.hits.candidates[0], ()).cause])

    faults = [item("transaction", fault=fault) for fault in range(1, 30)]
    later = Stages(engine.simulator, corpus=first.store.new_entries, repaired=repaired)
    later.add_script(frequent, item("decide", item("block", *faults)))
    *_, lead = later.store.leads.values()
    assert "transaction.fault" in lead.features
    assert not any(feature.startswith("transaction.expiry") for feature in lead.features)
    assert later.lift_leads().rules[0].transaction.fault
    assert engine.repairer.repair_builds(()) is None


def test_leads_and_attempts_pass_through_the_corpus_of_equal_builds():
    lead = Lead(Difference("vote", {"c": "symptom"}), ("crash x1",), Script(item("setup"), (item("crash"),)))
    store = LeadStore({"c": "1"}, "grammar", ())
    assert store.add_lead(lead)
    assert not store.add_lead(lead)
    store.add_attempts(key := next(iter(store.leads)), 1)
    assert not is_explained(store, lead.difference, frozenset(lead.features), needs_depth=False)
    store.add_attempts(key, 2, has_forked=True)
    later = LeadStore({"c": "1"}, "grammar", store.new_entries)
    assert (list(later.leads.values()), list(later.attempt_counts.values())) == ([lead], [3])
    assert is_explained(later, lead.difference, frozenset({"crash x1", "wait x1"}), needs_depth=False)
    assert not is_explained(later, lead.difference, frozenset({"wait x1"}), needs_depth=False)
    assert not is_explained(
        later,
        structs.replace(lead.difference, symptoms={"go": "symptom"}),
        frozenset(lead.features),
        needs_depth=False,
    )
    assert not is_explained(later, lead.difference, frozenset(lead.features), needs_depth=True)
    assert not LeadStore({"c": "2"}, "grammar", store.new_entries).leads
    assert not LeadStore({"c": "1"}, "another grammar", store.new_entries).leads


def test_minimization_removes_items_and_fields_and_lowers_counts(clean_simulator):
    grammar = clean_simulator.protocol.script_grammar
    body = item("wait"), item("crash", disk=2, skip=1)
    script = Script(item("setup", reward=7), (item("decide"), item(LOOP, *body, count=900), item("wait")))

    def has_property(candidate):
        loops = (each for each in candidate.operations if each.fields.get("count", 0) >= 100)
        return any(child.fields.get("disk") for loop in loops for child in loop.children)

    minimal = minimize_script(grammar, script, has_property)
    count = minimal.operations[0].fields["count"]
    assert 100 <= count <= 115
    assert minimal == Script(item("setup"), (item(LOOP, item("crash", disk=2), count=count),))
    assert describe_script(grammar, minimal) < describe_script(grammar, script)
