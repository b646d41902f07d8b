"""Whatever a run of the task's builds shows reaches the task's result, whichever code started the run."""

import ast
from pathlib import Path

import pytest
from msgspec import structs

import forkhunt
from forkhunt.builder.recipes import CLIENTS_DIRECTORY
from forkhunt.files.loading import load_scenario
from forkhunt.fuzzer.scripts.execution import Placement, ScriptExecutor
from forkhunt.model import work
from forkhunt.model.fixes import FixTarget
from forkhunt.model.grouping import compare_causes
from forkhunt.model.scenario import Inject, Match, Scenario
from forkhunt.model.scenario_codec import decode_scenario, encode_scenario
from forkhunt.model.scripts import LOOP, Item, Script
from forkhunt.observers.deviations import run_with_shadows
from forkhunt.runtimes.wasm.probes import ProbedRuntime, Probes
from forkhunt.simulator import publication
from forkhunt.simulator.run import Run
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage import tuning
from forkhunt.triage.detection.reports import is_report_reproduced
from forkhunt.triage.substitution import substitute_client
from forkhunt.triage.unit_result import observe_task

pytestmark = pytest.mark.slow


DIRECTORY = Path(__file__).parent
PLAIN = Scenario(version=1, protocol="nerova", heights=3, clients=("go", "c", "rust", "go"), stakes=(1,) * 4)


@pytest.fixture(scope="module")
def load_patched(build_clients, load_engine):
    directories = {}

    def load_patch(name):
        if name not in directories:
            directories[name] = build_clients(patches=[DIRECTORY / "patches" / f"{name}.patch"])
        engine = load_engine(directories[name])
        engine.take_observations()
        return engine

    return load_patch


def read_scenario(engine, name, **changes):
    scenario = load_scenario(DIRECTORY / "scenarios" / f"{name}.toml", engine.simulator.builds)
    return structs.replace(scenario, **changes)


def submit_scenario(engine, scenario):
    return engine.run_scenarios([encode_scenario(scenario)], ())


def is_reproduced(engine, report):
    scenario = decode_scenario(report.scenario, engine.simulator.protocol)
    return is_report_reproduced(engine.simulator, scenario, report)


@pytest.fixture
def diverging(load_patched):
    """Return an engine, and a scenario in which its C build finalizes another value."""
    engine = load_patched("rare-credit")
    return engine, read_scenario(engine, "transfer-without-c", clients=PLAIN.clients)


def test_divergence_that_needs_more_fuel_is_a_blocking_report(load_patched):
    engine = load_patched("slow-and-wrong")
    reports = submit_scenario(engine, read_scenario(engine, "transfer")).reports
    assert {(report.kind, report.client, report.is_blocking) for report in reports} == {
        ("client_failure", "c", True),
        ("value_difference", "c", True),
    }
    assert all(is_reproduced(engine, report) for report in reports)


@pytest.mark.parametrize(
    ("deep_event_count", "expected"),
    [(tuning.DEEP_NODE_EVENT_COUNT, ("client_failure", "c", True)), (1, ("slow_step", "c", False))],
)
def test_step_over_its_fuel_blocks_unless_the_run_is_deep(
    load_patched, monkeypatch, deep_event_count, expected
):
    monkeypatch.setattr(tuning, "DEEP_NODE_EVENT_COUNT", deep_event_count)
    engine = load_patched("fuel-at-height-2")
    (report,) = submit_scenario(engine, PLAIN).reports
    assert (report.kind, report.client, report.is_blocking) == expected
    assert is_reproduced(engine, report)


@pytest.mark.parametrize(
    ("patch", "name"), [("rare-credit", "transfer-without-c"), ("torn-recovery", "torn-go")]
)
def test_other_value_of_a_shadow_becomes_a_candidate(load_patched, patch, name):
    engine = load_patched(patch)
    scenario = read_scenario(engine, name)
    assert not engine.simulator.run(scenario).divergences
    (candidate,) = submit_scenario(engine, scenario).candidates
    assert ("c",) in candidate.clients
    assert engine.confirm(candidate, 2).reproduced_count == 2


def test_other_value_that_no_scenario_shows_is_a_blocking_report(diverging):
    engine, scenario = diverging
    # The only node has nobody to diverge from.
    result = submit_scenario(engine, structs.replace(scenario, clients=("go",), stakes=(1,)))
    assert result.candidates == ()
    (report,) = (report for report in result.reports if report.kind == "value_difference")
    assert (report.client, report.is_blocking) == ("c", True)
    assert is_reproduced(engine, engine.minimize_report(report))


def test_discarded_run_of_a_new_simulator_is_a_candidate(diverging):
    engine, scenario = diverging
    with observe_task(engine.simulator) as builder:
        Simulator(engine.simulator.protocol, engine.simulator.runtimes).run(scenario)
    assert [candidate.scenario for candidate in builder.hits.candidates] == [encode_scenario(scenario)]


@pytest.mark.parametrize("run", [run_with_shadows, lambda simulator, item: simulator.resume(item, [1])])
def test_candidate_from_a_run_with_shadows_or_checkpoints_replays(diverging, run):
    engine, scenario = diverging
    with observe_task(engine.simulator) as builder:
        run(engine.simulator, scenario)
    assert engine.confirm(*builder.hits.candidates, 1).reproduced_count == 1


def test_runs_of_other_or_modified_builds_show_nothing(diverging, clean_simulator):
    engine, scenario = diverging
    with observe_task(clean_simulator) as builder:
        assert engine.simulator.run(scenario).divergences
    assert (builder.hits.candidates, builder.sink.reports) == ([], [])

    runtime = ProbedRuntime(clean_simulator.builds["c"], Probes.STORES)
    runtime.tables.store_switches[:] = 1
    with observe_task(clean_simulator) as builder:
        result = run_with_shadows(clean_simulator.copy_with_runtimes({"c": runtime}), PLAIN)
        assert result.failures or result.deviations
        assert not builder.sink._checks
    assert (builder.hits.candidates, builder.sink.reports) == ([], [])


def test_many_divergences_of_experiments_are_all_stored_and_give_no_candidate(diverging):
    engine, scenario = diverging
    with observe_task(engine.simulator, has_stored_hit=True) as builder:
        for seed in range(50):
            assert engine.simulator.run(structs.replace(scenario, seed=seed)).divergences
    assert (len(builder.sink.list_kept_scenarios()), builder.hits.candidates) == (50, [])


def test_task_cannot_hide_runs_in_a_nested_task(clean_simulator):
    with observe_task(clean_simulator), pytest.raises(RuntimeError, match="already has a listener"):
        observe_task(clean_simulator).__enter__()


def test_every_task_of_the_engine_publishes_each_of_its_runs(diverging, load_patched, monkeypatch):
    engine, scenario = diverging
    encoded, builds = encode_scenario(scenario), engine.simulator.builds
    (candidate,) = submit_scenario(engine, scenario).candidates
    cause = engine.analyze(candidate, ()).cause
    alone = submit_scenario(engine, structs.replace(scenario, clients=("go",), stakes=(1,)))
    arguments = {
        "explore": [work.ExploreRequest(1, 500_000)],
        "run_scenarios": [[encoded], [cause]],
        "analyze": [candidate, ()],
        "confirm": [candidate, 2],
        "verify": [work.VerifyRequest(FixTarget(cause, (candidate,)), 1, 10_000), builds],
        "rerun": [work.RerunRequest((encoded,), engine.simulator.digests)],
        "minimize_report": [alone.reports[0]],
        "audit": [work.AuditSample(encoded, "another digest", b"")],
    }
    methods = {name for name, value in vars(work.Engine).items() if callable(value) and name[0] != "_"}
    assert methods == {*arguments, "take_observations", "prepare_builds", "set_base"}

    listeners, close_run = [], Run.close
    monkeypatch.setattr(
        Run, "close", lambda run: listeners.append(publication._listener.get()) or close_run(run)
    )
    engine.prepare_builds()
    assert not listeners
    for name, values in arguments.items():
        listeners.clear()
        engine.take_observations()
        getattr(engine, name)(*values)
        assert listeners, name
        assert None not in listeners, name
    # An audit returns only a report, and its divergence is still saved.
    assert [item.scenario for item in engine.take_observations().candidates] == [encoded]


def test_discarded_script_with_another_value_reaches_the_result(load_patched):
    simulator = load_patched("../../search/patches/late-reward").simulator
    script = Script(Item("setup", {}), (Item(LOOP, {"count": 160}, (Item("decide", {}),)),))
    with observe_task(simulator) as builder:
        ScriptExecutor(simulator).run_script(script, Placement("go", "rust", "rust"), 10**7)
    ((report, _),) = builder.sink.reports
    assert (report.kind, report.client) == ("value_difference", "c")
    assert is_report_reproduced(simulator, decode_scenario(report.scenario, simulator.protocol), report)


@pytest.mark.parametrize(
    ("functions", "expected"),
    [
        (("Run", "summarize_run", "entries.run_kernel"), {"simulator/simulator.py", "simulator/session.py"}),
        (("Session", "session.create_result"), {"fuzzer/scripts/execution.py"}),
    ],
)
def test_only_code_that_publishes_its_results_runs_the_kernel(functions, expected):
    package = Path(forkhunt.__file__).parent
    callers = {
        path.relative_to(package).as_posix()
        for path in package.rglob("*.py")
        for node in ast.walk(ast.parse(path.read_text()))
        if isinstance(node, ast.Call) and ast.unparse(node.func) in functions
    }
    assert callers == expected


@pytest.mark.parametrize(("name", "expected_count"), [("defect-late", 0), ("defect-parent", 1)])
def test_search_stores_a_known_deviation_again_only_for_another_cause(load_patched, name, expected_count):
    engine = load_patched("two-deviations")
    reports = submit_scenario(engine, read_scenario(engine, "defect-late")).reports
    first = engine.minimize_report(*reports)
    known = structs.replace(first.identity, id="first", form=first.form)
    with observe_task(engine.simulator, (), [known]) as builder:
        run_with_shadows(engine.simulator, read_scenario(engine, name, seed=5))
    variants = [engine.minimize_report(report) for report, _ in builder.sink.reports]
    assert [(report.identity, compare_causes(report.cause, first.cause)) for report in variants] == [
        (first.identity, "different")
    ] * expected_count


def test_step_over_its_fuel_does_not_block_if_it_has_many_inputs(load_patched):
    flood = (
        Inject(at=Match(time_ms=5), sender=0, receivers=(1,), data=f"{index:04x}") for index in range(400)
    )
    (report,) = submit_scenario(
        load_patched("slow-messages"), structs.replace(PLAIN, rules=tuple(flood))
    ).reports
    assert (report.kind, report.client, report.is_blocking) == ("slow_step", "c", False)


@pytest.mark.parametrize(
    "bug", ["catch-up-tip-unchecked", "finalize-on-prevote-quorum", "justification-any-value"]
)
def test_vote_or_decision_that_only_a_shadow_makes_is_followed_up(
    build_clients, load_engine, clean_simulator, bug
):
    engine = load_engine(build_clients([bug]))
    digests = engine.simulator.digests
    faulty, correct, _ = sorted(digests, key=lambda name: digests[name] == clean_simulator.digests[name])
    scenario = substitute_client(
        load_scenario(CLIENTS_DIRECTORY / "bugs" / bug / "witness.toml"), faulty, correct
    )
    result = run_with_shadows(engine.simulator, scenario)
    assert (result.divergences, bool(result.shadow_deviations)) == ((), True)
    assert submit_scenario(engine, scenario).candidates
