"""Decides from their evidence whether two causes are one bug. Workers and coordinators share these rules."""

from collections.abc import Sequence
from typing import Final

from msgspec import structs

from forkhunt.model.evidence import Evidence
from forkhunt.model.finding import Cause
from forkhunt.model.identity import hash_keys

# The least similarity of features that joins two causes (journal/signatures.md): if their symptoms or
# functions agree, and otherwise.
_WEAK_SIMILARITY: Final = 0.2
_STRONG_SIMILARITY: Final = 0.5


def measure_similarity(left: Evidence, right: Evidence, *, of_heavier: bool = False) -> float:
    """Return the weight of the shared features, as a share of the lighter set. Two empty sets are equal."""
    totals = [sum(weight for _, weight in each.features) for each in (left, right)]
    weights = dict(right.features)
    shared = sum(min(weight, weights.get(switch, 0)) for switch, weight in left.features)
    total = max(totals) if of_heavier else min(totals)
    return shared / total if total else float(not any(totals))


def _share_intervention(left: Evidence, right: Evidence) -> bool:
    """Many bugs change one decision, so two local interventions are no evidence."""
    return any(
        first.client == second.client
        and not (first.is_local and second.is_local)
        and not set(first.switches).isdisjoint(second.switches)
        for first in left.interventions
        for second in right.interventions
    )


def _is_ranked_high(cause: Cause, other: Cause) -> bool:
    """Test whether the first function of `cause` is one of the first two of `other`."""
    return not {each.function for each in cause.locations[:1]}.isdisjoint(
        each.function for each in other.locations[:2]
    )


def is_same_bug(left: Cause, right: Cause) -> bool:
    """Test whether an intervention ties two causes. Only that is reliable enough to merge two findings."""
    first, second = left.evidence, right.evidence
    return bool(
        first and second and first.builds_key == second.builds_key and _share_intervention(first, second)
    )


def is_same_cause(left: Cause, right: Cause) -> bool:
    """Test whether the evidence of two causes, on the same builds, ties them to one bug."""
    first, second = left.evidence, right.evidence
    if first is None or second is None or first.builds_key != second.builds_key:
        return False
    if is_same_bug(left, right):
        return True
    if first.client != second.client:
        return False
    if first.kind != second.kind:
        # A decoder's fault shows in execution, and also in what the node relays and proposes.
        return (
            left.behavior == right.behavior and _is_ranked_high(left, right) and _is_ranked_high(right, left)
        )
    similarity = measure_similarity(first, second)
    if left.has_own_repair and right.has_own_repair:
        one, other = left.locations[0], right.locations[0]
        return one.function == other.function and (one.line == other.line or similarity >= _STRONG_SIMILARITY)
    is_near = _is_ranked_high(left, right) or _is_ranked_high(right, left)
    is_alike = left.behavior == right.behavior
    if first.is_exact or second.is_exact:
        # A symptom that names both results is specific.
        is_specific = is_alike and bool(left.behavior.expected_label)
        return is_near and (
            is_specific or similarity >= (_WEAK_SIMILARITY if is_alike else _STRONG_SIMILARITY)
        )
    if first.kind in ("consensus", "recovery"):
        # A wrong tally shows in whichever decision it changes first, on any path.
        return True
    return (is_near and is_alike) or similarity >= (
        _WEAK_SIMILARITY if is_near or is_alike else _STRONG_SIMILARITY
    )


def derive_signature(cause: Cause) -> str:
    """Return the signature of a cause that has evidence: its client and function, where that is reliable."""
    assert cause.evidence is not None
    evidence, function = cause.evidence, cause.locations[0].function if cause.locations else ""
    if evidence.is_exact:
        return hash_keys(evidence.client, function)
    is_located = evidence.kind in ("execution", "storage")
    return hash_keys(evidence.client, evidence.kind, function * is_located)


def assign_signature(cause: Cause, known_causes: Sequence[Cause]) -> Cause:
    """Return `cause` with the signature of the known cause that is the same bug, or else with a free one."""
    if cause.evidence is None:
        return cause
    if same := [other for other in known_causes if is_same_cause(cause, other)]:
        best = max(same, key=lambda other: (is_same_bug(cause, other), other.signature == cause.signature))
        return structs.replace(cause, signature=best.signature, summary=best.summary)
    key = cause.evidence.builds_key
    taken = {other.signature for other in known_causes if other.evidence and other.evidence.builds_key == key}
    signature = cause.signature
    # A second bug in one function.
    while signature in taken:
        signature = hash_keys(signature)
    return structs.replace(cause, signature=signature)
