"""Suspends one thread at a code location, as a loaded host can (journal/decisions/thread-suspensions.md)."""

import re
from collections.abc import Callable
from typing import Final

from forkhunt.model.node_rules import FUNCTION_EVENT, RESUME_EVENT, SUSPEND_EVENT
from forkhunt.model.scenario import Suspend
from forkhunt.runtimes.native.breakpoints import INT3
from forkhunt.runtimes.native.call_names import CALL_NUMBERS
from forkhunt.runtimes.native.functions import FunctionTable, can_have_hook
from forkhunt.runtimes.native.process import Process
from forkhunt.runtimes.native.scheduler import Thread
from forkhunt.runtimes.work_clock import charge_work

# Go's runtime, and the code around its allocator's spin locks, whose waiters count their iterations.
_RUNTIME_NAME: Final = re.compile(r"(runtime|internal|type:|go:|gosave|gogo|_)|[^.]*\.abi0$")
# To copy the pages of the code.
_OBSERVATION_WORK: Final = 30_000

EventSink = Callable[[str, str], None]


def find_suspension_addresses(rule: Suspend, table: FunctionTable) -> list[int]:
    """Return the address of the rule's instruction in each function with its name."""
    bodies = (table.decode_body(function) for function in table.find_functions(rule.function or ""))
    rests = (body[rule.instruction % len(body) :] for body in bodies if body)
    instructions = (next(filter(can_have_hook, rest), None) for rest in rests)
    return [instruction.ip for instruction in instructions if instruction is not None]


class Suspension:
    """Waits for the thread that `rule` selects, and keeps it from running for `duration_ns`."""

    def __init__(self, rule: Suspend, duration_ns: int, process: Process, add_event: EventSink) -> None:
        self._rule, self._duration_ns, self._process, self._add_event = rule, duration_ns, process, add_event
        self._remaining_count = rule.pass_count
        self._addresses: list[int] = []
        self._thread: Thread | None = None

    def arm(self) -> None:
        """Start to wait."""
        if self._rule.call in CALL_NUMBERS:
            self._process.call_hooks.setdefault(CALL_NUMBERS[self._rule.call], []).append(self._handle_hit)
        elif self._rule.function is not None:
            hooks = self._process.get_hooks()
            self._addresses = find_suspension_addresses(self._rule, hooks.table)
            hooks.add(self._addresses, self._handle_hit, is_first=True)

    def _handle_hit(self) -> bool:
        self._remaining_count -= 1
        if self._remaining_count >= 0:
            return False
        process, scheduler = self._process, self._process.scheduler
        if self._rule.call is None:
            process.get_hooks().remove(self._addresses, self._handle_hit)
        else:
            process.call_hooks[CALL_NUMBERS[self._rule.call]].remove(self._handle_hit)
        self._thread = scheduler.current
        scheduler.deadlines[self._resume_thread] = scheduler.get_time() + self._duration_ns
        process.resumptions.append(self._resume_thread)
        self._add_event(SUSPEND_EVENT, self._describe_thread())
        return True

    def _resume_thread(self) -> None:
        scheduler = self._process.scheduler
        del scheduler.deadlines[self._resume_thread]
        self._process.resumptions.remove(self._resume_thread)
        self._add_event(RESUME_EVENT, self._describe_thread())
        scheduler.runnable += filter(None, [self._thread])

    def _describe_thread(self) -> str:
        return f"{self._thread and self._thread.id} at {self._rule.call or self._rule.function}"


class FunctionObserver:
    """Adds an event for the first call of each function until `end_ns`, other than those of Go's runtime."""

    def __init__(self, end_ns: int, process: Process, add_event: EventSink) -> None:
        self._end_ns, self._process, self._add_event = end_ns, process, add_event

    def arm(self) -> None:
        """Put a hook at the entry of each function."""
        charge_work(_OBSERVATION_WORK)
        hooks = self._process.get_hooks()
        starts = (item.start for item in hooks.table.functions if not _RUNTIME_NAME.match(item.symbol))
        hooks.add(
            (start for start in starts if hooks.table.read_code(start, start + 1)[0] != INT3),
            self._handle_hit,
        )

    def _handle_hit(self) -> bool:
        hooks = self._process.get_hooks()
        hooks.remove([address := hooks.get_address()], self._handle_hit)
        if self._process.scheduler.get_time() < self._end_ns:
            self._add_event(FUNCTION_EVENT, hooks.table.find_name(address))
        return False
