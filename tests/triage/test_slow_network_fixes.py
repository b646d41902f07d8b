"""Builds whose timeouts do not grow halt on a slow network, and correct builds are their fix."""

import pytest
from test_fix_evidence import list_doubts, load_builds  # noqa: F401
from test_report_doubts import find_report

from forkhunt.model.scenario import Network, Scenario

# ruff: noqa: F811


@pytest.mark.parametrize(
    "latency_ms",
    [
        600,
        pytest.param(
            3000,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="correct builds stall in slower timing variants"
            ),
        ),
    ],
)
def test_fix_of_a_livelock_on_a_slow_network_is_conclusive(load_builds, latency_ms):
    scenario = Scenario(
        version=1,
        protocol="nerova",
        heights=3,
        clients=("go", "rust", "c", "c"),
        stakes=(1,) * 4,
        network=Network(latency_ms),
    )
    old = load_builds("constant-timeouts")
    assert not list_doubts(find_report(old, scenario, "stall"), old, load_builds())
