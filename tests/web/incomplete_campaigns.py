"""Each function of `CASES` returns a campaign whose verdict is `incomplete` for one reason."""

from collections.abc import Callable
from typing import NamedTuple

import fake_engine
from cluster_harness import ScriptedWorker, create_spec
from fake_engine import Behavior
from msgspec import structs
from test_later_campaigns import submit_hit
from test_restore import restore_alone

from forkhunt.cluster import api, records, tasks
from forkhunt.cluster.admin.backup import create_backup
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.replication.log import ReplicatedLog
from forkhunt.model.campaign import GateOptions
from forkhunt.model.finding import Report
from forkhunt.model.fixes import FixReason
from forkhunt.model.work import ExploreResult, Observations, Statistics

TRAP = Report("client_failure", "key", "alpha", "a trap", b"trap")
ADMIN, OPERATOR, TEAM = "an admin", "the cluster's operator", "the alpha team"


class Case(NamedTuple):
    """`verb` is part of the command that the page must offer for the reason `code`."""

    code: str
    owner: str
    verb: str
    create_campaign: Callable[..., str]


def run_campaign(cluster, behavior=None, **options):
    if "worker-0" not in cluster.nodes:
        cluster.start_worker("worker-0", 2)
    return cluster.wait_until_settled(cluster.start_campaign(behavior, **{"scenario_limit": 4} | options)).id


def submit_unit(worker, **fields):
    result = ExploreResult(fake_engine.create_statistics(4), **fields)
    worker.submit_outcome(worker.take_task(tasks.ExploreTask), tasks.Explored(result))


def fail_task(worker, task_type):
    for _ in range(tuning.MAX_ATTEMPTS):
        worker.submit_outcome(worker.take_task(task_type), tasks.Failed("out of memory"))


def start_limited(cluster, _):
    return cluster.start_campaign(scenario_limit=4)


def start_unlimited(cluster, _):
    campaign = cluster.start_campaign()
    submit_unit(ScriptedWorker(cluster))
    return campaign


def submit_scenario(cluster, _):
    return cluster.admin.submit_scenarios(ScriptedWorker(cluster).run_clean_campaign(), [b"input"]).id


def start_later_campaign(cluster, _):
    release = (worker := ScriptedWorker(cluster)).run_clean_campaign()
    cluster.start_campaign(Behavior(salt=1), scenario_limit=4)
    submit_hit(cluster, worker.take_task(tasks.ExploreTask), b"first")
    worker.pass_reruns(release)
    return release


def stop_early(cluster, _):
    return cluster.admin.stop_campaign(cluster.start_campaign(scenario_limit=4)).id


def miss_minimum(cluster, _):
    return run_campaign(cluster, gate=GateOptions(min_unique_scenarios=7))


def repeat_build(cluster, monkeypatch):
    """Only an earlier release accepted such a campaign."""
    builds = fake_engine.write_builds(cluster.directory / "inputs", Behavior())
    builds["beta"] = builds["alpha"]
    with monkeypatch.context() as patch:
        patch.setattr(api.BuildSet, "describe_repeated_build", lambda _: None)
        patch.setattr("forkhunt.cluster.coordinator.http.validation.validate_spec", lambda _: None)
        return cluster.admin.start_campaign(create_spec(builds, scenario_limit=4), builds).id


def restore_cluster(cluster, _):
    campaign = ScriptedWorker(cluster).run_clean_campaign()
    create_backup(cluster.config, "admin", cluster.directory / "backup")
    restore_alone(cluster, cluster.directory / "backup")
    return campaign


def retire_builds(cluster, _):
    return cluster.admin.retire_campaign(run_campaign(cluster)).id


def prune_builds(cluster, monkeypatch):
    campaign = retire_builds(cluster, monkeypatch)
    assert cluster.admin.prune_data(0).build_set_count == 1
    return campaign


def reject_scenario(cluster, _):
    earlier = cluster.admin.stop_campaign(cluster.start_campaign(Behavior(salt=1))).id
    cluster.admin.submit_scenarios(earlier, [b"input"])
    (worker := ScriptedWorker(cluster)).complete_unit(worker.take_task(tasks.ScenarioTask))
    campaign = cluster.admin.stop_campaign(cluster.start_campaign()).id
    outcome = tasks.Explored(ExploreResult(Statistics(rejected_scenario_count=1)))
    worker.submit_outcome(worker.take_task(tasks.RerunTask), outcome)
    return campaign


def quarantine_task(cluster, monkeypatch):
    campaign = submit_scenario(cluster, monkeypatch)
    fail_task(ScriptedWorker(cluster), tasks.ScenarioTask)
    return campaign


def break_build(cluster, _):
    return run_campaign(cluster, Behavior(defect="unloadable"))


def fail_minimization(cluster, _):
    cluster.start_campaign(Behavior(traps=("trap",)), scenario_limit=4)
    submit_unit(worker := ScriptedWorker(cluster), reports=(TRAP,))
    fail_task(worker, tasks.MinimizeTask)
    return cluster.start_campaign(Behavior(salt=1), scenario_limit=4)


def fail_analysis(cluster, _):
    return run_campaign(cluster, Behavior(bugs={"bug": 1}, defect="fails_analysis"), scenario_limit=1)


def follow_failed_analysis(cluster, monkeypatch):
    fail_analysis(cluster, monkeypatch)
    return run_campaign(cluster, Behavior(salt=1))


def fail_replays(cluster, _):
    return run_campaign(cluster, Behavior(bugs={"bug": 1}, defect="fails_replays"), scenario_limit=1)


def omit_hits(cluster, monkeypatch):
    for name in ("MAX_HITS_PER_CLASS", "MAX_HITS_PER_CAUSE", "RESERVED_HITS_PER_CLASS", "MAX_KEPT_HITS"):
        monkeypatch.setattr(tuning, name, 1)
    run_campaign(cluster, Behavior(constant_report="client_failure"), scenario_limit=200)
    return run_campaign(cluster)


def drop_hits(cluster, monkeypatch):
    append_record = ReplicatedLog.append_record

    def append_as_earlier_version(log, record):
        is_completion = isinstance(record, records.TaskCompleted)
        return append_record(log, structs.replace(record, dropped_hit_count=5) if is_completion else record)

    with monkeypatch.context() as patch:
        patch.setattr(ReplicatedLog, "append_record", append_as_earlier_version)
        run_campaign(cluster, Behavior("earlier"))
    return run_campaign(cluster)


def save_report(cluster, _):
    campaign = cluster.start_campaign(Behavior(traps=("trap",)), scenario_limit=4)
    submit_unit(worker := ScriptedWorker(cluster), reports=(TRAP,))
    worker.submit_outcome(worker.take_task(tasks.MinimizeTask), tasks.Minimized(TRAP))
    return campaign


def waive_frequent_report(cluster, monkeypatch):
    campaign = save_report(cluster, monkeypatch)
    cluster.admin.submit_scenarios(campaign, [b"input"])
    observations = Observations(untested_counts=((TRAP.identity, 5),))
    outcome = tasks.Explored(ExploreResult(Statistics()), observations=observations)
    (worker := ScriptedWorker(cluster)).submit_outcome(worker.take_task(tasks.ScenarioTask), outcome)
    [report] = cluster.admin.get_verdict(campaign).blocking_reports
    cluster.admin.make_decision(api.DecisionRequest("waiver", "waive", report, "known", campaign))
    return campaign


def hold_fix(code):
    def create_campaign(cluster, _):
        (worker := ScriptedWorker(cluster)).save_finding("bug")
        campaign = cluster.start_campaign(Behavior(salt=1), scenario_limit=4)
        result = fake_engine.create_fix(FixReason(code, ("alpha",)))
        worker.submit_outcome(worker.take_task(tasks.RecheckTask), tasks.Rechecked(result))
        return campaign

    return create_campaign


CASES = {
    "open": Case("open", OPERATOR, "--wait", start_limited),
    "open without a limit": Case("open", ADMIN, "campaign stop", start_unlimited),
    "work": Case("work", OPERATOR, "--wait", submit_scenario),
    "work of a later campaign": Case("work", ADMIN, "campaign revive", start_later_campaign),
    "stopped": Case("stopped", ADMIN, "--seed 1", stop_early),
    "minimum": Case("minimum", ADMIN, "--scenarios 14", miss_minimum),
    "repeated_build": Case("repeated_build", ADMIN, "CAMPAIGN.toml", repeat_build),
    "restored": Case("restored", ADMIN, "findings waive", restore_cluster),
    "retired": Case("retired", ADMIN, "campaign revive", retire_builds),
    "pruned": Case("retired", ADMIN, "CAMPAIGN.toml", prune_builds),
    "rejected": Case("rejected", ADMIN, "findings waive", reject_scenario),
    "quarantined": Case("quarantined", OPERATOR, "campaign start campaign-", quarantine_task),
    "unloadable build": Case("quarantined", ADMIN, "CAMPAIGN.toml", break_build),
    "unsaved after a failed task": Case("unsaved", OPERATOR, "campaign start campaign-", fail_minimization),
    "unsaved": Case("unsaved", ADMIN, "findings waive", follow_failed_analysis),
    "unreproduced": Case("unreproduced", ADMIN, "findings waive", fail_analysis),
    "unconfirmed": Case("unconfirmed", ADMIN, "findings waive", fail_replays),
    "omitted_hits": Case("omitted_hits", ADMIN, "findings waive", omit_hits),
    "dropped_hits": Case("dropped_hits", ADMIN, "findings waive", drop_hits),
    "report": Case("report", TEAM, "findings export", save_report),
    "unexplained": Case("unexplained", ADMIN, "findings waive", waive_frequent_report),
    "weak evidence": Case("inconclusive", ADMIN, "findings close", hold_fix("weak_evidence")),
    "unknown culprit": Case("inconclusive", ADMIN, "findings blame", hold_fix("tie")),
    "remaining symptom": Case("inconclusive", TEAM, "findings export", hold_fix("same_symptom")),
    "unverified successor": Case("inconclusive", ADMIN, "findings waive", hold_fix("unverified_successor")),
}
