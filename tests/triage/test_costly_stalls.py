"""The number of trials that tie a stall to a build falls once they have taken much work."""

from types import SimpleNamespace

import pytest

from forkhunt.model.scenario import Scenario
from forkhunt.runtimes.work_clock import charge_work
from forkhunt.triage import tuning
from forkhunt.triage.detection.stall_trials import StallTrials


def create_scenario(client):
    return Scenario(version=1, protocol="daemon", clients=(client,), stakes=(1,))


@pytest.mark.parametrize(
    ("run_work", "stall_count"),
    [(1, tuning.REQUIRED_STALL_COUNT), (tuning.COSTLY_STALL_TEST_WORK, tuning.COSTLY_STALL_COUNT)],
)
def test_costly_runs_need_fewer_stalls(run_work, stall_count):
    clients = []

    def run_scenario(scenario):
        charge_work(run_work)
        clients.extend(scenario.clients)
        ending = "stall" if scenario.clients == ("faulty",) else "finished"
        return SimpleNamespace(ending=ending, divergences=(), over_budget_forks=(), failures=())

    trials = StallTrials(SimpleNamespace(run=run_scenario), create_scenario("faulty"), ["faulty", "correct"])
    assert trials.is_specific([create_scenario("correct")], tuning.REQUIRED_STALL_COUNT)
    # The first stall precedes the trials.
    assert (clients.count("faulty"), clients.count("correct")) == (stall_count - 1, stall_count)
