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

from numba.core.registry import cpu_target

# By Python function: the call that compiles it or loads it from the cache.
ENTRY_POINTS: Final[dict[Callable[..., Any], Callable[[], object]]] = {}
# Those calls, and the translation of each callee. In the order of definition, so most callees come first.
JOBS: Final[list[Callable[[], object]]] = []
# With more, the longest chain of calls still takes as long.
_MAX_PROCESS_COUNT: Final = 15
_MARKERS: Final = (b"\n@compile_entry", b"\n@register_callback")
_PROGRAM: Final = f"import sys, {__name__} as module; module.compile_package(sys.argv[1], int(sys.argv[2]))"

_started_packages: Final[set[Path]] = set()


def add_entry_point(function: Callable[..., Any], compile_code: Callable[[], object]) -> None:
    """Have an empty cache filled by `compile_code`."""
    ENTRY_POINTS[function] = compile_code
    JOBS.append(compile_code)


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
    # The builds' compilation waits for the rewriter. The simulator, last in the alphabet, is the largest.
    paths = Path(directory).rglob("*.py")
    for path in sorted(paths, key=lambda path: (path.match("wasm/bodies.py"), path), reverse=True):
        if any(map(path.read_bytes().__contains__, _MARKERS)):
            import_module(".".join(path.relative_to(root).with_suffix("").parts))
    cpu_target.target_context.refresh()  # Imports numba's implementations once for all forks.
    # The only other thread, that of cli/progress.py, holds no lock that a fork needs.
    with multiprocessing.get_context("fork").Pool(process_count or _count_processes(0)) as pool:
        pool.map(_run_job, range(len(JOBS)), chunksize=1)


def _run_job(index: int) -> None:
    JOBS[index]()
