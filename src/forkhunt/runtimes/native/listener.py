"""The seccomp listener of one sandbox. Its three calls for each trap are compiled into one function.

They run right after a context switch, when each of Python's wrappers costs more than the call itself.
"""

import contextlib
import ctypes
import errno
import os
from fcntl import ioctl
from select import POLLIN
from typing import Final

from forkhunt.runtimes.compilation import compile_function
from forkhunt.runtimes.native.call_names import CALL_NUMBERS
from forkhunt.runtimes.pointers import call_function, clear_memory, load_int64, load_uint32, store_int64

# Also the delay with which a spin loop is noticed.
_POLL_TIMEOUT_MS: Final = 10
_IOCTL, _POLL = CALL_NUMBERS["ioctl"], CALL_NUMBERS["poll"]
_NOTIFY_RECEIVE: Final = 0xC0502100
_NOTIFY_SEND: Final = 0xC0182101
_NOTIFY_SET_FLAGS: Final = 0x40082104
_SYNC_WAKE_UP: Final = 1

# Offsets in a listener's state: the addresses of two C functions, a struct pollfd, and the message.
_CALL_FUNCTION, _ERRNO_FUNCTION, _POLL_ENTRY, _IS_RESPONSE_DUE, _MESSAGE = range(0, 40, 8)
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
    """Return 0 with a new notification, or minus an error code."""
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
    store_int64(state + _IS_RESPONSE_DUE, int(result == 0))
    return result


class Listener:
    """The caller owns `descriptor`."""

    def __init__(self, descriptor: int) -> None:
        # Wakes each side on the other's core. Before Linux 6.6 the handover is slower but the same.
        with contextlib.suppress(OSError):
            ioctl(descriptor, _NOTIFY_SET_FLAGS, _SYNC_WAKE_UP)
        state_type = ctypes.c_int64 * ((_MESSAGE + _MESSAGE_SIZE) // 8)
        self._state = state_type(*_FUNCTION_ADDRESSES, POLLIN << 32 | descriptor)
        self._address = ctypes.addressof(self._state)

    def exchange_messages(self) -> bool:
        """Answer the last notification, if that is due. Return whether another came before the timeout."""
        result = _exchange_messages(self._address)
        if result and -result not in (errno.EAGAIN, errno.EINTR, errno.ENOENT):
            raise OSError(-result, os.strerror(-result))
        return not result
