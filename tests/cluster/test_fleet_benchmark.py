"""`benchmarks/cluster_fleet.py` runs to its end on a small fleet, with every kind of aged state."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

SCRIPT = Path(__file__).parents[2] / "benchmarks/cluster_fleet.py"


@pytest.mark.slow
@pytest.mark.parametrize(
    ("options", "expected_verdict"),
    [
        (
            "--hours 72 --releases 1 --checks 40 --recent-units 1 --units-per-hour 1 "
            "--steps steady restart upgrade next-release",
            "clean",
        ),
        ("--no-bug", "clean"),
    ],
)
def test_benchmark_measures_a_small_fleet(tmp_path, options, expected_verdict):
    options += f" --agents 4 --executors 8 --seconds 1 --findings 2 --build-sets 2 --directory {tmp_path}"
    result = subprocess.run([sys.executable, SCRIPT, *options.split()], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    assert float(re.search(r"busy executors: ([0-9.]+)%", result.stdout)[1]) > 0
    assert f"campaign is {expected_verdict} after" in result.stdout
    assert "task failed" not in (tmp_path / "agents.log").read_text()
