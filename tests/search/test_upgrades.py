"""No generated, mutated, substituted or rebound scenario restarts a node into a build that was not paired."""

from itertools import pairwise
from pathlib import Path
from random import Random

import pytest
from msgspec import structs

from forkhunt.cluster import tasks
from forkhunt.cluster.worker.executor import _call_engine
from forkhunt.cluster.worker.jobs import Job
from forkhunt.engine.local import create_engine
from forkhunt.files.build_settings import apply_settings
from forkhunt.files.plugins import load_protocol
from forkhunt.fuzzer.generator import Generator
from forkhunt.fuzzer.header import assign_clients
from forkhunt.fuzzer.mutators import Mutator
from forkhunt.fuzzer.neighbors import NeighborGenerator, shift_timing
from forkhunt.model.build import Build, compute_file_digest
from forkhunt.model.scenario import Crash, Match, Scenario
from forkhunt.model.scenario_codec import decode_scenario, encode_scenario
from forkhunt.model.settings import BuildSettings
from forkhunt.model.upgrades import list_upgrades
from forkhunt.model.work import RerunRequest, SearchOptions
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage.substitution import replace_client, substitute_client

pytestmark = pytest.mark.slow


GATE_INPUTS = Path(__file__).parents[1] / "gate" / "inputs"
UPGRADING = Scenario(
    version=1,
    protocol="nerova",
    heights=2,
    clients=("c-1", "c-1", "c-2", "go"),
    stakes=(1,) * 4,
    rules=(Crash(nodes=(0, 1), client="c-2"),),
)


def list_pairs(scenarios):
    return {
        (scenario.clients[node], rule.client)
        for scenario in scenarios
        for rule in scenario.rules
        if isinstance(rule, Crash)
        for node in rule.nodes
        if rule.client not in (None, scenario.clients[node])
    }


def test_search_has_only_the_listed_upgrades():
    options = SearchOptions(upgrades=(("c-1", "c-2"),))
    generator = Generator(Random(0), load_protocol("nerova"), ("c-2", "go"), options, {"c-2": ("c-1",)})
    generated = [generator.generate_scenario(4) for _ in range(300)]
    assert list_pairs(generated) == {("c-1", "c-2")}
    assert list_pairs(Mutator(generator).mutate(UPGRADING) for _ in range(300)) == {("c-1", "c-2")}


def test_experiments_with_other_clients_add_no_upgrade():
    variants = [
        assign_clients(Random(0), UPGRADING, ["go"], None),
        replace_client(UPGRADING, [0], "go"),
        substitute_client(UPGRADING, "c-1", "go"),
        substitute_client(UPGRADING, "c-2", "go"),
    ]
    assert list_pairs(variants) == set()
    assert list_pairs([substitute_client(UPGRADING, "go", "c-1")]) == {("c-1", "c-2")}


@pytest.mark.parametrize(
    ("names", "is_declared", "expected"),
    [
        (("c-2", "c-3"), True, {("c-2", "c-3")}),
        (("c-1", "c-2"), False, {("c-1", "c-2")}),
        (("c-2", "c-1"), True, {("c-2", "c-1")}),
        (("c-2", "c-3"), False, set()),
        (("x", "y"), False, set()),
    ],
)
@pytest.mark.parametrize("main_index", [0, 1])
def test_rerun_upgrades_only_between_the_same_names_or_as_declared(
    clean_simulator, tmp_path, monkeypatch, names, is_declared, expected, main_index
):
    builds = clean_simulator.builds
    releases = {
        name: create_release(
            builds["c"],
            tmp_path,
            str(index),
            release_of=None if index == main_index else names[main_index],
            upgrades_from=names[: index * is_declared],
        )
        for index, name in enumerate(names)
    }
    engine = create_engine("nerova", releases | {"go": builds["go"]})
    scenarios, create_run = [], Simulator.create_run
    monkeypatch.setattr(
        Simulator, "create_run", lambda self, item: scenarios.append(item) or create_run(self, item)
    )
    digests = {"c-1": "1", "c-2": "2", "go": builds["go"].digest}
    engine.rerun(RerunRequest((encode_scenario(UPGRADING),), digests))
    assert list_pairs(scenarios) == expected


def create_release(build, directory, tag, **settings):
    """Return `build` with a custom section named `tag`, which changes its digest and nothing else."""
    path = directory / f"{build.digest}-{tag}.wasm"
    path.write_bytes(build.path.read_bytes() + b"\0\2\1" + tag.encode())
    return apply_settings(Build(compute_file_digest(path), "wasm", path), BuildSettings(**settings))


@pytest.mark.parametrize(
    ("releases", "is_unchecked"),
    [
        ({"x": ("c", None), "y": ("trap", None)}, True),
        ({"x": ("trap", None), "y": ("c", None)}, True),
        ({"x": ("c", None), "y": ("trap", None), "go-new": ("go", "go")}, True),
        ({"x": ("old target", None), "y": ("trap", None)}, True),
        ({"x": ("c", None), "y": ("next format", None)}, True),
        ({"x": ("old target", None), "y": ("next format", None)}, False),
        ({"x": ("c", None), "y": ("c", None)}, False),
        ({"x": ("c", None), "y": ("next format", "x")}, False),
        ({"c-1": ("c", None), "c-2": ("next format", None)}, False),
        ({"x": ("c", None)}, False),
    ],
    ids=[
        "renamed",
        "other order",
        "pair of another client",
        "next release fails",
        "one unknown direction",
        "next release",
        "both directions",
        "declared",
        "same names",
        "one release",
    ],
)
def test_omitted_upgrade_forbids_clean_unless_each_possible_pair_passes(
    clean_simulator, build_clients, load_engine, tmp_path, releases, is_unchecked
):
    clean = clean_simulator.builds
    sources = dict(clean) | {
        name: load_engine(build_clients(patches=[GATE_INPUTS / f"{patch}.patch"])).simulator.builds["c"]
        for name, patch in (("trap", "trap-on-old-format"), ("next format", "second-disk-format"))
    }
    old_builds = {"c-1": create_release(clean["c"], tmp_path, "o"), "c-2": clean["c"], "go": clean["go"]}
    builds = {
        name: apply_settings(clean["c"], BuildSettings(release_of="y"))
        if client == "old target"
        else create_release(sources[client], tmp_path, str(index), upgrades_from=(source,) if source else ())
        for index, (name, (client, source)) in enumerate(releases.items())
    }
    digests = {name: build.digest for name, build in old_builds.items()}
    scenario = structs.replace(
        UPGRADING, heights=5, rules=(Crash(at=Match(2, type="precommit"), nodes=(0, 1), client="c-2"),)
    )
    request = RerunRequest((encode_scenario(scenario),), digests, old_builds=old_builds)
    result = create_engine("nerova", builds | {"go": clean["go"]}).rerun(request)
    assert result.statistics.rejected_scenario_count == is_unchecked
    # No campaign has said that a build of an undeclared pair must read the other's files.
    assert not result.reports and not result.candidates


def create_chain(trigger_type):
    rules = (
        Crash(at=Match(height, type=trigger_type), nodes=(0,), client=name)
        for height, name in ((2, "c-2"), (4, "c-3"))
    )
    return structs.replace(UPGRADING, heights=6, clients=("c-1", "go", "go", "go"), rules=tuple(rules))


def list_rerun_scenarios(monkeypatch, old_builds, builds, scenario):
    """Return the count of unchecked scenarios, and every scenario that the rerun of `scenario` runs."""
    scenarios, create_run = [], Simulator.create_run
    monkeypatch.setattr(
        Simulator, "create_run", lambda self, item: scenarios.append(item) or create_run(self, item)
    )
    digests = {name: build.digest for name, build in old_builds.items()}
    request = RerunRequest((encode_scenario(scenario),), digests, old_builds=old_builds)
    return create_engine("nerova", builds).rerun(request).statistics.rejected_scenario_count, scenarios


def create_releases(build, directory, client, tags, *, is_declared=True):
    """Return a release named CLIENT-1, CLIENT-2 and so on for each of `tags`. Each follows the last."""
    return {
        f"{client}-{number}": create_release(
            build, directory, tag, upgrades_from=(f"{client}-{number - 1}",) * (is_declared and number > 1)
        )
        for number, tag in enumerate(tags, 1)
    }


def list_targets(scenario):
    return [rule.client for rule in scenario.rules if isinstance(rule, Crash) and rule.client]


@pytest.mark.parametrize("trigger_type", ["finalize", "precommit"])
def test_rerun_keeps_both_upgrades_of_one_node(clean_simulator, tmp_path, monkeypatch, trigger_type):
    clean = clean_simulator.builds
    old, new = (
        create_releases(clean["c"], tmp_path, "c", tags) | {"go": clean["go"]} for tags in ("abc", "bcd")
    )
    count, scenarios = list_rerun_scenarios(monkeypatch, old, new, create_chain(trigger_type))
    assert count == 0 and create_chain(trigger_type) in scenarios


@pytest.mark.parametrize("trigger_type", ["finalize", "precommit"])
def test_variants_of_two_upgrades_of_one_node_neither_swap_nor_skip_one(clean_simulator, trigger_type):
    chain, builds = create_chain(trigger_type), clean_simulator.builds
    names = {"c-1": "c", "c-2": "c", "c-3": "c", "go": "go"}
    simulator = Simulator(
        clean_simulator.protocol, {name: clean_simulator.runtimes[names[name]] for name in names}, builds
    )

    def describe_upgrades(scenario):
        restarts = (rule for rule in scenario.rules if isinstance(rule, Crash) and rule.client)
        return scenario.clients, [(rule.at, rule.nodes, rule.client) for rule in restarts]

    random = Random(0)
    generator = NeighborGenerator(random, simulator, [chain])
    neighbors = [generator.generate_variant() for _ in range(1000)]
    for variant in (*neighbors, *(shift_timing(random, chain) for _ in range(200))):
        if describe_upgrades(variant) == describe_upgrades(chain):
            assert list_upgrades(variant) == list_upgrades(chain)
        else:
            assert list_upgrades(variant) <= {("c-1", "c-2"), ("c-2", "c-3")}


@pytest.mark.parametrize("is_declared", [True, False])
def test_rerun_keeps_the_upgrades_of_two_clients_in_one_variant(
    clean_simulator, tmp_path, monkeypatch, is_declared
):
    clean = clean_simulator.builds
    old = create_releases(clean["c"], tmp_path, "c", "ab") | create_releases(
        clean["go"], tmp_path, "go", "ab"
    )
    new = create_releases(clean["c"], tmp_path, "x", "bc", is_declared=is_declared)
    new |= create_releases(clean["go"], tmp_path, "y", "bc", is_declared=is_declared)
    rules = Crash(nodes=(0,), client="c-2"), Crash(nodes=(1,), client="go-2")
    scenario = structs.replace(UPGRADING, clients=("c-1", "go-1", "c-2", "go-2"), rules=rules)
    count, scenarios = list_rerun_scenarios(monkeypatch, old, new, scenario)
    assert count == 0 and ["x-2", "y-2"] in map(list_targets, scenarios)


def test_declared_pairs_stand_for_an_upgrade_between_the_two_oldest_of_three_releases(
    clean_simulator, build_clients, load_engine, tmp_path, monkeypatch
):
    """The last release cannot read the files of the first, and no campaign asks it to."""
    clean = clean_simulator.builds
    second, last = (
        load_engine(build_clients(patches=[GATE_INPUTS / f"{patch}.patch"])).simulator.builds["c"]
        for patch in ("second-disk-format", "trap-on-old-format")
    )

    def create_campaign(*releases):
        return {"go": clean["go"]} | {
            f"c-{number}": create_release(
                build, tmp_path, tag, upgrades_from=(f"c-{number - 1}",) * (number > 1)
            )
            for number, (build, tag) in enumerate(releases, 1)
        }

    releases = (clean["c"], "a"), (clean["c"], "b"), (second, "c"), (last, "d")
    old, new = create_campaign(*releases[:3]), create_campaign(*releases[1:])
    scenario = structs.replace(create_chain("finalize"), rules=create_chain("finalize").rules[:1])
    count, scenarios = list_rerun_scenarios(monkeypatch, old, new, scenario)
    assert count == 0 and {("c-1", "c-2"), ("c-2", "c-3")} <= list_pairs(scenarios)


def test_minimization_does_not_skip_the_first_upgrade_of_a_node(clean_simulator, build_clients, load_engine):
    clean = clean_simulator.builds
    faulty = load_engine(build_clients(patches=[GATE_INPUTS / "trap-on-old-format.patch"])).simulator.builds
    second = load_engine(build_clients(patches=[GATE_INPUTS / "second-disk-format.patch"])).simulator.builds
    engine = create_engine(
        "nerova", {"c-1": clean["c"], "c-2": second["c"], "c-3": faulty["c"], "go": clean["go"]}
    )
    reports = engine.run_scenarios([encode_scenario(create_chain("finalize"))], ()).reports
    report = engine.minimize_report(next(item for item in reports if item.kind == "client_failure"))
    minimized = decode_scenario(report.minimized_scenario, engine.simulator.protocol)
    assert list_upgrades(minimized) == {("c-1", "c-2"), ("c-2", "c-3")}


@pytest.mark.parametrize(
    ("patches", "is_unchecked"), [([], False), (["second-disk-format"], True)], ids=["readable", "unreadable"]
)
@pytest.mark.parametrize("was_declared", [True, False])
def test_declared_upgrade_does_not_stand_for_a_stored_downgrade(
    clean_simulator, build_clients, load_engine, tmp_path, monkeypatch, patches, is_unchecked, was_declared
):
    clean = clean_simulator.builds
    old, new = (
        create_releases(clean["c"], tmp_path, "c", tags) | {"go": clean["go"]} for tags in ("ab", "bc")
    )
    last = load_engine(build_clients(patches=[GATE_INPUTS / f"{name}.patch" for name in patches])).simulator
    if not was_declared:
        old["c-1"] = create_release(clean["c"], tmp_path, "a", release_of="c-2")
        old["c-2"] = create_release(clean["c"], tmp_path, "b")
    new["c-2"] = create_release(last.builds["c"], tmp_path, "c", upgrades_from=("c-1",))
    rule = Crash(at=Match(2, type="precommit"), nodes=(0, 1), client="c-1")
    scenario = structs.replace(UPGRADING, heights=5, clients=("c-2", "c-2", "c-1", "go"), rules=(rule,))
    count, scenarios = list_rerun_scenarios(monkeypatch, old, new, scenario)
    assert count == is_unchecked and scenario in scenarios
    declared = [item for item in scenarios if list_upgrades(item) == {("c-1", "c-2")}]
    assert declared


def test_experiments_and_bindings_add_no_pair_to_upgrades_without_a_fixed_order(
    clean_simulator, tmp_path, monkeypatch
):
    chain, clean = create_chain("precommit"), clean_simulator.builds
    old, new = (
        create_releases(clean["c"], tmp_path, "c", tags, is_declared=False) | {"go": clean["go"]}
        for tags in ("abc", "def")
    )
    _, scenarios = list_rerun_scenarios(monkeypatch, old, new, chain)
    scenarios += [replace_client(chain, [0], "c-3"), substitute_client(chain, "c-2", "c-1")]
    assert chain in scenarios and list_targets(replace_client(chain, [1], "c-3")) == ["c-2", "c-3"]
    for scenario in scenarios:
        clients = scenario.clients[0], *list_targets(scenario)
        assert {(old, new) for old, new in pairwise(clients) if old != new} <= {
            ("c-1", "c-2"),
            ("c-2", "c-3"),
        }


@pytest.mark.parametrize("is_downgrade", [False, True])
def test_first_declaration_under_new_names_keeps_the_direction_of_a_stored_restart(
    clean_simulator, build_clients, load_engine, tmp_path, monkeypatch, is_downgrade
):
    """Only `release` says whether `c-2` is the later or the earlier release."""
    clean = clean_simulator.builds
    last = load_engine(build_clients(patches=[GATE_INPUTS / "second-disk-format.patch"])).simulator.builds
    old = {
        "c-1": apply_settings(clean["c"], BuildSettings(release="3" if is_downgrade else "1")),
        "c-2": create_release(clean["c"], tmp_path, "b", release_of="c-1", release="2"),
        "go": clean["go"],
    }
    new = {
        "c-2": create_release(clean["c"], tmp_path, "b"),
        "c-3": create_release(last["c"], tmp_path, "c", upgrades_from=("c-2",)),
        "go": clean["go"],
    }
    rule = Crash(at=Match(2, type="precommit"), nodes=(0, 1), client="c-2")
    count, _ = list_rerun_scenarios(
        monkeypatch, old, new, structs.replace(UPGRADING, heights=5, rules=(rule,))
    )
    assert count == is_downgrade


def test_rerun_of_a_hit_completes_the_restart_of_each_upgrade(
    clean_simulator, build_clients, load_engine, tmp_path
):
    """The shadows of the first variant read only their own files."""
    clean = clean_simulator.builds
    faulty = load_engine(build_clients(patches=[GATE_INPUTS / "trap-on-old-format.patch"])).simulator.builds
    old = create_releases(clean["c"], tmp_path, "c", "ab") | {"go": clean["go"]}
    new = old | {"c-3": create_release(faulty["c"], tmp_path, "c", upgrades_from=("c-2",))}
    rule = Crash(at=Match(2, type="finalize"), nodes=(0,), client="c-2", down_ms=5_000)
    scenario = structs.replace(UPGRADING, rules=(rule,))
    digests = {name: build.digest for name, build in old.items()}
    request = RerunRequest((encode_scenario(scenario),), digests, old_builds=old)
    reports = create_engine("nerova", new).rerun(request).reports
    assert [(report.kind, report.client) for report in reports] == [("client_failure", "c-3")]


@pytest.mark.parametrize(
    ("fields", "is_counted"),
    [
        ({}, True),
        ({"down_ms": 5_000, "at": Match(2, type="finalize")}, True),
        ({"disk": "wipe"}, False),
        ({"at": Match(90, type="finalize")}, False),
    ],
    ids=["plain", "restart at one more height", "no files", "not fired"],
)
def test_only_a_restart_on_the_old_files_counts_as_an_upgrade(clean_simulator, tmp_path, fields, is_counted):
    clean = clean_simulator.builds
    engine = create_engine("nerova", create_releases(clean["c"], tmp_path, "c", "ab") | {"go": clean["go"]})
    rule = structs.replace(Crash(at=Match(1, type="finalize"), nodes=(0,), down_ms=1, client="c-2"), **fields)
    result = engine.run_scenarios([encode_scenario(structs.replace(UPGRADING, rules=(rule,)))], ())
    assert result.statistics.upgrade_counts == ({"c-1 to c-2": 1} if is_counted else {})


def test_first_search_runs_each_declared_upgrade(clean_simulator, tmp_path):
    """A random scenario has a given pair of side releases less than once in 100 times."""
    clean, pairs = clean_simulator.builds, (("c-1", "c-2"), ("c-2", "c"), ("c-1", "c"))
    builds = {name: create_release(clean["c"], tmp_path, name[-1], release_of="c") for name in ("c-1", "c-2")}
    engine = create_engine("nerova", builds | dict(clean))
    unit = tasks.ExploreTask(
        id="unit",
        build_set="builds",
        campaign="campaign",
        seed=0,
        first_part=0,
        part_count=1,
        event_budget=1,
        scenario_limit=1,
        options=SearchOptions(upgrades=pairs),
        corpus=tasks.FeedSnapshot("corpus"),
        known=tasks.FeedSnapshot("builds"),
    )
    result = _call_engine(engine, Job(unit, "nerova", {}, []), (), ()).result
    assert result.statistics.upgrade_counts.keys() == {"c-1 to c-2", "c-2 to c", "c-1 to c"}
    assert not result.candidates and not result.reports
