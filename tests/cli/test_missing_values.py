"""An unset shell variable must not select another directory, file or identity."""

import pytest

from forkhunt.cli.main import run_command


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["cluster", "init", "--cluster", ""], "after '--cluster' is empty"),
        (["cluster", "init", "--data-dir="], "--data-dir is empty"),
        (["cluster", "init", "--cluster", "--json"], "--cluster needs a value"),
        (["findings", "list", "--data-dir", "--help"], "--data-dir needs a value"),
        (["cluster", "init", "--cluster", "-h"], "--cluster needs a value"),
        (["cluster", "backup", ""], "after 'backup' is empty"),
        (["gate", "id", "--identity", ""], "after '--identity' is empty"),
        (["replay", "b.bundle", "--export-disk", "0", "--json"], "--export-disk needs a value"),
        (["clients", "pack", "/bin/true", "--output", "p", "--data", "=/data"], "source of --data is empty"),
        (["gate", "id", "--junit", "--wait"], "--junit needs a value"),
        (["gate", "id", "--markdown", "--timeout=1s"], "--markdown needs a value"),
    ],
)
def test_missing_value_is_refused_before_any_write(tmp_path, monkeypatch, capsys, arguments, message):
    monkeypatch.chdir(tmp_path)
    assert run_command(arguments) == 2
    assert message in "".join(capsys.readouterr())
    assert not list(tmp_path.iterdir())


def test_value_can_follow_a_flag_or_be_named_like_an_option(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    assert run_command(["cluster", "init", "--json", "--cluster=--json"]) == 0
    assert (tmp_path / "--json/cluster.json").is_file()
