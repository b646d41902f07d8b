"""One problem in a run or task does not hide another, on clients whose bugs an injected message triggers."""

from collections import defaultdict
from unittest.mock import Mock

import pytest
from msgspec import structs
from scripted_runtime import ScriptedRuntime, encode_finalization, encode_timer

from forkhunt.engine.local import LocalEngine
from forkhunt.files.plugins import load_protocol
from forkhunt.model import abi
from forkhunt.model.behavior import Behavior
from forkhunt.model.finding import Cause, KnownReport
from forkhunt.model.scenario import Crash, Inject, Match, Scenario
from forkhunt.model.scenario_codec import decode_scenario, encode_scenario
from forkhunt.observers.deviations import run_with_shadows
from forkhunt.runtimes.work_clock import exclude_work
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage.detection.reports import is_report_reproduced
from forkhunt.triage.unit_result import observe_task

PROTOCOL = load_protocol("nerova")
HEIGHTS, HEIGHT_MS, VOTE_HEIGHT = 8, 100, 7
CONFIRMATION = "detection.report_checks.confirm_deviation"
MALFORMED_RECORD = b"\xff" * 8

pytestmark = pytest.mark.usefixtures("disable_rule_monitor")


def encode_vote(height):
    layout = PROTOCOL.header_layout
    vote = bytearray(layout.value_offset) + b"\1" * 16
    vote[layout.type_offset], vote[layout.height_offset] = PROTOCOL.message_types["prevote"], height
    return abi.encode_record(abi.SEND, 63, bytes(vote))


def create_client(name):
    """Return a client that finalizes a height every 100 ms. `create_scenario` injects its bugs."""
    bugs = defaultdict(dict)

    def run_step(item):
        if item.kind == abi.START:
            bugs[item.node].clear()
            return [encode_timer(0, HEIGHT_MS)]
        if item.kind == abi.MESSAGE:
            client, bug, height = item.payload.decode().split()
            bugs[item.node] |= {int(height): bug} if client == name else {}
            return []
        height = item.time_ms // HEIGHT_MS
        bug = bugs[item.node].get(height, "")
        # Like any client, this one draws its own timeouts. A shadow gets those of its node.
        if item.time_ms % HEIGHT_MS != ord(name) % 32:
            bug = bug.removeprefix("shadow_")
        if bug == "halt":
            bugs[item.node][height + 1] = bug
            return []
        outputs = [encode_finalization(height, bytes(16) + (name if bug == "value" else "-").encode())]
        has_vote = bug == "vote" or (height == VOTE_HEIGHT and bug != "omission")
        outputs += [encode_vote(height)] * has_vote + [MALFORMED_RECORD] * (bug == "failure")
        delay_ms = (height + 1) * HEIGHT_MS + ord(name) % 32 - item.time_ms
        return outputs + [encode_timer(0, delay_ms)] * (height < HEIGHTS)

    return ScriptedRuntime(run_step)


def create_engine(names="abc"):
    return LocalEngine(Simulator(PROTOCOL, {name: create_client(name) for name in names}))


def create_scenario(clients, *bugs, seed=0):
    """Each of `bugs` is a node and "CLIENT BUG HEIGHT". The client can be a shadow of that node."""
    rules = tuple(
        Inject(at=Match(time_ms=1), sender=0, receivers=(node,), data=bug.encode().hex())
        for node, bug in bugs
    )
    stakes = (1,) * len(clients)
    return Scenario(
        version=1,
        protocol="nerova",
        seed=seed,
        heights=HEIGHTS,
        clients=(*clients,),
        stakes=stakes,
        rules=rules,
    )


def submit_scenario(engine, scenario):
    return engine.run_scenarios([encode_scenario(scenario)], ())


def list_reports(engine, result):
    """Return the kind and the named clients of each report, after checking that it blocks and replays."""
    for report in result.reports:
        assert report.is_blocking
        assert report.kind != "deviation" or report.symptom.subjects == ("c",)
        assert is_report_reproduced(engine.simulator, decode_scenario(report.scenario, PROTOCOL), report)
    return {(report.kind, *report.named_clients) for report in result.reports}


def list_stored_scenarios(engine, builder):
    result = engine._finish_task(builder)
    stored = [item.scenario for item in (*result.candidates, *result.reports)]
    return {decode_scenario(item, PROTOCOL) for item in (*stored, *engine.take_observations().hit_scenarios)}


def test_vote_of_a_shadow_is_reported_although_the_run_diverges():
    engine = create_engine()
    with observe_task(engine.simulator) as builder:
        run_with_shadows(engine.simulator, create_scenario("abc", (0, "c vote 2"), (1, "b value 6")))
    assert [candidate.height for candidate in builder.hits.candidates] == [6]
    assert {(report.kind, *report.symptom.subjects) for report, _ in builder.sink.reports} == {
        ("deviation", "c")
    }


def test_other_value_of_a_shadow_is_stored_as_a_divergence_although_the_run_diverges():
    engine = create_engine()
    with observe_task(engine.simulator) as builder:
        run_with_shadows(engine.simulator, create_scenario("abc", (0, "c value 2"), (1, "b value 6")))
    results = map(engine.simulator.run, list_stored_scenarios(engine, builder))
    assert {divergence.height for result in results for divergence in result.divergences} == {2, 6}


@pytest.mark.parametrize("bug", ["value", "shadow_value", "failure"])
def test_every_scenario_of_the_search_is_stored_if_a_known_bug_has_its_symptom(bug):
    engine = create_engine()
    cause = Cause("known", "", ("c",), Behavior("different_value", "a different state root"))
    report = KnownReport("client_failure", "c: malformed outbox record", "c", id="known")
    scenarios = [create_scenario("abb", (0, f"c {bug} 2"), seed=seed) for seed in range(8)]
    with observe_task(engine.simulator, [cause], [report]) as builder:
        for scenario in scenarios:
            run_with_shadows(engine.simulator, scenario)
            builder.add_run(scenario, engine.simulator.run(scenario), is_unique=True)
    assert list_stored_scenarios(engine, builder) >= set(scenarios)


def test_run_that_diverges_only_in_a_variant_is_stored_after_a_hit_with_its_symptom():
    engine = create_engine()
    hit, variant = (create_scenario("abc", (2, "c value 2"), seed=seed) for seed in range(2))
    with observe_task(engine.simulator) as builder:
        builder.add_run(hit, engine.simulator.run(hit), is_unique=True)
        engine.simulator.run(variant)
        builder.add_run(plain := create_scenario("abc"), engine.simulator.run(plain), is_unique=True)
    assert list_stored_scenarios(engine, builder) == {hit, variant}


def test_experiments_store_a_divergence_of_each_client_and_height():
    engine = create_engine()
    bugs = [(node, f"{name} value {height}") for node, name in enumerate("abc") for height in (2, 3)]
    scenarios = {create_scenario("abc", bug) for bug in bugs}
    with observe_task(engine.simulator, has_stored_hit=True) as builder:
        assert all(engine.simulator.run(scenario).divergences for scenario in scenarios)
    assert list_stored_scenarios(engine, builder) == scenarios


@pytest.mark.parametrize("has_stored_hit", [False, True])
@pytest.mark.parametrize("clients", ["abcc", "abaa"], ids=["nodes", "shadows"])
def test_experiments_store_every_divergence_with_one_symptom_and_height(clients, has_stored_hit):
    engine = create_engine()
    scenarios = {create_scenario(clients, (node, "c value 2")) for node in (2, 3)}
    with observe_task(engine.simulator, has_stored_hit=has_stored_hit) as builder:
        for scenario in scenarios:
            run_with_shadows(engine.simulator, scenario)
    assert list_stored_scenarios(engine, builder) >= scenarios


def test_hit_is_not_also_stored_as_an_experiment():
    engine = create_engine()
    result = submit_scenario(engine, create_scenario("abc", (2, "c value 2")))
    assert result.candidates[0].scenario not in engine.take_observations().hit_scenarios


def test_first_analysis_stores_the_divergence_of_a_run_that_fills_a_cache():
    engine = create_engine()
    hit, other = create_scenario("abc", (2, "c value 2")), create_scenario("abc", (1, "b value 3"))
    trace_digest = engine.simulator.run(hit).trace_digest
    with observe_task(engine.simulator, has_stored_hit=True) as builder:
        builder.sink.repeated_digests.add(trace_digest)
        builder.sink.claim_divergence(*engine.simulator.run(hit).divergences)
        with exclude_work():
            engine.simulator.run(other)
    assert list_stored_scenarios(engine, builder) == {other}


def test_submitted_scenario_runs_on_every_build():
    (candidate,) = submit_scenario(
        create_engine("abcdef"), create_scenario("aaa", (0, "f value 2"))
    ).candidates
    assert ("f",) in candidate.clients


@pytest.mark.parametrize(
    ("clients", "bugs", "expected"),
    [
        ("aaa", [(0, "a failure 2"), (1, "c failure 4")], {("client_failure", "a"), ("client_failure", "c")}),
        ("aaa", [(0, "a failure 4"), (0, "c vote 2")], {("client_failure", "a"), ("deviation", *"abcd")}),
        ("aaa", [(0, "c shadow_failure 2")], {("client_failure", "c")}),
        ("aaa", [(0, "c shadow_vote 2")], {("deviation", *"abcd")}),
        ("aaa", [(0, "c shadow_omission 7")], {("deviation", *"abcd")}),
        ("aaa", [(0, "c shadow_halt 2")], {("deviation", *"abcd")}),
        ("aaa", [(0, "c halt 2")], {("lag", "c")}),
        ("abcc", [(2, "c failure 2"), (3, "c halt 4")], {("client_failure", "c"), ("lag", *"abcd")}),
    ],
)
def test_each_problem_of_a_scenario_gets_a_report(clients, bugs, expected):
    engine = create_engine("abcd")
    assert list_reports(engine, submit_scenario(engine, create_scenario(clients, *bugs))) == expected


def test_other_value_of_a_shadow_counts_although_it_fails_later():
    scenario = create_scenario("aaa", (0, "c value 2"), (0, "c failure 4"), (1, "a failure 6"))
    assert [candidate.height for candidate in submit_scenario(create_engine(), scenario).candidates] == [2]


def test_other_value_of_one_shadow_does_not_end_the_comparison_with_another():
    scenario = create_scenario("aaa", (0, "b value 3"), (0, "c vote 2"), (0, "c value 5"))
    deviations = run_with_shadows(create_engine().simulator, scenario).deviations
    assert [(item.height, *item.other_clients) for item in deviations if item.is_execution] == [
        (3, "b"),
        (5, "c"),
    ]


@pytest.mark.parametrize("function", [CONFIRMATION, "duplicates.DuplicateFinder.match_hit"])
def test_task_that_raises_still_has_its_observations(monkeypatch, function):
    engine = create_engine()
    failing, diverging = create_scenario("abc", (0, "a failure 2")), create_scenario("abc", (1, "b value 3"))
    voting = create_scenario("abc", (0, "c vote 2"))
    monkeypatch.setattr(f"forkhunt.triage.{function}", Mock(side_effect=RuntimeError))
    with pytest.raises(RuntimeError):
        engine.run_scenarios([*map(encode_scenario, (failing, diverging, voting))], ())
    observations = engine.take_observations()
    assert [item.scenario for item in observations.candidates] == [encode_scenario(diverging)]
    assert [item.scenario for item in observations.reports] == [encode_scenario(failing)]
    assert (encode_scenario(voting) in observations.hit_scenarios) == (function == CONFIRMATION)


def test_stall_of_a_build_with_a_known_stall_is_stored_if_there_is_a_finding():
    engine, scenario = create_engine(), create_scenario("abc", (2, "c halt 2"))
    known = KnownReport("lag", "specific to c", "c", id="known")
    with observe_task(engine.simulator, [Cause("known", "", ("b",))], [known]) as builder:
        builder.add_run(scenario, engine.simulator.run(scenario), is_unique=True)
    assert list_stored_scenarios(engine, builder) == {scenario}


def test_runs_that_fill_a_cache_for_the_triage_of_a_hit_change_no_result(monkeypatch):
    engine = create_engine()
    hit, other = create_scenario("abc", (2, "c value 2")), create_scenario("abc", (1, "b failure 3"))

    def fill_cache(*_):
        with exclude_work():
            engine.simulator.run(other)

    monkeypatch.setattr("forkhunt.triage.duplicates.DuplicateFinder.match_hit", fill_cache)
    result = submit_scenario(engine, hit)
    assert (len(result.candidates), result.reports) == (1, ())


@pytest.mark.parametrize(
    ("bug", "crash_height", "kind"),
    [("failure", 1, "client_failure"), ("failure", 100, "client_failure"), ("vote", 5, "deviation")],
)
def test_problem_of_a_shadow_counts_although_its_node_has_a_crash_rule(bug, crash_height, kind):
    engine, scenario = create_engine(), create_scenario("aaa", (0, f"c shadow_{bug} 4"))
    injection = structs.replace(scenario.rules[0], at=Match(time_ms=2 * HEIGHT_MS))
    crash = Crash(at=Match(crash_height, type="finalize"), nodes=(0,), down_ms=1)
    result = submit_scenario(engine, structs.replace(scenario, rules=(injection, crash)))
    assert list_reports(engine, result) == {(kind, *("abc" if kind == "deviation" else "c"))}


def test_outputs_that_a_shadow_omits_have_one_identity():
    scenario = create_scenario("aaa", (0, "c shadow_omission 7"), (1, "c shadow_halt 2"))
    assert {report.key for report in submit_scenario(create_engine(), scenario).reports} == {
        "c: omitted output"
    }


@pytest.mark.parametrize("restart_output", [encode_finalization(1, bytes(17)), MALFORMED_RECORD])
def test_submitted_scenario_runs_until_the_restart_after_its_last_height(restart_output):
    def run_step(item):
        return [restart_output if item.time_ms else encode_finalization(1, bytes(16) + b"-")]

    engine = LocalEngine(Simulator(PROTOCOL, dict.fromkeys("ab", ScriptedRuntime(run_step))))
    crash = Crash(at=Match(1, type="finalize"), nodes=(0,))
    result = submit_scenario(engine, structs.replace(create_scenario("ab"), heights=1, rules=(crash,)))
    assert result.candidates or "client_failure" in {report.kind for report in result.reports}


def test_restart_after_the_last_height_does_not_wait_for_a_day():
    start_times_ms = []

    def run_step(item):
        start_times_ms.append(item.time_ms)
        return [encode_finalization(height, b"v") for height in (1, 2)]

    engine = LocalEngine(Simulator(PROTOCOL, dict.fromkeys("ab", ScriptedRuntime(run_step))))
    crash = Crash(at=Match(1, type="finalize"), nodes=(0,), down_ms=86_400_000)
    submit_scenario(engine, structs.replace(create_scenario("ab"), heights=1, rules=(crash,)))
    assert max(start_times_ms) == 60_000
