"""Saves an event for each difference between the state and the latest event on an item or a campaign.

No event depends on having seen a change happen, so any coordinator can continue after any other.
"""

import asyncio
import time
from collections.abc import Iterator
from itertools import islice
from typing import Final

from msgspec import structs

from forkhunt.cluster.api import Verdict, compute_id, is_report_id
from forkhunt.cluster.coordinator.gate import fix_reasons, fixes, gate
from forkhunt.cluster.coordinator.http import access, views
from forkhunt.cluster.coordinator.replication.log import ReplicatedLog
from forkhunt.cluster.coordinator.state import reruns
from forkhunt.cluster.coordinator.state.retirement import list_campaigns
from forkhunt.cluster.coordinator.state.state import BuildState, CampaignState, CoordinatorState
from forkhunt.cluster.event_api import EventKind
from forkhunt.cluster.records import EventAdded
from forkhunt.cluster.streams import Position

# A store of an earlier release can owe 100,000. Coordinators refuse queries while they read that many.
MAX_ITEM_EVENTS_PER_PASS: Final = 500
_FIXED_STATUSES: Final = ("fixed", "closed")


class Announcer:
    """After its first pass, one visits only the active campaigns and the items without a fix."""

    def __init__(self, log: ReplicatedLog, state: CoordinatorState):
        self._log = log
        self._state = state
        self._campaign_count = self._subject_count = self._event_count = 0
        self._campaign_ids: set[str] = set()
        self._unfixed_ids: set[str] = set()
        # By subject: the position of its latest event from this process.
        self._positions: dict[str, Position] = {}

    def reset_progress(self) -> None:
        """Have the next pass visit all subjects, because another coordinator is announcing meanwhile."""
        self._campaign_count = self._subject_count = 0

    async def announce_changes(self) -> None:
        """Save the events that are due. Requests are served between any two subjects."""
        await self._log.synchronize()
        state, changed_ids = self._state, self._state.hints.changed_item_ids
        if not self._campaign_count:
            changed_ids.update(state.finding_ids, state.fixes.culprit_declarations)
        self._add_new_subjects()
        end_count = self._event_count + MAX_ITEM_EVENTS_PER_PASS
        for item in sorted(changed_ids):
            if self._event_count >= end_count:
                break
            if self._append_event(self._find_item_event(item)):
                changed_ids.discard(item)
            await asyncio.sleep(0)
        for item in sorted(self._unfixed_ids):
            if self._event_count >= end_count:
                break
            self._append_event(self._find_fix_event(item))
            await asyncio.sleep(0)
        campaigns = map(state.campaigns.__getitem__, self._campaign_ids)
        for campaign in sorted(campaigns, key=CampaignState.get_start_order):
            await self._visit_campaign(campaign)
            await asyncio.sleep(0)
        await self._log.save_records()

    async def announce_verdict(self, campaign: CampaignState) -> Verdict:
        """Return the verdict from a majority read that began after this call, and queue its event if due."""
        verdict = await gate.read_verdict(self._log, self._state, campaign.id)
        self._append_event(self._find_verdict_event(campaign, verdict))
        return verdict

    def _add_new_subjects(self) -> None:
        state, activity = self._state, self._state.get_activity()
        new_subjects = islice(
            reversed(state.events.subjects), len(state.events.subjects) - self._subject_count
        )
        self._unfixed_ids.update(key for key in new_subjects if key not in state.campaigns)
        self._campaign_ids.update(
            islice(reversed(state.campaigns), len(state.campaigns) - self._campaign_count)
        )
        self._campaign_count, self._subject_count = len(state.campaigns), len(state.events.subjects)
        for table in (activity.busy, *(evidence.active for evidence in activity.by_protocol.values())):
            for build_set in table:
                self._watch_builds(state.builds[build_set])

    def _watch_builds(self, builds: BuildState) -> None:
        self._campaign_ids.update(campaign.id for campaign in list_campaigns(self._state, builds))

    async def _visit_campaign(self, campaign: CampaignState) -> None:
        state, builds = self._state, self._state.builds[campaign.build_set]
        if builds.is_retired and builds.id not in state.get_activity().busy:
            is_blocked = reruns.is_blocked(state, builds)
            latest = state.events.get_latest(campaign.id)
            # Retirement changes only a `clean` verdict.
            if not (is_blocked or latest) or not self._find_verdict_event(
                campaign, Verdict("blocked" if is_blocked else "incomplete")
            ):
                self._campaign_ids.remove(campaign.id)
                return
        verdict = gate.evaluate_gate(state, campaign)
        for report in verdict.blocking_reports:
            if report not in state.events.subjects:
                clients = _list_clients(state, report, _list_origins(state, report))
                self._append_event(EventAdded("report", "new", campaign.id, report, clients))
        if self._find_verdict_event(campaign, verdict):
            await self.announce_verdict(campaign)

    def _find_verdict_event(self, campaign: CampaignState, verdict: Verdict) -> EventAdded | None:
        """As for `gate --wait`, only `blocked` need not have settled. The end of `clean` never waits."""
        state, status = self._state, verdict.verdict
        assert status != "unavailable"
        subject = state.events.subjects.get(campaign.id)
        latest = subject.latest.record if subject else None
        # A reader can have got a `clean` that is concurrent with `latest`, or that a restore has lost.
        is_restored = latest and latest.status != "blocked" and latest.restore_key != self._get_restore_key()
        is_uncertain = is_restored or (subject and subject.is_ambiguous)
        if latest and not is_uncertain and latest.status == status and latest.is_settled:
            return None
        is_settled = status == "blocked" or views.describe_campaign(state, campaign, verdict, None).is_settled
        ends_clean = status != "clean" and latest and (latest.status == "clean" or is_uncertain)
        if not (is_settled or ends_clean):
            return None
        clients = tuple(sorted(campaign.spec.build_set.builds))
        return EventAdded("verdict", status, campaign.id, None, clients, is_settled)

    def _find_item_event(self, item: str) -> EventAdded | None:
        """A report gets its first event only once a verdict lists it, which merges those of one symptom."""
        state, latest = self._state, self._state.events.get_latest(item)
        origins = sorted(_list_origins(state, item), key=lambda builds: _get_release_order(state, builds))
        if not origins or (latest is None and is_report_id(item)):
            return None
        for builds in origins:
            self._watch_builds(builds)
        first, last = (state.campaign_index.get_last_campaign(origins[index].id).id for index in (0, -1))
        clients = _list_clients(state, item, origins)
        if latest is None:
            return EventAdded("finding", "new", first, item, clients)
        fixed_builds = state.builds[state.campaigns[latest.campaign].build_set]
        is_later = _get_release_order(state, origins[-1]) >= _get_release_order(state, fixed_builds)
        has_returned = latest.status in _FIXED_STATUSES and is_later
        if has_returned or not set(clients) <= set(latest.clients):
            self._unfixed_ids.add(item)
            kind: EventKind = "report" if is_report_id(item) else "finding"
            return EventAdded(kind, "returned" if has_returned else "reassigned", last, item, clients)
        return None

    def _find_fix_event(self, item: str) -> EventAdded | None:
        """Only the first release with an accepted fix is announced: every later one passes the test too."""
        state, latest = self._state, self._state.events.get_latest(item)
        if self._has_queued_event(item):
            return None
        if latest is None or latest.status in _FIXED_STATUSES:
            self._unfixed_ids.discard(item)
            return None
        event = None
        for campaign in self._list_later_campaigns(item):
            builds = state.builds[campaign.build_set]
            if not is_report_id(item):
                status = views.get_finding_status(state, builds, item)
            elif fix_reasons.needs_fix(state, campaign, item):
                status = fixes.assess_fix(state, builds, item).status
            else:
                continue
            if status == "fixed" or status == "closed":
                return EventAdded("fix", status, campaign.id, item, latest.clients)
            event = (
                EventAdded("fix", status, campaign.id, item, latest.clients)
                if status == "inconclusive"
                else None
            )
        return event if event and (event.status, event.campaign) != (latest.status, latest.campaign) else None

    def _list_later_campaigns(self, item: str) -> Iterator[CampaignState]:
        """Yield a campaign of each active release that follows all with `item`, oldest first."""
        state, activity = self._state, self._state.get_activity()
        report = fixes.find_tested_report(state, item)
        keys = state.fixes.affected_digest_keys.get((report.fingerprint or item) if report else item, ())
        affected = [activity.by_digest_key[key][0] for key in keys]
        if affected:
            end = max(_get_release_order(state, builds) for builds in affected)
            tested = (
                key for key in activity.get_evidence(affected[0]).active.values() if item in key.rechecks
            )
            for order, build_set in sorted((_get_release_order(state, key), key.id) for key in tested):
                if order > end:
                    yield state.campaign_index.get_last_campaign(build_set)

    def _append_event(self, event: EventAdded | None) -> bool:
        """Return False if `event` has to wait, because the previous one on its subject is not yet applied."""
        if event is None:
            return True
        if self._has_queued_event(event.subject):
            return False
        events = self._state.events
        subject = events.subjects.get(event.subject)
        record = structs.replace(
            event,
            created_at=time.time(),
            generation=subject.event_count if subject else 0,
            restore_key=self._get_restore_key(),
            sequence_number=events.sequence_number + 1,
            parents={stream: end for stream, end in events.frontier.items() if stream != self._log.stream},
        )
        self._positions[event.subject] = self._log.append_record(record)
        self._event_count += 1
        return True

    def _has_queued_event(self, subject: str) -> bool:
        return subject in self._positions and not self._log.is_applied(self._positions[subject])

    def _get_restore_key(self) -> str:
        return compute_id("restores", sorted(self._state.restores)) if self._state.restores else ""


def _list_origins(state: CoordinatorState, item: str) -> list[BuildState]:
    return [builds for builds in state.builds.values() if item in builds.saved or item in builds.reports]


def _list_clients(state: CoordinatorState, item: str, origins: list[BuildState]) -> tuple[str, ...]:
    names = {name for builds in origins for name in builds.build_set.builds}
    return tuple(sorted(name for name in names if access.is_item_visible(state, item, name)))


def _get_release_order(state: CoordinatorState, builds: BuildState) -> tuple[int, float, str]:
    return fixes.get_release_order(state, builds.digest_key)
