"""The routes of checks, and the requests of workers that concern them (docs/checks.md)."""

import asyncio
import logging
import re
import time
from collections.abc import Callable
from itertools import islice
from typing import Annotated, Final

import msgspec
from aiohttp import web
from msgspec import structs

from forkhunt.cluster import api
from forkhunt.cluster.batches import compress_items
from forkhunt.cluster.check_api import CHECK_ID_PATTERN, CheckItemDetail, CheckList, CheckSpec, CheckStatus
from forkhunt.cluster.check_records import CheckFinished, CheckRecord, CheckStarted
from forkhunt.cluster.config import CHECK_READERS, CHECKERS
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.checks import results, verdict
from forkhunt.cluster.coordinator.http import access, validation
from forkhunt.cluster.coordinator.http.feeds import FeedServer
from forkhunt.cluster.coordinator.replication.builds import BuildCache
from forkhunt.cluster.coordinator.replication.log import ReplicatedLog
from forkhunt.cluster.coordinator.scheduling.results import ResultRecorder
from forkhunt.cluster.coordinator.state.checks import CheckState, replace_builds
from forkhunt.cluster.coordinator.state.report_records import get_symptom
from forkhunt.cluster.coordinator.state.state import CampaignState, CoordinatorState
from forkhunt.cluster.streams import covers_lengths
from forkhunt.cluster.tasks import (
    Explored,
    FeedPage,
    FeedRequest,
    Rechecked,
    RecheckTask,
    ScenarioTask,
    Submission,
)
from forkhunt.cluster.transport.blobs import DIGEST_ROUTE
from forkhunt.cluster.transport.errors import RequestError
from forkhunt.cluster.transport.serving import Call, Identity, Route
from forkhunt.model.finding import Report, Reproduction
from forkhunt.model.settings import BuildSettings, split_trailer
from forkhunt.model.work import ExploreResult, Observations, Statistics

_CHECK_ROUTE: Final = "/v1/checks/{check}"

_logger = logging.getLogger(__name__)


class _ListQuery(msgspec.Struct, forbid_unknown_fields=True):
    limit: Annotated[int, msgspec.Meta(ge=1, le=api.MAX_PAGE_LENGTH)] = 50


class CheckServer:
    """As in `Coordinator`, no handler answers before a majority read that began after its request."""

    def __init__(
        self,
        log: ReplicatedLog,
        state: CoordinatorState,
        builds: BuildCache,
        feeds: FeedServer,
        recorder: ResultRecorder,
        request_pass: Callable[[], None],
    ):
        self._log = log
        self._state = state
        self._builds = builds
        self._feeds = feeds
        self._recorder = recorder
        self._request_pass = request_pass

    def get_routes(self) -> list[Route]:
        """Return this part of the API."""
        return [
            Route("GET", "/v1/campaigns/{campaign}/builds/{name}/settings", CHECKERS, self._get_settings),
            Route("PUT", _CHECK_ROUTE, CHECKERS, self._start_check),
            Route("POST", f"{_CHECK_ROUTE}/cancel", CHECKERS, self._cancel_check),
            Route("GET", "/v1/checks", CHECK_READERS, self._list_checks),
            Route("GET", _CHECK_ROUTE, CHECK_READERS, self._get_check),
            Route("GET", f"{_CHECK_ROUTE}/items/{{item}}", CHECK_READERS, self._get_item),
            Route("GET", f"{_CHECK_ROUTE}/builds/{DIGEST_ROUTE}", CHECK_READERS, self._get_build),
        ]

    async def record_submission(self, submission: Submission) -> None:
        """Return once `submission` is saved. That of a finished check counts only for campaigns."""
        await self._log.synchronize()
        if submission.build_set and submission.build_set.get_id() in self._state.builds:
            build_set = submission.build_set.get_id()
            evidence = results.collect_evidence(submission.outcome)
            evidence += self._select_shared_evidence(submission, build_set, is_base=False)
            await self._forward_evidence(submission, build_set, evidence)
        if check := self._state.checks.running.get(submission.task.build_set):
            evidence = self._select_shared_evidence(submission, check.start.base_build_set, is_base=True)
            await self._forward_evidence(submission, check.start.base_build_set, evidence)
        check = self._state.checks.running.get(submission.task.build_set)
        if check and submission.task.id in check.tasks:
            results.append_result(self._log, check, submission)
            await self._log.save_records()

    def _select_shared_evidence(
        self, submission: Submission, build_set: str, *, is_base: bool
    ) -> Observations:
        """Return the shared problems whose symptoms `build_set` lacks."""
        builds = self._state.builds[build_set]
        evidence = results.collect_shared_evidence(
            submission.outcome, builds.causes.values(), is_base=is_base
        )
        reports = (item for item in evidence.reports if get_symptom(item) not in builds.symptom_reports)
        return structs.replace(evidence, reports=tuple(reports))

    async def _forward_evidence(self, submission: Submission, build_set: str, evidence: Observations) -> None:
        """Give a campaign what a task saw on its builds: the base, or those of the check."""
        campaigns = self._state.campaign_index.list_campaigns(build_set)
        kinds = {kind for campaign in campaigns for kind in campaign.spec.gate.blocking_reports}
        reports = tuple(item for item in evidence.reports if item.is_blocking or item.kind in kinds)
        candidates, task = evidence.candidates, submission.task
        # Each check would otherwise add an analysis, and a rerun for every later release.
        if isinstance(task, RecheckTask) and task.cause and isinstance(submission.outcome, Rechecked):
            causes, recurrence = self._state.builds[build_set].causes, submission.outcome.result.reproduction
            if any(cause.signature == task.cause.signature for cause in causes.values()):
                candidates = tuple(item for item in candidates if item != recurrence)
        if candidates or reports:
            # No such task exists, so this completes nothing.
            detached = ScenarioTask(
                id=api.compute_id("detached", task.id),
                build_set=build_set,
                campaign=min(campaign.id for campaign in campaigns),
                scenarios=(0, 0),
            )
            outcome = Explored(ExploreResult(Statistics(), candidates=candidates, reports=reports), False)
            await self._recorder.record_submission(
                Submission(submission.worker, submission.attempt, detached, outcome), 0.0
            )

    async def read_feed(self, request: FeedRequest) -> FeedPage:
        """Return the next items of a feed that an unfinished task of a check needs."""
        snapshot = request.snapshot

        def find_check() -> CheckState | None:
            check = self._state.checks.running.get(request.build_set)
            if check is None or request.task not in check.tasks:
                return None
            if snapshot.feed == check.id:
                return check if covers_lengths(check.get_known_snapshot().lengths, snapshot.lengths) else None
            return check if snapshot.feed in (check.start.corpus.feed, check.start.base_build_set) else None

        if find_check() is None:
            await self._log.synchronize()
        if (check := find_check()) is None:
            raise RequestError(410, f"no unfinished task {request.task!r} needs {snapshot.feed!r}")
        if snapshot.feed != check.id:
            return await self._feeds.read_page(request)
        return {
            stream: [compress_items(check.known[stream][request.start.get(stream, 0) : length])]
            for stream, length in snapshot.lengths.items()
        }

    async def _read_base(self, campaign_id: str, names: list[str], identity: Identity) -> CampaignState:
        await self._log.synchronize()
        base = self._state.get_campaign(campaign_id)
        if self._state.builds[base.build_set].is_retired:
            raise RequestError(409, f"{base.id} has retired; run `forkhunt campaign revive {base.id}` first")
        for name in names:
            if name not in base.spec.build_set.builds:
                expected = ", ".join(base.spec.build_set.builds)
                raise RequestError(400, f"{base.id} has no build {name!r}; expected one of {expected}")
            if identity.client not in (None, name):
                raise RequestError(403, f"identity {identity.name} can replace only {identity.client!r}")
        return base

    async def _get_settings(self, call: Call) -> BuildSettings:
        name = call.request.match_info["name"]
        base = await self._read_base(call.request.match_info["campaign"], [name], call.identity)
        path = await self._builds.fetch_build(base.spec.build_set.builds[name].digest)
        return split_trailer(await asyncio.to_thread(path.read_bytes), repr(name))[1]

    async def _start_check(self, call: Call) -> CheckStatus:
        spec, check_id = await call.read_body(CheckSpec), call.request.match_info["check"]
        if not re.fullmatch(CHECK_ID_PATTERN, check_id):
            raise RequestError(400, f"expected an id that matches {CHECK_ID_PATTERN}")
        base = await self._read_base(spec.base, list(spec.builds), call.identity)
        spec, checks = structs.replace(spec, base=base.id), self._state.checks
        if check_id not in checks.running and check_id not in checks.results:
            await self._validate_check(spec, base, call.identity)
            corpus = self._state.get_snapshot(self._state.get_corpus_feed(base))
            number, actor = len(checks.running) + len(checks.results) + 1, call.identity.name
            base_fields = base.spec, base.build_set, corpus, len(self._state.campaigns)
            await self._save_records(CheckStarted(check_id, spec, actor, time.time(), number, *base_fields))
            _logger.info("check started", extra={"actor": actor, "check": check_id})
            # A prune can have freed a build that no record named yet.
            builds = [*spec.builds.values()]
            if self._state.builds[base.build_set].is_retired:
                builds += base.spec.build_set.builds.values()
            await asyncio.gather(*(self._builds.save_build(item.digest) for item in builds))
            # Without workers, no scheduling pass would cancel the checks that this one replaces.
            await self._save_records(*verdict.list_due_records(checks, time.time()).values())
        status = await self._read_status(check_id, call.identity)
        if status.spec != spec:
            raise RequestError(409, f"{check_id} is the id of another check")
        return status

    async def _validate_check(self, spec: CheckSpec, base: CampaignState, identity: Identity) -> None:
        running = self._state.checks.running.values()
        if sum(check.start.actor == identity.name for check in running) >= tuning.MAX_CHECKS_PER_IDENTITY:
            message = (
                f"identity {identity.name} has {tuning.MAX_CHECKS_PER_IDENTITY} unfinished checks already"
            )
            raise RequestError(409, message)
        if repetition := replace_builds(base.spec.build_set, spec).describe_repeated_build():
            raise RequestError(400, repetition)
        for name, build in spec.builds.items():
            path = await self._builds.fetch_build(build.digest)
            expected = base.spec.build_set.builds[name].runtime
            if build.runtime != expected:
                raise RequestError(400, f"build {name!r} is a {build.runtime} build; expected {expected}")
            validation.validate_runtime(name, build, path)
            await asyncio.to_thread(validation.validate_upgrades, base.spec, name, path)
            await self._builds.save_build(build.digest)

    async def _cancel_check(self, call: Call) -> CheckStatus:
        status = await self._get_check(call)
        if check := self._state.checks.running.get(status.id):
            reason = f"{call.identity.name} has cancelled it"
            await self._save_records(verdict.finish_check(check, time.time(), reason))
        return await self._read_status(status.id, call.identity)

    async def _save_records(self, *records: CheckRecord) -> None:
        for record in records:
            self._log.append_record(record)
        if records:
            await self._log.save_records()
            self._request_pass()

    async def _get_check(self, call: Call) -> CheckStatus:
        await self._log.synchronize()
        return await self._read_status(call.request.match_info["check"], call.identity)

    async def _read_status(self, check_id: str, identity: Identity) -> CheckStatus:
        if check := self._state.checks.running.get(check_id):
            status = verdict.describe_check(check)
        else:
            [status] = (result.status for result in await self._read_results([check_id]))
        if not access.is_check_visible(status, identity):
            raise _create_missing_error(check_id)
        return access.restrict_check(status, identity)

    async def _read_results(self, check_ids: list[str]) -> list[CheckFinished]:
        stored = self._state.checks.results
        if missing := next((key for key in check_ids if key not in stored), None):
            raise _create_missing_error(missing)
        positions = [(stored[key].stream, stored[key].index) for key in check_ids]
        envelopes = await self._log.read_envelopes(positions) if positions else []
        records = [item.record for item in envelopes if isinstance(item.record, CheckFinished)]
        if len(records) < len(check_ids):
            raise RequestError(404, "the storage nodes have lost the result of a check")
        return records

    async def _list_checks(self, call: Call) -> CheckList:
        limit, checks = call.read_query(_ListQuery).limit, self._state.checks
        await self._log.synchronize()
        statuses = list(map(verdict.describe_check, checks.running.values()))
        statuses += (
            item.status for item in await self._read_results([*islice(reversed(checks.results), limit)])
        )
        visible = (item for item in statuses if access.is_check_visible(item, call.identity))
        ordered = sorted(visible, key=lambda item: (item.started_at, item.id))
        return CheckList([access.restrict_check(item, call.identity) for item in ordered])

    async def _read_failure(self, call: Call) -> CheckFinished:
        """Return the result of a failed check that the caller may see."""
        status = await self._get_check(call)
        if status.verdict != "failed":
            raise RequestError(404, f"{status.id} has not failed")
        [result] = await self._read_results([status.id])
        return result

    async def _get_item(self, call: Call) -> CheckItemDetail:
        result, item_id = await self._read_failure(call), call.request.match_info["item"]
        if (stored := next((item for item in result.items if item.item.id == item_id), None)) is None:
            raise RequestError(404, f"{result.status.id} has no new item {item_id!r}")
        client = call.identity.client
        if stored.symptom:
            report = await self._log.read_payload(stored.form, Report)
            return CheckItemDetail(result.build_set, report=access.restrict_report(report, client))
        cause = stored.cause and access.restrict_cause(stored.cause, client)
        return CheckItemDetail(
            result.build_set, cause, await self._log.read_payload(stored.form, Reproduction)
        )

    async def _get_build(self, call: Call) -> web.FileResponse:
        result, digest = await self._read_failure(call), call.request.match_info["digest"]
        if all(build.digest != digest for build in result.build_set.builds.values()):
            raise RequestError(404, f"{result.status.id} has no build {digest}")
        return web.FileResponse(await self._builds.fetch_build(digest))


def _create_missing_error(check_id: str) -> RequestError:
    return RequestError(404, f"check {check_id!r} does not exist")
