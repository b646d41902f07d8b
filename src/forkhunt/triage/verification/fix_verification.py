"""The one definition of `fixed`, for the gate and for `replay --builds`.

A finding is fixed if neither its scenarios nor a search around them diverge, no build crashes or halts
instead, and no build that can descend from the faulty one still makes the faulty output.
"""

from collections.abc import Container, Mapping, Sequence
from functools import partial
from itertools import chain, islice, starmap
from typing import Literal, NamedTuple, cast

from msgspec import structs

from forkhunt.model.behavior import Behavior
from forkhunt.model.build import Build
from forkhunt.model.finding import Cause, Report, Reproduction
from forkhunt.model.scenario import Scenario
from forkhunt.model.scenario_codec import decode_scenario
from forkhunt.model.upgrades import list_upgrades
from forkhunt.model.work import RerunRequest
from forkhunt.observers.node_outputs import Output
from forkhunt.observers.symptoms import is_fork, list_symptoms
from forkhunt.simulator.oracle import Divergence
from forkhunt.simulator.result import ClientFailure, Hit, RunResult
from forkhunt.simulator.simulator import Observer, Simulator
from forkhunt.triage import tuning
from forkhunt.triage.attribution.behaviors import list_needed_violations
from forkhunt.triage.detection.failure_checks import is_failure_blocking
from forkhunt.triage.detection.reports import ObservedReport
from forkhunt.triage.detection.stall_attribution import attribute_stall
from forkhunt.triage.detection.stalls import is_stalled
from forkhunt.triage.replay.inputs.replay import apply_recorded_inputs
from forkhunt.triage.replay.reproduction import find_divergence
from forkhunt.triage.unit_result import UnitResultBuilder, extend_to_restart
from forkhunt.triage.verification.binding import Binding, bind_scenario
from forkhunt.triage.verification.faulty_outputs import UNKNOWN, OutputCheck, OutputChecker
from forkhunt.triage.verification.old_hits import OldHitFilter
from forkhunt.triage.verification.report_fixes import ReportDoubt, find_report_doubt, has_reported_files
from forkhunt.triage.verification.rerun import (
    generate_neighbors,
    rerun_scenarios,
    retarget_rules,
    skip_rejected_scenario,
)
from forkhunt.triage.verification.succession import Succession
from forkhunt.triage.verification.successor_restarts import list_diverging_successors
from forkhunt.triage.verification.timing_variants import MissedInputs, TimingVariants
from forkhunt.triage.verification.upgrade_checks import list_failing_upgrade_targets
from forkhunt.triage.verification.variant_runs import VariantRuns, copy_triggers

# `explain/replay.py` has the meaning of each.
FixReasonKind = Literal[
    "same_cause", "other_cause", "divergence", "stall", "unfinished", "missed_nodes", "missed_rules",
    "missed_upgrade", "unreproduced", "unchanged_suspect", "rejected", "uncovered_hits", ReportDoubt,
]  # fmt: skip


class FixReason(NamedTuple):
    """Why a finding or report is not shown to be fixed. Each `kind` sets the fields that it needs."""

    kind: FixReasonKind
    clients: tuple[str, ...] = ()
    height: int = 0
    ending: str = ""


class FixCheck(NamedTuple):
    """The finding is fixed if `reasons` is empty.

    `cause` is the finding's, in current client names, if it reproduces. `evidence` is the faulty output, if
    the old run's inputs show that it is gone. `diverging_seed` is the seed of the first run that diverged.
    `missed_rules` and `missed_nodes` refer to the first reproduction.
    """

    builder: UnitResultBuilder
    reasons: Sequence[FixReason | ClientFailure | ObservedReport]
    cause: Cause | None = None
    diverging_seed: int | None = None
    evidence: Output | None = None
    missed_rules: Sequence[int] = ()
    missed_nodes: Sequence[int] = ()


class _BoundCase(NamedTuple):
    """One reproduction under one binding, and what its run on the old builds reached."""

    reproduction: Reproduction
    cause: Cause | None
    scenario: Scenario
    binding: Binding
    height: int
    nodes: frozenset[int]
    fired_rules: frozenset[int]
    is_smallest: bool

    def list_missed_nodes(self, result: RunResult) -> list[int]:
        heights = {**result.faulty_finalized_heights, **result.finalized_heights}
        return sorted(node for node in self.nodes if heights.get(node, 0) < self.height)


def _list_halts(
    simulator: Simulator, scenario: Scenario, result: RunResult
) -> list[FixReason | ClientFailure]:
    """Return the first client failure in `result`, or a stall that is specific to one build."""
    if is_stalled(result) and (suspects := attribute_stall(simulator, scenario, result).suspects):
        return [FixReason("stall", suspects, ending=result.ending)]
    is_blocking = partial(is_failure_blocking, simulator, scenario, result)
    return list(islice(filter(is_blocking, result.failures), 1))


class _OldRun(NamedTuple):
    """A reproduction on the old builds. `simulator` has its recorded inputs."""

    reproduction: Reproduction
    simulator: Simulator
    scenario: Scenario
    result: RunResult

    @property
    def divergence(self) -> Divergence | None:
        result, reproduction = self.result, self.reproduction
        return find_divergence(result, reproduction) or result.get_divergence(reproduction.height)


class FixVerifier:
    """Compares the builds of `simulator` with the `old_builds` on which a finding was saved."""

    def __init__(self, simulator: Simulator, old_builds: Mapping[str, Build]) -> None:
        self._simulator, self._succession = simulator, Succession(simulator, old_builds)
        self._lineage = self._succession.lineage
        # How the values differ in the finding's forms on the old builds.
        self._old_differences: set[Behavior] = set()
        # Another bug that diverges in one of these can mask the finding, whatever its symptom.
        self._smallest_scenarios: set[Scenario] = set()
        # The forms whose faulty output no shadow has reached.
        self._undecided_hits: list[tuple[OutputChecker, Hit]] = []
        self._unrelated_count = 0
        self._diverging_seed: int | None = None

    def bind_cause(self, cause: Cause | None) -> list[Cause]:
        """Return `cause` under each binding: the known causes of the builder that `verify_fix` needs."""
        if cause is None:
            return []
        bindings = self._lineage.list_bindings(self._list_suspects(cause))
        return list(dict.fromkeys(_bind_cause(cause, binding) for binding in bindings))

    def verify_fix(
        self,
        builder: UnitResultBuilder,
        cause: Cause | None,
        reproductions: Sequence[Reproduction],
        event_budget: int,
        seed: int = 0,
    ) -> FixCheck:
        """Run `reproductions`, the smallest first, and then search around them for `event_budget`."""
        simulator = self._simulator
        old_runs = sorted(map(self._repeat_old_run, reproductions), key=lambda run: run.divergence is None)
        cases = self._list_cases(cause, old_runs)
        runs: list[tuple[_BoundCase, RunResult]] = []
        reasons: list[FixReason | ClientFailure] = []
        parents = [case.scenario for case in cases]
        cost_limit = builder.compute_cost() + event_budget
        for position, (index, scenario) in enumerate(
            chain(enumerate(parents), generate_neighbors(simulator, parents, seed))
        ):
            if position >= len(cases) and (
                self._list_other_causes(builder)
                or reasons
                or builder.compute_cost() >= cost_limit
                # Another bug blocks these builds, and all others would have to rerun each of its hits.
                or self._unrelated_count >= tuning.MAX_UNRELATED_HIT_COUNT
            ):
                break
            result, hit_cause = self._run_variant(builder, scenario, None if index is None else cases[index])
            if hit_cause:
                return FixCheck(builder, [FixReason("same_cause")], hit_cause, scenario.seed)
            if index is not None:
                runs.append((cases[index], result))
            if position < len(cases) and not reasons:
                reasons += _list_halts(simulator, scenario, result)

        if all(case.list_missed_nodes(result) for case, result in runs):
            reasons.append(FixReason("missed_nodes"))
        diverging = {case.reproduction for case, result in runs if result.divergences}
        output_check = self._check_outputs(cause, old_runs, diverging)
        has_fired_rules = any(case.fired_rules <= result.fired_rules for case, result in runs)
        if not (has_fired_rules or output_check.output or simulator.protocol.has_comparable_outputs):
            reasons.append(FixReason("missed_rules"))
        reasons += self._list_output_reasons(cause, old_runs[0], cases, output_check)
        if output_check.outcome == "unknown" and not reasons:
            reasons += self._compare_timings(
                builder, old_runs[0], cases, self._list_suspects(cause), seed, output_check.output
            )
            if output_check.output and reasons in ([FixReason("rare_timing")], [FixReason("uncovered_hits")]):
                reasons.clear()
        if not reasons:
            disputes = filter(None, starmap(OutputChecker.find_restart_dispute, self._undecided_hits))
            reasons += (FixReason("disputed_output", check.clients) for check in islice(disputes, 1))

        builder.add_incidental_hits()
        if builder.hits.duplicates:
            return FixCheck(
                builder,
                [FixReason("same_cause")],
                next(iter(builder.hits.duplicates)).cause,
                self._diverging_seed,
            )
        reasons += self._list_other_causes(builder)
        case, result = runs[0]
        missed = sorted(case.fired_rules - result.fired_rules), case.list_missed_nodes(result)
        return FixCheck(builder, reasons, None, self._diverging_seed, output_check.output, *missed)

    def verify_report_fix(self, builder: UnitResultBuilder, report: Report, event_budget: int) -> FixCheck:
        """Rerun the scenarios of `report` as the gate does. Any divergence or blocking report is a reason."""
        simulator = self._simulator
        encoded = dict.fromkeys(filter(None, (report.minimized_scenario, report.scenario)))
        request = RerunRequest(
            tuple(encoded),
            self._succession.old_digests,
            event_budget=event_budget,
            has_shadows=True,
            old_builds=dict(self._succession.old_simulator.builds),
        )
        rerun_scenarios(builder, request)
        doubt = None
        with skip_rejected_scenario(builder):
            doubt = find_report_doubt(self._succession, report, encoded)
        builder.add_incidental_hits()
        reasons: list[FixReason | ObservedReport] = [
            observed for observed in builder.sink.reports if observed.report.is_blocking
        ]
        if builder.hits.candidates:
            reasons.append(FixReason("divergence", height=builder.hits.candidates[0].height))
        if builder.counts["rejected_scenario_count"]:
            reasons.append(FixReason("rejected"))
        elif not report.is_blocking:
            scenario = decode_scenario(report.scenario, simulator.protocol)
            variants = self._succession.bind_scenario(scenario, report.named_clients)
            if (ending := simulator.run(next(iter(variants))).ending) != "finished":
                reasons.append(FixReason("unfinished", ending=ending))
        elif report.named_clients and has_reported_files(self._succession, report):
            reasons.append(FixReason("unchanged_reported_client", report.named_clients))
        elif not reasons and doubt:
            reasons.append(FixReason(*doubt))
        return FixCheck(builder, reasons)

    def _list_suspects(self, cause: Cause | None) -> list[str]:
        """Return the old builds that can have the bug. The cause can have the names of yet other builds."""
        names = list(self._succession.old_digests)
        return [name for name in names if cause and name in cause.clients] or names

    def _list_other_causes(self, builder: UnitResultBuilder) -> list[FixReason]:
        hits = (
            hit
            for hit in builder.new_hits
            if hit.scenario in self._smallest_scenarios
            or not self._has_only_unrelated_divergences(hit.result)
        )
        return [FixReason("other_cause", height=hit.divergence.height) for hit in islice(hits, 1)]

    def _check_outputs(
        self, cause: Cause | None, old_runs: Sequence[_OldRun], diverging: Container[Reproduction]
    ) -> OutputCheck:
        """Return the check of the smallest form, unless that of another rules out a fix.

        The `diverging` forms have given hits on these builds, and their analyses decide whose bug that is.
        """
        checks: list[OutputCheck] = []
        for run in old_runs:
            check = UNKNOWN
            if divergence := run.divergence:
                symptom = list_symptoms(run.simulator.protocol, divergence)[0]
                suspects = cause.clients if cause else () if symptom.is_fork else symptom.side.clients
                checker = OutputChecker(
                    self._succession,
                    run.reproduction.scenario,
                    run.reproduction.inputs,
                    suspects & self._succession.old_digests.keys(),
                )
                check = checker.check_divergence(hit := Hit(run.scenario, run.result, divergence))
                if check == UNKNOWN and not checks:
                    check = checker.check_restarts(hit)
                if check.outcome == "unknown" and run.reproduction not in diverging:
                    self._undecided_hits.append((checker, hit))
            if check.outcome == "repeated" or (
                check.outcome == "disputed" and run.reproduction not in diverging
            ):
                return check
            checks.append(check)
        return checks[0]

    def _list_output_reasons(
        self, cause: Cause | None, smallest: _OldRun, cases: Sequence[_BoundCase], check: OutputCheck
    ) -> list[FixReason]:
        """Return what rules out a fix in `check`, or else keeps other timings from showing one."""
        if check.outcome == "corrected":
            return []
        if smallest.divergence is None:
            return [FixReason("unreproduced")]
        suspects = tuple(self._list_suspects(cause))
        is_forking = is_fork(smallest.simulator.protocol, smallest.divergence)
        others = self._succession.old_digests.keys() - set(suspects)
        if others:
            is_removed = not any(self._lineage.is_represented(name, suspects) for name in others)
        else:
            # A finding that names every build does not say which one is correct, so each must remain.
            is_removed = bool(cause and cause.clients) and not all(
                self._lineage.is_represented(name, set(suspects) - {name}) for name in suspects
            )
        is_uncontested = check.outcome == "uncontested" or (not is_forking and is_removed)
        unchanged = tuple(filter(self._lineage.list_copies, suspects))
        # Of the builds that one node ran, or the suspects of one violation, only one has to be at fault.
        violations = list_needed_violations(
            smallest.simulator, Hit(smallest.scenario, smallest.result, smallest.divergence)
        )
        alternatives = {name for violation in violations for name in violation.other_suspects}
        is_tie = not (is_forking or others)
        is_each_faulty = (
            cause and cause.clients and not (alternatives or is_tie or list_upgrades(smallest.scenario))
        )
        is_unchanged = all(map(self._lineage.list_copies, alternatives.union(suspects)))
        # A change to another build can hide a fork, but not a difference in execution from that build.
        if (is_forking or is_uncontested) and unchanged and (is_each_faulty or is_unchanged):
            return [FixReason("unchanged_suspect", unchanged)]
        if check.outcome == "repeated":
            return [FixReason("repeated_output", check.clients)]
        if check.outcome == "disputed":
            return [FixReason("disputed_output", check.clients)]
        if is_uncontested:
            return [FixReason("uncontested_output")]
        variants = [case.scenario for case in cases if case.is_smallest]
        if self._lineage.has_untested_upgrade(smallest.scenario, variants):
            return [FixReason("missed_upgrade")]
        targets = list_failing_upgrade_targets(
            self._succession,
            smallest.simulator,
            smallest.scenario,
            lambda simulator, variant, _: bool(simulator.run(variant).divergences),
            suspects,
        )
        return [FixReason("failed_upgrade", targets)] if targets else []

    def _compare_timings(
        self,
        builder: UnitResultBuilder,
        smallest: _OldRun,
        cases: Sequence[_BoundCase],
        suspects: Sequence[str],
        seed: int,
        omitted_output: Output | None,
    ) -> list[FixReason]:
        """Run timing variants of `smallest` until one diverges, or return why their success shows no fix."""
        cases = [case for case in cases if case.is_smallest]
        bindings = [case.binding for case in cases]
        old_simulator = self._succession.apply_current_clock(smallest.simulator)
        original = Hit(smallest.scenario, smallest.result, cast("Divergence", smallest.divergence))
        old_hits = OldHitFilter(smallest.simulator, original, suspects[0])
        uncovered_count = 0

        def is_covered_hit(variant: Scenario) -> bool:
            nonlocal uncovered_count
            if (hit := old_hits.find_old_hit(old_simulator, variant)) is None:
                return False
            is_covered = runs.covers_hit(hit)
            uncovered_count += not is_covered
            return is_covered

        def is_similar_hit(_: Scenario) -> bool:
            return (hit := old_hits.find_unexplained_fork()) is not None and runs.covers_hit(hit)

        variants = TimingVariants(smallest.scenario, is_covered_hit, seed, is_similar_hit)
        missed = MissedInputs(smallest.scenario, smallest.result, bindings)
        for variant in variants:
            runs = VariantRuns(self._simulator.protocol, smallest.result.fired_rules)
            for scenario, case in self._bind_variant(variant, smallest.scenario, cases).items():
                successors = tuple(case.binding[name] for name in suspects)
                result, _ = self._run_variant(
                    builder, scenario, case, [partial(runs.observe_run, successors)]
                )
                if result.divergences:
                    # A build that disagrees with itself gets a report instead of a hit.
                    height = result.divergences[0].height
                    return (
                        [] if self._list_other_causes(builder) else [FixReason("divergence", height=height)]
                    )
                missed.add_run(scenario, result)
            if uncovered_count >= tuning.MAX_UNCOVERED_HIT_COUNT and not variants.hit_count:
                break
        if missed.rejecting_clients:
            return [FixReason("rejected_transactions", tuple(sorted(missed.rejecting_clients)))]
        if not variants.is_conclusive:
            return [FixReason("uncovered_hits" if uncovered_count > variants.hit_count else "rare_timing")]
        protocol = self._simulator.protocol
        # `find_restart_dispute` tests a difference in execution between comparable builds.
        has_own_test = protocol.has_comparable_outputs and not is_fork(protocol, original.divergence)
        if omitted_output or has_own_test or old_hits.has_mask:
            return []
        find_old_hit = partial(old_hits.find_old_hit, old_simulator)
        clients = list_diverging_successors(
            self._succession, suspects, smallest.simulator, original, find_old_hit
        )
        return [FixReason("disputed_output", clients)] if clients else []

    def _bind_variant(
        self, variant: Scenario, original: Scenario, cases: Sequence[_BoundCase]
    ) -> dict[Scenario, _BoundCase]:
        """Return the timing `variant` of `original` under the bindings and the triggers of `cases`."""
        bindings, bound = [case.binding for case in cases], {}
        variants = bind_scenario(self._simulator, self._succession.old_digests, variant, bindings)
        for scenario, binding in variants.items():
            for case in (case for case in cases if case.binding == binding):
                bound[copy_triggers(scenario, original, case.scenario)] = case
        return bound

    def _run_variant(
        self,
        builder: UnitResultBuilder,
        scenario: Scenario,
        case: _BoundCase | None,
        observers: Sequence[Observer] = (),
    ) -> tuple[RunResult, Cause | None]:
        """Run and count `scenario`. If only its timing differs from `case`, it gets the recorded bytes."""
        simulator = self._simulator
        if case and case.reproduction.inputs:
            simulator, _ = apply_recorded_inputs(
                simulator, case.reproduction.scenario, case.reproduction.inputs, has_other_builds=True
            )
        result = simulator.run(scenario, observers=observers)
        if longer := extend_to_restart(scenario, result):
            simulator.run(longer)  # The sink takes its divergences and failures.
        if result.divergences and self._diverging_seed is None:
            self._diverging_seed = scenario.seed
        if case and case.cause and (divergence := find_divergence(result, case.reproduction)):
            # The recorded values identify the finding better than any experiment.
            builder.add_duplicate(case.cause, Hit(scenario, result, divergence))
            return result, case.cause
        if case and case.is_smallest:
            self._smallest_scenarios.add(scenario)
        elif self._has_only_unrelated_divergences(result):
            # The sink makes a candidate of this divergence, which is not the finding and does not mask it.
            self._unrelated_count += 1
            return result, None
        with builder.use_simulator(simulator):
            return result, next(filter(None, builder.add_run(scenario, result, is_unique=False)), None)

    def _has_only_unrelated_divergences(self, result: RunResult) -> bool:
        protocol = self._simulator.protocol
        symptoms = [item for divergence in result.divergences for item in list_symptoms(protocol, divergence)]
        differences = {symptom.difference for symptom in symptoms}
        return bool(differences and self._old_differences) and differences.isdisjoint(self._old_differences)

    def _repeat_old_run(self, reproduction: Reproduction) -> _OldRun:
        simulator, scenario = apply_recorded_inputs(
            self._succession.old_simulator,
            reproduction.scenario,
            reproduction.inputs,
            reproduction.simulator_version,
        )
        run = _OldRun(reproduction, simulator, scenario, simulator.run(scenario))
        symptoms = list_symptoms(simulator.protocol, run.divergence) if run.divergence else ()
        self._old_differences.update(symptom.difference for symptom in symptoms)
        return run

    def _list_cases(self, cause: Cause | None, old_runs: Sequence[_OldRun]) -> list[_BoundCase]:
        cases: dict[Scenario, _BoundCase] = {}
        for run in old_runs:
            reproduction, _, scenario, result = run
            nodes = (
                {node for side in run.divergence.sides for node in side.nodes} if run.divergence else set()
            )
            # A run ends at `heights`, although nodes can go on while others lag.
            height = min(reproduction.height, scenario.heights)
            counted_nodes = frozenset(nodes).difference(failure.node for failure in result.failures)
            for variant, binding in self._succession.bind_scenario(
                scenario, self._list_suspects(cause)
            ).items():
                bound = cause and _bind_cause(cause, binding), variant, binding
                reached = height, counted_nodes, result.fired_rules
                cases.setdefault(variant, _BoundCase(reproduction, *bound, *reached, run is old_runs[0]))
        if not self._simulator.protocol.has_comparable_outputs:
            for case in list(cases.values()):
                retargeted = retarget_rules(self._simulator, case.scenario, case.fired_rules)
                cases.setdefault(retargeted, case._replace(scenario=retargeted))
        return list(cases.values())


def _bind_cause(cause: Cause, binding: Binding) -> Cause:
    # Its classes are those of hits on other builds.
    return structs.replace(cause.rename_clients(binding), hit_classes=())
