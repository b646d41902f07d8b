"""Builds whose timeouts do not grow halt on a slow network, and correct builds are their fix."""

import pytest
from fix_harness import verify_report
from test_fix_evidence import load_builds  # noqa: F401
from test_report_doubts import find_report

from forkhunt.model.scenario import Network, Scenario

pytestmark = pytest.mark.slow


# ruff: noqa: F811


@pytest.mark.parametrize("latency_ms", [600, 3000])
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
    assert verify_report(find_report(old, scenario, "stall"), old, load_builds()).is_fixed
