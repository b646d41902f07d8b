"""Runs one campaign on a cluster of several machines, under 200 queries a second, and records it.

Usage: PYTHONPATH=tests python benchmarks/fleet_load.py CLUSTER BUGGY.toml CORRECT.toml OUTPUT SECONDS

Of the queries, 60% are for the gate and the others list findings. Beside them run one write a second, and a
short campaign on correct builds, which owe a rerun of every hit. `fleet_report.py` reads the output.
"""

import argparse
import random
import time
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

import msgspec
from history.events import FAILOVER, Recorder, get_time
from history.load import SMALL_SCENARIO_LIMIT, Load, LoadOptions
from history.nodes import wait_until_healthy
from history.recording_client import RecordingClient
from history.releases import Release, Releases

from forkhunt.cluster.admin.campaigns import load_spec
from forkhunt.cluster.admin.client import ClusterClient
from forkhunt.cluster.config import Cluster
from forkhunt.cluster.host.processes import raise_open_file_limit
from forkhunt.model.errors import UnavailableError


class FleetLoad(Load):
    """Leaves the fleet to one campaign, so that its throughput can be measured."""

    def start_campaigns(self) -> str:
        self._start_queries()
        self._start_campaign(self._releases.correct, SMALL_SCENARIO_LIMIT, uploads_builds=True)
        measured = self._start_campaign(self._releases.buggy[0], None, uploads_builds=True)
        self._submit(partial(self._send_writes, random.Random(self._options.seed)))
        return measured


def load_release(path: Path) -> Release:
    spec, builds = load_spec(path, scenario_count=1)
    return Release(spec, {name: str(build.path) for name, build in builds.items()})


def run_load(arguments: argparse.Namespace) -> None:
    cluster = Cluster(arguments.cluster)
    wait_until_healthy(cluster)
    admin = ClusterClient(cluster, "admin")
    releases = Releases(load_release(arguments.correct), [load_release(arguments.buggy)], [], [], [])
    with closing(Recorder(arguments.output / "requests.jsonl.gz")) as recorder:
        client = RecordingClient(arguments.cluster, recorder)
        load = FleetLoad(client, recorder, releases, LoadOptions(arguments.seed))
        campaign = load.start_campaigns()
        deadline = get_time() + arguments.seconds
        with (arguments.output / "status.log").open("wb", buffering=0) as file:
            while get_time() < deadline:
                with suppress(UnavailableError):
                    sample = (get_time(), admin.get_campaign(campaign), list(admin.list_findings(campaign)))
                    file.write(msgspec.json.encode(sample) + b"\n")
                time.sleep(1)
        load.repeat_until_ok(client.stop_campaign, FAILOVER, campaign)
        load.stop()
        forms = {finding: admin.get_finding(finding).minimized for finding in load.audit_cluster()}
        (arguments.output / "results.json").write_bytes(
            msgspec.json.encode((forms, admin.list_reports(campaign)))
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("cluster", "buggy", "correct", "output"):
        parser.add_argument(name, type=Path)
    parser.add_argument("seconds", type=float)
    parser.add_argument("--seed", type=int, default=1)
    raise_open_file_limit()
    run_load(parser.parse_args())
