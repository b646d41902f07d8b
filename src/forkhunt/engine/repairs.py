"""Builds in which the known causes are switched off, so that a search can go on past them."""

from collections.abc import Iterable, Mapping
from contextlib import ExitStack

from forkhunt.model.finding import Cause
from forkhunt.runtimes.interface import Runtime
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage.causes.inspector import get_inspectors
from forkhunt.triage.causes.matching import Matcher
from forkhunt.triage.causes.replays import BuildReplayer


class Repairer:
    """Its runtimes are its own, so their switches reach neither triage nor any run that is reported."""

    def __init__(self, simulator: Simulator) -> None:
        self._simulator = simulator
        self._replayers: dict[str, BuildReplayer] = {}
        self._switches = ExitStack()

    def repair_builds(self, known_causes: Iterable[Cause]) -> Mapping[str, Runtime] | None:
        """Return runtimes with the exact repairs of `known_causes`, or None if there are none.

        The next call changes them.
        """
        self._switches.close()
        causes, repaired = list(known_causes), {}
        for client, inspector in get_inspectors(self._simulator).items():
            replayer = self._replayers.setdefault(client, BuildReplayer(client, inspector.runtimes[client]))
            for repair in Matcher(inspector, causes).list_exact_repairs(client):
                self._switches.enter_context(replayer.set_switches(repair.switches))
                repaired[client] = replayer.probed
        return self._simulator.runtimes | repaired if repaired else None
