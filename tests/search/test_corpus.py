"""Work units share parent scenarios and typed records through the corpus."""

from random import Random

import msgspec
from msgspec import structs
from search_units import SHORT_RUNS, create_unit

from forkhunt.fuzzer.cluster_stages import OrdinaryStage
from forkhunt.fuzzer.corpus import Corpus, Pool
from forkhunt.model.corpus_distillation import FEATURE_BIT_COUNT, distill_corpus
from forkhunt.model.scenario import Match, Network
from forkhunt.model.scenario_codec import encode_scenario
from forkhunt.model.scenario_factory import create_scenario
from forkhunt.model.work import CorpusEntry, ExploreRequest, FeedbackSources


def create_stage(unit):
    return OrdinaryStage(unit, unit.create_generator("large", unit.request.options))


def test_only_new_protocol_states_join_the_corpus(clean_simulator):
    def list_new_entries(options, corpus):
        unit = create_unit(clean_simulator, options, corpus)
        create_stage(unit).run_iteration()
        return unit.corpus.new_entries

    options = structs.replace(SHORT_RUNS, feedback=FeedbackSources(dictionary=False))
    [entry] = list_new_entries(options, ())
    assert not list_new_entries(options, [entry])
    assert not list_new_entries(structs.replace(options, feedback=FeedbackSources(protocol_states=False)), ())


def test_search_mutates_its_corpus(clean_simulator):
    parent = create_stage(create_unit(clean_simulator)).draw_scenario()
    # The generator never draws this latency.
    parent = structs.replace(parent, network=structs.replace(parent.network, latency_ms=12_345))
    stage = create_stage(
        create_unit(clean_simulator, corpus=[CorpusEntry(encode_scenario(parent), (1,))], seed=2)
    )
    scenarios = [stage.draw_scenario() for _ in range(200)]
    mutants = [scenario for scenario in scenarios if scenario.network.latency_ms == 12_345]
    assert 0 < len(mutants) < len(scenarios)
    assert any(mutant.rules != parent.rules for mutant in mutants)


def test_parents_with_late_features_are_preferred_and_mutants_keep_their_timing(clean_simulator):
    stage = create_stage(unit := create_unit(clean_simulator))
    parent = structs.replace(stage.draw_scenario(), rules=())
    for seed in range(10):
        unit.corpus.add_scenario(structs.replace(parent, seed=seed), [seed])
    seeds = [seed for _ in range(600) if (seed := stage.draw_scenario().seed) < 10]
    assert sum(seed >= 5 for seed in seeds) > 3 * sum(seed < 5 for seed in seeds) > 0


def test_records_reach_later_units_with_their_type_and_scope_only(clean_simulator):
    corpus = Corpus(clean_simulator)
    corpus.add_record("builds", "key", Match(height=1))
    corpus.add_record("other builds", "key", Match(height=2))
    corpus.add_record("builds", "key", Network())
    assert len({entry.features for entry in corpus.new_entries}) == 3
    assert Corpus(clean_simulator, corpus.new_entries).list_records(Match, "builds") == [Match(height=1)]


def test_corpus_starts_without_protocol_states(clean_builds, load_engine):
    options = structs.replace(SHORT_RUNS, feedback=FeedbackSources(protocol_states=False))
    engine = load_engine(clean_builds)
    assert Corpus(
        engine.simulator, engine.explore(ExploreRequest(1, 1, 1, options=options)).corpus
    ).is_started


def test_entries_of_other_clients_or_unknown_pools_are_ignored(clean_simulator):
    scenario = create_stage(create_unit(clean_simulator)).draw_scenario()
    renamed = structs.replace(scenario, clients=("retired", *scenario.clients[1:]))
    entries = [
        CorpusEntry(encode_scenario(renamed), (1,)),
        CorpusEntry(encode_scenario(scenario), (100 << FEATURE_BIT_COUNT,)),
    ]
    corpus = Corpus(clean_simulator, entries)
    assert not any(corpus.features.values())
    assert not any(corpus.choose_parent(Random(0), pool) for pool in Pool)


def test_unit_adds_no_scenario_for_features_whose_scenario_was_distilled_away(clean_simulator):
    scenario = create_scenario(clean_simulator.protocol, clean_simulator.client_names)
    full, features = Corpus(clean_simulator), Pool.SMALL_CLUSTERS.tag_features(range(101))
    for index in range(100):
        full.add_scenario(structs.replace(scenario, seed=index), [features[index]])
    entries = distill_corpus(full.new_entries, 4000)
    assert 0 < sum(bool(entry.scenario) for entry in entries) < 50
    distilled = Corpus(clean_simulator, entries)
    assert [distilled.add_scenario(scenario, [feature]) for feature in features] == [False] * 100 + [True]
    assert distilled.choose_parent(Random(0), Pool.SMALL_CLUSTERS).seed >= 50


def test_distillation_keeps_the_latest_records_and_features_within_its_limit():
    entries = [CorpusEntry(b"", (index,), bytes(100)) for index in range(1000)]
    entries += [CorpusEntry(bytes(100), tuple(range(start, start + 50))) for start in range(1000, 51_000, 50)]
    distilled = distill_corpus(entries, 20_000)
    assert len(msgspec.msgpack.encode(distilled)) <= 20_000
    assert [entry for entry in distilled if entry.record] == entries[929:1000]
