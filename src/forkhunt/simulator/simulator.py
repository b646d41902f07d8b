"""The simulator's entry point."""

from collections.abc import Callable, Collection, Container, Iterable, Mapping
from contextlib import closing
from typing import Final

from forkhunt.model.build import Build
from forkhunt.model.errors import InputError
from forkhunt.model.protocol import Protocol
from forkhunt.model.scenario import MAX_NODES, Scenario
from forkhunt.runtimes.interface import Runtime
from forkhunt.runtimes.loader import load_runtime
from forkhunt.simulator import entries, state
from forkhunt.simulator.checkpoints import Checkpoint
from forkhunt.simulator.history import MessageHistory
from forkhunt.simulator.memory import KernelMemory
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.run import NEVER, AdversaryCall, Run
from forkhunt.simulator.summary import has_honest_fork, summarize_run
from forkhunt.simulator.trace import Step, read_step

# Rises whenever an existing scenario could run differently (docs/formats.md).
SIMULATOR_VERSION: Final = 1
MAX_BUILDS: Final = 62


class Simulator:
    """Runs scenarios on one set of builds. A result is a pure function of the builds and the scenario."""

    def __init__(self, protocol: Protocol, runtimes: Mapping[str, Runtime]) -> None:
        if len(runtimes) > MAX_BUILDS:
            raise InputError(f"there are {len(runtimes)} builds; the limit is {MAX_BUILDS}")
        self.protocol = protocol
        self.runtimes = dict(sorted(runtimes.items()))
        self.client_names = tuple(self.runtimes)
        # Events really executed, which checkpoints make fewer than the results' sum.
        self.executed_event_count = 0
        # The scenario of the last run, if that ran to its end. Its records are still in memory.
        self.recorded_scenario: Scenario | None = None
        self._memory = KernelMemory()
        self._checkpoints: list[tuple[Checkpoint, list[AdversaryCall]]] = []

    def reset_features(self, seen: Iterable[int] = ()) -> None:
        """Forget all coverage except `seen`."""
        self._memory.seen_features[:] = 0
        self._memory.seen_features[list(seen)] = 1

    def run(
        self,
        scenario: Scenario,
        *,
        collects_features: bool = False,
        has_shadows: bool = False,
        shadowed_nodes: Container[int] = range(MAX_NODES),
        on_step: Callable[[Step], None] | None = None,
        stop_event_count: int = NEVER,
    ) -> RunResult:
        """Run `scenario` from the start.

        `has_shadows` also feeds the inputs of the `shadowed_nodes` to other builds, if the
        protocol's outputs are comparable; it changes the trace digest. `on_step` streams the trace.
        The run stops early after the step that reaches `stop_event_count`.
        """
        self._checkpoints.clear()
        memory = self._memory
        with closing(Run(memory, self.protocol, self.runtimes, scenario)) as run:
            run.start(shadowed_nodes if has_shadows and self.protocol.has_comparable_outputs else ())
            memory["collects_features"] = collects_features
            memory["is_single_stepping"] = on_step is not None
            memory["stop_event_count"], memory["stop_height"] = min(stop_event_count, NEVER), NEVER
            return summarize_run(run, self._advance(run, on_step))

    def resume(self, scenario: Scenario, checkpoint_heights: Collection[int]) -> RunResult:
        """Return what `run` would, starting from the latest checkpoint that fits `scenario`.

        It saves a checkpoint when the first node finalizes each of `checkpoint_heights`.
        """
        if not all(runtime.supports_snapshots for runtime in self.runtimes.values()):
            return self.run(scenario)
        memory, checkpoints = self._memory, self._checkpoints
        with closing(Run(memory, self.protocol, self.runtimes, scenario)) as run:
            while checkpoints:
                checkpoint, calls = checkpoints[-1]
                if checkpoint.is_usable_for(run) and run.replay_adversary(calls):
                    checkpoint.restore(run)
                    break
                checkpoints.pop()
            else:
                run.start()
            memory["stop_event_count"] = NEVER
            while True:
                reached = memory["highest_height"]
                memory["stop_height"] = min((h for h in checkpoint_heights if h > reached), default=NEVER)
                reason = self._advance(run, None)
                if reason != state.STOPPED:
                    return summarize_run(run, reason)
                checkpoints.append((Checkpoint(run), run.adversary_calls.copy()))

    def get_history(self) -> MessageHistory:
        """Return the messages of the last run. The next run invalidates it."""
        return MessageHistory(self._memory)

    def list_leaders(self, scenario: Scenario, height: int) -> dict[int, int]:
        """Return the node that opens each round of `height`, by round. Runs `scenario` unless recorded."""
        if scenario is not self.recorded_scenario:
            self.resume(scenario, ())
        leaders: dict[int, int] = {}
        for name in self.protocol.round_steps[:1]:
            for message in MessageHistory(self._memory).find_messages(
                self.protocol.message_types[name], height
            ):
                leaders.setdefault(message.round, message.sender)
        return leaders

    def _advance(self, run: Run, on_step: Callable[[Step], None] | None) -> int:
        memory = self._memory
        first_event = memory["event_count"]
        reason, self.recorded_scenario = state.INTERRUPTED, None
        while reason == state.INTERRUPTED:
            reason = entries.run_kernel(memory.states)
            if on_step is not None and (step := read_step(run)) is not None:
                on_step(step)
            run.serve_requests()
            if reason == state.TIMED_OUT and not memory["ignores_conflict"] and not has_honest_fork(run):
                # A conflict of weights only, or outside the fault model, must not shorten the timeout.
                memory["ignores_conflict"] = 1
                reason = state.INTERRUPTED
        self.executed_event_count += memory["event_count"] - first_event
        if reason != state.STOPPED:
            self.recorded_scenario = run.scenario
        return reason


def create_simulator(protocol: Protocol, builds: Mapping[str, Build]) -> Simulator:
    """Load `builds`, by client name. A corrupt one raises InputError."""
    return Simulator(
        protocol, {name: load_runtime(build, daemon=protocol.daemon) for name, build in builds.items()}
    )
