"""The seccomp listener of a sandbox. Its three calls for each trap are compiled into one function.

They run right after a context switch, when each of Python's wrappers costs more than the call itself.
"""

import contextlib
import ctypes
import errno
import os
import struct
import time
from collections.abc import Callable
from fcntl import ioctl
from select import POLLIN, poll
from typing import Final, NamedTuple

from forkhunt.runtimes.compilation import compile_function
from forkhunt.runtimes.native import stub
from forkhunt.runtimes.native.call_names import CALL_NUMBERS
from forkhunt.runtimes.native.confinement import SHARED_DESCRIPTOR
from forkhunt.runtimes.pointers import call_function, clear_memory, load_int64, load_uint32, store_int64

# Also the delay with which a spin loop is noticed.
_POLL_TIMEOUT_MS: Final = 10
_IOCTL, _POLL = CALL_NUMBERS["ioctl"], CALL_NUMBERS["poll"]
_NOTIFY_RECEIVE: Final = 0xC0502100
_NOTIFY_SEND: Final = 0xC0182101
_NOTIFY_SET_FLAGS: Final = 0x40082104
_NOTIFY_ADD_DESCRIPTOR: Final = 0x40182103
_SYNC_WAKE_UP: Final = 1
_CONTINUE_FLAG: Final = 1
_SET_DESCRIPTOR_FLAG: Final = 1
_CLONE: Final = CALL_NUMBERS["clone"]
_FORK_TIMEOUT_S: Final = 60
# The result of an exchange that has received the notification of another process.
_OTHER_PROCESS: Final = 1
_unpack_notification: Final = struct.Struct("<qi4xi12xq").unpack_from

# Offsets in a listener's state: two C functions, a struct pollfd, two words, and the message.
_CALL_FUNCTION, _ERRNO_FUNCTION, _POLL_ENTRY, _PROCESS_ID, _IS_RESPONSE_DUE, _MESSAGE = range(0, 48, 8)
_MESSAGE_SIZE: Final = 80
_FUNCTION_ADDRESSES: Final = [
    ctypes.cast(ctypes.CDLL(None)[name], ctypes.c_void_p).value or 0
    for name in ("syscall", "__errno_location")
]


@compile_function
def _make_call(state: int, number: int, first: int, second: int, third: int) -> int:
    """Return the result of a system call, or minus its error code."""
    result = call_function(load_int64(state + _CALL_FUNCTION), number, first, second, third, 0)
    if result >= 0:
        return result
    return -load_uint32(call_function(load_int64(state + _ERRNO_FUNCTION), 0, 0, 0, 0, 0))


@compile_function
def _exchange_messages(state: int) -> int:
    """Return 0 with a new notification, `_OTHER_PROCESS`, or minus an error code."""
    descriptor, message = load_uint32(state + _POLL_ENTRY), state + _MESSAGE
    if load_int64(state + _IS_RESPONSE_DUE):
        # A response is the notification's id, then zeros for success.
        clear_memory(message + 8, 16)
        result = _make_call(state, _IOCTL, descriptor, _NOTIFY_SEND, message)
        if result < 0 and result != -errno.ENOENT:
            return result
        store_int64(state + _IS_RESPONSE_DUE, 0)
    result = _make_call(state, _POLL, state + _POLL_ENTRY, 1, _POLL_TIMEOUT_MS)
    if result < 0:
        return result
    if not load_int64(state + _POLL_ENTRY) >> 48 & POLLIN:
        return -errno.EAGAIN
    clear_memory(message, _MESSAGE_SIZE)
    result = _make_call(state, _IOCTL, descriptor, _NOTIFY_RECEIVE, message)
    if result == 0 and load_uint32(message + 8) != load_int64(state + _PROCESS_ID):
        return _OTHER_PROCESS
    store_int64(state + _IS_RESPONSE_DUE, int(result == 0))
    return result


class _Notification(NamedTuple):
    id: int
    process_id: int
    call_number: int
    first_argument: int


class Listener:
    """Serves one process. Its forks share its seccomp filter, and so `descriptor`, which the last one closes.

    SIGSTOP or a cgroup freeze cancels the notification of a waiting process, and the kernel later repeats
    it. Whichever listener receives it must leave it to its owner, or a snapshot would start to run.
    """

    def __init__(self, descriptor: int, process_id: int, family: "dict[int, Listener] | None" = None) -> None:
        """`family` has the listeners that share `descriptor`, by process id."""
        if family is None:
            # Wakes each side on the other's core. Before Linux 6.6 the handover is slower but the same.
            with contextlib.suppress(OSError):
                ioctl(descriptor, _NOTIFY_SET_FLAGS, _SYNC_WAKE_UP)
        self._descriptor, self.process_id, self._family = descriptor, process_id, family or {}
        self._family[process_id] = self
        state_type = ctypes.c_int64 * ((_MESSAGE + _MESSAGE_SIZE) // 8)
        self._state = state_type(*_FUNCTION_ADDRESSES, POLLIN << 32 | descriptor, process_id)
        self._address = ctypes.addressof(self._state)

    def exchange_messages(self) -> bool:
        """Answer the last notification, if that is due. Return whether another came before the timeout."""
        result = _exchange_messages(self._address)
        if not result:
            return True
        if result == _OTHER_PROCESS:
            self._store_notification(_Notification(*_unpack_notification(self._state, _MESSAGE)))
        elif -result not in (errno.EAGAIN, errno.EINTR, errno.ENOENT):
            raise OSError(-result, os.strerror(-result))
        return False

    def _store_notification(self, notification: _Notification) -> None:
        if (owner := self._family.get(notification.process_id)) is not None:
            owner._state[_MESSAGE // 8], owner._state[_IS_RESPONSE_DUE // 8] = notification.id, 1

    def _send_request(self, request: int, argument: bytes) -> bool:
        """Return False if the notification that `argument` names was canceled."""
        try:
            ioctl(self._descriptor, request, bytearray(argument))
        except (FileNotFoundError, ProcessLookupError):
            return False
        return True

    def _respond(self, notification_id: int, value: int = 0, flags: int = 0) -> None:
        self._send_request(_NOTIFY_SEND, struct.pack("<qqiI", notification_id, value, 0, flags))

    def _receive_notification(self, check_alive: Callable[[], None]) -> _Notification:
        poller, message = poll(), bytearray(_MESSAGE_SIZE)
        poller.register(self._descriptor, POLLIN)
        deadline = time.monotonic() + _FORK_TIMEOUT_S
        while time.monotonic() < deadline:
            if any(events & POLLIN for _, events in poller.poll(_POLL_TIMEOUT_MS)):
                with contextlib.suppress(FileNotFoundError, InterruptedError):
                    ioctl(self._descriptor, _NOTIFY_RECEIVE, message)
                    return _Notification(*_unpack_notification(message))
            check_alive()
        raise TimeoutError(f"a fork did not finish within {_FORK_TIMEOUT_S} seconds")

    def fork_process(
        self,
        words: memoryview,
        child_words: memoryview,
        child_descriptor: int,
        check_alive: Callable[[], None],
        adopt_child: "Callable[[Listener], None]",
    ) -> None:
        """Fork the waiting process, whose shared memory is `words`. Both then wait at the same trap.

        The child maps the file `child_descriptor` instead, whose content is `child_words`.
        """
        words[stub.CLIENT_TURN] = child_words[stub.CLIENT_TURN] = 1
        self._respond(self._state[_MESSAGE // 8], stub.FORK_REQUEST)
        child, waiting_ids = None, set[int]()
        while len(waiting_ids) < 2:
            notification = self._receive_notification(check_alive)
            if child is None and notification.process_id not in self._family:
                adopt_child(child := Listener(self._descriptor, notification.process_id, self._family))
            owner = self._family.get(notification.process_id)
            if owner is self and notification.call_number == _CLONE:
                self._respond(notification.id, flags=_CONTINUE_FLAG)
            elif owner is self and words[stub.CLIENT_TURN]:
                self._respond(notification.id, stub.FORK_REQUEST)
            elif child is not None and owner is child and child_words[stub.CLIENT_TURN]:
                fields = notification.id, _SET_DESCRIPTOR_FLAG, child_descriptor, SHARED_DESCRIPTOR, 0
                if self._send_request(_NOTIFY_ADD_DESCRIPTOR, struct.pack("<q4I", *fields)):
                    self._respond(notification.id)
            else:
                self._store_notification(notification)
                if owner is self and (code := -notification.first_argument) > 0:
                    raise OSError(code, f"clone failed: {os.strerror(code)}")
                if owner is not None and owner in (self, child):
                    waiting_ids.add(notification.process_id)

    def close(self) -> None:
        """Call it after the process has ended."""
        del self._family[self.process_id]
        if not self._family:
            os.close(self._descriptor)
