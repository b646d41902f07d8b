"""prctl, for a process without capabilities."""

import errno
from typing import Final

from forkhunt.runtimes.native.errors import DeniedCallError
from forkhunt.runtimes.native.linux.arguments import to_int32
from forkhunt.runtimes.native.linux.files import encode_path
from forkhunt.runtimes.native.sandbox import Sandbox
from forkhunt.runtimes.native.scheduler import ThreadScheduler

# The PR_SET_ options of stored values.
_DEATH_SIGNAL, _DUMPABLE, _KEEP_CAPABILITIES, _TIMER_SLACK = 1, 4, 8, 29
_SUBREAPER, _NO_NEW_PRIVILEGES, _THP_DISABLE = 36, 38, 41
_SET_NAME, _GET_NAME = 15, 16
_GET_SECCOMP, _READ_BOUNDING_SET, _GET_SECURE_BITS, _GET_THREAD_ID_ADDRESS, _AMBIENT_SET = 21, 23, 27, 40, 47
_NAME_SIZE: Final = 16
_LAST_CAPABILITY: Final = 40
_SECURE_KEEP_CAPABILITIES: Final = 0x10
# By setter: its getter, the initial value, and the valid values. They have no other effect here.
_SETTINGS: Final = {
    _DEATH_SIGNAL: (2, 0, range(65)),
    _DUMPABLE: (3, 1, range(2)),
    _KEEP_CAPABILITIES: (7, 0, range(2)),
    _TIMER_SLACK: (30, 50_000, range(1 << 63)),
    _SUBREAPER: (37, 0, range(-1 << 63, 1 << 63)),
    _NO_NEW_PRIVILEGES: (39, 0, range(1, 2)),
    _THP_DISABLE: (42, 0, range(-1 << 63, 1 << 63)),
}
_SETTERS: Final = {getter: setter for setter, (getter, _, _) in _SETTINGS.items()}
_PROCESS_SETTINGS: Final = (_DUMPABLE, _SUBREAPER, _THP_DISABLE)
_CONSTANT_RESULTS: Final = {
    13: 0,  # PR_GET_TIMING
    _GET_SECCOMP: 0,
    31: 0,  # PR_TASK_PERF_EVENTS_DISABLE
    32: 0,  # PR_TASK_PERF_EVENTS_ENABLE
    34: 2,  # PR_MCE_KILL_GET
    # PR_CAPBSET_DROP, PR_SET_SECUREBITS, and the setter and getter of IO_FLUSHER
    **dict.fromkeys((24, 28, 57, 58), -errno.EPERM),
}
# The other options of every x86-64 kernel. The rest depend on its build, so programs expect EINVAL for them.
_DENIED_OPTIONS: Final = frozenset({14, 25, 26, 33, 35, 52, 53, 59})


class ProcessControl:
    """Stores the settings of the process. `Thread.settings` has those of one thread."""

    def __init__(self, sandbox: Sandbox, scheduler: ThreadScheduler) -> None:
        self._sandbox = sandbox
        self._scheduler = scheduler
        self._settings: dict[int, int] = {}

    def _get_value(self, setter: int) -> int:
        settings = self._settings if setter in _PROCESS_SETTINGS else self._scheduler.current.settings
        return settings.get(setter, _SETTINGS[setter][1])

    def _set_value(self, setter: int, value: int) -> int:
        _, initial_value, valid_values = _SETTINGS[setter]
        if value not in valid_values:
            return -errno.EINVAL
        if setter in _PROCESS_SETTINGS:
            self._settings[setter] = int(bool(value))
        else:
            thread = self._scheduler.current
            thread.settings = {**thread.settings, setter: value or initial_value}
        return 0

    def sys_prctl(self, option: int, argument: int, second_argument: int, *_: int) -> int:
        thread, option = self._scheduler.current, to_int32(option)
        if option in _SETTINGS:
            return self._set_value(option, argument)
        if option == _SET_NAME:
            thread.name = encode_path(self._sandbox.read_string(argument))[: _NAME_SIZE - 1]
        elif option == _GET_NAME:
            self._sandbox.write(argument, thread.name.ljust(_NAME_SIZE, b"\0"))
        elif _SETTERS.get(option) in (_DEATH_SIGNAL, _SUBREAPER):
            self._sandbox.write_uint32(argument, self._get_value(_SETTERS[option]))
        elif option == _GET_THREAD_ID_ADDRESS:
            self._sandbox.write_words(argument, thread.clear_id_address)
        else:
            return self._get_result(option, argument, second_argument)
        return 0

    def _get_result(self, option: int, argument: int, second_argument: int) -> int:
        if option in _SETTERS:
            return self._get_value(_SETTERS[option])
        if option == _GET_SECURE_BITS:
            return _SECURE_KEEP_CAPABILITIES * self._get_value(_KEEP_CAPABILITIES)
        if option == _READ_BOUNDING_SET:
            return 1 if 0 <= argument <= _LAST_CAPABILITY else -errno.EINVAL
        if option == _AMBIENT_SET and 1 <= argument <= 4 and 0 <= second_argument <= _LAST_CAPABILITY:
            return -errno.EPERM if argument == 2 else 0  # Only PR_CAP_AMBIENT_RAISE could fill the empty set.
        if option in _DENIED_OPTIONS:
            raise DeniedCallError(f"option {option}")
        return _CONSTANT_RESULTS.get(option, -errno.EINVAL)
