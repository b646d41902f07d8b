"""Records the inputs of every instance in a run. The run and its trace digest stay the same."""

from collections import deque
from collections.abc import Callable
from functools import partial
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from forkhunt.model import abi
from forkhunt.model.scenario import Scenario
from forkhunt.runtimes.interface import Instance, RuntimeWrapper
from forkhunt.runtimes.pointers import call_function, copy_memory, load_int64, store_int64
from forkhunt.runtimes.wasm.callbacks import get_callback_address
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.simulator import Simulator

# The columns of `InputTrace.steps`.
INSTANCE, OFFSET, LENGTH, MONOTONIC_NS, WALL_NS = range(5)
_ROW_SIZE: Final = 40
# Recording stops at either limit, so the traces of a longer run are prefixes.
_STEP_CAPACITY: Final = 1 << 23
_DATA_CAPACITY: Final = 1 << 29
# A run's checks can diverge too, before its hits are tested.
_KEPT_RUN_COUNT: Final = 2
# The byte offsets of the fields of the log, and of a recorded instance's context.
_STEP_COUNT, _DATA_SIZE, _STEPS_ADDRESS, _DATA_ADDRESS = range(0, 32, 8)
_CONTEXT, _STEP_ADDRESS, _INBOX_ADDRESS, _LOG_ADDRESS, _INSTANCE_INDEX = range(0, 40, 8)


class InputTrace(NamedTuple):
    """The inputs of one instance of `client`, from its start with `seed` to its crash or the end of the run.

    Each row of `steps` locates one inbox in `data`. After a restart, the first ones hold the node's files.
    """

    node: int
    client: str
    seed: int
    is_restart: bool
    steps: NDArray[np.int64]
    data: NDArray[np.uint8]

    def read_inputs(self, step: int) -> list[tuple[int, int, bytes]]:
        """Return the records of one inbox."""
        offset, length = self.steps[step, [OFFSET, LENGTH]]
        return abi.decode_records(self.data[offset : offset + length].tobytes())

    def truncate(self, step_count: int) -> "InputTrace":
        """Return the trace of the first `step_count` steps."""
        return self._replace(steps=self.steps[:step_count])

    def compact_data(self) -> "InputTrace":
        """Return an equivalent trace whose `data` lacks the other inboxes of its run."""
        steps = self.steps.copy()
        inboxes = [
            self.data[offset : offset + length] for offset, length in steps[:, [OFFSET, LENGTH]].tolist()
        ]
        steps[:, OFFSET] = np.cumsum(steps[:, LENGTH]) - steps[:, LENGTH]
        return self._replace(steps=steps, data=np.concatenate([self.data[:0], *inboxes]))


def _record_step(context: int, length: int, monotonic_ns: int, wall_ns: int, outbox: int) -> int:
    log = load_int64(context + _LOG_ADDRESS)
    step_count, size = load_int64(log + _STEP_COUNT), load_int64(log + _DATA_SIZE)
    if step_count < _STEP_CAPACITY and size + length <= _DATA_CAPACITY:
        row = load_int64(log + _STEPS_ADDRESS) + _ROW_SIZE * step_count
        store_int64(row + 8 * INSTANCE, load_int64(context + _INSTANCE_INDEX))
        store_int64(row + 8 * OFFSET, size)
        store_int64(row + 8 * LENGTH, length)
        store_int64(row + 8 * MONOTONIC_NS, monotonic_ns)
        store_int64(row + 8 * WALL_NS, wall_ns)
        copy_memory(load_int64(log + _DATA_ADDRESS) + size, load_int64(context + _INBOX_ADDRESS), length)
        store_int64(log + _STEP_COUNT, step_count + 1)
        store_int64(log + _DATA_SIZE, size + length)
    step_address = load_int64(context + _STEP_ADDRESS)
    return call_function(step_address, load_int64(context + _CONTEXT), length, monotonic_ns, wall_ns, outbox)


class _RecordedInstance:
    """Implements `Instance`."""

    def __init__(self, instance: Instance, log_address: int, index: int) -> None:
        fields = instance.context, instance.step_address, instance.inbox_address, log_address, index
        self._instance, self._fields = instance, np.array(fields, np.int64)
        self.context, self.inbox_address = self._fields.ctypes.data, instance.inbox_address
        self.step_address = get_callback_address(_record_step)

    def get_failure(self) -> str:
        return self._instance.get_failure()

    def read_log(self) -> bytes:
        return self._instance.read_log()

    def stop(self) -> None:
        self._instance.stop()


class TraceRecorder:
    """Holds the buffers for recording, whose pages are allocated on first use."""

    def __init__(self) -> None:
        self._steps = np.empty((_STEP_CAPACITY, _ROW_SIZE // 8), np.int64)
        self._data = np.empty(_DATA_CAPACITY, np.uint8)

    def record_run(
        self,
        simulator: Simulator,
        scenario: Scenario,
        needs_traces: Callable[[RunResult], bool] = lambda _: True,
        **options: Any,
    ) -> tuple[RunResult, list[InputTrace]]:
        """Run `scenario`, and also return a trace for each instance, in the order of their starts."""
        log = np.array([0, 0, self._steps.ctypes.data, self._data.ctypes.data], np.int64)
        starts: list[tuple[str, int]] = []

        def start_instance(client: str, seed: int) -> Instance:
            starts.append((client, seed))
            return _RecordedInstance(simulator.runtimes[client].start(seed), log.ctypes.data, len(starts) - 1)

        runtimes = {
            name: RuntimeWrapper(runtime, partial(start_instance, name))
            for name, runtime in simulator.runtimes.items()
        }
        result = simulator.copy_with_runtimes(runtimes).run(scenario, **options)
        if not needs_traces(result):
            return result, []
        steps, data = self._steps[: log[0]], self._data[: log[1]].copy()
        steps = steps[np.argsort(steps[:, INSTANCE].astype(np.int32), kind="stable")]
        bounds = np.searchsorted(steps[:, INSTANCE], range(len(starts) + 1))
        first_restart = len(scenario.clients) + len(scenario.twins)
        traces = []
        for index, (client, seed) in enumerate(starts):
            instance_steps = steps[bounds[index] : bounds[index + 1]]
            headers = (
                abi.RECORD_HEADER.unpack_from(data.data, offset) for offset in instance_steps[:, OFFSET]
            )
            node = next((argument for kind, argument, _ in headers if kind == abi.START), None)
            if node is not None:
                traces.append(InputTrace(node, client, seed, index >= first_restart, instance_steps, data))
        return result, traces


class RecordingSimulator(Simulator):
    """Gives the results of `simulator`, and spares the duplicate test the repeat of a run that diverged.

    Recording slows every run a little, so it starts at the first request for traces. It serves one task, so
    that the task's work depends on no earlier one.
    """

    def __init__(self, simulator: Simulator) -> None:
        vars(self).update(vars(simulator))
        self._recorder: TraceRecorder | None = None
        self._recordings = deque[tuple[Scenario, list[InputTrace]]](maxlen=_KEPT_RUN_COUNT)

    def find_traces(self, scenario: Scenario) -> list[InputTrace] | None:
        """Return the traces of a recent run of `scenario`, if it was recorded."""
        # A wrapper would hide the description and the step cache of a native build.
        if self._recorder is None and all(runtime.interventions for runtime in self.origin.runtimes.values()):
            self._recorder = TraceRecorder()
        matches = (traces for recorded, traces in self._recordings if recorded == scenario)
        return next(matches, None) if self._is_plain() else None

    def _is_plain(self) -> bool:
        """A copy can have recorded inputs, or builds with switches."""
        return self.protocol is self.origin.protocol and self.runtimes == self.origin.runtimes

    def run(self, scenario: Scenario, **options: Any) -> RunResult:
        # A wrapper hides a build's sanitized variant, and a shadow would get a trace of its own.
        if self._recorder is None or options.get("shadows") or scenario.sanitized or not self._is_plain():
            return super().run(scenario, **options)
        result, traces = self._recorder.record_run(self.origin, scenario, _has_complete_hit, **options)
        if traces:
            self._recordings.append((scenario, traces))
        return result


def _has_complete_hit(result: RunResult) -> bool:
    return bool(result.divergences) and result.ending != "stopped"
