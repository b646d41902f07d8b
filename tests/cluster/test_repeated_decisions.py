"""Two coordinators can record one decision, after a hedged or repeated request."""

import asyncio
from itertools import pairwise, permutations
from typing import Any

import pytest
from cluster_harness import ScriptedWorker, ThreadCluster

from forkhunt.cluster.api import Decision, DecisionRequest
from forkhunt.cluster.coordinator.gate import grouping
from forkhunt.cluster.coordinator.http import decisions
from forkhunt.cluster.coordinator.replication.log import ReplicatedLog
from forkhunt.cluster.coordinator.state.decision_records import SYSTEM_ACTOR, SYSTEM_REASONS
from forkhunt.cluster.coordinator.state.reducer import apply_record
from forkhunt.cluster.coordinator.state.state import CoordinatorState
from forkhunt.cluster.records import DecisionMade

pytestmark = pytest.mark.slow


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


def test_finding_and_its_decisions_are_from_one_state(
    cluster: ThreadCluster, worker: ScriptedWorker, monkeypatch: pytest.MonkeyPatch
) -> None:
    worker.save_finding("a")
    worker.save_finding("b")
    first, second = cluster.list_finding_ids()
    read_payload = ReplicatedLog.read_payload

    async def read_after_merge(*arguments: Any) -> Any:
        request = DecisionRequest("id", "merge", first, "one cause", second)
        await asyncio.to_thread(cluster.connect_client("coordinator-0").make_decision, request)
        return await read_payload(*arguments)

    monkeypatch.setattr(ReplicatedLog, "read_payload", read_after_merge)
    detail = cluster.connect_client("coordinator-0").get_finding(first)
    assert [merge.target for merge in detail.decisions] == [detail.finding.merged_into] == [second]


@pytest.mark.parametrize("names", ["ab", "abc"])
def test_concurrent_merges_that_form_a_cycle_leave_one_finding_unmerged(names: str) -> None:
    merges = [
        Decision(f"id-{source}", "merge", source, target, "reason", "admin", time)
        for time, (source, target) in enumerate([("x", "a"), *pairwise(names + "a")])
    ]
    for order in permutations(merges):
        state = CoordinatorState()
        for stream, decision in enumerate(order):
            apply_record(state, (stream, 0), DecisionMade(decision))
        assert grouping.get_merge_target(state, names[-1]) is None
        assert grouping.list_merge_chain(state, "x") == ["x", *names]
        apply_record(state, (9, 0), DecisionMade(Decision("split", "split", "id-a", None, "", "admin", 9)))
        assert grouping.list_merge_chain(state, "b") == [*names[1:], "a"]


def test_automatic_merge_that_is_saved_late_does_not_undo_the_split_of_an_admin() -> None:
    manual = [
        Decision("merge", "merge", "a", "b", "reason", "admin", 1),
        Decision("split", "split", "merge", None, "reason", "admin", 2),
    ]
    automatic = Decision("late", "merge", "a", "c", SYSTEM_REASONS["merge"], SYSTEM_ACTOR, 0)
    for index in range(len(manual) + 1):
        state = CoordinatorState()
        for stream, decision in enumerate([*manual[:index], automatic, *manual[index:]]):
            apply_record(state, (stream, 0), DecisionMade(decision))
        assert grouping.get_merge_target(state, "a") is None
        apply_record(state, (9, 0), DecisionMade(Decision("new", "merge", "a", "c", "reason", "admin", 3)))
        assert grouping.get_merge_target(state, "a") == "c"
