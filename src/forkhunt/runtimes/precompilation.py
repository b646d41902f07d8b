"""Fills an empty cache with all entry points of a package, in parallel processes.

A process that needs one still compiles it itself, unless another holds its lock. So this only saves time.
"""

import atexit
import fcntl
import gc
import multiprocessing
import os
import signal
import subprocess
import sys
from collections.abc import Callable
from contextlib import suppress
from importlib import import_module
from pathlib import Path
from typing import Any, Final

# By Python function: the call that compiles it or loads it from the cache.
ENTRY_POINTS: Final[dict[Callable[..., Any], Callable[[], object]]] = {}
# With more, the largest entry point still takes as long.
_MAX_PROCESS_COUNT: Final = 7
_MARKERS: Final = (b"\n@compile_entry", b"\n@register_callback")
_PROGRAM: Final = f"import sys, {__name__} as module; module.compile_package(sys.argv[1], int(sys.argv[2]))"

_started_packages: Final[set[Path]] = set()


def start_precompilation(package_directory: Path, lock_path: Path) -> None:
    """Start the processes, unless there is no spare core or those of another caller hold `lock_path`."""
    process_count = _count_processes(1)
    if not process_count or package_directory in _started_packages:
        return
    _started_packages.add(package_directory)
    with suppress(OSError), lock_path.open("wb") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        # A failure is not reported here: the caller gets the same error when it compiles the function.
        process = subprocess.Popen(
            [sys.executable, "-P", "-c", _PROGRAM, package_directory, str(process_count)],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            pass_fds=[lock_file.fileno()],
            process_group=0,
        )
        atexit.register(_stop_processes, process, os.getpid())


def _count_processes(busy_core_count: int) -> int:
    return min(len(os.sched_getaffinity(0)) - busy_core_count, _MAX_PROCESS_COUNT)


def _stop_processes(process: subprocess.Popen[bytes], owner_id: int) -> None:
    """Nothing may write to the cache after the command, whose caller can then delete it."""
    if os.getpid() == owner_id and process.poll() is None:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()


def compile_package(
    directory: str = str(Path(__file__).parents[1]), process_count: int | None = None
) -> None:
    """Compile the entry points of the package in `directory`. By default, with one process for each core."""
    gc.disable()
    _started_packages.add(Path(directory))
    root = Path(directory).parent
    sys.path.append(str(root))
    # The simulator has the largest entry point, and is last in the alphabet.
    for path in sorted(Path(directory).rglob("*.py"), reverse=True):
        if any(map(path.read_bytes().__contains__, _MARKERS)):
            import_module(".".join(path.relative_to(root).with_suffix("").parts))
    # Each fork has one thread, and no lock that another could hold.
    with multiprocessing.get_context("fork").Pool(process_count or _count_processes(0)) as pool:
        pool.map(_compile_entry_point, range(len(ENTRY_POINTS)), chunksize=1)


def _compile_entry_point(index: int) -> None:
    list(ENTRY_POINTS.values())[index]()
