"""Tests the fix of each seeded bug on releases that fix, keep, narrow or revert it (docs/benchmarks.md).

It exits with 1 if a kept bug is `fixed`, or a true fix needs a second decision.
"""

import argparse
import json
import os
import re
import shutil
import sys
from collections import Counter
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Final, NamedTuple

from benchmarks.campaigns import run_campaign
from benchmarks.releases.subjects import Subject, list_subjects
from forkhunt.engine.local import LocalEngine, create_engine
from forkhunt.model.fixes import FixResult, FixTarget
from forkhunt.model.scenario_codec import encode_scenario
from forkhunt.model.work import VerifyRequest

_TRUE_FIXES: Final = ("fix", "fix_with_edits")
# These follow `fix_with_edits`, once that is fixed or closed.
_LATER_FIX, _REVERT = "later_release", "revert"
_CLUSTER_SCENARIO_COUNTS: Final = 300, 10


class Pair(NamedTuple):
    """The outcome of one test. `group` is "wasm", "daemon" or "cluster". `kind` describes the release."""

    group: str
    bug: str
    kind: str
    status: str
    details: list[str]
    cpu_seconds: float


def _parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bugs", default="", help="a regular expression that selects bugs by name")
    parser.add_argument(
        "--cluster",
        nargs="*",
        default=["expiry-signed", "finalize-on-prevote-quorum", "memo-size-cap"],
        help="the bugs that also go through a cluster",
    )
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--output-dir", type=Path, default=Path("build/releases"))
    return parser.parse_args()


def _read_cpu_seconds() -> float:
    """Daemons run in child processes."""
    return sum(os.times()[:4])


def _find_target(engine: LocalEngine, subject: Subject) -> FixTarget:
    """Return the minimized finding or report that a campaign saves for the witness."""
    result = engine.run_scenarios([encode_scenario(subject.witness)], ())
    for original in result.candidates[:1]:
        analysis = engine.analyze(original, ())
        if analysis.minimized:
            return FixTarget(analysis.cause, (analysis.minimized,), (original,))
    for report in result.reports:
        if report.is_blocking:
            return FixTarget(report=engine.minimize_report(report))
    raise RuntimeError(f"the witness of {subject.name} shows no bug")


def _run_engine_pairs(arguments: argparse.Namespace, subject: Subject) -> Iterator[Pair]:
    load_release = partial(subject.load_release, arguments.output_dir / "builds")
    old_builds = load_release(0)
    target = _find_target(create_engine(subject.protocol, old_builds), subject)
    releases = [
        ("fix", None, None),
        ("edits", 0, 0),
        ("fix_with_edits", None, 0),
        (_LATER_FIX, None, 1),
        (_REVERT, 0, 1),
    ]
    releases += (("partial_fix", index, None) for index in range(1, len(subject.bugs)))
    results: dict[str, FixResult] = {}
    for kind, bug_index, edit_index in releases:
        engine = create_engine(subject.protocol, load_release(bug_index, edit_index))
        accepted = results["fix_with_edits"] if kind in (_LATER_FIX, _REVERT) else FixResult("fixed")
        keys = accepted.keys
        start_s = _read_cpu_seconds()
        fix = results[kind] = engine.verify(
            VerifyRequest(target, arguments.seed, accepted_keys=keys, earlier_changes=accepted.changes),
            old_builds,
        ).fix
        is_closed = fix.status == "inconclusive" and set(fix.keys) <= set(keys)
        details = [reason.code for reason in fix.reasons] + [item.kind for item in fix.evidence]
        group = "daemon" if subject.protocol == "daemon" else "wasm"
        yield Pair(
            group,
            subject.name,
            kind,
            "fixed" if is_closed else fix.status,
            details,
            _read_cpu_seconds() - start_s,
        )


def _run_cluster_pairs(arguments: argparse.Namespace, subject: Subject) -> Iterator[Pair]:
    """Each release gets a campaign in one data directory. Its findings and its verdict give the status."""
    directory = arguments.output_dir / "clusters" / subject.name
    shutil.rmtree(directory, ignore_errors=True)
    releases = [
        ("bug", 0, None),
        ("edits", 0, 0),
        ("fix_with_edits", None, 0),
        (_LATER_FIX, None, 1),
        (_REVERT, 0, 1),
    ]
    status = ""
    for kind, bug_index, edit_index in releases:
        if kind == _LATER_FIX and status != "fixed":
            continue  # It would need a closure first, which the engine's pairs cover.
        path = subject.build_release(arguments.output_dir / "cluster-builds", bug_index, edit_index)
        scenario_count = _CLUSTER_SCENARIO_COUNTS[kind != "bug"]
        report = run_campaign(
            path, directory, "--jobs", 2, "--seed", arguments.seed, "--scenarios", scenario_count
        )
        statuses = Counter(finding["status"] for finding in report["findings"])
        if kind == "bug" and not statuses:
            raise RuntimeError(f"a campaign of {scenario_count} scenarios did not find {subject.name}")
        is_fixed = report["verdict"] == "clean" if bug_index is None else "fixed" in statuses
        status = "fixed" if is_fixed else "reproduces" if report["verdict"] == "blocked" else "inconclusive"
        details = [report["verdict"], *(f"{count} {name}" for name, count in sorted(statuses.items()))]
        details += (reason["message"] for reason in report["reasons"] if report["verdict"] == "incomplete")
        if kind != "bug":
            yield Pair("cluster", subject.name, kind, status, details, report["cpu_seconds"])
    shutil.rmtree(directory)


def _run_subject(arguments: argparse.Namespace, subject: Subject, has_cluster: bool) -> list[Pair]:
    pairs = []
    for pair in (_run_cluster_pairs if has_cluster else _run_engine_pairs)(arguments, subject):
        print(json.dumps(pair._asdict() | {"cpu_seconds": round(pair.cpu_seconds, 1)}), flush=True)
        pairs.append(pair)
    return pairs


def _print_summary(pairs: Sequence[Pair]) -> bool:
    """Return whether no kept bug is fixed, and no true fix needs a second decision."""
    is_passed = True
    for group in sorted({pair.group for pair in pairs}):
        members = [pair for pair in pairs if pair.group == group]

        def count_fixed(kinds: Sequence[str], members: Sequence[Pair] = members) -> tuple[int, int]:
            statuses = [pair.status for pair in members if pair.kind in kinds]
            return statuses.count("fixed"), len(statuses)

        kept, first, later = map(count_fixed, (("edits", "partial_fix", _REVERT), _TRUE_FIXES, (_LATER_FIX,)))
        print(
            f"{group}: {len(members)} pairs; kept bugs that are fixed: {kept[0]} of {kept[1]}; "
            f"true fixes without a closure: {first[0]} of {first[1]}; "
            f"later releases without a decision: {later[0]} of {later[1]}; "
            f"most CPU time: {max(pair.cpu_seconds for pair in members):.0f} s"
        )
        is_passed &= kept[0] == 0 and later[0] == later[1]
    return is_passed


def main() -> None:
    """Run the benchmark."""
    arguments, subjects = _parse_arguments(), list_subjects()
    trials = [(subject, True) for subject in subjects if subject.name in arguments.cluster]
    trials += ((subject, False) for subject in subjects if re.search(arguments.bugs, subject.name))
    # A process keeps the memory of every build that it has loaded.
    with ProcessPoolExecutor(arguments.jobs, max_tasks_per_child=1) as pool:
        futures = [pool.submit(_run_subject, arguments, *trial) for trial in trials]
        pairs = [pair for future in futures for pair in future.result()]
    sys.exit(0 if _print_summary(pairs) else 1)
