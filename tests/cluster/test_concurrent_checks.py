"""A coordinator that pauses before any of its writes passes no check with a task that it does not know."""

import fake_engine
import pytest
from fleet_simulation import Simulation
from msgspec import structs

from forkhunt.cluster import tasks
from forkhunt.cluster.check_records import CheckAdvanced, CheckFinished
from forkhunt.cluster.coordinator.scheduling import policy
from forkhunt.model.work import ExploreResult

WORKER = "paused/0"
BUDGET_S = 1


class PausedScheduler:
    """Its check has used its budget. The test decides when the records of a pass are saved."""

    def __init__(self) -> None:
        simulation = Simulation(1, 1, scenario_limit=4)
        simulation.run_seconds(5)
        self.cluster, self.check_id = simulation.cluster, simulation.start_check(BUDGET_S)
        [assignment] = self.cluster.poll_tasks(WORKER, 1, 1)
        statistics = fake_engine.create_statistics(10)
        self._statistics = structs.replace(
            statistics, compared_counts=dict.fromkeys(assignment.build_set.builds, 99)
        )
        self.complete_unit(assignment.task)
        self.further_unit = structs.replace(assignment.task, id=f"{self.check_id}-further", first_part=1)

    def complete_unit(self, unit: tasks.Task, *bugs: str) -> None:
        candidates = tuple(fake_engine.create_reproduction(bug.encode(), bug) for bug in bugs)
        outcome = tasks.Explored(ExploreResult(self._statistics, candidates=candidates))
        self.cluster.submit_outcome(WORKER, unit, outcome, 2 * BUDGET_S)

    def start_pass(self) -> None:
        poll = tasks.PollRequest(WORKER, 1, 0, [], interval_s=0)
        for event in policy.PollArrived(poll), policy.ReadStarted():
            self.cluster.policy.step(event, self.cluster.now)

    def finish_pass(self) -> list:
        actions = self.cluster.policy.step(policy.ReadFinished(), self.cluster.now)
        return [action.record for action in actions if isinstance(action, policy.AppendRecord)]

    def issue_further_unit(self) -> None:
        self.cluster.save_record(CheckAdvanced(self.check_id, (self.further_unit,)))

    def get_status(self):
        """Return the status after some passes without a pause."""
        for _ in range(3):
            self.cluster.poll_tasks(WORKER, 1, 0)
        return self.cluster.get_check(self.check_id)


@pytest.mark.parametrize(
    ("bugs", "verdict", "task_counts"), [(["new"], "incomplete", {"analyze": 1}), ([], "passed", {})]
)
def test_result_that_is_saved_during_the_pause_counts(bugs, verdict, task_counts):
    scheduler = PausedScheduler()
    scheduler.start_pass()
    [record] = scheduler.finish_pass()
    scheduler.issue_further_unit()
    scheduler.complete_unit(scheduler.further_unit, *bugs)
    scheduler.cluster.save_record(record)
    status = scheduler.get_status()
    assert (status.verdict, status.task_counts, status.scenario_count) == (verdict, task_counts, 20)


def test_unit_that_still_runs_after_the_pause_forbids_passed():
    scheduler = PausedScheduler()
    scheduler.start_pass()
    [record] = scheduler.finish_pass()
    scheduler.issue_further_unit()
    scheduler.cluster.save_record(record)
    status = scheduler.get_status()
    assert (status.verdict, [reason.code for reason in status.reasons]) == ("incomplete", ["concurrent"])


def test_read_that_began_before_the_check_was_closed_does_not_pass_it():
    """Such a read can show the record that closes it, and lack an earlier unit of another coordinator."""
    scheduler = PausedScheduler()
    scheduler.start_pass()
    [record] = scheduler.finish_pass()
    scheduler.start_pass()
    scheduler.cluster.save_record(record)
    assert not isinstance(record, CheckFinished) and scheduler.finish_pass() == []
    assert scheduler.get_status().verdict == "passed"
