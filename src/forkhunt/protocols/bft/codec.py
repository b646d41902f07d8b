"""What the adversary needs to know about a protocol's messages (docs/adding-a-protocol.md)."""

import re
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable
from functools import cache
from typing import NamedTuple

from msgspec import Struct

from forkhunt.protocols.bft.forgery import BlockChoice, VoteType


class Vote(Struct, frozen=True):
    """`signer` is a node index, and can be out of range. `block_id` is None in a nil vote."""

    type: VoteType
    height: int
    round: int
    signer: int
    block_id: bytes | None


class Proposal(Struct, frozen=True):
    """`justification` has signed prevotes of `valid_round` for `block`."""

    height: int
    round: int
    signer: int
    valid_round: int | None
    justification: tuple[bytes, ...]
    block: bytes


class Commit(Struct, frozen=True):
    """`votes` has signed precommits of `round` for `block`."""

    block: bytes
    round: int
    votes: tuple[bytes, ...]


class BlockRequest(NamedTuple):
    """Asks for a block of `height` by the Byzantine node `proposer`.

    `choice.round` is None only for a descendant in a catch-up batch. `template` is the block first
    proposed in `choice.round`, if any. `find_parent` returns the commit of the previous height, and
    `create_parent_votes(round, block_id)` the precommits that `choice.parent_votes` describes.
    """

    height: int
    choice: BlockChoice
    proposer: int
    template: bytes | None
    find_parent: Callable[[], Commit | None]
    create_parent_votes: Callable[[int, bytes], tuple[bytes, ...]]


@cache
def _compile_vote_pattern(prefixes: tuple[bytes, ...], vote_size: int) -> re.Pattern[bytes]:
    options = (re.escape(prefix) + b".{%d}" % (vote_size - len(prefix)) for prefix in prefixes)
    # Consuming only a vote's first byte lets matches overlap, and `re` skips quickly to such a byte.
    first_bytes = re.escape(bytes(prefix[0] for prefix in prefixes)) if all(prefixes) else rb"\s\S"
    return re.compile(b"[%s](?<=(?=(%s)).)" % (first_bytes, b"|".join(options)), re.DOTALL)


class VoteCodec(ABC):
    """Encodes the messages of one scenario. A signed message is its encoding, then its signature.

    Decoders get arbitrary bytes, and return None for malformed ones.
    """

    signature_size: int
    # The size of a signed vote, and the bytes with which the votes of each type start.
    vote_size: int
    vote_prefixes: tuple[bytes, ...]
    # The limits of a well-formed vote list and catch-up batch.
    max_vote_count: int = 128
    max_commit_count: int = 1

    @abstractmethod
    def compute_signature(self, unsigned: bytes, node: int) -> bytes:
        """Return the deterministic signature of `node` on `unsigned`, which can be malformed."""

    @abstractmethod
    def get_signer(self, message: bytes) -> int | None:
        """Return the signer that a signed vote or proposal names."""

    @abstractmethod
    def encode_vote(self, vote: Vote) -> bytes:
        """Return `vote` without its signature. Its signer is below 256."""

    @abstractmethod
    def decode_vote(self, message: bytes) -> Vote | None:
        """Decode a signed vote, without checking the signature."""

    @abstractmethod
    def encode_proposal(self, proposal: Proposal) -> bytes:
        """Return `proposal` without its signature."""

    @abstractmethod
    def get_proposed_block(self, message: bytes) -> bytes | None:
        """Return the block in a signed proposal."""

    @abstractmethod
    def compute_block_id(self, block: bytes) -> bytes:
        """Return the value by which votes name `block`."""

    @abstractmethod
    def create_block(self, request: BlockRequest) -> bytes:
        """Return a block that differs for each round and variant, and is valid unless it has a defect."""

    def sign_message(self, unsigned: bytes, node: int) -> bytes:
        """Return `unsigned` with the signature of `node`."""
        return unsigned + self.compute_signature(unsigned, node)

    def get_valid_round(self, message: bytes) -> int | None:
        """Return the round whose prevotes a proposal cites. It helps to tell bugs of the lock apart."""
        return None

    def get_decided_id(self, value: bytes) -> bytes:
        """Return the block id in a finalized `value`. By default, the value starts with it."""
        return value[: len(self.compute_block_id(value))]

    def encode_status(self, height: int) -> bytes:
        """Return the request for the commits from `height` on, or b"" if the protocol has none."""
        return b""

    def encode_commits(self, first_height: int, commits: tuple[Commit, ...]) -> bytes:
        """Return the `blocks` message. Only a protocol with that message type needs this method."""
        raise NotImplementedError(f"{type(self).__name__} has no encode_commits for its blocks messages")

    def list_signed_parts(self, message: bytes) -> Iterable[bytes]:
        """Return all that a client could verify in `message`, as signed votes and proposals.

        The default suits vote lists that hold whole votes, and looks for one at every offset.
        """
        whole_votes = _compile_vote_pattern(self.vote_prefixes, self.vote_size).findall(message)
        return message, *whole_votes, *self.list_implied_votes(message)

    def list_implied_votes(self, message: bytes) -> list[bytes]:
        """Return the correctly signed votes that a client derives from entries which are no whole votes."""
        return []
