"""One build's instance of a scripted node, with its timers and its disk."""

import ctypes
from array import array
from collections.abc import Iterator
from typing import Final, NamedTuple

import numpy as np

from forkhunt.model import abi
from forkhunt.model.scenario import EPOCH_MS, Crash
from forkhunt.runtimes.compilation import compile_function
from forkhunt.runtimes.interface import Instance, Runtime
from forkhunt.runtimes.pointers import call_function, copy_memory, load_int64, store_int64
from forkhunt.simulator.disk import EMPTY_DISK, Disk, Operation, crash_disk
from forkhunt.simulator.outputs import get_record_size, is_valid_record

NEVER: Final = 1 << 62
# Indexes into `Replica.status`, an array of int64 values.
_STEP_ADDRESS, _CONTEXT, _OUTBOX_ADDRESS, _OUTBOX_LENGTH, _DISK_LENGTH = range(5)
NEXT_TIMER, NEXT_DEADLINE, DEADLINES = range(5, 8)
DELAYS: Final = DEADLINES + abi.TIMER_COUNT
_NEW_STATUS: Final = array("q", [0] * NEXT_DEADLINE + [NEVER] * (1 + abi.TIMER_COUNT) + [0] * abi.TIMER_COUNT)
_MAX_TIMER_DELAY_MS: Final = 1 << 40
_NANOSECONDS_PER_MS: Final = 1_000_000
# Bounds the zeros that one write past the end of a file can add.
_FREE_DISK_SPACE: Final = 1 << 24
_PROCESS_CRASH: Final = Crash(nodes=(), disk="cache")

# The visible records of the last step, then its disk records. Only touched pages use memory.
_DISK_OFFSET: Final = abi.OUTBOX_CAPACITY + 8
_BUFFER: Final = np.empty(2 * _DISK_OFFSET, np.uint8)
_BUFFER_ADDRESS: Final = _BUFFER.ctypes.data
_BUFFER_VIEW: Final = _BUFFER.data


@compile_function
def _append_record(target: int, address: int, header: int) -> int:
    size = get_record_size(header)
    store_int64(target + size - 8, 0)  # The padding can have any value.
    copy_memory(target, address, 8 + (header >> 32))
    return size


@compile_function
def _step_instance(status: int, length: int, now: int, skew_ms: int, buffer: int) -> int:
    """Step on a filled inbox, and apply the timer records. Return the visible length, or -1 on failure."""
    wall_ms = min(max(EPOCH_MS + now + skew_ms, 0), 4 * EPOCH_MS)
    outbox_length = call_function(
        load_int64(status + 8 * _STEP_ADDRESS),
        load_int64(status + 8 * _CONTEXT),
        length,
        (now + 1) * _NANOSECONDS_PER_MS,
        wall_ms * _NANOSECONDS_PER_MS,
        status + 8 * _OUTBOX_ADDRESS,
    )
    if outbox_length < 0:
        return -1
    address = load_int64(status + 8 * _OUTBOX_ADDRESS)
    end, visible_length, disk_length = address + outbox_length, 0, 0
    while address < end:
        header = load_int64(address) if address + 8 <= end else -1
        if (
            header < 0
            or address + 8 + (header >> 32) > end
            or not is_valid_record(header, address + 8, abi.PAYLOAD_CAPACITY)
        ):
            return -1
        kind, timer = header & 0xFFFF, header >> 16 & 0xFFFF
        if kind == abi.SET_TIMER or kind == abi.CANCEL_TIMER:
            delay = load_int64(address + 8) if kind == abi.SET_TIMER else -1
            deadline = now + max(delay, 1) if 0 <= delay <= _MAX_TIMER_DELAY_MS else NEVER
            store_int64(status + 8 * (DEADLINES + timer), deadline)
            store_int64(status + 8 * (DELAYS + timer), delay)
        elif abi.WRITE <= kind <= abi.SYNC:
            disk_length += _append_record(buffer + _DISK_OFFSET + disk_length, address, header)
        else:
            visible_length += _append_record(buffer + visible_length, address, header)
        address += get_record_size(header)
    next_deadline, next_delay = NEVER, 0
    for timer in range(abi.TIMER_COUNT):
        deadline, delay = (
            load_int64(status + 8 * (DEADLINES + timer)),
            load_int64(status + 8 * (DELAYS + timer)),
        )
        # Of two timers that expire together, the simulator first delivers the one that was set first.
        if deadline < next_deadline or (deadline == next_deadline and delay > next_delay):
            next_deadline, next_delay = deadline, delay
            store_int64(status + 8 * NEXT_TIMER, timer)
    store_int64(status + 8 * NEXT_DEADLINE, next_deadline)
    store_int64(status + 8 * _OUTBOX_LENGTH, outbox_length)
    store_int64(status + 8 * _DISK_LENGTH, disk_length)
    return visible_length


class SavedReplica(NamedTuple):
    """What `Replica.load_snapshot` needs."""

    client: str
    snapshot: object
    status: "array[int]"
    disk: Disk


class Replica:
    """`disk_records` has the encoded file operations of each step since `disk` was brought up to date."""

    __slots__ = ("_disk", "_status_address", "client", "disk_records", "instance", "runtime", "status")

    def __init__(self, client: str, runtime: Runtime) -> None:
        self.client, self.runtime = client, runtime
        self.instance: Instance | None = None
        self.status = array("q", _NEW_STATUS)
        self._status_address = self.status.buffer_info()[0]
        self._disk = EMPTY_DISK
        self.disk_records: list[bytes] = []

    def start_instance(self, seed: int) -> list[bytes]:
        """Start a new instance. Return the FILE records that it must get first."""
        self._attach_instance(self.runtime.start(seed), _NEW_STATUS)
        return [
            abi.encode_record(abi.FILE, file, content[offset : offset + abi.PAYLOAD_CAPACITY])
            for file, content in self._disk.files.items()
            for offset in range(0, len(content), abi.PAYLOAD_CAPACITY)
        ]

    def stop_instance(self) -> None:
        """Release the instance, if there is one."""
        if self.instance is not None:
            self.instance.stop()
            self.instance = None

    def run_step(self, inbox: bytes, now: int, skew_ms: int) -> bytes | None:
        """Return the step's SEND, FINALIZE and STATE records, or None if the client failed."""
        assert self.instance is not None
        ctypes.memmove(self.instance.inbox_address, inbox, len(inbox))
        length = _step_instance(self._status_address, len(inbox), now, skew_ms, _BUFFER_ADDRESS)
        if length < 0:
            return None
        self.disk_records.append(
            _BUFFER_VIEW[_DISK_OFFSET : _DISK_OFFSET + self.status[_DISK_LENGTH]].tobytes()
        )
        return _BUFFER_VIEW[:length].tobytes()

    def read_outbox(self) -> list[tuple[int, int, bytes]]:
        """Return all records of the last step."""
        status = self.status
        return abi.decode_records(ctypes.string_at(status[_OUTBOX_ADDRESS], status[_OUTBOX_LENGTH]))

    def crash_disk(self, rule: Crash, seed: int) -> None:
        """Apply the file operations as `rule` leaves them. It raises OverflowError for huge sparse files."""
        self._disk = crash_disk(self._disk, self._list_operations(), rule, seed, lambda: _FREE_DISK_SPACE)
        self.disk_records = []

    def save_snapshot(self) -> SavedReplica:
        """Return the state between two steps."""
        assert self.instance is not None
        self.crash_disk(_PROCESS_CRASH, 0)  # It loses nothing, and saves each continuation the work.
        return SavedReplica(self.client, self.instance.save(), array("q", self.status), self._disk)

    def load_snapshot(self, saved: SavedReplica) -> None:
        """Continue from `saved`."""
        self._attach_instance(self.runtime.restore(saved.snapshot), saved.status)
        self._disk = saved.disk

    def _attach_instance(self, instance: Instance, status: "array[int]") -> None:
        self.instance = instance
        self.status[:] = status
        self.status[_STEP_ADDRESS], self.status[_CONTEXT] = instance.step_address, instance.context

    def _list_operations(self) -> Iterator[Operation]:
        return iter(abi.decode_records(b"".join(self.disk_records)))
