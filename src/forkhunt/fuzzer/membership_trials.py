"""Tries a description's `membership` without faults, so that a mistake is an error before a campaign."""

import re
from random import Random
from typing import Final

from msgspec import structs

from forkhunt.fuzzer.header import create_cluster
from forkhunt.model.documents import FieldError
from forkhunt.model.events import ERROR_PREFIX, REPLY_PREFIX, REQUEST_PREFIX
from forkhunt.model.member_requests import CHANGE_NAMES, Membership
from forkhunt.model.scenario import Join, Leave, Match, Network
from forkhunt.runtimes.descriptions import get_description
from forkhunt.simulator.simulator import Simulator

_MIN_NODE_COUNT: Final = 3
# The run does not wait for a node that leaves, and a daemon can refuse changes for a while after its start.
_HEIGHTS: Final = 24
_LIST_ERROR: Final = b"forkhunt: membership."
_CONFIRMATION: Final = re.compile(rb"forkhunt: operator: node \d+ confirms")
_SHOWN_SIZE: Final = 400


def _try_change(simulator: Simulator, client: str, node_count: int, name: str) -> None:
    scenario = create_cluster(Random(0), simulator.protocol, node_count, _HEIGHTS)
    rule = (Join if name == "join" else Leave)(at=Match(1, type="finalize"), nodes=(node_count - 1,))
    scenario = structs.replace(
        scenario, clients=(client,) * node_count, stakes=(1,) * node_count, network=Network(), rules=(rule,)
    )
    log: list[bytes] = []
    result = simulator.run(scenario, on_step=lambda step: log.extend(step.log.splitlines()))
    list_errors = [line for line in log if line.startswith(_LIST_ERROR)]
    names = {event.name for event in result.events}
    # The removal of a leader can take effect without a reply.
    is_confirmed = REQUEST_PREFIX + name in names and any(map(_CONFIRMATION.match, log))
    # After a failure of the daemon, or without any height, the campaign has more to say than this.
    if result.failures or not result.fired_rules:
        return
    if REPLY_PREFIX + name not in names and not is_confirmed:
        errors = [event.detail for event in result.events if event.name == ERROR_PREFIX + name]
        lines = [
            line[:_SHOWN_SIZE].decode(errors="replace").removeprefix("forkhunt: ") for line in list_errors
        ]
        detail = (errors or lines or ["no node sent it; check list.port and member"])[-1]
        reason = f"it never succeeded in a run without faults; on build {client}: {detail}"
        raise FieldError(("daemon", "membership", name if errors else "list"), reason)
    if name == "join" and not result.finalized_heights.get(node_count - 1):
        reason = f"on build {client}, the node was added but reported no value; check joining_variables"
        raise FieldError(("daemon", "membership", name), reason)


def try_membership(simulator: Simulator, node_count: int) -> None:
    """Raise `FieldError` unless a node can join and leave. Builds that share the table are tried once."""
    tried: list[Membership] = []
    for client, runtime in simulator.runtimes.items():
        description = get_description(runtime)
        if description is None or description.membership is None or description.membership in tried:
            continue
        if not simulator.protocol.has_member_changes:
            reason = f"the members of protocol {simulator.protocol.name!r} cannot join or leave"
            raise FieldError(("daemon", "membership"), reason)
        tried.append(description.membership)
        for name in CHANGE_NAMES:
            _try_change(simulator, client, max(node_count, _MIN_NODE_COUNT), name)
