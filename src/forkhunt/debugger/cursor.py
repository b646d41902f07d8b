"""Runs one instance again, and stops it where a script asks, without changing what it does.

A *segment* is what a thread runs between two traps that the supervisor serves. Segments are the same in every
replay, so a position is a segment and the moves within it. The supervisor is deep in its own calls whenever
the process stops, so the script is a generator, which the cursor resumes from there.
"""

import mmap
import signal
from collections.abc import Collection, Generator
from contextlib import suppress
from typing import Final, NamedTuple, TypeVar

from forkhunt.explain.node_history import NodeHistory
from forkhunt.runtimes.native import stub
from forkhunt.runtimes.native.breakpoints import INT3, is_at_breakpoint
from forkhunt.runtimes.native.runtime import NativeRuntime
from forkhunt.runtimes.native.sandbox import Sandbox
from forkhunt.runtimes.native.scheduler import ThreadScheduler
from forkhunt.runtimes.native.spin_loops import TRAP_FLAG, is_traceable

NEVER: Final = 1 << 62
_MAX_AUXILIARY_COUNT: Final = 64


class Position(NamedTuple):
    """The start of `segment`, or `count` moves after `previous`: arrivals at `address`, or else steps."""

    segment: int
    previous: "Position | None" = None
    address: int | None = None
    count: int = 0  # type: ignore[assignment]

    def add_moves(self, address: int | None, count: int = 1) -> "Position":
        """Return the position `count` moves further on. A negative one takes back moves of the last kind."""
        if self.previous is None or self.address != address:
            return Position(self.segment, self, address, count) if count else self
        return self._replace(count=self.count + count) if self.count + count else self.previous


class Request(NamedTuple):
    """Run until one of `addresses`, the start of `end_segment`, or the first segment from `end_event` on.

    With `is_step`, run one instruction at most. With `is_restart`, first go back to the instance's start.
    """

    addresses: Collection[int] = ()
    end_segment: int = NEVER
    end_event: int = NEVER
    is_step: bool = False
    is_restart: bool = False


ResultT = TypeVar("ResultT")
Script = Generator[Request, None, ResultT]


class _Interruption(BaseException):
    """Passes through the supervisor, to end the current replay."""


class Cursor:
    """Whenever the script runs, the process in `sandbox` is stopped at `position`, and has no breakpoints.

    With `is_at_end`, the instance has no further instruction, and `failure` describes any failure.
    `thread_ids` has the thread of each segment so far, and `step` is the current one of the history.
    """

    def __init__(self, runtime: NativeRuntime, history: NodeHistory) -> None:
        self._runtime, self._history = runtime, history
        self.position, self.step = Position(-1), history.steps[0]
        self.is_at_end, self.failure = False, ""
        self.thread_ids: list[int] = []
        self.auxiliary_vector = b""
        self._sandboxes: list[Sandbox] = []
        self._request: Request | None = None
        self._original_bytes: dict[int, bytes] = {}
        self._is_interrupted = self._has_stopped = False

    def run_script(self, script: Script[None]) -> None:
        """Serve the requests of `script` until it ends. The first must be a restart."""
        self._script, self._request = script, next(script)
        self._runtime.image.on_start = self._attach_process
        try:
            while self._request is not None:
                self._request = self._request._replace(is_restart=False)
                with suppress(_Interruption):
                    self._replay_instance()
        finally:
            self._runtime.image.on_start = None

    def _replay_instance(self) -> None:
        self.position, self.is_at_end, self.thread_ids = Position(-1), False, []
        instance = self._runtime.start(self._history.trace.seed)
        try:
            for self.step in self._history.iterate_steps(instance):  # noqa: B020
                pass
            self.failure, self.is_at_end = instance.get_failure(), True
            self.position = Position(len(self.thread_ids))
            self._remove_breakpoints()
            while True:
                self._resume_script()
        finally:
            instance.stop()
            self._original_bytes.clear()
            while self._sandboxes:
                sandbox = self._sandboxes.pop()
                sandbox.tracer = None
                sandbox.close()

    def _resume_script(self) -> None:
        self._request, self._has_stopped = next(self._script, None), True
        if self._request is None or self._request.is_restart:
            raise _Interruption
        if not self.is_at_end:
            self.sandbox.reset_cpu_time()

    def _attach_process(self, sandbox: Sandbox, scheduler: ThreadScheduler) -> None:
        def trace_process() -> None:
            # The supervisor is making its own calls in the process, or stepping it.
            if sandbox.words[stub.PAUSES_AFTER_CALLS] or sandbox.registers[stub.FLAGS] & TRAP_FLAG:
                sandbox.run_until_trap()
            else:
                self._run_segment(sandbox, scheduler)

        sandbox.tracer = trace_process
        self._sandboxes.append(sandbox)
        # The stack has the argument count, the arguments, the environment, and then this vector.
        address = sandbox.registers[stub.RSP]
        address += 8 * (sandbox.read_words(address, 1)[0] + 2)
        while sandbox.read_words(address, 1)[0]:
            address += 8
        pairs = (sandbox.read(address + 8 + 16 * index, 16) for index in range(_MAX_AUXILIARY_COUNT))
        self.auxiliary_vector = b"".join(iter(pairs.__next__, bytes(16))) + bytes(16)

    def get_address(self) -> int:
        """Return the instruction pointer."""
        return self.sandbox.registers[stub.RIP]

    def _get_request(self) -> Request:
        assert self._request is not None
        return self._request

    def _start_segment(self, sandbox: Sandbox, scheduler: ThreadScheduler) -> None:
        self._remove_breakpoints()
        self.sandbox, self.scheduler, request = sandbox, scheduler, self._get_request()
        self.position, self._has_stopped = Position(len(self.thread_ids)), False
        self.thread_ids.append(scheduler.current.id)
        is_end = self.position.segment >= request.end_segment or self.step.event_count >= request.end_event
        if is_end or request.is_step or self.get_address() in request.addresses:
            # The stub returns from a system call without the kernel, and could not step from there.
            self._run_to_address(self.get_address())
            self._resume_script()

    def _run_segment(self, sandbox: Sandbox, scheduler: ThreadScheduler) -> None:
        # The host decides when an interrupt arrives, so it must not count as the end of a segment.
        is_same_thread = self._is_interrupted and sandbox is self.sandbox
        if not (
            is_same_thread and self.thread_ids[-1] == scheduler.current.id and self._has_interrupt(sandbox)
        ):
            self._start_segment(sandbox, scheduler)
        self._is_interrupted = False
        while self._make_move():
            self._resume_script()
        self._is_interrupted = self._has_interrupt(sandbox)
        # After an interrupt they stay, so that the search for a spin loop cannot step past one.
        if not self._is_interrupted:
            self._remove_breakpoints()

    @staticmethod
    def _has_interrupt(sandbox: Sandbox) -> bool:
        return sandbox.frame[stub.SIGNAL_INFO_OFFSET] == stub.INTERRUPT_SIGNAL

    def _make_move(self) -> bool:
        """Run to the next stop of the request. Return False at a trap for the supervisor instead."""
        request, has_stopped, self._has_stopped = self._get_request(), self._has_stopped, False
        if has_stopped and (request.is_step or self.get_address() in request.addresses):
            if not self._step_instruction():
                return False
            if request.is_step or self.get_address() in request.addresses:
                self.position = self.position.add_moves(None if request.is_step else self.get_address())
                return True
        self._insert_breakpoints(request.addresses)
        self.sandbox.run_until_trap()
        if not self._take_breakpoint():
            return False
        self.position = self.position.add_moves(self.get_address())
        return True

    def _step_instruction(self) -> bool:
        """Return False if the instruction traps."""
        from iced_x86 import Decoder

        sandbox = self.sandbox
        instruction = Decoder(64, sandbox.read_code(), ip=self.get_address()).decode()
        if not is_traceable(instruction):
            return self._run_to_address(instruction.next_ip)
        sandbox.registers[stub.FLAGS] |= TRAP_FLAG
        self._run_past_interrupts()
        sandbox.registers[stub.FLAGS] &= ~TRAP_FLAG
        return sandbox.frame[stub.SIGNAL_INFO_OFFSET] == signal.SIGTRAP

    def _run_past_interrupts(self) -> None:
        self.sandbox.run_until_trap()
        while self._has_interrupt(self.sandbox):
            self.sandbox.run_until_trap()

    def _run_to_address(self, address: int) -> bool:
        self._insert_breakpoints([address])
        self._run_past_interrupts()
        is_reached = self._take_breakpoint()
        self._remove_breakpoints()
        return is_reached

    def _take_breakpoint(self) -> bool:
        """If one of the inserted breakpoints has stopped the process, move back to it and remove them all."""
        if not (is_at_breakpoint(self.sandbox) and self.get_address() - 1 in self._original_bytes):
            return False
        self.sandbox.registers[stub.RIP] -= 1
        self._remove_breakpoints()
        return True

    def _insert_breakpoints(self, addresses: Collection[int]) -> None:
        """An address in a library that is not loaded yet gets its breakpoint in a later segment."""
        sandbox = self.sandbox
        for address in addresses:
            sandbox.flush_host_calls()
            is_code = stub.STUB_ADDRESS + stub.VDSO_OFFSET <= address < stub.STUB_ADDRESS + stub.PAGE_SIZE
            if address not in self._original_bytes and (
                is_code or sandbox.pages.has_any(address, 1, mmap.PROT_EXEC)
            ):
                self._original_bytes[address] = sandbox.read_unchecked(address, 1)
                sandbox.write_unchecked(address, bytes([INT3]))

    def _remove_breakpoints(self) -> None:
        while self._original_bytes:
            self.sandbox.write_unchecked(*self._original_bytes.popitem())
