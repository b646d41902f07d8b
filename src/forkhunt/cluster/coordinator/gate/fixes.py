"""Which fixes are accepted on a build set (journal/decisions/closures.md).

A closure, or a fix with evidence, accepts the keys of a `FixResult`. It holds for its own digests, and for
those that got their first campaign later and declare no lower release, until the item returns. The engine
uses an accepted key only if the builds also contain the change in code on which it was accepted.
"""

from collections import defaultdict
from collections.abc import Iterator
from itertools import islice
from typing import Final, NamedTuple

from forkhunt.cluster.api import Decision, FindingStatus, is_report_id
from forkhunt.cluster.coordinator.state import rechecks
from forkhunt.cluster.coordinator.state.state import BuildState, CampaignState, CoordinatorState
from forkhunt.cluster.records import FixCheck, ReportAdded
from forkhunt.model.fixes import CodeChange

# A closure that comes after the test of a release covers that test only from this many latest build sets.
_MAX_OPEN_SOURCE_COUNT: Final = 16


class FixAssessment(NamedTuple):
    """`open_checks` forbid `clean`. `closures` accept the checks that would otherwise be open too."""

    status: FindingStatus
    open_checks: list[FixCheck]
    closures: list[Decision]


def find_tested_report(state: CoordinatorState, item: str) -> ReportAdded | None:
    """Return the report `item`, if other build sets test its fix."""
    origin = rechecks.find_first_origin(state, item) if is_report_id(item) else None
    return origin.reports[item] if origin else None


def list_accepted_keys(state: CoordinatorState, builds: BuildState, item: str) -> tuple[str, ...]:
    """Return the `FixResult.keys` of `item` that need no evidence on `builds`."""
    keys = _find_verified_keys(state, builds, item)
    return tuple(sorted(keys.union(*(closure.keys for closure in _find_closures(state, builds, item)))))


def list_earlier_changes(state: CoordinatorState, builds: BuildState, item: str) -> tuple[CodeChange, ...]:
    """Return the changes on which a fix of `item` is accepted for `builds`, or can be by a later closure."""
    activity = state.get_activity()
    checks: defaultdict[str, list[FixCheck]] = defaultdict(list)
    latest = reversed(activity.get_evidence(builds).active.values())
    sources = {
        *state.fixes.verified_keys.get(item, ()),
        *(state.decisions[key].target or "" for key in state.fixes.closure_keys.get(item, ())),
        *(other.digest_key for other in islice(latest, _MAX_OPEN_SOURCE_COUNT)),
    }
    for source in sources:
        for other in activity.by_digest_key[source]:
            if item in other.rechecks:
                checks[source] += (check for check in other.rechecks[item].checks if check.result.changes)
    changes = {
        change.id: change
        for source, items in checks.items()
        if items and _is_inherited(state, item, source, builds)
        for check in items
        for change in check.result.changes
    }
    return tuple(changes[key] for key in sorted(changes))


def assess_fix(state: CoordinatorState, builds: BuildState, item: str) -> FixAssessment:
    """Return what the completed rechecks of `item` on `builds` show."""
    recheck = builds.rechecks[item]
    checks = [
        check
        for check in recheck.checks
        if check.culprit == rechecks.get_declared_culprit(state, item, state.builds[check.origin])
    ]
    open_checks = []
    used_closures: set[Decision] = set()
    if dependent := [check for check in checks if check.required_keys]:
        verified_keys = _find_verified_keys(state, builds, item)
        closures = list(_find_closures(state, builds, item))
        accepted_keys = verified_keys.union(*(closure.keys for closure in closures))
        for check in dependent:
            # An earlier change can have been accepted since the check ran.
            equivalents = {
                key: other for key, other in check.result.equivalent_keys if other in accepted_keys
            }
            missing_keys = {
                equivalents.get(key, key) if key not in accepted_keys else key for key in check.required_keys
            } - verified_keys
            if missing_keys - accepted_keys:
                open_checks.append(check)
            else:
                used_closures.update(key for key in closures if missing_keys.intersection(key.keys))
    status: FindingStatus = "inconclusive" if open_checks else "closed" if used_closures else "fixed"
    if any(check.result.status == "reproduces" for check in checks):
        # The recurrence is a finding or a report of `builds`, which forbids `clean` itself.
        status, used_closures = "reproduces", set()
    elif builds.find_task(recheck.task):
        status = "pending"
    return FixAssessment(status, open_checks, sorted(used_closures, key=lambda closure: closure.id))


def list_closures(state: CoordinatorState, all_builds: list[BuildState]) -> list[Decision]:
    """Return the closures on which the verdict of the equivalent `all_builds` relies, oldest first."""
    closures = {
        closure
        for builds in all_builds
        for item in state.fixes.closure_keys.keys() & builds.rechecks.keys()
        if not any(item in other.saved or item in other.hits for other in all_builds)
        for closure in assess_fix(state, builds, item).closures
    }
    return sorted(closures, key=lambda closure: (closure.created_at, closure.id, closure.subject))


def _find_verified_keys(state: CoordinatorState, builds: BuildState, item: str) -> set[str]:
    by_digest_key = state.fixes.verified_keys.get(item, {})
    return set().union(
        *(keys for source, keys in by_digest_key.items() if _is_inherited(state, item, source, builds))
    )


def _find_closures(state: CoordinatorState, builds: BuildState, item: str) -> Iterator[Decision]:
    for key in state.fixes.closure_keys.get(item, ()):
        if _is_inherited(state, item, state.decisions[key].target or "", builds):
            yield state.decisions[key]


def _is_inherited(state: CoordinatorState, item: str, source: str, builds: BuildState) -> bool:
    """Test whether what was accepted for `item` on the digest key `source` holds on `builds`.

    Builds that precede the bug say nothing about its fix, so `source` must follow every earlier occurrence.
    """
    if source == builds.digest_key:
        return True
    report, affected = find_tested_report(state, item), state.fixes.affected_digest_keys
    digest_keys = affected.get(item, set()) | affected.get(report.fingerprint if report else "", set())
    end = get_release_order(state, builds.digest_key)
    earlier = {key: order for key in digest_keys if (order := get_release_order(state, key)) <= end}
    if not (earlier and max(earlier.values()) < get_release_order(state, source) < end):
        return False
    # The campaigns of several branches alternate, so their order can contradict the declared releases.
    pairs = [*((key, source) for key in earlier), (source, builds.digest_key)]
    lowered = set().union(*(_find_lowered_clients(state, *pair) for pair in pairs))
    return not lowered or lowered.isdisjoint(_find_culprit_clients(state, item, source) or lowered)


def _find_lowered_clients(state: CoordinatorState, old_key: str, new_key: str) -> set[str]:
    """Return the clients that declare a lower release on the digest key `new_key` than on `old_key`."""
    old, new = (_get_first_campaign(state, key).releases for key in (old_key, new_key))
    return {client for client in old.keys() & new.keys() if new[client] < old[client]}


def _find_culprit_clients(state: CoordinatorState, item: str, digest_key: str) -> set[str]:
    return {
        client
        for builds in state.get_activity().by_digest_key[digest_key]
        if item in builds.rechecks
        for check in builds.rechecks[item].checks
        for client in check.result.clients
    }


def get_release_order(state: CoordinatorState, digest_key: str) -> tuple[int, float, str]:
    """Return a key that sorts releases by their first campaigns."""
    return _rank_campaign(_get_first_campaign(state, digest_key))


def _get_first_campaign(state: CoordinatorState, digest_key: str) -> CampaignState:
    all_builds = state.get_activity().by_digest_key[digest_key]
    campaigns = (item for builds in all_builds for item in state.campaign_index.list_campaigns(builds.id))
    return min(campaigns, key=_rank_campaign)


def _rank_campaign(campaign: CampaignState) -> tuple[int, float, str]:
    """Builds that a restore has lost are later than all in its backup."""
    return campaign.sequence_number or campaign.restored_sequence_number, campaign.started_at, campaign.id
