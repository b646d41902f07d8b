"""Nerova's encodings for the round-based interpreter."""

import struct
from collections.abc import Sequence
from contextlib import suppress
from copy import copy
from functools import lru_cache
from typing import Any, Final, NamedTuple, Self

from msgspec import structs

from forkhunt.model.scenario import MAX_UINT64, Nodes, Scenario
from forkhunt.model.scripts import Cast, Item, apply_edit
from forkhunt.protocols.bft.scripts.chain import NIL, Block, Chain, Commit, SentProposal, SentVote, Target
from forkhunt.protocols.nerova.describe.evidence import get_result_codes
from forkhunt.protocols.nerova.inputs import genesis
from forkhunt.protocols.nerova.inputs.transaction_types import create_submit
from forkhunt.protocols.nerova.ledger.validators import choose_proposer
from forkhunt.protocols.nerova.scripts.transactions import ScriptTransaction, TransactionBuilder
from forkhunt.protocols.nerova.wire import codec
from forkhunt.protocols.nerova.wire.ledger_codec import encode_wire_genesis

_MAX_UINT32: Final = (1 << 32) - 1
_VOTE_FIELDS: Final = struct.Struct("<BQIB16s")
_STEP_COUNT: Final = 4
# The values of a block's field "time", as steps from its parent: both sides of each limit, and a long one.
_TIME_STEPS: Final = (1, 0, codec.MAX_TIMESTAMP_STEP_MS, codec.MAX_TIMESTAMP_STEP_MS + 1, 100_000)


class _Content(NamedTuple):
    timestamp: int
    transactions: Sequence[ScriptTransaction] = ()


@lru_cache(maxsize=4096)
def _encode_vote(target: Target, signer: int, key: int, edit: int) -> bytes:
    step, height, round_number, block_id = target
    unsigned = _VOTE_FIELDS.pack(
        codec.PREVOTE + step, height & MAX_UINT64, round_number & _MAX_UINT32, signer & 0xFF, block_id
    )
    return codec.sign_message(apply_edit(unsigned, edit), key)


def _create_certificate(round_number: int, votes: Sequence[bytes]) -> codec.Certificate:
    # One entry too many makes the container malformed, and more add nothing to that.
    entries = votes[: codec.MAX_VOTES + (len(votes) == codec.MAX_VOTES + 1)]
    return codec.Certificate(round_number & _MAX_UINT32, tuple(entries))


@lru_cache(maxsize=16)
def _describe_genesis(options: genesis.Genesis, stakes: Nodes) -> tuple[Block, tuple[int, ...]]:
    wire = genesis.resolve_genesis(options, stakes)
    block_id = codec.compute_block_id(encode_wire_genesis(wire))
    return Block(block_id, b"", _Content(wire.timestamp)), codec.derive_keys(wire.chain_id, wire.addresses)


class NerovaChain(Chain):
    """The state of one execution is that of its transactions."""

    round_timers = range(4)
    max_batch_size = codec.MAX_COMMITS
    signature_size = 8

    def __init__(self, cast: Cast) -> None:
        options, stakes = genesis.get_genesis(cast.scenario), cast.scenario.stakes
        self._genesis, self._subject = genesis.resolve_genesis(options, stakes), cast.subject
        self.genesis_block, self._keys = _describe_genesis(options, stakes)
        self._builder = TransactionBuilder(self._genesis, options.address_style, cast.order)
        self._applied: list[tuple[int, Sequence[ScriptTransaction]]] = []

    def copy_state(self) -> Self:
        other = copy(self)
        other._builder, other._applied = self._builder.copy_state(), list(self._applied)
        return other

    def is_between_heights(self, state_code: int) -> bool:
        return state_code % _STEP_COUNT == 0

    def choose_proposer(self, weights: Nodes, height: int, round_number: int) -> int:
        return choose_proposer(
            self._genesis.proposer_seed, weights, height & MAX_UINT64, round_number & _MAX_UINT32
        )

    def encode_vote(self, target: Target, signer: int, key_owner: int, edit: int = 0) -> bytes:
        return _encode_vote(target, signer, self._keys[key_owner], edit)

    def encode_proposal(
        self,
        proposal: SentProposal,
        signers: tuple[int, int],
        justification: tuple[int, Sequence[bytes]] | None,
        edit: int = 0,
    ) -> bytes:
        certificate = _create_certificate(*justification or (codec.NO_ROUND, ()))
        position, key = (proposal.height & MAX_UINT64, proposal.round & _MAX_UINT32), self._keys[signers[1]]
        data = codec.encode_proposal(
            codec.Proposal(*position, signers[0], certificate.round, certificate.votes, proposal.block.data),
            key,
        )
        return codec.sign_message(apply_edit(data[: -self.signature_size], edit), key) if edit else data

    def encode_batch(self, height: int, commits: Sequence[Commit]) -> bytes:
        encoded = (
            codec.Commit(each.block.data, _create_certificate(each.round, each.votes)) for each in commits
        )
        return codec.encode_blocks(codec.Blocks(height & MAX_UINT64, tuple(encoded)))

    def encode_status(self, height: int) -> bytes:
        return codec.encode_header(codec.STATUS, height & MAX_UINT64, 0)

    def encode_gossip(self, transaction: bytes) -> bytes:
        return codec.encode_header(codec.TRANSACTION, 0, 0) + codec.encode_bytes(transaction)

    def decode_message(self, data: bytes) -> SentVote | SentProposal | None:
        if len(data) == codec.VOTE_SIZE and data[0] in (codec.PREVOTE, codec.PRECOMMIT):
            vote_type, height, round_number, _, block_id = _VOTE_FIELDS.unpack_from(data)
            return SentVote(
                Target(
                    vote_type - codec.PREVOTE,
                    height,
                    round_number,
                    NIL if block_id == codec.NIL else block_id,
                )
            )
        if data[:1] == bytes([codec.PROPOSAL]):
            with suppress(codec.MalformedError):
                proposal = codec.decode_proposal(data)
                block = codec.decode_block(proposal.block)
                content = _Content(block.timestamp, self._builder.find_transactions(block.transactions))
                return SentProposal(
                    proposal.height,
                    proposal.round,
                    Block(codec.compute_block_id(proposal.block), proposal.block, content),
                )
        return None

    def create_block(self, item: Item, height: int, variant: int, proposer: int, parent: Commit) -> Block:
        fields = item.fields
        step = _TIME_STEPS[fields["time"]] if "time" in fields else 1 + variant
        timestamp = parent.block.content.timestamp + step + fields.get("delay", 0) & MAX_UINT64
        limit = codec.MAX_BLOCK_TRANSACTIONS + ("is_overfull" in fields)
        transactions = self._builder.create_transactions(item.children, timestamp, limit)
        address = self._genesis.addresses[proposer]
        if "proposer" in fields:
            address = self._builder.resolve_address(self._builder.name_address(fields["proposer"]))
        block = codec.Block(
            height + fields.get("height", 0) & MAX_UINT64,
            apply_edit(parent.block.id, fields.get("parent", 0) | 7)
            if "parent" in fields
            else parent.block.id,
            timestamp,
            address,
            _create_certificate(parent.round, parent.votes),
            tuple(data for _, data in transactions),
        )
        data = apply_edit(codec.encode_block(block), fields.get("edit", 0))
        return Block(codec.compute_block_id(data), data, _Content(timestamp, transactions))

    def create_transactions(self, items: Sequence[Item], parent: Block) -> list[tuple[Any, bytes]]:
        return list(self._builder.create_transactions(items, parent.content.timestamp))

    def get_decided_id(self, value: bytes) -> bytes:
        return value[: len(codec.NIL)]

    def apply_block(self, height: int, block: Block, detail: bytes) -> None:
        if transactions := block.content.transactions:
            self._builder.apply_results(transactions, get_result_codes(detail))
            self._applied.append((height, transactions))

    def create_transplant(self, scenario: Scenario) -> Scenario:
        rules = (
            create_submit(height, self._subject, typed)
            for height, transactions in self._applied
            for typed, _ in transactions
        )
        return structs.replace(scenario, rules=tuple(rules))
