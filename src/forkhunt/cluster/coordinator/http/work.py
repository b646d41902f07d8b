"""The routes of workers (docs/http-api.md)."""

import logging

import msgspec

from forkhunt.cluster.batches import compress_items
from forkhunt.cluster.check_api import is_check_id
from forkhunt.cluster.config import WORKERS
from forkhunt.cluster.coordinator.http.checks import CheckServer
from forkhunt.cluster.coordinator.http.feeds import FeedServer, is_task_feed
from forkhunt.cluster.coordinator.replication.builds import BuildCache
from forkhunt.cluster.coordinator.replication.log import ReplicatedLog
from forkhunt.cluster.coordinator.scheduling.lost_build_sets import BuildSetRecovery
from forkhunt.cluster.coordinator.scheduling.results import ResultRecorder
from forkhunt.cluster.coordinator.scheduling.scheduler import Scheduler
from forkhunt.cluster.coordinator.scheduling.tracker import BuildTracker
from forkhunt.cluster.coordinator.signatures import Signer
from forkhunt.cluster.coordinator.state import reruns
from forkhunt.cluster.coordinator.state.state import CoordinatorState
from forkhunt.cluster.streams import Lengths
from forkhunt.cluster.tasks import (
    MAX_SUBMISSION_SIZE,
    RELEASE,
    Departure,
    FeedPage,
    FeedRequest,
    PayloadRequest,
    PollRequest,
    SourceLease,
    SourceRequest,
    Submission,
    get_inputs,
)
from forkhunt.cluster.transport.blobs import DIGEST_ROUTE
from forkhunt.cluster.transport.errors import RequestError
from forkhunt.cluster.transport.serving import Call, Route
from forkhunt.model.campaign import MAX_BUILD_SIZE
from forkhunt.model.errors import InputError, UnavailableError

_logger = logging.getLogger(__name__)


class _Sender(msgspec.Struct):
    release: str = "an earlier release"


async def _require_same_release(call: Call) -> None:
    """Another release can miss what this one finds. Its worker waits, because an upgrade may be under way."""
    if (release := (await call.read_body(_Sender)).release) != RELEASE:
        raise UnavailableError(
            f"the worker runs {release}, and this coordinator forkhunt {RELEASE}; install that release"
        )


class WorkServer:
    """Hands out tasks and their inputs, and records their results."""

    def __init__(
        self,
        log: ReplicatedLog,
        state: CoordinatorState,
        scheduler: Scheduler,
        builds: BuildCache,
        feeds: FeedServer,
        recorder: ResultRecorder,
        checks: CheckServer,
        signer: Signer,
        coordinator_count: int,
    ):
        self._log = log
        self._state = state
        self._scheduler = scheduler
        self._builds = builds
        self._feeds = feeds
        self._recorder = recorder
        self._checks = checks
        self._recovery = BuildSetRecovery(log, state, builds, signer)
        self._tracker = BuildTracker(coordinator_count)

    def get_routes(self) -> list[Route]:
        """Return this part of the API."""
        return [
            Route("POST", "/v1/work/poll", WORKERS, self._serve_poll),
            Route("POST", "/v1/work/departures", WORKERS, self._remove_worker),
            Route("POST", "/v1/work/results", WORKERS, self._record_submission),
            Route("POST", "/v1/work/payloads", WORKERS, self._read_payloads),
            Route("POST", "/v1/work/feeds", WORKERS, self._read_feed),
            Route("POST", "/v1/work/sources", WORKERS, self._lease_source),
            Route("PUT", f"/v1/work/builds/{DIGEST_ROUTE}", WORKERS, self._put_lost_build, MAX_BUILD_SIZE),
        ]

    async def _serve_poll(self, call: Call) -> object:
        await _require_same_release(call)
        poll = await call.read_body(PollRequest)
        poll.campaign = poll.campaign and self._state.resolve_campaign_id(poll.campaign)
        reply = await self._scheduler.serve_poll(poll)
        for assignment in reply.assignments:
            self._recovery.sign_assignment(assignment)
        return reply

    async def _remove_worker(self, call: Call) -> None:
        self._scheduler.remove_worker((await call.read_body(Departure)).worker)

    async def _record_submission(self, call: Call) -> Lengths:
        call = call._replace(request=call.request.clone(client_max_size=MAX_SUBMISSION_SIZE))
        await _require_same_release(call)
        submission = await call.read_body(Submission)
        fleet = self._scheduler.fleet
        fleet.update_cpu_seconds(submission.worker, submission.unreported_cpu_seconds)
        try:
            if is_check_id(submission.task.build_set):
                await self._checks.record_submission(submission)
            else:
                await self._recovery.restore_build_set(submission)
                await self._recovery.restore_pruned_builds(submission)
                await self._recorder.record_submission(submission, max(0.0, fleet.unreported_cpu_seconds))
                await self._recovery.restore_pruned_builds(submission)
        except (InputError, UnavailableError, OSError):
            raise
        except Exception as error:
            # After status 500, the worker would repeat the request for ever. Now it reports a failure.
            _logger.exception("result not recorded", extra={"task": submission.task.id})
            raise RequestError(422, f"the coordinator cannot record it: {error!r}") from None
        self._scheduler.request_pass()
        return self._state.applied

    async def _read_payloads(self, call: Call) -> bytes:
        request = await call.read_body(PayloadRequest)
        await self._log.synchronize()
        if not self._is_task_input(request):
            raise RequestError(410, f"no unfinished task {request.task!r} has the input {request.position}")
        if request.position in self._state.hints.repeated_batches:
            return msgspec.msgpack.encode(compress_items([]))
        [payload] = await self._log.read_payloads([request.position])
        return payload

    def _is_task_input(self, request: PayloadRequest) -> bool:
        builds = self._state.builds.get(request.build_set)
        task = reruns.find_task(self._state, builds, request.task) if builds else None
        if check := self._state.checks.running.get(request.build_set):
            task = check.tasks.get(request.task)
        return bool(task and request.position in get_inputs(task))

    async def _read_feed(self, call: Call) -> FeedPage:
        request = await call.read_body(FeedRequest)
        if is_check_id(request.build_set):
            return await self._checks.read_feed(request)
        if not is_task_feed(self._state, request):
            await self._log.synchronize()
            if not is_task_feed(self._state, request):
                raise RequestError(
                    410, f"no unfinished task {request.task!r} needs {request.snapshot.feed!r}"
                )
        return await self._feeds.read_page(request)

    async def _lease_source(self, call: Call) -> SourceLease | None:
        request = await call.read_body(SourceRequest)
        assert call.request.remote is not None
        return await self._tracker.lease_source(request, call.request.remote, call.identity.name)

    async def _put_lost_build(self, call: Call) -> dict[str, str]:
        if (digest := call.request.match_info["digest"]) not in self._recovery.requested_digests:
            raise RequestError(403, f"this coordinator has not asked for build {digest}")
        await self._log.synchronize()
        await self._builds.receive_build(digest, call.request.content.iter_any())
        return {"digest": digest}
