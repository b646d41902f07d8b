"""The short form of the second workload, and the broken variants that it must catch."""

from collections.abc import Collection
from pathlib import Path

import pytest

from history.checker import Violation, check_history
from history.events import Event, load_history
from history.load import LoadOptions
from history.local_run import run_locally
from history.releases import load_releases, write_fake_releases
from history.retention_checker import check_retention, find_retention_gaps
from history.retention_load import RETENTION_CYCLES, RetentionLoad

OPTIONS = LoadOptions(seed=1, queries_per_second=30, release_interval_s=5)
FAULT_KINDS = (
    "kill",
    "restart_during_outage",
    "storage_minority",
    "old_disk",
    "power_loss",
    "corrupt_disk",
    "restart_during_outage",
    "empty_disk",
)

pytestmark = pytest.mark.slow


def record_history(
    directory: Path, fault_kinds: tuple[str, ...], cycles: Collection[str], variant: str = ""
) -> tuple[list[Event], list[Violation]]:
    write_fake_releases(directory / "releases", 1)
    releases = load_releases(directory / "releases")
    run_locally(directory, releases, fault_kinds, OPTIONS, 2, 1.0, variant, cycles, RetentionLoad)
    events = load_history(directory / "history")
    return events, check_history(events) + check_retention(events)


def test_cluster_that_retires_and_prunes_keeps_its_promises(tmp_path: Path) -> None:
    events, violations = record_history(tmp_path, FAULT_KINDS, RETENTION_CYCLES)
    assert violations == []
    assert find_retention_gaps(events) == []


@pytest.mark.parametrize(
    ("variant", "cycle", "expected_violations"),
    [
        ("prune_evidence", "pruned_blocked", {"lost_finding"}),
        ("ignore_retirement", "pruned_clean", {"retired_clean", "pruned_clean"}),
    ],
)
def test_broken_retention_is_caught(
    tmp_path: Path, variant: str, cycle: str, expected_violations: set[str]
) -> None:
    _, violations = record_history(tmp_path, (), [cycle], variant)
    assert expected_violations <= {violation.kind for violation in violations}
