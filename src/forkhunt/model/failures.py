"""Where a client failed, as far as the message of its failure says."""

import re
from typing import Final

_PANIC: Final = re.compile(r"panic|fatal error")
_SOURCE_POSITION: Final = re.compile(r"[\w-]+\.[a-z]{1,3}:\d+")
# Outer frames differ between the callers of one faulty function.
_LOGGED_FRAME_COUNT: Final = 3


def list_failure_frames(message: str) -> tuple[str, ...]:
    """Return the backtrace up to the function in the first line, or else the first logged positions."""
    first_line, _, details = message.partition("\n")
    if frames := [line for line in details.splitlines() if line.startswith("  at ")]:
        function = first_line.rpartition(" in ")[2]
        return tuple(
            frames[: next((index + 1 for index, frame in enumerate(frames) if function in frame), 0)]
        )
    return tuple(_SOURCE_POSITION.findall(_PANIC.split(details, maxsplit=1)[-1])[:_LOGGED_FRAME_COUNT])
