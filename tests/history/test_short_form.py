"""The seeded short form: real processes with the fake engine. It asserts nothing about latency."""

import subprocess
import sys
from collections.abc import Collection
from contextlib import closing
from pathlib import Path

import pytest

from forkhunt.cluster.admin.client import ClusterClient
from history.checker import check_history
from history.events import Audit, Event, UnfinishedCycle, load_history, select_events
from history.figures import compute_figures, find_coverage_gaps
from history.load import CYCLES, LoadOptions
from history.local_cluster import LocalCluster
from history.local_run import run_locally
from history.nodes import TIMEOUT_S, wait_until
from history.releases import load_releases, write_fake_releases

pytestmark = pytest.mark.slow


OPTIONS = LoadOptions(seed=1, queries_per_second=30, release_interval_s=5, scenario_limit=200)
FAULT_KINDS = (
    "stale_coordinator",
    "kill",
    "pause",
    "cut_off_one_way",
    "wrong_clock",
    "storage_minority",
    "old_disk",
    "worker_kill",
    "random_partition",
    "empty_disk",
    "power_loss",
    "old_disk_with_unread_write",
    "corrupt_databases_and_builds",
)


def record_history(
    directory: Path, fault_kinds: tuple[str, ...], variant: str = "", cycles: Collection[str] = CYCLES
) -> list[Event]:
    write_fake_releases(directory / "releases", 4)
    run_locally(
        directory, load_releases(directory / "releases"), fault_kinds, OPTIONS, 2, 1.0, variant, cycles
    )
    return load_history(directory / "history")


def test_cluster_keeps_its_promises(tmp_path: Path) -> None:
    events = record_history(tmp_path, FAULT_KINDS)
    assert check_history(events) == []
    assert find_coverage_gaps(compute_figures(events)) == []


def test_load_command_audits_the_cluster_after_sigterm(tmp_path: Path) -> None:
    write_fake_releases(tmp_path / "releases", 1)
    with closing(LocalCluster(tmp_path, 0)) as cluster:
        cluster.start_nodes(cluster.nodes)
        arguments = ["load", cluster.config.directory, tmp_path / "releases", tmp_path / "history"]
        with subprocess.Popen(
            [sys.executable, "-m", "history", *arguments], cwd=Path(__file__).parents[1]
        ) as process:
            try:
                wait_until(ClusterClient(cluster.config, "admin").list_campaigns, "the load has started")
                process.terminate()
                assert process.wait(TIMEOUT_S) == 0
            finally:
                process.kill()
    assert select_events(load_history(tmp_path / "history"), Audit)


def test_cluster_that_omits_hits_keeps_its_promises(tmp_path: Path) -> None:
    events = record_history(tmp_path, ("kill", "worker_kill", "power_loss"), "omit_all_hits", ["hidden"])
    assert check_history(events) == select_events(events, UnfinishedCycle) == []


@pytest.mark.parametrize(
    ("variant", "fault_kind", "expected_violation"),
    [
        ("acknowledge_at_one_copy", "storage_minority", "minority_write"),
        ("answer_from_cache", "stale_coordinator", "stale_clean"),
        ("skip_catch_up", "old_disk_with_unread_write", "lost_write"),
        ("skip_fsync", "power_loss", "lost_write"),
        ("skip_build_verification", "corrupt_builds", "unverified_ready"),
    ],
)
def test_broken_variant_is_caught(
    tmp_path: Path, variant: str, fault_kind: str, expected_violation: str
) -> None:
    violations = check_history(record_history(tmp_path, (fault_kind,), variant, ()))
    assert expected_violation in {violation.kind for violation in violations}


@pytest.mark.parametrize(
    ("variant", "cycle", "expected_violations"),
    [
        ("skip_hit_reruns", "hidden", {"known_divergence"}),
        ("ignore_omissions", "hidden", {"known_divergence"}),
        ("skip_submitted_reruns", "hidden", {"known_divergence"}),
        ("ignore_reports", "failing", {"unwaived_report", "known_failure"}),
        ("ignore_stops", "stopped", {"unwaived_stop"}),
    ],
)
def test_broken_gate_is_caught(
    tmp_path: Path, variant: str, cycle: str, expected_violations: set[str]
) -> None:
    events = record_history(tmp_path, (), variant, [cycle])
    assert select_events(events, UnfinishedCycle) == []
    violations = check_history(events)
    assert expected_violations <= {violation.kind for violation in violations}
