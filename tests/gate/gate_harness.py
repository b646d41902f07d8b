"""Drives real builds, the real engine and a real cluster through the commands, as a release script does."""

import io
import json
import shutil
import subprocess
import sys
import time
from collections.abc import Iterable
from contextlib import redirect_stderr, redirect_stdout
from pathlib import Path
from typing import NamedTuple

from forkhunt.builder.build import build_clients
from forkhunt.builder.recipes import CLIENTS_DIRECTORY
from forkhunt.cli.main import run_command

INPUTS = Path(__file__).parent / "inputs"
# Only ends a test that hangs.
TIMEOUT_S = 900
EXIT_CODES = {"clean": 0, "blocked": 1, "incomplete": 3}


class Result(NamedTuple):
    exit_code: int
    stdout: str
    stderr: str


def call_command(*arguments: object) -> Result:
    with redirect_stdout(io.StringIO()) as stdout, redirect_stderr(io.StringIO()) as stderr:
        exit_code = run_command([*map(str, arguments)])
    return Result(exit_code, stdout.getvalue(), stderr.getvalue())


def call_json_command(*arguments: object) -> dict:
    result = call_command(*arguments, "--json")
    assert result.exit_code == 0, result
    return json.loads(result.stdout)


def run_campaign(path: Path, directory: Path, *options: object) -> Result:
    """Call `forkhunt run` in a process of its own, because it installs signal handlers."""
    arguments = ["run", path, "--data-dir", directory, "--jobs", 2, *options]
    command = [sys.executable, "-m", "forkhunt", *map(str, arguments)]
    process = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
    return Result(process.returncode, process.stdout, process.stderr)


def get_witness(bug: str) -> Path:
    return CLIENTS_DIRECTORY / "bugs" / bug / "witness.toml"


def get_patch(name: str) -> Path:
    return INPUTS / f"{name}.patch"


class Workspace:
    """Creates builds, campaign files and scenarios in `directory`."""

    def __init__(self, directory: Path):
        self._directory = directory
        self._path_count = 0

    def create_path(self, suffix: str = "") -> Path:
        self._path_count += 1
        return self._directory / f"input-{self._path_count}{suffix}"

    def build_clients(self, *patches: str, bugs: Iterable[str] = ()) -> dict[str, Path]:
        result = build_clients(self.create_path(), bugs=bugs, patches=[*map(get_patch, patches)])
        return {name: build.path for name, build in result.builds.items()}

    def rebuild_client(self, path: Path) -> Path:
        """Return a build with another digest and the same behavior: it has one more custom section."""
        copy = shutil.copy(path, self.create_path(".wasm"))
        with copy.open("ab") as file:
            file.write(b"\0\2\1x")
        return copy

    def write_campaign(
        self,
        builds: dict[str, Path],
        limit: str = "scenarios = 20",
        tables: str = "",
        declared_clients: dict[Path, str] | None = None,
    ) -> Path:
        path, entries = self.create_path(".toml"), ""
        for name, build in builds.items():
            entries += f'[builds.{name}]\npath = "{build}"\n'
            if declared_clients and build in declared_clients:
                entries += f'client = "{declared_clients[build]}"\n'
        path.write_text(f'version = 1\nprotocol = "nerova"\n{limit}\n{entries}{tables}')
        return path

    def write_scenario(self, rules: str, seed: int = 0, heights: int = 3) -> Path:
        path = self.create_path(".toml")
        header = f'version = 1\nprotocol = "nerova"\nseed = {seed}\nheights = {heights}\n'
        path.write_text(f'{header}clients = ["go", "rust", "c", "rust"]\nstakes = [1, 1, 1, 1]\n{rules}')
        return path

    def write_transfers(self, *amounts: int, seed: int = 0) -> Path:
        rule = '[[rules]]\naction = "submit"\ntransaction.steps = [{{ amount = {} }}]\n'
        return self.write_scenario("".join(map(rule.format, amounts)), seed)


class Gate:
    """The commands of the running cluster in `directory`."""

    def __init__(self, directory: Path):
        self.directory = directory

    def call_command(self, *arguments: object) -> Result:
        return call_command(*arguments, "--cluster", self.directory)

    def call_json_command(self, *arguments: object) -> dict:
        return call_json_command(*arguments, "--cluster", self.directory)

    def start_campaign(self, path: Path, *options: object) -> str:
        return self.call_json_command("campaign", "start", path, *options)["id"]

    def submit_scenarios(self, campaign: str, *paths: Path) -> None:
        self.call_json_command("campaign", "submit", campaign, *paths)

    def get_status(self, campaign: str) -> dict:
        return self.call_json_command("campaign", "status", campaign)

    def query_verdict(self, campaign: str | Path, *options: object) -> dict:
        """Return the verdict of `forkhunt gate`, which must agree with the exit code."""
        result = self.call_command("gate", campaign, *options, "--details", "--json")
        assert result.exit_code in EXIT_CODES.values(), result
        assert "timed out" not in result.stderr, result
        verdict = json.loads(result.stdout)
        assert result.exit_code == EXIT_CODES[verdict["verdict"]]
        return verdict

    def wait_for_verdict(self, campaign: str | Path, *options: object) -> dict:
        return self.query_verdict(campaign, "--timeout", f"{TIMEOUT_S}s", *options)

    def wait_until_settled(self, campaign: str) -> dict:
        """Return the status once triage has ended too, for which `blocked` does not wait."""
        return wait_until(lambda: status if (status := self.get_status(campaign))["is_settled"] else None)

    def complete_campaign(self, path: Path, *scenarios: Path) -> str:
        campaign = self.start_campaign(path)
        if scenarios:
            self.submit_scenarios(campaign, *scenarios)
        self.wait_until_settled(campaign)
        return campaign

    def assert_verdict(self, campaign: str | Path, expected: str) -> dict:
        verdict = self.wait_for_verdict(campaign)
        assert verdict["verdict"] == expected, json.dumps(verdict, indent=1)
        return verdict

    def list_findings(self, campaign: str) -> dict[str, dict]:
        reply = self.call_json_command("findings", "list", "--campaign", campaign)
        return {finding["id"]: finding for finding in reply["findings"]}

    def list_reports(self, campaign: str) -> list[dict]:
        return self.call_json_command("findings", "list", "--campaign", campaign)["reports"]

    def list_blocking_reports(self, campaign: str) -> list[dict]:
        """Return the reports that the verdict gives as reasons."""
        subjects = {reason["subject"] for reason in self.query_verdict(campaign)["reasons"]}
        return [report for report in self.list_reports(campaign) if report["id"] in subjects]

    def waive_subject(self, campaign: str, subject: str) -> None:
        self.call_json_command("findings", "waive", subject, "--campaign", campaign, "--reason", "accepted")

    def close_item(self, campaign: str, item: str) -> None:
        self.call_json_command("findings", "close", item, "--campaign", campaign, "--reason", "fixed")

    def export_bundle(self, item: str) -> Path:
        path = self.directory.parent / f"{item}.bundle"
        self.call_json_command("findings", "export", item, "--output", path)
        return path


def wait_until(get_value):
    """Return the first true value of `get_value`."""
    deadline = time.monotonic() + TIMEOUT_S
    while not (value := get_value()):
        assert time.monotonic() < deadline, "the condition never held"
        time.sleep(0.3)
    return value
