"""Searches as one executor does, and prints the rule monitor's violations and its share of the CPU time.

python -m benchmarks.rule_monitor CAMPAIGN.toml --core-seconds 600 --output-dir violations
"""

import argparse
import gc
import itertools
import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

from forkhunt.engine.local import LocalEngine
from forkhunt.files.loading import load_campaign
from forkhunt.files.plugins import load_protocol
from forkhunt.model.scenario import Scenario
from forkhunt.model.violation import StepLog, Violation
from forkhunt.model.work import ExploreRequest
from forkhunt.runtimes.work_clock import WORK_PER_SECOND
from forkhunt.simulator.simulator import create_simulator
from forkhunt.triage.replay.inputs.recording import override_protocol

UNIT_WORK = 10 * WORK_PER_SECOND


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("campaign", type=Path)
    parser.add_argument("--core-seconds", type=float, default=60)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--output-dir", type=Path, help="receives the scenario of each report of a violation")
    arguments = parser.parse_args()
    campaign, builds = load_campaign(arguments.campaign)
    protocol = load_protocol(campaign.protocol)
    totals: Counter[str] = Counter()
    first_violations: Counter[str] = Counter()

    def measure_monitor(scenario: Scenario, log: StepLog) -> Sequence[Violation]:
        started = time.process_time_ns()
        violations = protocol.find_violations(scenario, log)
        totals.update(runs=1, nanoseconds=time.process_time_ns() - started)
        first_violations.update(f"{item.client} {item.rule} {item.variant}" for item in violations[:1])
        return violations

    engine = LocalEngine(
        create_simulator(override_protocol(protocol, find_violations=measure_monitor), builds)
    )
    # Loading compiled code is no part of the search.
    corpus = engine.explore(ExploreRequest(0, UNIT_WORK // 10, options=campaign.search)).corpus
    gc.freeze()
    gc.set_threshold(50_000)
    totals.clear()
    started = time.process_time()
    for unit in itertools.count():
        seed = arguments.seed << 32 | unit
        result = engine.explore(ExploreRequest(seed, UNIT_WORK, options=campaign.search, corpus=corpus))
        corpus += result.corpus
        for index, report in enumerate(result.reports if arguments.output_dir else ()):
            if report.kind in ("violation", "equivocation"):
                arguments.output_dir.mkdir(parents=True, exist_ok=True)
                (arguments.output_dir / f"{seed}-{index}.json").write_bytes(report.scenario)
        if (seconds := time.process_time() - started) >= arguments.core_seconds:
            break
    for key, count in sorted(first_violations.items()):
        print(f"{count:8} {key}")
    share = totals["nanoseconds"] / 1e9 / seconds
    print(f"{first_violations.total()} of {totals['runs']} runs have a violation")
    print(f"the monitor took {share:.1%} of {seconds:.0f} core-seconds")


if __name__ == "__main__":
    main()
