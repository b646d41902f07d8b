"""Adds a fault to a daemon's scenario, at an event that its run had (journal/decisions/daemon-search.md).

A run is deterministic, so the next one reaches that event in the same state. Repeating this builds a series
of faults, each within the election or recovery that the previous one caused.
"""

import posixpath
import re
from collections import Counter, defaultdict
from collections.abc import Callable, Hashable, Sequence
from fnmatch import fnmatchcase
from math import inf
from random import Random
from typing import Final

from msgspec import structs

from forkhunt.fuzzer import tuning
from forkhunt.fuzzer.faults import generate_disk_fault
from forkhunt.fuzzer.operations import make_graceful
from forkhunt.fuzzer.outages import ROUND_MS, extend_run, generate_rotation, take_minority
from forkhunt.fuzzer.request_generator import RequestGenerator
from forkhunt.fuzzer.restart_cycles import RESTART_CYCLES_MS, add_restart_cycles
from forkhunt.model.events import CHECK_PREFIX, REPLY_PREFIX, REQUEST_PREFIX, DaemonEvent
from forkhunt.model.groups import shuffle_nodes, sort_nodes
from forkhunt.model.protocol import Protocol
from forkhunt.model.requests import get_request
from forkhunt.model.scenario import Crash, Match, Nodes, Partition, Rule, Scenario, Submit
from forkhunt.simulator.result import RunResult

# Counters and random names, and the characters that a glob interprets.
_VARIABLE_PART: Final = re.compile(r"[0-9a-f]{8,}|\d+|[*?[]")
# After its reply, a request can still have effects on other nodes, or in the background.
_EFFECT_MS: Final = ROUND_MS // 4
# In events of one node.
_MOVE_DISTANCES: Final = (4, 12, 40)


def _get_kind(event: DaemonEvent) -> tuple[str, str]:
    return event.name, _VARIABLE_PART.sub("*", event.detail) if event.is_file_operation else ""


def _choose_group(
    random: Random, events: Sequence[DaemonEvent], get_key: Callable[[DaemonEvent], Hashable]
) -> list[DaemonEvent]:
    groups = defaultdict(list)
    for event in events:
        groups[get_key(event)].append(event)
    return random.choice(list(groups.values()))


def choose_event(random: Random, events: Sequence[DaemonEvent]) -> DaemonEvent:
    """Draw a directory and a kind before an occurrence, so that a rare kind is as likely as any."""
    events = _choose_group(random, events, lambda event: (event.is_file_operation, event.is_request))
    if events[0].is_file_operation:
        events = _choose_group(random, events, lambda event: posixpath.dirname(event.detail))
        # Just before a sync, a node has sent the most that a power loss can still take back.
        if random.randrange(3) == 0:
            events = [event for event in events if event.name == "before_sync"] or events
    events = _choose_group(random, events, _get_kind)
    # A burst of occurrences counts as one.
    return random.choice(_choose_group(random, events, lambda event: 4 * event.time_ms // ROUND_MS))


def create_match(events: Sequence[DaemonEvent], event: DaemonEvent) -> Match:
    """Return the match that selects `event`, one of a run's `events`, as its first output.

    An event without a name stands for its time.
    """
    if not event.name:
        return Match(time_ms=event.time_ms)
    name, glob = _get_kind(event)
    key = event.node, event.restart_count, event.name, event.height, event.round
    skip = 0
    for earlier in events:
        if earlier is event:
            break
        if (earlier.node, earlier.restart_count, earlier.name, earlier.height, earlier.round) == key:
            skip += not event.is_file_operation or fnmatchcase(earlier.detail, glob)
    at = Match(event.height, senders=(event.node,), skip=skip, restarts=event.restart_count)
    if event.is_file_operation:
        return structs.replace(at, type=name, path=glob)
    return structs.replace(at, event=name, round=event.round)


class EventFaultGenerator:
    """Extends `scenario`, whose run gave `result`. That must have events."""

    def __init__(self, random: Random, protocol: Protocol, scenario: Scenario, result: RunResult) -> None:
        self._random, self._protocol, self._scenario = random, protocol, scenario
        self._events = [event for event in result.events if not event.name.startswith(CHECK_PREFIX)]
        self._start_times = result.rule_start_times
        self._fault_times = sorted(
            time_ms
            for index, time_ms in self._start_times.items()
            if time_ms and not isinstance(scenario.rules[index], Submit)
        ) or [1]

    def _list_events(self, start_ms: int, end_ms: float = inf) -> Sequence[DaemonEvent]:
        return [event for event in self._events if start_ms <= event.time_ms <= end_ms] or self._events

    def _create_crash(self, at: Match, nodes: Nodes, down_ms: int) -> Crash:
        return generate_disk_fault(self._random, Crash(at=at, nodes=nodes, down_ms=down_ms))

    def _finish(self, event: DaemonEvent, rules: Sequence[Rule]) -> Scenario:
        # A run that ended with the event's height would show no effect of the fault.
        heights = max(self._scenario.heights, event.height + 1)
        return structs.replace(self._scenario, rules=tuple(rules), heights=heights)

    def _choose_late_event(self) -> DaemonEvent:
        start_ms = self._random.choices((0, self._fault_times[0], self._fault_times[-1]), (1, 7, 12))[0]
        return choose_event(self._random, self._list_events(start_ms))

    def _choose_change_event(self) -> DaemonEvent:
        last_ms = self._fault_times[-1]
        return choose_event(self._random, self._list_events(last_ms + 1, last_ms + 5 * ROUND_MS))

    def _list_request_effects(self) -> dict[Hashable, list[DaemonEvent]]:
        """Return the events of all nodes from each request until soon after its end, by template and kind."""
        effects: dict[Hashable, list[DaemonEvent]] = defaultdict(list)
        end_times: dict[str, float] = {}
        names = {request.request for request in map(get_request, self._scenario.rules) if request}
        for event in self._events:
            name = event.name.partition(".")[2]
            if event.is_request and name in names:
                end_times[name] = event.time_ms + (
                    ROUND_MS if event.name.startswith(REQUEST_PREFIX) else _EFFECT_MS
                )
            for template, end_ms in end_times.items():
                if event.time_ms <= end_ms and (name == template or not event.is_request):
                    effects[template, _get_kind(event)].append(event)
        return effects

    def add_request_crash(self) -> Scenario:
        """Crash a node at a request, at its reply, or at one of the operations that it causes."""
        random = self._random
        if not (effects := self._list_request_effects()):
            return self.add_crash()
        # A kind that every request has, such as a sync of the log, is no likelier than one that few have.
        kinds = Counter(_get_kind(events[0]) for events in effects.values())
        weights = [kinds[_get_kind(events[0])] ** -0.5 for events in effects.values()]
        event = random.choice(random.choices(list(effects.values()), weights)[0])
        return self._add_crash_at(event)

    def add_power_loss_at_reply(self, generator: RequestGenerator) -> Scenario:
        """Cut the power of a node, and often of all, just as it acknowledges a write that has a check."""
        random = self._random
        names = {
            REPLY_PREFIX + request.request
            for request in map(get_request, self._scenario.rules)
            if request and generator.templates[request.request].check is not None
        }
        if not (replies := [event for event in self._events if event.name in names]):
            return self.add_request_crash()
        event = random.choice(_choose_group(random, replies, _get_kind))
        crashes = [Crash(at=create_match(self._events, event), nodes=(event.node,), down_ms=1)]
        others = sort_nodes(set(range(len(self._scenario.clients))) - {event.node})
        if others and random.randrange(4):
            crashes.append(Crash(at=Match(time_ms=event.time_ms + 1), nodes=others, down_ms=1))
        return self._finish(event, (*self._scenario.rules, *crashes))

    def add_requests(self, generator: RequestGenerator) -> Scenario:
        """Send requests at an event, such as an election, a snapshot or a step of a recovery."""
        event = self._choose_late_event()
        scenario = self._finish(event, self._scenario.rules)
        return generator.add_requests(scenario, create_match(self._events, event))

    def add_crash(self) -> Scenario:
        """Crash a node at one of its events, and often again within its recovery."""
        return self._add_crash_at(self._choose_late_event())

    def _add_crash_at(self, event: DaemonEvent) -> Scenario:
        random = self._random
        nodes, down_ms = (event.node,), random.choice((1, 1, 30, ROUND_MS, 3 * ROUND_MS))
        crashes = [self._create_crash(create_match(self._events, event), nodes, down_ms)]
        if random.random() < tuning.OCCASIONAL_PROBABILITY:
            crashes[0] = make_graceful(random, crashes[0])
        while random.random() < 1 / 3:
            skip = random.randrange(random.choice((8, 40, 150)))
            at = Match(path="*", restarts=event.restart_count + len(crashes), skip=skip)
            crashes.append(self._create_crash(at, nodes, 1))
        if random.random() < 1 / 3:
            crashes += self._create_concurrent_crashes(event)
        return self._finish(event, (*self._scenario.rules, *crashes))

    def _create_concurrent_crashes(self, event: DaemonEvent) -> list[Crash]:
        """The other nodes do the same work at about the time of `event`, so each tries a point of its own."""
        events_by_node = defaultdict(list)
        for item in self._list_events(event.time_ms - _EFFECT_MS // 2, event.time_ms + _EFFECT_MS // 2):
            if item.is_file_operation and item.node != event.node and item.node < len(self._scenario.clients):
                events_by_node[item.node].append(item)
        return [
            self._create_crash(create_match(self._events, choose_event(self._random, events)), (node,), 1)
            for node, events in events_by_node.items()
        ]

    def move_crash(self) -> Scenario:
        """Move a crash to a slightly earlier event of its node. A nearly equal state can hide the bug."""
        random, rules = self._random, list(self._scenario.rules)
        crashes = [
            (time_ms, index, rule)
            for index, time_ms in sorted(self._start_times.items())
            if isinstance(rule := rules[index], Crash)
        ]
        if not crashes:
            return self.add_crash()
        time_ms, index, crash = random.choice((max(crashes), random.choice(crashes)))
        node = random.choice(crash.nodes)
        events = [item for item in self._events if item.node == node and item.time_ms <= time_ms]
        if not (events := events[-random.choice(_MOVE_DISTANCES) :]):
            return self.add_crash()
        moved = self._create_crash(create_match(self._events, random.choice(events)), (node,), crash.down_ms)
        others = tuple(other for other in crash.nodes if other != node)
        rules[index : index + 1] = [moved, *[structs.replace(crash, nodes=others)] * bool(others)]
        return structs.replace(self._scenario, rules=tuple(rules))

    def add_restart_cycles(self, generator: RequestGenerator) -> Scenario:
        """From an event on, restart its node repeatedly, each time right after requests."""
        event = self._choose_late_event()
        rules, _ = self._end_faults(event.time_ms)
        node = event.node % len(self._scenario.clients)
        start = Match(senders=(node,), restarts=event.restart_count, time_ms=event.time_ms)
        names = sorted(
            {item.name for item in self._events if not (item.is_file_operation or item.is_request)}
        )
        end_ms = event.time_ms + RESTART_CYCLES_MS
        scenario = extend_run(self._finish(event, rules), self._events, event.time_ms, end_ms)
        return add_restart_cycles(self._random, generator, scenario, start, names)

    def add_rotation(self, generator: RequestGenerator) -> Scenario:
        """From an event on, cut one minority off after another, often with writes that have checks."""
        random, event = self._random, self._choose_change_event()
        start_ms = event.time_ms + random.choice((1, random.randint(1, ROUND_MS // 8)))
        rules, absent_nodes = self._end_faults(start_ms)
        outages, end_ms = generate_rotation(
            random, self._protocol, self._scenario, start_ms, sorted(absent_nodes) or [event.node]
        )
        scenario = extend_run(self._finish(event, (*rules, *outages)), self._events, start_ms, end_ms)
        if generator.has_requests and random.random() < tuning.EVEN_PROBABILITY:
            at = Match(time_ms=random.choice(outages).at.time_ms + random.randint(0, ROUND_MS))
            return generator.add_writes(scenario, at)
        return scenario

    def add_earlier_crash(self) -> Scenario:
        """Just before all faults, crash a node that crashes again later, and then reads what this left."""
        rules, first_ms = self._scenario.rules, self._fault_times[0]
        nodes = {node for rule in rules if isinstance(rule, Crash) for node in rule.nodes}
        events = self._list_events(first_ms - ROUND_MS // 5, first_ms + ROUND_MS // 10)
        if not (events := [event for event in events if event.node in nodes and event.is_file_operation]):
            return self.add_crash()
        event = choose_event(self._random, events)
        crash = self._create_crash(create_match(self._events, event), (event.node,), 1)
        return self._finish(event, (*rules, crash))

    def _end_faults(self, time_ms: int) -> tuple[list[Rule], set[int]]:
        """Return the rules up to `time_ms`, with outages that end then, and the nodes of those outages."""
        rules, absent_nodes = list[Rule](), set[int]()
        for index, rule in enumerate(self._scenario.rules):
            elapsed_ms = time_ms - self._start_times.get(index, time_ms + 1)
            field = "down_ms" if isinstance(rule, Crash) else "duration_ms"
            if isinstance(rule, Crash | Partition) and 0 <= elapsed_ms < getattr(rule, field):
                absent_nodes.update(rule.nodes)
                rules.append(structs.replace(rule, **{field: elapsed_ms + 1}))
            elif elapsed_ms >= 0 or isinstance(rule, Submit):
                rules.append(rule)
        return rules, absent_nodes

    def _choose_minority(self, event: DaemonEvent, absent_nodes: set[int]) -> Nodes:
        """Prefer the leader or the node of `event`, and avoid the `absent_nodes` of the previous quorum."""
        leaders = [
            item.node for item in self._events if item.name == "leader" and item.time_ms <= event.time_ms
        ]
        first = leaders[-1] if leaders and self._random.random() < 5 / 6 else event.node
        order = shuffle_nodes(self._random, range(len(self._scenario.clients)))
        order.sort(key=lambda node: (node in absent_nodes, node != first, node == event.node))
        return take_minority(self._protocol, self._scenario, order)

    def add_quorum_change(self) -> Scenario:
        """At an event, replace the quorum by one that shares few nodes with it, and often crash those.

        Safety then rests on what the shared nodes remember.
        """
        random, event = self._random, self._choose_change_event()
        # A later time lets the messages that follow the event leave or arrive.
        is_before_sync = event.name == "before_sync"
        delay_ms = 0 if is_before_sync else random.choice((0, 0, 1, random.randint(2, ROUND_MS // 8)))
        time_ms = event.time_ms + delay_ms
        timed = Match(time_ms=max(time_ms, event.time_ms + 1))
        at = create_match(self._events, event) if not delay_ms else timed
        rules, absent_nodes = self._end_faults(time_ms)
        minority = self._choose_minority(event, absent_nodes)
        partition = Partition(at=at, nodes=minority, duration_ms=random.randint(3 * ROUND_MS, 6 * ROUND_MS))
        # A leader that still receives gets its last acknowledgments. One that does not keeps its own log.
        still_receives = is_before_sync or random.random() < 1 / 3
        rules.append(structs.replace(partition, direction="outbound" if still_receives else "both"))
        # An isolated leader appends these, and cannot commit them.
        rules += [
            Submit(at=timed, node=random.choice(minority), transaction=f"t{time_ms}={index}")
            for index in range(random.choice((0, 1, 1) if still_receives else (1, 3, 8, 8)))
        ]
        shared_nodes = sort_nodes(set(range(len(self._scenario.clients))) - absent_nodes - set(minority))
        if shared_nodes and (is_before_sync or random.random() < 2 / 3):
            rules.append(self._create_crash(at if shared_nodes == (event.node,) else timed, shared_nodes, 1))
        return self._finish(event._replace(height=event.height + 1), rules)
