"""Whether a frequent bug hides a rare one with the same client and symptom, and what triage costs.

Usage: python benchmarks/frequent_and_rare.py [--jobs 8] [--duration 10m]

Both patches make the C client compute wrong balances. The frequent one rounds transfers down to an
even amount, a trigger that no payload feature names.
"""

import argparse
import os
import tempfile
from pathlib import Path

from campaigns import run_campaign
from seeded_bugs import BUILDS_DIRECTORY, get_campaign_path, load_simulator

from forkhunt.builder.build import build_clients
from forkhunt.engine.local import LocalEngine
from forkhunt.files.bundle import read_bundle
from forkhunt.model.scenario_codec import decode_scenario
from forkhunt.model.work import ExploreRequest

PATCHES = {name: Path(__file__).with_name("patches") / f"{name}.patch" for name in ("frequent", "rare")}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--duration", default="2m")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--prebuilt", action="store_true", help="use the builds of an earlier invocation")
    parser.add_argument(
        "--rates", type=int, metavar="N", help="instead, count each bug's hits in N scenarios"
    )
    arguments = parser.parse_args()
    variants = {name: [path] for name, path in PATCHES.items()} | {"frequent-and-rare": PATCHES.values()}
    for label, patches in () if arguments.prebuilt else variants.items():
        build_clients(BUILDS_DIRECTORY / label, patches=patches)
    if arguments.rates:
        for name in PATCHES:
            request = ExploreRequest(arguments.seed, 1 << 60, arguments.rates, arguments.rates)
            print(f"{name}: {len(LocalEngine(load_simulator(name)).explore(request).candidates)} hits")
        return
    with tempfile.TemporaryDirectory() as directory:
        options = "--jobs", arguments.jobs, "--duration", arguments.duration, "--seed", arguments.seed
        report = run_campaign(get_campaign_path("frequent-and-rare"), Path(directory), *options)
        for finding in report["findings"]:
            minimized = read_bundle(Path(finding["bundle"])).minimized
            scenario = decode_scenario(minimized.scenario, load_simulator("rare").protocol)
            names = [name for name in PATCHES if load_simulator(name).run(scenario).divergences]
            print(
                names,
                f"first hit at {finding['first_hit_cpu_seconds']:.0f} core-s, x{finding['hit_count']}:",
                finding["summary"],
            )
    by_kind = report["cpu_seconds_by_kind"]
    triage_seconds = by_kind.get("analyze", 0) + by_kind.get("confirm", 0)
    hit_share = sum(finding["hit_count"] for finding in report["findings"]) / report["scenario_count"]
    print(f"{report['scenario_count']} scenarios in {report['cpu_seconds']:.0f} core-seconds")
    print(f"analysis and confirmation: {triage_seconds / report['cpu_seconds']:.1%} of CPU")
    print(f"duplicate tests, each about one more run, in {hit_share:.1%} of scenarios")


if __name__ == "__main__":
    main()
