"""An acknowledged decision takes effect on every coordinator, and only an admin undoes it."""

from itertools import permutations

import pytest
from test_grouping import analyze, create_cause, list_groups  # noqa: F401

from forkhunt.cluster.api import Decision, DecisionRequest
from forkhunt.cluster.coordinator.gate.grouping import get_merge_target
from forkhunt.cluster.coordinator.http import decisions
from forkhunt.cluster.coordinator.state.reducer import apply_record
from forkhunt.cluster.coordinator.state.state import CoordinatorState
from forkhunt.cluster.records import DecisionMade
from forkhunt.cluster.transport.certificates import issue_certificate
from forkhunt.cluster.transport.errors import RequestError

pytestmark = pytest.mark.slow


def apply_in_every_order(*concurrent):
    states = []
    for order in permutations(concurrent):
        states.append(CoordinatorState())
        for stream, decision in enumerate(order):
            apply_record(states[-1], (stream, 0), DecisionMade(decision))
    assert all(state == states[0] for state in states)
    return states[0]


def test_concurrent_waivers_with_one_id_both_take_effect():
    waivers = (Decision("id", "waive", subject, "builds", "reason", "admin", 1) for subject in "ab")
    assert apply_in_every_order(*waivers).waivers["builds"].keys() == {"a", "b"}


def test_concurrent_merges_with_one_id_both_take_effect():
    state = apply_in_every_order(*(Decision("id", "merge", item, "c", "reason", "admin", 1) for item in "ab"))
    assert [get_merge_target(state, finding) for finding in "ab"] == ["c", "c"]


def test_merge_of_an_admin_precedes_a_concurrent_automatic_one():
    state = apply_in_every_order(
        Decision("merge-0", "merge", "a", "b", "their minimized forms have the same cause", "forkhunt", 1),
        Decision("ticket-7", "merge", "a", "c", "reason", "admin", 1),
    )
    assert get_merge_target(state, "a") == "c"


def test_stored_automatic_split_does_not_revoke_the_merge_of_an_admin():
    state = apply_in_every_order(
        Decision("ticket-7", "merge", "a", "b", "reason", "forkhunt", 1),
        Decision(
            "split-0", "split", "ticket-7", None, "later evidence groups them differently", "forkhunt", 2
        ),
    )
    assert get_merge_target(state, "a") == "b"


def test_used_id_with_another_target_is_refused(cluster, analyze):  # noqa: F811
    for switch, signature in enumerate("abc"):
        findings = [finding.id for finding in analyze(create_cause(signature, switch))]
    cluster.admin.make_decision(DecisionRequest("id", "merge", findings[0], "reason", findings[1]))
    with pytest.raises(RequestError, match="belongs to another decision"):
        cluster.admin.make_decision(DecisionRequest("id", "merge", findings[0], "reason", findings[2]))


def test_merge_of_an_admin_named_forkhunt_is_final(cluster, analyze):  # noqa: F811
    analyze(create_cause("a", 1))
    ids = {finding.signature: finding.id for finding in analyze(create_cause("b", 2))}
    issue_certificate(cluster.directory / "tls", "forkhunt", "admin")
    admin = cluster.connect_client("coordinator-0", "forkhunt")
    merge = admin.make_decision(DecisionRequest("id", "merge", ids["a"], "reason", ids["b"]))
    assert list_groups(analyze(create_cause("c", 3))) == {"a": "b", "b": "b", "c": "c"}
    assert admin.get_finding(ids["a"]).decisions == [merge]


def test_split_also_revokes_a_concurrent_merge_of_its_finding(cluster, analyze, monkeypatch):  # noqa: F811
    for switch, signature in enumerate("abc"):
        source, *targets = (finding.id for finding in analyze(create_cause(signature, switch)))
    # Neither of two coordinators has seen the other's merge.
    monkeypatch.setattr(decisions, "_validate_merge", lambda state, source, target: target)
    for index, target in enumerate(targets):
        cluster.admin.make_decision(DecisionRequest(f"merge-{index}", "merge", source, "reason", target))
    cluster.admin.make_decision(DecisionRequest("split", "split", "merge-0", "two bugs"))
    assert cluster.admin.get_finding(source).finding.merged_into is None


def test_duplicate_stays_under_a_leader_that_an_admin_has_merged(cluster, analyze):  # noqa: F811
    analyze(create_cause("a", 1, isolation=1))
    analyze(create_cause("b", 2, 1))
    ids = {finding.signature: finding.id for finding in analyze(create_cause("c", 3))}
    cluster.admin.make_decision(DecisionRequest("id", "merge", ids["a"], "reason", ids["c"]))
    assert list_groups(analyze(create_cause("d", 4))) == {"a": "c", "b": "a", "c": "c", "d": "d"}
