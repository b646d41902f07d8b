"""The part of the state that concerns fixes. An item is a finding or a blocking report."""

from msgspec import Struct

from forkhunt.cluster.api import Decision
from forkhunt.cluster.records import FixCheck
from forkhunt.cluster.streams import Position


class Recheck(Struct):
    """The completed tests of the fix of one item on one build set."""

    task: str
    # The payloads that were tested, each with the declared culprit at that time.
    covered: set[tuple[str | None, Position]] = set()
    checks: set[FixCheck] = set()
    # The ids of the analyses of other divergences near the item.
    candidates: set[str] = set()


class LegacyRecheck(Struct):
    """What an earlier release found. It stored `reasons` as text, each with the id of its task."""

    reasons: set[tuple[str, str]] = set()
    covered: set[Position] = set()


class FixIndex(Struct):
    """What holds across build sets. Keys are ids of items unless noted."""

    # By the id of an item or the fingerprint of a report: the digest keys that have shown it.
    affected_digest_keys: dict[str, set[str]] = {}
    # By item and digest key: the `FixResult.keys` that had evidence there.
    verified_keys: dict[str, dict[str, set[str]]] = {}
    # Keys in `CoordinatorState.decisions`.
    closure_keys: dict[str, set[str]] = {}
    culprit_declarations: dict[str, Decision] = {}
    # By the id of a series in which an earlier release kept reports: the report of each chunk.
    legacy_report_ids: dict[str, list[str]] = {}
