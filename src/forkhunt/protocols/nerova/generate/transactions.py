"""Distributes random transactions over a scenario's blocks."""

from itertools import pairwise
from random import Random
from typing import Final

from msgspec.structs import replace

from forkhunt.model.groups import get_honest_nodes
from forkhunt.model.scenario import Match, Rule, Scenario, Skew, Submit
from forkhunt.protocols.nerova.generate.sampling import choose_item, choose_zipf_index, sample_relative
from forkhunt.protocols.nerova.generate.swarm import Swarm
from forkhunt.protocols.nerova.inputs.genesis import get_initial_weights
from forkhunt.protocols.nerova.inputs.transaction_types import (
    STAKE_KINDS,
    Step,
    Transaction,
    create_trigger,
    find_submits,
)
from forkhunt.protocols.nerova.ledger.model import MAX_QUEUE_SIZE
from forkhunt.protocols.nerova.ledger.prediction import predict_run
from forkhunt.protocols.nerova.ledger.validators import has_third
from forkhunt.protocols.nerova.wire.codec import MAX_BLOCK_TRANSACTIONS, MAX_TIMESTAMP_STEP_MS
from forkhunt.protocols.nerova.wire.ledger_codec import MAX_MEMO_SIZE, MAX_STEPS

_CLAMPED_CLOCK_PROBABILITY: Final = 0.06
_FORGED_PROBABILITY: Final = 0.35
_BULK_PROBABILITY: Final = 0.1
# Bounds the work for a long scenario, whose later blocks stay empty.
_MAX_TARGET_HEIGHT: Final = 1000

# Transactions by the height that they aim at.
Batches = dict[int, list[Transaction]]


def generate_transactions(random: Random, scenario: Scenario) -> list[Rule]:
    """Return `Submit` rules for `scenario`, which has its genesis, and sometimes a `Skew` before them.

    The `Skew` sets every clock so far off that timestamps are clamped. Only then can an expiry be
    made to equal a block's timestamp.
    """
    rules: list[Rule] = []
    if random.random() < _CLAMPED_CLOCK_PROBABILITY:
        offset_ms = MAX_TIMESTAMP_STEP_MS * choose_item(random, (-1, -1, 1000))
        rules.append(Skew(nodes=tuple(range(len(scenario.stakes))), offset_ms=offset_ms))
    swarm = Swarm(random, scenario, has_exact_timestamps=bool(rules))
    last_height = min(scenario.heights, _MAX_TARGET_HEIGHT)
    heights = _choose_heights(random, last_height)
    has_forgery = scenario.byzantine and random.random() < _FORGED_PROBABILITY
    forged_heights = random.choices(heights, k=random.randint(1, 2)) if has_forgery else []
    batches: Batches = {}
    for height in heights:
        batches.setdefault(height, []).append(swarm.generate_transaction())
    for height in dict.fromkeys(forged_heights):
        batches[height] += [swarm.generate_transaction(forged=True) for _ in range(random.randint(1, 6))]
    if random.random() < _BULK_PROBABILITY:
        add_bulk = choose_item(random, (_fill_block, _fill_queue, _pay_many_accounts, _involve_every_node))
        add_bulk(swarm, batches, choose_item(random, heights))
    rules += _create_submits(random, scenario, batches)
    return list(limit_byzantine_power(replace(scenario, rules=tuple(rules))).rules)


def _choose_heights(random: Random, last_height: int) -> list[int]:
    """Return one height per transaction: within a few consecutive blocks, or anywhere."""
    span = min(last_height, choose_item(random, (1, 2, 3, 4, last_height, last_height)))
    # Stake changes and corrupted state take some blocks to show, so early blocks are worth more.
    first_height = 1 + min(random.randint(0, last_height - span), random.randint(0, last_height - span + 1))
    return sorted([first_height + int(random.random() * span) for _ in range(random.randint(5, 20))])


def _fill_block(swarm: Swarm, batches: Batches, height: int) -> None:
    batch = batches[height]
    count = MAX_BLOCK_TRANSACTIONS + swarm.random.randint(-1, 4)
    batch += [swarm.generate_transaction() for _ in range(count - len(batch))]
    if swarm.random.random() < 0.3:
        batch[:] = [replace(transaction, memo_size=MAX_MEMO_SIZE) for transaction in batch]


def _pay_many_accounts(swarm: Swarm, batches: Batches, height: int) -> None:
    """Touch more accounts than a small cache or table holds, between the block's other transactions."""
    random, batch = swarm.random, batches[height]
    sender, position = swarm.choose_sender(needs_stake=False), random.randint(0, len(batch))
    for first_number in range(0, choose_item(random, (16, 32, 64, 128)) + 1, MAX_STEPS):
        steps = tuple(Step(target=f"new:{first_number + offset}") for offset in range(MAX_STEPS))
        batch.insert(position, Transaction(sender, steps=steps))


def _fill_queue(swarm: Swarm, batches: Batches, height: int) -> None:
    """Fill the queue in one block or two, since an entry stays for two, and then go past its limit."""
    random = swarm.random
    batch = []
    for _ in range(MAX_QUEUE_SIZE // MAX_STEPS):
        node = choose_item(random, swarm.nodes)
        step = choose_item(random, (Step("bond", node), Step("bond", node, 0), Step("unbond", amount=0)))
        batch.append(Transaction(node, steps=(replace(step, count=MAX_STEPS),)))
    for _ in range(3):
        step = swarm.generate_step(choose_item(random, STAKE_KINDS))
        batch.append(Transaction(choose_item(random, swarm.nodes), steps=(step,)))
    split = choose_item(random, (len(batch), random.randrange(len(batch))))
    batches[height] = batch[:split] + batches[height]
    batches[height + 1] = batch[split:] + batches.get(height + 1, [])


def _involve_every_node(swarm: Swarm, batches: Batches, height: int) -> None:
    """Let all nodes do the same, which can leave no stake, no account or only ties."""
    random = swarm.random
    step = choose_item(
        random,
        (
            Step("unbond", amount="stake"),
            Step("unbond", amount=sample_relative(random, ("stake",))),
            Step("bond", amount="top"),
            Step("close"),
        ),
    )
    for node in range(swarm.node_count):
        sender = f"node:{node}"
        own_step = replace(step, target=sender) if step.kind == "bond" else step
        batches[height].append(Transaction(sender, steps=(own_step,)))


def list_entry_nodes(scenario: Scenario) -> list[int]:
    """Return the nodes that transactions are handed to: the honest ones, if there are any."""
    return list(get_honest_nodes(scenario)) or [0]


def _create_submits(random: Random, scenario: Scenario, batches: Batches) -> list[Submit]:
    # One node's transactions keep their order; several nodes exercise more mempools.
    entry_nodes = random.choices(list_entry_nodes(scenario), k=choose_item(random, (1, 1, 8)))
    is_early = random.random() < 0.15
    submits = []
    for height, batch in sorted(batches.items()):
        node = entry_nodes[choose_zipf_index(random, len(entry_nodes))]
        trigger = create_trigger(height, node)
        if is_early and height > 1:
            # The transactions then wait in mempools while the block before theirs executes.
            trigger = Match(height=height - 1, type=choose_item(random, ("prevote", "precommit")))
        submits += [Submit(at=trigger, node=node, transaction=transaction) for transaction in batch]
    return submits


def limit_byzantine_power(scenario: Scenario) -> Scenario:
    """Return `scenario` without the stake changes that would give the Byzantine nodes a third."""
    while positions := _find_unsafe_stake_changes(scenario):
        indexes = list(find_submits(scenario))
        unsafe = {indexes[position] for position in positions}
        rules = tuple(rule for index, rule in enumerate(scenario.rules) if index not in unsafe)
        scenario = replace(scenario, rules=rules)
    return scenario


def _changes_stake(transaction: Transaction) -> bool:
    return any(step.kind in STAKE_KINDS for step in transaction.steps)


def _find_unsafe_stake_changes(scenario: Scenario) -> list[int]:
    """Return the positions of the stake changes in the first block that breaks the fault budget."""
    transactions = (rule.transaction for rule in scenario.rules if isinstance(rule, Submit))
    if not scenario.byzantine or not any(map(_changes_stake, transactions)):
        return []
    if has_third(get_initial_weights(scenario), scenario.byzantine):
        return []
    blocks = predict_run(scenario).blocks
    for cause, effect in pairwise(blocks):
        if has_third(effect.powers, scenario.byzantine):
            return [outcome.position for outcome in cause.outcomes if _changes_stake(outcome.transaction)]
    return []
