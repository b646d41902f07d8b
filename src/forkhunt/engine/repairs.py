"""Builds in which the known causes are switched off, so that a search can go on past them."""

from collections.abc import Iterable, Mapping
from typing import Final

import numpy as np

from forkhunt.model.finding import Cause
from forkhunt.runtimes.interface import Runtime
from forkhunt.runtimes.wasm.probes import ProbedRuntime, Probes
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage import tuning
from forkhunt.triage.causes.inspector import get_inspector

_SWITCHES: Final = Probes.COMPARISONS | Probes.STORES | Probes.CALLS


class Repairer:
    """Its runtimes are its own, so their switches reach neither triage nor any run that is reported."""

    def __init__(self, simulator: Simulator) -> None:
        self._simulator = simulator
        self._runtimes: dict[str, ProbedRuntime] = {}

    def repair_builds(self, known_causes: Iterable[Cause]) -> Mapping[str, Runtime] | None:
        """Return runtimes with the exact interventions of `known_causes`, or None if there are none.

        The next call changes them.
        """
        switches: dict[str, list[int]] = {}
        inspector = get_inspector(self._simulator)
        for cause in known_causes:
            if inspector and (evidence := inspector.get_evidence(cause)):
                for best in evidence.interventions[:1]:
                    if best.is_exact and best.client == evidence.client:
                        switches.setdefault(best.client, []).extend(best.switches)
        repaired = {client: self._set_switches(client, indexes) for client, indexes in switches.items()}
        return self._simulator.runtimes | repaired if repaired else None

    def _set_switches(self, client: str, indexes: list[int]) -> Runtime:
        if client not in self._runtimes:
            build = self._simulator.builds[client]
            self._runtimes[client] = ProbedRuntime(build, _SWITCHES, fuel_limit=tuning.MAX_STEP_FUEL)
        tables = self._runtimes[client].tables
        # Switches are numbered through these tables.
        arrays = tables.comparison_switches, tables.store_switches, tables.call_switches
        values = np.zeros(sum(array.size for array in arrays), np.uint8)
        values[indexes] = 1
        for array, part in zip(
            arrays, np.split(values, np.cumsum([each.size for each in arrays[:-1]])), strict=True
        ):
            array[:] = part.reshape(array.shape)
        return self._runtimes[client]
