"""Files that describe a finding are readable only by their owner."""

import os
import stat
from pathlib import Path

import pytest

from forkhunt.cli.main import run_command

pytestmark = pytest.mark.slow


WITNESS = Path(__file__).parents[2] / "clients/bugs/lock-round-zero/witness.toml"


def test_bundles_traces_explanations_and_gate_reports_are_private(tmp_path, monkeypatch, build_clients):
    campaign_path = build_clients(["lock-round-zero"]) / "campaign.toml"
    monkeypatch.chdir(tmp_path)
    previous_umask = os.umask(0o022)
    try:
        run_command(["simulate", str(campaign_path), str(WITNESS), "--output=bundle", "--trace=trace"])
        run_command(["explain", "bundle", "--html=page"])
        run_command(["gate", "campaign-unknown", "--junit=junit", "--markdown=markdown"])
    finally:
        os.umask(previous_umask)
    modes = {path.name: stat.S_IMODE(path.stat().st_mode) for path in tmp_path.iterdir()}
    assert modes == dict.fromkeys(["bundle", "trace", "page", "junit", "markdown"], 0o600)
