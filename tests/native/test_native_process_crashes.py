"""Native daemons get the same disk model as WebAssembly clients."""

from pathlib import Path

import pytest

from forkhunt.files.loading import load_scenario

pytestmark = pytest.mark.slow


INPUTS = Path(__file__).parents[1] / "simulator" / "inputs"


def test_skipped_startup_sync_forks_native_daemons(build_clients, load_engine):
    def run_witness(*patches):
        simulator = load_engine(build_clients(runtime="native", patches=patches)).simulator
        return simulator.run(load_scenario(INPUTS / "startup-sync-skipped.toml", simulator.runtimes))

    correct_result = run_witness()
    assert (correct_result.ending, correct_result.divergences) == ("finished", ())
    assert correct_result.fired_rules == {0, 1, 2}
    assert [
        divergence.height for divergence in run_witness(INPUTS / "startup-sync-skipped.patch").divergences
    ] == [1]
