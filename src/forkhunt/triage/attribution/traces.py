"""Attribution of a daemon's hits by the uncommon code that they run (journal/decisions/daemon-causes.md)."""

from collections.abc import Callable, Collection, Sequence
from random import Random
from typing import Final

from msgspec import structs

from forkhunt.model.finding import Cause, Report
from forkhunt.model.grouping import compare_causes
from forkhunt.model.identity import hash_keys
from forkhunt.model.scenario import Scenario
from forkhunt.model.scenario_codec import decode_scenario
from forkhunt.observers.code_traces import TracingSimulator, trace_run
from forkhunt.observers.symptoms import find_similar_divergence
from forkhunt.simulator.result import Hit, RunResult, SelfDisagreement
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage import tuning
from forkhunt.triage.attribution.behaviors import list_fork_violations
from forkhunt.triage.attribution.interface import Classification
from forkhunt.triage.attribution.releases import ReleaseAttribution
from forkhunt.triage.causes.named_locations import list_named_locations
from forkhunt.triage.causes.spectra import CLOSE_DISTANCE, Suspicion, collect_spectrum, measure_distance
from forkhunt.triage.detection.reports import find_report_evidence
from forkhunt.triage.minimize.goals import DivergenceGoal

# The limits of the classes of hits near one cause. A hit beyond the last, from every cause, is a candidate.
_DISTANCES: Final = (CLOSE_DISTANCE, 12, 25, 50)
# Two bugs can run the same lines, so this share of the close samples is still analyzed.
_CLOSE_SAMPLE_SHARE: Final = 0.25
_LOCATED_KINDS: Final = ("client_failure", "violation", "self_contradiction", "self_disagreement")


def is_sample_skipped(hit: Hit, distance: int) -> bool:
    """Test whether the sample `hit`, at `distance` from a known cause, is only counted."""
    return distance == CLOSE_DISTANCE and Random(hit.result.trace_digest).random() >= _CLOSE_SAMPLE_SHARE


def find_similar_cause(cause: Cause, known_causes: Sequence[Cause]) -> Cause | None:
    """Return the first of `known_causes` that shares its traced lines with `cause`."""
    traced = (other for other in known_causes if other.traced_lines and cause.traced_lines)
    return next((other for other in traced if compare_causes(cause, other) == "similar"), None)


def add_traced_lines(
    cause: Cause,
    tracer: TracingSimulator,
    minimal: Scenario,
    has_symptom: Callable[[Scenario, RunResult], bool],
    faulty_nodes: Collection[int],
) -> Cause:
    """Return `cause` with the lines and locations that the runs of `tracer` point to."""
    runs = dict(tracer.runs)
    if minimal not in runs:
        runs[minimal] = tracer.run(minimal)
    failing, passing = [], []
    for scenario, result in runs.items():
        if has_symptom(scenario, result):
            failing.append(collect_spectrum(tracer, result))
        # Another symptom can be of this bug or of another, so such a run is neither.
        elif not (result.divergences or result.failures or result.violations):
            passing.append(collect_spectrum(tracer, result))
    suspicion = Suspicion(collect_spectrum(tracer, runs[minimal]), failing, passing)
    named = list_named_locations(tracer, minimal, runs[minimal])
    names = {location.function for location in named}
    ranked = (
        location for location in suspicion.list_locations(faulty_nodes) if location.function not in names
    )
    locations = (*named, *ranked)[: tuning.MAX_LOCATION_COUNT]
    return structs.replace(cause, traced_lines=suspicion.select_features(), locations=locations)


def trace_report(simulator: Simulator, report: Report) -> TracingSimulator | None:
    """Return `trace_run` of a daemon's `report`. Code says little about a stall: it is what did not run."""
    if not simulator.protocol.has_connections or report.kind not in _LOCATED_KINDS or report.needs_shadows:
        return None
    scenario = decode_scenario(report.scenario, simulator.protocol)
    return trace_run(simulator, scenario, simulator.run(scenario))


def locate_report(tracer: TracingSimulator, report: Report) -> Report:
    """Return the `report` that `tracer` has minimized, with locations."""
    minimal = decode_scenario(report.minimized_scenario or report.scenario, tracer.protocol)
    result = tracer.run(minimal)
    if (evidence := find_report_evidence(minimal, result, report)) is None:
        return report
    cause = report.cause or Cause(hash_keys(report.kind, report.key), "", report.named_clients, is_fork=True)
    if cause.locations:
        return report

    def has_symptom(scenario: Scenario, other: RunResult) -> bool:
        return find_report_evidence(scenario, other, report) is not None

    nodes = (
        _list_faulty_nodes(Hit(minimal, result, evidence.divergences[0]))
        if isinstance(evidence, SelfDisagreement)
        else {getattr(evidence, "node", 0)}
    )
    return structs.replace(report, cause=add_traced_lines(cause, tracer, minimal, has_symptom, nodes))


def _list_faulty_nodes(hit: Hit) -> set[int]:
    result, smallest = hit.result, min(hit.divergence.sides, key=lambda side: len(side.nodes))
    return {item.node for item in result.violations or result.contradictions} or set(smallest.nodes)


class TraceAttribution(ReleaseAttribution):
    """A broken rule tells more than code does, so such a hit keeps its class, and only gets locations."""

    # That of the last goal.
    _tracer: TracingSimulator | None = None

    def classify_hit(self, simulator: Simulator, hit: Hit) -> Classification:
        outside = super().classify_hit(simulator, hit)
        # A cause without classes is of other builds.
        causes = [cause for cause in self._known_causes if cause.traced_lines and cause.hit_classes]
        if not causes or list_fork_violations(simulator, hit):
            return outside
        if (tracer := trace_run(simulator, hit.scenario, hit.result)) is None:
            return outside
        spectrum, symptom = collect_spectrum(simulator, tracer.runs[0][1]), min(outside.unexplained)
        distances = [
            (measure_distance(cause.traced_lines, spectrum), cause)
            for cause in causes
            if symptom in cause.hit_classes
        ]
        if not distances:
            return outside
        distance, nearest = min(distances, key=lambda pair: pair[0])
        if limit := next((limit for limit in _DISTANCES if distance < limit), 0):
            return Classification(nearest, {hash_keys(nearest.signature, limit): None}, limit)
        # Once such a hit has led to a known finding, the next is a candidate only after a new finding.
        return Classification(None, {hash_keys(symptom, len({item.signature for item in causes})): None})

    def create_goal(self, simulator: Simulator, hit: Hit, suspect: str | None) -> DivergenceGoal:
        self._tracer = trace_run(simulator, hit.scenario, hit.result)
        return super().create_goal(self._tracer or simulator, hit, suspect)

    def diagnose_hit(self, simulator: Simulator, minimal: Hit, suspect: str | None) -> Cause:
        cause = super().diagnose_hit(simulator, minimal, suspect)
        if self._tracer is None or cause.locations:
            return cause

        def has_symptom(_scenario: Scenario, result: RunResult) -> bool:
            return find_similar_divergence(simulator.protocol, result, minimal.divergence) is not None

        return add_traced_lines(
            cause, self._tracer, minimal.scenario, has_symptom, _list_faulty_nodes(minimal)
        )
