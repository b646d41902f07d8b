"""Replays one node's inputs with changes, to find out which of them its behavior depends on."""

import ctypes
from collections.abc import Callable, Iterator
from functools import cached_property
from typing import Final

from forkhunt.model import abi
from forkhunt.model.scenario import Scenario
from forkhunt.observers.input_traces.recording import MONOTONIC_NS, WALL_NS, InputTrace, TraceRecorder
from forkhunt.runtimes.interface import Instance
from forkhunt.runtimes.pointers import call_function
from forkhunt.simulator.simulator import Simulator

_NANOSECONDS_PER_MS: Final = 1_000_000


class NodeVariation:
    """The inputs of `node` in a run of `scenario`, up to `end_ms`. They are recorded on first use."""

    def __init__(self, simulator: Simulator, scenario: Scenario, node: int, end_ms: int) -> None:
        self._simulator, self._scenario, self._node, self._end_ms = simulator, scenario, node, end_ms

    @cached_property
    def traces(self) -> list[InputTrace]:
        """One trace for each start of the node."""
        _, traces = TraceRecorder().record_run(self._simulator, self._scenario)
        time_scale = max(runtime.execution.time_scale for runtime in self._simulator.runtimes.values())
        end_ns = (self._end_ms * time_scale + 1) * _NANOSECONDS_PER_MS
        node_traces = (trace for trace in traces if trace.node == self._node)
        truncated = (
            trace.truncate(int((trace.steps[:, MONOTONIC_NS] <= end_ns).sum())) for trace in node_traces
        )
        return [trace for trace in truncated if len(trace.steps)]

    def replay_node(
        self, rewrite_message: Callable[[bytes], bytes], skips_restarts: bool
    ) -> tuple[list[bytes], list[tuple[int, bytes]]]:
        """Implements `NodeReplay`."""
        lifetimes = [self.traces] if skips_restarts else [[trace] for trace in self.traces]
        sent, finalized = [], []
        for traces in filter(None, lifetimes):
            instance = self._simulator.runtimes[traces[-1].client].start(traces[0].seed)
            try:
                for kind, _, payload in _replay_traces(instance, traces, rewrite_message):
                    if kind == abi.SEND:
                        sent.append(payload)
                    elif kind == abi.FINALIZE:
                        finalized.append((int.from_bytes(payload[:8], "little"), payload[abi.VALUE_OFFSET :]))
            finally:
                instance.stop()
        return sent, finalized


def _replay_traces(
    instance: Instance, traces: list[InputTrace], rewrite_message: Callable[[bytes], bytes]
) -> Iterator[tuple[int, int, bytes]]:
    """Yield the outputs of `instance`, which gets only the first start of `traces`, until a step fails."""
    outbox_address = ctypes.c_int64()
    for index, trace in enumerate(traces):
        for step, times_ns in enumerate(trace.steps[:, [MONOTONIC_NS, WALL_NS]].tolist()):
            inbox = b"".join(
                abi.encode_record(
                    kind, argument, rewrite_message(payload) if kind == abi.MESSAGE else payload
                )
                for kind, argument, payload in trace.read_inputs(step)
                if not index or kind not in (abi.FILE, abi.START)
            )
            if not 0 < len(inbox) <= abi.INBOX_CAPACITY:
                continue
            ctypes.memmove(instance.inbox_address, inbox, len(inbox))
            monotonic_ns, wall_ns = times_ns
            length = call_function(
                instance.step_address,
                instance.context,
                len(inbox),
                monotonic_ns,
                wall_ns,
                ctypes.addressof(outbox_address),
            )
            if length < 0 or length % 8:
                return
            yield from abi.decode_records(ctypes.string_at(outbox_address.value, length))
