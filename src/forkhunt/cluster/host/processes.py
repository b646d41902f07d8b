"""Linux process facilities."""

import ctypes
import os
import resource
import signal
from pathlib import Path
from typing import Final

_PR_SET_PDEATHSIG: Final = 1


def exit_with_parent(parent_id: int) -> None:
    """Have the kernel kill this process when its parent `parent_id` dies."""
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))
    if os.getppid() != parent_id:
        signal.raise_signal(signal.SIGKILL)


def get_cpu_seconds(process_id: int) -> float | None:
    """Return the CPU time of a process and its reaped children, or None if it is gone."""
    try:
        # Fields 14 to 17 of proc_pid_stat(5). The name in field 2 can contain spaces.
        fields = Path(f"/proc/{process_id}/stat").read_bytes().rpartition(b")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return None
    return sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK")


def get_host_cpu_seconds() -> dict[str, float]:
    """Return the time that all cores have spent in each mode of proc_stat(5)."""
    modes = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
    _, *ticks = Path("/proc/stat").read_bytes().partition(b"\n")[0].split()
    return {mode: int(count) / os.sysconf("SC_CLK_TCK") for mode, count in zip(modes, ticks, strict=False)}


def get_private_memory(process_id: int) -> int:
    """Return the resident bytes of a process that no file or shared memory backs, or 0 if it is gone."""
    try:
        _, resident_count, shared_count, *_ = map(int, Path(f"/proc/{process_id}/statm").read_bytes().split())
    except (FileNotFoundError, ProcessLookupError):
        return 0
    return (resident_count - shared_count) * resource.getpagesize()


def get_core_count() -> int:
    """Return the number of cores on which this process can run."""
    return len(os.sched_getaffinity(0))


def raise_open_file_limit() -> None:
    """Allow as many open files as the system permits: the usual 1,024 is fewer than a fleet's sockets."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
