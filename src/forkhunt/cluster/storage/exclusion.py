"""Lets a storage node restart, even on an empty disk, while another one is down (models/storage.pml).

Two ready nodes revoke the incarnation of the third, whose votes then count as superseded. A node that has
since copied everything from its partner holds all saved data, until the third node starts a new incarnation.
That needs both others, so it cannot go unnoticed. Timing decides only when a node is excluded.
"""

import logging
from typing import Final

from forkhunt.cluster.storage.messages import CrashVector, merge_crash_vectors

# A peer is down once this many pulls in a row have failed at once, as when its process has ended.
MIN_REFUSAL_COUNT: Final = 2
MAX_REFUSAL_DURATION_S: Final = 0.5
# A peer that is only paused or cut off would have to catch up again, so a timeout excludes it much later.
MIN_OUTAGE_S: Final = 15.0

_logger = logging.getLogger(__name__)


class Exclusion:
    """Nothing of this is stored: a node that restarts learns the revocations from its peers."""

    def __init__(self) -> None:
        # The highest revoked incarnation of each node.
        self.revoked: CrashVector = (0, 0, 0)
        self._refusal_counts = [0, 0, 0]
        # By node that is down: its incarnation before the last failed pull. A later one may be running.
        self.down_incarnations: dict[int, int] = {}
        # This node's incarnation at the last confirmation, the excluded node, and that node's incarnation.
        self._confirmation: tuple[int | None, int, int] | None = None

    def record_reply(self, node: int) -> None:
        """Note that `node` has answered a pull."""
        self._refusal_counts[node] = 0
        self.down_incarnations.pop(node, None)

    def record_failure(self, node: int, incarnation: int, duration_s: float, outage_s: float) -> None:
        """Note a pull that failed after `duration_s`. All pulls from `node` have failed for `outage_s`."""
        is_refusal = duration_s < MAX_REFUSAL_DURATION_S
        self._refusal_counts[node] = self._refusal_counts[node] + 1 if is_refusal else 0
        if self._refusal_counts[node] >= MIN_REFUSAL_COUNT or outage_s >= MIN_OUTAGE_S:
            self.down_incarnations[node] = incarnation

    def merge_revocations(self, revoked: CrashVector) -> None:
        """Add the revocations that a peer knows."""
        self.revoked = merge_crash_vectors(self.revoked, revoked)

    def revoke_incarnation(self, node: int, incarnation: int) -> bool:
        """Revoke `incarnation` of `node`, and return whether that is new."""
        if is_new := incarnation > self.revoked[node]:
            _logger.warning("storage node %d is down, and must catch up before it votes again", node)
            first, second, third = (incarnation * (index == node) for index in range(3))
            self.merge_revocations((first, second, third))
        return is_new

    def get_vote_vector(self, vector: CrashVector) -> CrashVector:
        """Return the crash vector for a vote, in which each revoked incarnation is superseded."""
        first, second, third = (incarnation and incarnation + 1 for incarnation in self.revoked)
        return merge_crash_vectors(vector, (first, second, third))

    def confirm_exclusion(self, own_incarnation: int | None, node: int, incarnation: int) -> None:
        """Note that this node has all that its ready partner held after revoking `incarnation` of `node`."""
        self._confirmation = own_incarnation, node, incarnation

    def get_excluded_node(self, own_incarnation: int | None, vector: CrashVector) -> int | None:
        """Return the peer whose exclusion makes this ready node hold all saved data, if there is one."""
        if self._confirmation is None:
            return None
        _, node, _ = self._confirmation
        return node if self._confirmation == (own_incarnation, node, vector[node]) else None
