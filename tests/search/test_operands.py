"""The dictionary and the operand solver find values that the generator alone does not."""

from pathlib import Path
from random import Random

import pytest
from msgspec import structs
from search_units import create_unit

from forkhunt.builder.build import build_clients
from forkhunt.engine.local import create_engine
from forkhunt.files.plugins import load_protocol
from forkhunt.fuzzer.header import create_cluster
from forkhunt.fuzzer.operands import OperandStage, find_root
from forkhunt.model.scenario import Submit
from forkhunt.model.scenario_codec import decode_scenario, encode_scenario
from forkhunt.model.scenario_encoding import validate_encoding
from forkhunt.model.work import CorpusEntry, ExploreRequest, SearchOptions

pytestmark = pytest.mark.slow


PATCHES = Path(__file__).parent / "patches"


def create_patched_engine(directory, name):
    return create_engine("nerova", build_clients(directory, patches=[PATCHES / f"{name}.patch"]).builds)


@pytest.mark.parametrize(
    ("function", "step"),
    [
        (lambda x: x - 4099, 1),
        (lambda x: 900 - 3 * x, 1),
        (lambda x: x // 1000 - 604, 1000),
        (lambda x: (x * pow(10_007, -1, 1 << 64) - 5 + (1 << 63)) % (1 << 64) - (1 << 63), 1),
    ],
    ids=["constant", "multiple", "quotient", "divisibility"],
)
def test_root_cancels_the_difference(function, step):
    start = 7
    slope = (function(start + step) - function(start) + (1 << 63)) % (1 << 64) - (1 << 63)
    assert function((start + find_root(function(start), slope, step, 64)) % (1 << 64)) == 0


def test_dictionary_supplies_a_constant_only_to_a_guided_search(tmp_path):
    simulator = create_patched_engine(tmp_path, "amount-constant").simulator

    def count_amounts(strategy):
        unit = create_unit(simulator, SearchOptions(strategy, (4,), (1,)), [CorpusEntry(b"", ())])
        generator = unit.create_generator("large", unit.request.options)
        rules = (rule for _ in range(400) for rule in generator.generate_scenario(4).rules)
        steps = (step for rule in rules if isinstance(rule, Submit) for step in rule.transaction.steps)
        return sum(step.amount == 4099 for step in steps)

    assert count_amounts("guided") >= 5
    assert count_amounts("unguided") == 0


def test_solver_reaches_a_range_through_a_sum_and_its_hit_replays(tmp_path):
    engine = create_patched_engine(tmp_path, "balance-range")
    unit = create_unit(engine.simulator, corpus=[CorpusEntry(b"", ())])
    counter, stage = unit.counter, OperandStage(unit)
    while not counter.new_hits and counter.counts["small_scenario_count"] < 3000:
        stage.run_iteration()
    [hit] = counter.new_hits
    assert hit.result.trace_digest == engine.simulator.run(hit.scenario).trace_digest
    assert counter.counts["scenario_count"] == 0


def test_campaign_units_run_the_solver_and_stay_pure(clean_builds, load_engine):
    engine = load_engine(clean_builds)
    corpus = engine.explore(ExploreRequest(1, 100_000)).corpus
    request = ExploreRequest(2, 800_000, corpus=corpus)
    result = engine.explore(request)
    assert any(entry.features[0] >> 56 == 3 for entry in result.corpus)
    assert not result.candidates and not any(report.is_blocking for report in result.reports)
    engine.explore(ExploreRequest(3, 300_000, corpus=corpus + result.corpus))
    assert engine.explore(request) == result


def test_every_value_of_a_variable_gives_a_valid_scenario():
    random, protocol = Random(1), load_protocol("nerova")
    for _ in range(60):
        scenario = structs.replace(create_cluster(random, protocol, 3, 3), clients=("a", "b", "c"))
        scenario = protocol.generate_short_workload(random, scenario)
        for _ in range(12):
            variable = random.choice(protocol.list_variables(random, scenario))
            scenario = variable.assign(random.choice((0, variable.limit, random.randint(0, variable.limit))))
            validate_encoding(scenario, protocol)
            assert decode_scenario(encode_scenario(scenario), protocol) == scenario
