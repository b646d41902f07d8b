"""The states that a run of described daemons reached. A verdict counts them, so that it shows its gaps."""

from collections.abc import Collection, Sequence
from typing import Final

from forkhunt.model.events import CHECK_PREFIX, REPLY_PREFIX, DaemonEvent
from forkhunt.model.member_requests import CHANGE_NAMES
from forkhunt.runtimes.descriptions import get_description
from forkhunt.simulator.simulator import Simulator

_RECOVERY_CRASH: Final = "crash during recovery"
_LOCKED_ROUND_CHANGE: Final = "round change with a lock"
_LOCKED_RESTART: Final = "restart with a lock"
_CONTESTED_LOCK: Final = "prevote for another block than a lock"
_LEADER_CHANGE: Final = "leader change"
# By the event without which they cannot be observed.
_DERIVED_STATES: Final = {
    "precommit": (_LOCKED_ROUND_CHANGE, _LOCKED_RESTART, _CONTESTED_LOCK),
    "leader": (_LEADER_CHANGE,),
}


def list_event_names(simulator: Simulator) -> list[str]:
    """Return the names of the events that the descriptions of all builds have, and of their requests."""
    daemons = [getattr(runtime, "daemon", None) for runtime in simulator.origin.runtimes.values()]
    names = (set(daemon.log_patterns.get_event_patterns() if daemon else ()) for daemon in daemons)
    request_names = {
        prefix + name
        for description in filter(None, map(get_description, simulator.origin.runtimes.values()))
        for name, template in description.requests.items()
        for prefix in (REPLY_PREFIX, CHECK_PREFIX)[: 1 + (template.check is not None)]
        if template.weight
    }
    descriptions = map(get_description, simulator.origin.runtimes.values())
    if all(description and description.membership for description in descriptions):
        request_names.update(REPLY_PREFIX + name for name in CHANGE_NAMES)
    return sorted(set.intersection(*names) | request_names)


def _find_lock_states(events: Sequence[DaemonEvent]) -> set[str]:
    states = set()
    # By height and node: the last precommit for a block.
    locks: dict[int, dict[int, DaemonEvent]] = {}
    for event in events:
        height_locks = locks.setdefault(event.height, {})
        if event.name == "precommit" and event.detail:
            height_locks[event.node] = event
        for lock in height_locks.values() if event.name == "prevote" else ():
            if lock.round < event.round:
                if lock.node == event.node:
                    states.add(_LOCKED_ROUND_CHANGE)
                if lock.node == event.node and lock.restart_count < event.restart_count:
                    states.add(_LOCKED_RESTART)
                if event.detail not in ("", lock.detail):
                    states.add(_CONTESTED_LOCK)
    return states


def _has_recovery_crash(events: Sequence[DaemonEvent]) -> bool:
    """Test whether a restarted node crashed again before it logged any event."""
    instances = {(event.node, event.restart_count) for event in events}
    recovered = {
        (event.node, event.restart_count)
        for event in events
        if not (event.is_file_operation or event.is_request)
    }
    return any(count and (node, count + 1) in instances for node, count in instances - recovered)


def count_states(events: Sequence[DaemonEvent], event_names: Collection[str]) -> dict[str, int]:
    """Return 1 for each state that `events` show, and 0 for the others that `event_names` could show."""
    logged = [event for event in events if not event.is_file_operation]
    reached = {event.name for event in logged} | _find_lock_states(logged)
    if len({event.node for event in logged if event.name == "leader"}) > 1:
        reached.add(_LEADER_CHANGE)
    if _has_recovery_crash(events):
        reached.add(_RECOVERY_CRASH)
    derived = (state for name in event_names for state in _DERIVED_STATES.get(name, ()))
    return {state: int(state in reached) for state in (*event_names, *derived, _RECOVERY_CRASH)}
