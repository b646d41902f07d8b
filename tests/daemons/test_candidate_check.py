"""`clients check --builds` on a described daemon."""

import json
import shutil

import pytest

from forkhunt.cli.main import run_command

pytestmark = pytest.mark.slow


def test_candidate_gets_the_description_of_the_campaign(cluster, tmp_path, capsys):
    options = ["--builds", str(cluster.write_campaign()), "--json"]
    run_command(["clients", "check", str(tmp_path / "echo"), *options])
    assert json.loads(capsys.readouterr().out).get("passed") is True
    assert (
        run_command(["clients", "check", str(shutil.copy(tmp_path / "echo", tmp_path / "copy")), *options])
        == 2
    )
    assert "have different daemon tables" in capsys.readouterr().out


def test_reference_named_candidate_is_still_compared(cluster, tmp_path, capsys):
    path = cluster.write_campaign(build=r"daemon.log.finalized = '(?P<value>finalized) (?P<height>\d+)'")
    path.write_text(path.read_text().replace("[builds.b]", "[builds.candidate]"))
    assert run_command(["clients", "check", str(tmp_path / "echo"), "--builds", str(path)]) == 1
    assert "FAILED  finalizes with the reference clients" in capsys.readouterr().out
