"""The calls of one process that failed only because the simulator lacks what Linux has."""

import errno
import os
import re
from collections.abc import Collection
from typing import Final, NamedTuple

from forkhunt.runtimes.native.call_names import CALL_NAMES, CALL_NUMBERS

# The results with which any call says that a feature or a resource is missing.
REFUSAL_RESULTS: Final = frozenset(
    -code
    for code in (errno.ENOSYS, errno.EOPNOTSUPP, errno.EAFNOSUPPORT, errno.EPROTONOSUPPORT, errno.EMFILE)
)
# In a description, "fork" stands for every call that creates a process.
_FORK_CALLS: Final = ("fork", "vfork", "clone")
# What Linux returns for a call that cannot be served: at RLIMIT_NPROC, and for an unknown request or command.
_ERROR_CODES: Final = {
    **dict.fromkeys(_FORK_CALLS, errno.EAGAIN),
    "ioctl": errno.ENOTTY,
    "fcntl": errno.EINVAL,
}
# The C libraries and language runtimes fall back from these by themselves.
_PROBES: Final = frozenset(
    CALL_NUMBERS[name] for name in ("clone3", "rseq", "statx", "membarrier", "faccessat2", "close_range")
)
# A process that cannot do without a call ends within this many. Go prints a panic in hundreds of writes.
_EXIT_CALL_COUNT: Final = 1000


class Refusal(NamedTuple):
    """The call `name` returned the error `code`."""

    name: str
    code: int

    def is_quoted(self, text: str) -> bool:
        """Test whether `text` has the error's name, its message, or its number as Rust and libuv print it."""
        pattern = rf"{errno.errorcode[self.code]}|{os.strerror(self.code)}|(error|code:) -?{self.code}\b"
        return re.search(pattern, text, re.IGNORECASE) is not None


class Refusals:
    """`failing_calls` are the names of unsupported calls that return an error, and do not stop the run."""

    def __init__(self, failing_calls: Collection[str]) -> None:
        self._failing_calls = {*failing_calls, *(_FORK_CALLS if "fork" in failing_calls else ())}
        self._refusals: dict[int, Refusal] = {}
        # The last refused call of this step, until one with its number succeeds.
        self.pending_number: int | None = None
        self._pending_call_count = 0

    def start_step(self) -> None:
        """A process that has blocked since a refusal did not end because of it, unless its log says so."""
        self.pending_number = None

    def fail_call(self, number: int, call_count: int) -> int | None:
        """Return the result of the unsupported call `number`, or None if it must stop the run."""
        if (name := CALL_NAMES.get(number, "")) not in self._failing_calls:
            return None
        result = -_ERROR_CODES.get(name, errno.ENOSYS)
        self._add_refusal(number, -result, call_count)
        return result

    def record_result(self, number: int, result: int, call_count: int) -> None:
        """Take each call that has one of `REFUSAL_RESULTS`, or `pending_number`."""
        if result >= 0:
            self.pending_number = None
        elif result in REFUSAL_RESULTS and number not in _PROBES:
            self._add_refusal(number, -result, call_count)

    def _add_refusal(self, number: int, code: int, call_count: int) -> None:
        self._refusals[number] = Refusal(CALL_NAMES[number], code)
        self.pending_number, self._pending_call_count = number, call_count

    def find_cause(self, call_count: int, fatal_text: str) -> Refusal | None:
        """Return the refusal that can have ended the process at `call_count`, with the log `fatal_text`."""
        if self.pending_number is not None and call_count - self._pending_call_count <= _EXIT_CALL_COUNT:
            return self._refusals[self.pending_number]
        return next((refusal for refusal in self._refusals.values() if refusal.is_quoted(fatal_text)), None)
