"""Tells a described daemon's own failure from one that the simulator's gaps or limits can have caused.

The latter becomes an error that blames no client (journal/bugs/simulator-gaps.md).
"""

import errno
import re
from typing import Final

from forkhunt.model.limits import MAX_TESTED_SKEW_MS, Limits
from forkhunt.runtimes.interface import CatchUpError, ClockSkewError, HostLimitError, StepError
from forkhunt.runtimes.native.errors import (
    ClientError,
    CpuTimeError,
    LimitError,
    MemoryLimitError,
    SignalError,
    StepLimitError,
    UnsupportedError,
)
from forkhunt.runtimes.native.process import Process

_MISSING_SYSTEM_FILE: Final = re.compile(
    r"^(?=.*(?:no such file|ENOENT)).*?"
    r"(?<![\w/.])(/(?:(?:proc|sys)/[\w/.-]+|etc/(?:passwd|group|machine-id)\b))",
    re.IGNORECASE | re.MULTILINE,
)
# libuv names its own function in place of /proc/self/stat.
_MISSING_PROCESS_STATUS: Final = "no such file or directory, uv_resident_set_memory"
# A failed lookup of a host name, in the words of glibc, musl, Go, Java and Node.js.
_FAILED_LOOKUP: Final = re.compile(
    r"failure in name resolution|Name or service not known|Name does not resolve|lookup \S+ on \S+:53"
    r"|UnknownHostException|getaddrinfo (?:ENOTFOUND|EAI_AGAIN)"
)


def attribute_limit(
    error: LimitError, limits: Limits, *, is_starting: bool, is_new_node: bool, skew_ms: int
) -> ClientError | StepError:
    """Return `error` with the name of its limit, as the daemon's failure or as an error that blames nobody.

    A node that `is_new_node` has had no earlier run and no value, so no fault explains a slow start.
    """
    if isinstance(error, MemoryLimitError):
        if limits.memory_mib is None:
            return UnsupportedError(f"{error}; raise daemon.limits.memory_mib")
        return ClientError(f"{error} (daemon.limits.memory_mib)")
    if not isinstance(error, StepLimitError):
        return UnsupportedError(f"{error}, which is a limit of the simulator")
    key = "startup_seconds" if is_starting else "step_seconds"
    limit = f"daemon.limits.{key} = {limits.get_step_seconds(is_starting=is_starting)}"
    if skew_ms > MAX_TESTED_SKEW_MS:
        message = f"a step exceeded {limit} with a clock that is {skew_ms} ms ahead"
        if limits.catches_up:
            return CatchUpError(f"{message}; lower the skew or raise the limit")
        return ClockSkewError(
            f"{message}; if that is the work of catching up and no endless loop, set daemon.limits.catches_up"
        )
    if is_starting and is_new_node:
        return HostLimitError(f"start-up exceeded {limit}; raise it")
    if isinstance(error, CpuTimeError) and limits.step_seconds is None:
        return HostLimitError(
            f"a step exceeded {limit} of this host's CPU time; raise it, or set daemon.limits.step_seconds "
            "to make such a step a `busy loop` of the daemon"
        )
    return ClientError(f"{error}\nlimit: {limit}")


def describe_startup_gap(process: Process, error: ClientError) -> str | None:
    """Return a clause on the system files that `process` lacked, if a signal ended it during its start-up.

    Its node must have a new disk and no input yet, so that only its environment explains `error`. A failed
    assertion or a division by zero does not name the file.
    """
    if (
        isinstance(error, SignalError)
        and process.is_starting
        and (paths := process.paths.missing_system_paths)
    ):
        return f"after the simulator lacked {', '.join(paths)}; add what it needs to daemon.files"
    return None


def describe_gap(process: Process, fatal_text: str) -> str | None:
    """Return a clause on the gap that can have ended `process`, whose log ends with `fatal_text`."""
    if refusal := process.refusals.find_cause(process.call_count, fatal_text):
        return f"after the simulator refused {refusal.name} with {errno.errorcode[refusal.code]}"
    if match := _MISSING_SYSTEM_FILE.search(fatal_text):
        return f"because the simulator lacks {match[1]}; add it to daemon.files"
    if _MISSING_PROCESS_STATUS in fatal_text:
        return "because the simulator lacks /proc/self/stat; add it to daemon.files"
    if _FAILED_LOOKUP.search(fatal_text):
        return "because the simulator has no DNS; add /etc/hosts to daemon.files"
    return None
