"""Runs a campaign on one bug's affected release, until the bug is saved or the CPU budget is used."""

import shutil
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import Future, ProcessPoolExecutor
from contextlib import contextmanager, suppress
from math import ceil, inf
from multiprocessing import get_context
from pathlib import Path
from typing import Final, Literal, NamedTuple

import psutil
from msgspec import Struct

from benchmarks.score.bug_sets import get_short_name
from benchmarks.score.real.attribution import Attribution, attribute_form
from benchmarks.score.real.bugs import Kind, RealBug
from benchmarks.score.settings import add_search_settings
from benchmarks.score.stored_hits import read_stored_hits
from forkhunt.cluster.admin.client import ClusterClient
from forkhunt.cluster.config import CONFIG_NAME, Cluster
from forkhunt.model.errors import UnavailableError
from forkhunt.model.evidence import CauseLocation

POLL_INTERVAL_S: Final = 2.0
# The CPU budget ends a trial. A duration is wall time, which would end it early on a busy machine.
_DURATION_FACTOR: Final = 20
_MAX_ATTRIBUTED_HITS: Final = 10


class TrialSettings(NamedTuple):
    """`executable` is another checkout's `forkhunt`, which runs the campaign instead of this one.

    `search` has further settings of the campaign, in TOML. `timeout_s` limits the wall time.
    """

    builds_directory: Path
    budget_s: float
    job_count: int
    executable: Path | None = None
    search: str = ""
    timeout_s: float = inf


class Form(NamedTuple):
    """The minimized `scenario` of the finding or blocking report `item_id`, once it has one."""

    item_id: str
    item_kind: str
    scenario: bytes | None
    locations: tuple[CauseLocation, ...]


class FormScore(Struct):
    """`cpu_seconds` is the campaign's CPU time when the form was first listed."""

    item_id: str
    item_kind: str
    cpu_seconds: float
    attribution: Attribution | Literal["not minimized"]
    is_located: bool


class RealTrial(Struct):
    """Only ids and counts describe the forms of other bugs, since those can be unpublished.

    A missed bug `is_hit` if a stored divergence shows it, so that triage lost it, and not the search.
    """

    name: str
    kind: Kind
    seed: int
    cpu_seconds: float
    scenario_count: int
    forms: list[FormScore]
    is_hit: bool = False
    # By kind of completed task.
    task_cpu_seconds: dict[str, float] = {}

    def get_saved_form(self) -> FormScore | None:
        """Return the first form that shows the bug."""
        return next((form for form in self.forms if form.attribution == "saved"), None)

    def is_located(self) -> bool:
        """Test whether the saved item names a fixed function. A poll can get its locations late."""
        saved = self.get_saved_form()
        return saved is not None and any(
            form.is_located for form in self.forms if form.item_id == saved.item_id
        )


def measure_cpu_seconds(process: psutil.Process) -> float:
    """Return the CPU time of `process` and its descendants, running or not."""
    total = 0.0
    # Parents come first, so a process that is reaped meanwhile is not counted twice.
    for member in process, *process.children(recursive=True):
        with suppress(psutil.NoSuchProcess):
            times = member.cpu_times()
            total += times.user + times.system + times.children_user + times.children_system
    return total


def _list_forms(client: ClusterClient, campaign: str) -> Iterator[Form]:
    for finding in client.list_findings(campaign):
        scenario = client.get_finding(finding.id, campaign).minimized.scenario
        yield Form(finding.id, "finding", scenario, finding.locations)
    for summary in client.list_reports(campaign):
        if summary.is_blocking:
            form = client.get_report(summary.id).report.minimized_scenario
            yield Form(summary.id, summary.kind, form, summary.locations)


@contextmanager
def start_campaign(path: Path, directory: Path, seed: int, settings: TrialSettings) -> Iterator[psutil.Popen]:
    shutil.rmtree(directory, ignore_errors=True)
    directory.parent.mkdir(parents=True, exist_ok=True)
    program = [settings.executable] if settings.executable else [sys.executable, "-m", "forkhunt"]
    duration = f"{ceil(_DURATION_FACTOR * settings.budget_s / settings.job_count)}s"
    options = "--data-dir", directory, "--jobs", settings.job_count, "--duration", duration, "--seed", seed
    with directory.with_name(f"{directory.name}.log").open("w") as log_file:
        command = list(map(str, [*program, "run", path, *options]))
        process = psutil.Popen(command, stdout=log_file, stderr=subprocess.STDOUT)
    try:
        yield process
    finally:
        if process.poll() is None:
            process.terminate()
        process.wait()


def has_stored_hit(bug: RealBug, builds_directory: Path, directory: Path) -> bool:
    """Return whether one of the first divergences that the campaign in `directory` stored shows `bug`."""
    hits = read_stored_hits(directory)
    scenarios = [*hits.candidates, *hits.others][:_MAX_ATTRIBUTED_HITS]
    return any(attribute_form(bug, builds_directory, scenario) == "saved" for scenario in scenarios)


def run_trial(bug: RealBug, seed: int, directory: Path, settings: TrialSettings) -> RealTrial:
    """Run a campaign in `directory`. Its whole CPU time counts, and that of the attribution does not."""
    campaign_path = add_search_settings(
        bug.get_campaign_path(settings.builds_directory, "affected"), settings.search
    )
    attributions: dict[bytes, Future[Attribution]] = {}
    listed: dict[Form, float] = {}
    cpu_seconds, scenario_count, client, task_seconds = 0.0, 0, None, {}
    deadline = time.monotonic() + settings.timeout_s
    with ProcessPoolExecutor(1, get_context("spawn")) as pool:
        with start_campaign(campaign_path, directory, seed, settings) as process:
            while not any(item.done() and item.result() == "saved" for item in attributions.values()):
                time.sleep(POLL_INTERVAL_S)
                if process.poll() is not None:
                    raise RuntimeError(f"forkhunt run ended before its budget; see {directory}.log")
                if not (directory / CONFIG_NAME).exists():
                    continue
                forms: list[Form] = []
                try:
                    client = client or ClusterClient(Cluster(directory), "admin")
                    for status in client.list_campaigns():
                        scenario_count, task_seconds = status.statistics.scenario_count, status.cpu_seconds
                        forms += _list_forms(client, status.id)
                except UnavailableError:
                    client = None  # A cluster that is starting can still change its ports.
                cpu_seconds = measure_cpu_seconds(process)
                if cpu_seconds > settings.budget_s or time.monotonic() > deadline:
                    break
                for form in forms:
                    listed.setdefault(form, cpu_seconds)
                    if form.scenario and form.scenario not in attributions:
                        arguments = bug, settings.builds_directory, form.scenario
                        attributions[form.scenario] = pool.submit(attribute_form, *arguments)
        scores = [
            FormScore(
                form.item_id,
                form.item_kind,
                listed_at,
                attributions[form.scenario].result() if form.scenario else "not minimized",
                any(
                    get_short_name(item.function or "") in bug.details.functions
                    for item in form.locations[:3]
                ),
            )
            for form, listed_at in listed.items()
        ]
        trial = RealTrial(
            bug.name,
            bug.details.kind,
            seed,
            cpu_seconds,
            scenario_count,
            scores,
            task_cpu_seconds=task_seconds,
        )
        if scenario_count and trial.get_saved_form() is None:
            trial.is_hit = pool.submit(has_stored_hit, bug, settings.builds_directory, directory).result()
    return trial
