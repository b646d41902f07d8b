"""Completes a fork from whatever an execution has reached, and scores how close it came."""

from collections.abc import Sequence
from typing import Final

from forkhunt.protocols.bft.scripts.chain import PRECOMMIT, PREVOTE, Block, Commit, Target
from forkhunt.protocols.bft.scripts.grammar import Share
from forkhunt.protocols.bft.scripts.voting import Voting

# How many of the subject's last heights and votes can hold its mistake.
_HEIGHT_COUNT: Final = 9
_VOTE_COUNT: Final = 3
# Beyond the slots that scripts use.
_FRESH_SLOT: Final = 1 << 20


def _list_honest_targets(voting: Voting, height: int) -> list[tuple[int, Target]]:
    """Return each honest vote for a block at `height`, with its signer, the last rounds first."""
    return [
        (signer, Target(step, height, round_number, block_id))
        for round_number in range(voting.last_rounds.get(height, 0), -1, -1)
        for step in (PRECOMMIT, PREVOTE)
        for signer, block_id in reversed(voting.sent_votes.get((step, height, round_number), {}))
        if block_id in voting.blocks
    ]


def _find_commits(voting: Voting, height: int) -> dict[bytes, Commit]:
    commits = {}
    for target in dict.fromkeys(target for _, target in _list_honest_targets(voting, height)):
        if target.step == PRECOMMIT and voting.has_quorum(height, votes := voting.find_votes(target)):
            commits[target.block_id] = Commit(voting.blocks[target.block_id], target.round, [*votes.values()])
    return commits


def _list_decided_ids(voting: Voting, height: int) -> set[bytes]:
    finalized = [voting.parents[height].id] if height <= voting.finalized_height else []
    return {*_find_commits(voting, height), *finalized}


def _contest_height(voting: Voting, height: int) -> None:
    """Finish the rounds in which the subject has voted, then offer other blocks."""
    voting.prefers_subject = True
    targets = _list_honest_targets(voting, height)
    own = dict.fromkeys(
        target._replace(step=PRECOMMIT) for signer, target in targets if signer == voting.subject
    )
    for target in reversed(list(own)[:_VOTE_COUNT]):
        voting.collect_votes(target)
    candidates: list[Block] = [voting.blocks[target.block_id] for _, target in targets]
    candidates = list({block.id: block for block in candidates}.values())[:2]
    for index in range(len(candidates) + 2):
        if len(decided := _list_decided_ids(voting, height)) > 1:
            return
        block = (
            candidates[index] if index < len(candidates) else voting.get_block(height, _FRESH_SLOT + index)
        )
        if (
            block.id not in decided
            and voting.certify_block(height, block) is None
            and index >= len(candidates)
        ):
            return


def _score_height(voting: Voting, height: int) -> int:
    targets = _list_honest_targets(voting, height)
    quorums = {target for _, target in targets if voting.has_quorum(height, voting.find_votes(target))}
    stages = [
        {target.block_id for signer, target in targets if signer == voting.subject and target.step == step}
        for step in (PREVOTE, PRECOMMIT)
    ]
    stages += [
        {target.block_id for target in quorums if target.step == PREVOTE},
        _list_decided_ids(voting, height),
    ]
    return sum(min(2, len(block_ids)) for block_ids in stages)


def _deliver_commits(
    voting: Voting, observers: Sequence[int], height: int, commits: Sequence[Commit]
) -> None:
    for observer, commit in zip(observers, commits, strict=False):
        voting.catch_up(observer, height)
        voting.harness.deliver_messages((observer,), [voting.chain.encode_batch(height, [commit])])


def split_round(voting: Voting, height: int, round_number: int, members: int) -> None:
    """Give two groups a block each, and every vote for it. The bits of `members` select the subject's group.

    This forks builds whose threshold is too low, or whose weights are stale.
    """
    voting.leader_hints.setdefault((height, round_number), False)
    weights = voting.get_weights(height)
    honest = [node for node in voting.order if weights[node] and node not in voting.byzantine]
    first = [voting.subject, *(node for index, node in enumerate(honest) if members >> index % 16 & 1)]
    groups = first, [node for node in honest if node not in first]
    for slot, group in enumerate(groups):
        block = voting.get_block(height, slot)
        if nodes := voting.advance_nodes(group, height, round_number):
            voting.harness.deliver_messages(nodes, voting.list_proposals(height, round_number, block))
            for step in (PREVOTE, PRECOMMIT):
                votes = voting.find_votes(Target(step, height, round_number, block.id), Share.ALL)
                voting.deliver_votes(nodes, votes)


def complete_fork(voting: Voting, observers: Sequence[int]) -> int:
    """Hand the observers every certificate that exists or can be obtained. Return the score."""
    # A faulty build can report any height.
    last_height = max(1, min(voting.harness.get_state(voting.subject).height, voting.finalized_height + 1))
    heights = range(max(1, last_height - _HEIGHT_COUNT), last_height + 1)
    unjustified = [
        height for height in heights[:-1] if voting.find_commit(height, voting.parents[height]) is None
    ]
    height = next((each for each in heights if len(_list_decided_ids(voting, each)) > 1), None)
    if height is None:
        # An observer of another build shows a difference in execution.
        voting.catch_up(observers[0], min([*unjustified, last_height]))
        # The subject's votes at a height that it has left can still complete a second certificate.
        for height in unjustified[:1] or heights[-2:]:
            _contest_height(voting, height)
            if len(_list_decided_ids(voting, height)) > 1:
                break
    assert height is not None
    commits = _find_commits(voting, height)
    if len(_list_decided_ids(voting, height)) > 1:
        if height <= voting.finalized_height:
            commits.pop(voting.parents[height].id, None)
        _deliver_commits(voting, observers[::-1], height, list(commits.values()))
    elif not unjustified and commits:
        # The subject's state can be wrong without showing yet.
        _deliver_commits(voting, observers, height, list(commits.values()))
        _deliver_commits(voting, (voting.subject,), height, list(commits.values()))
    return _score_height(voting, height) + 2 * bool(unjustified)
