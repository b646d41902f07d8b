"""Of several violations in a fork of builds that are not comparable, a finding names a needed one."""

from types import SimpleNamespace

import pytest
from scripted_runtime import create_step_simulation, encode_finalization
from test_rule_monitor import FINALIZE_A, LOCK_ON_A, A, B, send_precommits, send_prevotes

from forkhunt.explain.focus import _find_violation
from forkhunt.simulator.result import Hit
from forkhunt.triage.attribution.black_box import BlackBoxAttribution

QUORUM_FOR_B = [*send_prevotes(2, B, 2, 3, 4), *send_precommits(2, B, 2, 3, 4)]
# Node 0 runs client a, and the others run b. Node 4 is Byzantine.
CASES = {
    "a finalization without a quorum needs no wrong vote": (
        [*send_precommits(0, A, 0), (1, encode_finalization(1, A)), *QUORUM_FOR_B],
        ("b", "finalize_quorum"),
    ),
    "a second node on a side adds nothing": (
        [(1, encode_finalization(1, A)), FINALIZE_A, *QUORUM_FOR_B],
        ("b", "finalize_quorum"),
    ),
    "an early finalization of a value with a quorum": (
        [
            (1, encode_finalization(1, A)),
            *send_prevotes(0, A, 3, 4),
            *LOCK_ON_A,
            *send_precommits(0, A, 1, 3, 4),
            FINALIZE_A,
            *QUORUM_FOR_B,
        ],
        ("b", "lock"),
    ),
    "a wrong vote for a value that no node finalizes": (
        [
            *send_precommits(0, b"c" * 8, 0),
            *send_prevotes(0, A, 2, 3, 4),
            *send_precommits(0, A, 2, 3, 4),
            FINALIZE_A,
            *QUORUM_FOR_B,
        ],
        ("b", "lock"),
    ),
}


@pytest.mark.parametrize(("steps", "expected"), CASES.values(), ids=CASES)
def test_an_unneeded_violation_is_not_blamed(steps, expected):
    simulator, scenario = create_step_simulation(
        [*steps, (2, encode_finalization(1, B))],
        protocol="tendermint",
        node_count=5,
        stakes=(1, 1, 3, 3, 3),
        byzantine=(4,),
    )
    result = simulator.run(scenario)
    assert len(result.violations) == 2
    hit, attribution = Hit(scenario, result, result.divergences[0]), BlackBoxAttribution()
    assert list(attribution.classify_hit(simulator, hit).unexplained.values()) == [expected[0]]
    for suspect in ("a", "b", None):
        cause = attribution.diagnose_hit(simulator, hit, suspect)
        assert (*cause.clients, cause.broken_rule.rule) == expected
        opened = SimpleNamespace(
            protocol=simulator.protocol, bundle=SimpleNamespace(cause=cause, report=None)
        )
        explained = _find_violation(opened, result, hit.divergence)
        assert (explained.client, explained.rule) == expected
