"""One run on this machine: start a cluster and the load, inject faults, and read everything back."""

from collections.abc import Collection, Iterable
from contextlib import ExitStack, closing, suppress
from pathlib import Path

from history.events import Recorder, UnfinishedCycle, load_history
from history.faults import FaultInjector
from history.load import CYCLES, Load, LoadOptions
from history.local_cluster import LocalCluster
from history.nodes import wait_until, wait_until_healthy
from history.recording_client import RecordingClient
from history.releases import Releases
from history.replays import export_bundles
from history.reruns import rerun_scenarios


def run_locally(
    directory: Path,
    releases: Releases,
    fault_kinds: Iterable[str],
    options: LoadOptions,
    worker_count: int,
    max_fault_duration_s: float,
    variant: str = "",
    awaited_cycles: Collection[str] = CYCLES,
    load_type: type[Load] = Load,
) -> None:
    """Write the history to `directory`/history, and the findings of real builds to `directory`/bundles."""
    with ExitStack() as stack:
        recorder = stack.enter_context(closing(Recorder(directory / "history" / "requests.jsonl.gz")))
        cluster = stack.enter_context(
            closing(LocalCluster(directory, worker_count, variant, load_type.SEGMENT_SIZE))
        )
        cluster.start_nodes(cluster.nodes)
        wait_until_healthy(cluster.config)
        load = load_type(RecordingClient(cluster.config.directory, recorder), recorder, releases, options)
        injector = FaultInjector(cluster, load, recorder, options.seed, max_fault_duration_s)
        load.start()
        try:
            for kind in fault_kinds:
                injector.inject_fault(kind)
            # The audit and the checks still run after a timeout, which is a coverage gap.
            with suppress(TimeoutError):
                wait_until(
                    lambda: not load.get_unfinished_cycles(awaited_cycles), "the load's cycles have run"
                )
            for name in load.get_unfinished_cycles(awaited_cycles):
                recorder.record_event(UnfinishedCycle(name))
        finally:
            load.stop()
        cluster.delete_caches()
        wait_until_healthy(cluster.config)
        findings = load.audit_cluster()
        if not releases.correct.is_fake:
            export_bundles(cluster.config, findings, directory / "bundles")
    with closing(Recorder(directory / "history" / "reruns.jsonl")) as recorder:
        job_count = 1 if releases.correct.is_fake else worker_count
        rerun_scenarios(load_history(directory / "history"), releases, recorder, job_count)
