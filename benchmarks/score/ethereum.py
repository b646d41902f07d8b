"""Scores bugs that are planted in the Ethereum clients, each in a campaign of its own (docs/ethereum.md)."""

import subprocess
import sys
import time
from collections.abc import Iterator, Sequence
from functools import cache
from pathlib import Path
from typing import Final, NamedTuple

from msgspec import Struct

from benchmarks.score.bug_sets import get_set_directory
from benchmarks.score.real.trial import POLL_INTERVAL_S, TrialSettings, measure_cpu_seconds, start_campaign
from benchmarks.score.settings import add_search_settings
from forkhunt.builder.build import build_clients
from forkhunt.builder.recipes import load_recipe
from forkhunt.cluster.admin.client import ClusterClient
from forkhunt.cluster.config import CONFIG_NAME, Cluster
from forkhunt.files.loading import load_campaign
from forkhunt.files.plugins import load_protocol
from forkhunt.model.errors import UnavailableError
from forkhunt.model.scenario_codec import decode_scenario
from forkhunt.simulator.simulator import Simulator, create_simulator

_PROTOCOL: Final = "ethereum"
# By the exit code of `forkhunt replay --expect fixed`.
_FIX_STATUSES: Final = {0: "fixed", 1: "reproduces", 125: "inconclusive"}


class PlantedBug(NamedTuple):
    """`patch` is NAME/CLIENT.patch."""

    patch: Path

    @property
    def name(self) -> str:
        """The name of the patch's directory."""
        return self.patch.parent.name

    @property
    def client(self) -> str:
        """The client that the patch changes."""
        return self.patch.stem

    def build_clients(self, builds_directory: Path) -> None:
        """Build the clients with this bug, and without it."""
        for name, patches in (self.name, [f"{self.client}={self.patch}"]), (None, []):
            directory = _get_campaign_path(builds_directory, name).parent
            build_clients(directory, protocol=_PROTOCOL, runtime="native", patches=patches)


class Item(Struct):
    """A finding or blocking report, and the campaign's CPU time when it was first listed, and minimized.

    It `needs_bug` if its `scenario` has no symptom on the unpatched builds.
    """

    id: str
    kind: str
    clients: tuple[str, ...]
    scenario: bytes
    is_minimized: bool
    saved_cpu_seconds: float = 0.0
    minimized_cpu_seconds: float | None = None
    needs_bug: bool = False


class PlantedTrial(Struct):
    """`fix_status` is that of the first item that shows the bug, on the unpatched builds."""

    name: str
    client: str
    seed: int
    cpu_seconds: float = 0.0
    scenario_count: int = 0
    items: dict[str, Item] = {}
    fix_status: str = "untested"

    def list_saved_items(self) -> list[Item]:
        """Return the items that show the bug, and name only its client. Minimized ones come first."""
        items = (item for item in self.items.values() if item.needs_bug and item.clients == (self.client,))
        return sorted(items, key=lambda item: not item.is_minimized)


def find_planted_bugs(set_name: str) -> list[PlantedBug]:
    """Return the bugs of the set or directory `set_name`. Any other kind of set has none."""
    clients, paths = load_recipe(_PROTOCOL).clients, get_set_directory(set_name).glob("*/*.patch")
    return [PlantedBug(path) for path in sorted(paths) if path.stem in clients]


def _get_campaign_path(builds_directory: Path, bug_name: str | None) -> Path:
    return builds_directory / (f"{_PROTOCOL}-bug-{bug_name}" if bug_name else _PROTOCOL) / "campaign.toml"


@cache
def _load_simulator(campaign_path: Path) -> Simulator:
    return create_simulator(load_protocol(_PROTOCOL), load_campaign(campaign_path)[1])


def _passes_scenario(campaign_path: Path, scenario: bytes) -> bool:
    simulator = _load_simulator(campaign_path)
    result = simulator.run(decode_scenario(scenario, simulator.protocol))
    return result.ending == "finished" and not (result.divergences or result.violations or result.failures)


def _list_items(client: ClusterClient, campaign: str) -> Iterator[Item]:
    for finding in client.list_findings(campaign):
        scenario = client.get_finding(finding.id, campaign).minimized.scenario
        yield Item(finding.id, "finding", finding.clients, scenario, is_minimized=True)
    for summary in client.list_reports(campaign):
        if summary.is_blocking:
            report = client.get_report(summary.id).report
            clients, form = summary.suspects or (summary.client or "",), report.minimized_scenario
            yield Item(summary.id, summary.kind, clients, form or report.scenario, form is not None)


def _update_items(trial: PlantedTrial, listed_items: Sequence[Item], unpatched_path: Path) -> None:
    for item in listed_items:
        known = trial.items.get(item.id)
        if known is None or (known.is_minimized, known.clients) != (item.is_minimized, item.clients):
            item.saved_cpu_seconds = known.saved_cpu_seconds if known else trial.cpu_seconds
            item.minimized_cpu_seconds = trial.cpu_seconds if item.is_minimized else None
            item.needs_bug = (known is not None and known.needs_bug) or _passes_scenario(
                unpatched_path, item.scenario
            )
            trial.items[item.id] = item


def _run_forkhunt(*arguments: object, log_path: Path) -> int:
    with log_path.open("a") as log_file:
        command = [sys.executable, "-m", "forkhunt", *map(str, arguments)]
        return subprocess.run(command, stdout=log_file, stderr=subprocess.STDOUT, check=False).returncode


def run_planted_trial(bug: PlantedBug, seed: int, directory: Path, settings: TrialSettings) -> PlantedTrial:
    """Run a campaign until it has minimized the bug, or used its budget. Then test the fix, outside that."""
    unpatched_path = _get_campaign_path(settings.builds_directory, None)
    path = add_search_settings(_get_campaign_path(settings.builds_directory, bug.name), settings.search)
    bundle, log_path = directory / "bug.bundle", directory.with_name(f"{directory.name}-fix.log")
    trial, client = PlantedTrial(bug.name, bug.client, seed), None
    with start_campaign(path, directory, seed, settings) as process:
        while not any(item.is_minimized for item in trial.list_saved_items()):
            time.sleep(POLL_INTERVAL_S)
            if process.poll() is not None:
                raise RuntimeError(f"forkhunt run ended before its budget; see {directory}.log")
            if (directory / CONFIG_NAME).exists():
                trial.cpu_seconds = measure_cpu_seconds(process)
                if trial.cpu_seconds > settings.budget_s:
                    return trial
                try:
                    client = client or ClusterClient(Cluster(directory), "admin")
                    for status in client.list_campaigns():
                        trial.scenario_count = status.statistics.scenario_count
                        _update_items(trial, list(_list_items(client, status.id)), unpatched_path)
                except UnavailableError:
                    client = None  # A cluster that is starting can still change its ports.
        options = "--data-dir", directory, "--output", bundle
        _run_forkhunt("findings", "export", trial.list_saved_items()[0].id, *options, log_path=log_path)
    arguments = (
        "replay",
        bundle,
        "--minimized",
        "--builds",
        unpatched_path,
        "--expect",
        "fixed",
        "--jobs",
        settings.job_count,
    )
    trial.fix_status = _FIX_STATUSES.get(_run_forkhunt(*arguments, log_path=log_path), f"error in {log_path}")
    bundle.unlink(missing_ok=True)
    return trial


def format_planted_table(trials: Sequence[PlantedTrial]) -> str:
    """Return a Markdown table with a row for each trial. Times are the campaign's core-seconds."""
    lines = [
        "| Bug | Client | Seed | Saved as | Saved at | Minimized at | Fix | Other items |",
        "|---" * 8 + "|",
    ]
    for trial in trials:
        saved = trial.list_saved_items()
        cells = [f"missed in {trial.scenario_count} scenarios", "", ""]
        if saved:
            first_s, minimized_s = (
                min(item.saved_cpu_seconds for item in saved),
                saved[0].minimized_cpu_seconds,
            )
            cells = [saved[0].kind, f"{first_s:.0f}", "" if minimized_s is None else f"{minimized_s:.0f}"]
        others = (
            f"{item.kind} of {' or '.join(item.clients)}" + ", also without the bug" * (not item.needs_bug)
            for item in trial.items.values()
            if item not in saved
        )
        row = trial.name, trial.client, str(trial.seed), *cells, trial.fix_status, "; ".join(others)
        lines.append(f"| {' | '.join(row)} |")
    return "\n".join(lines)
