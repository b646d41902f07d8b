"""The locations that a daemon's minimized run names itself: in its failure, and in its suspensions."""

import re
from collections.abc import Iterator
from itertools import chain
from typing import Final

from forkhunt.model.evidence import CauseLocation
from forkhunt.model.failures import list_fatal_lines
from forkhunt.model.scenario import Scenario, Suspend
from forkhunt.observers.code_traces import is_traced_file, load_build_code
from forkhunt.runtimes.debug_info.symbols import Location
from forkhunt.simulator.result import ClientFailure, RunResult
from forkhunt.simulator.simulator import Simulator

# The cause often lies before the failure, so the traced lines keep a place among the first three.
_MAX_COUNT: Final = 2
_POSITION: Final = re.compile(r"([\w./@-]+\.[a-z]{1,4}):(\d+)")


def _list_failing_lines(simulator: Simulator, failure: ClientFailure) -> Iterator[Location]:
    """Yield the build's lines that the fatal part of the log cites. A backtrace has the innermost first."""
    locations = load_build_code(simulator, failure.client).lines.locations
    for path, line in _POSITION.findall("\n".join(list_fatal_lines(failure.message))):
        number = int(line)
        matches = [item for item in locations if item.line == number and f"/{item.file}".endswith(f"/{path}")]
        # A log can abbreviate paths, so that several files fit.
        if len({item.file for item in matches}) == 1:
            yield matches[0]


def _list_suspended_lines(simulator: Simulator, client: str, rule: Suspend) -> Iterator[Location]:
    code = load_build_code(simulator, client)
    if rule.function and (block := code.find_block(rule.function, rule.instruction)) is not None:
        # The other lines of the block are of inlined functions.
        locations = (code.lines.locations[index] for index in code.lines.blocks[block])
        own = (item for item in locations if rule.function.endswith(item.function))
        yield from sorted(own, key=lambda item: item.line or 0)[:1]


def list_named_locations(
    simulator: Simulator, scenario: Scenario, result: RunResult
) -> tuple[CauseLocation, ...]:
    """Return where `result` failed, and where a thread of the minimized `scenario` must stand still."""
    clients = {step.node: step.client for step in result.code_steps}
    failing = (
        (failure.client, location)
        for failure in result.failures[:1]
        if failure.client in clients.values()
        for location in _list_failing_lines(simulator, failure)
    )
    suspended = (
        (clients[node], location)
        for index in sorted(result.fired_rules)
        if isinstance(rule := scenario.rules[index], Suspend)
        for node in clients.keys() & rule.nodes
        for location in _list_suspended_lines(simulator, clients[node], rule)
    )
    named: dict[str, CauseLocation] = {}
    for client, location in chain(suspended, failing):
        if is_traced_file(location.file):
            named.setdefault(location.function, CauseLocation(client, *location[:3], "medium"))
    return tuple(named.values())[:_MAX_COUNT]
