"""Extends a run until its requests have ended, and its nodes have read the acknowledged writes back."""

from collections.abc import Callable, Sequence
from typing import Final

from forkhunt.model.events import REQUESTS_END_EVENT
from forkhunt.model.request_records import (
    FINISH_REQUESTS_INPUT,
    encode_request,
)
from forkhunt.model.requests import create_marker, get_request
from forkhunt.runtimes.descriptions import get_description
from forkhunt.simulator.final_query import exchange_inputs, is_serving
from forkhunt.simulator.lost_writes import (
    can_replace,
    list_honest_nodes,
    list_lasting_writes,
    read_sent_requests,
)
from forkhunt.simulator.run import Run
from forkhunt.simulator.summary import judge_run

# A node ends each phase sooner, unless a rule holds it.
_PHASE_TIMEOUT_MS: Final = 30_000
# Each node is offered the marker this often. Only a leader may accept it, and an election can be under way.
_MARKER_ROUND_COUNT: Final = 2


def _list_running_nodes(run: Run) -> list[int]:
    return [node for node in list_honest_nodes(run) if is_serving(run.memory, node)]


def finish_requests(run: Run, advance: Callable[[], int]) -> int | None:
    """Continue `run` with calls of `advance`. Return the reason if it is out of space or at a limit."""
    memory = run.memory
    requests = list(filter(None, map(get_request, run.scenario.rules)))
    if not requests or judge_run(run).divergences:
        return None
    timeout_ms = _PHASE_TIMEOUT_MS + max(request.delay_ms for request in requests)

    def send_inputs(nodes: Sequence[int], *payloads: bytes) -> int | None:
        instances = {(node, memory.nodes["crash_count"].item(node)) for node in nodes}
        inputs = (*payloads, FINISH_REQUESTS_INPUT)
        return exchange_inputs(run, instances, inputs, REQUESTS_END_EVENT, timeout_ms, advance)

    if (reason := send_inputs(_list_running_nodes(run))) is not None:
        return reason
    if not (writes := list(list_lasting_writes(run).values())):
        return None
    # The node that acknowledged last is the likeliest to be the leader.
    order = sorted(list_honest_nodes(run), key=lambda node: node != writes[-1].node)
    for node in order * _MARKER_ROUND_COUNT:
        description = get_description(run.runtimes[run.client_names[memory.nodes["client"][node]]])
        request = description and create_marker(description.requests, description.variables, requests)
        if not request or not is_serving(memory, node):
            continue
        first_index = memory["record_count"]
        if (reason := send_inputs([node], encode_request(request))) is not None:
            return reason
        for write in reversed(read_sent_requests(memory).values()):
            marker = write.acknowledgment
            is_new = write.node == node and write.start_index >= first_index
            if is_new and marker and marker.read_back and marker.request == request.request:
                # A node stops at the first missing write, so it must not read one that the marker replaced.
                remaining = [item for item in writes if not can_replace(write, item)]
                payloads = [item.acknowledgment.read_back for item in remaining if item.acknowledgment]
                return send_inputs(_list_running_nodes(run), marker.read_back, *payloads)
    return None
