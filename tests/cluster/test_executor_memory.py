"""An executor's memory, and its time without progress, stay bounded."""

import asyncio
import gc
import io
import os
import weakref
from types import SimpleNamespace

import fake_engine
import msgspec
import pytest

from forkhunt.cluster import tasks
from forkhunt.cluster.worker import executor, pool
from forkhunt.cluster.worker.jobs import Job, Progress
from forkhunt.model.work import AuditSample


class Cycle:
    def __init__(self):
        self.origin = self


@pytest.mark.parametrize("is_old", [False, True])
def test_cycles_of_a_job_are_freed(monkeypatch, is_old):
    reference = weakref.ref(cycle := Cycle())
    if is_old:
        gc.collect()
        monkeypatch.setattr(executor, "FULL_COLLECTION_INTERVAL_S", 0)
    del cycle
    executor.MemoryReleaser().release_memory()
    assert reference() is None


@pytest.mark.parametrize(
    ("limits", "is_replaced"),
    [
        (["MAX_EXECUTOR_MEMORY"], False),
        (["MIN_EXECUTOR_CPU_S"], False),
        (["MAX_EXECUTOR_MEMORY", "MIN_EXECUTOR_CPU_S"], True),
    ],
)
def test_executor_is_replaced_once_it_is_both_large_and_old(tmp_path, monkeypatch, limits, is_replaced):
    for name in limits:
        monkeypatch.setattr(pool, name, 0)
    task = tasks.AuditTask(id="audit", build_set="builds", sample=(0, 0))
    payload = msgspec.msgpack.encode(AuditSample(b"", "", b""))
    job = Job(task, "fake", fake_engine.write_builds(tmp_path, fake_engine.Behavior()), [payload])

    async def run_job():
        executors = pool.ExecutorPool(1, fake_engine.FACTORY)
        async with executors.run_executors():
            process = executors._idle[0].process
            outcome, _ = await executors.run_job(job, None, None)
            return outcome, process.returncode is not None

    assert asyncio.run(run_job()) == (tasks.Audited(None), is_replaced)


@pytest.mark.parametrize(("progress_count", "expected_type"), [(1, tasks.Audited), (0, tasks.Failed)])
def test_the_timeout_of_a_job_restarts_at_each_progress(monkeypatch, progress_count, expected_type):
    """The job takes 1.5 timeouts on the event loop's clock, which the test advances."""
    task = tasks.AuditTask(id="audit", build_set="builds", sample=(0, 0))
    frames = [*[Progress(is_compiling=False)] * progress_count, tasks.Audited(None)]

    async def run_job():
        loop = asyncio.get_running_loop()

        async def read_frame(_stream):
            time_s = loop.time() + 1.5 * pool.JOB_TIMEOUT_S / (progress_count + 1)
            monkeypatch.setattr(loop, "time", lambda: time_s)
            for _ in range(3):
                await asyncio.sleep(0)
            return frames.pop(0)

        monkeypatch.setattr(pool, "_read_frame", read_frame)
        process = SimpleNamespace(stdin=io.BytesIO(), stdout=io.BytesIO(), pid=os.getpid())
        return await pool._Executor(process).run_job(Job(task, "fake", {}, []), lambda activity: None)

    assert isinstance(asyncio.run(run_job())[0], expected_type)


def test_confirmations_share_the_imports_of_one_process_and_no_other_state(tmp_path):
    """The fake engine refuses a confirmation after any other work, and a third one in a process."""
    builds = fake_engine.write_builds(tmp_path, fake_engine.Behavior(bugs={"bug": 1}))
    payload = msgspec.msgpack.encode(fake_engine.create_reproduction(b"form", "bug"))
    task = tasks.ConfirmTask(id="", build_set="", occurrence="", finding="", forms=((0, 0),), replay_count=1)

    async def run_jobs():
        executors = pool.ExecutorPool(1, fake_engine.FACTORY)
        async with executors.run_executors():
            await executors.prepare_builds("fake", builds)
            for payloads in [payload] * 2, [payload] * 2, [payload] * 3:
                outcome, _ = await executors.run_job(Job(task, "fake", builds, payloads), None, None)
                yield type(outcome), [item.process.pid for item in executors._idle_templates]

    async def list_results():
        return [result async for result in run_jobs()]

    first, second, third = asyncio.run(list_results())
    assert first == second == (tasks.Confirmed, [first[1][0]])
    assert third == (tasks.Failed, [])
