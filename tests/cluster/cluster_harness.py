"""A cluster whose nodes are threads, with real sockets, TLS and disks, so that tests can patch them."""

import asyncio
import gc
import shutil
import socket
import threading
import time
from collections.abc import Callable, Coroutine
from contextlib import suppress
from pathlib import Path
from typing import Any, TypeVar

import fake_engine
import msgspec
from fake_engine import Behavior

from forkhunt.cluster import api, tasks
from forkhunt.cluster.admin.client import ClusterClient
from forkhunt.cluster.admin.launcher import initialize_cluster
from forkhunt.cluster.config import Cluster, Endpoint
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.http.server import serve_coordinator
from forkhunt.cluster.storage.messages import PullReply, PullRequest
from forkhunt.cluster.storage.server import serve_storage
from forkhunt.cluster.transport.pool import ConnectionPool
from forkhunt.cluster.worker.agent import serve_worker
from forkhunt.cluster.worker.pool import ExecutorPool
from forkhunt.model.build import Build
from forkhunt.model.errors import UnavailableError
from forkhunt.model.work import Analysis, Confirmation, ExploreResult, Statistics

T = TypeVar("T")

# Only ends a test that hangs.
TIMEOUT_S = 60
STORAGE_NODES = ("storage-0", "storage-1", "storage-2")
COORDINATORS = ("coordinator-0", "coordinator-1", "coordinator-2")

fake_engine.accept_fake_scenarios()


def wait_until(get_value: Callable[[], T | None]) -> T:
    """Return the first true value of `get_value`."""
    deadline = time.monotonic() + TIMEOUT_S
    while True:
        with suppress(UnavailableError):
            if value := get_value():
                return value
        assert time.monotonic() < deadline, "the condition never held"
        time.sleep(0.02)


def create_spec(builds: dict[str, Build], **options: Any) -> api.CampaignSpec:
    references = {name: api.BuildReference(build.digest, build.runtime) for name, build in builds.items()}
    return api.CampaignSpec(api.BuildSet("fake", 1, references), **options)


def get_codes(verdict: api.Verdict) -> set[str]:
    return {reason.code for reason in verdict.reasons}


def is_background_check(task: tasks.Task) -> bool:
    """Test whether `task` is a rerun or the recheck of a report, for which no search waits."""
    return isinstance(task, tasks.RerunTask) or (isinstance(task, tasks.RecheckTask) and task.cause is None)


class NodeThread:
    def __init__(self, main: Coroutine[Any, Any, None]):
        self._runner = asyncio.Runner(loop_factory=asyncio.new_event_loop)
        self._loop = self._runner.get_loop()
        self._task = self._loop.create_task(main)
        self._is_resumed = threading.Event()
        self._thread = threading.Thread(target=self._run, daemon=True)
        self._thread.start()

    def _run(self) -> None:
        with self._runner:
            self._loop.run_until_complete(asyncio.wait([self._task]))

    def pause(self) -> None:
        is_paused = threading.Event()
        self._is_resumed.clear()
        self._loop.call_soon_threadsafe(lambda: (is_paused.set(), self._is_resumed.wait()))
        assert is_paused.wait(TIMEOUT_S)

    def resume(self) -> None:
        self._is_resumed.set()

    def stop(self) -> None:
        """Stop the node, and raise its exception if it has crashed."""
        with suppress(RuntimeError):
            self._loop.call_soon_threadsafe(self._task.cancel)
        self.resume()
        self._thread.join(TIMEOUT_S)
        if not self._task.cancelled():
            self._task.result()


class ThreadCluster:
    def __init__(self, directory: Path, host: str = "127.0.0.1"):
        # A full collection of the test process's objects would stall all nodes for longer than a read waits.
        gc.freeze()
        self.directory = directory
        # Whether coordinators save events, which tests that count records do not expect.
        self.has_events = False
        self.nodes: dict[str, NodeThread] = {}
        # A bound socket that does not listen reserves the port while its node is stopped.
        self._reservations = {name: socket.socket() for name in (*STORAGE_NODES, *COORDINATORS)}
        for reservation in self._reservations.values():
            reservation.bind((host, 0))
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
        self.addresses = {name: Endpoint(*item.getsockname()) for name, item in self._reservations.items()}
        addresses = list(self.addresses.values())
        self.config = initialize_cluster(directory, addresses[:3], addresses[3:])
        self.admin = ClusterClient(self.config, "admin")

    def start_nodes(self, *names: str) -> None:
        for name in names:
            program, index = name.split("-")
            listener = socket.create_server(self.addresses[name], reuse_port=True)
            directory = self.directory / name
            self.nodes[name] = NodeThread(
                serve_storage(self.config, int(index), directory, listener)
                if program == "storage"
                else serve_coordinator(
                    self.config, directory, listener, index=int(index) if self.has_events else None
                )
            )

    def start_worker(self, name: str, job_count: int = 1) -> None:
        pool = ExecutorPool(job_count, fake_engine.FACTORY)
        self.nodes[name] = NodeThread(serve_worker(self.config, self.directory / name, pool, name))

    def stop_nodes(self, *names: str) -> None:
        for name in names:
            self.nodes.pop(name).stop()

    def erase_disk(self, name: str) -> None:
        shutil.rmtree(self.directory / name)

    def close(self) -> None:
        self.stop_nodes(*reversed(self.nodes))
        for reservation in self._reservations.values():
            reservation.close()
        gc.unfreeze()

    def connect_client(self, coordinator: str, identity: str = "admin") -> ClusterClient:
        """Return a client of one coordinator only."""
        return ClusterClient(
            Cluster(self.directory, coordinators=[str(self.addresses[coordinator])]), identity
        )

    def send_request(
        self, node: str, identity: str, method: str, path: str, body: bytes | None = None
    ) -> bytes:
        server_name = node if node in STORAGE_NODES else "coordinator"
        tls = self.config.create_tls_context(identity)
        return ConnectionPool(tls, self.addresses[node], server_name).send_request(
            method, path, body, TIMEOUT_S
        )

    def read_payload(self, task: tasks.Task, position: tuple[int, int]) -> bytes:
        body = msgspec.json.encode({"build_set": task.build_set, "task": task.id, "position": position})
        reply = self.send_request("coordinator-1", "worker", "POST", "/v1/work/payloads", body)
        return msgspec.json.decode(reply, type=bytes)

    def inspect_storage(self, node: str) -> PullReply:
        body = msgspec.msgpack.encode(PullRequest((0, 0, 0), {}))
        return msgspec.msgpack.decode(
            self.send_request(node, "admin", "POST", "/v1/pull", body), type=PullReply
        )

    def wait_until_ready(self) -> None:
        for name in self.nodes:
            if name in STORAGE_NODES:
                wait_until(lambda name=name: self.inspect_storage(name).is_ready)
            elif name in COORDINATORS:
                wait_until(self.connect_client(name).get_health)

    def start_campaign(self, behavior: Behavior | None = None, **options: Any) -> str:
        builds = fake_engine.write_builds(self.directory / "inputs", behavior or Behavior())
        return self.admin.start_campaign(create_spec(builds, **options), builds).id

    def wait_until_settled(self, campaign: str) -> api.CampaignStatus:
        return wait_until(
            lambda: status if (status := self.admin.get_campaign(campaign)).is_settled else None
        )

    def list_finding_ids(self) -> list[str]:
        return [finding.id for finding in self.admin.list_findings()]


class ScriptedWorker:
    """A worker whose every request is a step of the test."""

    def __init__(self, cluster: ThreadCluster, name: str = "machine/1", coordinator: str = "coordinator-0"):
        self.coordinator = coordinator
        self.unreported_cpu_seconds = 0.0
        self._cluster = cluster
        self._name = name
        self._held: list[str] = []
        self._assignments: dict[str, tasks.Assignment] = {}
        self._attempt_count = 0

    def poll_tasks(self, free_count: int = 1) -> list[tasks.Task]:
        request = tasks.PollRequest(
            self._name,
            max(1, free_count),
            free_count,
            self._held,
            self.unreported_cpu_seconds,
            interval_s=tuning.MIN_POLL_INTERVAL_S,
        )
        reply = msgspec.json.decode(self._post("poll", request), type=tasks.PollReply)
        self._held += [assignment.task.id for assignment in reply.assignments]
        self._assignments |= {assignment.task.id: assignment for assignment in reply.assignments}
        return [assignment.task for assignment in reply.assignments]

    def take_task(self, task_type: type[T]) -> T:
        """Return the next task. A rerun, or the recheck of a report, passes unless it has `task_type`."""
        [task] = wait_until(self.poll_tasks)
        while is_background_check(task) and task_type is not type(task):
            self.complete_check(task)
            [task] = wait_until(self.poll_tasks)
        assert isinstance(task, task_type)
        return task

    def pass_reruns(self, campaign: str) -> None:
        while "rerun" in self._cluster.admin.get_campaign(campaign).task_counts:
            self.complete_check(self.take_task(tasks.RerunTask))

    def complete_check(self, task: tasks.Task, **fields: Any) -> None:
        """Complete a recheck or a rerun with an `ExploreResult` that has `fields`."""
        if isinstance(task, tasks.RerunTask):
            self.submit_outcome(task, tasks.Explored(ExploreResult(Statistics(), **fields)))
        else:
            create_result = fake_engine.create_recurrence if any(fields.values()) else fake_engine.create_fix
            self.submit_outcome(task, tasks.Rechecked(create_result(**fields)))

    def submit_outcome(
        self, task: tasks.Task, outcome: tasks.Outcome, work_seconds: float = 1.0, **fields: Any
    ) -> None:
        self._attempt_count += 1
        attempt = f"{self._name}-{self._attempt_count}"
        if assignment := self._assignments.get(task.id):
            fields = {"build_set": assignment.build_set, "signature": assignment.signature, **fields}
        self._post(
            "results",
            tasks.Submission(self._name, attempt, task, outcome, work_seconds=work_seconds, **fields),
        )
        self._held = [task_id for task_id in self._held if task_id != task.id]

    def complete_unit(self, task: tasks.ExploreTask | tasks.ScenarioTask, *bugs: str) -> None:
        candidates = tuple(fake_engine.create_reproduction(f"{task.id}{bug}".encode(), bug) for bug in bugs)
        statistics = fake_engine.create_statistics(getattr(task, "scenario_limit", None) or 10)
        self.submit_outcome(task, tasks.Explored(ExploreResult(statistics, candidates=candidates)))

    def complete_analysis(self, task: tasks.AnalyzeTask, bug: str) -> None:
        minimized = fake_engine.create_reproduction(b"minimized", bug, 2)
        self.submit_outcome(task, tasks.Analyzed(Analysis(fake_engine.create_cause(bug), minimized)))

    def complete_confirmation(self, task: tasks.ConfirmTask) -> None:
        confirmation = Confirmation(task.replay_count, task.replay_count)
        self.submit_outcome(task, tasks.Confirmed((confirmation,) * len(task.forms)))

    def save_finding(self, bug: str) -> str:
        """Run a campaign of one unit that finds `bug`, up to the saved finding. Return the campaign."""
        campaign = self._cluster.start_campaign(Behavior(bugs={bug: 1}), scenario_limit=4)
        while isinstance(task := self.take_task(tasks.BaseTask), tasks.RecheckTask):
            self.submit_outcome(task, tasks.Rechecked(fake_engine.create_fix()))
        self.complete_unit(task, bug)
        self.complete_analysis(self.take_task(tasks.AnalyzeTask), bug)
        for _ in range(2):
            self.complete_confirmation(self.take_task(tasks.ConfirmTask))
        return campaign

    def run_clean_campaign(self) -> str:
        campaign = self._cluster.start_campaign(scenario_limit=4)
        self.complete_unit(self.take_task(tasks.ExploreTask))
        self.poll_tasks(0)  # The scheduler closes a campaign while it serves a poll.
        return campaign

    def _post(self, name: str, body: object) -> bytes:
        path = f"/v1/work/{name}"
        return self._cluster.send_request(self.coordinator, "worker", "POST", path, msgspec.json.encode(body))
