"""The index of active work agrees with a full scan, for every kind of evidence, failure and decision."""

import random
from typing import get_args

import fake_engine
import msgspec
import pytest
from test_stored_history import WORKER, create_spec, run_task

from benchmarks.memory_cluster import MemoryCluster
from forkhunt.cluster import api, records, tasks
from forkhunt.cluster.batches import create_hit_batches
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.scheduling.shares import find_awaited_builds
from forkhunt.cluster.coordinator.state import reruns
from forkhunt.cluster.coordinator.state.activity import CHECK_KINDS, ActivityIndex
from forkhunt.cluster.coordinator.state.state import BuildState, CoordinatorState
from forkhunt.cluster.entries import get_payload_data
from forkhunt.model.campaign import GateOptions
from forkhunt.model.finding import Report
from forkhunt.model.work import Analysis, Confirmation, ExploreResult

pytestmark = pytest.mark.slow


STEP_COUNT = 300


def list_all_segments(activity: ActivityIndex, builds: BuildState) -> list[str]:
    """Replaces `ActivityIndex.list_segments_to_visit` with a full scan."""
    return list(activity._state.regression_sets[builds.build_set.protocol].segments)


class RandomHistory:
    def __init__(self, seed: int):
        self.cluster = MemoryCluster()
        self.held: list[tasks.Assignment] = []
        self._random = random.Random(seed)

    def run_step(self, step: int) -> None:
        cluster, generator = self.cluster, self._random
        if step == 0 or generator.random() < 0.06:
            self._start_campaign(step)
        if generator.random() < 0.1:
            operations = self._submit_scenario, self._resume_campaign, self._stop_campaign, self._waive_reason
            generator.choice(operations)(generator.choice(list(cluster.state.campaigns.values())), step)
        self.held += cluster.poll_tasks(WORKER, 6, max(0, 6 - len(self.held)))
        for _ in range(min(len(self.held), 2)):
            assignment = self.held.pop(generator.randrange(len(self.held)))
            cluster.submit_outcome(WORKER, assignment.task, self._choose_outcome(assignment, step), 1.0)

    def _start_campaign(self, step: int) -> None:
        generator = self._random
        gate = GateOptions(blocking_reports=("lag",) if generator.random() < 0.1 else ())
        spec = create_spec(generator.randrange(8), seed=step, gate=gate)
        builds = spec.build_set.builds | ({"gamma": spec.build_set.builds["beta"]} if step % 5 == 1 else {})
        build_set = api.BuildSet("other" if step % 7 == 1 else "fake", 1, builds)
        self.cluster.start_campaign(msgspec.structs.replace(spec, build_set=build_set))

    def _submit_scenario(self, campaign, step: int) -> None:
        position = self.cluster.log.append_payload([b"submitted %d" % step])
        task = tasks.ScenarioTask(
            id=f"submitted-{step}", build_set=campaign.build_set, campaign=campaign.id, scenarios=position
        )
        self.cluster.save_record(records.TaskAdded(task))

    def _resume_campaign(self, campaign, step: int) -> None:
        all_builds = self.cluster.state.get_equivalent_builds(campaign.build_set)
        attempts = tuple(
            item.attempt for one in all_builds for key in one.failures for item in one.failures[key]
        )
        self.cluster.save_record(records.CampaignResumed(campaign.id, campaign.resume_count + 1, attempts))

    def _stop_campaign(self, campaign, step: int) -> None:
        self.cluster.save_record(records.CampaignClosed(campaign.id, "stopped", 0.0))

    def _waive_reason(self, campaign, step: int) -> None:
        digest_key = self.cluster.state.builds[campaign.build_set].digest_key
        reasons = self.cluster.get_status(campaign.id).verdict.reasons
        if subjects := [reason.subject for reason in reasons if reason.subject]:
            subject = self._random.choice(subjects)
            decision = api.Decision(str(step), "waive", subject, digest_key, "accepted", "admin", 0.0)
            self.cluster.save_record(records.DecisionMade(decision))

    def _choose_outcome(self, assignment: tasks.Assignment, step: int) -> tasks.Outcome:
        generator, scenario = self._random, b"scenario %d" % step
        if generator.random() < 0.15:
            return tasks.Failed("a failure")
        is_unusual, bug = generator.random() < 0.2, f"bug-{generator.randrange(2)}"
        kind = generator.choice(["client_failure", "lag"])
        report = Report(kind, f"key-{generator.randrange(2)}", "alpha", "a message", scenario)
        match task := assignment.task:
            case tasks.ExploreTask() | tasks.ScenarioTask() | tasks.RerunTask():
                rate = 0.02 if isinstance(task, tasks.RerunTask) else 0.25
                hits = [b"%s %d" % (scenario, index) for index in range(generator.choice([0, 1, 40]))]
                result = ExploreResult(
                    fake_engine.create_statistics(4),
                    candidates=(fake_engine.create_reproduction(scenario, bug),)
                    * (generator.random() < rate),
                    reports=(report,) * (generator.random() < rate),
                )
                batches = create_hit_batches(hits, bug if is_unusual else "")
                return tasks.Explored(result, hit_batches=batches)
            case tasks.AnalyzeTask() if is_unusual:
                return tasks.Analyzed(Analysis())
            case tasks.ConfirmTask() if is_unusual:
                return tasks.Confirmed((Confirmation(task.replay_count, 0),) * len(task.forms))
        return self.pass_task(assignment, bug)[0]

    def pass_task(self, assignment: tasks.Assignment, bug: str = "bug-0") -> tuple[tasks.Outcome, float]:
        """Return an outcome without new evidence."""
        if isinstance(task := assignment.task, tasks.MinimizeTask):
            data = get_payload_data(self.cluster.log.records[task.report[1]])
            report = msgspec.msgpack.decode(data, type=Report)
            return tasks.Minimized(msgspec.structs.replace(report, minimized_scenario=report.scenario)), 1.0
        return run_task(assignment, bug if isinstance(task, tasks.AnalyzeTask) else None)


def assert_equal_to_full_scan(cluster: MemoryCluster, monkeypatch: pytest.MonkeyPatch) -> None:
    """The copy of the state has new indexes, in which every build set is busy and an origin."""
    actual = [cluster.get_status(campaign) for campaign in cluster.state.campaigns]
    activity, copy = cluster.state.get_activity(), MemoryCluster()
    state = copy.state
    state.replace_content(
        msgspec.msgpack.decode(msgspec.msgpack.encode(cluster.state), type=CoordinatorState)
    )
    for builds in state.builds.values():
        evidence = state.get_activity().get_evidence(builds)
        for table in (
            evidence.origins,
            evidence.adding,
            evidence.reporting,
            state.get_activity().busy,
        ):
            table[builds.id] = builds
    with monkeypatch.context() as context:
        context.setattr(ActivityIndex, "list_segments_to_visit", list_all_segments)
        assert actual == [copy.get_status(campaign) for campaign in state.campaigns]
        for builds in reruns.select_builds_with_checks(state, state.builds):
            assert builds.id in activity.backlog or builds.id in activity.busy
    for builds in state.builds.values():
        has_tasks = any(items for kind, items in builds.tasks.items() if kind not in CHECK_KINDS)
        assert (builds.id in activity.busy) == bool(has_tasks or builds.find_confirmed_occurrences())


@pytest.mark.parametrize("seed", range(8))
def test_statuses_equal_those_of_a_full_scan_and_every_campaign_settles(seed, monkeypatch):
    for name, value in {"MAX_SERVED_OLD_BUILD_SETS": 2, "MAX_OLD_VISITS": 3, "MAX_ATTEMPTS": 2}.items():
        monkeypatch.setattr(tuning, name, value)
    history = RandomHistory(seed)
    cluster = history.cluster
    for step in range(STEP_COUNT):
        history.run_step(step)
        # A query indexes the changes, so most steps have none.
        if step % 10 == seed:
            assert_equal_to_full_scan(cluster, monkeypatch)
    for assignment in history.held:
        cluster.submit_outcome(WORKER, assignment.task, *history.pass_task(assignment))
    cluster.run_until_idle(history.pass_task)
    assert_equal_to_full_scan(cluster, monkeypatch)
    assert [key for key in cluster.state.campaigns if not cluster.get_status(key).is_settled] == []
    kinds = {
        item.kind for value in cluster.state.regression_sets.values() for item in value.segments.values()
    }
    assert len(kinds.intersection(get_args(tasks.BatchKind))) >= 3


def test_duplicate_of_an_earlier_release_does_not_hide_an_owed_rerun():
    """Its scenario is kept while the completion is applied, before the index has counted it."""
    cluster = MemoryCluster()
    cluster.start_campaign(create_spec(0))
    cluster.run_until_idle(lambda assignment: run_task(assignment, hit_count=1))
    campaign = cluster.start_campaign(create_spec(1))
    [unit] = (
        item.task for item in cluster.poll_tasks(WORKER, 2, 2) if isinstance(item.task, tasks.ExploreTask)
    )
    cluster.save_record(records.CampaignClosed(campaign, "scenarios", 0.0))
    assert cluster.get_status(campaign).task_counts == {"explore": 1, "rerun": 1}
    position = cluster.log.append_payload(fake_engine.create_reproduction(b"duplicate", "bug"))
    cluster.log.append_record(records.DuplicateKept("finding-0", position))
    statistics = fake_engine.create_statistics(4)
    cluster.save_record(records.TaskCompleted(unit.build_set, unit.id, WORKER, 1.0, statistics))
    status = cluster.get_status(campaign)
    assert (status.verdict.verdict, status.task_counts) == ("incomplete", {"rerun": 1})


def test_superseded_builds_that_are_blocked_under_other_client_names_settle():
    """Only the renamed build set has the finding, so the other keeps its recheck of a report."""
    history = RandomHistory(0)
    cluster, spec = history.cluster, create_spec(0)
    campaign = cluster.start_campaign(spec)
    cluster.run_until_idle(run_task)
    renamed = api.BuildSet("fake", 1, spec.build_set.builds | {"gamma": spec.build_set.builds["beta"]})
    cluster.start_campaign(msgspec.structs.replace(spec, build_set=renamed))
    cluster.run_until_idle(lambda assignment: run_task(assignment, "bug"))
    cluster.start_campaign(create_spec(1))
    report = Report("client_failure", "alpha", "alpha", "a trap", b"scenario")

    def run_failing_task(assignment):
        if not isinstance(assignment.task, tasks.ExploreTask):
            return history.pass_task(assignment)
        return tasks.Explored(ExploreResult(fake_engine.create_statistics(4), reports=(report,))), 1.0

    cluster.run_until_idle(run_failing_task)
    status = cluster.get_status(campaign)
    assert (status.verdict.verdict, status.is_settled) == ("blocked", True)


def test_builds_that_settle_without_a_check_keep_their_share_for_the_grace_period():
    """A reader can miss that moment, whichever task or close came last."""
    cluster = MemoryCluster()
    cluster.start_campaign(spec := create_spec(0))
    cluster.run_until_idle(run_task)
    cluster.start_campaign(create_spec(1, scenario_limit=None))
    [unit] = cluster.poll_tasks(WORKER, 1, 1)
    cluster.submit_outcome(WORKER, unit.task, *run_task(unit, hit_count=1))
    assert spec.build_set.get_id() in find_awaited_builds(cluster.state)
    unit = next(item for item in cluster.poll_tasks(WORKER, 2, 2) if isinstance(item.task, tasks.ExploreTask))
    cluster.submit_outcome(WORKER, unit.task, run_task(unit)[0], tuning.SETTLEMENT_GRACE_S)
    assert spec.build_set.get_id() not in find_awaited_builds(cluster.state)
