"""Describes forgeries: in words for people, and as the features of a trigger."""

from typing import Any

from forkhunt.model.formatter import Formatter
from forkhunt.protocols.bft.forgery import (
    BlockChoice,
    ForgedBlocks,
    ForgedProposal,
    ForgedVotes,
    Forgery,
    VoteList,
)


class BftFormatter(Formatter):
    """A formatter that knows the forgeries. A plug-in derives its own from it."""

    def format_forgery(self, forgery: Any) -> str:
        if isinstance(forgery, ForgedVotes):
            text = f"{' and '.join(f'{name}s' for name in forgery.types)} for {_format_choice(forgery.block)}"
            text += _format_padding("", VoteList(forgery.padding))
        elif isinstance(forgery, ForgedProposal):
            text = f"a proposal of {_format_choice(forgery.block)}"
            text += f", valid round {forgery.valid_round}" * (forgery.valid_round is not None)
            text += _format_padding("justification ", forgery.justification)
            text += ", in the true proposer's name" * forgery.impersonates
        else:
            text = f"a catch-up batch with {_format_choice(forgery.block)}"
            text += _format_padding("certificate ", forgery.certificate)
            text += f", after {forgery.earlier_count} real commits" * bool(forgery.earlier_count)
            text += f", before {forgery.later_count} descendants" * bool(forgery.later_count)
        text += f", for round {forgery.round}" * (forgery.round is not None)
        return text + f", at height {forgery.height_offset:+}" * bool(forgery.height_offset)


def _format_choice(choice: BlockChoice | None) -> str:
    if choice is None:
        return "nil"
    text = "the round's block" if choice.round is None else f"the block of round {choice.round}"
    text = f"variant {choice.variant} of {text}" if choice.variant else text
    text += f", invalid ({choice.defect})" * (choice.defect != "none")
    if choice.parent_votes is not None:
        text += _format_padding("parent certificate ", choice.parent_votes) or ", another parent certificate"
    return text


def _format_padding(subject: str, votes: VoteList) -> str:
    if votes.padding == "none":
        return ""
    return f", {subject}padded{' in front' * votes.padding_first} ({votes.padding.replace('_', ' ')})"


def describe_forgery(forgery: Forgery) -> frozenset[str]:
    """Return what is invalid in `forgery`. Equivocation and selective sending are only a schedule."""
    vote_lists = {"parent certificate": forgery.block and forgery.block.parent_votes}
    features = set()
    match forgery:
        case ForgedVotes():
            vote_lists["votes"] = VoteList(forgery.padding)
        case ForgedProposal():
            vote_lists["justification"] = forgery.justification if forgery.valid_round is not None else None
            features |= {"impersonated proposal"} if forgery.impersonates else set()
            features |= {"forged valid round"} if forgery.valid_round is not None else set()
        case ForgedBlocks():
            vote_lists["catch-up certificate"] = forgery.certificate
            features |= {"forged catch-up"}
    for name, vote_list in vote_lists.items():
        if vote_list and vote_list.padding != "none":
            features |= {f"{name} padded", f"{name} padded: {vote_list.padding}"}
    if forgery.block and forgery.block.defect != "none":
        features.add(f"invalid block: {forgery.block.defect}")
    return frozenset(features)
