"""Memory of every process of one long `forkhunt run`, sampled once a minute: resident, and private MiB.

Usage: python benchmarks/worker_memory.py CAMPAIGN.toml [--minutes 60] [--jobs 1]

The resident size counts the image of a build once for each instance that maps it.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from contextlib import suppress
from pathlib import Path

from forkhunt.cluster.host.processes import get_private_memory

SAMPLE_INTERVAL_S = 60


def list_descendants(process_id: int) -> list[int]:
    children = []
    with suppress(FileNotFoundError, ProcessLookupError):
        for path in Path(f"/proc/{process_id}/task").glob("*/children"):
            children += map(int, path.read_text().split())
    return [descendant for child in children for descendant in (child, *list_descendants(child))]


def get_process_name(process_id: int) -> str:
    """Return the name of a node's directory. An executor's name has its id, so a restart is visible."""
    arguments = Path(f"/proc/{process_id}/cmdline").read_text().split("\0")
    if "--data-dir" in arguments:
        return Path(arguments[arguments.index("--data-dir") + 1]).name
    return f"executor-{process_id}"


def sample_resident_mib(root_id: int) -> dict[str, tuple[int, int]]:
    sample = {}
    for process_id in (root_id, *list_descendants(root_id)):
        with suppress(FileNotFoundError, ProcessLookupError):
            page_count = int(Path(f"/proc/{process_id}/statm").read_text().split()[1])
            resident_mib = page_count * os.sysconf("SC_PAGESIZE") >> 20
            sample[get_process_name(process_id)] = resident_mib, get_private_memory(process_id) >> 20
    return sample


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("campaign", type=Path)
    parser.add_argument("--jobs", default="1")
    parser.add_argument("--minutes", type=int, default=60)
    arguments = parser.parse_args()
    path = arguments.campaign
    with tempfile.TemporaryDirectory() as directory:
        command = [sys.executable, "-m", "forkhunt", "run", str(path), "--data-dir", f"{directory}/run"]
        command += ["--jobs", arguments.jobs, "--duration", f"{arguments.minutes}m", "--json"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
            minute = 0
            while True:
                try:
                    report = json.loads(process.communicate(timeout=SAMPLE_INTERVAL_S)[0])
                    break
                except subprocess.TimeoutExpired:
                    minute += 1
                    print(json.dumps({"minute": minute, **sample_resident_mib(process.pid)}), flush=True)
    print({key: report.get(key) for key in ("error", "verdict", "scenario_count", "delivery_count")})


if __name__ == "__main__":
    main()
