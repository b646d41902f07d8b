"""Prints the figures of a campaign on real machines, and checks its history.

Usage: PYTHONPATH=.:tests python benchmarks/fleet_report.py DIRECTORY [--bugs NAME/campaign.toml...]

DIRECTORY has a subdirectory for each machine, with the output of `fleet_load.py` or `fleet_engine.py`.
A machine whose node was killed has the Unix time of the kill in `killed.log`. A server has `usage.log`,
with lines of the Unix time, the node's CPU ticks and resident pages, and the machine's CPU ticks.
If a campaign on large builds followed, `started.log` has its start, and each worker's `builds.log` the
Unix times at which they arrived. Each of `--bugs` has the builds with one bug alone.
"""

import argparse
import math
import os
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path

import msgspec
from fleet_engine import CALLS_NAME, Call
from fleet_figures import compute_overlap_s, format_coverage_delay, format_latencies
from history.checker import check_history
from history.events import Event, Request, UnitFinished, load_history, select_events

from benchmarks.score.builds import Variant
from benchmarks.score.scoring import list_diverging_forms
from forkhunt.cluster.api import CampaignStatus, Finding, ReportSummary
from forkhunt.files.loading import load_campaign
from forkhunt.model.finding import Reproduction

Sample = tuple[float, CampaignStatus, list[Finding]]
CLOCK_ERROR_S = 0.1
RECOVERY_STEP_S = 5
RECOVERY_S = 60
GROUPING_STEP_S = 60


def compute_rate(calls: Iterable[Call], start: float, end: float) -> float:
    """Return the scenarios per second, with those of each search spread evenly over its duration."""
    searches = (call for call in calls if call.kind == "explore")
    shares = (
        call.scenario_count * compute_overlap_s(call, start, end) / (call.end - call.start)
        for call in searches
    )
    return sum(shares) / (end - start)


def print_efficiency(
    workers: dict[Path, list[Call]], samples: Sequence[Sample], start: float, end: float
) -> None:
    rates = []
    for calls in workers.values():
        if runs := [call for call in calls if call.kind == "standalone"]:
            rates.append(sum(run.scenario_count for run in runs) / sum(run.end - run.start for run in runs))
    rates = rates or [math.nan]  # A killed worker can have run only triage.
    capacity = sum(rates) / len(rates) * len(workers)
    print(
        f"standalone: {capacity:.0f} scenarios/s; {len(rates)} of {len(workers)} workers measured,", end=" "
    )
    print(f"{min(rates):.1f} to {max(rates):.1f} each")
    for name, (first_time, last_time) in {
        "after the warm-up": (start, end),
        "from the start": (samples[0][0], end),
        "with the faults": (samples[0][0], samples[-1][0]),
    }.items():
        first, *_, last = (sample for sample in samples if first_time <= sample[0] <= last_time)
        count = last[1].statistics.unique_scenario_count - first[1].statistics.unique_scenario_count
        rate = count / (last[0] - first[0])
        print(f"{name}: {rate:.0f} unique scenarios/s were saved, {rate / capacity:.1%} of standalone")
        seconds: Counter[str] = Counter()
        for call in (call for calls in workers.values() for call in calls):
            seconds[call.kind] += compute_overlap_s(call, first_time, last_time)
        total_s = (last_time - first_time) * len(workers)
        shares = {kind: f"{value / total_s:.1%}" for kind, value in seconds.most_common() if value}
        print(f"  executors were busy for {seconds.total() / total_s:.1%}: {shares}")


def print_findings(samples: Sequence[Sample], results_path: Path, bug_paths: Sequence[Path]) -> None:
    start = samples[0][1].started_at
    listed_s = {item.id: round(time - start) for time, _, findings in reversed(samples) for item in findings}
    print(f"{samples[-1][1].statistics.unique_scenario_count} unique scenarios; findings by time of saving:")
    for finding in sorted(samples[-1][2], key=lambda finding: listed_s[finding.id]):
        state = "merged" if finding.merged_into else f"{finding.hit_count} hits"
        print(f"  {listed_s[finding.id]} s, {state}, {finding.id}: {finding.summary}")
    result_type = tuple[dict[str, Reproduction], list[ReportSummary]]
    forms, reports = msgspec.json.decode(results_path.read_bytes(), type=result_type)
    for report in reports:
        if report.is_blocking and not report.merged_into:
            print(f"  report: {report.kind} in {report.client}: {report.key}")
    print_bugs(samples, listed_s, label_findings(forms, samples[-1][2], bug_paths))


def label_findings(
    forms: dict[str, Reproduction], findings: Sequence[Finding], bug_paths: Sequence[Path]
) -> dict[str, set[str]]:
    """Return, by bug, the findings whose last form diverges with that bug alone, as in `make score`."""
    campaigns = {path.parent.name: load_campaign(path) for path in bug_paths}
    digest_counts = Counter(build.digest for _, builds in campaigns.values() for build in builds.values())
    diverging, patched_clients = {}, {}
    for bug, (campaign, builds) in campaigns.items():
        diverging[bug] = list_diverging_forms(Variant(campaign.protocol, tuple(builds.items())), forms)
        patched_clients[bug] = {name for name, build in builds.items() if digest_counts[build.digest] == 1}
    labels: dict[str, set[str]] = {bug: set() for bug in campaigns}
    for finding in findings:
        sufficient = [bug for bug in campaigns if finding.id in diverging[bug]]
        for bug in [bug for bug in sufficient if patched_clients[bug] & set(finding.clients)] or sufficient:
            labels[bug].add(finding.id)
    return labels


def list_groups(findings: Sequence[Finding]) -> dict[str, set[str]]:
    """Return the ids of each group of merged findings, by that of its unmerged one."""
    targets, groups = {finding.id: finding.merged_into for finding in findings}, defaultdict(set)
    for finding_id in targets:
        root = finding_id
        for _ in targets:
            root = targets[root] or root
        groups[root].add(finding_id)
    return groups


def print_bugs(samples: Sequence[Sample], listed_s: dict[str, int], labels: dict[str, set[str]]) -> None:
    """A group is mixed if no single bug explains all of its labelled findings."""
    start, labelled = samples[0][1].started_at, set().union(*labels.values())
    by_step = {math.ceil((time - start) / GROUPING_STEP_S): findings for time, _, findings in samples}
    steps = [list_groups(findings) for findings in by_step.values()]

    def is_mixed(group: set[str]) -> bool:
        return not any(group & labelled <= finding_ids for finding_ids in labels.values())

    print(f"unmerged findings/mixed groups, every {GROUPING_STEP_S} s:")
    for bug, finding_ids in labels.items():
        counts = (
            f"{len(finding_ids & groups.keys())}/"
            f"{sum(is_mixed(group) for group in groups.values() if group & finding_ids)}"
            for groups in steps
        )
        first_s = min(map(listed_s.__getitem__, finding_ids), default=None)
        print(f"  {bug}:", *(["not saved"] if first_s is None else [f"saved after {first_s} s;", *counts]))
    print("  no single bug suffices:", *(len(groups.keys() - labelled) for groups in steps))
    print("  all unmerged findings:", *map(len, steps))


def print_build_times(directory: Path, start: float) -> None:
    arrivals = [list(map(float, path.read_text().split())) for path in directory.glob("*/builds.log")]
    for count in sorted(set(map(len, arrivals))):
        delays = [max(times, default=start) - start for times in arrivals if len(times) == count]
        print(
            f"{len(delays)} workers received {count} builds, the median one after",
            f"{statistics.median(delays):.1f} s and the last after {max(delays):.1f} s",
        )


def print_usage(directory: Path, start: float, end: float) -> None:
    for path in sorted(directory.glob("*/usage.log")):
        rows = [row for line in path.read_text().splitlines() if len(row := [*map(float, line.split())]) == 4]
        first, *_, last = (row for row in rows if start <= row[0] <= end)
        ticks = (last[0] - first[0]) * os.sysconf("SC_CLK_TCK")
        print(
            f"{path.parent.name}: process {(last[1] - first[1]) / ticks:.2f} cores,",
            f"machine {(last[3] - first[3]) / ticks:.2f} cores,",
            f"peak {max(row[2] for row in rows) * os.sysconf('SC_PAGESIZE') / (1 << 20):.0f} MiB",
        )


def print_latencies(events: Sequence[Event], name: str, start: float, end: float) -> None:
    queries = [
        request
        for request in select_events(events, Request)
        if request.operation == "gate" and request.end > start and request.start < end
    ]
    print(f"gate {name}, {len(queries) / (end - start):.0f} queries/s:")
    for route in sorted({query.route for query in queries}):
        group = [query for query in queries if query.route == route]
        refused_count = sum(query.outcome != "ok" for query in group)
        print(f"  {route}: {format_latencies([q.end - q.start for q in group])}, {refused_count} refused")


def print_report(directory: Path, warm_up_s: float, bug_paths: Sequence[Path]) -> None:
    for started_path in directory.glob("*/started.log"):
        print_build_times(directory, float(started_path.read_text()))
    workers = {
        path.parent: msgspec.json.Decoder(Call).decode_lines(path.read_bytes())
        for path in directory.glob(f"*/{CALLS_NAME}")
    }
    [status_path] = directory.glob("*/status.log")
    samples = msgspec.json.Decoder(Sample).decode_lines(status_path.read_bytes())
    kill_times = {path.parent: float(path.read_text()) for path in directory.glob("*/killed.log")}
    start, end = samples[0][0] + warm_up_s, min(kill_times.values())
    print(f"{len(kill_times)} nodes were killed at {end - samples[0][0]:.0f} s,", end=" ")
    print(
        f"within {max(kill_times.values()) - end:.2f} s. It ran for {samples[-1][0] - samples[0][0]:.0f} s."
    )
    print_efficiency(workers, samples, start, end)
    searches = [call for calls in workers.values() for call in calls if call.kind == "explore"]
    print(f"a corpus of {max(call.corpus_length for call in searches)} entries is in use everywhere", end=" ")
    print(format_coverage_delay(searches, samples[0][0], end))
    print_findings(samples, status_path.with_name("results.json"), bug_paths)
    print_usage(directory, start, end)
    events = load_history(directory)
    print_latencies(events, "at start-up", samples[0][0], start)
    print_latencies(events, "after the warm-up", start, end)
    print_latencies(events, "after the kills", end, samples[-1][0])
    all_calls = [call for calls in workers.values() for call in calls if call.kind != "standalone"]
    busy_shares = (
        sum(compute_overlap_s(call, time, time + RECOVERY_STEP_S) for call in all_calls) / RECOVERY_STEP_S
        for time in range(int(samples[0][0]), int(start), RECOVERY_STEP_S)
    )
    print(f"busy executors in steps of {RECOVERY_STEP_S} s at start-up:", *map(round, busy_shares))
    survivors = [call for path, calls in workers.items() if path not in kill_times for call in calls]
    steps = [end + offset for offset in range(0, RECOVERY_S, RECOVERY_STEP_S)]
    before = compute_rate(survivors, start, end) or math.nan
    shares = [f"{compute_rate(survivors, time, time + RECOVERY_STEP_S) / before:.0%}" for time in steps]
    print(f"the survivors' rate in steps of {RECOVERY_S // len(steps)} s after the kills: {' '.join(shares)}")
    units = select_events(events, UnitFinished)
    print(f"{len(units)} units, of which {len(units) - len({unit.unit for unit in units})} were repeats")
    print(f"verdicts: {Counter(request.verdict for request in select_events(events, Request))}")
    violations = check_history(events, CLOCK_ERROR_S)
    print(f"violations: {Counter(violation.kind for violation in violations)} {violations[:3]}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--warm-up-s", type=float, default=90)
    parser.add_argument("--bugs", type=Path, nargs="+", default=[])
    arguments = parser.parse_args()
    print_report(arguments.directory, arguments.warm_up_s, arguments.bugs)
