"""The plug-in methods that search over genesis and transactions."""

from forkhunt.protocols.nerova.genesis_generation import generate_genesis
from forkhunt.protocols.nerova.payload_features import describe_payloads
from forkhunt.protocols.nerova.payload_mutation import mutate_payloads, renumber_payloads
from forkhunt.protocols.nerova.payload_simplification import simplify_payloads
from forkhunt.protocols.nerova.transaction_generation import generate_transactions

__all__ = [
    "describe_payloads",
    "generate_genesis",
    "generate_transactions",
    "mutate_payloads",
    "renumber_payloads",
    "simplify_payloads",
]
