"""Outages of one minority after another, and runs that last until the last one."""

from itertools import pairwise
from random import Random

import pytest

from forkhunt.files.plugins import load_protocol
from forkhunt.fuzzer.outages import ROUND_MS, extend_run, generate_rotation
from forkhunt.model.events import DaemonEvent
from forkhunt.model.scenario import Crash, Delay, add_rules
from forkhunt.model.scenario_factory import create_scenario
from forkhunt.model.scenario_validation import validate_scenario

pytestmark = pytest.mark.slow


def get_nodes(rule):
    return rule.at.senders if isinstance(rule, Delay) else rule.nodes


@pytest.mark.parametrize(("name", "node_count", "minority_count"), [("daemon", 5, 2), ("bft-daemon", 4, 1)])
def test_most_outages_start_as_the_previous_minority_returns(name, node_count, minority_count):
    protocol, random = load_protocol(name), Random(0)
    scenario = create_scenario(protocol, ("a",) * node_count)
    overlaps, is_early, rule_types = [], [], set()
    for _ in range(50):
        rules, last_ms = generate_rotation(random, protocol, scenario, 700, [0])
        validate_scenario(add_rules(scenario, rules), protocol)
        # The other crashes interrupt a returning node.
        rules = [rule for rule in rules if not (isinstance(rule, Crash) and rule.at.path)]
        assert {len(get_nodes(rule)) for rule in rules} == {minority_count}
        assert rules[0].at.time_ms >= 700
        assert rules[-1].at.time_ms == last_ms
        rule_types.update(map(type, rules))
        for earlier, later in pairwise(rules):
            end_ms = earlier.at.time_ms + (
                earlier.down_ms if isinstance(earlier, Crash) else earlier.duration_ms
            )
            assert earlier.at.time_ms < later.at.time_ms <= end_ms + ROUND_MS
            is_early.append(later.at.time_ms < end_ms)
            overlaps.append(bool(set(get_nodes(earlier)) & set(get_nodes(later))))
    assert len(rule_types) == 4
    assert 0 < sum(is_early) < len(is_early) / 3
    assert 0 < sum(overlaps) < len(overlaps) / 4


def test_burst_of_heights_does_not_lengthen_the_extension_of_a_run():
    scenario = create_scenario(load_protocol("daemon"), ("a",) * 3, heights=10)
    times = 0, 300, 600, 900, *range(901, 907)
    events = [
        DaemonEvent(time_ms, 0, 0, True, "write", "/log", index + 1, 0) for index, time_ms in enumerate(times)
    ]
    assert extend_run(scenario, events, 1000, 7000).heights == 21
    assert extend_run(scenario, events, 0, 600) == scenario
