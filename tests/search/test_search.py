"""Invariants of generated, mutated and escalated scenarios, and of a work unit."""

import subprocess
import sys
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path
from random import Random

import pytest

from forkhunt.engine.local import LocalEngine
from forkhunt.files.plugins import load_protocol
from forkhunt.fuzzer.baselines import BASELINES
from forkhunt.fuzzer.escalation import BurstTarget, Suspicion, generate_burst
from forkhunt.fuzzer.generator import Generator
from forkhunt.fuzzer.mutators import Mutator
from forkhunt.model.groups import get_honest_nodes
from forkhunt.model.scenario import Scenario
from forkhunt.model.scenario_codec import decode_scenario, encode_scenario
from forkhunt.model.work import ExploreRequest, SearchOptions
from forkhunt.simulator.run import get_faulty_nodes

pytestmark = pytest.mark.slow


NAMES = ("c", "c-next", "go", "go-next", "rust")
SMALL_CLUSTERS = SearchOptions(node_counts=(7, 10), node_count_weights=(3, 1), heights=5)
UNIT_SCRIPT = """
import sys, msgspec
from pathlib import Path
from forkhunt.files.loading import load_campaign
from forkhunt.model.work import SearchOptions
from forkhunt.model.work import ExploreRequest
from forkhunt.engine.local import create_engine
engine = create_engine("nerova", load_campaign(Path(sys.argv[1]) / "campaign.toml")[1])
options = SearchOptions(node_counts=(7,), node_count_weights=(1,), heights=5)
for seed in map(int, sys.argv[2:]):
    result = engine.explore(ExploreRequest(seed, 400_000, None, 1000, options))
sys.stdout.buffer.write(msgspec.json.encode(result))
"""


def generate_scenarios(protocol_name: str, options: SearchOptions) -> Iterator[Scenario]:
    generator = Generator(Random(1), load_protocol(protocol_name), NAMES, options)
    mutator = Mutator(generator)
    for index in range(150):
        node_count = generator.choose_node_count()
        yield from (generate(generator, node_count) for generate in BASELINES.values())
        yield (scenario := generator.generate_scenario(node_count))
        if index % 10 == 0:
            height = generator.random.randint(1, options.heights)
            target = BurstTarget(Suspicion(NAMES[0], ()), encode_scenario(scenario), height)
            yield from generate_burst(generator, target)
        for _ in range(3):
            yield (scenario := mutator.mutate(scenario))


@pytest.mark.parametrize("protocol_name", ["nerova", "raft"])
@pytest.mark.parametrize(
    "options",
    [SearchOptions(), SMALL_CLUSTERS, SearchOptions("guided", (5,), (1,), 1)],
    ids=["default", "small", "minimal"],
)
def test_scenarios_keep_the_invariants(protocol_name: str, options: SearchOptions) -> None:
    protocol = load_protocol(protocol_name)
    for scenario in generate_scenarios(protocol_name, options):
        assert decode_scenario(encode_scenario(scenario), protocol) == scenario
        assert {scenario.clients[node] for node in get_honest_nodes(scenario)} == set(NAMES)
        assert len(scenario.clients) in options.node_counts
        weights = protocol.get_initial_weights(scenario)
        faulty_weight = sum(weights[node] for node in get_faulty_nodes(scenario))
        assert faulty_weight <= protocol.get_fault_limit(sum(weights))


def test_clean_builds_keep_the_mix_and_never_diverge(
    clean_builds: Path, load_engine: Callable[[Path], LocalEngine]
) -> None:
    result = load_engine(clean_builds).explore(ExploreRequest(1, 1 << 40, 600, 1, SMALL_CLUSTERS))
    assert not result.candidates
    assert result.statistics.height_count > 0.95 * 600 * SMALL_CLUSTERS.heights
    assert result.statistics.node_count_histogram[7] == pytest.approx(450, abs=45)


def test_unit_is_independent_of_hash_seed_and_earlier_units(
    build_clients: Callable[..., Path], monkeypatch: pytest.MonkeyPatch
) -> None:
    directory, outputs = build_clients(["second-vote-after-restart"]), []
    for hash_seed, unit_seeds in (("1", ["7"]), ("2", ["8", "7"])):
        monkeypatch.setenv("PYTHONHASHSEED", hash_seed)
        outputs.append(subprocess.check_output([sys.executable, "-c", UNIT_SCRIPT, directory, *unit_seeds]))
    assert outputs[0] == outputs[1]


@pytest.mark.parametrize("shares_corpus", [False, True])
@pytest.mark.parametrize(
    ("bug", "min_seed_count", "max_seed_count", "factor", "margin"),
    [
        ("quorum-two-f-plus-one", 8, 8, 2, 1),
        ("second-vote-after-restart", 4, 48, 1, 6),
        ("second-vote-after-restart", 4, 4, 1, 1),
    ],
)
def test_feedback_finds_a_masked_bug_more_often_and_its_hits_replay(
    build_clients: Callable[..., Path],
    load_engine: Callable[[Path], LocalEngine],
    bug: str,
    min_seed_count: int,
    max_seed_count: int,
    factor: int,
    margin: int,
    shares_corpus: bool,
) -> None:
    """`guided` must have a hit in `min_seed_count` units, and then lead by `margin` hits."""
    engine = load_engine(build_clients([bug]))
    hit_counts: Counter[str] = Counter()
    corpora = {"guided": (), "unguided": ()}
    for seed in range(max_seed_count):
        for strategy, corpus in corpora.items():
            options = SearchOptions(strategy, (16,), (1,))
            result = engine.explore(ExploreRequest(seed, 1_500_000, None, 1000, options, corpus))
            corpora[strategy] += result.corpus if shares_corpus else ()
            for candidate in result.candidates:
                hit_counts[strategy] += 1
                assert engine.confirm(candidate, 1).reproduced_count == 1
        assert hit_counts["guided"] or seed + 1 < min_seed_count
        if seed + 1 >= min_seed_count and hit_counts["guided"] >= factor * hit_counts["unguided"] + margin:
            break
    assert hit_counts["guided"] >= factor * hit_counts["unguided"] + margin
