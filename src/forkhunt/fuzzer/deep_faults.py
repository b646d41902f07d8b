"""Faults that take many steps: series of restarts, long lags, late rounds and the like."""

from collections.abc import Callable
from datetime import timedelta
from random import Random
from typing import Final

from msgspec import structs

from forkhunt.fuzzer import tuning
from forkhunt.fuzzer.faults import generate_disk_fault
from forkhunt.model import scenario as model
from forkhunt.model.dictionary import draw_size
from forkhunt.model.groups import get_honest_nodes, shuffle_nodes, sort_nodes, take_tightly, take_within
from forkhunt.model.protocol import Protocol
from forkhunt.model.scenario import OUTPUT_TYPES, Match, Nodes, Rule, Scenario

# Longer than any round of that number, so that the run does not end as a stall while a round lasts.
_ROUND_LIMIT_MS: Final = 4000


class DeepFaultGenerator:
    """Draws episodes of rules for `scenario`. `limit_scale` multiplies the limit of a series of restarts."""

    def __init__(self, random: Random, protocol: Protocol, scenario: Scenario, limit_scale: int = 1) -> None:
        self._max_restart_count = tuning.MAX_EPISODE_LENGTH * limit_scale
        self._random, self._protocol, self._scenario = random, protocol, scenario
        self._heights = range(1, scenario.heights + 1)
        self._weights = protocol.get_initial_weights(scenario)
        submits = [rule for rule in scenario.rules if isinstance(rule, model.Submit)]
        self._busy_heights = [rule.at.height for rule in submits if rule.at.height]
        # The lightest node of each client. One that takes transactions would lose them.
        entry_nodes = {rule.node for rule in submits}
        order = shuffle_nodes(random, get_honest_nodes(scenario))
        order.sort(key=lambda node: (node not in entry_nodes, -self._weights[node]))
        self._nodes = sort_nodes({scenario.clients[node]: node for node in order}.values())
        # Other nodes lose transactions or delay a height when they restart, so they do it more rarely.
        self._restarted = (
            sort_nodes(order) if random.random() < tuning.OCCASIONAL_PROBABILITY else self._nodes
        )
        self.kinds: tuple[Callable[[], list[Rule]], ...] = (
            *(self.generate_restarts,) * 5,
            *(self.generate_lag, self.generate_late_rounds) * 3,
            self.generate_late_heights,
            self.generate_clock_jumps,
            self.generate_stale_messages,
        )

    def _choose_height(self) -> int:
        """Prefer the last heights, where the state is deepest, and those that change the state."""
        random, draw = self._random, self._random.randrange(3)
        if draw == 0:
            return random.choice(self._heights[-8:])
        if draw == 1 and self._busy_heights:
            return min((random.choice(self._busy_heights) or 0) + random.randint(1, 6), self._heights[-1])
        return random.choice(self._heights)

    def _choose_spare_nodes(self) -> Nodes:
        total = sum(self._weights)
        order = shuffle_nodes(self._random, self._nodes)
        return sort_nodes(
            take_within(order, self._weights, total - self._protocol.get_quorum(total)) or order[:1]
        )

    def _generate_crash(self, height: int, skip: int, nodes: Nodes) -> model.Crash:
        random = self._random
        output_type = random.choice((*OUTPUT_TYPES, *OUTPUT_TYPES, *self._protocol.round_steps[1:]))
        skip = skip + random.randrange(random.choice((1, 3, 8))) if output_type in OUTPUT_TYPES[1:] else 0
        crash = model.Crash(at=Match(height, type=output_type, skip=skip), nodes=nodes, down_ms=1)
        if random.random() < tuning.OCCASIONAL_PROBABILITY:
            crash = structs.replace(crash, down_ms=random.choice(tuning.DURATIONS_MS))
        return generate_disk_fault(random, crash)

    def generate_restarts(self) -> list[Rule]:
        """Restart the same nodes many times: within one height, every few heights, or anywhere."""
        random = self._random
        affordable_count = tuning.MAX_RECOVERED_HEIGHTS // (len(self._heights) * len(self._restarted))
        crash_count = draw_size(random, 2, min(self._max_restart_count, 2 + affordable_count))
        stride = random.choice((0, 0, 1, 1, 2, 3, 4, 5, None, None, None))
        if stride is None:
            return [
                self._generate_crash(self._choose_height(), 0, self._restarted) for _ in range(crash_count)
            ]
        last = self._choose_height()
        if stride:
            heights = range(last, self._heights.start - 1, -stride)[:crash_count]
            return [self._generate_crash(height, 0, self._restarted) for height in reversed(heights)]
        # Recovery writes and syncs too, so rising skips interrupt each recovery, or what follows it.
        return [self._generate_crash(last, index, self._restarted) for index in range(crash_count)]

    def generate_lag(self) -> list[Rule]:
        """Keep nodes that a quorum can spare away for many heights. Some also restart while they catch up."""
        random, nodes, end = self._random, self._choose_spare_nodes(), self._choose_height()
        end = random.choice((end, self._heights[-1]))
        lag = random.choice((draw_size(random, 2, len(self._heights)), len(self._heights)))
        start = max(self._heights.start, end - lag - 2)
        # The others must still be sending when the nodes return.
        duration_ms = max(1, end - start - 2) * tuning.FAULTLESS_HEIGHT_MS
        at = Match(start, type="finalize")
        crash = generate_disk_fault(random, model.Crash(at=at, nodes=nodes, down_ms=duration_ms))
        partition = model.Partition(at=at, nodes=nodes, duration_ms=duration_ms)
        pause = model.Pause(at=at, nodes=nodes, duration_ms=duration_ms)
        restarts = [
            self._generate_crash(random.randint(start, end), 0, nodes)
            for _ in range(random.choice((0, 0, 1, 3)))
        ]
        return [random.choice((crash, partition, partition, pause)), *restarts]

    def generate_clock_jumps(self) -> list[Rule]:
        """Move the clocks several times, so that seconds to years pass between heights, or none."""
        random = self._random
        nodes = random.choice((self._nodes, *(tuple(range(len(self._weights))),) * 3))
        return [
            model.Skew(
                at=Match(self._choose_height(), type="finalize"),
                nodes=nodes,
                offset_ms=random.choice((-1, 1, 1))
                * int(1000 * timedelta(days=365).total_seconds() ** random.random()),
            )
            for _ in range(random.choice((1, 2, 8)))
        ]

    def generate_stale_messages(self) -> list[Rule]:
        """Deliver the messages of some heights again, many heights later."""
        random, last = self._random, self._choose_height()
        distance = draw_size(random, 2, max(2, last - self._heights.start))
        first = max(self._heights.start, last - distance)
        # The duration of a height varies, so several delays are needed to meet one distance.
        return [
            model.Duplicate(
                at=Match(height), delay_ms=int(distance * tuning.FAULTLESS_HEIGHT_MS * random.uniform(1, 1.1))
            )
            for height in range(first, min(first + 8, last + 1))
        ]

    def _fail_round(self, height: int, round_number: int, *, is_narrow: bool) -> list[Rule]:
        """Drop a round's first message. If `is_narrow`, a quorum gets it, and a few nodes all its votes."""
        random, steps, weights = self._random, self._protocol.round_steps, self._weights
        at, duration_ms = Match(height, round_number, steps[0]), _ROUND_LIMIT_MS * (round_number + 1)
        if not is_narrow or len(steps) < 3:
            # The leader's own copy is not dropped, so a leader with a quorum decides anyway.
            return [model.Drop(at=at, duration_ms=duration_ms)]
        order, quorum = shuffle_nodes(random, range(len(weights))), self._protocol.get_quorum(sum(weights))
        voters = sorted(take_tightly(order, weights, quorum), key=weights.__getitem__)
        informed = take_within(shuffle_nodes(random, order), weights, sum(weights) - quorum)
        votes = Match(height, round_number, steps[1], tuple(voters[:1]))
        return [
            model.Drop(at=match, receivers=receivers, duration_ms=duration_ms)
            for match, group in ((at, voters), (votes, informed))
            if (receivers := sort_nodes(set(order).difference(group)))
        ]

    def generate_late_heights(self) -> list[Rule]:
        """Fail the first round of many consecutive heights."""
        if not self._protocol.round_steps:
            return self.generate_lag()
        heights = self._heights[-draw_size(self._random, min(8, len(self._heights)), len(self._heights)) :]
        return [rule for height in heights for rule in self._fail_round(height, 0, is_narrow=False)]

    def generate_late_rounds(self) -> list[Rule]:
        """Fail the first rounds of some heights. Some of those rounds leave locks, and some have restarts."""
        random, steps = self._random, self._protocol.round_steps
        if not steps:
            return self.generate_restarts()
        rules: list[Rule] = []
        round_count = draw_size(
            random, 1, min(tuning.MAX_EPISODE_LENGTH, tuning.MAX_NODE_ROUNDS // len(self._weights))
        )
        # A narrow round can end in a decision, so a long series has few.
        narrow_rate, crash_rate = (random.choice((0, 1, 3)) / (round_count + 1) for _ in range(2))
        height_count = random.choice((1, 1, 1 + tuning.MAX_EPISODE_LENGTH // (8 * round_count)))
        for height in dict.fromkeys(self._choose_height() for _ in range(height_count)):
            for round_number in range(round_count):
                rules += self._fail_round(height, round_number, is_narrow=random.random() < narrow_rate)
                if random.random() < crash_rate:
                    at = Match(height, round_number + 1, random.choice(steps[1:] or steps))
                    rules.append(
                        generate_disk_fault(random, model.Crash(at=at, nodes=self._restarted, down_ms=1))
                    )
        return rules
