"""Core-seconds of the single-node and lifting stages alone, until a lead and until a fork.

Usage: python benchmarks/stages.py CAMPAIGN.toml... [--cap 30] [--trials 3] [--with-clusters]
Builds without a difference run to the cap, and show the stages' throughput.
"""

import argparse
import itertools
import multiprocessing
import statistics
import time
from collections import Counter, defaultdict
from functools import partial
from pathlib import Path
from typing import NamedTuple

from forkhunt.engine.local import LocalEngine, create_engine
from forkhunt.files.loading import load_campaign
from forkhunt.fuzzer.lifting.stake_share import compute_stake_share
from forkhunt.fuzzer.script_stages import create_script_stages
from forkhunt.model.scenario_codec import decode_scenario
from forkhunt.model.work import ExploreRequest, ExploreResult
from forkhunt.triage.unit_result import UnitResultBuilder

UNIT_EVENT_COUNT = 1_000_000


class Trial(NamedTuple):
    path: Path
    lead_seconds: float
    fork_seconds: float
    lead_count: int
    report_count: int
    atom_count: int
    least_stake_share: float
    cpu_seconds: Counter[str]
    execution_count: int


def run_scripts_alone(engine: LocalEngine, request: ExploreRequest) -> ExploreResult:
    builder = UnitResultBuilder(engine.simulator, request.known)
    stages = create_script_stages(request, builder, engine.repairer.repair_builds)
    while builder.compute_cost() < request.event_budget and not builder.hits.candidates:
        stages.run_iteration()
    engine.stage_cpu_seconds = stages.cpu_seconds
    reports = tuple(observed.report for observed in builder.sink.reports)
    entries = tuple(stages.store.new_entries)
    return ExploreResult(
        builder.create_statistics(), entries, tuple(builder.hits.candidates), reports=reports
    )


def run_trial(arguments: tuple[Path, int, float, bool]) -> Trial:
    """Search as one worker does, carrying the corpus from unit to unit."""
    path, seed, cap, has_clusters = arguments
    campaign, builds = load_campaign(path)
    engine = create_engine(campaign.protocol, builds)
    # Loading compiled code is no part of the cost.
    engine.explore(ExploreRequest(seed=0, event_budget=300_000))
    explore = engine.explore if has_clusters else partial(run_scripts_alone, engine)
    started_at = time.process_time()
    corpus, reports, cpu_seconds, lead_seconds, execution_count = (), set(), Counter(), cap, 0
    for unit in itertools.count():
        result = explore(ExploreRequest(seed << 32 | unit, UNIT_EVENT_COUNT, None, 1, corpus=corpus))
        corpus += result.corpus
        cpu_seconds.update(engine.stage_cpu_seconds)
        execution_count += result.statistics.script_count
        reports.update(report.key for report in result.reports if report.is_blocking)
        lead_count = sum(bool(entry.lead) for entry in corpus)
        if lead_count:
            lead_seconds = min(lead_seconds, time.process_time() - started_at)
        if result.candidates or time.process_time() - started_at >= cap:
            break
    atom_count, share = 0, 0.0
    for candidate in result.candidates[:1]:
        scenario = decode_scenario(candidate.scenario, engine.simulator.protocol)
        shares = [compute_stake_share(engine.simulator.protocol, scenario, [name]) for name in builds]
        atom_count, share = candidate.atom_count, min(filter(None, shares))
    fork_seconds = min(cap, time.process_time() - started_at)
    return Trial(
        path,
        lead_seconds,
        fork_seconds,
        lead_count,
        len(reports),
        atom_count,
        share,
        cpu_seconds,
        execution_count,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("campaigns", nargs="+", type=Path)
    parser.add_argument("--trials", type=int, default=3)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--cap", type=float, default=30.0)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--with-clusters", action="store_true", help="run cluster scenarios too")
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.trials)
    jobs = itertools.product(arguments.campaigns, seeds, [arguments.cap], [arguments.with_clusters])
    trials, medians = defaultdict(list), []
    print(f"{'builds':36} {'lead':>5} {'fork':>5}  each fork; leads, reports, atoms, stake; scripts/s")
    with multiprocessing.get_context("spawn").Pool(arguments.jobs, maxtasksperchild=20) as pool:
        for trial in pool.imap(run_trial, jobs):
            (row := trials[trial.path]).append(trial)
            if len(row) == arguments.trials:
                medians.append(statistics.median(each.fork_seconds for each in row))
                lead_seconds = statistics.median(each.lead_seconds for each in row)
                rate = sum(each.execution_count for each in row) / sum(
                    each.cpu_seconds["single_node"] + 1e-9 for each in row
                )
                print(
                    f"{trial.path.parent.name:36} {lead_seconds:5.1f}",
                    f"{medians[-1]:5.1f} ",
                    *(f"{each.fork_seconds:4.1f}" if each.atom_count else "   -" for each in row),
                    *(
                        [getattr(each, name) for each in row]
                        for name in ("lead_count", "report_count", "atom_count")
                    ),
                    [round(each.least_stake_share, 2) for each in row],
                    f"{rate:.0f}",
                    flush=True,
                )
    print(f"geometric mean of the medians: {statistics.geometric_mean(medians):.2f}")


if __name__ == "__main__":
    main()
