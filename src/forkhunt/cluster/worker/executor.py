"""The executor process: the only part of a cluster that loads an engine.

Usage: python -m forkhunt.cluster.worker.executor MODULE:FACTORY PARENT_ID
"""

import ctypes
import gc
import hashlib
import os
import socket
import sys
import time
import traceback
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from functools import lru_cache, partial
from pathlib import Path
from pkgutil import resolve_name
from typing import BinaryIO, Final, Generic, TypeVar

import msgspec

from forkhunt.cluster import tasks
from forkhunt.cluster.batches import select_scenarios
from forkhunt.cluster.check_api import is_check_id
from forkhunt.cluster.host.processes import exit_with_parent
from forkhunt.cluster.worker.jobs import (
    FRAME_HEADER,
    FeedUpdate,
    Job,
    Preparation,
    Progress,
    encode_frame,
    find_full_disk,
    needs_fresh_process,
)
from forkhunt.files.atomic_file import write_atomically
from forkhunt.files.cache import get_cache_directory
from forkhunt.files.compilation_listener import compilation_listener, mark_compilation, progress_listener
from forkhunt.files.host import HostError
from forkhunt.files.migrations import decode_stored
from forkhunt.model.build import Build
from forkhunt.model.errors import InputError
from forkhunt.model.finding import Cause, Report, Reproduction
from forkhunt.model.fixes import FixTarget
from forkhunt.model.scenario_codec import format_scenario
from forkhunt.model.work import (
    COVERAGE_SHARE,
    AuditSample,
    CorpusEntry,
    Engine,
    ExploreRequest,
    Observations,
    RerunRequest,
    VerifyRequest,
)
from forkhunt.runtimes.interface import StepError

T = TypeVar("T")

CACHED_ENGINE_COUNT: Final = 2
# In CPU seconds. A full collection takes about 0.1.
FULL_COLLECTION_INTERVAL_S: Final = 30.0


class _FeedCopy(Generic[T]):
    """The decoded items of one feed, so that each is sent and decoded once."""

    def __init__(self, item_type: type[T]):
        self._decoder = msgspec.msgpack.Decoder(item_type)
        self._name = ""
        self._items: dict[int, list[T]] = {}

    def apply_update(self, update: FeedUpdate | None) -> tuple[T, ...]:
        """Return the items of the snapshot, in an order that depends on nothing else."""
        if update is None:
            return ()
        if update.snapshot.feed != self._name:
            self._name, self._items = update.snapshot.feed, {}
        for stream, items in update.items.items():
            self._items.setdefault(stream, []).extend(map(self._decoder.decode, items))
        lengths = sorted(update.snapshot.lengths.items())
        return tuple(item for stream, length in lengths for item in self._items[stream][:length])


class JobRunner:
    """Runs jobs on the engines of the factory at the import path `factory_path`."""

    def __init__(self, factory_path: str):
        self._factory_path = factory_path
        self._corpus = _FeedCopy(CorpusEntry)
        self._known = _FeedCopy(tasks.KnownCause)
        self._get_engine = lru_cache(CACHED_ENGINE_COUNT)(self._create_engine)

    def run_job(self, job: Job) -> tasks.Outcome:
        """Return the outcome of `job`. An exception in the engine is an outcome too."""
        corpus = self._corpus.apply_update(job.corpus)
        known = self._known.apply_update(job.known)
        builds = tuple(sorted(job.builds.items()))
        engine = None
        try:
            engine = self._get_engine(job.protocol, builds)
            engine.set_base(job.base_builds)
            outcome = _call_engine(engine, job, corpus, known)
            return msgspec.structs.replace(outcome, observations=engine.take_observations())
        except Exception as error:
            if failure := find_full_disk(error, get_cache_directory):
                return failure
            observations = engine.take_observations() if engine else Observations()
            if isinstance(error, InputError):
                return tasks.Failed(
                    _describe_input_error(error), is_build_error=engine is None, observations=observations
                )
            traceback.print_exc()
            if isinstance(error, HostError):
                return tasks.Failed(str(error), observations=observations, is_host_error=True)
            return tasks.Failed(f"{type(error).__name__}: {error}", observations=observations)

    def prepare_builds(self, preparation: Preparation) -> tasks.Outcome:
        """Fill the caches. An error recurs in the first task, which reports it."""
        with suppress(Exception):
            self._get_engine(preparation.protocol, tuple(sorted(preparation.builds.items()))).prepare_builds()
        return tasks.Audited(None)

    def _create_engine(self, protocol: str, builds: tuple[tuple[str, Build], ...]) -> Engine:
        factory: Callable[[str, Mapping[str, Build]], Engine] = resolve_name(self._factory_path)
        with mark_compilation():
            return factory(protocol, dict(builds))


def _describe_input_error(error: InputError) -> str:
    """Return the message of `error`. If it ended a run, save that scenario, which no bundle has."""
    if not isinstance(error, StepError) or error.scenario is None:
        return str(error)
    content = format_scenario(error.scenario).encode()
    try:
        path = get_cache_directory("scenarios") / f"{hashlib.sha256(content).hexdigest()[:16]}.toml"
        write_atomically(path, content)
    except (OSError, HostError):
        return str(error)
    # A stored message loses its end, which has the log.
    summary, separator, log = str(error).partition("\n")
    return f"{summary}; the scenario is {path} on {socket.gethostname()}{separator}{log}"


def derive_seed(*parts: object) -> int:
    """Return a 63-bit seed that depends only on `parts`."""
    return int.from_bytes(hashlib.sha256(msgspec.json.encode(parts)).digest()[:8]) >> 1


def _get_causes(items: tuple[tasks.KnownCause, ...]) -> tuple[Cause, ...]:
    retracted = {item.occurrence for item in items if item.cause is None}
    return tuple(
        dict.fromkeys(item.cause for item in items if item.cause and item.occurrence not in retracted)
    )


def _create_fix_target(task: tasks.RecheckTask, payloads: list[bytes]) -> FixTarget:
    if task.cause is None:
        return FixTarget(report=decode_stored(payloads[0], Report), culprit=task.culprit)
    decoded = zip(task.reproductions, (decode_stored(data, Reproduction) for data in payloads), strict=True)
    # The smallest come first, so that a reproduction is likely to be small.
    ordered = sorted(decoded, key=lambda pair: pair[1].atom_count)
    return FixTarget(
        task.cause,
        minimized=tuple(item for position, item in ordered if position in task.forms),
        originals=tuple(item for position, item in ordered if position not in task.forms),
        culprit=task.culprit,
    )


def _call_engine(
    engine: Engine, job: Job, corpus: tuple[CorpusEntry, ...], known_items: tuple[tasks.KnownCause, ...]
) -> tasks.Outcome:
    known = _get_causes(known_items)
    known_reports = tuple(dict.fromkeys(item.report for item in known_items if item.report))

    def decode_payloads(payload_type: type[T]) -> list[T]:
        return [decode_stored(data, payload_type) for data in job.payloads]

    match task := job.task:
        case tasks.ExploreTask():
            request = ExploreRequest(
                seed=derive_seed(task.seed, task.first_part + job.part),
                event_budget=task.event_budget,
                scenario_limit=task.scenario_limit,
                options=task.options,
                corpus=corpus,
                coverage_share=0.0 if is_check_id(task.campaign) else COVERAGE_SHARE,
                campaign=task.campaign,
                is_check=is_check_id(task.campaign),
                is_first=task.first_part + job.part == 0,
                hashes_functions=task.first_part + job.part == 0 and not is_check_id(task.campaign),
                earlier_work=(task.first_part + job.part) * task.event_budget,
                remaining_work=task.remaining_work,
                known=known,
                known_reports=known_reports,
                regressions=tuple(dict.fromkeys(item.regression for item in known_items if item.regression)),
            )
            result = engine.explore(request)
            return tasks.Explored(result, stage_cpu_seconds=engine.stage_cpu_seconds)
        case tasks.ScenarioTask():
            return tasks.Explored(engine.run_scenarios(decode_payloads(list[bytes])[0], known))
        case tasks.AnalyzeTask():
            candidate = decode_payloads(Reproduction)[0]
            return tasks.Analyzed(
                engine.analyze(candidate, known, known_reports, is_from_search=task.is_from_search)
            )
        case tasks.ConfirmTask():
            forms = decode_payloads(Reproduction)
            return tasks.Confirmed(tuple(engine.confirm(form, task.replay_count) for form in forms))
        case tasks.RecheckTask():
            target = _create_fix_target(task, job.payloads)
            verify = VerifyRequest(
                target,
                derive_seed(task.id),
                task.event_budget,
                task.accepted_keys,
                known,
                known_reports,
                task.earlier_changes,
            )
            return tasks.Rechecked(engine.verify(verify, dict(sorted(job.old_builds.items()))))
        case tasks.RerunTask():
            rerun = RerunRequest(
                scenarios=tuple(select_scenarios(task, job.payloads)[job.part :: task.part_count]),
                digests=job.old_digests,
                is_submitted=task.batch_kind == "submitted",
                has_shadows=task.batch_kind not in tasks.HIT_KINDS,
                known=known,
                known_reports=known_reports,
                old_builds=job.old_builds,
            )
            return tasks.Explored(engine.rerun(rerun))
        case tasks.MinimizeTask():
            return tasks.Minimized(engine.minimize_report(decode_payloads(Report)[0], known, known_reports))
        case tasks.AuditTask():
            return tasks.Audited(engine.audit(decode_payloads(AuditSample)[0]))


def configure_collector() -> None:
    """Tune the garbage collector of a process that has imported its engine."""
    gc.freeze()  # Full collections then skip the imported libraries.
    gc.set_threshold(50_000)  # A long scenario allocates that many objects, and none is in a cycle.


class MemoryReleaser:
    """Frees what jobs leave behind. A cycle of a few objects can hold a simulator and all its instances."""

    def __init__(self) -> None:
        self._libc = ctypes.CDLL(None)
        self._collected_at = time.process_time()

    def release_memory(self) -> None:
        """Collect cycles by time. By its counts of objects, Python would wait for many minutes."""
        if time.process_time() - self._collected_at < FULL_COLLECTION_INTERVAL_S:
            gc.collect(1)
        else:
            gc.collect()
            self._collected_at = time.process_time()
        # glibc keeps freed pages inside its heaps: 200 MiB after compiling the builds, and then each peak.
        self._libc.malloc_trim(0)


class _ProgressReporter:
    """Tells the agent that the running job makes progress, and whether it compiles."""

    def __init__(self, replies: BinaryIO):
        self._replies = replies
        self._depth = 0

    def send_progress(self) -> None:
        self._replies.write(encode_frame(Progress(is_compiling=self._depth > 0)))
        self._replies.flush()

    @contextmanager
    def report_compilation(self) -> Iterator[None]:
        self._depth += 1
        self.send_progress()
        try:
            yield
        finally:
            self._depth -= 1
            self.send_progress()


def _answer_job(runner: JobRunner, job: Job | Preparation) -> bytes:
    outcome = runner.run_job(job) if isinstance(job, Job) else runner.prepare_builds(job)
    try:
        return encode_frame(outcome)
    except (TypeError, OverflowError, UnicodeError) as error:
        return encode_frame(tasks.Failed(f"the engine's result cannot be encoded: {error!a}"))


def _run_in_fork(create_frame: Callable[[], bytes]) -> bytes:
    """Return `create_frame()` of a child, so that this process stays as it was after its imports.

    The child is reaped first, because only then does its CPU time count.
    """
    parent_id, (read_end, write_end) = os.getpid(), os.pipe()
    if (child_id := os.fork()) == 0:
        try:
            exit_with_parent(parent_id)
            with os.fdopen(write_end, "wb") as pipe:
                pipe.write(create_frame())
        finally:
            os._exit(sys.exc_info()[1] is not None)
    os.close(write_end)
    with os.fdopen(read_end, "rb") as pipe:
        frame = pipe.read()
    if status := os.waitstatus_to_exitcode(os.waitpid(child_id, 0)[1]):
        return encode_frame(tasks.Failed(f"the executor exited with status {status}"))
    return frame


def serve_jobs(factory_path: str) -> None:
    """Answer the jobs on stdin until it is closed."""
    # Anything that the engine prints must stay out of the replies.
    replies = os.fdopen(os.dup(sys.stdout.fileno()), "wb")
    os.dup2(sys.stderr.fileno(), sys.stdout.fileno())
    # The slow import overlaps the wait for the first job, which reports an error in it.
    with suppress(Exception):
        resolve_name(factory_path)
    configure_collector()
    runner, releaser, reporter = JobRunner(factory_path), MemoryReleaser(), _ProgressReporter(replies)
    compilation_listener.set(reporter.report_compilation)
    progress_listener.set(reporter.send_progress)
    decoder = msgspec.msgpack.Decoder(Job | Preparation, dec_hook=lambda _, path: Path(path))
    while header := sys.stdin.buffer.read(FRAME_HEADER.size):
        job = decoder.decode(sys.stdin.buffer.read(*FRAME_HEADER.unpack(header)))
        reporter.send_progress()
        if needs_fresh_process(job):
            frame = _run_in_fork(partial(_answer_job, runner, job))
        else:
            frame = _answer_job(runner, job)
        replies.write(frame)
        replies.flush()
        releaser.release_memory()


if __name__ == "__main__":
    exit_with_parent(int(sys.argv[2]))
    serve_jobs(sys.argv[1])
