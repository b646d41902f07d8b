"""Deep scenarios reach deep states."""

import statistics
from collections import Counter
from random import Random

import pytest
from msgspec import structs
from search_units import create_unit

from forkhunt.files.plugins import load_protocol
from forkhunt.fuzzer import tuning
from forkhunt.fuzzer.cluster_stages import DeepStage
from forkhunt.fuzzer.deep_faults import DeepFaultGenerator
from forkhunt.fuzzer.deep_generator import (
    generate_deep_scenario,
)
from forkhunt.fuzzer.generator import Generator
from forkhunt.model.groups import get_honest_nodes
from forkhunt.model.scenario import SCENARIO_VERSION, Crash, Scenario, Submit
from forkhunt.model.scenario_codec import decode_scenario, encode_scenario
from forkhunt.model.scenario_encoding import validate_encoding
from forkhunt.model.work import ExploreRequest, SearchOptions
from forkhunt.observers.leaders import observe_leaders
from forkhunt.protocols.nerova.inputs.transaction_types import Transaction
from forkhunt.protocols.nerova.ledger import prediction
from forkhunt.protocols.nerova.ledger.model import Result
from forkhunt.simulator.run import get_faulty_nodes

pytestmark = pytest.mark.slow


NAMES = ("c", "go", "rust")
OPTIONS = SearchOptions(node_counts=(5,), node_count_weights=(1,))
PLAIN = Scenario(
    version=SCENARIO_VERSION, protocol="nerova", heights=60, clients=NAMES * 2, stakes=(1, 1, 1, 9, 9, 9)
)


def create_generator(protocol_name="nerova"):
    return Generator(Random(1), load_protocol(protocol_name), NAMES, OPTIONS)


@pytest.mark.parametrize("protocol_name", ["nerova", "raft"])
def test_deep_scenarios_keep_the_invariants(protocol_name):
    generator = create_generator(protocol_name)
    protocol = generator.protocol
    for index in range(80):
        scenario = generate_deep_scenario(generator, (4, 5, 7, 16)[index % 4], 40)
        assert decode_scenario(encode_scenario(scenario), protocol) == scenario
        validate_encoding(scenario, protocol)
        assert {scenario.clients[node] for node in get_honest_nodes(scenario)} == set(NAMES)
        weights = protocol.get_initial_weights(scenario)
        faulty_weight = sum(weights[node] for node in get_faulty_nodes(scenario))
        assert faulty_weight <= protocol.get_fault_limit(sum(weights))


def test_histories_fill_the_state_and_mostly_succeed():
    generator, results, account_counts, nonces = create_generator(), Counter(), [], []
    for _ in range(150):
        predicted = prediction.predict_run(generator.protocol.generate_history(generator.random, PLAIN, 1))
        results.update(outcome.result for outcome in predicted.outcomes)
        account_counts.append(len(predicted.final_accounts))
        nonces += [nonce for _, nonce in predicted.final_accounts.values()]
    assert max(account_counts) > 1100 and max(nonces) > 256
    assert results[Result.OK] > results.total() / 2 and results[Result.QUEUE_FULL]


def test_a_failed_transaction_is_sometimes_valid_later():
    generator, reasons = create_generator(), set()
    for _ in range(300):
        scenario = generator.protocol.generate_transactions(
            generator.random, structs.replace(PLAIN, heights=10)
        )
        failures = {}
        for outcome in (item for block in prediction.predict_run(scenario).blocks for item in block.outcomes):
            if outcome.is_included and outcome.result:
                failures[outcome.data] = outcome.result
            elif outcome.has_taken_effect() and outcome.data in failures:
                reasons.add(failures[outcome.data])
    assert reasons >= {Result.UNKNOWN_SENDER, Result.BAD_NONCE, Result.FEE_UNPAID}


def test_prediction_from_the_last_one_equals_a_new_one():
    generator = create_generator()
    for _ in range(40):
        parent = generate_deep_scenario(generator, 5, 40)
        index = generator.random.randint(0, len(parent.rules))
        child = structs.replace(parent, rules=parent.rules[:index] + parent.rules[index + 1 :])
        prediction.predict_run(parent)
        resumed = prediction.predict_run(child)
        prediction._predict_blocks.cache_clear()
        prediction._last_prediction.clear()
        assert prediction.predict_run(child) == resumed


def test_episodes_reach_late_rounds_many_restarts_and_long_lags(clean_simulator):
    faults = DeepFaultGenerator(Random(1), clean_simulator.protocol, PLAIN)

    def run_largest(generate_episode, measure_size, draw_count=12):
        rules = max((generate_episode() for _ in range(draw_count)), key=measure_size)
        scenario = structs.replace(PLAIN, rules=tuple(rules))
        result = clean_simulator.run(scenario, observers=[observe_leaders])
        assert result.ending == "finished" and not result.divergences
        return scenario, result

    # A round that leaves locks can also decide, so the rules of an episode do not tell how far it gets.
    results = [run_largest(faults.generate_late_rounds, len)[1] for _ in range(8)]
    round_maxima = [max(max(rounds) for rounds in result.leaders.values()) for result in results]
    assert max(round_maxima) > 16 and statistics.median(round_maxima) > 8, round_maxima
    scenario, result = run_largest(faults.generate_restarts, len, 60)
    crashes = [scenario.rules[index] for index in result.fired_rules]
    assert len(crashes) > 8 and len({crash.disk for crash in crashes}) > 2
    assert any(isinstance(crash, Crash) and crash.torn_writes for crash in crashes)
    scenario, _ = run_largest(faults.generate_lag, lambda rules: getattr(rules[0], "duration_ms", 0))
    assert (
        scenario.rules[0].nodes == (0, 1, 2)
        and scenario.rules[0].duration_ms > 30 * tuning.FAULTLESS_HEIGHT_MS
    )


def test_small_clusters_are_counted_apart(clean_builds, load_engine):
    statistics = load_engine(clean_builds).explore(ExploreRequest(1, 1_500_000)).statistics
    assert statistics.small_scenario_count > 0
    assert min(statistics.node_count_histogram) >= 16
    assert sum(statistics.node_count_histogram.values()) == statistics.scenario_count
    assert statistics.event_count > statistics.small_event_count


def test_deep_hits_are_cut_off_after_their_divergence(build_clients, load_engine):
    unit = create_unit(load_engine(build_clients(["expiry-signed"])).simulator)
    stage = DeepStage(unit, unit.create_generator("large_deep", unit.request.options))
    submit = Submit(node=1, transaction=Transaction(expiry="max"))
    stage.draw_scenario = lambda: structs.replace(PLAIN, rules=(submit,))
    stage.run_iteration()
    [hit] = unit.counter.new_hits
    assert hit.scenario.heights == hit.divergence.height == 1
    assert unit.simulator.run(hit.scenario) == hit.result
