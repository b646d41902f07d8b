"""The coordinator's program and its HTTP API (docs/http-api.md)."""

import asyncio
import logging
import socket
import time
from collections.abc import Sequence
from functools import partial
from pathlib import Path
from typing import Annotated, Final

import msgspec
from aiohttp import web

from forkhunt.cluster import api, records
from forkhunt.cluster.config import CHECK_READERS, CHECKERS, READERS, WORKERS, Cluster, Role
from forkhunt.cluster.coordinator.checks.replays import create_release_tasks
from forkhunt.cluster.coordinator.gate import evidence, gate
from forkhunt.cluster.coordinator.gate.later_campaigns import count_evidence, find_later_campaigns
from forkhunt.cluster.coordinator.gate.shared_verdicts import SharedVerdicts
from forkhunt.cluster.coordinator.gate.skipped_hits import list_skipped_hits
from forkhunt.cluster.coordinator.http import access, decisions, pruning, validation, views
from forkhunt.cluster.coordinator.http.campaign_list import CampaignQuery, read_statuses, select_campaigns
from forkhunt.cluster.coordinator.http.checks import CheckServer
from forkhunt.cluster.coordinator.http.estimate import TimeEstimator
from forkhunt.cluster.coordinator.http.feeds import FeedServer
from forkhunt.cluster.coordinator.http.monitoring import Monitor
from forkhunt.cluster.coordinator.http.notifications.notifier import Notifier
from forkhunt.cluster.coordinator.http.progress import add_progress
from forkhunt.cluster.coordinator.http.recordings import create_recording_routes
from forkhunt.cluster.coordinator.http.shedding import QueryShedder
from forkhunt.cluster.coordinator.http.token_check import TokenChecker
from forkhunt.cluster.coordinator.http.work import WorkServer
from forkhunt.cluster.coordinator.replication import checkpoint
from forkhunt.cluster.coordinator.replication.builds import BuildCache
from forkhunt.cluster.coordinator.replication.high_water_mark import HighWaterMark
from forkhunt.cluster.coordinator.replication.log import ReplicatedLog
from forkhunt.cluster.coordinator.scheduling.recovery import recover_findings
from forkhunt.cluster.coordinator.scheduling.results import ResultRecorder
from forkhunt.cluster.coordinator.scheduling.scheduler import Scheduler
from forkhunt.cluster.coordinator.signatures import Signer
from forkhunt.cluster.coordinator.state import retirement
from forkhunt.cluster.coordinator.state.reducer import apply_record
from forkhunt.cluster.coordinator.state.state import CampaignState, CoordinatorState
from forkhunt.cluster.tasks import (
    ScenarioTask,
)
from forkhunt.cluster.transport.blobs import DIGEST_ROUTE
from forkhunt.cluster.transport.errors import RequestError
from forkhunt.cluster.transport.peers import Peer, connect_coordinators, connect_storage, create_session
from forkhunt.cluster.transport.serving import Call, Route, serve_routes
from forkhunt.cluster.webhook_file import WEBHOOK_FILE_NAME
from forkhunt.model.campaign import MAX_BUILD_SIZE, Labels
from forkhunt.model.finding import Report, Reproduction

ADMINS: Final[tuple[Role, ...]] = ("admin",)

_logger = logging.getLogger(__name__)


class _FindingQuery(msgspec.Struct, forbid_unknown_fields=True):
    after: str = ""
    limit: Annotated[int, msgspec.Meta(ge=1, le=api.MAX_PAGE_LENGTH)] = api.MAX_PAGE_LENGTH
    campaign: str | None = None
    occurrence: str | None = None


class _HealthQuery(msgspec.Struct, forbid_unknown_fields=True):
    probes_storage: bool = False


class _StartQuery(msgspec.Struct, forbid_unknown_fields=True):
    request_id: api.RequestId | None = None


async def serve_coordinator(
    cluster: Cluster,
    directory: Path,
    listener: socket.socket,
    page_routes: Sequence[Route] = (),
    index: int | None = None,
) -> None:
    """Run a coordinator on `directory`, which the caller has locked, until cancelled.

    It announces and delivers events only if it has its `index` in `cluster.coordinators`.
    """
    tls = cluster.create_tls_context("coordinator", is_server=True)
    async with create_session(cluster, "coordinator") as session:
        nodes = connect_storage(session, cluster)
        state = CoordinatorState()
        coordinator = Coordinator(
            nodes, state, directory, connect_coordinators(session, cluster), Signer(cluster)
        )
        monitor = Monitor(cluster, coordinator.log, state, coordinator.scheduler, coordinator.notifier)
        routes = [*coordinator.get_routes(), *monitor.get_routes(), *page_routes]
        async with (
            serve_routes(routes, listener, tls, msgspec.json, api.MAX_BODY_SIZE),
            asyncio.TaskGroup() as group,
        ):
            # This waits for the storage nodes, and requests are refused meanwhile.
            state.replace_content(await checkpoint.load_checkpoint(nodes, directory))
            mark = HighWaterMark(directory, coordinator.log, state)
            group.create_task(coordinator.log.serve_waiters(mark.validate_state))
            group.create_task(mark.write_periodically())
            group.create_task(coordinator.scheduler.run_passes())
            group.create_task(coordinator.estimator.sample_periodically())
            group.create_task(checkpoint.write_checkpoints(nodes, state, directory))
            group.create_task(pruning.prune_cache(coordinator.builds, state))
            if index is not None:
                group.create_task(
                    coordinator.notifier.run_passes(index, cluster.directory / WEBHOOK_FILE_NAME)
                )


class Coordinator:
    """No handler answers from `state` before a majority read that began after its request."""

    def __init__(
        self,
        nodes: Sequence[Peer],
        state: CoordinatorState,
        directory: Path,
        coordinators: Sequence[Peer],
        signer: Signer,
    ):
        self.state = state
        self.log = ReplicatedLog(
            nodes,
            state.applied,
            partial(apply_record, state),
            partial(recover_findings, state),
            lambda: state.restore_lengths,
            state.frontier,
        )
        self.scheduler = Scheduler(self.log, state, coordinators)
        self.notifier = Notifier(self.log, state, coordinators)
        self.estimator = TimeEstimator(state)
        self.builds = BuildCache(directory / "builds", nodes)
        self._token_checker = TokenChecker(self.log, state, signer)
        feeds, recorder = FeedServer(self.log, state), ResultRecorder(self.log, state)
        self._checks = CheckServer(self.log, state, self.builds, feeds, recorder, self.scheduler.request_pass)
        self._work = WorkServer(
            self.log,
            state,
            self.scheduler,
            self.builds,
            feeds,
            recorder,
            self._checks,
            signer,
            len(coordinators),
        )
        self._decision_lock = asyncio.Lock()
        self._verdicts = SharedVerdicts()

    def get_routes(self) -> list[Route]:
        """Return the API."""
        routes = [
            Route("GET", "/v1/health", (*READERS, *WORKERS, "coordinator"), self._get_health),
            Route("GET", "/v1/gate/{campaign}", READERS, self._get_verdict),
            Route("GET", "/v1/campaigns", READERS, self._list_campaigns),
            Route("GET", "/v1/campaigns/{campaign}", READERS, self._get_campaign),
            Route("GET", "/v1/campaigns/{campaign}/reports", READERS, self._list_reports),
            Route("GET", "/v1/campaigns/{campaign}/coverage", READERS, self._get_coverage),
            Route("GET", "/v1/events", READERS, self.notifier.reader.list_events),
            Route("GET", "/v1/reports/{report}", READERS, self._get_report),
            Route("GET", "/v1/findings", READERS, self._list_findings),
            Route("GET", "/v1/findings/{finding}", READERS, self._get_finding),
            Route("GET", f"/v1/builds/{DIGEST_ROUTE}", READERS + WORKERS, self._get_build),
            Route("PUT", f"/v1/builds/{DIGEST_ROUTE}", CHECKERS, self._put_build, MAX_BUILD_SIZE),
            Route("GET", f"/v1/builds/{DIGEST_ROUTE}/status", CHECKERS, self._get_build_status),
            Route("POST", "/v1/campaigns", ADMINS, self._start_campaign),
            Route("POST", "/v1/campaigns/{campaign}/stop", ADMINS, self._stop_campaign),
            Route("POST", "/v1/campaigns/{campaign}/retire", ADMINS, self._retire_campaign),
            Route("POST", "/v1/campaigns/{campaign}/revive", ADMINS, self._revive_campaign),
            Route("POST", "/v1/campaigns/{campaign}/scenarios", ADMINS, self._submit_scenarios),
            Route("POST", "/v1/prune", ADMINS, partial(pruning.prune_log, self.log, self.state)),
            Route("POST", "/v1/decisions", ADMINS, self._make_decision),
            self.notifier.get_route(),
            *self._work.get_routes(),
            *self._checks.get_routes(),
            *create_recording_routes(self.builds),
        ]
        shedder = QueryShedder(self.log)

        def wrap_handler(route: Route) -> Route:
            handler = route.handler
            if route.roles in (READERS, ADMINS, CHECKERS, CHECK_READERS):
                handler = partial(self._token_checker.serve_call, handler)
            if route.roles in (READERS, CHECK_READERS):
                handler = partial(shedder.serve_query, handler)
            return route._replace(handler=handler)

        return list(map(wrap_handler, routes))

    async def _read_campaign(self, call: Call) -> CampaignState:
        await self.log.synchronize()
        return self.state.get_campaign(call.request.match_info["campaign"])

    async def _read_status(self, campaign_id: str, call: Call) -> api.CampaignStatus:
        verdict = await gate.read_verdict(self.log, self.state, campaign_id)
        campaign = self.state.get_campaign(campaign_id)
        status = views.describe_campaign(self.state, campaign, verdict, call.identity.client)
        if campaign.close_reason is None:
            # The saved time advances only with new units, and triage can hold those back for minutes.
            status.elapsed_s = self.scheduler.get_elapsed_s(campaign.id)
        return add_progress(self.state, status, self.estimator)

    async def _get_health(self, call: Call) -> api.Health:
        unreachable: list[int] = []
        if call.read_query(_HealthQuery).probes_storage:
            unreachable, _ = await asyncio.gather(self.log.find_unreachable_nodes(), self.log.synchronize())
        else:
            await self.log.synchronize()
        health = api.Health(
            self.state.applied, *self.scheduler.count_workers(), unreachable_storage=unreachable
        )
        if call.identity.role in (*ADMINS, "coordinator"):
            health.workers = self.scheduler.describe_workers()
            health.orphan_lengths = self.log.get_orphan_lengths()
        return health

    async def _get_verdict(self, call: Call) -> api.Verdict:
        campaign_id = call.request.match_info["campaign"]
        verdict = await gate.read_verdict(self.log, self.state, campaign_id, self._verdicts.evaluate_gate)
        return access.restrict_verdict(self.state, verdict, call.identity.client)

    async def _list_campaigns(self, call: Call) -> api.CampaignList:
        query = call.read_query(CampaignQuery)
        await self.log.synchronize()
        ids, previous = select_campaigns(self.state, query)
        statuses = await read_statuses(self.state, ids, partial(self._read_status, call=call))
        return api.CampaignList(statuses, previous)

    async def _get_campaign(self, call: Call) -> api.CampaignStatus:
        return await self._read_status(call.request.match_info["campaign"], call)

    async def _list_reports(self, call: Call) -> api.ReportList:
        campaign = await self._read_campaign(call)
        arguments = self.state, campaign, call.identity.client
        return api.ReportList(views.list_reports(*arguments), list(views.list_earlier_reports(*arguments)))

    async def _get_coverage(self, call: Call) -> msgspec.Raw:
        campaign = await self._read_campaign(call)
        with retirement.open_builds(self.state, self.state.builds[campaign.build_set]):
            coverage = views.describe_coverage(self.state, campaign, call.identity.client)
        # The order of a set of names differs between processes.
        return msgspec.Raw(msgspec.json.encode(coverage, order="deterministic"))

    async def _get_report(self, call: Call) -> api.ReportDetail:
        await self.log.synchronize()
        added = views.get_report(self.state, call.request.match_info["report"], call.identity.client)
        report = access.restrict_report(
            await self.log.read_payload(added.report, Report), call.identity.client
        )
        build_set, labels = (
            self.state.builds[added.build_set].build_set,
            self.state.get_labels(added.build_set),
        )
        return api.ReportDetail(added.id, report, build_set, self.state.get_ticket(added.id), labels)

    async def _read_finding_query(self, call: Call) -> tuple[_FindingQuery, CampaignState | None]:
        query = call.read_query(_FindingQuery)
        await self.log.synchronize()
        return query, None if query.campaign is None else self.state.get_campaign(query.campaign)

    async def _list_findings(self, call: Call) -> api.FindingPage:
        query, campaign = await self._read_finding_query(call)
        return views.list_findings(self.state, query.after, query.limit, campaign, call.identity.client)

    async def _get_finding(self, call: Call) -> api.FindingDetail:
        query, campaign = await self._read_finding_query(call)
        finding, client = call.request.match_info["finding"], call.identity.client
        saved = views.get_finding(self.state, finding, client, campaign, query.occurrence)
        occurrence = saved.occurrence
        original = await self.log.read_payload(occurrence.original, Reproduction)
        minimized = await self.log.read_payload(occurrence.minimized, Reproduction)
        # Records are applied during those reads, and the rest must be from one state.
        return api.FindingDetail(
            finding=views.describe_finding(self.state, saved, campaign, call.identity.client),
            cause=access.restrict_cause(occurrence.cause, client),
            build_set=self.state.builds[occurrence.build_set].build_set,
            original=original,
            minimized=minimized,
            confirmed_by=saved.confirmed_by,
            occurrence=occurrence.id,
            occurrences=sorted(
                item.occurrence.id for item in access.list_occurrences(self.state, finding, client)
            ),
            decisions=[] if call.identity.client else views.list_decisions(self.state, occurrence.finding),
        )

    async def _get_build(self, call: Call) -> web.FileResponse:
        digest = call.request.match_info["digest"]
        if call.identity.role == "worker":
            return await self.builds.start_transfer(digest)
        if call.identity.client is not None:
            await self.log.synchronize()
            views.check_build_access(self.state, digest, call.identity.client)
        return web.FileResponse(await self.builds.fetch_build(digest))

    async def _get_build_status(self, call: Call) -> api.BuildStatus:
        await self.log.synchronize()
        return api.BuildStatus(await self.builds.is_saved(call.request.match_info["digest"]))

    async def _put_build(self, call: Call) -> dict[str, str]:
        digest = call.request.match_info["digest"]
        await self.log.synchronize()  # Without a majority, refuse now and not after the long timeout.
        await self.builds.receive_build(digest, call.request.content.iter_any())
        return {"digest": digest}

    async def _start_campaign(self, call: Call) -> api.CampaignStatus:
        spec = await call.read_body(api.CampaignSpec)
        request_id = call.read_query(_StartQuery).request_id
        validation.validate_spec(spec)
        labels, spec = spec.labels, msgspec.structs.replace(spec, labels=Labels())
        await self.log.synchronize()
        pruning.require_unpruned(self.state, spec.build_set)
        campaign_id = self.state.resolve_campaign_id(spec.get_id())
        if campaign_id in self.state.campaigns:
            await self._resume_campaign(self.state.campaigns[campaign_id], labels, request_id, call)
        elif message := spec.build_set.describe_repeated_build():
            raise RequestError(400, message)
        else:
            sequence_number = len(self.state.campaigns) + 1
            builds = spec.build_set.builds
            # At once, because each download first waits for a storage node that may be paused.
            paths = await asyncio.gather(*(self.builds.fetch_build(item.digest) for item in builds.values()))
            for (name, build), path in zip(builds.items(), paths, strict=True):
                validation.validate_runtime(name, build, path)
                await asyncio.to_thread(validation.validate_upgrades, spec, name, path)
                await self.builds.save_build(build.digest)
            releases = await asyncio.to_thread(
                validation.read_releases, dict(zip(builds, paths, strict=True))
            )
            clean_keys = gate.list_clean_keys(self.state, spec.build_set.protocol)
            known = self.state.builds.get(build_set := spec.build_set.get_id())
            self.log.append_record(
                records.CampaignStarted(
                    campaign_id,
                    build_set,
                    spec,
                    call.identity.name,
                    time.time(),
                    request_id,
                    sequence_number,
                    releases=releases,
                    tasks=create_release_tasks(self.state, spec.build_set),
                    clean_keys=clean_keys,
                    base=evidence.find_base(self.state, spec.build_set, clean_keys),
                    initial_evidence_count=count_evidence(self.state, known) if known else 0,
                    skipped_hits=list_skipped_hits(self.state, spec.build_set, clean_keys),
                )
            )
            if labels != Labels():
                self.log.append_record(records.CampaignLabeled(campaign_id, labels, 1))
            await self._save_appended_records(call)
        if self.state.prune_count:
            # A storage node can have freed a build that no record of this campaign named yet.
            await asyncio.gather(
                *(self.builds.save_build(item.digest) for item in spec.build_set.builds.values())
            )
        return await self._read_status(campaign_id, call)

    async def _resume_campaign(
        self, campaign: CampaignState, labels: Labels, request_id: str | None, call: Call
    ) -> None:
        old = campaign.spec.labels
        labels = Labels(labels.name or old.name, old.revisions | labels.revisions)
        is_repeated = request_id in campaign.request_ids
        # A crash can have saved the start without its labels.
        if labels != old and not (is_repeated and campaign.label_sequence_number):
            record = records.CampaignLabeled(campaign.id, labels, campaign.label_sequence_number + 1)
            await self._save_record(record, call)
        if is_repeated:
            return
        if self.state.builds[campaign.build_set].is_retired or any(
            find_later_campaigns(self.state, campaign)
        ):
            await self._save_record(retirement.create_revival(self.state, campaign), call)
        attempts = tuple(
            failure.attempt
            for builds in self.state.get_equivalent_builds(campaign.build_set)
            for task_id in builds.quarantined
            for failure in builds.failures[task_id]
        )
        # An earlier release could close a campaign below its limit.
        is_unfinished = campaign.close_reason in (None, "failures") or (
            "stopped" not in campaign.closes
            and campaign.is_below_limit()
            and not self.state.builds[campaign.build_set].saved
        )
        has_effect = bool(attempts or (is_unfinished and campaign.next_part))
        # Even a request without an effect is recorded, because a late copy of it could have one.
        if has_effect or request_id:
            resume_count = campaign.resume_count + has_effect
            await self._save_record(
                records.CampaignResumed(campaign.id, resume_count, attempts, request_id), call
            )

    async def _stop_campaign(self, call: Call) -> api.CampaignStatus:
        campaign = await self._read_campaign(call)
        # Starting the campaign again can revoke any other close.
        if "stopped" not in campaign.closes:
            elapsed_s = self.scheduler.get_elapsed_s(campaign.id)
            await self._save_record(records.CampaignClosed(campaign.id, "stopped", elapsed_s), call)
        return await self._read_status(campaign.id, call)

    async def _retire_campaign(self, call: Call) -> api.CampaignStatus:
        campaign = await self._read_campaign(call)
        builds = self.state.builds[campaign.build_set]
        for other in retirement.list_campaigns(self.state, builds):
            if other.close_reason is None:
                raise RequestError(409, f"{other.id} is open on these builds; see `forkhunt campaign stop`")
        for record in retirement.create_retirements(self.state, builds, call.identity.name, time.time()):
            await self._save_record(record, call)
        return await self._read_status(campaign.id, call)

    async def _revive_campaign(self, call: Call) -> api.CampaignStatus:
        campaign = await self._read_campaign(call)
        pruning.require_unpruned(self.state, campaign.spec.build_set)
        await self._save_record(retirement.create_revival(self.state, campaign), call)
        return await self._read_status(campaign.id, call)

    async def _submit_scenarios(self, call: Call) -> api.CampaignStatus:
        request = await call.read_body(api.SubmitRequest)
        campaign = await self._read_campaign(call)
        pruning.require_unpruned(self.state, campaign.spec.build_set)
        await asyncio.to_thread(validation.validate_scenarios, request.scenarios, campaign.spec.build_set)
        for scenario in dict.fromkeys(request.scenarios):
            task_id = api.compute_id("submitted", campaign.id, scenario)
            if task_id not in self.state.added_ids:
                position = self.log.append_payload([scenario])
                task = ScenarioTask(
                    id=task_id, build_set=campaign.build_set, campaign=campaign.id, scenarios=position
                )
                self.log.append_record(records.TaskAdded(task))
        await self.log.save_records()
        self.scheduler.request_pass()
        return await self._read_status(campaign.id, call)

    async def _make_decision(self, call: Call) -> api.Decision:
        request = await call.read_body(api.DecisionRequest)
        await self.log.synchronize()
        # Each decision is validated against those that this coordinator is still saving.
        async with self._decision_lock:
            while (decision := decisions.find_decision(self.state, request)) is None:
                decision = decisions.create_decision(self.state, request, call.identity.name)
                for split in decisions.list_implied_splits(self.state, decision):
                    self.log.append_record(records.DecisionMade(split))
                await self._save_record(records.DecisionMade(decision), call)
        return decision

    async def _save_record(self, record: records.LogRecord, call: Call) -> None:
        self.log.append_record(record)
        await self._save_appended_records(call)

    async def _save_appended_records(self, call: Call) -> None:
        await self.log.save_records()
        _logger.info("admin request saved", extra={"actor": call.identity.name, "path": call.request.path})
        self.scheduler.request_pass()
