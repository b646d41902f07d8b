"""Prints scores."""

from collections import Counter
from collections.abc import Iterable, Sequence
from typing import Final

from benchmarks.score.scoring import TrialScore

_TRIAGE_KINDS: Final = ("analyze", "confirm", "minimize", "duplicate_test")
_COLUMNS: Final = (
    "Set",
    "Seed",
    "Bugs",
    "Saved",
    "Lost: never hit, hit, analyzed",
    "Findings",
    "With two bugs",
    "Client named",
    "Function named",
    "Triage CPU",
    "Core-hours",
    "Overrun",
)


def format_trial(trial: TrialScore, *, lists_findings: bool) -> str:
    """Return a line for each bug, the CPU shares and, with `lists_findings`, a line for each finding."""
    report = trial.report
    lines = [f"{trial.bug_set}, seed {trial.seed}: {report['verdict']}, {report['scenario_count']} scenarios"]
    for bug in trial.bugs:
        line = f"  {bug.name:42} {bug.step}"
        if bug.step == "saved":
            line += f", first hit at {bug.first_hit_cpu_seconds:.0f} core-s, findings: {bug.finding_count}"
            line += ", client not named" * (not bug.is_client_named)
            line += ", function not named" * (not bug.is_located)
        lines.append(line)
    seconds_by_kind = report["cpu_seconds_by_kind"]
    seconds_by_kind = {**seconds_by_kind, "other": report["cpu_seconds"] - sum(seconds_by_kind.values())}
    shares = (f"{kind} {seconds / report['cpu_seconds']:.1%}" for kind, seconds in seconds_by_kind.items())
    lines.append(f"  CPU: {', '.join(shares)}")
    blocking = [item for item in report["reports"] if item.get("is_blocking")]
    unlinked = [item for item in blocking if not item.get("merged_into")]
    lines.append(f"  blocking reports: {len(blocking)}, of which {len(unlinked)} are under no other item")
    if lists_findings:
        for finding in sorted(report["findings"], key=lambda finding: trial.labels[finding["id"]]):
            functions = [location["function"] for location in finding.get("locations", [])[:3]]
            lines.append(
                f"  {', '.join(trial.labels[finding['id']]) or '(no single bug)'}: {finding['id']}"
                f"{' (merged)' * bool(finding['merged_into'])}, {finding['hit_count']} hits, "
                f"{finding['minimized_atom_count']} atoms: {finding['summary']} {functions}"
            )
        lines += [f"  {item['id']}: {item['message'][:200]!r}" for item in unlinked]
    return "\n".join(lines)


def _list_cells(trial: TrialScore) -> list[object]:
    report, steps = trial.report, Counter(bug.step for bug in trial.bugs)
    triage_seconds = sum(report["cpu_seconds_by_kind"].get(kind, 0) for kind in _TRIAGE_KINDS)
    return [
        trial.bug_set,
        trial.seed,
        len(trial.bugs),
        steps["saved"],
        f"{steps['never hit']}, {steps['hit']}, {steps['analyzed']}",
        sum(not finding["merged_into"] for finding in report["findings"]),
        trial.mixed_finding_count,
        sum(bug.is_client_named for bug in trial.bugs),
        sum(bug.is_located for bug in trial.bugs),
        f"{triage_seconds / report['cpu_seconds']:.0%}",
        f"{report['cpu_seconds'] / 3600:.2f}",
        f"{report['wall_seconds'] - trial.duration_s:.0f} s",
    ]


def format_table(trials: Iterable[TrialScore]) -> str:
    """Return a Markdown table with a row for each trial."""
    rows: list[Sequence[object]] = [_COLUMNS, ["---"] * len(_COLUMNS), *map(_list_cells, trials)]
    return "\n".join(f"| {' | '.join(map(str, row))} |" for row in rows)
