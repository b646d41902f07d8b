"""`clients check --builds` on a described daemon."""

import json
import shutil

from forkhunt.cli.main import run_command


def test_candidate_gets_the_description_of_the_campaign(cluster, tmp_path, capsys):
    options = ["--builds", str(cluster.write_campaign()), "--json"]
    run_command(["clients", "check", str(tmp_path / "echo"), *options])
    assert json.loads(capsys.readouterr().out).get("passed") is True
    assert (
        run_command(["clients", "check", str(shutil.copy(tmp_path / "echo", tmp_path / "copy")), *options])
        == 2
    )
    assert "have different daemon tables" in capsys.readouterr().out
