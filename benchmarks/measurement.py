"""Wall time, CPU time and peak memory of a command."""

import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Mapping, Sequence
from itertools import pairwise
from typing import NamedTuple

# Linux counts a parent's peak memory in that of its child, so a minimal process starts the command.
LAUNCHER = """
import os, sys, time
started_at = time.perf_counter()
_, status, usage = os.wait4(os.posix_spawn(sys.argv[1], sys.argv[1:], os.environ), 0)
seconds = [time.perf_counter() - started_at, usage.ru_utime + usage.ru_stime]
print("\\n", [*seconds, usage.ru_maxrss / 1024, os.waitstatus_to_exitcode(status)], file=sys.stderr)
"""


class Measurement(NamedTuple):
    wall_seconds: float
    cpu_seconds: float
    peak_mib: float
    exit_code: int
    stdout: str
    stderr: str
    # The longest time without a line on stderr.
    silence_seconds: float


def measure_command(
    command: Sequence[object], exit_code: int = 0, variables: Mapping[str, str] | None = None
) -> Measurement:
    """Run `command`, with the extra environment `variables`, and expect `exit_code`."""
    # An installed package has bytecode and buffers its output.
    ignored_names = ("PYTHONDONTWRITEBYTECODE", "PYTHONUNBUFFERED")
    environment = {name: value for name, value in os.environ.items() if name not in ignored_names}
    with (
        tempfile.TemporaryFile("w+") as stdout,
        subprocess.Popen(
            [sys.executable, "-S", "-c", LAUNCHER, *map(str, command)],
            stdout=stdout,
            stderr=subprocess.PIPE,
            text=True,
            env={**environment, **(variables or {})},
        ) as process,
    ):
        lines = [(time.monotonic(), ""), *((time.monotonic(), line) for line in process.stderr or ())]
        stderr, _, usage = "".join(line for _, line in lines).rstrip().rpartition("\n")
        silence_s = max(later - earlier for (earlier, _), (later, _) in pairwise(lines))
        stdout.seek(0)
        measurement = Measurement(*json.loads(usage), stdout.read(), stderr, silence_s)
    if measurement.exit_code != exit_code:
        raise RuntimeError(
            f"{command[:8]} exited with {measurement.exit_code}, expected {exit_code}: {stderr[-2000:]}"
        )
    return measurement


def format_range(values: Sequence[float], digit_count: int = 2) -> str:
    """Return the median, with the minimum and maximum if there are several `values`."""
    median, minimum, maximum = (f"{pick(values):.{digit_count}f}" for pick in (statistics.median, min, max))
    return f"{median} ({minimum} to {maximum})" if len(values) > 1 else median
