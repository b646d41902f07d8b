"""The machine and process that a client sees: one CPU, fixed ids and limits, and seeded randomness."""

import errno
import resource
import struct
from random import Random
from typing import Final

from forkhunt.runtimes.native.confinement import MEMORY_LIMIT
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
    # These have no observable effect on a single process with one CPU.
    **dict.fromkeys(("set_robust_list", "sched_setaffinity", "setrlimit", "mlock", "munlock"), 0),
    **dict.fromkeys(("fadvise64", "sched_getscheduler"), 0),
    # Language runtimes probe for these, and fall back to calls that are supported.
    **dict.fromkeys(("clone3", "rseq", "statx", "membarrier", "faccessat2", "openat2"), -errno.ENOSYS),
    "mremap": -errno.ENOMEM,
    "prctl": -errno.EINVAL,
}

_LIMITS: Final = {resource.RLIMIT_STACK: STACK_SIZE, resource.RLIMIT_NOFILE: DESCRIPTOR_LIMIT}
_NAMES: Final = (b"Linux", b"node", b"6.1.0", b"#1", b"x86_64", b"(none)")


class System:
    """One CPU, because Go's runtime spins without any call when it expects another CPU to progress."""

    def __init__(self, sandbox: Sandbox, random: Random) -> None:
        self._sandbox = sandbox
        self._random = random

    def sys_getrandom(self, address: int, size: int, *_: int) -> int:
        size = limit_size(size)
        self._sandbox.write(address, self._random.randbytes(size))
        return size

    def sys_sched_getaffinity(self, _thread_id: int, size: int, address: int, *_: int) -> int:
        if size < 8:
            return -errno.EINVAL
        self._sandbox.write_words(address, 1)
        return 8

    def sys_getcpu(self, cpu_address: int, node_address: int, *_: int) -> int:
        for address in filter(None, (cpu_address, node_address)):
            self._sandbox.write_uint32(address, 0)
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
        self._sandbox.write(address, struct.pack("<32xQQ32xH22xI4x", MEMORY_LIMIT, MEMORY_LIMIT, 1, 1))
        return 0

    def sys_uname(self, address: int, *_: int) -> int:
        self._sandbox.write(address, b"".join(name.ljust(65, b"\0") for name in _NAMES))
        return 0
