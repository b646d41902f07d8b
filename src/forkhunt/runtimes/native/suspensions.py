"""Suspends one thread at a code location, as a loaded host can (journal/decisions/thread-suspensions.md)."""

import re
import zlib
from collections.abc import Callable
from typing import Final
from weakref import WeakKeyDictionary

from forkhunt.model.node_rules import FUNCTION_EVENT, RESUME_EVENT, SUSPEND_EVENT
from forkhunt.model.scenario import Suspend
from forkhunt.runtimes.native.breakpoints import INT3
from forkhunt.runtimes.native.call_names import CALL_NUMBERS
from forkhunt.runtimes.native.functions import FunctionTable, can_have_hook
from forkhunt.runtimes.native.process import Process
from forkhunt.runtimes.work_clock import charge_work

# Go's runtime, and the code around its allocator's spin locks, whose waiters count their iterations.
_RUNTIME_NAME: Final = re.compile(r"(runtime|internal|type:|go:|gosave|gogo|_)|[^.]*\.abi0$")
# To copy the pages of the code.
_OBSERVATION_WORK: Final = 30_000
# Listing them takes three times as long as adding their hooks.
_observed_entries: Final = WeakKeyDictionary[FunctionTable, list[int]]()

EventSink = Callable[[str, str], None]


def _find_locations(rule: Suspend, table: FunctionTable) -> dict[int, str]:
    """Return the address of the rule's instruction in each function with its name, and a text for it.

    The text has a hash of the preceding instructions, so it changes with a release that has moved them.
    """
    locations = {}
    for function in table.find_functions(rule.function or ""):
        body = table.decode_body(function)
        indexes = range(rule.instruction % len(body) if body else 0, len(body))
        if (index := next((index for index in indexes if can_have_hook(body[index])), None)) is not None:
            code_hash = zlib.crc32(repr([item.mnemonic for item in body[:index]]).encode())
            locations[body[index].ip] = (
                f"{rule.function}" + f" instruction {index} (code {code_hash:08x})" * bool(index)
            )
    return locations


def _list_observed_entries(table: FunctionTable) -> list[int]:
    if table not in _observed_entries:
        starts = (item.start for item in table.functions if not _RUNTIME_NAME.match(item.symbol))
        _observed_entries[table] = [start for start in starts if table.read_code(start, start + 1)[0] != INT3]
    return _observed_entries[table]


class _Resumption:
    """Holds the current thread of `process`, which no list of its scheduler has meanwhile."""

    def __init__(self, process: Process, detail: str, add_event: EventSink) -> None:
        self._process, self._thread = process, process.scheduler.current
        self._detail, self._add_event = detail, add_event

    def schedule(self, rule: Suspend, duration_ns: int) -> None:
        scheduler = self._process.scheduler
        scheduler.deadlines[self._resume_thread] = scheduler.get_time() + duration_ns
        self._process.resumptions.append(self._resume_thread)
        self._process.suspensions[self._resume_thread] = rule, scheduler.get_time(), duration_ns
        self._add_event(SUSPEND_EVENT, self._detail)

    def _resume_thread(self) -> None:
        del self._process.scheduler.deadlines[self._resume_thread]
        self._process.resumptions.remove(self._resume_thread)
        del self._process.suspensions[self._resume_thread]
        self._add_event(RESUME_EVENT, self._detail)
        self._process.scheduler.runnable.append(self._thread)


class Suspension:
    """Waits for each thread that `rule` selects, and keeps it from running for `duration_ns`."""

    def __init__(self, rule: Suspend, duration_ns: int, process: Process, add_event: EventSink) -> None:
        self._rule, self._duration_ns, self._process, self._add_event = rule, duration_ns, process, add_event
        self._hit_count = 0
        self._locations: dict[int, str] = {}
        # These threads meet the location again when they resume.
        self._suspended_ids: set[int] = set()

    def arm(self) -> None:
        """Start to wait."""
        if self._rule.call in CALL_NUMBERS:
            self._process.call_hooks.setdefault(CALL_NUMBERS[self._rule.call], []).append(self._handle_hit)
        elif self._rule.function is not None:
            hooks = self._process.get_hooks()
            self._locations = _find_locations(self._rule, hooks.table)
            hooks.add(self._locations, self._handle_hit, is_first=True)

    def _handle_hit(self) -> bool:
        process, rule, scheduler = self._process, self._rule, self._process.scheduler
        if scheduler.current.id in self._suspended_ids:
            self._suspended_ids.remove(scheduler.current.id)
            return False
        self._hit_count += 1
        if self._hit_count <= rule.pass_count:
            return False
        location = rule.call or self._locations[process.get_hooks().get_address()]
        if self._hit_count > rule.pass_count + rule.repeat_count:
            self._disarm()
        self._suspended_ids.add(scheduler.current.id)
        _Resumption(process, f"{location}: thread {scheduler.current.id}", self._add_event).schedule(
            rule, self._duration_ns
        )
        return True

    def _disarm(self) -> None:
        if self._rule.call is None:
            self._process.get_hooks().remove(self._locations, self._handle_hit)
        else:
            self._process.call_hooks[CALL_NUMBERS[self._rule.call]].remove(self._handle_hit)


class FunctionObserver:
    """Adds an event for the first call of each function until `end_ns`, other than those of Go's runtime."""

    def __init__(self, end_ns: int, process: Process, add_event: EventSink) -> None:
        self._end_ns, self._process, self._add_event = end_ns, process, add_event

    def arm(self) -> None:
        """Put a hook at the entry of each function."""
        charge_work(_OBSERVATION_WORK)
        hooks = self._process.get_hooks()
        hooks.add(_list_observed_entries(hooks.table), self._handle_hit)

    def _handle_hit(self) -> bool:
        hooks = self._process.get_hooks()
        hooks.remove([address := hooks.get_address()], self._handle_hit)
        if self._process.scheduler.get_time() < self._end_ns:
            self._add_event(FUNCTION_EVENT, hooks.table.find_name(address))
        return False
