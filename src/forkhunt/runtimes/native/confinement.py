"""The host calls with which a new process confines itself, before any client code is mapped."""

import mmap
import resource
import signal
import socket
import struct
from functools import cache
from typing import Final

from forkhunt.runtimes.native import stub
from forkhunt.runtimes.native.call_names import CALL_NUMBERS

# A system call's name, then its arguments.
HostCall = tuple[str, *tuple[int, ...]]

# The process starts with the shared memory, a socket to the supervisor and the image as 0, 1 and 2.
SHARED_DESCRIPTOR: Final = 0
SOCKET_DESCRIPTOR: Final = 1
IMAGE_DESCRIPTOR: Final = 2
_LISTENER_DESCRIPTOR: Final = 3

# MAP_PRIVATE | MAP_FIXED | MAP_NORESERVE. RLIMIT_DATA does not count shared mappings.
MAP_FLAGS: Final = 0x4012
# With MAP_SHARED instead, and only for SHARED_DESCRIPTOR.
SHARED_MAP_FLAGS: Final = 0x4011
ARCH_SET_CPUID: Final = 0x1012

_HANDLED_SIGNALS: Final = (
    signal.SIGSYS,
    signal.SIGSEGV,
    signal.SIGBUS,
    signal.SIGILL,
    signal.SIGFPE,
    signal.SIGTRAP,
    stub.INTERRUPT_SIGNAL,
)
_ADDRESS_SPACE_END: Final = 0x7FFF_FFFF_F000
_ALL_BITS: Final = 0xFFFFFFFF
_SET_DEATH_SIGNAL: Final = 1
_AUDIT_ARCH_X86_64: Final = 0xC000003E
_LOAD, _JUMP_EQUAL, _JUMP_AT_LEAST, _AND, _RETURN = 0x20, 0x15, 0x35, 0x54, 0x06
_KILL, _TRAP, _NOTIFY, _ALLOW = 0x80000000, 0x00030000, 0x7FC00000, 0x7FFF0000
# Offsets in struct seccomp_data.
_NUMBER, _ARCHITECTURE, _ADDRESS_LOW, _ADDRESS_HIGH, _ARGUMENTS = 0, 4, 8, 12, 16


def _encode_filter() -> bytes:
    """Trap the client's calls. Client code can jump into the stub, so its calls must be harmless too."""

    def emit(code: int, operand: int, skip_if_true: int = 0, skip_if_false: int = 0) -> bytes:
        return struct.pack("<HBBI", code, skip_if_true, skip_if_false, operand)

    def return_if(comparison: int, operand: int, action: int) -> bytes:
        return emit(comparison, operand, 0, 1) + emit(_RETURN, action)

    def return_unless(comparison: int, operand: int, action: int) -> bytes:
        return emit(comparison, operand, 1, 0) + emit(_RETURN, action)

    def check_arguments(name: str, *conditions: tuple[int, int, int], action: int = _ALLOW) -> bytes:
        """Each of `conditions` is the index of an argument, a mask, and the value that it must give."""
        check = b"".join(
            emit(_LOAD, _ARGUMENTS + 8 * index) + emit(_AND, mask) + return_unless(_JUMP_EQUAL, value, _KILL)
            for index, mask, value in conditions
        ) + emit(_RETURN, action)
        return emit(_JUMP_EQUAL, CALL_NUMBERS[name], 0, len(check) // 8) + check

    shared_check = emit(_LOAD, _ARGUMENTS + 8 * 3) + emit(_JUMP_EQUAL, SHARED_MAP_FLAGS, 0, 3)
    shared_check += emit(_LOAD, _ARGUMENTS + 8 * 4) + return_if(_JUMP_EQUAL, SHARED_DESCRIPTOR, _ALLOW)
    shared_check += emit(_LOAD, _NUMBER)
    # sendmsg has no socket left to act on once the setup has closed SOCKET_DESCRIPTOR.
    allowed_names = ("rt_sigreturn", "munmap", "mprotect", "sendmsg", "close")
    return b"".join(
        [
            emit(_LOAD, _ARCHITECTURE) + return_unless(_JUMP_EQUAL, _AUDIT_ARCH_X86_64, _KILL),
            emit(_LOAD, _ADDRESS_HIGH) + return_unless(_JUMP_EQUAL, 0, _TRAP),
            emit(_LOAD, _ADDRESS_LOW),
            return_if(_JUMP_AT_LEAST, stub.STUB_ADDRESS + stub.VDSO_OFFSET, _TRAP),
            emit(_LOAD, _NUMBER) + return_if(_JUMP_EQUAL, stub.NOTIFY_CALL, _NOTIFY),
            *(return_if(_JUMP_EQUAL, CALL_NUMBERS[name], _ALLOW) for name in allowed_names),
            emit(_JUMP_EQUAL, CALL_NUMBERS["mmap"], 0, len(shared_check) // 8) + shared_check,
            check_arguments("mmap", (3, _ALL_BITS ^ mmap.MAP_ANONYMOUS, MAP_FLAGS)),
            check_arguments("madvise", (2, _ALL_BITS, mmap.MADV_DONTNEED)),
            check_arguments("arch_prctl", (0, _ALL_BITS, ARCH_SET_CPUID)),
            check_arguments("clone", (0, _ALL_BITS, stub.FORK_FLAGS), action=_NOTIFY),
            check_arguments("prctl", (0, _ALL_BITS, _SET_DEATH_SIGNAL), (1, _ALL_BITS, signal.SIGKILL)),
            emit(_RETURN, _KILL),
        ]
    )


@cache
def encode_setup(memory_limit: int) -> tuple[list[HostCall], bytes]:
    """Return the calls, and the data at `stub.SETUP_DATA_OFFSET` to which they point."""
    data = bytearray()

    def store(content: bytes) -> int:
        address = stub.SHARED_ADDRESS + stub.SETUP_DATA_OFFSET + len(data)
        data.extend(content + bytes(-len(content) % 8))
        return address

    def store_words(*words: int) -> int:
        return store(struct.pack(f"<{len(words)}q", *words))

    stack = stub.SHARED_ADDRESS + stub.SIGNAL_STACK_OFFSET
    handler = stub.STUB_ADDRESS + stub.HANDLER_OFFSET
    # SA_SIGINFO | SA_ONSTACK | SA_RESTORER, with every signal blocked in the handler.
    action = store_words(handler, 0x0C000004, 0, -1)
    # SIGSYS adds SA_NODEFER and blocks nothing, so that the stub can return without rt_sigreturn.
    actions = dict.fromkeys(_HANDLED_SIGNALS, action) | {
        signal.SIGSYS: store_words(handler, 0x4C000004, 0, 0),
        # SA_RESTART repeats a notification that the interrupt cancels.
        stub.INTERRUPT_SIGNAL: store_words(handler, 0x1C000004, 0, -1),
    }
    mask = ~sum(1 << number - 1 for number in _HANDLED_SIGNALS)
    program = _encode_filter()
    rights = struct.pack("<Qiii", 20, socket.SOL_SOCKET, socket.SCM_RIGHTS, _LISTENER_DESCRIPTOR)
    message = store_words(0, 0, store_words(store(b"\0"), 1), 1, store(rights), 24, 0)
    calls: list[HostCall] = [
        ("prctl", _SET_DEATH_SIGNAL, signal.SIGKILL),
        ("prctl", 38, 1),  # PR_SET_NO_NEW_PRIVS
        ("prctl", 41, 1),  # PR_SET_THP_DISABLE: huge pages would multiply the memory of 64 processes.
        ("setrlimit", resource.RLIMIT_CORE, store_words(0, 0)),
        ("setrlimit", resource.RLIMIT_DATA, store_words(memory_limit, memory_limit)),
        ("sigaltstack", store_words(stack, 0, stub.SIGNAL_STACK_SIZE)),
        *(("rt_sigaction", number, address, 0, 8) for number, address in actions.items()),
        ("rt_sigprocmask", signal.SIG_SETMASK, store_words(mask), 0, 8),
        # The host's stack and vDSO hold its clock, random bytes and randomized addresses.
        ("munmap", stub.CLIENT_START, _ADDRESS_SPACE_END - stub.CLIENT_START),
        ("seccomp", 1, 8, store_words(len(program) // 8, store(program))),  # a filter with a listener
        ("sendmsg", SOCKET_DESCRIPTOR, message),
        *(("close", descriptor) for descriptor in (SOCKET_DESCRIPTOR, _LISTENER_DESCRIPTOR)),
    ]
    return calls, bytes(data)
