"""Puts chosen findings and reports into a cluster."""

import fake_engine
from cluster_harness import ScriptedWorker
from fake_engine import create_cause, create_reproduction, create_statistics
from msgspec import structs

from forkhunt.cluster import tasks
from forkhunt.model.work import Analysis, ExploreResult


def submit_result(cluster, campaign, result):
    """Complete a submitted scenario of `campaign` with `result`."""
    worker = ScriptedWorker(cluster)
    cluster.admin.submit_scenarios(campaign, [repr(result).encode()])
    while isinstance(task := worker.take_task(tasks.BaseTask), tasks.RecheckTask):
        worker.submit_outcome(task, tasks.Rechecked(fake_engine.create_fix()))
    worker.submit_outcome(task, tasks.Explored(result))


def save_causes(cluster, campaign, causes, original=None, minimized=None):
    """Save a finding for each of `causes` in the only unit of `campaign`. Return the ids by signature."""
    worker = ScriptedWorker(cluster)
    pending = {
        original or create_reproduction(cause.signature.encode(), cause.signature): cause for cause in causes
    }
    result = ExploreResult(create_statistics(4), candidates=tuple(pending))
    worker.submit_outcome(worker.take_task(tasks.ExploreTask), tasks.Explored(result))
    while len(findings := list(cluster.admin.list_findings(campaign))) < len(causes):
        if isinstance(task := worker.take_task(tasks.BaseTask), tasks.ConfirmTask):
            worker.complete_confirmation(task)
        else:
            candidate, cause = pending.popitem()
            worker.submit_outcome(task, tasks.Analyzed(Analysis(cause, minimized or candidate)))
    return {finding.signature: finding.id for finding in findings}


def create_causes(client, count):
    return [
        structs.replace(
            create_cause(f"{client}-{index:02}"), clients=(client,), summary=f"{client}: bug {index:02}"
        )
        for index in range(count)
    ]
