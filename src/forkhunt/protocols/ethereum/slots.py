"""Faults at slots and epochs. Finality comes two epochs late, so a height cannot trigger them in time."""

from collections.abc import Sequence
from random import Random
from typing import Final

from msgspec import structs

from forkhunt.model.events import get_trigger
from forkhunt.model.groups import shuffle_nodes, sort_nodes
from forkhunt.model.scenario import (
    POWER_LOSSES,
    Crash,
    Match,
    Network,
    Nodes,
    Partition,
    Pause,
    Rule,
    Scenario,
    Skew,
    Submit,
)

# In simulated milliseconds, with the recipe's `time_scale`.
SLOT_MS: Final = 100
SLOTS_PER_EPOCH: Final = 8
EPOCH_DURATION_MS: Final = SLOTS_PER_EPOCH * SLOT_MS
GENESIS_MS: Final = 2 * SLOT_MS
# Without faults, an epoch is final at the start of the one after the next, and the first one at this epoch.
_FIRST_FINALITY_EPOCH: Final = 4
# The proposal, the attestations and their aggregation are due this long after the start of a slot.
_DUTY_OFFSETS_MS: Final = (0, SLOT_MS // 3, 2 * SLOT_MS // 3)
# Just before a duty, and after it but before its message has spread.
_DUTY_SHIFTS_MS: Final = (-5, 1, 3)
# Within a slot, across an epoch boundary, and long enough for each side to justify and finalize.
_DURATIONS_MS: Final = (SLOT_MS // 3, SLOT_MS, 3 * SLOT_MS, EPOCH_DURATION_MS, 4 * EPOCH_DURATION_MS)
# Long enough for an inactivity leak. The slots go on during a fault, and each costs as much as ever.
_MAX_DURATION_MS: Final = 6 * EPOCH_DURATION_MS
_TIME_FIELDS: Final = ("duration_ms", "delay_ms", "down_ms")
# The protocol assumes synchronized clocks: MAXIMUM_GOSSIP_CLOCK_DISPARITY, on the clients' clocks.
_MAX_CLOCK_DIFFERENCE_MS: Final = 500
# Every block arrives before the attestations are due. With the default network, most are late.
FAST_NETWORK: Final = Network(latency_ms=3, jitter_ms=6, batch_ms=5)


def _draw_duty(random: Random, epoch: int) -> Match:
    """Return a time around a duty in `epoch`, often in its first or last slot."""
    slot = random.choice((0, SLOTS_PER_EPOCH - 1, *[random.randrange(SLOTS_PER_EPOCH)] * 2))
    offset_ms = random.choice(_DUTY_OFFSETS_MS) + random.choice(_DUTY_SHIFTS_MS)
    return Match(time_ms=GENESIS_MS + epoch * EPOCH_DURATION_MS + slot * SLOT_MS + offset_ms)


def _create_crash(random: Random, at: Match, nodes: Nodes, down_ms: int) -> Crash:
    return Crash(at=at, nodes=nodes, down_ms=down_ms, disk=random.choice((*POWER_LOSSES, "cache")))


def _create_outage(random: Random, at: Match, nodes: Nodes) -> Rule:
    duration_ms = random.choice(_DURATIONS_MS)
    if (kind := random.randrange(4)) == 0:
        return _create_crash(random, at, nodes, duration_ms)
    if kind == 1:
        return Pause(at=at, nodes=nodes, duration_ms=duration_ms)
    # With "outbound", the nodes withhold their blocks and attestations.
    return Partition(
        at=at, nodes=nodes, direction="both" if kind == 2 else "outbound", duration_ms=duration_ms
    )


def generate_slot_fault(random: Random, scenario: Scenario) -> Rule:
    """Return an outage of one node at its proposal or operation, or of several at a duty or at the fork."""
    nodes = range(len(scenario.clients))
    if scenario.heights + 1 >= _FIRST_FINALITY_EPOCH and random.randrange(4) == 0:
        # Any earlier restart is from the genesis.
        at = _draw_duty(random, random.randint(_FIRST_FINALITY_EPOCH, scenario.heights + 1))
        return _create_crash(random, at, (random.choice(nodes),), random.choice(_DURATIONS_MS[:-1]))
    submitters = [rule.node for rule in scenario.rules if isinstance(rule, Submit)]
    if submitters and random.randrange(4) == 0:
        # The node loses the operation from its pool, or includes it on its own branch.
        node = random.choice(submitters)
        at = Match(event="operation", senders=(node,), skip=random.randrange(submitters.count(node)))
        return _create_outage(random, at, (node,))
    if random.randrange(3) == 0:
        proposer = tuple(random.choices(nodes, [stake + 1 for stake in scenario.stakes]))
        return _create_outage(
            random, Match(event="proposal", senders=proposer, skip=random.randrange(4)), proposer
        )
    client = random.choice(scenario.clients)
    group = [node for node in nodes if scenario.clients[node] == client]
    if len(group) == len(nodes) or random.randrange(2):
        group = shuffle_nodes(random, nodes)[: random.randint(1, max(1, len(nodes) // 2))]
    epoch = random.randint(0, scenario.heights + 1)
    if scenario.genesis and scenario.genesis.electra_epoch and random.randrange(2):
        epoch = scenario.genesis.electra_epoch - random.randrange(2)
    return _create_outage(random, _draw_duty(random, epoch), sort_nodes(group))


def waits_for_height(rule: Rule) -> bool:
    """Test whether a height triggers `rule`, and no event of an earlier run."""
    return rule.at.height is not None and get_trigger(rule.at) is None


def move_rules_to_slots(random: Random, scenario: Scenario) -> Scenario:
    """Return `scenario` with a time in epoch H - 1, H or H + 1 for each rule that waits for a height H.

    Its clocks and its latency stay within the protocol's assumptions, and its faults last a few epochs.
    """
    rules, skew_count = [], sum(isinstance(rule, Skew) for rule in scenario.rules)
    for rule in scenario.rules:
        if waits_for_height(rule):
            epoch = max(0, min(rule.at.height or 0, scenario.heights) + random.randint(-1, 1))
            time_ms, output_type = _draw_duty(random, epoch).time_ms, rule.at.type
            output_type = None if output_type == "finalize" else output_type
            at = structs.replace(rule.at, height=None, round=None, type=output_type, time_ms=time_ms)
            rule = structs.replace(rule, at=at)
        if isinstance(rule, Skew):
            limit_ms = _MAX_CLOCK_DIFFERENCE_MS // (2 * skew_count)
            rule = structs.replace(rule, offset_ms=max(-limit_ms, min(rule.offset_ms, limit_ms)))
        times_ms = {
            name: min(getattr(rule, name), _MAX_DURATION_MS) for name in _TIME_FIELDS if hasattr(rule, name)
        }
        rules.append(structs.replace(rule, **times_ms))
    network = scenario.network if scenario.network.max_delay_ms < SLOT_MS else FAST_NETWORK
    return structs.replace(scenario, rules=tuple(rules), network=network)


def limit_crashed_stake(scenario: Scenario, weights: Sequence[int], quorum: int) -> Scenario:
    """Return `scenario` without the last crashes, if the nodes of all its crashes have `quorum` together.

    A client restarts from a finalized state, and fetches the later blocks from its peers. If a quorum loses a
    justified checkpoint in that way, its slashing protection keeps it from ever voting again.
    """
    crashed_nodes: set[int] = set()

    def admit_node(node: int) -> bool:
        # A twin has the stake of another node.
        is_admitted = sum(weights[item] for item in crashed_nodes | {node} if item < len(weights)) < quorum
        crashed_nodes.update([node] * is_admitted)
        return is_admitted

    rules = (
        structs.replace(rule, nodes=tuple(filter(admit_node, rule.nodes)))
        if isinstance(rule, Crash)
        else rule
        for rule in scenario.rules
    )
    return structs.replace(
        scenario, rules=tuple(rule for rule in rules if not isinstance(rule, Crash) or rule.nodes)
    )
