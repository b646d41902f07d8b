"""Memory stays bounded, and transfers leave room for heartbeats."""

import asyncio
import hashlib
import threading
import tracemalloc

import fake_engine
import msgspec
import pytest
from cluster_harness import create_spec, wait_until

from forkhunt.cluster import tasks
from forkhunt.cluster.coordinator.scheduling.results import ResultRecorder
from forkhunt.cluster.coordinator.scheduling.scheduler import Scheduler
from forkhunt.cluster.transport.pool import ConnectionPool
from forkhunt.cluster.worker import link, pool
from forkhunt.cluster.worker.jobs import Job
from forkhunt.model.build import Build
from forkhunt.model.work import Analysis, AuditSample, ExploreResult, Statistics

pytestmark = pytest.mark.slow


@pytest.fixture
def polls(monkeypatch):
    """Return the scheduler and the request of each poll so far."""
    served, serve_poll = [], Scheduler.serve_poll

    def record_poll(self, poll):
        served.append((self, poll))
        return serve_poll(self, poll)

    monkeypatch.setattr(Scheduler, "serve_poll", record_poll)
    return served


def test_young_executor_is_replaced_once_it_has_grown_beyond_the_limit(tmp_path, monkeypatch):
    sizes = [400 << 20, 1500 << 20, 1600 << 20]
    monkeypatch.setattr(pool.processes, "get_private_memory", lambda _: sizes.pop(0))
    task = tasks.AuditTask(id="audit", build_set="builds", sample=(0, 0))
    payload = msgspec.msgpack.encode(AuditSample(b"", "", b""))
    job = Job(task, "fake", fake_engine.write_builds(tmp_path, fake_engine.Behavior()), [payload])

    async def run_jobs():
        executors = pool.ExecutorPool(1, fake_engine.FACTORY)
        async with executors.run_executors():
            process = executors._idle[0].process
            while sizes:
                await executors.run_job(job, None, None)
                assert (process.returncode is None) == bool(sizes)

    asyncio.run(run_jobs())


def test_coordinator_keeps_nothing_of_a_completed_audit(cluster, worker, polls):
    cluster.start_campaign()
    result = ExploreResult(Statistics(), audit_samples=(AuditSample(b"scenario", "", b""),))
    worker.submit_outcome(worker.take_task(tasks.ExploreTask), tasks.Explored(result))
    worker.submit_outcome(audit := worker.take_task(tasks.AuditTask), tasks.Audited(None))
    assert audit.id.encode() not in msgspec.msgpack.encode(polls[0][0]._state)


@pytest.mark.xfail(strict=True, reason="its id makes a late copy of its record harmless, so the state grows")
def test_coordinator_keeps_nothing_of_a_completed_analysis(cluster, worker, polls):
    cluster.start_campaign()
    worker.complete_unit(worker.take_task(tasks.ExploreTask), "bug")
    analysis = worker.take_task(tasks.AnalyzeTask)
    worker.submit_outcome(analysis, tasks.Analyzed(Analysis(fake_engine.create_cause("bug"))))
    assert analysis.id.encode() not in msgspec.msgpack.encode(polls[0][0]._state)


def test_upload_does_not_hold_a_build_in_memory(stopped_cluster, tmp_path, monkeypatch):
    size, digest = 32 << 20, hashlib.sha256()
    (path := tmp_path / "build").write_bytes(bytes(size))
    builds = {"alpha": Build(hashlib.sha256(bytes(size)).hexdigest(), "wasm", path)}

    def receive_request(self, method, path, body, timeout_s, tokens):
        if method == "GET":
            return b'{"is_saved": false}'
        for chunk in [body] if isinstance(body, bytes) else body:
            digest.update(chunk)
        raise EOFError

    monkeypatch.setattr(ConnectionPool, "send_request", receive_request)
    tracemalloc.start()
    try:
        with pytest.raises(EOFError):
            stopped_cluster.admin.start_campaign(create_spec(builds), builds)
        assert tracemalloc.get_traced_memory()[1] < size // 2
    finally:
        tracemalloc.stop()
    assert digest.hexdigest() == builds["alpha"].digest


def test_slow_results_do_not_hold_back_the_heartbeat(cluster, polls, monkeypatch):
    waiting, is_released = [], threading.Event()

    async def hold_submission(self, submission, *_):
        waiting.append(submission.task.id)
        await asyncio.to_thread(is_released.wait)

    monkeypatch.setattr(ResultRecorder, "record_submission", hold_submission)
    monkeypatch.setattr(link, "TRANSFER_TIMEOUT_S", 3600.0)
    monkeypatch.setattr("forkhunt.cluster.transport.peers.MAX_SILENCE_S", 1800.0)
    cluster.stop_nodes("coordinator-1", "coordinator-2")
    cluster.start_campaign()
    cluster.start_worker("worker-0", 2)
    try:
        wait_until(lambda: len(waiting) == 2)
        polls.clear()
        wait_until(lambda: polls)
    finally:
        is_released.set()
