"""Generates faults that need no knowledge of the protocol."""

from collections.abc import Callable, Sequence
from random import Random
from typing import Final

from msgspec import structs

from forkhunt.fuzzer import tuning
from forkhunt.model import scenario as model
from forkhunt.model.dictionary import draw_constant, draw_size
from forkhunt.model.groups import get_honest_nodes, shuffle_nodes, sort_nodes, take_until, take_within
from forkhunt.model.protocol import Protocol
from forkhunt.model.scenario import OUTPUT_TYPES, Match, Nodes, Rule, Scenario

_DISK_FAULTS: Final[tuple[model.DiskFault, ...]] = ("lose", "lose", "tear", "keep", "cache")


def generate_disk_fault(random: Random, crash: model.Crash) -> model.Crash:
    """Choose what `crash` leaves of the unsynced writes."""
    disk = random.choice(_DISK_FAULTS)
    torn_writes: tuple[model.TornWrite, ...] = ()
    # A length matters near the start or the end of a record, which a random share rarely meets.
    if disk == "tear" and random.random() < tuning.EVEN_PROBABILITY:
        length = random.choice((random.randint(1, 24), random.randint(1, 80), draw_size(random, 16, 1 << 14)))
        torn_writes = model.create_torn_writes(length)
    return structs.replace(crash, disk=disk, torn_writes=torn_writes)


class FaultGenerator:
    """Draws single rules for one scenario. `upgrades` are the (old, new) clients of restarts."""

    def __init__(
        self, random: Random, protocol: Protocol, scenario: Scenario, upgrades: Sequence[tuple[str, str]] = ()
    ) -> None:
        self._random, self._protocol, self._scenario, self._upgrades = random, protocol, scenario, upgrades
        self._weights = protocol.get_initial_weights(scenario)
        self._nodes = range(len(scenario.clients))
        votes = protocol.header_layout.vote_types
        # Most traffic is votes, so most rules should select them.
        self._message_types = [
            name for name, code in protocol.message_types.items() for _ in range(4 if code in votes else 1)
        ]
        self.kinds: tuple[Callable[[], Rule], ...] = (
            self.generate_drop,
            self.generate_latency,
            self.generate_partition,
            self.generate_crash,
            self.generate_pause,
            self.generate_skew,
            self.generate_corruption,
        )

    def _choose_client_nodes(self, order: Sequence[int]) -> Nodes:
        return sort_nodes({self._scenario.clients[node]: node for node in order}.values())

    def generate_group(self) -> Nodes:
        """Return one node, one for each client, or a group with under a third, over a third or a quorum."""
        random, weights = self._random, self._weights
        order = shuffle_nodes(random, self._nodes)
        total = sum(weights)
        style = random.randrange(7)
        if style < 2:
            return (order[0],)
        if style < 4:
            return self._choose_client_nodes(order)
        quorum = self._protocol.get_quorum(total)
        if style == 4:
            return sort_nodes(take_within(order, weights, total - quorum) or order[:1])
        return sort_nodes(take_until(order, weights, total - quorum + 1 if style == 5 else quorum))

    def generate_duration(self) -> int:
        """Return a duration from well below a round to several rounds."""
        return self._random.choice(tuning.DURATIONS_MS)

    def generate_match(self, types: Sequence[str] = ()) -> Match:
        """Return a protocol position, or sometimes a time."""
        random, heights = self._random, self._scenario.heights
        if random.random() < tuning.OCCASIONAL_PROBABILITY:
            return Match(time_ms=random.randrange(heights * tuning.FAULTLESS_HEIGHT_MS))
        # Most heights have one round, so a rule for a later one rarely fires.
        round_number = None if random.random() < tuning.EVEN_PROBABILITY else random.choice((0, 0, 0, 1))
        return Match(random.randint(1, heights), round_number, random.choice(types or self._message_types))

    def _generate_selection(self) -> tuple[Match, Nodes | None]:
        random = self._random
        senders = self.generate_group() if random.random() < tuning.EVEN_PROBABILITY else None
        receivers = (
            self.generate_group() if senders is None or random.random() < tuning.EVEN_PROBABILITY else None
        )
        return structs.replace(self.generate_match(), senders=senders), receivers

    def generate_drop(self) -> Rule:
        """Drop or hold some messages."""
        at, receivers = self._generate_selection()
        action = self._random.choice((model.Drop, model.Drop, model.Hold))
        return action(at=at, receivers=receivers, duration_ms=self.generate_duration())

    def generate_latency(self) -> Rule:
        """Delay, reorder or duplicate some messages."""
        at, receivers = self._generate_selection()
        action = self._random.choice((model.Delay, model.Reorder, model.Duplicate))
        duration_ms, delay_ms = self.generate_duration(), self.generate_duration()
        return action(at=at, receivers=receivers, duration_ms=duration_ms, delay_ms=delay_ms)

    def generate_partition(self) -> Rule:
        """Cut a group off, in one direction or both."""
        rule = model.Partition(at=self.generate_match(), nodes=self.generate_group())
        direction = self._random.choice(("both", "both", "inbound", "outbound"))
        return structs.replace(rule, direction=direction, duration_ms=self.generate_duration())

    def generate_crash(self) -> Rule:
        """Crash a group at a send, a finalization or a file operation."""
        random, clients = self._random, self._scenario.clients
        at = self.generate_match(OUTPUT_TYPES if random.random() < tuning.EVEN_PROBABILITY else ())
        if at.type in OUTPUT_TYPES[1:]:
            at = structs.replace(at, round=None, skip=random.randrange(random.choice((2, 6))))
        rule = model.Crash(
            at=at, nodes=self.generate_group(), down_ms=random.choice((1, *tuning.DURATIONS_MS))
        )
        rule = generate_disk_fault(random, rule)
        if self._upgrades and random.random() < tuning.EVEN_PROBABILITY:
            old, new = random.choice(self._upgrades)
            nodes = [node for node in shuffle_nodes(random, self._nodes) if clients[node] == old]
            # One node keeps the old build, so that every build stays represented.
            return structs.replace(rule, nodes=sort_nodes(nodes[1:] or nodes), client=new) if nodes else rule
        if self._scenario.byzantine and random.random() < tuning.RARE_PROBABILITY:
            return structs.replace(rule, nodes=self._scenario.byzantine, disk="wipe", torn_writes=())
        return rule

    def generate_process_crash(self, power_loss: model.Crash) -> model.Crash:
        """Crash the processes of `power_loss` at a write of its height, which then stays unsynced."""
        at = Match(power_loss.at.height, power_loss.at.round, "write", skip=self._random.randrange(4))
        return model.Crash(at=at, nodes=power_loss.nodes, down_ms=1, disk="cache")

    def _add_process_crash(self, crash: model.Crash) -> list[Rule]:
        if crash.disk in ("lose", "tear") and self._random.random() < tuning.OCCASIONAL_PROBABILITY:
            return [self.generate_process_crash(crash), crash]
        return [crash]

    def generate_restarts(self) -> list[Rule]:
        """Restart one node per client at many heights, so that each recovery reads what the last left."""
        random, heights = self._random, self._scenario.heights
        nodes = self._choose_client_nodes(shuffle_nodes(random, get_honest_nodes(self._scenario)))
        rules: list[Rule] = []
        for height in random.sample(range(1, heights + 1), min(heights, random.choice((2, 4, 8)))):
            output_type = random.choice(OUTPUT_TYPES)
            skip = random.randrange(random.choice((1, 2, 6))) if output_type != "finalize" else 0
            at, down_ms = Match(height, type=output_type, skip=skip), random.choice((1, 1, 30))
            crash = generate_disk_fault(random, model.Crash(at=at, nodes=nodes, down_ms=down_ms))
            rules += self._add_process_crash(crash)
        return rules

    def generate_interruption(self) -> list[Rule]:
        """Lose one message type of a height for a while, and restart most nodes during that height.

        Some nodes then decide, and the others must reach the same value from what their disks kept.
        """
        random, protocol = self._random, self._protocol
        height, types = random.randint(1, self._scenario.heights), list(protocol.message_types)
        others = sort_nodes(set(self._nodes).difference(self.generate_group())) or None
        drop = model.Drop(
            at=Match(height, type=random.choice(protocol.round_steps or types)),
            receivers=random.choice((None, others)),
            duration_ms=random.choice(tuning.DURATIONS_MS[-2:]),
        )
        crash = model.Crash(
            at=Match(height, type=random.choice([*(protocol.round_steps or types), "sync"])),
            nodes=random.choice((tuple(self._nodes), others or self.generate_group())),
            down_ms=random.choice((1, 30)),
            disk=random.choice(_DISK_FAULTS),
        )
        return [drop, *self._add_process_crash(crash)]

    def generate_pause(self) -> Rule:
        """Freeze a group."""
        return model.Pause(
            at=self.generate_match(), nodes=self.generate_group(), duration_ms=self.generate_duration()
        )

    def generate_skew(self) -> Rule:
        """Move a group's clocks."""
        random = self._random
        constant = draw_constant(random, 1000, 1000 * tuning.SKEWS_MS[-1])
        offset_ms = random.choice((*tuning.SKEWS_MS, constant or 1)) * random.choice((-1, 1))
        return model.Skew(at=self.generate_match(), nodes=self.generate_group(), offset_ms=offset_ms)

    def generate_corruption(self) -> Rule:
        """Overwrite, insert or delete bytes of one message."""
        random = self._random
        size = random.choice((0, 1, 1, 1, 2, 8))
        return model.Corrupt(
            at=self.generate_match(list(self._protocol.message_types)),
            offset=random.randrange(random.choice((16, 64, 4096))),
            delete_count=random.choice((size, size, 0, 1, 65_536)),
            insert=random.choice((random.randbytes(size), b"\xff" * size, b"\x80" * size, bytes(size))).hex(),
        )


def add_twins(random: Random, protocol: Protocol, scenario: Scenario) -> Scenario:
    """Run each Byzantine node twice, and split the twins across a partition at the quorum boundary."""
    weights = protocol.get_initial_weights(scenario)
    needed = protocol.get_quorum(sum(weights)) - sum(weights[node] for node in scenario.byzantine)
    side = take_until(shuffle_nodes(random, get_honest_nodes(scenario)), weights, needed)
    if random.random() < tuning.EVEN_PROBABILITY:
        side.pop()
    partition = model.Partition(
        at=Match(height=random.randint(1, scenario.heights)),
        nodes=sort_nodes([*side, *scenario.byzantine]),
        duration_ms=random.choice(tuning.DURATIONS_MS[2:]),
    )
    return structs.replace(scenario, twins=scenario.byzantine, rules=(*scenario.rules, partition))
