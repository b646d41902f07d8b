"""The workload: exits, slashings, deposits, withdrawals and consolidations of the reserve validators.

The sidecar signs them (clients/ethereum/sidecar/operations.go). No node runs a reserve validator, so no
operation changes the stake of a node.
"""

from random import Random
from typing import Final

from forkhunt.model.errors import InputError
from forkhunt.model.scenario import Match, Scenario, Submit
from forkhunt.protocols.ethereum.slots import GENESIS_MS, SLOT_MS, SLOTS_PER_EPOCH

# The active balance of the reserve stays below that of this many validators, with the deposits of a search.
RESERVE_STAKE: Final = 4
# A deposit for the last one creates it.
_RESERVE_INDEXES: Final = range(12)
# By kind, the reserve validators on which it has an effect (clients/ethereum/sidecar/validators.go).
EFFECTIVE_TARGETS: Final = {
    "exit": (0, 2, 3),
    "credentials": (2, 8),
    "double_proposal": (0, 1, 2, 3),
    "double_vote": (0, 1, 2, 3),
    "deposit": (1, 3, 6, 11, 11),
    "withdrawal": (1,),
    "exit_request": (0, 3),
    "compounding": (0, 3),
    "consolidation": (0, 3),
}
TRANSACTIONS: Final = frozenset(f"{kind}={index}" for kind in EFFECTIVE_TARGETS for index in _RESERVE_INDEXES)
_MAX_EXTRA_OPERATION_COUNT: Final = 4


def validate_operation(transaction: str) -> None:
    """Raise `InputError` unless the sidecar knows `transaction`."""
    if transaction not in TRANSACTIONS:
        raise InputError(
            f"transaction {transaction!r}: expected KIND=N with N from 0 to {_RESERVE_INDEXES[-1]}, "
            f"and one of the kinds {', '.join(EFFECTIVE_TARGETS)}"
        )


def generate_operations(random: Random, scenario: Scenario) -> list[Submit]:
    """Return most kinds once, since a run costs far more than an operation. A few have any target."""
    transactions = [
        f"{kind}={random.choice(targets)}"
        for kind, targets in EFFECTIVE_TARGETS.items()
        if random.randrange(4)
    ]
    transactions += random.sample(sorted(TRANSACTIONS), random.randint(0, _MAX_EXTRA_OPERATION_COUNT))
    # An execution request waits for a proposal of its node, so nodes with more stake get more.
    nodes = random.choices(
        range(len(scenario.stakes)), [stake + 1 for stake in scenario.stakes], k=len(transactions)
    )
    # Early, so that later epochs process their effects.
    slots = range(1, scenario.heights * SLOTS_PER_EPOCH)
    return [
        Submit(
            at=Match(time_ms=GENESIS_MS + random.choice(slots) * SLOT_MS + SLOT_MS // 2),
            node=node,
            transaction=text,
        )
        for text, node in zip(transactions, nodes, strict=True)
    ]
