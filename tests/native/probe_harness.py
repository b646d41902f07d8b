"""Drives probe.c through the runtime's C entry point, as the event kernel does."""

import ctypes
import hashlib
from pathlib import Path
from typing import Literal

from forkhunt.model import abi
from forkhunt.model.build import Build
from forkhunt.model.daemon import Address, Daemon, Launch
from forkhunt.runtimes.interface import STEP_FAILED
from forkhunt.runtimes.loader import load_runtime
from forkhunt.runtimes.pointers import call_function

WALL_START_MS = 1_800_000_000_000

Record = tuple[int, int, bytes]


class LineDaemon(Daemon):
    """The genesis is the command line, and a message is a line."""

    def __init__(self, transport: Literal["tcp", "udp"] = "tcp", initial_files=()) -> None:
        self.transport = transport
        self._initial_files = dict(initial_files)

    def create_launch(self, index, genesis):
        addresses = [Address("127.0.0.1", 7000 + node) for node in range(3)]
        return Launch(genesis.decode().split(), self._initial_files, ["/data"], addresses)

    def get_file_path(self, number):
        return f"/data/{number}"

    def get_file_number(self, path):
        return {"/data/0": 0, "/data/1": 1}.get(path)

    def encode_handshake(self, sender):
        return b""

    def encode_frame(self, message):
        return message + b"\n"

    def split_frames(self, data):
        *messages, rest = data.split(b"\n")
        return messages, rest

    def parse_report(self, line):
        return (abi.STATE, line[6:]) if line.startswith(b"state ") else None


def describe_build(path: Path) -> Build:
    return Build(hashlib.sha256(path.read_bytes()).hexdigest(), "native", path)


class Probe:
    """One instance. `records` are the outputs of its last `step`, without those for timers."""

    def __init__(self, path: Path, command: str, seed=0, transport="tcp", files=(), initial_files=()) -> None:
        self.instance = load_runtime(describe_build(path), daemon=LineDaemon(transport, initial_files)).start(
            seed
        )
        self.now_ms = 1
        self.skew_ms = 0
        self.end_ms = 60_000
        self.failure = None
        self._deadline_ms = None
        for number, content in files:
            for start in range(0, len(content), abi.PAYLOAD_CAPACITY):
                self.step((abi.FILE, number, content[start : start + abi.PAYLOAD_CAPACITY]))
        self.step((abi.START, 0, command.encode()))

    def step(self, *inputs: Record) -> list[Record]:
        """Deliver `inputs`, then let time pass until the client sets no timer before `end_ms`."""
        self.records = []
        while True:
            for kind, argument, payload in self._call(
                b"".join(abi.encode_record(*record) for record in inputs)
            ):
                if kind == abi.SET_TIMER:
                    self._deadline_ms = self.now_ms + int.from_bytes(payload, "little")
                elif kind == abi.CANCEL_TIMER:
                    self._deadline_ms = None
                else:
                    self.records.append((kind, argument, payload))
            if self._deadline_ms is None or self._deadline_ms > self.end_ms or self.failure:
                return self.records
            self.now_ms, self._deadline_ms = self._deadline_ms, None
            inputs = ((abi.TIMER, abi.TIMER_COUNT - 1, b""),)

    def _call(self, inbox: bytes) -> list[Record]:
        instance, outbox = self.instance, ctypes.c_int64()
        ctypes.memmove(instance.inbox_address, inbox, len(inbox))
        times_ns = self.now_ms * 10**6, (WALL_START_MS + self.skew_ms + self.now_ms) * 10**6
        length = call_function(
            instance.step_address, instance.context, len(inbox), *times_ns, ctypes.addressof(outbox)
        )
        if length == STEP_FAILED:
            self.failure = instance.get_failure()
            return []
        return abi.decode_records(ctypes.string_at(outbox.value, length))

    def read_lines(self) -> list[str]:
        """Return the log of a client that has not failed."""
        assert self.failure is None, self.failure
        return self.instance.read_log().decode().splitlines()
