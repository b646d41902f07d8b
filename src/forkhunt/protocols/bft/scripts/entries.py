"""Extra entries of a vote list, which differ from supporting votes in ways that a client must notice."""

from collections.abc import Iterator, Sequence
from typing import Final

from forkhunt.model.scripts import Item
from forkhunt.protocols.bft.scripts.chain import NIL, PREVOTE, Target
from forkhunt.protocols.bft.scripts.grammar import Share
from forkhunt.protocols.bft.scripts.voting import Votes, Voting

# Values of the fields "signers" and "signature". Other signers are all nodes, or by default the absent.
COALITION_SIGNERS: Final = 1
_ZEROS, _COALITION_KEY, _REUSED, _ONES = 1, 2, 3, 4
# Indexes that equal the true one after truncation to 5, 6 or 7 bits.
_ALIAS_OFFSETS: Final = (0, 32, 64, 128, 192)
# The longest vote list that any protocol accepts is assumed to be shorter.
_MAX_ENTRY_COUNT: Final = 1100


def _alter_target(voting: Voting, target: Target, fields: dict[str, int]) -> Target:
    block_id = target.block_id
    if value := fields.get("value"):
        block_id = NIL if value == 4 else voting.get_block(target.height, value - 1).id
    height, round_number = target.height + fields.get("height", 0), target.round + fields.get("round", 0)
    if height == target.height - 1 and value:
        block_id = voting.get_parent(target.height).id
    return Target(target.step ^ fields.get("flips_step", 0), height, round_number, block_id)


def _list_entries(voting: Voting, item: Item, target: Target, included: Votes) -> Iterator[bytes]:
    fields, chain = item.fields, voting.chain
    altered, signature = _alter_target(voting, target, fields), fields.get("signature")
    signers = [
        node
        for node in (voting.coalition if fields.get("signers") == COALITION_SIGNERS else voting.order)
        if "signers" in fields or node not in included
    ]
    alias, edit = _ALIAS_OFFSETS[fields.get("alias", 0)], fields.get("edit", 0)
    genuine = {}
    if signature == _REUSED:
        genuine = voting.find_votes(target._replace(step=PREVOTE, round=0), Share.ALL)
    elif not signature and not alias and not edit:
        is_reachable = altered.height > 0 and 0 <= altered.round <= target.round + 2
        genuine = (voting.collect_votes if is_reachable else voting.find_votes)(altered, Share.ALL)
    key_owner = next(iter(voting.coalition or voting.byzantine), None)
    for node in signers:
        if not signature:
            entry = (
                chain.encode_vote(altered, node + alias, node, edit)
                if node in voting.byzantine
                else genuine.get(node)
            )
        elif key_owner is None:
            entry = None
        else:
            entry = chain.encode_vote(altered, node + alias, key_owner, edit)
            if signature != _COALITION_KEY:
                filler = bytes([255 * (signature == _ONES)]) * chain.signature_size
                entry = entry[: -chain.signature_size] + genuine.get(node, filler)[-chain.signature_size :]
        yield from [entry] * fields.get("copies", 1) if entry else ()


def add_entries(voting: Voting, children: Sequence[Item], target: Target, votes: Votes) -> list[bytes]:
    """Return `votes` with the entries that the "entries" items among `children` describe."""
    result = list(votes.values())
    for item in children:
        if item.kind == "entries":
            entries = list(_list_entries(voting, item, target, votes))[:_MAX_ENTRY_COUNT]
            voting.harness.add_cost(10 + len(entries) // 2)
            result = entries + result if "is_first" in item.fields else result + entries
    return result
