"""Writes a backup in which an earlier release stored waivers of inconclusive fixes, and their verdicts.

Usage, with that release and its tests/cluster on the path: python create_inconclusive_fixture.py DIRECTORY
"""

import json
import sys
import tempfile
from contextlib import closing
from pathlib import Path

from cluster_harness import COORDINATORS, STORAGE_NODES, ScriptedWorker, ThreadCluster
from fake_engine import Behavior, create_statistics
from msgspec import structs

from forkhunt.cluster import api, tasks
from forkhunt.cluster.admin.backup import create_backup
from forkhunt.model import work
from forkhunt.model.finding import Report

REPORTS = tuple(Report("client_failure", key, "alpha", f"trap in {key}", key.encode()) for key in "ab")
FINDING_REASONS = ("alpha halts", "other timings rarely show the bug on the old builds")
REPORT_REASONS = ("client_failure in alpha: alpha still does what the faulty build did",)


def complete_tasks(cluster: ThreadCluster, worker: ScriptedWorker, campaign: str) -> None:
    """Give every test of a fix an inconclusive result."""
    while not cluster.admin.get_campaign(campaign).is_settled:
        for task in worker.poll_tasks():
            kind = tasks.get_kind(task)
            if kind == "recheck":
                result = work.RecheckResult(work.Statistics(), inconclusive_reasons=FINDING_REASONS)
                outcome = tasks.Rechecked(result)
            elif kind == "minimize":
                report = cluster.admin.get_report(task.report_id).report
                outcome = tasks.Minimized(structs.replace(report, minimized_scenario=report.scenario * 2))
            elif kind == "submitted":
                outcome = tasks.Explored(work.ExploreResult(work.Statistics(), reports=REPORTS))
            else:
                outcome = tasks.Explored(work.ExploreResult(create_statistics(4)))
            # Before reports were minimized, their reruns could not be inconclusive.
            if "report" in getattr(task, "batch_kind", "") and hasattr(work, "Observations"):
                observations = work.Observations(inconclusive_reasons=REPORT_REASONS)
                outcome = structs.replace(outcome, observations=observations)
            worker.submit_outcome(task, outcome)


def create_fixture(output_directory: Path, temporary_directory: Path) -> None:
    with closing(ThreadCluster(temporary_directory / "cluster")) as cluster:
        cluster.start_nodes(*STORAGE_NODES, *COORDINATORS)
        cluster.wait_until_ready()
        worker, admin = ScriptedWorker(cluster), cluster.admin
        campaigns = {"faulty": worker.save_finding("bug")}
        admin.submit_scenarios(campaigns["faulty"], [b"traps"])
        complete_tasks(cluster, worker, campaigns["faulty"])
        for salt, name in enumerate(("waived", "unwaived"), 1):
            campaigns[name] = cluster.start_campaign(Behavior(salt=salt), scenario_limit=4)
            complete_tasks(cluster, worker, campaigns[name])
        for reason in admin.get_verdict(campaigns["waived"]).reasons:
            assert reason.code == "inconclusive"
            admin.make_decision(
                api.DecisionRequest(reason.subject, "waive", reason.subject, "fixed", campaigns["waived"])
            )
        verdicts = [admin.get_verdict(campaign).verdict for campaign in campaigns.values()]
        assert verdicts == ["blocked", "clean", "incomplete"]
        stored = {
            "campaigns": campaigns,
            "findings": cluster.list_finding_ids(),
            "reports": sorted(report.id for report in admin.list_reports(campaigns["faulty"])),
            "waivers": sorted(waiver.subject for waiver in admin.get_verdict(campaigns["waived"]).waivers),
        }
        create_backup(cluster.config, "admin", output_directory)
    (output_directory / "ids.json").write_text(json.dumps(stored, indent=2) + "\n")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        create_fixture(Path(sys.argv[1]), Path(directory))
