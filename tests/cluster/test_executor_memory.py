"""An executor's memory stays bounded."""

import asyncio
import gc
import weakref

import fake_engine
import msgspec
import pytest

from forkhunt.cluster import tasks
from forkhunt.cluster.worker import executor, pool
from forkhunt.cluster.worker.jobs import Job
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
