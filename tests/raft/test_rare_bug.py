"""The fix of a frequent bug does not show that of a rare one, also without a second release to compare."""

from pathlib import Path

import pytest
from fix_harness import verify_report

from forkhunt.model.scenario import Scenario
from forkhunt.model.scenario_codec import encode_scenario

pytestmark = pytest.mark.slow


PATCH = Path(__file__).with_name("clock-bugs.patch")
SCENARIO = Scenario(version=1, protocol="raft", heights=6, clients=("go", "rust", "rust"), stakes=(1,) * 3)


@pytest.mark.parametrize("is_fixed", [False, True])
def test_fix_of_a_frequent_panic_is_no_fix_of_a_rare_one(build_clients, load_engine, tmp_path, is_fixed):
    text = (
        PATCH.read_text()
        .replace("Shift     = 0", "Shift = 5000")
        .replace("FrequentBug = true", "FrequentBug = false")
    )
    (patch := tmp_path / "next.patch").write_text(text.replace("= true", "= false") if is_fixed else text)
    old, new = (load_engine(build_clients(protocol="raft", patches=[path])) for path in (PATCH, patch))
    [report] = old.run_scenarios([encode_scenario(SCENARIO)], ()).reports
    result = verify_report(report, old.simulator.builds, new.simulator.builds, "raft")
    assert not result.is_fixed
    if is_fixed:
        result.assert_needs_one_closure("weak_evidence")
