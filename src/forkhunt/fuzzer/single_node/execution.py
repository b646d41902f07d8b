"""Executes scripts, from the start or from a checkpoint, and exports an execution as a scenario."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from typing import Final, NamedTuple, cast

from msgspec import structs

from forkhunt.fuzzer.run_counter import RunCounter
from forkhunt.fuzzer.single_node.harness import Delivery, ExecutionEndedError, ScriptHarness
from forkhunt.model.finding import Cause
from forkhunt.model.protocol import Protocol
from forkhunt.model.scenario import Drop, Inject, Match, Network, Rule, Scenario
from forkhunt.model.scripts import LOOP, Cast, Item, Script, Scripting
from forkhunt.runtimes.interface import Runtime
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.simulator import Simulator

# In events: enough for the deepest state, and for a short script that waits for no long timeout.
_MAX_EXECUTION_COST: Final = 3_000_000
_SHORT_EXECUTION_COST: Final = 8000
_PROBE_COUNT: Final = 4
_EXECUTION_COST: Final = 40
_CAST_COST: Final = 120
_OPERATION_COST: Final = 8
# A finding is replayed hundreds of times, and each injected message takes about 30 microseconds.
_MAX_RULE_COUNT: Final = 12_000
_NETWORK: Final = Network(latency_ms=1, jitter_ms=0, batch_ms=1)
# Keeps the nodes isolated while the last inputs take effect.
_ISOLATION_MARGIN_MS: Final = 10


class Placement(NamedTuple):
    """In a lifted execution the subject runs `suspect`, the observers `reference`, and the rest `helper`."""

    suspect: str
    reference: str
    helper: str


class Checkpoint(NamedTuple):
    """The state after `script`, in which `clients` still agree."""

    script: Script
    clients: tuple[str, ...]
    restore_harness: Callable[[], ScriptHarness]
    has_minor_difference: bool = False
    # Of executing `script`.
    cost: int = 0


def get_scripting(simulator: Simulator) -> Scripting | None:
    """Return the plug-in's role, if it has it and the builds can be compared step by step."""
    protocol, runtimes = simulator.protocol, simulator.runtimes.values()
    is_comparable = protocol.has_comparable_outputs and len(runtimes) > 1
    is_supported = all(runtime.supports_snapshots and runtime.has_protocol_timers for runtime in runtimes)
    return protocol if is_comparable and is_supported and isinstance(protocol, Scripting) else None


def _apply_operations(harness: ScriptHarness, operations: Sequence[Item]) -> None:
    for operation in operations:
        harness.add_cost(_OPERATION_COST)
        if operation.kind == LOOP:
            for _ in range(operation.fields.get("count", 1)):
                _apply_operations(harness, operation.children)
        else:
            harness.interpreter.apply_operation(operation)


class Executor:
    """`cost` is the total of all executions, in events. Each returned harness has stopped."""

    def __init__(self, protocol: Protocol, runtimes: Mapping[str, Runtime]) -> None:
        self.protocol, self.scripting, self.runtimes = protocol, cast("Scripting", protocol), runtimes
        self.cost = self.execution_count = 0
        self._last_cast: tuple[object, Cast, bytes] | None = None

    def compare_builds(self, script: Script, clients: Sequence[str]) -> ScriptHarness:
        """Execute `script` on one instance of each of `clients`. The first one's timers drive all."""
        with self._run_harness(
            harness := self._create_differential_harness(script, clients), _MAX_EXECUTION_COST
        ):
            _apply_operations(harness, script.operations)
            harness.get_state(harness.cast.subject)
        return harness

    def extend_script(
        self, base: Checkpoint, operations: Sequence[Item], *, checkpoint_cost: int = 0
    ) -> tuple[ScriptHarness, Checkpoint | None]:
        """Continue `base` with `operations`.

        With a `checkpoint_cost`, they may cost that much more, and give a checkpoint unless they end early.
        """
        checkpoint, harness = None, base.restore_harness()
        with self._run_harness(
            harness, harness.cost + _SHORT_EXECUTION_COST + base.cost // 16 + checkpoint_cost
        ):
            for operation in operations:
                harness.minor_difference_index += not harness.has_minor_difference
                _apply_operations(harness, (operation,))
            replicas = harness.get_state(harness.cast.subject).replicas
            if checkpoint_cost:
                script = structs.replace(base.script, operations=(*base.script.operations, *operations))
                clients = tuple(replica.client for replica in replicas)
                cost = base.cost + harness.cost
                with suppress(OverflowError):
                    checkpoint = Checkpoint(
                        script, clients, harness.save_checkpoint(), harness.has_minor_difference, cost
                    )
        return harness, checkpoint

    def fit_loop(self, base: Checkpoint, loop: Item, cost_limit: int) -> Item:
        """Return `loop` with no more repetitions than `cost_limit` allows, judging by its first few."""
        harness = self.extend_script(base, (structs.replace(loop, fields={"count": _PROBE_COUNT}),))[0]
        step_cost = max(1, (harness.cost - harness.start_cost) // _PROBE_COUNT)
        return structs.replace(
            loop, fields={"count": max(2, min(loop.fields["count"], cost_limit // step_cost))}
        )

    def create_origin(self, setup: Item, clients: Sequence[str]) -> Checkpoint:
        """Return the checkpoint before any operation."""
        script = Script(setup, ())
        return Checkpoint(script, tuple(clients), lambda: self._create_differential_harness(script, clients))

    def seek_fork(
        self, script: Script, placement: Placement, cost_limit: int, *, needs_difference: bool
    ) -> tuple[ScriptHarness, int]:
        """Execute `script` within the fault budget. Return the harness, and the closeness to a fork."""
        roles, genesis = self._get_cast(script, is_within_budget=True)
        names = {roles.subject: placement.suspect} | dict.fromkeys(roles.observers, placement.reference)
        names |= dict.fromkeys(roles.scenario.byzantine, placement.reference)
        clients = tuple(names.get(node, placement.helper) for node in range(len(roles.scenario.stakes)))
        roles = roles._replace(scenario=structs.replace(roles.scenario, clients=clients))
        harness = ScriptHarness(
            self.protocol, self.runtimes, roles, genesis, placement[:2], is_differential=False
        )
        harness.interpreter = self.scripting.create_interpreter(script, roles, harness)
        score = 0
        with self._run_harness(harness, cost_limit):
            _apply_operations(harness, script.operations)
            if harness.differences or not needs_difference:
                score = harness.interpreter.complete_fork()
        return harness, score

    def _get_cast(self, script: Script, *, is_within_budget: bool) -> tuple[Cast, bytes]:
        key = script.setup, script.hints, is_within_budget
        if self._last_cast is None or self._last_cast[0] != key:
            roles = self.scripting.create_cast(script, is_within_budget=is_within_budget)
            self._last_cast = key, roles, self.protocol.encode_genesis(roles.scenario)
            self.cost += _CAST_COST + len(self._last_cast[2]) // 16
        return self._last_cast[1:]

    def _create_differential_harness(self, script: Script, clients: Sequence[str]) -> ScriptHarness:
        roles, genesis = self._get_cast(script, is_within_budget=False)
        harness = ScriptHarness(self.protocol, self.runtimes, roles, genesis, clients, is_differential=True)
        harness.interpreter = self.scripting.create_interpreter(script, roles, harness)
        return harness

    @contextmanager
    def _run_harness(self, harness: ScriptHarness, cost_limit: int) -> Iterator[None]:
        harness.cost_limit = cost_limit
        try:
            with suppress(ExecutionEndedError):
                yield
        finally:
            harness.stop_nodes()
            self.cost += _EXECUTION_COST + harness.cost
            self.execution_count += 1


def export_scenario(harness: ScriptHarness, clients: Sequence[str] = ()) -> Scenario | None:
    """Return the scenario that repeats an execution, or None if it would have too many rules.

    `clients` replaces the cast's. All traffic is dropped, and the rules deliver what the script did.
    """
    rules: list[Rule] = [Drop(duration_ms=harness.now + _ISOLATION_MARGIN_MS)]
    for action in harness.actions:
        if isinstance(action, Delivery):
            at = Match(time_ms=action.time_ms - _NETWORK.latency_ms)
            rules += [
                Inject(at=at, sender=action.sender, receivers=action.nodes, data=data.hex())
                for data in action.messages
            ]
        else:
            rules.append(action)
    if len(rules) > _MAX_RULE_COUNT:
        return None
    scenario = harness.cast.scenario
    return structs.replace(
        scenario,
        clients=tuple(clients) or scenario.clients,
        heights=harness.fork_height or max(harness.values, default=0) + 1,
        network=_NETWORK,
        rules=tuple(rules),
    )


def add_scripted_run(counter: RunCounter, scenario: Scenario, result: RunResult) -> list[Cause | None]:
    """Give `counter` the hits and reports of an exported scenario. Its isolated nodes always stall."""
    return counter.add_run(scenario, result._replace(ending="finished"), is_unique=False, is_small=True)
