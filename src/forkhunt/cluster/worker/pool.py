"""The executor processes of one agent."""

import asyncio
import logging
import os
import signal
import sys
from collections import defaultdict
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress
from typing import Final, NamedTuple

import msgspec

from forkhunt.cluster.host import disk, processes
from forkhunt.cluster.streams import Lengths, unite_lengths
from forkhunt.cluster.tasks import Failed, FeedSnapshot, Outcome, get_kind
from forkhunt.cluster.worker.jobs import (
    FRAME_HEADER,
    FeedUpdate,
    Job,
    Preparation,
    Progress,
    encode_frame,
    needs_fresh_process,
)
from forkhunt.cluster.worker.usage import Activity, UsageMeter
from forkhunt.model.build import Build

# Since the executor's last `Progress`. A task's own budget limits the number of its runs.
JOB_TIMEOUT_S: Final = 3600.0
# An executor keeps data for each build that it loaded, and a plug-in can leak. Above this, it is replaced.
MAX_EXECUTOR_MEMORY: Final = 1536 << 20
# A new executor takes seconds to load its builds, and large ones need that much memory from the start.
# A younger one is replaced only if it has gained half of the limit since its first job.
MIN_EXECUTOR_CPU_S: Final = 600.0
# An idle process for confirmations holds about 150 MiB, so one is kept for this many executors, and one more.
EXECUTORS_PER_TEMPLATE: Final = 4

# numpy's BLAS would start one thread per core in every executor.
_ENVIRONMENT: Final = {"OPENBLAS_NUM_THREADS": "1", "OMP_NUM_THREADS": "1"}
_decoder: Final = msgspec.msgpack.Decoder(Outcome | Progress)
_logger = logging.getLogger(__name__)


class FeedVersion(NamedTuple):
    """A snapshot, and items by stream that cover it."""

    snapshot: FeedSnapshot
    items: dict[int, list[bytes]]


async def _read_frame(stream: asyncio.StreamReader) -> Outcome | Progress:
    header = await stream.readexactly(FRAME_HEADER.size)
    frame: Outcome | Progress = _decoder.decode(await stream.readexactly(*FRAME_HEADER.unpack(header)))
    return frame


class _Executor:
    def __init__(self, process: asyncio.subprocess.Process):
        self.process = process
        self._reported_cpu_seconds = 0.0
        # The part of the last job's CPU time in which the process started, or loaded or compiled builds.
        self.setup_seconds = 0.0
        self._progress = Progress(is_compiling=True, cpu_seconds=0.0)
        self._first_job_memory: int | None = None
        # By field of `Job`: the feed that the process holds.
        self._feeds: dict[str, tuple[str, Lengths]] = {}

    def get_unreported_cpu_seconds(self) -> float:
        total = processes.get_cpu_seconds(self.process.pid) or 0.0
        return max(0.0, total - self._reported_cpu_seconds)

    def exceeds_memory_limit(self) -> bool:
        size = processes.get_private_memory(self.process.pid)
        self._first_job_memory = self._first_job_memory or size
        has_grown = size - self._first_job_memory > MAX_EXECUTOR_MEMORY // 2
        if size <= MAX_EXECUTOR_MEMORY or (self._reported_cpu_seconds < MIN_EXECUTOR_CPU_S and not has_grown):
            return False
        _logger.warning("replacing an executor that holds %d MiB", size >> 20)
        return True

    def create_update(self, field: str, version: FeedVersion | None) -> FeedUpdate | None:
        if version is None:
            return None
        snapshot = version.snapshot
        name, sent = self._feeds.get(field, ("", {}))
        sent = sent if name == snapshot.feed else {}
        self._feeds[field] = (snapshot.feed, unite_lengths([sent, snapshot.lengths]))
        items = {key: version.items[key][sent.get(key, 0) : end] for key, end in snapshot.lengths.items()}
        return FeedUpdate(snapshot, items)

    async def run_job(
        self, job: Job | Preparation, change_activity: Callable[[Activity], None]
    ) -> tuple[Outcome, float]:
        stdin, stdout = self.process.stdin, self.process.stdout
        if stdin is None or stdout is None:
            raise RuntimeError("the executor has no pipes")
        outcome: Outcome
        self.setup_seconds = 0.0
        try:
            async with asyncio.timeout(JOB_TIMEOUT_S) as timeout:
                stdin.write(encode_frame(job))
                while isinstance(frame := await _read_frame(stdout), Progress):
                    timeout.reschedule(asyncio.get_running_loop().time() + JOB_TIMEOUT_S)
                    if self._progress.is_compiling:
                        self.setup_seconds += frame.cpu_seconds - self._progress.cpu_seconds
                    self._progress = frame
                    if isinstance(job, Preparation) or frame.is_compiling:
                        change_activity(("waiting", "compilation"))
                    else:
                        change_activity(("computing", get_kind(job.task)))
                outcome = frame
        except TimeoutError:
            outcome = Failed(f"the executor gave no result in {JOB_TIMEOUT_S:g} s")
        except msgspec.DecodeError as error:
            outcome = Failed(f"the engine gave an invalid result: {error}")
        # uvloop raises RuntimeError for a write to a closed pipe.
        except (asyncio.IncompleteReadError, ConnectionError, RuntimeError):
            outcome = Failed(f"the executor exited with status {await self.stop_process()}")
        cpu_seconds = self.get_unreported_cpu_seconds()
        self._reported_cpu_seconds += cpu_seconds
        return outcome, cpu_seconds

    async def stop_process(self) -> int:
        if self.process.returncode is None:
            # The group includes the processes of native clients.
            with suppress(ProcessLookupError):
                os.killpg(self.process.pid, signal.SIGKILL)
        return await self.process.wait()


class ExecutorPool:
    """Runs up to `size` jobs at a time on the engine factory at the import path `engine`."""

    def __init__(self, size: int, engine: str):
        self.size = size
        self.usage = UsageMeter(size)
        self._engine = engine
        self._slots = asyncio.Semaphore(size)
        self._idle: list[_Executor] = []
        # These have run jobs only in forks, which saves each confirmation the imports.
        self._idle_templates: list[_Executor] = []
        self._busy: set[_Executor] = set()
        # By task id.
        self._setup_seconds: defaultdict[str, float] = defaultdict(float)

    @asynccontextmanager
    async def run_executors(self) -> AsyncIterator[None]:
        """Start the processes ahead of the first jobs, and stop them after the block."""
        try:
            for _ in range(self.size):
                self._idle.append(await self._start_executor())
            yield
        finally:
            executors = *self._idle, *self._idle_templates, *self._busy
            await asyncio.gather(*(executor.stop_process() for executor in executors))

    def get_unreported_cpu_seconds(self) -> float:
        """Return the CPU time that the jobs in progress have used."""
        return sum(executor.get_unreported_cpu_seconds() for executor in self._busy)

    def take_setup_seconds(self, task_id: str) -> float:
        """Return and forget the `Submission.setup_seconds` of the jobs of a task."""
        return self._setup_seconds.pop(task_id, 0.0)

    async def prepare_builds(self, protocol: str, builds: dict[str, Build]) -> None:
        """Have one executor compile `builds`. The others then find the result in the machine's cache."""
        await self._run_on_executor(Preparation(protocol, builds), None, None)

    async def run_job(
        self, job: Job, corpus: FeedVersion | None, known: FeedVersion | None
    ) -> tuple[Outcome, float]:
        """Return the outcome of `job` and the CPU seconds that it took."""
        return await self._run_on_executor(job, corpus, known)

    async def _run_on_executor(
        self, job: Job | Preparation, corpus: FeedVersion | None, known: FeedVersion | None
    ) -> tuple[Outcome, float]:
        idle = self._idle_templates if needs_fresh_process(job) else self._idle
        async with self._slots:
            idle[:] = [executor for executor in idle if executor.process.returncode is None]
            with self.usage.track_activity(("waiting", "executor_start")) as change_activity:
                executor = idle.pop() if idle else await self._start_executor()
                self._busy.add(executor)
                if isinstance(job, Job):
                    job.corpus = executor.create_update("corpus", corpus)
                    job.known = executor.create_update("known", known)
                outcome, cpu_seconds = await executor.run_job(job, change_activity)
            if isinstance(job, Job):
                self._setup_seconds[job.task.id] += executor.setup_seconds
            if isinstance(outcome, Failed) and outcome.full_directory:
                disk.log_full_disk(outcome.full_directory)
            # An exception can leave the engine in any state.
            is_spare = idle is self._idle_templates and len(idle) > self.size // EXECUTORS_PER_TEMPLATE
            if is_spare or isinstance(outcome, Failed) or executor.exceeds_memory_limit():
                await executor.stop_process()
            else:
                idle.append(executor)
            self._busy.remove(executor)
            return outcome, cpu_seconds

    async def _start_executor(self) -> _Executor:
        process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-P", "-m", "forkhunt.cluster.worker.executor", self._engine, str(os.getpid())),
            stdin=asyncio.subprocess.PIPE,
            stdout=asyncio.subprocess.PIPE,
            env={**os.environ, **_ENVIRONMENT},
            start_new_session=True,
        )
        return _Executor(process)
