"""Ledger models with one bug each, and a minimizer for the scenarios that expose them.

They stand in for clients, so that the payload search can be measured without a simulator. Run this
file to print each bug's hit rate and signatures.
"""

import inspect
import sys
from collections import Counter
from collections.abc import Iterator
from functools import cache
from random import Random
from typing import Any

from msgspec.structs import replace
from payload_features import describe_payloads

from forkhunt.model.scenario import SCENARIO_VERSION, Scenario, Skew, Submit
from forkhunt.protocols.nerova.generate.genesis import generate_genesis
from forkhunt.protocols.nerova.generate.mutation import renumber_payloads
from forkhunt.protocols.nerova.generate.transactions import generate_transactions
from forkhunt.protocols.nerova.inputs.genesis import get_genesis, resolve_genesis
from forkhunt.protocols.nerova.inputs.transaction_types import create_submit, get_target_height
from forkhunt.protocols.nerova.ledger import model as ledger
from forkhunt.protocols.nerova.ledger import validators
from forkhunt.protocols.nerova.ledger.prediction import predict_run
from forkhunt.protocols.nerova.shrink.simplification import simplify_payloads
from forkhunt.protocols.nerova.wire import codec, ledger_codec

# Each bug replaces one piece of the model's source.
BUGS = {
    "expiry is exclusive": ("expiry < self.timestamp", "expiry <= self.timestamp"),
    "expiry is signed": ("expiry < self.timestamp", "expiry < self.timestamp or expiry >> 63"),
    "nonce is 32 bits": ("nonce != account_nonce or", "(nonce - account_nonce) % 2**32 or"),
    "nonce limit ignored": (" or nonce == MAX_UINT64", ""),
    "nonce gap accepted": ("nonce != account_nonce or", "nonce < account_nonce or"),
    "whole balance as fee": ("if balance < fee:", "if balance <= fee and fee:"),
    "pool wraps": ("min(MAX_UINT64, self.pool + fee)", "(self.pool + fee) % 2**64"),
    "queue survives rollback": ("length, self.queue, self.pool =", "length, _, self.pool ="),
    "creation survives rollback": ("accounts.pop(address, None)", "accounts[address] = 0, 0"),
    "transfer to self overflows": ("step.target != sender and self.get", "self.get"),
    "transfer overflow ignored": ("+ step.amount > MAX_UINT64", "+ step.amount > 2**65"),
    "transfer limit is exclusive": ("+ step.amount > MAX_UINT64", "+ step.amount >= MAX_UINT64"),
    "close overflow ignored": ("+ balance > MAX_UINT64", "+ balance > 2**65"),
    "amount is 32 bits": ("_account(step.target, step.amount)", "_account(step.target, step.amount % 2**32)"),
    "zero creates no account": (
        "self._credit_account(step.target, step.amount)",
        "step.amount and self._credit_account(step.target, step.amount)",
    ),
    "closed nonce returns": (
        "del self.accounts[sender]",
        "vars(self).setdefault('closed', {})[sender, self.height] = 0, self.accounts.pop(sender)[1]",
        "self.accounts.get(address, NEW_ACCOUNT)\n        balance",
        "self.accounts.get(address, vars(self).get('closed', {}).get((address, self.height), (0, 0)))\n"
        "        balance",
    ),
    "queued unbonds ignored": ("self.stakes[node] - queued", "self.stakes[node]"),
    "queued bonds ignored": ("sum(self.stakes) - queued", "sum(self.stakes)"),
    "queue is longer": ("len(self.queue) == MAX_QUEUE_SIZE", "len(self.queue) > MAX_QUEUE_SIZE"),
    "queue is sorted": ("self.parent_powers = self.powers", "self.parent_powers = self.powers; "
                        "self.queue = tuple(sorted(self.queue, key=lambda change: change[:2]))"),
    "empty set is kept": ("if any(self.stakes):", "if True:"),
    "zero unbond creates no account": (
        "self._credit_account(self.genesis.addresses[node], amount)",
        "amount and self._credit_account(self.genesis.addresses[node], amount)",
    ),
    "reward product wraps": ("rest * power //", "rest * power % 2**64 //"),
    "reward tie by index": ("max(sorted(eligible), key", "max(eligible, key"),
    "reward wraps": ("balance if balance < MAX_UINT64 else MAX_UINT64", "balance % 2**64"),
    "rewards use new powers": ("addresses, self.parent_powers", "addresses, self.powers if self.height > 1 "
                               "else self.parent_powers"),
    "eligible without account": (" and addresses[node] in self.accounts", ""),
    "rank by length first": ("key=addresses.__getitem__", "key=lambda i: (len(addresses[i]), addresses[i])"),
    "memo limit is lower": ("0, MAX_MEMO_SIZE, ", "0, 200, "),
    "memo limit is higher": ("0, MAX_MEMO_SIZE, ", "0, 257, "),
    "step limit is lower": ("1, MAX_STEPS, ", "1, 7, "),
    "trailing bytes accepted": ("reader.offset != len(data)", "False"),
    "over-long varint accepted": ("byte == 0 and index > 0", "False"),
    "varint wraps": ("                if value > MAX_UINT64:", "                value %= 2**64\n"
                     "                if False:"),
}  # fmt: skip


@cache
def compile_ledger(bug: str) -> Any:
    """Return the `Ledger` class of one namespace that holds the whole model, with `bug`."""
    sources = [inspect.getsource(module) for module in (codec, ledger_codec, validators, ledger)]
    edits = BUGS[bug]
    for old, new in zip(edits[::2], edits[1::2], strict=True):
        assert sum(source.count(old) for source in sources) == 1, (bug, old)
        sources = [source.replace(old, new) for source in sources]
    namespace: dict[str, Any] = {}
    for source in sources:
        earlier = dict(namespace)
        exec(source, namespace)
        namespace |= earlier
    return namespace["Ledger"]


def execute_run(ledger_type: Any, scenario: Scenario) -> Iterator[object]:
    """Yield the state after each block of a run without faults."""
    genesis = resolve_genesis(get_genesis(scenario), scenario.stakes)
    model, blocks = ledger_type(genesis), predict_run(scenario).blocks
    for index in range(scenario.heights):
        block = blocks[index] if index < len(blocks) else None
        proposer = validators.choose_proposer(genesis.proposer_seed, model.powers, index + 1, 0)
        model.begin_block(block.timestamp if block else model.timestamp + 1)
        outcomes = block.outcomes if block else []
        results = [model.execute_transaction(outcome.data) for outcome in outcomes if outcome.is_included]
        model.end_block(genesis.addresses[proposer], range(len(genesis.stakes)))
        ranking = ledger_type.execute_block.__globals__["rank_nodes"](genesis.addresses, model.powers)
        yield results, model.accounts, model.stakes, model.queue, model.powers, ranking


def find_divergence(bug: str, scenario: Scenario) -> int | None:
    """Return the first height at which `bug` changes the state."""
    states = zip(
        execute_run(ledger.Ledger, scenario), execute_run(compile_ledger(bug), scenario), strict=True
    )
    return next((height for height, (expected, actual) in enumerate(states, 1) if expected != actual), None)


def generate_scenario(seed: int, node_count: int = 16) -> Scenario:
    """Return a scenario whose last two nodes are Byzantine for odd seeds."""
    random = Random(seed)
    top_stake = random.choice((10, 1000, 1000, 1 << 40, 1 << 57))
    exponent = random.choice((0, 1, 1))
    scenario = Scenario(
        version=SCENARIO_VERSION,
        protocol="nerova",
        clients=tuple("abc"[node % 3] for node in range(node_count)),
        stakes=tuple(max(1, top_stake // rank**exponent) for rank in range(1, node_count + 1)),
        byzantine=(node_count - 2, node_count - 1) if seed % 2 else (),
    )
    scenario = replace(scenario, genesis=generate_genesis(random, scenario))
    return replace(scenario, rules=tuple(generate_transactions(random, scenario)))


def reduce_to_four_nodes(scenario: Scenario) -> Scenario:
    scenario = renumber_payloads(scenario, [node % 4 for node in range(len(scenario.stakes))])
    rules = tuple(
        create_submit(get_target_height(rule), 0, rule.transaction)
        if isinstance(rule, Submit)
        else Skew(nodes=(0, 1, 2, 3), offset_ms=rule.offset_ms)
        for rule in scenario.rules
    )
    return replace(
        scenario, clients=scenario.clients[:4], stakes=scenario.stakes[:4], byzantine=(), rules=rules
    )


def generate_reductions(scenario: Scenario) -> Iterator[Scenario]:
    for index in reversed(range(len(scenario.rules))):
        yield replace(scenario, rules=scenario.rules[:index] + scenario.rules[index + 1 :])
    if len(scenario.stakes) > 4:
        yield reduce_to_four_nodes(scenario)
    if set(scenario.stakes) != {10}:
        yield replace(scenario, stakes=(10,) * len(scenario.stakes))
    yield from simplify_payloads(scenario)


def minimize_scenario(bug: str, scenario: Scenario) -> tuple[Scenario, int]:
    """Return the minimized scenario, which diverges at the same height, and the number of runs."""
    height, run_count = find_divergence(bug, scenario), 0
    scenario = replace(scenario, heights=height)
    while True:
        for variant in generate_reductions(scenario):
            run_count += 1
            if find_divergence(bug, variant) == height:
                scenario = variant
                break
        else:
            return scenario, run_count


def get_signature(scenario: Scenario) -> tuple[str, ...]:
    features = describe_payloads(scenario)
    return tuple(sorted(features.header.union(*features.by_rule.values()) - features.defaults))


def print_measurements(scenario_count: int, bugs: list[str]) -> None:
    scenarios = [generate_scenario(seed) for seed in range(scenario_count)]
    hits = {bug: [] for bug in bugs}
    for scenario in scenarios:
        for bug in bugs:
            if find_divergence(bug, scenario):
                hits[bug].append(scenario)
    for bug in bugs:
        minimized = [minimize_scenario(bug, scenario) for scenario in hits[bug][:20]]
        mean_run_count = sum(run_count for _, run_count in minimized) // max(1, len(minimized))
        print(f"{bug}: {len(hits[bug])} hits, {mean_run_count} runs to minimize")
        for signature, count in Counter(get_signature(scenario) for scenario, _ in minimized).most_common():
            print(f"  {count:2} {'; '.join(signature)}")


if __name__ == "__main__":
    print_measurements(5000, sys.argv[1:] or list(BUGS))
