"""Chooses the source of evidence for a set of builds."""

from collections.abc import Sequence

from forkhunt.model.finding import Cause
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage.attribution.interface import Attribution
from forkhunt.triage.attribution.releases import ReleaseAttribution
from forkhunt.triage.attribution.traces import TraceAttribution
from forkhunt.triage.attribution.white_box import WhiteBoxAttribution
from forkhunt.triage.causes.inspector import get_inspectors


def create_attribution(simulator: Simulator, known_causes: Sequence[Cause]) -> Attribution:
    """Return the best source of evidence that the builds of `simulator` allow."""
    inspectors = get_inspectors(simulator)
    first = inspectors.get(simulator.client_names[0])
    if first and len(first.runtimes) == len(simulator.runtimes):
        return WhiteBoxAttribution(first, known_causes)
    return (TraceAttribution if simulator.protocol.has_connections else ReleaseAttribution)(known_causes)
