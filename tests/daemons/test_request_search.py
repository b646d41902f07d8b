"""The search generates, mutates and extends requests."""

from collections import Counter
from random import Random

import pytest

from forkhunt.engine.local import LocalEngine
from forkhunt.files.loading import load_campaign
from forkhunt.fuzzer.daemon_generator import DaemonGenerator
from forkhunt.fuzzer.generator import Generator
from forkhunt.fuzzer.mutators import Mutator
from forkhunt.fuzzer.request_generator import draw_value
from forkhunt.fuzzer.restart_cycles import add_restart_cycles
from forkhunt.model.request_validation import validate_request
from forkhunt.model.requests import Request, Variable, get_request
from forkhunt.model.scenario import Crash, Match, Submit
from forkhunt.model.scenario_codec import decode_scenario, encode_scenario
from forkhunt.model.scenario_factory import create_scenario
from forkhunt.triage.detection.self_disagreement import list_faultless_requests
from forkhunt.triage.detection.sink import collect_reports

pytestmark = pytest.mark.slow


def create_generator(store, simulator):
    campaign, _ = load_campaign(store.campaign_path)
    descriptions = [build.daemon for build in campaign.builds.values()]
    return Generator(Random(0), simulator.protocol, simulator.client_names, campaign.search, {}, descriptions)


def list_requests(scenario):
    return list(filter(None, map(get_request, scenario.rules)))


def test_low_keys_are_the_most_popular():
    random = Random(0)
    counts = Counter(draw_value(random, Variable(prefix="k", count=8)) for _ in range(4000))
    assert set(counts) == {f"k{index}" for index in range(8)}
    assert counts["k0"] > 1.5 * counts["k1"] > 3 * counts["k7"]


def test_scenarios_and_mutants_have_valid_requests_of_different_mixes(store):
    simulator = store.load_simulator()
    generator, description = create_generator(store, simulator), simulator.runtimes["a"].daemon.description
    mixes, changed_count = set(), 0
    for _ in range(200):
        parent = generator.generate_scenario(3)
        mutant = Mutator(generator).mutate(parent)
        assert decode_scenario(encode_scenario(mutant), simulator.protocol) == mutant
        for request in list_requests(mutant):
            validate_request(request, description.requests, description.variables, ())
        mixes.add(frozenset(request.request for request in list_requests(parent)))
        changed_count += bool(set(list_requests(mutant)) - set(list_requests(parent)))
    assert set().union(*mixes) == {"put", "create", "delete", "clear"}
    assert len(mixes) > 8
    assert changed_count > 40


@pytest.mark.parametrize("arguments", [(), ("-no-sync",)])
def test_series_aims_crashes_at_requests_and_finds_only_a_real_loss(store, arguments):
    store.write_campaign(*arguments, replace=("[daemon]\n", "[daemon]\nsingle_node = true\n"))
    simulator = store.load_simulator()
    series, triggers, loss_count, run_count = (
        DaemonGenerator(create_generator(store, simulator), ()),
        set(),
        0,
        0,
    )
    while run_count < 80:
        # The store does not replicate, so only a single node has every write.
        if len((scenario := series.generate_scenario()).clients) == 1:
            result, run_count = simulator.run(scenario), run_count + 1
            series.add_run(scenario, result)
            loss_count += bool(result.violations)
            crashes = (scenario.rules[index] for index in result.fired_rules)
            triggers |= {
                (rule.at.event or "file").split(".")[0] for rule in crashes if isinstance(rule, Crash)
            }
    assert {"request", "reply", "file"} <= triggers
    assert bool(loss_count) == bool(arguments)


def test_restart_cycles_crash_each_process_after_its_own_requests(store):
    simulator = store.load_simulator()
    generator = create_generator(store, simulator)
    scenario = create_scenario(simulator.protocol, ("a",), heights=200)
    scenario = add_restart_cycles(Random(0), generator.requests, scenario, Match(senders=(0,)), ())
    result = simulator.run(scenario)
    assert result.fired_rules == set(range(len(scenario.rules)))
    last_events = {event.restart_count: event for event in result.events}
    crashes = [rule for rule in scenario.rules if isinstance(rule, Crash)]
    assert len(crashes) == max(last_events) == 8
    assert all(last_events[index].is_request for index, crash in enumerate(crashes) if not crash.grace_ms)
    assert (result.ending, result.violations) == ("finished", ())


def create_cycles(store):
    """Only the write of the third process is lost."""
    store.write_campaign("-no-sync")
    rules = []
    for count, name in enumerate(("delete", "clear", "create")):
        at = Match(senders=(0,), restarts=count, type="finalize")
        crash = Crash(at=Match(senders=(0,), restarts=count, event=f"reply.{name}"), nodes=(0,), down_ms=1)
        rules += Submit(at=at, transaction=Request(name)), crash
    result = store.run(*rules, heights=20)
    assert len(result.fired_rules) == 6
    return store.scenario, result


def test_minimizer_removes_the_cycles_before_the_faulty_one(store):
    scenario, result = create_cycles(store)
    simulator = store.load_simulator()
    [observed] = collect_reports(simulator, scenario, result)
    report = LocalEngine(simulator).minimize_report(observed.report)
    rules = decode_scenario(report.minimized_scenario, simulator.protocol).rules
    assert [type(rule) for rule in rules] == [Submit, Crash]


def test_requests_of_later_cycles_are_sent_without_the_crashes(store):
    result = store.run(*list_faultless_requests(*create_cycles(store)), heights=20)
    assert {"reply.delete", "reply.clear", "reply.create"} <= {event.name for event in result.events}
