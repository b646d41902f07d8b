"""Exports saved findings, and replays them with no cluster."""

import json
import socket
import subprocess
import sys
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from pathlib import Path

from forkhunt.cluster.admin.client import ClusterClient
from forkhunt.cluster.admin.export import open_exporter
from forkhunt.cluster.config import Cluster
from history.checker import REPLAY_COUNT
from history.events import Recorder, Replay


def export_bundles(cluster: Cluster, findings: Iterable[str], directory: Path) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    with open_exporter(ClusterClient(cluster, "admin")) as exporter:
        for finding in findings:
            exporter.export_bundle(finding, directory / f"{finding}.bundle")


def replay_bundles(directory: Path, recorder: Recorder, job_count: int) -> None:
    """Replay both forms of every bundle in `directory`, each in a new process."""

    def replay_form(path: Path, is_minimized: bool) -> Replay:
        command = [sys.executable, "-m", "forkhunt", "replay", path, "--repeat", str(REPLAY_COUNT), "--json"]
        result = json.loads(
            subprocess.run(command + ["--minimized"] * is_minimized, stdout=subprocess.PIPE).stdout
        )
        counts = (result["replay_count"], result["reproduced_count"])
        outcome = f"{result['height']} {result['trace_digest']}"
        return Replay(path.stem, is_minimized, socket.gethostname(), *counts, outcome)

    forms = product(sorted(directory.glob("*.bundle")), (False, True))
    with ThreadPoolExecutor(job_count) as pool:
        for replay in pool.map(lambda form: replay_form(*form), forms):
            recorder.record_event(replay)
