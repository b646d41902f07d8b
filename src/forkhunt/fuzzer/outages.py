"""Outages that leave a daemon's cluster a bare quorum (journal/decisions/daemon-search.md)."""

import math
from collections.abc import Sequence
from itertools import pairwise
from random import Random
from typing import Final

from msgspec import structs

from forkhunt.fuzzer import tuning
from forkhunt.fuzzer.faults import generate_disk_fault
from forkhunt.fuzzer.operations import make_graceful
from forkhunt.model.events import DaemonEvent
from forkhunt.model.groups import shuffle_nodes, sort_nodes, take_within
from forkhunt.model.protocol import Protocol
from forkhunt.model.scenario import Crash, Delay, Match, Nodes, Partition, Pause, Rule, Scenario, add_rules

# `time_scale` makes an election or a round about this long.
ROUND_MS: Final = 500
_OUTAGE_KINDS: Final = ("both", "both", "outbound", "outbound", "inbound", "crash", "stop", "pause", "delay")
_ROTATION_LENGTHS: Final = (2, 3, 4, 6, 8)
_ELECTION_PROBABILITY: Final = 0.25
_MIN_HEIGHT_MS: Final = ROUND_MS // 10
# Elections and absent nodes slow the workload by about this factor.
_SLOWDOWN_FACTOR: Final = 2


def take_minority(protocol: Protocol, scenario: Scenario, order: Sequence[int]) -> Nodes:
    """Return as many early nodes of `order` as a quorum can spare, and at least one."""
    weights = protocol.get_initial_weights(scenario)
    return sort_nodes(
        take_within(order, weights, sum(weights) - protocol.get_quorum(sum(weights))) or order[:1]
    )


def extend_run(scenario: Scenario, events: Sequence[DaemonEvent], start_ms: int, end_ms: int) -> Scenario:
    """Return `scenario` with enough heights to last until `end_ms`. Its run has `events` until `start_ms`."""
    first_times = {event.height: event.time_ms for event in reversed(events)}
    gaps = sorted(later - earlier for earlier, later in pairwise(sorted(first_times.values())))
    # Most shorter gaps are within bursts of requests, and the longest are outages.
    height_ms = max(_MIN_HEIGHT_MS, gaps[len(gaps) * 4 // 5] if gaps else ROUND_MS)
    height = max((event.height for event in events if event.time_ms <= start_ms), default=1)
    count = math.ceil((end_ms - start_ms) / height_ms / _SLOWDOWN_FACTOR)
    return structs.replace(scenario, heights=max(scenario.heights, height + count + 1))


def add_outage(
    random: Random, protocol: Protocol, scenario: Scenario, height: int, *, restarts_quorum: bool
) -> Scenario:
    """Leave only a quorum from `height` on, for long enough that the others need a snapshot or block sync.

    With `restarts_quorum`, its nodes restart meanwhile. They lose the entries that they kept only in memory,
    or write a snapshot as they stop. Whatever their limits are, the others then often need a state transfer.
    """
    nodes = take_minority(protocol, scenario, shuffle_nodes(random, range(len(scenario.clients))))
    duration_ms = random.randint(2 * ROUND_MS, 5 * ROUND_MS) + 3 * ROUND_MS * restarts_quorum
    rules: list[Rule] = [Partition(at=Match(height), nodes=nodes, duration_ms=duration_ms)]
    if random.random() < tuning.EVEN_PROBABILITY:
        crash = Crash(at=Match(height), nodes=nodes, down_ms=duration_ms)
        rules = [make_graceful(random, crash) if random.random() < tuning.OCCASIONAL_PROBABILITY else crash]
    if not restarts_quorum:
        return add_rules(scenario, rules)
    height = random.randint(height + 2, max(scenario.heights, height + 5))
    others = sort_nodes(set(range(len(scenario.clients))) - set(nodes))
    restart = Crash(at=Match(height), nodes=others, down_ms=1, disk="cache")
    rules.append(make_graceful(random, restart) if random.random() < tuning.EVEN_PROBABILITY else restart)
    return add_rules(structs.replace(scenario, heights=max(scenario.heights, height + 2)), rules)


def _create_outage(random: Random, kind: str, at: Match, nodes: Nodes, duration_ms: int) -> Rule:
    """Only a partition or a pause can start at another node's event, so the others use the time of `at`."""
    timed = Match(time_ms=at.time_ms)
    match kind:
        case "both" | "outbound" | "inbound":
            return Partition(at=at, nodes=nodes, direction=kind, duration_ms=duration_ms)
        case "pause":
            return Pause(at=at, nodes=nodes, duration_ms=duration_ms)
        case "delay":
            at, delay_ms = structs.replace(timed, senders=nodes), random.randint(ROUND_MS // 8, ROUND_MS)
            return Delay(at=at, duration_ms=duration_ms, delay_ms=delay_ms)
    crash = generate_disk_fault(random, Crash(at=timed, nodes=nodes, down_ms=duration_ms))
    return make_graceful(random, crash) if kind == "stop" else crash


def _select_sync(random: Random, nodes: Sequence[int], time_ms: int, max_skip: int) -> Match:
    """Select one of a node's next syncs, before which it has sent the most that a crash can take back."""
    senders, skip = (random.choice(nodes),), int((max_skip + 1) ** random.random()) - 1
    return Match(type="before_sync", senders=senders, time_ms=time_ms, skip=skip, path="*")


def generate_rotation(
    random: Random, protocol: Protocol, scenario: Scenario, start_ms: int, absent_nodes: Sequence[int]
) -> tuple[list[Rule], int]:
    """Return outages of one minority after another from `start_ms` on, and when the last one starts.

    Most start as the previous minority returns, so the quorum depends on nodes that are still catching up.
    The others start within the election that the previous one causes. `absent_nodes` return at `start_ms`.
    """
    kinds, rules, end_ms = random.sample(_OUTAGE_KINDS, random.randint(1, 3)), list[Rule](), start_ms
    max_duration_ms, has_crashes = random.choice((2, 4)) * ROUND_MS, random.random() < tuning.EVEN_PROBABILITY
    for _ in range(random.choice(_ROTATION_LENGTHS)):
        order, kind = shuffle_nodes(random, range(len(scenario.clients))), random.choice(kinds)
        if random.random() >= tuning.OCCASIONAL_PROBABILITY:
            order.sort(key=lambda node: node in absent_nodes)
        nodes, duration_ms = (
            take_minority(protocol, scenario, order),
            random.randint(ROUND_MS, max_duration_ms),
        )
        voters = [node for node in order if node not in (*absent_nodes, *nodes)]
        if rules and voters and random.random() < _ELECTION_PROBABILITY:
            # The winner gets its votes, and cannot use them.
            at, kind = _select_sync(random, voters, start_ms + ROUND_MS // 4, 4), "outbound"
            duration_ms += end_ms - at.time_ms
        elif absent_nodes and random.random() < tuning.USUAL_PROBABILITY:
            # A returning node writes as soon as it learns of a new term, or gets data.
            at = _select_sync(random, absent_nodes, end_ms, 16)
            if has_crashes and at.senders and random.random() < tuning.EVEN_PROBABILITY:
                rules.append(generate_disk_fault(random, Crash(at=at, nodes=at.senders, down_ms=1)))
        else:
            at = Match(time_ms=end_ms + random.choice((0, random.randint(0, ROUND_MS))))
        rules.append(_create_outage(random, kind, at, nodes, duration_ms))
        absent_nodes, start_ms, end_ms = nodes, at.time_ms, at.time_ms + duration_ms
    return rules, start_ms
