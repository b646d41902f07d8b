"""Creates and minimizes bundles, without a cluster."""

from dataclasses import replace
from functools import partial

from msgspec import structs

from forkhunt.engine.local import LocalEngine
from forkhunt.explain.wording import add_report_message
from forkhunt.files.bundle import Bundle
from forkhunt.model.scenario import Scenario
from forkhunt.simulator.result import Hit, RunResult
from forkhunt.simulator.simulator import Simulator, create_simulator
from forkhunt.triage.detection.reports import is_report_reproduced
from forkhunt.triage.detection.sink import ObservationSink, collect_reports
from forkhunt.triage.replay.opened_bundle import OpenBundle
from forkhunt.triage.replay.reproduction import attach_inputs, create_reproduction


class NotReproducedError(Exception):
    """The original scenario does not show what the bundle recorded."""


def create_bundle(simulator: Simulator, scenario: Scenario, result: RunResult) -> Bundle | None:
    """Return a bundle of the first divergence in `result`, or else of its first report."""
    protocol = simulator.protocol
    create = partial(
        Bundle, protocol=protocol.name, protocol_version=protocol.version, builds=simulator.builds
    )
    if result.divergences:
        sink = ObservationSink(simulator)
        if sink.check_self_disagreement(simulator, Hit(scenario, result, result.divergences[0])):
            return create(report=add_report_message(sink.reports[0]))
        original = create_reproduction(scenario, result, result.divergences[0])
        return create(original=attach_inputs(simulator, original))
    reports = collect_reports(simulator, scenario, result)
    return create(report=add_report_message(reports[0])) if reports else None


def extract_divergence(opened: OpenBundle) -> OpenBundle:
    """Return `opened` with a bundle of the first divergence of its scenario, in place of its report."""
    simulator = create_simulator(opened.protocol, opened.bundle.builds)
    result = simulator.run(opened.scenario)
    if not result.divergences:
        raise NotReproducedError("no divergence")
    bundle = create_bundle(simulator, opened.scenario, result)
    assert bundle is not None
    return opened._replace(bundle=bundle, reproduction=bundle.original)


def minimize_bundle(opened: OpenBundle) -> Bundle:
    """Return the bundle of `opened` with a minimized scenario and, for a divergence, a cause."""
    bundle, report = opened.bundle, opened.bundle.report
    engine = LocalEngine(create_simulator(opened.protocol, bundle.builds))
    if report is not None:
        if not is_report_reproduced(engine.simulator, opened.scenario, report):
            raise NotReproducedError(f"the run shows no such {report.kind} report")
        report = structs.replace(report, minimized_scenario=None, minimized_inputs=b"")
        return replace(bundle, report=engine.minimize_report(report))
    assert bundle.original is not None  # `Bundle` guarantees it.
    analysis = engine.analyze(bundle.original, (), keeps_original=True)
    if analysis.minimized is None:
        raise NotReproducedError(analysis.report.message if analysis.report else "no divergence")
    original = attach_inputs(engine.simulator, bundle.original)
    return replace(bundle, original=original, minimized=analysis.minimized, cause=analysis.cause)
