"""The engine: runs each kind of work unit on one set of builds."""

from collections.abc import Mapping, Sequence
from typing import Final

from msgspec import structs

from forkhunt.engine.repairs import Repairer
from forkhunt.explain.replay import format_fix_reasons
from forkhunt.explain.wording import add_report_message, add_summary, format_nondeterminism
from forkhunt.files.plugins import load_protocol
from forkhunt.fuzzer.assisting_stages import create_assisting_stages
from forkhunt.fuzzer.loop import ClusterStage, measure_progress, run_stages
from forkhunt.fuzzer.script_stages import add_script_stages, create_script_stages
from forkhunt.model import work
from forkhunt.model.build import Build
from forkhunt.model.finding import Cause, Report, Reproduction
from forkhunt.model.scenario import Scenario
from forkhunt.model.scenario_codec import decode_scenario, encode_scenario
from forkhunt.observers.coverage import CoverageCollector, SamplingSimulator
from forkhunt.observers.leaders import observe_leaders
from forkhunt.simulator.result import Hit
from forkhunt.simulator.simulator import SIMULATOR_VERSION, Simulator, create_simulator
from forkhunt.triage import reproduction as replays
from forkhunt.triage.analysis import analyze_hit, diagnose_report, localize_cause
from forkhunt.triage.fix_verification import FixVerifier
from forkhunt.triage.inputs.replay import apply_recorded_inputs
from forkhunt.triage.minimize.reports import minimize_report
from forkhunt.triage.rerun import rerun_scenarios
from forkhunt.triage.unit_result import UnitResultBuilder

_UNPROBED_PROGRESS: Final = 0.75


class LocalEngine:
    """The `Engine` of model/work.py, on a simulator in this process."""

    def __init__(self, simulator: Simulator) -> None:
        self.simulator = simulator
        # A search stage that has its own probed runtimes calls `coverage.add_runtime`.
        self.coverage = CoverageCollector(simulator)
        self.repairer = Repairer(simulator)
        self.stage_cpu_seconds: dict[str, float] = {}

    def explore(self, request: work.ExploreRequest) -> work.ExploreResult:
        """Generate and run scenarios."""
        self.coverage.take_coverage()  # A unit that failed can have left some.

        def get_node_share() -> float:
            # The first units of a campaign must not wait for the probed builds before they can find a bug.
            is_delayed = not request.corpus and measure_progress(request, builder) <= _UNPROBED_PROGRESS
            return 0.0 if is_delayed else request.coverage_share

        simulator = SamplingSimulator(self.simulator, self.coverage, get_node_share)
        builder = UnitResultBuilder(simulator, request.known, request.known_reports)
        stage = ClusterStage(request, builder)
        stages = {stage: 1.0, **create_assisting_stages(request, builder, stage)}
        if scripts := create_script_stages(request, builder, self.repairer.repair_builds):
            add_script_stages(stages, scripts)
        spent_share = run_stages(stages, request, builder)
        self.stage_cpu_seconds = scripts.cpu_seconds if scripts else {}
        builder.promote_ambiguous_sample(stage.search.random, spent_share)
        corpus = (*stage.search.corpus.new_entries, *(scripts.store.new_entries if scripts else ()))
        result = structs.replace(_create_result(builder), corpus=corpus, audit_samples=stage.audit_samples)
        return structs.replace(result, coverage=self.coverage.take_coverage())

    def run_scenarios(self, scenarios: Sequence[bytes], known_causes: Sequence[Cause]) -> work.ExploreResult:
        """Run scenarios that a user submitted."""
        self.coverage.take_coverage()
        simulator = SamplingSimulator(self.simulator, self.coverage, lambda: 1.0)
        builder = UnitResultBuilder(self.simulator, known_causes)
        for encoded in scenarios:
            scenario = decode_scenario(encoded, self.simulator.protocol)
            builder.add_rerun(scenario, simulator.run(scenario), has_shadows=True)
        builder.promote_ambiguous_hits()
        return structs.replace(_create_result(builder), coverage=self.coverage.take_coverage())

    def analyze(self, candidate: Reproduction, known_causes: Sequence[Cause]) -> work.Analysis:
        """Attribute `candidate` to a known cause, or minimize it and derive its signature."""
        simulator, scenario = apply_recorded_inputs(self.simulator, candidate.scenario, candidate.inputs)
        result = simulator.run(scenario, observers=[observe_leaders])
        divergence = replays.find_divergence(result, candidate)
        if divergence is None or not replays.is_reproduced(result, candidate):
            return work.Analysis(report=_report_nondeterminism(simulator, scenario))
        analysis = analyze_hit(simulator, Hit(scenario, result, divergence), known_causes)
        return structs.replace(analysis, cause=analysis.cause and add_summary(analysis.cause))

    def confirm(self, reproduction: Reproduction, replay_count: int) -> work.Confirmation:
        """Replay `reproduction`, from its recorded inputs. The caller provides the fresh process."""
        simulator, scenario = apply_recorded_inputs(
            self.simulator, reproduction.scenario, reproduction.inputs
        )
        results = (simulator.run(scenario) for _ in range(replay_count))
        reproduced_count = sum(replays.is_reproduced(result, reproduction) for result in results)
        report = None
        if reproduced_count < replay_count:
            report = structs.replace(_report_nondeterminism(simulator, scenario), inputs=reproduction.inputs)
        return work.Confirmation(replay_count, reproduced_count, report)

    def audit(self, sample: work.AuditSample) -> Report | None:
        """Repeat a run, and return a nondeterminism report if its trace differs."""
        scenario = decode_scenario(sample.scenario, self.simulator.protocol)
        if self.simulator.run(scenario).trace_digest == sample.trace_digest:
            return None
        report = _report_nondeterminism(self.simulator, scenario, sample.step_digests)
        return replays.attach_report_inputs(self.simulator, report)

    def minimize_report(self, report: Report) -> Report:
        """Return the blocking `report` with a `minimized_scenario`, which is its own if none is smaller."""
        minimized = replays.attach_report_inputs(self.simulator, minimize_report(self.simulator, report))
        return structs.replace(minimized, cause=diagnose_report(self.simulator, minimized))

    def recheck(self, request: work.RecheckRequest, old_builds: Mapping[str, Build]) -> work.RecheckResult:
        """Test whether a finding that was saved on `old_builds` is fixed on these builds."""
        verifier = FixVerifier(self.simulator, old_builds)
        check = verifier.verify_fix(request.cause, request.forms, request.event_budget, request.seed)
        result = _create_result(check.builder)
        reproduction = (
            replays.attach_inputs(self.simulator, result.duplicates[0].sample) if result.duplicates else None
        )
        reasons = () if reproduction else tuple(format_fix_reasons(check))
        cause = check.cause
        if cause and reproduction:
            # Switch indexes and lines change with a rebuild. The signature stays.
            simulator, _ = apply_recorded_inputs(self.simulator, reproduction.scenario, reproduction.inputs)
            cause = localize_cause(simulator, check.builder.duplicate_hits[cause.signature][0], cause)
        return work.RecheckResult(
            result.statistics, reproduction, result.candidates, result.reports, cause, reasons
        )

    def rerun(self, request: work.RerunRequest) -> work.ExploreResult:
        """Run earlier hits, submitted scenarios or reports, with each build in each role it may have."""
        return _create_result(rerun_scenarios(self.simulator, request))


def _create_result(builder: UnitResultBuilder) -> work.ExploreResult:
    return work.ExploreResult(
        builder.create_statistics(),
        candidates=tuple(builder.candidates),
        duplicates=builder.list_duplicates(),
        reports=tuple(map(add_report_message, builder.collector.reports)),
    )


def _report_nondeterminism(
    simulator: Simulator, scenario: Scenario, step_digests: bytes | None = None
) -> Report:
    step = replays.find_nondeterministic_step(simulator, scenario, step_digests)
    client, message = step.client if step else None, format_nondeterminism(scenario.clients, step)
    key = client or "unattributed"
    return Report("nondeterminism", key, client, message, encode_scenario(scenario), SIMULATOR_VERSION)


def create_engine(protocol_name: str, builds: Mapping[str, Build]) -> LocalEngine:
    """Load `builds`, by client name. A corrupt one raises InputError."""
    return LocalEngine(create_simulator(load_protocol(protocol_name), builds))
