"""What forkhunt concludes about a set of builds within a CPU budget."""

import json
import subprocess
import sys
import tempfile
import time
from itertools import count
from pathlib import Path
from typing import Any, Final

from msgspec import Struct
from msgspec.structs import replace

from benchmarks.mutants import product

ERROR_VERDICT: Final = "error"

# A campaign finishes its triage after its duration.
_TRIAGE_TIMEOUT_S: Final = 600
_UNIT_EVENT_BUDGET: Final = 1_000_000


class Blocker(Struct):
    """`kind` is "finding", the kind of a report, or the code of another reason against `clean`."""

    kind: str
    clients: list[str]
    summary: str
    locations: list[dict[str, Any]] = []


class Outcome(Struct):
    """`verdict` is the gate's, or `ERROR_VERDICT` if there is none."""

    verdict: str
    blockers: list[Blocker]
    scenario_count: int = 0
    cpu_seconds: float = 0.0

    def get_named_clients(self) -> set[str]:
        """Return the clients that any blocker names."""
        return {client for blocker in self.blockers for client in blocker.clients}


def _create_blocker(kind: str, client: str | None, summary: str) -> Blocker:
    return Blocker(kind, [client] if client else [], summary)


def convert_campaign_result(result: dict[str, Any]) -> Outcome:
    """Return the outcome in `result`, the JSON object of `forkhunt run`."""
    blockers = [
        Blocker("finding", finding["clients"], finding["summary"], finding.get("locations") or [])
        for finding in result["findings"]
        if not finding["merged_into"]
    ]
    blockers += [
        _create_blocker(report["kind"], report["client"], report["message"])
        for report in result["reports"]
        if report["is_blocking"]
    ]
    blockers += [
        _create_blocker(reason["code"], None, reason["message"])
        for reason in result["reasons"]
        if reason["code"] not in ("finding", "report")
    ]
    return Outcome(result["verdict"], blockers, result["scenario_count"], result["cpu_seconds"])


def run_campaign(directory: Path, budget_s: float, seed: int) -> Outcome:
    """Run a one-executor campaign on the builds in `directory`, and leave its output there."""
    with (
        tempfile.TemporaryDirectory(dir=directory) as data_directory,
        (directory / "campaign.log").open("w") as log_file,
    ):
        command = [sys.executable, "-m", "forkhunt", "run", str(directory / product.CAMPAIGN_NAME)]
        command += ["--data-dir", data_directory, "--duration", f"{budget_s:g}s", "--seed", str(seed)]
        process = subprocess.Popen(
            [*command, "--jobs", "1", "--json"], stdout=subprocess.PIPE, stderr=log_file
        )
        try:
            stdout = process.communicate(timeout=budget_s + _TRIAGE_TIMEOUT_S)[0]
        except subprocess.TimeoutExpired:
            # SIGKILL would leave the campaign's nodes running.
            process.terminate()
            stdout = process.communicate()[0]
    (directory / "campaign.json").write_bytes(stdout)
    result = json.loads(stdout or "{}")
    if "findings" not in result:
        message = f"forkhunt run exited with code {process.returncode}; see {log_file.name}"
        return Outcome(ERROR_VERDICT, [_create_blocker(ERROR_VERDICT, None, message)])
    return convert_campaign_result(result)


def run_engine(directory: Path, budget_s: float, seed: int) -> Outcome:
    """Explore in this process until the first blocker or `budget_s` core-seconds, without the gate."""
    engine = product.load_engine(directory)
    outcome, started_at = Outcome("clean", []), time.process_time()
    request = product.ExploreRequest(0, _UNIT_EVENT_BUDGET, candidate_limit=1)
    for unit_seed in count(seed << 32):
        result = engine.explore(replace(request, seed=unit_seed))
        request = replace(request, corpus=request.corpus + result.corpus)
        reports = list(result.reports)
        for candidate in result.candidates[:1]:
            analysis = engine.analyze(candidate, ())
            if analysis.report:
                reports.append(analysis.report)
            if cause := analysis.cause:
                outcome.verdict = "blocked"
                outcome.blockers.append(Blocker("finding", list(cause.clients), cause.summary))
        outcome.blockers += [
            _create_blocker(report.kind, report.client, report.message)
            for report in reports
            if report.is_blocking
        ]
        outcome.scenario_count += result.statistics.scenario_count
        outcome.cpu_seconds = round(time.process_time() - started_at, 2)
        if outcome.blockers or outcome.cpu_seconds >= budget_s:
            break
    if outcome.blockers and outcome.verdict == "clean":
        outcome.verdict = "incomplete"
    return outcome
