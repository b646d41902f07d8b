"""Keeps a command from being silent: a thread says what it is doing whenever it has printed nothing."""

import os
import signal
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Final

from forkhunt.files.compilation_listener import compilation_listener, run_listener
from forkhunt.model.text import escape_line

MAX_SILENCE_S: Final = 3.0
# After a minute the interval grows, so that waiting for a campaign of days does not fill a log.
SILENCE_SHARE: Final = 0.05
MAX_INTERVAL_S: Final = 60.0
_STDERR_DESCRIPTOR: Final = 2


class _Monitor:
    """One process has one. Its thread only reads the fields, apart from `printed_at`."""

    def __init__(self) -> None:
        self.activity = ""
        self.run_count = self.compilation_depth = self.pause_depth = 0
        self.started_at = self.printed_at = time.monotonic()

    def count_run(self) -> None:
        self.run_count += 1

    @contextmanager
    def mark_compilation(self) -> Iterator[None]:
        self.compilation_depth += 1
        try:
            yield
        finally:
            self.compilation_depth -= 1

    def get_wait_s(self) -> float:
        interval_s = SILENCE_SHARE * (self.printed_at - self.started_at)
        return self.printed_at + min(max(MAX_SILENCE_S, interval_s), MAX_INTERVAL_S) - time.monotonic()

    def print_lines(self, has_ended: threading.Event) -> None:
        # Otherwise this thread could take a signal that must interrupt a wait of the main one.
        signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        while not has_ended.wait(self.get_wait_s()):
            if self.get_wait_s() <= 0:
                self.printed_at = time.monotonic()
                parts = [self.activity, *["compiling for the cache"] * bool(self.compilation_depth)]
                parts += [f"runs so far: {self.run_count:,}"] * bool(self.run_count)
                if not self.pause_depth:
                    _write_line(f"{self.printed_at - self.started_at:.0f} s: {'; '.join(parts)}")


def _write_line(text: str) -> None:
    """A forked child would inherit the lock of `sys.stderr`. The main thread reports a closed pipe."""
    with suppress(OSError):
        os.write(_STDERR_DESCRIPTOR, f"{escape_line(text)}\n".encode())


_monitor: Final = _Monitor()


@contextmanager
def show_progress(activity: str) -> Iterator[None]:
    """Within the block, stderr gets a line after every `MAX_SILENCE_S` without one."""
    _monitor.activity, _monitor.run_count = activity, 0
    _monitor.started_at = _monitor.printed_at = time.monotonic()
    compilation_token = compilation_listener.set(_monitor.mark_compilation)
    run_token = run_listener.set(_monitor.count_run)
    has_ended = threading.Event()
    (thread := threading.Thread(target=_monitor.print_lines, args=[has_ended], daemon=True)).start()
    try:
        yield
    finally:
        has_ended.set()
        thread.join()
        compilation_listener.reset(compilation_token)
        run_listener.reset(run_token)


@contextmanager
def pause_progress() -> Iterator[None]:
    """The block shows its own progress, or waits for the user."""
    _monitor.pause_depth += 1
    try:
        yield
    finally:
        _monitor.pause_depth -= 1
        record_output()


def set_activity(activity: str) -> None:
    """Name what the command does from now on. It is printed only if that takes long."""
    _monitor.activity = activity


def record_output() -> None:
    """Delay the next line, because the command has printed one itself."""
    _monitor.printed_at = time.monotonic()
