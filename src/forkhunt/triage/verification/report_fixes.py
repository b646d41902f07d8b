"""Finds the earlier reports that are not shown to be fixed, although their rerun does not show them."""

from collections.abc import Callable, Collection, Iterable, Iterator
from functools import partial
from typing import Literal, NamedTuple

from msgspec import structs

from forkhunt.model.behavior import Deviation
from forkhunt.model.finding import Report
from forkhunt.model.inheritance import is_report_inherited
from forkhunt.model.scenario import Scenario
from forkhunt.model.scenario_codec import decode_scenario
from forkhunt.model.violation import Violation
from forkhunt.model.work import RerunRequest
from forkhunt.runtimes.interface import Runtime
from forkhunt.runtimes.wasm.sanitized import select_sanitized_runtime
from forkhunt.simulator.oracle import Divergence, Finalization
from forkhunt.simulator.releases import count_clients
from forkhunt.simulator.result import ClientFailure, RunResult
from forkhunt.simulator.simulator import SIMULATOR_VERSION, Simulator
from forkhunt.triage.attribution.code_paths import list_failing_nodes
from forkhunt.triage.attribution.occurrences import Occurrence
from forkhunt.triage.detection.deviation_checks import list_rule_breaking_side
from forkhunt.triage.detection.reports import (
    STALL_KINDS,
    find_report_evidence,
    find_reported_deviation,
    is_report_shown,
    list_evident_reports,
    list_stall_references,
    run_report_scenario,
)
from forkhunt.triage.detection.stall_attribution import attribute_stall
from forkhunt.triage.detection.stalls import Stall, is_stalled, is_waiting_for_timeouts
from forkhunt.triage.replay.inputs.replay import apply_recorded_inputs
from forkhunt.triage.substitution import create_uniform_scenario
from forkhunt.triage.unit_result import UnitResultBuilder
from forkhunt.triage.verification.binding import Binding
from forkhunt.triage.verification.faulty_outputs import UNKNOWN, OutputChecker
from forkhunt.triage.verification.moved_triggers import MovedTriggers, TriggerSearch, replace_triggers
from forkhunt.triage.verification.rerun import skip_rejected_scenario
from forkhunt.triage.verification.reworded_failures import RewordedFailure
from forkhunt.triage.verification.succession import Succession
from forkhunt.triage.verification.successor_restarts import list_affected_successors
from forkhunt.triage.verification.timing_variants import MissedInputs, TimingVariants
from forkhunt.triage.verification.upgrade_checks import list_failing_upgrade_targets

# `explain/replay.py` has the meaning of each.
ReportDoubt = Literal[
    "repeated_output", "disputed_output", "uncontested_output", "rare_timing", "removed_suspect",
    "stalled_variant", "rejected_transactions",
    "missed_events", "missing_sanitizer", "unchanged_reported_client", "missed_upgrade",
    "unreproduced_report", "failed_upgrade", "missed_votes", "reworded_failure",
]  # fmt: skip


class Doubt(NamedTuple):
    """Why the current builds, or those named in `clients`, can still have the bug of a report."""

    kind: ReportDoubt
    clients: tuple[str, ...] = ()


class _OutputResult(NamedTuple):
    """The test of a report stops at the `affected` builds, which show it or are named in `doubt`."""

    doubt: Doubt | None = None
    affected: frozenset[str] = frozenset()


def _create_doubt(kind: ReportDoubt, clients: Iterable[str] = ()) -> _OutputResult:
    names = frozenset(clients)
    return _OutputResult(Doubt(kind, tuple(sorted(names))), names)


def has_reported_files(succession: Succession, report: Report) -> bool:
    """As `is_report_inherited`, but by the content of the builds, which a coordinator does not read."""
    lineage, names = succession.lineage, {name: name for name in succession.old_digests}
    unchanged = [name for name in names if lineage.list_copies(name, has_equal_execution=True)]
    current = {
        name: name if name in unchanged else f"successor of {name}"
        for name in names
        if lineage.is_represented(name, report.named_clients)
    }
    return is_report_inherited(report.kind, report.named_clients, names, current)


def find_report_doubt(
    succession: Succession, report: Report, rerun_scenarios: Collection[bytes]
) -> Doubt | None:
    """Return the first reason why a current build can have the bug of `report`."""
    return next(_generate_doubts(succession, report, rerun_scenarios, compares_timings=True), None)


def _generate_doubts(
    succession: Succession, report: Report, rerun_scenarios: Collection[bytes], *, compares_timings: bool
) -> Iterator[Doubt]:
    """Yield every reason why a current build can have the bug of `report`, although no run of it shows that.

    The caller must observe the runs: one that shows the report is stored instead of a doubt.
    """
    simulator, lineage = succession.simulator, succession.lineage
    forms = [
        item for item in (report.minimized_scenario, report.scenario) if item and item in rerun_scenarios
    ]
    showing = _list_showing_clients(
        succession, report, (decode_scenario(item, simulator.protocol) for item in forms)
    )
    scenario = decode_scenario(report.scenario, simulator.protocol)
    if scenario.sanitized and report.kind == "client_failure" and report.client:
        successors = set(lineage.list_successors(report.client)) - showing
        if _has_sanitizer(succession.old_simulator.runtimes[report.client]) and not all(
            _has_sanitizer(simulator.runtimes[name]) for name in successors
        ):
            yield Doubt("missing_sanitizer")
    # Without the other suspect, nothing would contradict the one that remains.
    unchanged = list(filter(lineage.list_copies, report.suspects))
    removed = {name for name in report.suspects if unchanged and not lineage.is_represented(name, unchanged)}
    if removed and not removed.issubset(_list_rule_breaking_suspects(succession, report)):
        variants = succession.bind_scenario(scenario, report.suspects) if report.kind in STALL_KINDS else ()
        if (report.needs_shadows and not showing) or any(
            is_stalled(simulator.run(item)) for item in variants
        ):
            yield Doubt("removed_suspect")
    copies = {copy for name in report.named_clients for copy in lineage.list_copies(name)}
    if (
        copies - showing
        and has_reported_files(succession, report)
        and not is_report_inherited(
            report.kind, report.named_clients, succession.old_digests, simulator.digests
        )
    ):
        yield Doubt("unchanged_reported_client", report.named_clients)
        showing |= copies
    if compares_timings:
        old_run = apply_recorded_inputs(succession.old_simulator, *_get_smallest_form(report))
        targets = list_failing_upgrade_targets(
            succession, *old_run, partial(_has_report_kind, report), report.named_clients
        )
        if targets := tuple(name for name in targets if name not in showing):
            yield Doubt("failed_upgrade", targets)
    # The report or the doubt on one successor can be waived, so each of the others needs its own evidence.
    remaining: Succession | None = succession
    while remaining:
        doubt, affected = _check_reported_output(remaining, report, showing, compares_timings)
        if doubt:
            yield doubt
        remaining, showing = _remove_builds(remaining, report, showing | affected), set()


def _list_rule_breaking_suspects(succession: Succession, report: Report) -> tuple[str, ...]:
    """Return the side of a tied deviation that the rule monitor shows to be the faulty one, if any."""
    if report.kind != "deviation" or not report.suspects:
        return ()
    simulator, scenario = apply_recorded_inputs(succession.old_simulator, *_get_smallest_form(report))
    deviation = find_reported_deviation(scenario, run_report_scenario(simulator, scenario, report), report)
    return list_rule_breaking_side(simulator, scenario, deviation) if deviation else ()


def _remove_builds(succession: Succession, report: Report, names: set[str]) -> Succession | None:
    """Return `succession` without the current builds `names`, if a changed successor remains to be tested."""
    simulator, lineage = succession.simulator, succession.lineage
    changed = {
        name
        for old in report.named_clients
        for name in lineage.list_successors(old)
        if name not in lineage.list_copies(old)
    }
    if not names or changed <= names:
        return None
    builds = {name: build for name, build in simulator.builds.items() if name not in names}
    reduced = Simulator(simulator.protocol, {name: simulator.runtimes[name] for name in builds}, builds)
    return Succession(reduced, succession.old_simulator.builds)


def list_report_doubts(builder: UnitResultBuilder, request: RerunRequest) -> Iterator[tuple[Report, Doubt]]:
    """Yield the doubts on the reports of `request`, whatever else blocks: that can be waived."""
    if not request.reports:
        return
    succession = Succession(builder.simulator, request.old_builds)
    for report in request.reports:
        with skip_rejected_scenario(builder):
            # The minimized form of its cause has a rerun too, and far more of that one's variants show it.
            is_minimized = report.minimized_scenario is not None
            doubts = _generate_doubts(succession, report, request.scenarios, compares_timings=is_minimized)
            yield from ((report, doubt) for doubt in doubts)


def _has_sanitizer(runtime: Runtime) -> bool:
    return select_sanitized_runtime(runtime) is not runtime


def _bind_report(report: Report, binding: Binding) -> Report:
    names, separator, symptom = report.key.partition(": ")
    names = " or ".join(sorted(binding.get(name, name) for name in names.split(" or ")))
    suspects = tuple(sorted(binding[name] for name in report.suspects))
    client = report.client and binding[report.client]
    return structs.replace(report, key=names + separator + symptom, client=client, suspects=suspects)


def _list_showing_clients(
    succession: Succession,
    report: Report,
    scenarios: Iterable[Scenario],
    on_run: Callable[[Scenario, RunResult], None] = lambda *_: None,
) -> set[str]:
    """Return the current builds that show `report` in one of the old `scenarios`."""
    clients: set[str] = set()
    # Any stall would pass for one that experiments have tied to a build.
    for scenario in () if report.kind in STALL_KINDS else scenarios:
        for variant, binding in succession.bind_scenario(scenario, report.named_clients).items():
            bound = _bind_report(report, binding)
            if bound.named_clients and clients.issuperset(bound.named_clients):
                continue
            result = run_report_scenario(succession.simulator, variant, bound)
            if is_report_shown(variant, result, bound):
                clients.update(bound.named_clients)
            on_run(variant, result)
    return clients


def _get_smallest_form(report: Report) -> tuple[bytes, bytes]:
    """Return the scenario and the recorded inputs of the minimized form, or else of the original."""
    if report.minimized_scenario:
        return report.minimized_scenario, report.minimized_inputs
    return report.scenario, report.inputs


def _check_reported_output(
    succession: Succession, report: Report, showing: set[str], compares_timings: bool
) -> _OutputResult:
    encoded, inputs = _get_smallest_form(report)
    simulator, scenario = apply_recorded_inputs(succession.old_simulator, encoded, inputs)
    if compares_timings and not showing and _is_upgrade_missed(succession, report, scenario):
        return _create_doubt("missed_upgrade")
    checker = OutputChecker(succession, encoded, inputs, report.named_clients)
    result = run_report_scenario(simulator, scenario, report)
    match find_report_evidence(scenario, result, report):
        case Deviation() as deviation:
            check = checker.check_deviation(deviation)
            if check.outcome == "uncontested" and (side := _list_rule_breaking_suspects(succession, report)):
                check = OutputChecker(succession, encoded, inputs, side).check_deviation(deviation)
        case Violation() as violation:
            check = checker.check_violations([violation])
        case ClientFailure() as failure:
            check = checker.check_failure(failure)
        case Finalization() | Divergence():
            check = UNKNOWN
        case Stall() if report.is_attributed and compares_timings and not showing:
            if _is_stall_unanimous(succession, report, simulator, scenario):
                return _OutputResult()
            return _compare_runs(succession, report, simulator, scenario, result)
        case None if report.kind == "self_contradiction" and any(
            item.client == report.client for item in result.contradictions
        ):
            return _OutputResult()  # It follows a fork, for which only earlier releases stored a report too.
        case None if compares_timings and not showing and _is_from_other_simulator(report):
            return _create_doubt("unreproduced_report")
        case _:
            return _OutputResult()
    if clients := set(check.clients) - showing:
        return _create_doubt("repeated_output" if check.outcome == "repeated" else "disputed_output", clients)
    if check.outcome == "uncontested":
        return _create_doubt("uncontested_output")
    if check.outcome != "unknown" or showing or not compares_timings:
        return _OutputResult()
    outcome = _compare_runs(succession, report, simulator, scenario, result)
    return _OutputResult() if check.output and outcome.doubt == Doubt("rare_timing") else outcome


def _compare_runs(
    succession: Succession, report: Report, old_simulator: Simulator, scenario: Scenario, result: RunResult
) -> _OutputResult:
    """Compare timings. Unless a mask tied the old hits to the bug of `report`, also try its own chain."""
    compare = _compare_stalls if report.kind in STALL_KINDS else _compare_timings
    outcome = compare(succession, report, succession.apply_current_clock(old_simulator), scenario, result)
    # The mask of a failure can be that of an assertion, which hides any bug.
    is_ambiguous = report.kind == "client_failure" or (
        report.kind in STALL_KINDS and not report.form.is_exact
    )
    if outcome == _OutputResult() and is_ambiguous:
        is_old_hit = partial(_is_old_hit, old_simulator, report)
        clients = list_affected_successors(succession, report, old_simulator, scenario, is_old_hit)
        return _create_doubt("repeated_output", clients) if clients else outcome
    return outcome


def _is_from_other_simulator(report: Report) -> bool:
    """Test whether the scenario of `report` can now run differently. Otherwise only a check has changed."""
    return report.simulator_version != SIMULATOR_VERSION and report.kind != "nondeterminism"


def _is_upgrade_missed(succession: Succession, report: Report, scenario: Scenario) -> bool:
    """Test whether `scenario` restarts a node into another build only on the old builds."""
    variants = succession.bind_scenario(scenario, report.named_clients)
    return succession.lineage.has_untested_upgrade(scenario, variants)


def _has_report_kind(report: Report, simulator: Simulator, variant: Scenario, binding: Binding) -> bool:
    """Test whether `variant` shows `report`, or another of its kind: a rebuild can change the message."""
    bound = _bind_report(report, binding)
    result = run_report_scenario(simulator, variant, bound)
    if report.kind in STALL_KINDS:
        return is_stalled(result)
    kinds = (identity.kind for identity, _ in list_evident_reports(result))
    return bool(result.divergences) or report.kind in kinds or is_report_shown(variant, result, bound)


def _is_old_hit(old_simulator: Simulator, report: Report, variant: Scenario) -> bool:
    """Test whether `variant` shows the bug of `report`. The fix of another bug says nothing about it."""
    occurrence, form = Occurrence(old_simulator, report, variant), report.form
    result = occurrence.result
    if report.kind in STALL_KINDS:
        if not is_stalled(result):
            return False
        if not form.is_exact:
            # The reason for the stall of one bug depends on the timing, so only its suspects are compared.
            suspects = attribute_stall(old_simulator, variant, result).suspects
            return not (suspects and report.named_clients) or not set(suspects).isdisjoint(
                report.named_clients
            )
    elif not is_report_shown(variant, result, report):
        return False
    if report.kind == "client_failure" and not (
        list_failing_nodes(report, result, form.failure_frames) and occurrence.reaches_code(form)
    ):
        return False
    return not form.is_exact or occurrence.is_removed_by([form])


def _compare_timings(
    succession: Succession, report: Report, old_simulator: Simulator, scenario: Scenario, result: RunResult
) -> _OutputResult:
    evidence = find_report_evidence(scenario, result, report)
    bindings = succession.lineage.list_bindings(report.named_clients)
    missed = MissedInputs(scenario, result, bindings, evidence if isinstance(evidence, Violation) else None)
    moved = _list_moved_triggers(succession, report, old_simulator, scenario, result)
    variants = TimingVariants(scenario, partial(_is_old_hit, old_simulator, report), 0)
    reworded = (
        RewordedFailure(succession, old_simulator, evidence) if isinstance(evidence, ClientFailure) else None
    )
    if reworded and (clients := reworded.list_logging_clients([scenario])):
        return _create_doubt("reworded_failure", clients)
    for variant in variants:
        scenarios = [replace_triggers(variant, triggers) for triggers in moved]
        if showing := _list_showing_clients(succession, report, scenarios, missed.add_run):
            return _OutputResult(affected=frozenset(showing))
        if reworded and (clients := reworded.list_logging_clients(scenarios)):
            return _create_doubt("reworded_failure", clients)
    return _conclude_comparison(variants, missed)


def _list_moved_triggers(
    succession: Succession, report: Report, old_simulator: Simulator, scenario: Scenario, result: RunResult
) -> list[MovedTriggers]:
    """Return the triggers with which each variant runs on the current builds. The first moves none."""
    moved: list[MovedTriggers] = [{}]
    if any(rule.at.path for rule in scenario.rules):
        search = TriggerSearch(old_simulator, scenario, result)
        for variant in succession.bind_scenario(scenario, report.named_clients):
            for triggers in search.list_moved_triggers(succession.simulator, variant):
                if triggers not in moved:
                    moved.append(triggers)
    return moved


def _conclude_comparison(variants: TimingVariants, missed: MissedInputs) -> _OutputResult:
    """Return the doubt that remains once the current builds have passed all `variants`."""
    if missed.rejecting_clients:
        return _create_doubt("rejected_transactions", missed.rejecting_clients)
    if missed.rules:
        return _create_doubt("missed_events")
    if missed.votes:
        return _create_doubt("missed_votes", (client for client, _ in missed.votes))
    return _OutputResult() if variants.is_conclusive else _create_doubt("rare_timing")


def _is_stall_excused(
    succession: Succession, old_simulator: Simulator, report: Report, variant: Scenario, stall: Stall
) -> bool:
    """Test whether correct builds have the current `stall` too. A partial fix is too rare to attribute."""
    if is_waiting_for_timeouts(succession.simulator, stall.scenario, stall.result):
        return True
    references = list_stall_references(old_simulator, variant, report)
    return bool(references) and not any(old_simulator.run(item).ending == "finished" for item in references)


def _is_stall_unanimous(
    succession: Succession, report: Report, old_simulator: Simulator, scenario: Scenario
) -> bool:
    """Test whether each current build stalls alone, as most old clients of a tie do.

    The faulty suspect was then one that finished. The rerun decides whether the shared stall blocks.
    """
    # Without comparable outputs, correct builds can differ in whether they finish.
    if report.client or not report.suspects or not old_simulator.protocol.has_comparable_outputs:
        return False
    lineage, stalling = succession.lineage, _list_stalling_alone(old_simulator, scenario)
    finishing = set(old_simulator.client_names) - stalling
    if not 0 < count_clients(old_simulator, finishing) < count_clients(old_simulator, stalling) or not all(
        lineage.is_represented(name, stalling) and not lineage.list_copies(name) for name in finishing
    ):
        return False
    variant = next(iter(succession.bind_scenario(scenario, report.suspects)))
    return _list_stalling_alone(succession.simulator, variant) == set(succession.simulator.client_names)


def _list_stalling_alone(simulator: Simulator, scenario: Scenario) -> set[str]:
    names = simulator.client_names
    return {name for name in names if is_stalled(simulator.run(create_uniform_scenario(scenario, name)))}


def _compare_stalls(
    succession: Succession, report: Report, old_simulator: Simulator, scenario: Scenario, result: RunResult
) -> _OutputResult:
    """Correct builds can stall too, so a variant counts only if it stalls on the old builds alone."""
    simulator = succession.simulator

    missed = MissedInputs(scenario, result, succession.lineage.list_bindings(report.named_clients))
    moved = _list_moved_triggers(succession, report, old_simulator, scenario, result)

    def list_stalls(variant: Scenario, alternatives: Iterable[MovedTriggers]) -> list[Stall]:
        runs = [
            (bound, simulator.run(bound))
            for triggers in alternatives
            for bound in succession.bind_scenario(replace_triggers(variant, triggers), report.named_clients)
        ]
        for run in runs:
            missed.add_run(*run)
        return [attribute_stall(simulator, *run) for run in runs if is_stalled(run[1])]

    stalls = list_stalls(scenario, [{}])
    if blocking := [stall for stall in stalls if stall.reason != "protocol"]:
        # The rerun has the same bindings, and reports these.
        return _OutputResult(affected=frozenset(name for stall in blocking for name in stall.suspects))
    if stalls and attribute_stall(old_simulator, scenario, result).reason == "protocol":
        return _OutputResult()  # Only an earlier release of forkhunt blamed the old builds.
    variants = TimingVariants(
        scenario, lambda variant: not stalls and _is_old_hit(old_simulator, report, variant), 0
    )
    for variant in variants:
        for stall in (stalls := list_stalls(variant, moved)):
            if stall.reason != "protocol" or not _is_stall_excused(
                succession, old_simulator, report, variant, stall
            ):
                successors = [
                    new for old in report.named_clients for new in succession.lineage.list_successors(old)
                ]
                return _create_doubt(
                    "stalled_variant", stall.suspects or successors or simulator.client_names
                )
    return _conclude_comparison(variants, missed)
