"""Runs campaigns as a user does."""

import json
import subprocess
import sys
from pathlib import Path
from typing import Any


def run_campaign(
    path: Path, directory: Path, *options: object, executable: Path | None = None
) -> dict[str, Any]:
    """Return the JSON report of `forkhunt run`, whatever its verdict. `executable` overrides ours."""
    program = [executable] if executable else [sys.executable, "-m", "forkhunt"]
    command = [*program, "run", path, "--data-dir", directory, *options, "--json"]
    process = subprocess.run(list(map(str, command)), capture_output=True, text=True, check=False)
    report: dict[str, Any] = json.loads(process.stdout)
    if "verdict" not in report:
        raise RuntimeError(f"forkhunt run exited with code {process.returncode}: {process.stderr[-2000:]}")
    return report
