"""When evidence on one set of builds also blocks another, whatever a rerun shows."""

from collections.abc import Mapping, Sequence
from typing import Final

from forkhunt.model.finding import ReportKind

# These name a build because it differs from the others, which can be the ones that are wrong.
_COMPARATIVE_KINDS: Final = ("stall", "lag", "deviation", "value_difference")


def is_report_inherited(
    kind: ReportKind, clients: Sequence[str], old_digests: Mapping[str, str], digests: Mapping[str, str]
) -> bool:
    """Test whether `digests` still has the builds that a report on `old_digests` names in `clients`.

    If at least half of the builds have successors, a comparison with them is outdated, and its rerun decides.
    """
    remaining = {name for name, digest in old_digests.items() if digest in digests.values()}
    added = set(digests.values()).difference(old_digests.values())
    replaced_count = min(len(added), len(old_digests) - len(remaining))
    if kind in _COMPARATIVE_KINDS and 2 * replaced_count >= len(old_digests):
        return False
    # A report that names no build applies wherever all its builds are.
    return remaining.issuperset(clients or old_digests)
