"""Restarts one daemon again and again, each time right after a few requests.

A restart costs a fraction of a run, and checks all that the requests left on the disk
(journal/decisions/daemon-search.md).
"""

from collections.abc import Sequence
from random import Random
from typing import Final

from msgspec import structs

from forkhunt.fuzzer import tuning
from forkhunt.fuzzer.faults import generate_disk_fault
from forkhunt.fuzzer.operations import make_graceful
from forkhunt.fuzzer.outages import ROUND_MS
from forkhunt.fuzzer.request_generator import RequestGenerator
from forkhunt.model.events import REPLY_PREFIX, REQUEST_PREFIX
from forkhunt.model.requests import get_request
from forkhunt.model.scenario import Crash, Match, Rule, Scenario, add_rules

_CYCLE_COUNT: Final = 8
# A start, a reconnection and the requests take about two rounds.
RESTART_CYCLES_MS: Final = _CYCLE_COUNT * 2 * ROUND_MS


def _create_trigger(random: Random, generator: RequestGenerator, burst: Sequence[Rule], at: Match) -> Match:
    """Select the last request of `burst`, which is sent even if the others fail, or sometimes its reply."""
    requests = filter(None, map(get_request, burst))
    *earlier, last = ((*generator.templates[item.request].before, item.request) for item in requests)
    prefix, name = REQUEST_PREFIX, last[0]
    if random.random() < tuning.OCCASIONAL_PROBABILITY and not generator.templates[last[-1]].may_fail:
        prefix, name = REPLY_PREFIX, last[-1]
    skip = sum(names.count(name) for names in earlier)
    return Match(senders=at.senders, restarts=at.restarts, time_ms=at.time_ms, event=prefix + name, skip=skip)


def add_restart_cycles(
    random: Random, generator: RequestGenerator, scenario: Scenario, start: Match, event_names: Sequence[str]
) -> Scenario:
    """Return `scenario` with cycles of the node of `start` from its time and restart on.

    In some scenarios, each restarted process also gets requests at one of `event_names`.
    """
    assert start.senders is not None
    nodes, heights = start.senders, scenario.heights
    # After a longer downtime, the node also has to catch up.
    down_ms = random.choice((1, 1, 1, 2 * ROUND_MS)) if len(scenario.clients) > 1 else 1
    has_event = bool(event_names) and random.random() < tuning.USUAL_PROBABILITY and down_ms > 1
    event_name = random.choice(event_names) if has_event else None
    for index in range(_CYCLE_COUNT if down_ms == 1 else _CYCLE_COUNT // 2):
        at = structs.replace(start, restarts=start.restarts + index, type="finalize")
        if event_name is not None and index:
            event = structs.replace(at, type=None, event=event_name)
            scenario = generator.add_varied_requests(scenario, event, nodes)
        rule_count, scenario = len(scenario.rules), generator.add_sequence(scenario, at, nodes)
        trigger = _create_trigger(random, generator, scenario.rules[rule_count:], at)
        crash = generate_disk_fault(random, Crash(at=trigger, nodes=nodes, down_ms=down_ms))
        is_graceful = random.random() < tuning.OCCASIONAL_PROBABILITY
        scenario = add_rules(scenario, [make_graceful(random, crash) if is_graceful else crash])
    # Many of the writes fail, or end with their process.
    return structs.replace(scenario, heights=(heights + scenario.heights) // 2)
