"""Labels the findings and hits of one campaign with the bugs that cause them."""

from collections import defaultdict
from functools import lru_cache
from multiprocessing import get_context
from pathlib import Path
from typing import Any, Literal

from msgspec import Struct

from benchmarks.score.bug_sets import Bug, get_short_name
from benchmarks.score.builds import SetBuilds, Variant
from benchmarks.score.stored_hits import read_stored_hits
from forkhunt.files.bundle import read_bundle
from forkhunt.files.plugins import load_protocol
from forkhunt.model.finding import Reproduction
from forkhunt.model.scenario_codec import decode_scenario
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.simulator import Simulator, create_simulator

Step = Literal["never hit", "hit", "analyzed", "saved"]
# An object in the JSON output of `forkhunt run`.
JsonObject = dict[str, Any]


class BugScore(Struct):
    """`step` is the last one that the bug reached. `finding_count` omits merged findings."""

    name: str
    step: Step
    finding_count: int = 0
    first_hit_cpu_seconds: float | None = None
    is_client_named: bool = False
    is_located: bool = False


class TrialScore(Struct):
    """`labels` has, by finding id, the bugs with each of which alone its minimized form diverges."""

    bug_set: str
    seed: int
    duration_s: float
    bugs: list[BugScore]
    labels: dict[str, list[str]]
    mixed_finding_count: int
    report: JsonObject


@lru_cache(maxsize=1)
def _load_simulator(variant: Variant) -> Simulator:
    return create_simulator(load_protocol(variant.protocol), dict(variant.builds))


def _run_scenario(variant: Variant, scenario: bytes) -> RunResult:
    simulator = _load_simulator(variant)
    return simulator.run(decode_scenario(scenario, simulator.protocol))


def list_diverging_forms(variant: Variant, forms: dict[str, Reproduction]) -> list[str]:
    return [
        finding_id
        for finding_id, form in forms.items()
        if _run_scenario(variant, form.scenario).get_divergence(form.height)
    ]


def _has_divergence(variant: Variant, scenarios: list[bytes]) -> bool:
    return any(_run_scenario(variant, scenario).divergences for scenario in scenarios)


def _count_mixed_findings(findings: dict[str, JsonObject], labels: dict[str, list[str]]) -> int:
    """Count the groups of merged findings whose forms no single bug explains."""
    groups = defaultdict(list)
    for finding_id, names in labels.items():
        root = findings[finding_id]
        while root["merged_into"]:
            root = findings[root["merged_into"]]
        if names:
            groups[root["id"]].append(set(names))
    return sum(not set.intersection(*group) for group in groups.values())


def _score_saved_bug(bug: Bug, clients: set[str], findings: list[JsonObject]) -> BugScore:
    unmerged = [finding for finding in findings if not finding["merged_into"]]
    main_finding = max(unmerged or findings, key=lambda finding: finding["hit_count"])
    return BugScore(
        bug.name,
        "saved",
        len(unmerged),
        min(finding["first_hit_cpu_seconds"] or 0 for finding in findings),
        is_client_named=bool(main_finding["clients"]) and clients.issuperset(main_finding["clients"]),
        is_located=any(
            location["client"] in clients and get_short_name(location["function"] or "") in bug.functions
            for location in main_finding.get("locations", [])[:3]
        ),
    )


def score_trial(
    builds: SetBuilds, seed: int, duration_s: float, report: JsonObject, data_directory: Path, job_count: int
) -> TrialScore:
    """Score the campaign in `data_directory`, for which `forkhunt run` printed `report`."""
    bugs, findings = builds.bug_set.bugs, {finding["id"]: finding for finding in report["findings"]}
    bundles = {finding_id: read_bundle(Path(finding["bundle"])) for finding_id, finding in findings.items()}
    forms = {finding_id: bundle.minimized for finding_id, bundle in bundles.items() if bundle.minimized}
    clients = {bug.name: builds.list_patched_clients(bug) for bug in bugs}
    variants = {bug.name: builds.load_variant(bug) for bug in bugs}
    # A process keeps the memory of every build that it has loaded.
    with get_context("spawn").Pool(job_count, maxtasksperchild=4) as pool:
        diverging = {
            name: pool.apply_async(list_diverging_forms, (variant, forms))
            for name, variant in variants.items()
        }
        labels = {}
        for finding_id, finding in findings.items():
            sufficient = [name for name in variants if finding_id in diverging[name].get()]
            # The same scenario can also expose another client's bug, which this finding does not report.
            blamed = [name for name in sufficient if clients[name].intersection(finding["clients"])]
            labels[finding_id] = blamed or sufficient

        def has_divergence(bug: Bug, scenarios: list[bytes]) -> bool:
            tasks = [(variants[bug.name], scenarios[index::job_count]) for index in range(job_count)]
            return any(pool.starmap(_has_divergence, tasks))

        scores, hits = [], read_stored_hits(data_directory)
        for bug in bugs:
            if saved := [findings[finding_id] for finding_id, names in labels.items() if bug.name in names]:
                scores.append(_score_saved_bug(bug, clients[bug.name], saved))
            elif has_divergence(bug, hits.candidates):
                scores.append(BugScore(bug.name, "analyzed"))
            else:
                scores.append(BugScore(bug.name, "hit" if has_divergence(bug, hits.others) else "never hit"))
    mixed_count = _count_mixed_findings(findings, labels)
    return TrialScore(builds.bug_set.name, seed, duration_s, scores, labels, mixed_count, report)
