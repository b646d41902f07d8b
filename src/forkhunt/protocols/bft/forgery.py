"""Descriptions of Byzantine messages, as scenarios state them (docs/scenarios.md).

A forgery applies at the height of the message that triggers it, plus `height_offset`. A `round` of
None means that message's round.
"""

from typing import Annotated, Final, Literal, get_args

from msgspec import Meta

from forkhunt.model.scenario import Forge, Record, Scenario

Round = Annotated[int, Meta(ge=0, le=0xFFFFFFFF)]
VoteType = Literal["prevote", "precommit"]
# Entries that must add no power to a vote list.
Padding = Literal[
    "none",
    "repeated",  # The Byzantine votes, many times.
    "wrong_signature",  # Honest signers, with a signature that nobody made.
    "byzantine_key",  # Honest signers, signed with a Byzantine key.
    "reused_signature",  # Honest signers, with their signature on another vote.
    "aliased_signer",  # Byzantine votes whose signer is out of range.
    "other_value",  # Real votes that differ in the named field.
    "other_round",
    "other_type",
    "other_height",
]
Defect = Literal["none", "height", "parent", "early", "late", "proposer", "trailing_byte"]


Operation = Literal["keep", "set", "add", "flip", "borrow", "resize", "reverse", "drop", "swap"]


class Edit(Record):
    """Applies `operation` with `value` to the parts that `path` selects.

    With a `copy_count`, each selected item of the innermost list stays, and as many edited copies follow.
    """

    path: Annotated[str, Meta(pattern=r"^([a-z0-9_*-]{1,32}(\.[a-z0-9_*-]{1,32}){0,15})?$")] = ""
    operation: Operation = "keep"
    value: int = 0
    copy_count: Annotated[int, Meta(ge=0, le=4096)] = 0


Edits = Annotated[tuple[Edit, ...], Meta(max_length=16)]


class VoteList(Record):
    """The Byzantine nodes' votes, the honest ones seen (up to a quorum if padded), and `padding`."""

    padding: Padding = "none"
    padding_first: bool = False


class BlockChoice(Record):
    """The block first proposed in `round`, or with any other field set, a block derived from it.

    A derived block has a Byzantine proposer, a timestamp later by `variant` (and, from 2, one more
    transaction), the height's forged transactions, and `parent_votes` as its parent certificate.
    """

    round: Round | None = None
    variant: Annotated[int, Meta(ge=0, le=3_600_000)] = 0
    parent_votes: VoteList | None = None
    defect: Defect = "none"
    edits: Edits = ()


class BaseForgery(Record, tag_field="kind", kw_only=True):
    """`edits` apply to the forgery's messages, in order."""

    edits: Edits = ()


class ForgedCopy(BaseForgery, tag="copy", kw_only=True):
    """The triggering message, relayed by a Byzantine node."""


class NewForgery(BaseForgery, kw_only=True):
    """Messages that the adversary builds."""

    round: Round | None = None
    height_offset: Annotated[int, Meta(ge=-1000, le=1000)] = 0


class ForgedVotes(NewForgery, tag="votes", kw_only=True):
    """Every Byzantine node votes for `block` (None: nil). `padding` entries are sent as votes too."""

    types: tuple[VoteType, ...] = ("prevote", "precommit")
    block: BlockChoice | None = None
    padding: Padding = "none"


class ForgedProposal(NewForgery, tag="proposal", kw_only=True):
    """A proposal signed by the round's proposer if it is Byzantine, and else by another Byzantine node.

    With `impersonates`, the signer field names the true proposer whoever signs. With `every_signer`,
    each Byzantine node signs one, since the adversary knows the proposer only under the initial weights.
    """

    block: BlockChoice = BlockChoice()
    valid_round: Round | None = None
    justification: VoteList = VoteList()
    impersonates: bool = False
    every_signer: bool = False


class ForgedBlocks(NewForgery, tag="blocks", kw_only=True):
    """A catch-up batch: `earlier_count` real commits, then `block`, then `later_count` descendants."""

    block: BlockChoice = BlockChoice()
    certificate: VoteList = VoteList()
    earlier_count: Annotated[int, Meta(ge=0, le=8)] = 0
    later_count: Annotated[int, Meta(ge=0, le=8)] = 0


Forgery = ForgedVotes | ForgedProposal | ForgedBlocks | ForgedCopy

PADDINGS: Final[tuple[Padding, ...]] = get_args(Padding)[1:]


def list_forge_rules(scenario: Scenario) -> dict[int, Forge]:
    """Return the rules that forge, by index."""
    return {index: rule for index, rule in enumerate(scenario.rules) if isinstance(rule, Forge)}
