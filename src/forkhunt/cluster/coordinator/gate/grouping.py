"""Merges the findings that evidence ties to one bug. Both stay listed, and an admin's decision wins."""

import time
from collections import Counter
from collections.abc import Iterable, Iterator
from typing import Final

from msgspec import structs

from forkhunt.cluster.api import Decision, compute_id
from forkhunt.cluster.coordinator.state.decision_records import (
    SYSTEM_ACTOR,
    SYSTEM_REASONS,
    is_automatic,
    list_merges,
)
from forkhunt.cluster.coordinator.state.state import BuildState, CoordinatorState
from forkhunt.model.finding import Cause
from forkhunt.model.grouping import can_represent, can_share_id, compare_causes, share_intervention
from forkhunt.model.identity import hash_keys

# A report is compared with this many causes for each of its features, so that listing takes linear time.
_MAX_LINK_CANDIDATES: Final = 32


def compute_finding_id(builds: BuildState, signature: str) -> str:
    """Return the id of the finding that has `signature`."""
    return compute_id("finding", builds.build_set.protocol, signature)


def get_merge_target(state: CoordinatorState, finding: str) -> str | None:
    """Return the finding that `finding` is merged into."""
    return next(iter(list_merge_chain(state, finding)[1:]), None) if state.merges.get(finding) else None


def list_merge_chain(state: CoordinatorState, finding: str) -> list[str]:
    """Return `finding`, the finding that it is merged into, and so on, up to one that is not merged.

    Concurrent merges can form a cycle. Its last merge has no effect, since the others join all its findings.
    """
    chain, merges = [finding], []
    while state.merges.get(chain[-1]):
        merges.append(merge := list_merges(state, chain[-1])[0])
        if merge.target in chain:
            cycle = merges[chain.index(merge.target) :]
            last = max(cycle, key=lambda item: (is_automatic(item), item.created_at, item.subject))
            return chain[: chain.index(last.subject) + 1]
        chain.append(merge.target or "")
    return chain


def assign_signature(state: CoordinatorState, builds: BuildState, cause: Cause) -> Cause:
    """Return `cause` with a signature that no different cause has. A function can have two bugs."""
    pending = {item.occurrence.finding: item.occurrence.cause for item in builds.pending_occurrences.values()}
    # The order of the locations can vary between hits whose evidence is identical.
    for listed in (*builds.causes.values(), *pending.values()):
        has_evidence = cause.evidence and cause.evidence.interventions and listed.evidence == cause.evidence
        if has_evidence and listed is not cause and can_share_id(cause, listed):
            return structs.replace(cause, signature=listed.signature)
    while True:
        finding = compute_finding_id(builds, cause.signature)
        saved = state.findings.get(finding)
        other = (
            builds.causes.get(finding) or pending.get(finding) or (saved.occurrence.cause if saved else cause)
        )
        if other is cause or can_share_id(cause, other):
            return cause
        cause = structs.replace(cause, signature=hash_keys(cause.signature))


def _find_leaders(causes: Iterable[tuple[str, Cause]]) -> dict[str, str]:
    """Return, by id, the first of `causes` that leads a group and has the same cause, or else that id.

    Comparing with every member instead would let a form that has two bugs join their groups.
    """
    leaders: dict[str, Cause] = {}
    leader_ids = {}
    for key, cause in causes:
        same = (other for other, leader in leaders.items() if can_represent(leader, cause))
        leader_ids[key] = next(same, key)
        if leader_ids[key] == key and (cause.evidence or cause.broken_rule or cause.traced_lines):
            leaders[key] = cause
    return leader_ids


def _rank_findings(builds: BuildState) -> list[tuple[str, Cause]]:
    """Return the saved findings with their causes, the most isolated form first."""
    return sorted(sorted(builds.causes.items()), key=lambda pair: pair[1].isolation, reverse=True)


def list_new_decisions(state: CoordinatorState, builds: BuildState) -> Iterator[Decision]:
    """Yield the splits and merges after which each group of the findings of `builds` is under its leader.

    Groups depend only on the shown forms, and not on their order. An admin's decision overrides them.
    """
    merge_counts = Counter(item.subject for item in state.decisions.values() if item.action == "merge")
    manual = [item for item in state.decisions.values() if not is_automatic(item)]
    overridden = {item.subject for item in manual if item.action == "merge"}
    overridden |= state.split_finding_ids
    causes = (pair for pair in _rank_findings(builds) if pair[0] not in overridden)
    for finding, leader in _find_leaders(causes).items():
        merges = list_merges(state, finding)
        # A finding with an admin's decision leads no new group, but keeps its duplicates.
        kept = (builds.causes.get(merge.target) for merge in merges if merge.target in overridden)
        if any(cause and can_represent(cause, builds.causes[finding]) for cause in kept):
            continue
        for merge in merges:
            if merge.target != leader and merge.target in builds.causes:
                split_id, reason = compute_id("split", merge.id), SYSTEM_REASONS["split"]
                yield Decision(split_id, "split", merge.id, None, reason, SYSTEM_ACTOR, time.time())
        if leader not in (finding, *(merge.target for merge in merges)):
            merge_id = compute_id("merge", finding, leader, merge_counts[finding])
            yield Decision(
                merge_id, "merge", finding, leader, SYSTEM_REASONS["merge"], SYSTEM_ACTOR, time.time()
            )


class _LinkTargets:
    """Causes by id, in order of preference, with an index of the features that related causes share."""

    def __init__(self, targets: Iterable[tuple[str, Cause]]) -> None:
        self._targets: list[tuple[str, Cause]] = []
        self._indexes: dict[object, list[int]] = {}
        for key, cause in targets:
            self.add_target(key, cause)

    def add_target(self, key: str, cause: Cause) -> None:
        for feature in _list_features(cause):
            if len(indexes := self._indexes.setdefault(feature, [])) < _MAX_LINK_CANDIDATES:
                indexes.append(len(self._targets))
        self._targets.append((key, cause))

    def list_candidates(self, cause: Cause) -> list[tuple[str, Cause]]:
        indexes = {index for feature in _list_features(cause) for index in self._indexes.get(feature, ())}
        return [self._targets[index] for index in sorted(indexes)]


def _list_features(cause: Cause) -> set[object]:
    rule = cause.broken_rule and cause.broken_rule.get_key()
    functions = (location.function for location in cause.locations)
    symptoms = (None, cause.signature, cause.failure, rule, cause.behavior.clear_restart(), *functions)
    interventions = cause.evidence.interventions if cause.evidence else ()
    switches = ((item.client, switch) for item in interventions for switch in item.switches)
    return {*switches, *((cause.clients, symptom) for symptom in symptoms)}


def get_report_links(state: CoordinatorState, builds: BuildState) -> dict[str, str]:
    """Return `link_reports` through the cache, which a new report clears."""
    key = "links", builds.id
    decision_count, causes, links = state.report_cache.get(key, (None, None, {}))
    if (decision_count, causes) != (len(state.decisions), builds.causes):
        links = link_reports(state, builds)
        state.report_cache[key] = len(state.decisions), dict(builds.causes), links
    return links  # type: ignore[no-any-return]


def link_reports(state: CoordinatorState, builds: BuildState) -> dict[str, str]:
    """Return, by report id, the finding or other report that has the same cause, or else can have it.

    A wrong link hides nothing: the report still blocks, and stands alone once the other cause is fixed.
    """
    reports = sorted(builds.report_causes.items(), key=lambda pair: (not pair[1].is_exact, pair[0]))
    findings = sorted(_rank_findings(builds), key=lambda pair: bool(get_merge_target(state, pair[0])))
    all_targets = _LinkTargets(findings)
    links = {}
    for report, cause in reports:
        targets = all_targets.list_candidates(cause)
        relations = {target: compare_causes(cause, other) for target, other in targets}
        matches = [target for target, relation in relations.items() if relation == "same"]
        matches += [
            target
            for target, other in targets
            if relations[target] == "similar"
            or (relations[target] == "unknown" and other.signature == cause.signature)
        ]
        # In a tie, the cause of a report blames either suspect.
        suspects = set(builds.reports[report].suspects) if report in builds.reports else set()
        matches += [
            target
            for target, other in targets
            if suspects & set(other.clients) and share_intervention(cause, other)
        ]
        # A wrong tally has no exact intervention, and shows as many kinds of wrong vote.
        if not cause.is_exact and not cause.failure:
            matches += [
                target
                for target, other in targets
                if other.is_fork and not other.failure and relations[target] == "unknown"
            ]
        if matches:
            links[report] = list_merge_chain(state, matches[0])[-1]
        else:
            all_targets.add_target(report, cause)
    return links
