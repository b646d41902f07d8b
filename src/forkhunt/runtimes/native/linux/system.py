"""The machine and process that a client sees: its CPUs, fixed ids and limits, and seeded randomness."""

import errno
import resource
import struct
from random import Random
from typing import Final

from forkhunt.runtimes.native.linux.arguments import limit_size
from forkhunt.runtimes.native.linux.descriptions import DESCRIPTOR_LIMIT
from forkhunt.runtimes.native.sandbox import Sandbox
from forkhunt.runtimes.native.scheduler import PROCESS_ID

STACK_SIZE: Final = 8 << 20
USER_ID: Final = 1000

# Calls whose result does not depend on their arguments.
CONSTANT_RESULTS: Final = {
    "getpid": PROCESS_ID,
    "getppid": 1,
    **dict.fromkeys(("getuid", "geteuid", "getgid", "getegid"), USER_ID),
    **dict.fromkeys(("getpgid", "getpgrp", "getsid"), PROCESS_ID),
    "getgroups": 0,
    "getpriority": 20,  # A nice value of 0.
    # These have no observable effect on a process whose threads take turns.
    **dict.fromkeys(("sched_setaffinity", "setrlimit", "setpriority", "fadvise64"), 0),
    **dict.fromkeys(("mlock", "mlock2", "munlock", "mlockall", "munlockall"), 0),
    **dict.fromkeys(("sched_getscheduler", "sched_get_priority_min", "sched_get_priority_max"), 0),
    # Language runtimes probe for these, and fall back to calls that are supported.
    **dict.fromkeys(("clone3", "rseq", "statx", "membarrier", "faccessat2", "openat2"), -errno.ENOSYS),
    **dict.fromkeys(
        ("close_range", "io_uring_setup", "pidfd_open", "landlock_create_ruleset"), -errno.ENOSYS
    ),
    **dict.fromkeys(("get_mempolicy", "set_mempolicy", "mbind", "pkey_mprotect"), -errno.ENOSYS),
    **dict.fromkeys(("splice", "pkey_free"), -errno.EINVAL),
    "pkey_alloc": -errno.ENOSPC,
    **{
        f"{variant}{operation}xattr": -errno.EOPNOTSUPP
        for variant in ("", "l", "f")
        for operation in ("get", "set", "list", "remove")
    },
}

_LIMITS: Final = {resource.RLIMIT_STACK: STACK_SIZE, resource.RLIMIT_NOFILE: DESCRIPTOR_LIMIT}
# The size of the capability sets, by version.
_CAPABILITY_SIZES: Final = {0x19980330: 12, 0x20071026: 24, 0x20080522: 24}
_NAMES: Final = (b"Linux", b"node", b"6.1.0", b"#1", b"x86_64", b"(none)")


class System:
    """With a `cpu_count` above 1, runtimes such as Go's run their tasks on several threads."""

    def __init__(self, sandbox: Sandbox, random: Random, cpu_count: int) -> None:
        self._sandbox = sandbox
        self._random = random
        self._cpu_count = cpu_count

    def sys_getrandom(self, address: int, size: int, *_: int) -> int:
        size = limit_size(size)
        self._sandbox.write(address, self._random.randbytes(size))
        return size

    def sys_sched_getaffinity(self, _thread_id: int, size: int, address: int, *_: int) -> int:
        if size < 8:
            return -errno.EINVAL
        self._sandbox.write_words(address, (1 << self._cpu_count) - 1)
        return 8

    def sys_getcpu(self, cpu_address: int, node_address: int, *_: int) -> int:
        for address in filter(None, (cpu_address, node_address)):
            self._sandbox.write_uint32(address, 0)
        return 0

    def sys_sched_getparam(self, _thread_id: int, address: int, *_: int) -> int:
        self._sandbox.write_uint32(address, 0)
        return 0

    def sys_getresuid(self, *addresses: int) -> int:
        for address in addresses[:3]:
            self._sandbox.write_uint32(address, USER_ID)
        return 0

    sys_getresgid = sys_getresuid

    def sys_capget(self, header_address: int, address: int, *_: int) -> int:
        size = _CAPABILITY_SIZES.get(self._sandbox.read_uint32(header_address))
        if size is None:
            self._sandbox.write_uint32(header_address, max(_CAPABILITY_SIZES))
            return -errno.EINVAL if address else 0
        if address:
            self._sandbox.write(address, bytes(size))
        return 0

    def sys_getrlimit(self, kind: int, address: int, *_: int) -> int:
        limit = _LIMITS.get(kind, resource.RLIM_INFINITY)
        self._sandbox.write_words(address, limit, limit)
        return 0

    def sys_prlimit64(self, _process_id: int, kind: int, _new_address: int, address: int, *_: int) -> int:
        return self.sys_getrlimit(kind, address)

    def sys_getrusage(self, _who: int, address: int, *_: int) -> int:
        self._sandbox.write(address, bytes(144))
        return 0

    def sys_sysinfo(self, address: int, *_: int) -> int:
        size = self._sandbox.memory_limit
        self._sandbox.write(address, struct.pack("<32xQQ32xH22xI4x", size, size, 1, 1))
        return 0

    def sys_uname(self, address: int, *_: int) -> int:
        self._sandbox.write(address, b"".join(name.ljust(65, b"\0") for name in _NAMES))
        return 0
