"""The scenarios that show a daemon's message fields, and the edits that the search makes to each field."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from random import Random
from typing import Final

from msgspec import structs

from forkhunt.fuzzer.header import generate_seed
from forkhunt.fuzzer.outages import ROUND_MS
from forkhunt.model.campaign import MIN_NODES
from forkhunt.model.events import DaemonEvent
from forkhunt.model.message_edits import OPERATIONS_BY_KIND, Kind
from forkhunt.model.node_rules import FIELD_EVENT, UNKNOWN_RECEIVER
from forkhunt.model.protocol import Protocol
from forkhunt.model.scenario import (
    PLAIN_STAKE,
    Crash,
    Edit,
    EditOperation,
    Match,
    Nodes,
    Observe,
    Partition,
    Record,
    Rule,
    Scenario,
    add_rules,
)
from forkhunt.model.scenario_factory import create_scenario

# No fault, an honest node that catches up, rounds without a quorum, and a Byzantine node that catches up.
SITUATION_COUNT: Final = 4
_OBSERVATION_MS: Final = 60 * ROUND_MS
_LARGE_VALUE: Final = 1000
_MAX_INT32, _MAX_INT64 = (1 << 31) - 1, (1 << 63) - 1
_BOUNDARY_VALUES: Final = (
    *(0, 1, 1, 2, 3, 4, 31, 32, 63, 64, 65, 255, 256, _LARGE_VALUE, 1 << 16, _MAX_INT32, 1 << 31, 1 << 32),
    *(_MAX_INT64, -1, -1, -2, -_MAX_INT32 - 1, -_MAX_INT64 - 1),
)
# The operation, value and copy count of each edit, in passes. The likeliest to fail are the first.
_PASSES: Final[Sequence[dict[Kind, Sequence[tuple[EditOperation, int, int]]]]] = (
    {
        "integer": [("add", _LARGE_VALUE, 0), ("clear", 0, 0)],
        "bytes": [("clear", 0, 0)],
        "list": [("clear", 0, 0), ("add", _LARGE_VALUE, 0)],
        "message": [("clear", 0, 0)],
    },
    {
        "integer": [("set", -1, 0), ("add", 1, 0), ("add", -1, 0)],
        "bytes": [("flip", 0, 0), ("add", _LARGE_VALUE, 0)],
        "list": [("add", 1, 0), ("add", -1, 0)],
        "message": [("borrow", 0, 0)],
    },
    {
        "integer": [("set", _MAX_INT32, 0), ("set", _MAX_INT64, 0), ("add", 1, 1)],
        "bytes": [("add", -1, 0), ("borrow", 0, 0), ("flip", 0, 1)],
        "list": [("borrow", 0, 0)],
        "message": [("drop", 0, 0), ("keep", 0, 2)],
    },
)


class MessageField(Record, array_like=True):
    """A field that a node has sent to `receivers`. None means that the description does not identify them."""

    channel: str
    path: str
    kind: Kind
    receivers: Nodes | None


def _create_situation(situation: int, node_count: int) -> tuple[list[Rule], Match]:
    """Return its faults, and the output from which the last node's messages can be observed or edited."""
    sender = node_count - 1
    match situation % SITUATION_COUNT:
        case 1:
            return [Crash(at=Match(2), nodes=(0,), down_ms=3 * ROUND_MS, disk="cache")], Match()
        case 2:
            half = tuple(range(node_count // 2))
            return [
                Partition(at=Match(3, skip=4 * node_count), nodes=half, duration_ms=2 * ROUND_MS)
            ], Match()
        case 3:
            crash = Crash(at=Match(2), nodes=(sender,), down_ms=3 * ROUND_MS, disk="cache")
            return [crash], Match(senders=(sender,), restarts=1)
    return [], Match()


def create_survey_scenario(
    random: Random, protocol: Protocol, clients: Sequence[str], heights: int, variant: int, situation: int
) -> Scenario:
    """Return a scenario whose last node is Byzantine, and whose last rule observes that node's messages."""
    sender = len(clients) - 1
    scenario = create_scenario(
        protocol, clients, PLAIN_STAKE, seed=generate_seed(random), heights=heights, byzantine=(sender,)
    )
    genesis = structs.replace(protocol.generate_genesis(random, scenario), variant=variant)  # type: ignore[type-var]
    faults, at = _create_situation(situation, len(clients))
    # A node that catches up must still be behind when it restarts.
    scenario = structs.replace(scenario, genesis=genesis, heights=heights + heights * bool(faults) // 2)
    scenario = protocol.adapt_scenario(
        random, add_rules(protocol.generate_transactions(random, scenario), faults)
    )
    return add_rules(
        scenario, [Observe(at=at, nodes=(sender,), subject="messages", duration_ms=_OBSERVATION_MS)]
    )


def get_survey_node_count(node_counts: Sequence[int]) -> int:
    """Return the smallest size of the campaign's at which one node can be Byzantine."""
    return max(MIN_NODES, min(node_counts))


def read_fields(events: Sequence[DaemonEvent]) -> tuple[MessageField, ...]:
    """Return the fields that an `Observe` rule has seen."""
    receivers: defaultdict[tuple[str, ...], set[int]] = defaultdict(set)
    for event in events:
        if event.name == FIELD_EVENT:
            *key, receiver = event.detail.split(" ")
            receivers[tuple(key)].add(int(receiver))
    return tuple(
        MessageField(channel, path, kind, tuple(sorted(nodes - {UNKNOWN_RECEIVER})) or None)  # type: ignore[arg-type]
        for (channel, path, kind), nodes in receivers.items()
    )


def list_sweep_edits(field: MessageField) -> Iterator[tuple[int, Edit]]:
    """Yield the index of the pass and the rule, without its nodes and times, for each edit of the sweep."""
    for index, edits in enumerate(_PASSES):
        for operation, value, copy_count in edits[field.kind]:
            yield (
                index,
                Edit(
                    nodes=(),
                    channel=field.channel,
                    path=field.path,
                    operation=operation,
                    value=value,
                    copy_count=copy_count,
                ),
            )


def draw_edit_value(random: Random) -> int:
    """Return a small offset or a limit of an integer type."""
    return random.choice(_BOUNDARY_VALUES)


def draw_edit(random: Random, field: MessageField) -> Edit:
    """Return a random edit of `field`, without its nodes and times."""
    operation, path = random.choice(OPERATIONS_BY_KIND[field.kind]), field.path
    if ".0" in path:
        selector = random.choice(("0", "1", "-1", "*"))
        path = ".".join(selector if part == "0" else part for part in path.split("."))
    return Edit(
        nodes=(),
        channel=field.channel,
        path=path,
        operation=operation,
        value=0 if operation in ("keep", "drop", "clear") else draw_edit_value(random),
        copy_count=random.choice((1, 2, 64) if operation == "keep" else (0, 0, 1)) * (operation != "drop"),
    )
