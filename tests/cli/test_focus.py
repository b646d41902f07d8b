"""Of several violations, `explain` shows the one that the bundle's cause or report names."""

import pytest

from forkhunt.explain.focus import choose_focus
from forkhunt.files.bundle import Bundle
from forkhunt.files.plugins import load_protocol
from forkhunt.model.evidence import BrokenRule
from forkhunt.model.finding import Cause
from forkhunt.model.scenario import Scenario
from forkhunt.model.violation import Violation
from forkhunt.simulator.oracle import Divergence, Side
from forkhunt.simulator.result import RunResult
from forkhunt.triage.detection.reports import create_report, identify_violation
from forkhunt.triage.replay.opened_bundle import OpenBundle
from forkhunt.triage.replay.reproduction import create_reproduction

SCENARIO = Scenario(version=1, protocol="nerova", clients=("go", "c", "go", "go"), stakes=(1,) * 4)
FORK = Divergence(3, (Side(b"a", b"", (0, 1), ("c", "go")), Side(b"b", b"", (2, 3), ("go",))))
VIOLATIONS = tuple(
    Violation(node, SCENARIO.clients[node], rule, height, 0, step_index=node, time_ms=node)
    for node, (rule, height) in enumerate([("lock", 2), ("lock", 3), ("finalize_quorum", 3), ("lock", 3)])
)
RESULT = RunResult(
    "finished", (FORK,), (), (), {}, "", 0, 0, 0, frozenset(), {}, b"", (), violations=VIOLATIONS
)


def find_fault(divergence, **fields):
    bundle = Bundle(protocol="nerova", protocol_version=1, builds={}, **fields)
    opened = OpenBundle(bundle, load_protocol("nerova"), bundle.original, SCENARIO)
    return choose_focus(None, opened, RESULT, divergence, None).fault


@pytest.mark.parametrize(
    ("clients", "broken_rule", "expected_node"),
    [((), None, 1), (("go",), None, 2), (("go",), BrokenRule("lock"), 3)],
)
def test_fork_shows_the_client_and_rule_of_its_cause_at_its_height(clients, broken_rule, expected_node):
    cause = Cause("", "", clients, is_fork=True, broken_rule=broken_rule)
    original = create_reproduction(SCENARIO, RESULT, FORK)
    assert find_fault(FORK, original=original, cause=cause) == VIOLATIONS[expected_node]


@pytest.mark.parametrize("violation", VIOLATIONS[:3])
def test_report_shows_the_violation_of_its_key(violation):
    assert find_fault(None, report=create_report(identify_violation(violation), SCENARIO)) == violation
