"""Indexes that keep scheduling and queries independent of history (journal/decisions/active-work.md).

They are derived from the state, so no checkpoint has them. The reducer names each build set that it changes,
and the next reader indexes those again.
"""

from __future__ import annotations

from collections import OrderedDict, defaultdict
from dataclasses import dataclass, field
from itertools import islice, takewhile
from typing import TYPE_CHECKING, Final, TypeVar

from forkhunt.cluster.tasks import RecheckTask, RerunTask, get_kind
from forkhunt.model.finding import ReportKind

if TYPE_CHECKING:
    from forkhunt.cluster.coordinator.state.state import BuildState, CampaignState, CoordinatorState

T = TypeVar("T")

# A *check* tests the evidence of other build sets. Every stored build set can have some at once.
CHECK_KINDS: Final = frozenset([get_kind(RecheckTask), get_kind(RerunTask)])


def _list_new_values(table: dict[str, T], known_count: int) -> list[T]:
    """`table` only grows, so the new values are its last."""
    if len(table) == known_count:
        return []
    return list(islice(reversed(table.values()), len(table) - known_count))[::-1]


@dataclass
class ProtocolEvidence:
    """What the build sets of one protocol have to check. The tables are by the id of a build set."""

    # The build sets that are not retired.
    active: dict[str, BuildState] = field(default_factory=dict)
    # The build sets with anything that can affect the verdict of another.
    origins: dict[str, BuildState] = field(default_factory=dict)
    # The build sets that have kept a scenario, and are active or busy.
    adding: dict[str, BuildState] = field(default_factory=dict)
    # The build sets with any report.
    reporting: dict[str, BuildState] = field(default_factory=dict)
    # It rises with each change of a segment. `change_versions` has each segment's last, in ascending order.
    version: int = 0
    change_versions: OrderedDict[str, int] = field(default_factory=OrderedDict)
    # The build sets that had no check left at `version`.
    checked: dict[str, BuildState] = field(default_factory=dict)


@dataclass
class _OpenSegments:
    """Up to `version`, a build set owes nothing of any segment but those of `open_ids`."""

    version: int = 0
    open_ids: dict[str, None] = field(default_factory=dict)


class ActivityIndex:
    """Unless noted, the tables are by the id of a build set."""

    def __init__(self, state: CoordinatorState):
        self._state = state
        # The index of each build set in `CoordinatorState.builds`.
        self.positions: dict[str, int] = {}
        self.by_digest_key: defaultdict[str, list[BuildState]] = defaultdict(list)
        self.by_protocol: defaultdict[str, ProtocolEvidence] = defaultdict(ProtocolEvidence)
        # The build sets with a task other than a check, or with an occurrence that is ready to be saved.
        self.busy: dict[str, BuildState] = {}
        # Every build set that has a check to run, and some that have none, in the order of their turns.
        self.backlog: OrderedDict[str, BuildState] = OrderedDict()
        self._changed: dict[str, BuildState] = {}
        self._open_segments: defaultdict[str, _OpenSegments] = defaultdict(_OpenSegments)
        for protocol, regression_set in state.regression_sets.items():
            for segment_id in regression_set.segments:
                self.mark_segment_changed(protocol, segment_id)

    def mark_changed(self, builds: BuildState) -> None:
        """Have the next `apply_changes` index `builds` again."""
        self._changed[builds.id] = builds

    def mark_segment_changed(self, protocol: str, segment_id: str) -> None:
        """Have each active build set of `protocol` visit a segment again."""
        evidence = self.by_protocol[protocol]
        evidence.change_versions[segment_id] = evidence.version = evidence.version + 1
        evidence.change_versions.move_to_end(segment_id)
        self.backlog.update(evidence.checked)
        evidence.checked.clear()

    def apply_changes(self) -> None:
        """Index the build sets that are new or marked."""
        for builds in _list_new_values(self._state.builds, len(self.positions)):
            self.positions[builds.id] = len(self.positions)
            self.by_digest_key[builds.digest_key].append(builds)
            self.mark_changed(builds)
        if self._changed:
            changed, self._changed = self._changed, {}
            for builds in changed.values():
                self._index_builds(builds)

    def get_evidence(self, builds: BuildState) -> ProtocolEvidence:
        """Return the evidence of the protocol of `builds`."""
        return self.by_protocol[builds.build_set.protocol]

    def remove_from_backlog(self, builds: BuildState, *, awaits_evidence: bool) -> None:
        """Record that `builds` has no check. With `awaits_evidence`, any new scenario brings it back."""
        self.backlog.pop(builds.id, None)
        if awaits_evidence:
            self.get_evidence(builds).checked[builds.id] = builds

    def list_segments_to_visit(self, builds: BuildState) -> list[str]:
        """Return the id of every segment of which `builds` owes a part, and of some others."""
        evidence, segments = self.get_evidence(builds), self._open_segments[builds.id]
        if segments.version < evidence.version:
            versions = evidence.change_versions
            changed_ids = list(takewhile(lambda key: versions[key] > segments.version, reversed(versions)))
            segments.open_ids.update(dict.fromkeys(reversed(changed_ids)))
            segments.version = evidence.version
        return list(segments.open_ids)

    def close_segment(self, builds: BuildState, segment_id: str) -> None:
        """Record that `builds` owes nothing of a segment until that changes."""
        self._open_segments[builds.id].open_ids.pop(segment_id, None)

    def _index_builds(self, builds: BuildState) -> None:
        evidence = self.get_evidence(builds)
        evidence.checked.pop(builds.id, None)
        if builds.is_retired:
            for table in (evidence.active, self.backlog, self._open_segments):
                table.pop(builds.id, None)
        else:
            evidence.active[builds.id] = builds
            self.backlog.setdefault(builds.id, builds)
        has_tasks = any(tasks for kind, tasks in builds.tasks.items() if kind not in CHECK_KINDS)
        if has_tasks or builds.find_confirmed_occurrences():
            self.busy[builds.id] = builds
        else:
            self.busy.pop(builds.id, None)
        if builds.has_evidence() or builds.digest_key in self._state.waivers:
            evidence.origins[builds.id] = builds
        if builds.reports:
            evidence.reporting[builds.id] = builds
        if builds.kept_counts and (builds.id in self.busy or not builds.is_retired):
            evidence.adding[builds.id] = builds
        else:
            evidence.adding.pop(builds.id, None)


class CampaignIndex:
    """The open campaigns, the latest of each protocol, and those of each build set."""

    def __init__(self, state: CoordinatorState):
        self._state = state
        self._known_count = 0
        self._open: dict[str, CampaignState] = {}
        self._latest: dict[str, CampaignState] = {}
        self._last: dict[str, CampaignState] = {}
        self._by_build_set: defaultdict[str, list[CampaignState]] = defaultdict(list)
        self._blocking_kinds: defaultdict[str, set[ReportKind]] = defaultdict(set)

    def list_open(self) -> list[CampaignState]:
        """Return the open campaigns."""
        self._add_new_campaigns()
        return list(self._open.values())

    def list_latest(self) -> list[CampaignState]:
        """Return the latest campaign of each protocol."""
        self._add_new_campaigns()
        return list(self._latest.values())

    def list_campaigns(self, build_set: str) -> list[CampaignState]:
        """Return the campaigns on `build_set`."""
        self._add_new_campaigns()
        return self._by_build_set[build_set]

    def get_last_campaign(self, build_set: str) -> CampaignState:
        """Return the campaign on `build_set` that started last."""
        self._add_new_campaigns()
        return self._last[build_set]

    def get_blocking_kinds(self, protocol: str) -> set[ReportKind]:
        """Return the `blocking_reports` of all campaigns of `protocol`."""
        self._add_new_campaigns()
        return self._blocking_kinds[protocol]

    def update_campaign(self, campaign: CampaignState) -> None:
        """Call this when the start order or the `close_reason` of `campaign` changes."""
        self._add_new_campaigns()
        if campaign.close_reason is None:
            self._open[campaign.id] = campaign
        else:
            self._open.pop(campaign.id, None)
        for table, key in (self._latest, campaign.spec.build_set.protocol), (self._last, campaign.build_set):
            table[key] = max(campaign, table.get(key, campaign), key=lambda item: item.get_start_order())

    def _add_new_campaigns(self) -> None:
        campaigns = _list_new_values(self._state.campaigns, self._known_count)
        self._known_count += len(campaigns)
        for campaign in campaigns:
            self._by_build_set[campaign.build_set].append(campaign)
            self._blocking_kinds[campaign.spec.build_set.protocol].update(campaign.spec.gate.blocking_reports)
            self.update_campaign(campaign)
