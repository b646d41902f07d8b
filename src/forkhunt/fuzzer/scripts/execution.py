"""Executes scripts, and names what each build did wrong in them."""

from bisect import bisect_right
from collections.abc import Callable
from contextlib import closing, suppress
from functools import partial
from typing import NamedTuple, cast

from msgspec import structs

from forkhunt.fuzzer.scripts.symptoms import ScriptSymptom, SymptomEvent, list_occurrences
from forkhunt.model.scenario import Record, Scenario
from forkhunt.model.scripts import LOOP, Item, NodeRoles, Script, Scripting
from forkhunt.observers.deviations import choose_shadows, list_symmetric_deviations
from forkhunt.runtimes.work_clock import charge_work, read_work
from forkhunt.simulator.publication import PublishedSession, publish_observation
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.session import Session, SessionEndedError
from forkhunt.simulator.simulator import Simulator

_OBSERVATION_WORK, _SETUP_WORK, _OPERATION_WORK = 300, 200, 15


class Placement(Record):
    """The builds of the target node, the observer, and the other nodes."""

    target: str
    observer: str
    helper: str

    def move_build(self, client: str) -> "Placement":
        """Return a placement with `client` on the target node, and still another build on the observer."""
        return Placement(client, self.target if self.observer == client else self.observer, self.helper)


class ObservedSymptom(NamedTuple):
    """The first `operation_count` operations show `symptom`, on a node if they run with `placement`."""

    operation_count: int
    symptom: ScriptSymptom
    placement: Placement
    height: int


class Execution(NamedTuple):
    """`observations` are in the order of the operations. `work` includes that of a restored prefix."""

    script: Script
    placement: Placement
    session: Session
    result: RunResult
    observations: list[ObservedSymptom]
    work: int
    # Only after `saves_checkpoint`, and valid until the simulator starts another run.
    restore_session: Callable[[], Session] | None

    def find_observation(self, symptom: ScriptSymptom) -> ObservedSymptom | None:
        """Return the first observation of `symptom`."""
        return next((item for item in self.observations if item.symptom == symptom), None)

    def export_scenario(self) -> Scenario:
        """Return the scenario that repeats the execution, and ends with its fork or its last height."""
        return _export_scenario(self.session, self.result)


def _export_scenario(session: Session, result: RunResult) -> Scenario:
    heights = [divergence.height for divergence in result.divergences]
    return session.export_scenario(
        min(heights, default=max(result.finalized_heights.values(), default=0) + 1)
    )


def _apply_operation(session: Session, operation: Item) -> None:
    charge_work(_OPERATION_WORK)
    if operation.kind != LOOP:
        session.interpreter.apply_operation(operation)
        return
    for child in operation.children * operation.fields.get("count", 1):
        _apply_operation(session, child)


class ScriptExecutor:
    """Runs scripts on `simulator`. The target node has shadows if its build has comparable ones."""

    def __init__(self, simulator: Simulator) -> None:
        self.simulator, self.scripting = simulator, cast("Scripting", simulator.protocol)
        self.execution_count = 0
        self._last_roles: tuple[object, NodeRoles] | None = None

    def run_script(
        self,
        script: Script,
        placement: Placement,
        work_limit: int,
        *,
        base: Execution | None = None,
        saves_checkpoint: bool = False,
        completes_fork: bool = False,
    ) -> Execution:
        """Execute `script`, or with `base` only the operations that it has beyond the script of that.

        With `completes_fork`, an execution that shows a symptom goes on toward a fork.
        """
        start_work, first_index = read_work(), len(base.script.operations) if base else 0
        roles = self.get_roles(script)
        restore_base = base and base.restore_session
        session = restore_base() if restore_base else self._open_session(script, roles, placement)
        session.limit_work(work_limit)
        start_times_ms, restore_session, is_open = [], None, False
        with closing(session.run):
            with suppress(SessionEndedError):
                for operation in script.operations[first_index:]:
                    start_times_ms.append(session.time_ms)
                    _apply_operation(session, operation)
                is_open = True
            result, occurrences = _observe_session(session, script, roles)
            if is_open and occurrences and completes_fork:
                with suppress(SessionEndedError):
                    session.interpreter.complete_fork()
                result, occurrences = _observe_session(session, script, roles)
            if is_open and saves_checkpoint:
                restore_session = session.save_checkpoint()
        observations = []
        for time_ms, node, height, symptom in occurrences:
            faulty = placement.move_build(symptom.client) if node == roles.target_node else placement
            observations.append(
                ObservedSymptom(first_index + bisect_right(start_times_ms, time_ms), symptom, faulty, height)
            )
        self.execution_count += 1
        work = read_work() - start_work + (base.work if base else 0)
        return Execution(script, placement, session, result, observations, work, restore_session)

    def get_roles(self, script: Script) -> NodeRoles:
        """Return the nodes of `script`. Consecutive scripts mostly share them."""
        key = script.setup, script.is_within_budget
        if self._last_roles is None or self._last_roles[0] != key:
            self._last_roles = key, self.scripting.create_roles(script)
            charge_work(_SETUP_WORK)
        return self._last_roles[1]

    def _open_session(self, script: Script, roles: NodeRoles, placement: Placement) -> Session:
        shadows = choose_shadows(self.simulator, placement.target)
        scenario = place_builds(roles.scenario, roles, placement)
        session = Session(self.simulator, scenario, {roles.target_node: shadows} if shadows else {})
        session.interpreter = self.scripting.create_interpreter(script, roles, session)
        return session


def place_builds(scenario: Scenario, roles: NodeRoles, placement: Placement) -> Scenario:
    """Return `scenario` with the clients of `placement`."""
    names = {roles.target_node: placement.target, roles.observer: placement.observer}
    return structs.replace(
        scenario, clients=tuple(names.get(node, placement.helper) for node in range(len(scenario.stakes)))
    )


def _observe_session(
    session: Session, script: Script, roles: NodeRoles
) -> tuple[RunResult, list[SymptomEvent]]:
    charge_work(_OBSERVATION_WORK + session.run.memory["record_count"])
    deviations = tuple(list_symmetric_deviations(session.run, roles.target_node))
    result = session.create_result()._replace(
        deviations=deviations, shadow_failures=tuple(session.run.state.shadow_failures)
    )
    export = partial(_export_scenario, session, result)
    publish_observation(PublishedSession(session.run.protocol, session.run.runtimes, export, result))
    occurrences = list_occurrences(
        session.run, result, roles.target_node, is_within_budget=script.is_within_budget
    )
    return result, sorted(occurrences, key=lambda occurrence: occurrence.time_ms)
