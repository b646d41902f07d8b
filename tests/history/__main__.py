"""The long form. Run `PYTHONPATH=tests python -m history --help` in the repository root."""

import json
import random
import signal
import threading
from collections import Counter
from contextlib import closing
from pathlib import Path
from typing import Annotated

import typer

from forkhunt.cluster.admin.client import ClusterClient
from forkhunt.cluster.config import Cluster
from forkhunt.cluster.host.processes import raise_open_file_limit
from history import faults, figures, machine_faults
from history.checker import Violation, check_history
from history.events import Recorder, get_time, load_history
from history.load import Load, LoadOptions
from history.local_run import run_locally
from history.nodes import Node, wait_until_healthy
from history.recording_client import RecordingClient
from history.releases import load_releases, write_fake_releases, write_real_releases
from history.replays import export_bundles, replay_bundles
from history.reruns import rerun_scenarios
from history.retention_checker import check_retention, count_retention_events, find_retention_gaps
from history.retention_load import RETENTION_CYCLES, RetentionLoad

MAX_PRINTED_VIOLATIONS = 20

app = typer.Typer(add_completion=False, pretty_exceptions_enable=False)


@app.command("build")
def build_releases(directory: Path, count: int = 2, fake: bool = False) -> None:
    """Write COUNT buggy releases, and the others that the load needs. With --fake, for the fake engine."""
    (write_fake_releases if fake else write_real_releases)(directory, count)


@app.command("local")
def run_long_form(
    releases: Path, directory: Path, seed: int = 1, fault_count: int = 200, worker_count: int = 3
) -> None:
    """Run and check a cluster on this machine, in the new DIRECTORY."""
    kinds = random.Random(seed).choices(list(faults.WEIGHTS), list(faults.WEIGHTS.values()), k=fault_count)
    directory.mkdir(parents=True)
    run_locally(directory, load_releases(releases), kinds, LoadOptions(seed), worker_count, 2.5)
    with closing(Recorder(directory / "history" / "replays.jsonl")) as recorder:
        replay_bundles(directory / "bundles", recorder, worker_count)
    check_directories([directory / "history"])


@app.command("retention")
def run_retention_form(directory: Path, seed: int = 1, fault_count: int = 200, worker_count: int = 3) -> None:
    """Like `local`, with the fake engine, small segments, closures, retirement, pruning and checks."""
    weights = faults.RETENTION_WEIGHTS
    kinds = random.Random(seed).choices(list(weights), list(weights.values()), k=fault_count)
    directory.mkdir(parents=True)
    write_fake_releases(directory / "releases", 2)
    releases, options = load_releases(directory / "releases"), LoadOptions(seed, scenario_limit=200)
    run_locally(directory, releases, kinds, options, worker_count, 2.5, "", RETENTION_CYCLES, RetentionLoad)
    events = load_history(directory / "history")
    result = figures.compute_figures(events) | count_retention_events(events)
    # The fake engine has no bundles to replay.
    missed_targets = figures.find_missed_targets(result | {"unreplayed_form_count": 0})
    _print_result(
        result, check_history(events) + check_retention(events), find_retention_gaps(events), missed_targets
    )


@app.command("check")
def check_directories(directories: list[Path], clock_error_s: float = 0.0) -> None:
    """Print the figures of a history. Exits with 1 on a violation, a coverage gap or a missed target."""
    events = load_history(*directories)
    violations = check_history(events, clock_error_s)
    result = figures.compute_figures(events)
    _print_result(result, violations, figures.find_coverage_gaps(result), figures.find_missed_targets(result))


def _print_result(
    result: dict, violations: list[Violation], gaps: list[str], missed_targets: list[str]
) -> None:
    problems = {
        "violation_counts": Counter(violation.kind for violation in violations),
        "violations": violations[:MAX_PRINTED_VIOLATIONS],
        "coverage_gaps": gaps,
        "missed_targets": missed_targets,
    }
    print(json.dumps(result | problems, indent=1))
    raise typer.Exit(int(any(problems.values())))


@app.command("load")
def run_load(
    cluster: Path, releases: Path, output: Path, seed: int = 1, release_interval_s: float = 60
) -> None:
    """Send load to a cluster of several machines until SIGTERM, then read everything back."""
    # `sigwait` needs a blocked SIGTERM, which multiprocessing unblocks when it starts its resource tracker.
    is_terminated = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: is_terminated.set())
    wait_until_healthy(Cluster(cluster))
    options = LoadOptions(seed, release_interval_s=release_interval_s)
    with closing(Recorder(output / "requests.jsonl.gz")) as recorder:
        load = Load(RecordingClient(cluster, recorder), recorder, load_releases(releases), options)
        load.start()
        is_terminated.wait()
        load.stop()
        load.audit_cluster()


@app.command("node")
def control_node(
    name: Annotated[str, typer.Argument(help="storage-N, coordinator-N or worker-N")],
    cluster: Path,
    data: Path,
    output: Path,
    action: Annotated[str, typer.Argument(help=f"start, replace, {', '.join(machine_faults.KINDS)}")],
    duration_s: float = 1.5,
) -> None:
    """Start this machine's node, start it on a replaced disk, or inject a fault into it."""
    config = Cluster(cluster)
    program, index = name.split("-")
    addresses = {"storage": config.storage, "coordinator": config.coordinators}.get(program)
    arguments = ["--listen", f"0.0.0.0:{addresses[int(index)].port}"] if addresses else []
    node = Node(name, cluster, data, output, arguments)
    with closing(Recorder(output / f"faults-{name}.jsonl")) as recorder:
        if action in ("start", "replace"):
            machine_faults.start_node(config, node, recorder, get_time() if action == "replace" else None)
        elif action in machine_faults.KINDS:
            machine_faults.inject_fault(config, node, recorder, action, duration_s)
        else:
            raise typer.BadParameter(f"unknown action {action!r}")


@app.command("replay")
def replay_findings(cluster: Path, data: Path, output: Path, job_count: int = 2) -> None:
    """Export every saved finding to DATA, and replay it on this machine."""
    config = Cluster(cluster)
    export_bundles(config, [item.id for item in ClusterClient(config, "admin").list_findings()], data)
    with closing(Recorder(output / "replays.jsonl")) as recorder:
        replay_bundles(data, recorder, job_count)


@app.command("rerun")
def rerun_known_scenarios(releases: Path, output: Path, directories: list[Path], job_count: int = 2) -> None:
    """Run the known scenarios of a complete history on the builds that were `clean`, before `check`."""
    with closing(Recorder(output / "reruns.jsonl")) as recorder:
        rerun_scenarios(load_history(*directories), load_releases(releases), recorder, job_count)


if __name__ == "__main__":
    raise_open_file_limit()
    app()
