"""Where a client failed, as far as the message of its failure says."""

import re
from typing import Final

# The line with which a language's runtime or an assertion ends a process.
FATAL_LINE: Final = re.compile(r"^(?:panic|fatal error): |panicked at |Assertion .*failed")
LOGGED_FAILURE: Final = "logged a failure"
_SOURCE_POSITION: Final = re.compile(r"[\w-]+\.[a-z]{1,4}:\d+")
# Numbers, addresses and hashes, which differ between failures of one cause.
_VALUE: Final = re.compile(r"\b(0x)?[0-9a-f]*[0-9][0-9a-f]*\b", re.IGNORECASE)
# A native runtime has already put N in place of any digits at the start.
_HASH: Final = re.compile(r"\b(?:N[0-9a-f]{4,}|N[0-9A-F]+|[0-9a-fA-F]{8,})\b")
_IDENTIFIER: Final = re.compile(r"[A-Za-z_]\w*")
_TOP_DIRECTORY: Final = re.compile(r" \((/?[^/()]+)/")
# A function with a reserved name, such as a sanitizer's, has no bug of its own.
_FILE_WITHOUT_LINE: Final = re.compile(r"^  at (?!__).*\.[a-z]{1,4}\)$")
# Each caller of a daemon's failing code prepends its own context. A runtime error has no such chain.
_INNERMOST_ERROR: Final = re.compile(
    r": (?:logged a failure|exited with status \d+: panic): (?!.*runtime error)(?:.*: )?(.+)"
)
_FRAME_PREFIX: Final = "  at "
_LOG_PREFIX: Final = "log: "
# Two bugs can fail in one helper function, but outer frames differ between occurrences of one bug.
_CLIENT_FRAME_COUNT: Final = 3
# For a backtrace that has the failing function under another name.
_DEFAULT_FRAME_COUNT: Final = 6


def mask_values(text: str) -> str:
    """Return `text` with N in place of each number."""
    return _VALUE.sub("N", text)


def get_failure_label(message: str) -> str:
    """Return the first line of `message`, with N in place of each hash or key. A label stays as it is."""
    return _HASH.sub("N", message.partition("\n")[0])


def find_innermost_error(report_key: str) -> str | None:
    """Return the error at the end of the chain in the key of a daemon's failure."""
    return match[1] if (match := _INNERMOST_ERROR.search(report_key)) else None


def _list_frames(message: str) -> list[str]:
    return [line for line in message.splitlines() if line.startswith(_FRAME_PREFIX)]


def _count_inner_frames(message: str) -> int:
    """Return the number of frames up to the function in the first line, or 0 if that line has none."""
    _, separator, function = message.partition("\n")[0].partition(" in ")
    frames = _list_frames(message) if separator else []
    # A symbol can have a path or a numeric suffix that its debug information lacks.
    for name in reversed(_IDENTIFIER.findall(function)):
        for index, frame in enumerate(frames):
            if name in _IDENTIFIER.findall(frame.removeprefix(_FRAME_PREFIX).partition(" (")[0]):
                return index + 1
    return min(len(frames), _DEFAULT_FRAME_COUNT)


def list_fatal_lines(message: str) -> list[str]:
    """Return the log from the line that reports the failure. Earlier lines say nothing of its cause."""
    first_line, *details = message.split("\n")
    lines = [line.removeprefix(_LOG_PREFIX) for line in details if line.startswith(_LOG_PREFIX)]
    starts = (index for index, line in enumerate(lines) if FATAL_LINE.search(line))
    return lines if LOGGED_FAILURE in first_line else lines[max(starts, default=len(lines)) :]


def list_failure_frames(message: str) -> tuple[str, ...]:
    """Return the innermost frames, or else the first logged positions. Those of one bug seldom differ."""
    if frames := _list_frames(message):
        directories = [_TOP_DIRECTORY.findall(frame) for frame in frames[: _count_inner_frames(message)]]
        # The other inner frames are those of the language's runtime.
        inlined_count = sum(bool(item) and item == directories[-1] for item in directories[:-1])
        caller_count = max(0, _CLIENT_FRAME_COUNT - 1 - inlined_count) if directories else 0
        return tuple(frames[: len(directories) + caller_count])
    return tuple(_SOURCE_POSITION.findall("\n".join(list_fatal_lines(message)))[:_CLIENT_FRAME_COUNT])


def get_backtrace(message: str) -> tuple[str, ...]:
    """Return the fatal line and all frames, or nothing if different statements could give the same."""
    frames, lines = _list_frames(message), list_fatal_lines(message)
    # A compiler merges the traps of one function into one instruction without a line.
    inner = list_failure_frames(message)
    has_line = any(map(_SOURCE_POSITION.search, inner)) and not any(map(_FILE_WITHOUT_LINE.search, inner))
    if not (has_line or lines):
        return ()
    # Since Rust 1.73, a message of any length follows a line that ends with a colon.
    line_count = len(lines) if lines and lines[0].endswith(":") else 1
    return *map(mask_values, lines[:line_count]), *_SOURCE_POSITION.findall("\n".join(lines)), *frames
