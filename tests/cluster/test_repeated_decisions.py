"""Two coordinators can record one decision, after a hedged or repeated request."""

from itertools import permutations

import pytest
from cluster_harness import ScriptedWorker, ThreadCluster

from forkhunt.cluster.api import Decision, DecisionRequest
from forkhunt.cluster.coordinator import decisions
from forkhunt.cluster.coordinator.reducer import apply_record
from forkhunt.cluster.coordinator.state import CoordinatorState
from forkhunt.cluster.records import DecisionMade


def test_hedged_copies_of_a_decision_are_equal(
    cluster: ThreadCluster, worker: ScriptedWorker, monkeypatch: pytest.MonkeyPatch
) -> None:
    worker.save_finding("a")
    worker.save_finding("b")
    first, second = cluster.list_finding_ids()
    copies = []
    create_decision = decisions.create_decision

    def create_twice(*arguments: object) -> Decision:
        copies.extend(create_decision(*arguments) for _ in range(2))
        return copies[-1]

    monkeypatch.setattr(decisions, "create_decision", create_twice)
    decision = cluster.admin.make_decision(DecisionRequest("id", "merge", first, "one cause", second))
    assert set(copies) == {decision}


def test_coordinators_agree_on_a_repeated_decision_in_any_order() -> None:
    refused, retried = (
        Decision("id", "waive", "subject", "builds", "reason", "admin", time) for time in (1, 2)
    )
    for order in permutations([refused, retried]):
        state = CoordinatorState()
        for stream, decision in enumerate(order):
            apply_record(state, (stream, 0), DecisionMade(decision))
        assert [*state.decisions.values()] == [state.waivers["builds"]["subject"]] == [retried]
