"""The oracle: a pure function from honest nodes' finalizations to divergences."""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Sequence
from typing import NamedTuple


class Finalization(NamedTuple):
    """One report by an honest node. Empty `weights` mean that the validator set did not change."""

    node: int
    client: str
    height: int
    value: bytes
    weights: tuple[int, ...]
    detail: bytes


class Side(NamedTuple):
    """The nodes that finalized one value."""

    value: bytes
    detail: bytes
    nodes: tuple[int, ...]
    clients: tuple[str, ...]


class Divergence(NamedTuple):
    """Honest nodes that agreed below `height` finalized different values there. Sorted by value."""

    height: int
    sides: tuple[Side, ...]


class Judgement(NamedTuple):
    """`contradictions` are second values that one node reported for one height."""

    divergences: tuple[Divergence, ...] = ()
    contradictions: tuple[Finalization, ...] = ()


class _Lineage(NamedTuple):
    """Nodes that agree so far, and the last validator set that they agreed on."""

    nodes: frozenset[int]
    weights: Sequence[int]


def _create_side(value: bytes, reports: Sequence[Finalization]) -> Side:
    nodes = tuple(sorted({report.node for report in reports}))
    return Side(value, reports[0].detail, nodes, tuple(sorted({report.client for report in reports})))


def _split_lineage(lineage: _Lineage, first_reports: Collection[Finalization]) -> list[_Lineage]:
    groups: defaultdict[bytes, list[Finalization]] = defaultdict(list)
    for report in first_reports:
        groups[report.value].append(report)
    # A node that skips this height, as a snapshot can make it, stays with the largest group.
    silent = lineage.nodes - {report.node for report in first_reports}
    lineages = []
    for group in sorted(groups.values(), key=len, reverse=True):
        reported = {report.weights for report in group}
        weights = (len(reported) == 1 and reported.pop()) or lineage.weights
        lineages.append(_Lineage(silent | {report.node for report in group}, weights))
        silent = frozenset()
    return lineages or [lineage]


def judge_finalizations(
    finalizations: Iterable[Finalization],
    weights: Sequence[int],
    faulty_nodes: Collection[int],
    get_fault_limit: Callable[[int], int],
) -> Judgement:
    """Judge `finalizations`, in time order, starting from the validator set `weights`.

    A node that never reports a height is only lagging. Heights from the first one at which
    `faulty_nodes` exceed the fault limit are outside the fault model, and are not judged.
    """
    by_height: defaultdict[int, list[Finalization]] = defaultdict(list)
    for report in finalizations:
        by_height[report.height].append(report)
    lineages = [_Lineage(frozenset(range(len(weights))) - set(faulty_nodes), weights)]
    divergences, contradictions = [], []
    for height, all_reports in sorted(by_height.items()):
        next_lineages = []
        for lineage in lineages:
            faulty_weight = sum(weight for node, weight in enumerate(lineage.weights) if node in faulty_nodes)
            if faulty_weight and faulty_weight > get_fault_limit(sum(lineage.weights)):
                continue
            by_value: defaultdict[bytes, list[Finalization]] = defaultdict(list)
            first_reports: dict[int, Finalization] = {}
            for report in all_reports:
                if report.node in lineage.nodes:
                    by_value[report.value].append(report)
                    if first_reports.setdefault(report.node, report).value != report.value:
                        contradictions.append(report)
            if len(by_value) > 1 and len(first_reports) > 1:
                sides = tuple(_create_side(value, reports) for value, reports in sorted(by_value.items()))
                divergences.append(Divergence(height, sides))
            next_lineages += _split_lineage(lineage, first_reports.values())
        lineages = next_lineages
    return Judgement(tuple(divergences), tuple(contradictions))
