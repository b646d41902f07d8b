"""Extends a run until its requests have ended, and its nodes have read the acknowledged writes back."""

from collections.abc import Callable, Collection, Sequence
from typing import Final

from msgspec import structs

from forkhunt.model.events import REQUESTS_END_EVENT
from forkhunt.model.request_records import (
    FINISH_REQUESTS_INPUT,
    ReadBack,
    decode_read_back,
    encode_read_back,
    encode_request,
)
from forkhunt.model.requests import Request, create_marker, get_request
from forkhunt.runtimes.descriptions import get_description
from forkhunt.simulator.final_query import exchange_inputs, is_serving
from forkhunt.simulator.lost_writes import (
    create_checks,
    get_recovery_deadline,
    list_honest_nodes,
    list_missing_writes,
    read_sent_requests,
)
from forkhunt.simulator.run import Run
from forkhunt.simulator.summary import judge_run, must_recover

# A node ends each phase sooner, unless a rule holds it.
_PHASE_TIMEOUT_MS: Final = 30_000
# Each node is offered the marker this often. Only a leader may accept it, and an election can be under way.
_MARKER_ROUND_COUNT: Final = 2
# The first delay before the nodes read a missing write again. It doubles each time.
_FIRST_REREAD_DELAY_MS: Final = 1000


class _RunLimitError(Exception):
    """The run is out of space or at a limit, which the kernel's `reason` names."""

    def __init__(self, reason: int) -> None:
        super().__init__(reason)
        self.reason = reason


class _WriteChecker:
    def __init__(self, run: Run, requests: Sequence[Request], advance: Callable[[], int]) -> None:
        self._run, self._requests, self._advance = run, requests, advance
        self._timeout_ms = _PHASE_TIMEOUT_MS + max(request.delay_ms for request in requests)

    def _list_running_nodes(self) -> list[int]:
        return [node for node in list_honest_nodes(self._run) if is_serving(self._run.memory, node)]

    def _exchange_inputs(self, nodes: Sequence[int], inputs: Sequence[bytes], timeout_ms: int) -> None:
        instances = {(node, self._run.memory.nodes["crash_count"].item(node)) for node in nodes}
        reason = exchange_inputs(self._run, instances, inputs, REQUESTS_END_EVENT, timeout_ms, self._advance)
        if reason is not None:
            raise _RunLimitError(reason)

    def _send_inputs(self, nodes: Sequence[int], *payloads: bytes) -> None:
        self._exchange_inputs(nodes, (*payloads, FINISH_REQUESTS_INPUT), self._timeout_ms)

    def _create_marker(self, node: int, avoided: Collection[Request]) -> tuple[Request, bool] | None:
        run = self._run
        description = get_description(run.runtimes[run.client_names[run.memory.nodes["client"][node]]])
        return create_marker(description.requests, description.variables, avoided) if description else None

    def _has_unused_key(self, node: int, avoided: Collection[Request]) -> bool:
        return (marker := self._create_marker(node, avoided)) is None or marker[1]

    def _send_marker(self, first_node: int, avoided: Collection[Request]) -> ReadBack | None:
        """Return the check of a new write that a node has acknowledged, which avoids the keys `avoided`."""
        memory = self._run.memory
        order = sorted(list_honest_nodes(self._run), key=lambda node: node != first_node)
        for node in order * _MARKER_ROUND_COUNT:
            if not is_serving(memory, node) or (marker := self._create_marker(node, avoided)) is None:
                continue
            first_index = memory["record_count"]
            self._send_inputs([node], encode_request(marker[0]))
            for write in reversed(read_sent_requests(memory).values()):
                reply = write.acknowledgment
                is_new = write.node == node and write.start_index >= first_index
                if is_new and reply and reply.read_back and reply.request == marker[0].request:
                    return structs.replace(decode_read_back(reply.read_back), is_marker=True)
        return None

    def _read_writes(self, request_ids: Collection[str], *marker: bytes) -> None:
        # A request that has started since, such as the marker, can have replaced some of them.
        checks = (payload for key, payload in create_checks(self._run).items() if key in request_ids)
        self._send_inputs(self._list_running_nodes(), *marker, *checks)

    def _wait_for_missing_writes(self) -> None:
        """Read the writes that every node lacks again, until the cluster must have recovered."""
        run, memory, delay_ms = self._run, self._run.memory, _FIRST_REREAD_DELAY_MS
        while (missing := list_missing_writes(run, is_on_all_nodes=True)) and must_recover(run):
            start_ms, remaining_ms = memory["now"], get_recovery_deadline(run) - memory["now"]
            self._exchange_inputs(self._list_running_nodes(), (), min(delay_ms, remaining_ms))
            # The clock stands still if no node has a timer.
            is_last = memory["now"] == start_ms or memory["now"] >= get_recovery_deadline(run)
            self._read_writes(missing)
            if is_last:
                return
            delay_ms *= 2

    def _list_missing_requests(self) -> list[Request]:
        writes = read_sent_requests(self._run.memory)
        return [writes[key].sent.request for key in list_missing_writes(self._run, is_on_all_nodes=False)]

    def check_writes(self) -> None:
        self._send_inputs(self._list_running_nodes())
        if not (request_ids := list(create_checks(self._run))):
            return
        # The node that acknowledged last is the likeliest to be the leader.
        node, avoided = read_sent_requests(self._run.memory)[request_ids[-1]].node, self._requests
        if not self._has_unused_key(node, avoided):
            # The marker may overwrite a write that every node has shown.
            self._read_writes(request_ids)
            if not self._has_unused_key(node, self._list_missing_requests()):
                self._wait_for_missing_writes()
            avoided = self._list_missing_requests()
        if marker := self._send_marker(node, avoided):
            self._read_writes(request_ids, encode_read_back(marker))
        elif must_recover(self._run):
            self._read_writes(request_ids)
            self._wait_for_missing_writes()


def finish_requests(run: Run, advance: Callable[[], int]) -> int | None:
    """Continue `run` with calls of `advance`. Return the reason if it is out of space or at a limit."""
    requests = list(filter(None, map(get_request, run.scenario.rules)))
    if not requests or judge_run(run).divergences:
        return None
    try:
        _WriteChecker(run, requests, advance).check_writes()
    except _RunLimitError as error:
        return error.reason
    return None
