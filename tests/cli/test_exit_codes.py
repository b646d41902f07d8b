"""No failure of a command may look like the verdicts `clean` (0) or `blocked` (1)."""

import json
import os
import subprocess
import sys
from importlib.metadata import version

import pytest
import typer

from forkhunt.cli import clients
from forkhunt.cli.main import COMMANDS, run_command
from forkhunt.model.errors import InputError, UnavailableError
from forkhunt.model.text import escape_text


@pytest.mark.parametrize(
    ("error", "exit_code"),
    [
        (InputError("bad \x1b[2J input"), 2),
        (PermissionError(13, "Permission denied", "file"), 2),
        (UnavailableError("no majority"), 4),
        (KeyError("bug"), 70),
        (EOFError(), 70),
        (MemoryError(), 70),
        (SystemExit(1), 70),
        (SystemExit(0), 70),
        (typer.Abort(), 130),
        (KeyboardInterrupt(), 130),
    ],
    ids=repr,
)
def test_error_prints_one_json_object(monkeypatch, capsys, error, exit_code):
    def raise_error(*arguments, **options):
        raise error

    monkeypatch.setattr(clients, "build_clients", raise_error)
    assert run_command(["clients", "build", "--output-dir", "unused", "--json"]) == exit_code
    captured = capsys.readouterr()
    assert json.loads(captured.out)["exit_code"] == exit_code
    assert "\x1b" not in captured.out + captured.err


@pytest.mark.parametrize(
    "arguments", [[], ["absent"], ["clients"], ["clients", "build"], ["replay", "--absent"]]
)
def test_bad_usage_exits_with_2(capsys, arguments):
    assert run_command([*arguments, "--json"]) == 2
    assert json.loads(capsys.readouterr().out)["error"]


@pytest.mark.parametrize("name", COMMANDS)
def test_every_command_loads(capsys, name):
    assert run_command([name, "--help"]) == 0
    assert f"forkhunt {name}" in capsys.readouterr().out


def test_help_loads_no_heavy_module():
    command = [sys.executable, "-X", "importtime", "-m", "forkhunt", "--help"]
    imports = subprocess.run(command, capture_output=True, text=True, check=True).stderr
    assert "forkhunt.cli.output" in imports
    assert not [name for name in ("numba", "numpy", "wasmtime", "aiohttp", "rich") if f" {name}" in imports]


def test_closed_stdout_exits_with_141():
    reader, writer = os.pipe()
    os.close(reader)
    process = subprocess.run([sys.executable, "-m", "forkhunt", "absent", "--json"], stdout=writer)
    os.close(writer)
    assert process.returncode == 141


def test_control_characters_are_escaped():
    assert escape_text("é\t\x1b]0;title\x07\r\x9b\u202e\n") == "é\t\\x1b]0;title\\x07\\r\\x9b\\u202e\n"


def test_version_is_printed(capsys):
    assert run_command(["--version"]) == 0
    assert capsys.readouterr().out == f"forkhunt {version('forkhunt')}\n"
