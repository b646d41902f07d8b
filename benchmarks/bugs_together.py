"""Root causes saved by a real campaign, with many bugs planted at once.

Usage: python benchmarks/bugs_together.py [DIRECTORY]... --core-hours 2 --trials 3

Each DIRECTORY (default: clients/bugs) holds NAME/bug.patch. A bug's patched functions are those whose text
the patch changes, unless DIRECTORY/index.json lists them: {"NAME": {"functions": ["f", ...]}, ...}.

A finding counts for a bug if its minimized form diverges with that bug alone. A form that needs two
bugs at once counts for those of the blamed client whose removal makes it agree.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from campaigns import run_campaign
from mutants.drawing import list_functions
from mutants.languages import REPOSITORY_ROOT
from seeded_bugs import BUILDS_DIRECTORY, get_campaign_path, load_simulator

from forkhunt.builder.build import build_clients
from forkhunt.builder.patches import NATIVE_BUG_PREFIX
from forkhunt.builder.recipes import CLIENTS_DIRECTORY
from forkhunt.files.bundle import read_bundle
from forkhunt.files.plugins import load_protocol
from forkhunt.model.errors import InputError
from forkhunt.model.scenario_codec import decode_scenario

# Leaves room for start-up, the servers and the last triage, since all CPU counts.
SEARCH_SHARE = 0.93
UNEXPLAINED = "(no bug of the blamed client)"
TRIAGE_KINDS = ("analyze", "confirm", "minimize")


class PlantedBug(NamedTuple):
    """`functions` has the patched functions by client."""

    name: str
    patch: Path
    functions: dict[str, set[str]]


def find_patched_functions(patch: Path) -> dict[str, set[str]]:
    """Return, by client, the functions that `patch` adds or changes."""
    functions: dict[str, set[str]] = {}
    for client, file in re.findall(r"^\+\+\+ b/clients/(\w+)/(\S+)", patch.read_text(), re.MULTILINE):
        path = Path("clients", client, file)
        with tempfile.TemporaryDirectory() as root:
            shutil.copytree(REPOSITORY_ROOT / path.parent, root / path.parent)
            # Hunks for files in other directories fail, which is harmless.
            subprocess.run(["patch", "-p1", "-f", "-i", patch], cwd=root, capture_output=True, check=False)
            versions = [base / path for base in (REPOSITORY_ROOT, Path(root))]
            old, new = (
                set(list_functions(client, each.read_bytes() if each.exists() else b"")) for each in versions
            )
        functions.setdefault(client, set()).update(name for name, _ in new - old)
    return functions


def load_bugs(directories: list[Path], selection: str | None) -> list[PlantedBug]:
    """Return the bugs in `directories`, or those that the comma-separated `selection` names."""
    bugs = []
    for directory in directories:
        index_path = directory / "index.json"
        index = json.loads(index_path.read_text()) if index_path.exists() else {}
        index = {entry["name"]: entry for entry in index} if isinstance(index, list) else index
        for patch in sorted(directory.absolute().glob("*/bug.patch")):
            name = patch.parent.name
            if name in selection.split(",") if selection else not name.startswith(NATIVE_BUG_PREFIX):
                functions = find_patched_functions(patch)
                if listed := index.get(name, {}).get("functions"):
                    functions = {client: set(map(get_short_name, listed)) for client in functions}
                bugs.append(PlantedBug(name, patch, functions))
    return bugs


def get_short_name(function: str) -> str:
    """Return the name of `function` without its type or module."""
    return re.split(r"::|\.", function)[-1]


def build_variant(label: str, bugs: list[PlantedBug]) -> str:
    build_clients(BUILDS_DIRECTORY / label, patches=[bug.patch for bug in bugs])
    return label


def label_finding(finding: dict, bugs: list[PlantedBug], prefix: str) -> tuple[list[str], bool]:
    """Return the bugs that `finding` counts for, and whether they need no other bug."""
    minimized = read_bundle(Path(finding["bundle"])).minimized
    scenario = decode_scenario(minimized.scenario, load_protocol("nerova"))

    def is_diverging(label: str) -> bool:
        return load_simulator(label).run(scenario).get_divergence(minimized.height) is not None

    def is_necessary(bug: PlantedBug) -> bool:
        try:
            others = [other for other in bugs if other != bug]
            return not is_diverging(build_variant(f"{prefix}/without-{bug.name}", others))
        except InputError:
            return False

    sufficient = [bug for bug in bugs if is_diverging(f"{prefix}/{bug.name}")]
    if len(sufficient) == 1:
        return [sufficient[0].name], True
    # Other bugs may make the same scenario diverge too, without being what this run hit.
    suspects = [bug for bug in sufficient or bugs if bug.functions.keys() & set(finding["clients"])]
    if len(suspects) > 1 or not sufficient:
        suspects = list(filter(is_necessary, suspects)) or (suspects if sufficient else [])
    return [bug.name for bug in suspects or sufficient], bool(sufficient)


def is_located(finding: dict, bug: PlantedBug) -> bool:
    """Test whether one of the first three locations of `finding` is a patched function of `bug`."""
    locations = finding.get("locations", [])[:3]
    return any(
        get_short_name(each["function"]) in bug.functions.get(each["client"], ()) for each in locations
    )


def print_trial(report: dict, bugs: list[PlantedBug], prefix: str, *, is_verbose: bool) -> None:
    by_id = {finding["id"]: finding for finding in report["findings"]}
    findings_by_bug, bugs_by_group, saved = defaultdict(list), defaultdict(set), set()
    for finding in by_id.values():
        names, is_sufficient = label_finding(finding, bugs, prefix)
        saved.update(names if is_sufficient else ())
        root = finding
        while root["merged_into"]:
            root = by_id[root["merged_into"]]
        bugs_by_group[root["id"]].update(names)
        for name in names or [UNEXPLAINED]:
            findings_by_bug[name].append(finding)
    located_count = 0
    for bug in [*bugs, PlantedBug(UNEXPLAINED, Path(), {})]:
        findings = sorted(findings_by_bug[bug.name], key=lambda finding: -finding["hit_count"])
        unmerged = [finding for finding in findings if not finding["merged_into"]]
        has_location = bool(findings) and is_located((unmerged or findings)[0], bug)
        located_count += has_location
        first = min((finding["first_hit_cpu_seconds"] or 0 for finding in findings), default=None)
        details = (
            ""
            if first is None
            else f"first hit at {first:.0f} core-s, {'' if has_location else 'not '}located"
        )
        print(f"{bug.name:40} {len(unmerged)} findings, {len(findings)} ids", details)
        for finding in findings if is_verbose else ():
            counts = f"x{finding['hit_count']} {finding['minimized_atom_count']} atoms"
            functions = [each["function"] for each in finding.get("locations", [])[:3]]
            print(f"    {finding['id']} {counts}: {finding['summary']} {functions}")
    id_counts = [len(findings_by_bug[bug.name]) for bug in bugs if findings_by_bug[bug.name]]
    found_count, by_kind = max(1, len(id_counts)), report["cpu_seconds_by_kind"]
    shares = {kind: f"{seconds / report['cpu_seconds']:.1%}" for kind, seconds in by_kind.items()}
    linked_count = sum(bool(each.get("merged_into")) for each in report["reports"])
    triage_share = sum(by_kind.get(kind, 0) for kind in TRIAGE_KINDS) / report["cpu_seconds"]
    print(
        f"saved {len(saved)} of {len(bugs)} bugs ({len(id_counts)} if forms that need two bugs count)",
        f"in {report['cpu_seconds'] / 3600:.2f} core-hours and {report['scenario_count']} scenarios",
        f"\nfor each bug: {len(bugs_by_group) / found_count:.2f} unmerged findings,",
        f"{len(by_id) / found_count:.2f} ids (at most {max(id_counts, default=0)})",
        f"\nfindings with two bugs: {sum(len(names) > 1 for names in bugs_by_group.values())}",
        f"\npatched function among the first three locations: {located_count / found_count:.0%}",
        f"\nreports: {len(report['reports'])}, linked: {linked_count}",
        f"\nCPU: triage {triage_share:.1%}; {shares}",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("directories", nargs="*", type=Path, default=[CLIENTS_DIRECTORY / "bugs"])
    parser.add_argument("--bugs", help="comma-separated names (default: all but the native bugs)")
    parser.add_argument("--core-hours", type=float, default=2)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--trials", type=int, default=3)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--forkhunt", type=Path, help="another checkout's executable, to run the campaigns")
    parser.add_argument("--label", default="together", help=f"directory for the builds in {BUILDS_DIRECTORY}")
    parser.add_argument(
        "--keep", type=Path, help="directory for the campaigns; finished ones are only scored"
    )
    parser.add_argument("--verbose", action="store_true")
    arguments = parser.parse_args()
    bugs, prefix = load_bugs(arguments.directories, arguments.bugs), arguments.label
    with ThreadPoolExecutor(min(6, arguments.jobs)) as pool:
        list(pool.map(lambda bug: build_variant(f"{prefix}/{bug.name}", [bug]), bugs))
    path = get_campaign_path(build_variant(f"{prefix}/all", bugs))
    duration = f"{int(SEARCH_SHARE * arguments.core_hours * 3600 / arguments.jobs)}s"
    with tempfile.TemporaryDirectory() as temporary:
        for seed in range(arguments.first_seed, arguments.first_seed + arguments.trials):
            directory = (arguments.keep or Path(temporary)) / f"trial-{seed}"
            report_path = directory / "report.json"
            if not report_path.exists():
                options = "--jobs", arguments.jobs, "--duration", duration, "--seed", seed
                report_path.write_text(
                    json.dumps(run_campaign(path, directory, *options, executable=arguments.forkhunt))
                )
            print_trial(json.loads(report_path.read_text()), bugs, prefix, is_verbose=arguments.verbose)


if __name__ == "__main__":
    main()
