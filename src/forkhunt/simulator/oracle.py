"""The oracle: a pure function from finalizations and wipes to divergences.

See journal/decisions/simulator.md.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Sequence
from math import inf
from typing import NamedTuple


class Finalization(NamedTuple):
    """One report by a node. Empty `weights` mean that the validator set did not change."""

    node: int
    client: str
    height: int
    value: bytes
    weights: tuple[int, ...]
    detail: bytes


class Wipe(NamedTuple):
    """The loss of a node's synced data. The node is faulty from then on."""

    node: int


class Side(NamedTuple):
    """The nodes that finalized one value."""

    value: bytes
    detail: bytes
    nodes: tuple[int, ...]
    clients: tuple[str, ...]


class Divergence(NamedTuple):
    """Nodes that agreed below `height` finalized different values there. Sorted by value."""

    height: int
    sides: tuple[Side, ...]


class Judgement(NamedTuple):
    """`contradictions` are second values that one node reported for one height.

    `over_budget_forks` are different decisions that faulty nodes can explain.
    """

    divergences: tuple[Divergence, ...] = ()
    contradictions: tuple[Finalization, ...] = ()
    over_budget_forks: tuple[Divergence, ...] = ()


class FaultModel(NamedTuple):
    """`honest_nodes` are never faulty, `byzantine_nodes` always, and the others after a `Wipe`.

    Events name a twin by its own index. A judgement names the node that `identities` maps it to.
    """

    identities: Sequence[int]
    honest_nodes: Collection[int]
    byzantine_nodes: Collection[int]
    get_fault_limit: Callable[[int], int]
    # Whether two different values are executions of one decided block.
    is_same_decision: Callable[[Finalization, Finalization], bool]


# A node and its count of wipes. A wiped node starts a new history.
_Incarnation = tuple[int, int]


class _Report(NamedTuple):
    """A finalization, and its position among the events. `is_faulty` holds for that moment."""

    finalization: Finalization
    position: int
    incarnation: _Incarnation
    is_faulty: bool


class _Lineage(NamedTuple):
    """Nodes that agree so far, and the last validator set that they agreed on.

    Events from `budget_end` on are beyond the fault budget of that set or an earlier one.
    """

    members: frozenset[_Incarnation]
    weights: Sequence[int]
    budget_end: float


def _group_by_value(reports: Iterable[_Report]) -> dict[bytes, list[_Report]]:
    groups: defaultdict[bytes, list[_Report]] = defaultdict(list)
    for report in reports:
        groups[report.finalization.value].append(report)
    return groups


def _group_by_decision(reports: Iterable[_Report], model: FaultModel) -> list[list[_Report]]:
    decisions: list[list[_Report]] = []
    for group in _group_by_value(reports).values():
        for decision in decisions:
            if model.is_same_decision(decision[0].finalization, group[0].finalization):
                decision += group
                break
        else:
            decisions.append(group)
    return decisions


def _create_divergence(reports: Sequence[_Report], model: FaultModel) -> Divergence:
    sides = []
    for value, group in sorted(_group_by_value(reports).items()):
        nodes = tuple(sorted({model.identities[report.finalization.node] for report in group}))
        clients = tuple(sorted({report.finalization.client for report in group}))
        sides.append(Side(value, group[0].finalization.detail, nodes, clients))
    return Divergence(reports[0].finalization.height, tuple(sides))


def _select_honest(reports: Iterable[_Report], model: FaultModel) -> list[_Report]:
    return [report for report in reports if report.finalization.node in model.honest_nodes]


def _find_budget_end(weights: Sequence[int], fault_positions: dict[int, int], model: FaultModel) -> float:
    """Return the position at which the faulty nodes first exceed the fault limit of `weights`."""
    limit, faulty_weight = max(0, model.get_fault_limit(sum(weights))), 0
    for node, position in fault_positions.items():
        faulty_weight += weights[node] if node < len(weights) else 0
        if faulty_weight > limit:
            return position
    return inf


def _judge_height(reports: Sequence[_Report], budget_end: float, model: FaultModel) -> Judgement:
    """Judge the reports of one lineage at one height."""
    in_budget = [report for report in reports if not report.is_faulty and report.position < budget_end]
    decisions = _group_by_decision(reports, model)
    divergences: list[Divergence] = []
    contradictions: dict[int, Finalization] = {}
    reported_values: list[set[bytes]] = []
    # The reports of each group must be equal: by agreement in the first, and by determinism in the others.
    for group in (in_budget, *decisions):
        # Faulty nodes are listed only in a divergence that the honest nodes alone do not show.
        for compared in (_select_honest(group, model), group):
            values = {report.finalization.value for report in compared}
            has_two_nodes = len({report.finalization.node for report in compared}) > 1
            if len(values) > 1 and has_two_nodes and not any(values <= known for known in reported_values):
                reported_values.append(values)
                divergences.append(_create_divergence(compared, model))
        first_values: dict[_Incarnation, bytes] = {}
        for finalization, position, incarnation, _ in sorted(group, key=lambda report: report.position):
            if first_values.setdefault(incarnation, finalization.value) != finalization.value:
                contradictions[position] = finalization._replace(node=model.identities[finalization.node])
    has_fork = len(decisions) > max(1, len(_group_by_decision(in_budget, model)))
    forks = (_create_divergence(reports, model),) if has_fork else ()
    return Judgement(tuple(divergences), tuple(contradictions.values()), forks)


def _split_lineage(
    lineage: _Lineage, reports: Sequence[_Report], model: FaultModel, *, has_fork: bool
) -> list[_Lineage]:
    first_reports: dict[_Incarnation, _Report] = {}
    for report in reports:
        first_reports.setdefault(report.incarnation, report)
    groups = [
        (_select_honest(group, model), group) for group in _group_by_value(first_reports.values()).values()
    ]
    # A node that skips this height, as a snapshot can make it, stays with the largest group.
    # Beyond the fault budget it can be on any side of a fork, so its history is unknown.
    is_ambiguous = has_fork and any(report.position >= lineage.budget_end for report in reports)
    silent = frozenset() if is_ambiguous else lineage.members - first_reports.keys()
    lineages = []
    for honest, group in sorted(groups, key=lambda pair: len(pair[0]), reverse=True):
        reported = {report.finalization.weights for report in honest or group}
        weights = (len(reported) == 1 and reported.pop()) or lineage.weights
        members = silent | {report.incarnation for report in group}
        lineages.append(_Lineage(members, weights, lineage.budget_end))
        silent = frozenset()
    return lineages or [lineage]


def judge_finalizations(
    events: Iterable[Finalization | Wipe], weights: Sequence[int], model: FaultModel
) -> Judgement:
    """Judge `events`, in time order, starting from the validator set `weights`.

    A node that never reports a height is only lagging. Different decisions diverge if the nodes were
    not faulty and the fault budget held when they reported them. Different executions of one decision
    always diverge, because a faulty node runs its build unmodified.
    """
    # When each node became faulty, in ascending order.
    fault_positions = dict.fromkeys(model.byzantine_nodes, -1)
    wipe_counts: Counter[int] = Counter()
    members = {(node, 0) for node in model.honest_nodes}
    by_height: defaultdict[int, list[_Report]] = defaultdict(list)
    for position, event in enumerate(events):
        if isinstance(event, Wipe):
            fault_positions.setdefault(event.node, position)
            wipe_counts[event.node] += 1
        else:
            incarnation = event.node, wipe_counts[event.node]
            members.add(incarnation)
            by_height[event.height].append(
                _Report(event, position, incarnation, event.node in fault_positions)
            )
    lineages = [_Lineage(frozenset(members), weights, inf)]
    judgements = []
    for _, all_reports in sorted(by_height.items()):
        all_reports.sort(key=lambda report: report.finalization.node not in model.honest_nodes)
        next_lineages = []
        for previous in lineages:
            budget_end = min(previous.budget_end, _find_budget_end(previous.weights, fault_positions, model))
            lineage = previous._replace(budget_end=budget_end)
            reports = [report for report in all_reports if report.incarnation in lineage.members]
            judgement = _judge_height(reports, budget_end, model)
            judgements.append(judgement)
            has_fork = bool(judgement.over_budget_forks)
            next_lineages += _split_lineage(lineage, reports, model, has_fork=has_fork)
        lineages = next_lineages
    return Judgement(
        tuple(divergence for judgement in judgements for divergence in judgement.divergences),
        tuple(report for judgement in judgements for report in judgement.contradictions),
        tuple(fork for judgement in judgements for fork in judgement.over_budget_forks),
    )
