"""Builds forged messages. It signs with Byzantine keys only; honest votes come from observation."""

import re
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import suppress
from typing import Final

from msgspec import structs

from forkhunt.model.protocol import History, Message
from forkhunt.model.scenario import EPOCH_MS, MAX_UINT64, Scenario
from forkhunt.protocols.nerova.inputs import genesis
from forkhunt.protocols.nerova.inputs.forgery import (
    BlockChoice,
    Defect,
    ForgedBlocks,
    ForgedProposal,
    ForgedVotes,
    Forgery,
    Padding,
    VoteList,
)
from forkhunt.protocols.nerova.ledger.transactions import get_forged_transactions
from forkhunt.protocols.nerova.ledger.validators import choose_proposer
from forkhunt.protocols.nerova.wire import codec
from forkhunt.protocols.nerova.wire.codec import NIL, Block, Certificate, Commit, Vote

_VOTE_TYPES: Final = {"prevote": codec.PREVOTE, "precommit": codec.PRECOMMIT}
_SIGNATURE_SIZE: Final = 8
# Indexes that equal the true one after truncation to 6 or 7 bits.
_ALIAS_OFFSETS: Final = (64, 128, 192)
_SIGNER_OFFSET: Final = 13
# Matches at every offset where a vote by a node could start: a type, 12 bytes, an index, 24 bytes.
_VOTE_PATTERN: Final = re.compile(rb"(?=([\x02\x03].{12}[\x00-\x3f].{24}))", re.DOTALL)


def _has_honest_signature(data: bytes, keys: Sequence[int], byzantine: Sequence[int]) -> bool:
    """Test whether the proposal or vote `data` names an honest signer, and has that node's signature."""
    if len(data) <= _SIGNER_OFFSET + _SIGNATURE_SIZE:
        return False
    signer = data[_SIGNER_OFFSET]
    return signer < len(keys) and signer not in byzantine and codec.has_valid_signature(data, keys[signer])


def has_forged_signature(scenario: Scenario, history: History, data: bytes) -> bool:
    """Test whether `data`, or a vote at any offset in it, has an honest signature but was never sent."""
    keys = genesis.get_node_keys(scenario)
    signed = {
        part
        for part in (data, *_VOTE_PATTERN.findall(data))
        if _has_honest_signature(part, keys, scenario.byzantine)
    }
    for message_type, height in {(part[0], int.from_bytes(part[1:9], "little")) for part in signed}:
        signed.difference_update(message.data for message in history.find_messages(message_type, height))
    return bool(signed)


def _apply_defect(block: Block, defect: Defect) -> bytes:
    step = codec.MAX_TIMESTAMP_STEP_MS
    changes: dict[str, dict[str, object]] = {
        "height": {"height": block.height + 1},
        "parent": {"parent_id": codec.compute_block_id(block.parent_id)},
        "early": {"timestamp": max(0, block.timestamp - step)},
        "late": {"timestamp": min(MAX_UINT64, block.timestamp + step)},
        "proposer": {"proposer": b"nobody"},
    }
    trailer = bytes(defect == "trailing_byte")
    return codec.encode_block(structs.replace(block, **changes.get(defect, {}))) + trailer


class Coalition:
    """The Byzantine nodes of one run."""

    def __init__(self, scenario: Scenario, history: History) -> None:
        self._scenario, self._history = scenario, history
        self._keys = genesis.get_node_keys(scenario)
        self._weights = genesis.get_initial_weights(scenario)
        self._members = scenario.byzantine
        self._others = [node for node in range(len(self._keys)) if node not in self._members]
        self._blocks: dict[tuple[int, BlockChoice], bytes] = {}
        # By type and height: how many messages were searched, and the honest votes among them.
        self._votes: dict[tuple[int, int], tuple[int, dict[bytes, tuple[Vote, bytes]]]] = {}
        self._signed: dict[Vote, list[bytes]] = {}

    def forge_messages(self, forgery: Forgery, trigger: Message) -> list[tuple[int, bytes]]:
        """Return the (sender, message) pairs that `forgery` describes."""
        height = trigger.height + forgery.height_offset
        round_number = trigger.round if forgery.round is None else forgery.round
        if not self._members or height < 1:
            return []
        match forgery:
            case ForgedVotes():
                return list(self._forge_votes(forgery, height, round_number))
            case ForgedProposal():
                return [self._forge_proposal(forgery, height, round_number)]
            case ForgedBlocks():
                return [(self._members[0], self._forge_blocks(forgery, height, round_number))]

    def _forge_votes(
        self, forgery: ForgedVotes, height: int, round_number: int
    ) -> Iterator[tuple[int, bytes]]:
        block = forgery.block and self._get_block(forgery.block, height, round_number)
        for name in forgery.types:
            target = Vote(
                _VOTE_TYPES[name], height, round_number, 0, codec.compute_block_id(block) if block else NIL
            )
            yield from zip(self._members, self._sign_votes(target), strict=True)
            for vote in self._create_padding(target, forgery.padding, self._others):
                yield self._members[0], vote

    def _forge_proposal(self, forgery: ForgedProposal, height: int, round_number: int) -> tuple[int, bytes]:
        seed = genesis.resolve_genesis(
            genesis.get_genesis(self._scenario), self._scenario.stakes
        ).proposer_seed
        proposer = choose_proposer(seed, self._weights, height, round_number)
        signer = proposer if proposer in self._members else self._members[0]
        block = self._get_block(forgery.block, height, round_number)
        valid_round, justification = codec.NO_ROUND, tuple[bytes, ...]()
        if forgery.valid_round is not None:
            valid_round = forgery.valid_round
            target = Vote(codec.PREVOTE, height, valid_round, 0, codec.compute_block_id(block))
            justification = self._create_vote_list(target, forgery.justification)
        claimed_signer = proposer if forgery.impersonates else signer
        proposal = codec.Proposal(height, round_number, claimed_signer, valid_round, justification, block)
        return signer, codec.encode_proposal(proposal, self._keys[signer])

    def _forge_blocks(self, forgery: ForgedBlocks, height: int, round_number: int) -> bytes:
        first_height = max(1, height - forgery.earlier_count)
        commits = [
            commit for earlier in range(first_height, height) if (commit := self._find_commit(earlier))
        ]
        block = self._get_block(forgery.block, height, round_number)
        for offset in range(1 + forgery.later_count):
            block_id = codec.compute_block_id(block)
            target = Vote(codec.PRECOMMIT, height + offset, round_number, 0, block_id)
            certificate = Certificate(round_number, self._create_vote_list(target, forgery.certificate))
            commits.append(Commit(block, certificate))
            block = codec.encode_block(self._create_child(commits[-1], height + offset + 1))
        return codec.encode_blocks(codec.Blocks(first_height, tuple(commits[-codec.MAX_COMMITS :])))

    def _sign_votes(self, target: Vote) -> list[bytes]:
        if target not in self._signed:
            self._signed[target] = [self._sign_as(target, member, member) for member in self._members]
        return self._signed[target]

    def _sign_as(self, target: Vote, signer: int, member: int) -> bytes:
        return codec.encode_vote(structs.replace(target, signer=signer), self._keys[member])

    def _find_votes(self, vote_type: int, height: int) -> list[tuple[Vote, bytes]]:
        """Return the distinct votes that honest nodes sent. The history also has corrupt copies."""
        searched_count, votes = self._votes.get((vote_type, height), (0, {}))
        messages = self._history.find_messages(vote_type, height)
        for sender, _, _, _, data in messages[searched_count:]:
            is_new = sender not in self._members and data not in votes and len(data) == codec.VOTE_SIZE
            if is_new and _has_honest_signature(data, self._keys, self._members):
                votes[data] = codec.decode_vote(data), data
        self._votes[vote_type, height] = len(messages), votes
        return list(votes.values())

    def _create_vote_list(self, target: Vote, recipe: VoteList) -> tuple[bytes, ...]:
        votes = dict(zip(self._members, self._sign_votes(target), strict=True))
        missing = 2 * sum(self._weights) // 3 + 1 - sum(self._weights[node] for node in votes)
        for vote, data in self._find_votes(target.type, target.height):
            is_supporting = vote.round == target.round and vote.block_id == target.block_id
            if is_supporting and (missing > 0 or recipe.padding == "none"):
                votes[vote.signer] = data
                missing -= self._weights[vote.signer]
        padding = self._create_padding(target, recipe.padding, [n for n in self._others if n not in votes])
        genuine = [votes[signer] for signer in sorted(votes)]
        del padding[codec.MAX_VOTES - len(genuine) :]
        return (*padding, *genuine) if recipe.padding_first else (*genuine, *padding)

    def _create_padding(self, target: Vote, padding: Padding, absent: list[int]) -> list[bytes]:
        """Return entries that look like support for `target` from the honest nodes `absent`."""
        if padding == "none":
            return []
        heaviest = max(self._members, key=self._weights.__getitem__)
        match padding:
            case "repeated":
                return [self._sign_as(target, heaviest, heaviest)] * len(self._keys)
            case "aliased_signer":
                offsets = (len(self._keys), *_ALIAS_OFFSETS)
                return [self._sign_as(target, m + offset, m) for offset in offsets for m in self._members]
            case "byzantine_key":
                return [self._sign_as(target, node, heaviest) for node in absent]
            case "wrong_signature":
                return [self._relabel(target, node, bytes(_SIGNATURE_SIZE)) for node in absent]
        vote_type = codec.PREVOTE + codec.PRECOMMIT - target.type if padding == "other_type" else target.type
        candidates = self._find_votes(vote_type, target.height - (padding == "other_height"))
        if padding == "reused_signature":
            candidates += self._find_votes(codec.PREVOTE, target.height - 1)
            signatures = {vote.signer: data[-_SIGNATURE_SIZE:] for vote, data in reversed(candidates)}
            return [self._relabel(target, node, signatures[node]) for node in absent if node in signatures]
        is_equal = (padding != "other_round", padding not in ("other_value", "other_height"))
        return [
            data
            for vote, data in candidates
            if vote.signer in absent
            and (vote.round == target.round, vote.block_id == target.block_id) == is_equal
        ]

    def _relabel(self, target: Vote, signer: int, signature: bytes) -> bytes:
        return self._sign_as(target, signer, self._members[0])[:-_SIGNATURE_SIZE] + signature

    def _find_blocks(self, height: int) -> Iterator[tuple[int, bytes]]:
        """Yield the (round, block) of each proposal seen at `height`."""
        for message in self._history.find_messages(codec.PROPOSAL, height):
            with suppress(codec.MalformedError):
                yield message.round, codec.decode_proposal(message.data).block

    def _find_commit(self, height: int) -> Commit | None:
        """Return the block with the most honest precommits at `height`, which is normally the decided one."""
        blocks = {codec.compute_block_id(block): block for _, block in self._find_blocks(height)}
        support: Counter[tuple[int, bytes]] = Counter()
        for vote, _ in self._find_votes(codec.PRECOMMIT, height):
            if vote.block_id in blocks:
                support[vote.round, vote.block_id] += self._weights[vote.signer]
        for (round_number, block_id), _ in support.most_common(1):
            target = Vote(codec.PRECOMMIT, height, round_number, 0, block_id)
            return Commit(
                blocks[block_id], Certificate(round_number, self._create_vote_list(target, VoteList()))
            )
        return None

    def _create_child(self, parent: Commit | None, height: int) -> Block:
        """Return an empty block on `parent`, or on genesis."""
        parent_id, timestamp = codec.compute_block_id(genesis.encode_genesis(self._scenario)), EPOCH_MS
        if parent is not None:
            parent_id = codec.compute_block_id(parent.block)
            with suppress(codec.MalformedError):
                timestamp = codec.decode_block(parent.block).timestamp
        certificate = parent.certificate if parent else Certificate()
        return Block(height, parent_id, min(timestamp + 1, MAX_UINT64), self._get_address(), certificate)

    def _get_address(self) -> bytes:
        return genesis.get_node_addresses(self._scenario)[max(self._members, key=self._weights.__getitem__)]

    def _get_block(self, choice: BlockChoice, height: int, round_number: int) -> bytes:
        """Return the chosen block. Equal choices give one block, so that forgeries can refer to it."""
        choice = structs.replace(choice, round=round_number if choice.round is None else choice.round)
        if (height, choice) not in self._blocks:
            self._blocks[height, choice] = self._create_block(choice, height)
        return self._blocks[height, choice]

    def _create_block(self, choice: BlockChoice, height: int) -> bytes:
        template = None
        for round_number, data in self._find_blocks(height):
            if round_number == choice.round:
                if choice == BlockChoice(choice.round):
                    return data
                with suppress(codec.MalformedError):
                    template = codec.decode_block(data)
                break
        block = template or self._create_child(self._find_commit(height - 1), height)
        certificate = block.parent_certificate
        if choice.parent_votes is not None and height > 1:
            target = Vote(codec.PRECOMMIT, height - 1, certificate.round, 0, block.parent_id)
            certificate = Certificate(certificate.round, self._create_vote_list(target, choice.parent_votes))
        added = [*get_forged_transactions(self._scenario, height), *[b""] * (choice.variant > 1)]
        transactions = (*block.transactions, *added)[-codec.MAX_BLOCK_TRANSACTIONS :]
        # Without a template, the round keeps the blocks of different rounds distinct.
        timestamp = block.timestamp + choice.variant + (0 if template else 16 * (choice.round or 0))
        derived = Block(
            height,
            block.parent_id,
            min(timestamp, MAX_UINT64),
            self._get_address(),
            certificate,
            transactions,
        )
        return _apply_defect(derived, choice.defect)
