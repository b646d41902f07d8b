"""Extends a daemon's scenario with a fault or request at the moment at which a node runs rare code.

That is often within a recovery, a catch-up or a maintenance operation. The rules select the node's events or
a time, and never an address, so that they also apply to other builds (journal/decisions/daemon-feedback.md).
"""

from collections import Counter
from collections.abc import Callable, Sequence
from random import Random
from typing import Final

from msgspec import structs

from forkhunt.fuzzer import tuning
from forkhunt.fuzzer.code_corpus import CodeCorpus, Target, is_extensible
from forkhunt.fuzzer.event_faults import EventFaultGenerator, choose_event, create_match
from forkhunt.fuzzer.generator import Generator
from forkhunt.fuzzer.operations import add_member_changes
from forkhunt.fuzzer.outages import ROUND_MS, add_outage, extend_run
from forkhunt.fuzzer.races import CPU_COUNTS, SUSPENSION_DURATIONS_MS, create_resumption_crash, create_start
from forkhunt.fuzzer.request_generator import RequestGenerator
from forkhunt.model.events import CodeStep, DaemonEvent
from forkhunt.model.groups import sort_nodes
from forkhunt.model.node_rules import SUSPEND_EVENT
from forkhunt.model.protocol import Protocol
from forkhunt.model.scenario import (
    Crash,
    Delay,
    Hold,
    Match,
    Partition,
    Pause,
    Rule,
    Scenario,
    Submit,
    Suspend,
    add_rules,
)
from forkhunt.simulator.result import RunResult

# The run of a parent shows its events, and costs as much as an extension.
_EXTENSION_COUNT: Final = 8
# The work that a step starts can go on for a few latencies.
_ACTIVITY_MS: Final = ROUND_MS // 8
_PREFERENCE_FACTOR: Final = 3
_MUTATION_PROBABILITY: Final = 0.15
_RETURN_PROBABILITY: Final = 1 / 3
# They replace or drop data, and are rarer than writes.
_REPLACING_OPERATIONS: Final = ("rename", "remove", "truncate")
_MOVE_PROBABILITY: Final = 0.1
_SUSPENSION_COUNTS: Final = (1, 2, 3, 4)
# From a lost heartbeat to the timeouts after which a daemon gives up a transfer.
_OUTAGE_WEIGHTS: Final = {ROUND_MS // 4: 3, ROUND_MS: 5, 3 * ROUND_MS: 5, 8 * ROUND_MS: 2, 24 * ROUND_MS: 1}


def cut_scenario(scenario: Scenario, result: RunResult, end_ms: int) -> tuple[Scenario, RunResult]:
    """Return `scenario` with only the rules that started by `end_ms` in `result`, and that result for it."""
    times = {
        index: time_ms for index, time_ms in sorted(result.rule_start_times.items()) if time_ms <= end_ms
    }
    height = max((event.height for event in result.events if event.time_ms <= end_ms), default=1)
    rules = tuple(scenario.rules[index] for index in times)
    return (
        structs.replace(scenario, rules=rules, heights=min(scenario.heights, height + 1)),
        result._replace(rule_start_times=dict(enumerate(times.values()))),
    )


class StepFaultGenerator(EventFaultGenerator):
    """Places every fault at `step`, which is one of `result`."""

    def __init__(
        self, random: Random, protocol: Protocol, scenario: Scenario, result: RunResult, step: CodeStep
    ) -> None:
        super().__init__(random, protocol, scenario, result)
        self._step = step
        self._others = sort_nodes(set(range(len(scenario.clients))) - {step.node})

    def _choose_late_event(self) -> DaemonEvent:
        random, step = self._random, self._step
        end_ms = step.time_ms + random.choice((0, _ACTIVITY_MS))
        events = [
            event
            for event in self._events
            if event.node == step.node and step.time_ms <= event.time_ms <= end_ms
        ]
        if events and random.random() >= tuning.OCCASIONAL_PROBABILITY:
            return choose_event(random, events)
        return self._create_moment(random.randint(step.time_ms, end_ms) + random.randrange(2))

    def _choose_change_event(self) -> DaemonEvent:
        return self._choose_late_event()

    def _create_moment(self, time_ms: int) -> DaemonEvent:
        time_ms, step = max(1, time_ms), self._step
        height = max((event.height for event in self._events if event.time_ms <= time_ms), default=1)
        return DaemonEvent(time_ms, step.node, step.restart_count, False, "", "", height, 0)

    def _draw_outage_ms(self) -> int:
        [duration_ms] = self._random.choices(list(_OUTAGE_WEIGHTS), list(_OUTAGE_WEIGHTS.values()))
        return self._random.randint(duration_ms // 2, duration_ms)

    def _add_rules(self, event: DaemonEvent, *rules: Rule) -> Scenario:
        return self._finish(event._replace(height=event.height + 1), (*self._scenario.rules, *rules))

    def add_other_crash(self) -> Scenario:
        """Crash a peer of the node, which can be the source of its data, or all others, or all."""
        random, event = self._random, self._choose_late_event()
        peers = (random.choice(self._others or (event.node,)),)
        nodes = random.choice((peers, peers, self._others or peers, sort_nodes({*self._others, event.node})))
        at, down_ms = Match(time_ms=event.time_ms + 1), random.choice((1, self._draw_outage_ms()))
        return self._add_rules(event, self._create_crash(at, nodes, down_ms))

    def add_interruption(self) -> Scenario:
        """Cut the node or a peer off, freeze it, or keep back what one link carries."""
        random, event = self._random, self._choose_late_event()
        peer, duration_ms = random.choice(self._others or (event.node,)), self._draw_outage_ms()
        at, nodes = create_match(self._events, event), (random.choice((event.node, event.node, peer)),)
        sender, receiver = random.choice(((peer, event.node), (event.node, peer)))
        link = Match(senders=(sender,), time_ms=event.time_ms)
        rules = (
            Partition(at=at, nodes=nodes, duration_ms=duration_ms),
            Partition(at=at, nodes=nodes, duration_ms=duration_ms, direction="inbound"),
            Partition(at=at, nodes=nodes, duration_ms=duration_ms, direction="outbound"),
            Pause(at=at, nodes=nodes, duration_ms=duration_ms),
            Hold(at=link, receivers=(receiver,), duration_ms=duration_ms),
            Delay(at=link, receivers=(receiver,), duration_ms=2 * duration_ms, delay_ms=duration_ms // 2),
        )
        return self._add_rules(event, random.choice(rules))

    def add_concurrent_requests(self, generator: RequestGenerator) -> Scenario:
        """Send requests just before the step, so that they overlap its work, or precede it."""
        lead_ms = self._random.choice((0, 1, self._random.randint(0, _ACTIVITY_MS), _ACTIVITY_MS))
        event = self._create_moment(self._step.time_ms - lead_ms)
        nodes = self._random.choice(((event.node,), None))
        scenario = self._finish(event, self._scenario.rules)
        add = self._random.choice((generator.add_requests, generator.add_varied_requests))
        return add(scenario, Match(time_ms=event.time_ms), nodes)

    def add_restart(self) -> Scenario:
        """Restart the node once the step's work is done, so that it reads what that left on the disk."""
        return self._add_later_restart(self._scenario, self._random.randint(_ACTIVITY_MS, 2 * ROUND_MS))

    def _add_later_restart(self, scenario: Scenario, delay_ms: int) -> Scenario:
        time_ms = self._step.time_ms + delay_ms
        crash = self._create_crash(Match(time_ms=time_ms), (self._step.node,), 1)
        return extend_run(add_rules(scenario, [crash]), self._events, self._step.time_ms, time_ms + delay_ms)

    def add_state_transfer(self, *, has_membership: bool) -> Scenario:
        """Let a node miss the step, or join after it, and get its effects from the others."""
        random, height = self._random, self._create_moment(self._step.time_ms).height
        if has_membership and random.random() < 1 / 3:
            return add_member_changes(random, self._scenario, height + random.randint(0, 2))
        height = max(2, height + random.randint(-2, 1))
        scenario = structs.replace(self._scenario, heights=max(self._scenario.heights, height + 4))
        restarts_quorum = random.random() < tuning.USUAL_PROBABILITY
        return add_outage(random, self._protocol, scenario, height, restarts_quorum=restarts_quorum)

    def add_race(self, generator: RequestGenerator, locations: Sequence[tuple[str, int]]) -> Scenario:
        """Suspend the threads of the step at `locations`, with requests meanwhile, and then often crash."""
        random, step, scenario = self._random, self._step, self._scenario
        start = create_start(step.node, step.restart_count)
        # No thread passes a location before the step, and an equal start reuses the cached steps.
        if scenario.genesis and scenario.genesis.cpu_count == 1:
            genesis = structs.replace(scenario.genesis, cpu_count=random.choice(CPU_COUNTS))
            scenario = structs.replace(scenario, genesis=genesis)
        elif any(
            (event.node, event.restart_count) == (step.node, step.restart_count)
            and event.time_ms < step.time_ms - 1
            for event in self._events
        ):
            start = Match(time_ms=step.time_ms - 1)
        duration_ms = random.choice(SUSPENSION_DURATIONS_MS[2:])
        rules = [
            Suspend(at=start, nodes=(step.node,), function=name, instruction=index, duration_ms=duration_ms)
            for name, index in locations
        ]
        scenario, total_ms = add_rules(scenario, rules), len(rules) * duration_ms
        scenario = extend_run(scenario, self._events, step.time_ms, step.time_ms + total_ms)
        at = Match(senders=(step.node,), restarts=step.restart_count, event=SUSPEND_EVENT)
        for skip in random.sample(range(len(rules)), min(2 * generator.has_requests, len(rules))):
            scenario = generator.add_varied_requests(scenario, structs.replace(at, skip=skip), (step.node,))
        if rules and random.random() < 1 / 3:
            skip = random.randrange(len(rules))
            return add_rules(scenario, [create_resumption_crash(random, step.node, step.restart_count, skip)])
        return self._add_later_restart(scenario, total_ms + ROUND_MS)


class CodeSearch:
    """Runs a parent of `corpus`, and then a series of its extensions."""

    def __init__(self, generator: Generator, corpus: CodeCorpus) -> None:
        self._generator, self._random, self._corpus = generator, generator.random, corpus
        # The first run of the series, and the later one that is extended instead, if any.
        self._parents: list[tuple[Scenario, RunResult]] = []
        self._target: Target | None = None
        self._remaining_count = 0

    @property
    def has_extensions(self) -> bool:
        """Whether the current series goes on."""
        return bool(self._parents) and self._remaining_count > 0

    def start_series(self) -> Scenario:
        """Return a parent. The corpus must have one."""
        self._parents, self._remaining_count = [], _EXTENSION_COUNT
        scenario, self._target = self._corpus.choose_target(self._random)
        return scenario

    def start_extensions(self, scenario: Scenario, result: RunResult) -> None:
        """Start a series from a run that has just joined the corpus."""
        self._parents, self._remaining_count, self._target = [(scenario, result)], _EXTENSION_COUNT, None

    def add_run(self, scenario: Scenario, result: RunResult, *, is_new: bool) -> None:
        """Often continue from a run that `is_new` to the corpus or adds requests, and sometimes from any."""
        # A wrong effect of requests mostly shows only after a further fault.
        has_requests = bool(scenario.rules) and isinstance(scenario.rules[-1], Submit)
        probability = tuning.USUAL_PROBABILITY if is_new or has_requests else tuning.OCCASIONAL_PROBABILITY
        is_parent = result.code_steps and is_extensible(result)
        if is_parent and (not self._parents or self._random.random() < probability):
            self._parents[1:] = [(scenario, result)]

    def _choose_step(self, scenario: Scenario, result: RunResult, target: Target | None) -> CodeStep:
        """Prefer `target`, rare code, steps that change files, and those that the latest rule can cause."""
        corpus, steps, levels = self._corpus, result.code_steps, Counter[tuple[int, int]]()
        if target is not None and self._random.random() < tuning.EVEN_PROBABILITY:
            steps = tuple(step for step in steps if corpus.has_target(step, target)) or steps
        for event in result.events:
            key = event.node, event.time_ms
            levels[key] = max(levels[key], event.is_file_operation + (event.name in _REPLACING_OPERATIONS))
        latest_ms = max(result.rule_start_times.values(), default=0)
        weights = [
            corpus.weigh_step(step)
            * _PREFERENCE_FACTOR ** (levels[step.node, step.time_ms] + (step.time_ms >= latest_ms))
            for step in steps
        ]
        [step] = self._random.choices(steps, weights)
        # A fault names the node of a twin.
        identities = [*range(len(scenario.clients)), *scenario.twins]
        return step._replace(node=identities[step.node])

    def _change_requests(self, scenario: Scenario, result: RunResult) -> Scenario:
        """Keep all faults, and change the state that they meet, mostly by requests around one of them."""
        random, requests = self._random, self._generator.requests
        times = [
            time_ms
            for index, time_ms in sorted(result.rule_start_times.items())
            if not isinstance(scenario.rules[index], Submit)
        ]
        if not times or random.random() < 1 / 3:
            return requests.mutate_request(scenario)
        offset_ms = random.choice((-random.randint(1, _ACTIVITY_MS), random.randint(0, 2 * ROUND_MS)))
        add = random.choice((requests.add_requests, requests.add_requests, requests.add_varied_requests))
        return add(scenario, Match(time_ms=max(1, random.choice(times) + offset_ms)), None)

    def generate_extension(self) -> Scenario:
        """Return the next scenario of the current series."""
        random, requests = self._random, self._generator.requests
        # Otherwise the faults would pile up, and each run would cost more than the last.
        if random.random() < _RETURN_PROBABILITY:
            del self._parents[1:]
        scenario, result = self._parents[-1]
        self._remaining_count -= 1
        if requests.has_requests and random.random() < _MUTATION_PROBABILITY:
            return self._change_requests(scenario, result)
        has_crash = any(isinstance(scenario.rules[index], Crash) for index in result.rule_start_times)
        if has_crash and random.random() < _MOVE_PROBABILITY:
            return EventFaultGenerator(random, self._generator.protocol, scenario, result).move_crash()
        step = self._choose_step(scenario, result, self._target if len(self._parents) == 1 else None)
        # Later rules select events that the new fault shifts or removes, and a shorter run is cheaper.
        if random.random() < tuning.USUAL_PROBABILITY:
            scenario, result = cut_scenario(scenario, result, step.time_ms + _ACTIVITY_MS)
        faults = StepFaultGenerator(random, self._generator.protocol, scenario, result, step)
        is_cluster, has_membership = len(scenario.clients) > 1, self._generator.has_membership

        def add_race() -> Scenario:
            count = random.choice(_SUSPENSION_COUNTS)
            return faults.add_race(requests, self._corpus.choose_locations(random, step, count))

        moves: dict[Callable[[], Scenario], int] = {
            faults.add_crash: 6,
            faults.add_restart: 1,
            add_race: 4,
            lambda: faults.add_restart_cycles(requests): 6 * requests.has_requests,
            faults.add_other_crash: 2 * is_cluster,
            faults.add_interruption: 3 * is_cluster,
            lambda: faults.add_rotation(requests): 5 * is_cluster,
            lambda: faults.add_state_transfer(has_membership=has_membership): 2 * is_cluster,
            faults.add_quorum_change: 2 * is_cluster,
            lambda: faults.add_concurrent_requests(requests): 3 * requests.has_requests,
        }
        return random.choices(list(moves), list(moves.values()))[0]()
