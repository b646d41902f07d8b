"""Answers workers' polls. Any coordinator does so for the workers that choose it; none is elected."""

import asyncio
import time
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import replace

from forkhunt.cluster.api import WorkerStatus
from forkhunt.cluster.check_api import is_check_id
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.replication.log import ReplicatedLog
from forkhunt.cluster.coordinator.scheduling import policy
from forkhunt.cluster.coordinator.scheduling.remote_workers import fetch_workers
from forkhunt.cluster.coordinator.scheduling.results import save_confirmed_occurrences
from forkhunt.cluster.coordinator.state.state import CoordinatorState
from forkhunt.cluster.tasks import PollReply, PollRequest
from forkhunt.cluster.transport.errors import REQUEST_ERRORS
from forkhunt.cluster.transport.peers import Peer
from forkhunt.model.errors import UnavailableError


class Scheduler:
    """Gives `SchedulingPolicy` its events and the time, and performs its actions."""

    def __init__(self, log: ReplicatedLog, state: CoordinatorState, coordinators: Sequence[Peer]):
        self._policy = policy.SchedulingPolicy(state, log.stream, time.time)
        self.fleet = self._policy.fleet
        self._coordinators = coordinators
        self._log = log
        self._state = state
        # By worker: its latest poll without a reply.
        self._replies: dict[str, tuple[PollRequest, asyncio.Future[policy.Reply]]] = {}
        self._pass_requested = asyncio.Event()
        self.pass_count = 0
        self.pass_seconds = 0.0

    async def serve_poll(self, poll: PollRequest) -> PollReply:
        """Return work, or nothing after the poll interval. A busy worker gets an early reply."""
        future: asyncio.Future[policy.Reply] = asyncio.get_running_loop().create_future()
        self._replies[poll.worker] = poll, future
        try:
            self._send_event(policy.PollArrived(poll))
            interval_s = self.fleet.poll_interval_s
            self._pass_requested.set()
            async with asyncio.timeout(self.fleet.get_wait_s(poll) + tuning.READ_TIMEOUT_S + 1):
                reply = await future
        except TimeoutError:
            raise UnavailableError("no majority of storage nodes answered") from None
        finally:
            self._send_event(policy.PollAbandoned(poll))
            self._pop_future(poll)
        # Otherwise each round of the slow start would wait for its own downloads.
        upcoming_builds = {
            campaign.build_set: campaign.spec.build_set
            for campaign in self._state.campaign_index.list_open()
            if poll.campaign in (None, campaign.id)
        }
        lengths = self._state.applied if reply.assignments else {}
        return PollReply(
            reply.assignments, interval_s, list(upcoming_builds.values()), lengths, reply.no_task_s
        )

    def remove_worker(self, worker: str) -> None:
        """Give the tasks of a worker that has stopped to the others."""
        self._send_event(policy.WorkerDeparted(worker))

    def request_pass(self) -> None:
        """Let waiting workers have the tasks that have just been added."""
        self._pass_requested.set()

    def get_elapsed_s(self, campaign_id: str) -> float:
        """Return how much of its duration a campaign has used since it completed its first unit."""
        return self._policy.clocks.get_elapsed_s(campaign_id)

    def count_workers(self) -> tuple[int, int]:
        """Return the numbers of live workers and of their executors."""
        self._send_event(policy.TimePassed())
        return len(self.fleet.workers), self.fleet.executor_count

    def describe_workers(self) -> dict[str, WorkerStatus]:
        """Return the status of each worker, by name."""
        return self.fleet.describe_workers(time.monotonic())

    async def run_passes(self) -> None:
        """Run until cancelled."""
        while True:
            deadline = self._policy.get_next_deadline()
            with suppress(TimeoutError):
                async with asyncio.timeout(deadline and deadline - time.monotonic()):
                    await self._pass_requested.wait()
            self._pass_requested.clear()
            if self._policy.get_next_deadline() is None:
                continue
            started_at = time.monotonic()
            try:
                await self._run_pass()
            except REQUEST_ERRORS as error:
                self._send_event(policy.PassFailed())
                for poll, _ in list(self._replies.values()):
                    if future := self._pop_future(poll):
                        future.set_exception(UnavailableError(str(error)))
            self.pass_count += 1
            self.pass_seconds += time.monotonic() - started_at
            await asyncio.sleep(
                min(tuning.MAX_PASS_INTERVAL_S, len(self.fleet.workers) * tuning.PASS_INTERVAL_PER_WORKER_S)
            )

    async def _run_pass(self) -> None:
        self._send_event(policy.ReadStarted())
        await self._log.synchronize()
        # The coordinator that stored the last confirmation can have failed before it saved the finding.
        await save_confirmed_occurrences(self._log, self._state)
        actions = self._send_event(policy.ReadFinished())
        if any(isinstance(action, policy.FetchWorkers) for action in actions):
            actions = self._send_event(policy.ReadFinished(await fetch_workers(self._coordinators)))
        if any(isinstance(action, policy.AppendRecord) for action in actions):
            await self._log.save_records()
        replies = [action for action in actions if isinstance(action, policy.Reply)]
        if any(is_check_id(item.task.build_set) for reply in replies for item in reply.assignments):
            # Another coordinator can have closed the check without these tasks (checks/verdict.py).
            await self._log.synchronize()
        for reply in replies:
            if future := self._pop_future(reply.poll):
                assignments = [item for item in reply.assignments if self._is_open(item.task.build_set)]
                future.set_result(replace(reply, assignments=assignments))

    def _is_open(self, build_set: str) -> bool:
        check = self._state.checks.running.get(build_set)
        return not check.is_closed if check else not is_check_id(build_set)

    def _send_event(self, event: policy.Event) -> list[policy.Action]:
        """Perform the actions of `event` that need no wait, and return all."""
        actions = self._policy.step(event, time.monotonic())
        for action in actions:
            if isinstance(action, policy.AppendRecord):
                self._log.append_record(action.record)
            elif isinstance(action, policy.RequestPass):
                self._pass_requested.set()
        return actions

    def _pop_future(self, poll: PollRequest) -> asyncio.Future[policy.Reply] | None:
        """Return the future of `poll`, unless it is done, or a later poll has replaced it."""
        latest, future = self._replies.get(poll.worker, (None, None))
        if future is None or latest is not poll:
            return None
        del self._replies[poll.worker]
        return None if future.done() else future
