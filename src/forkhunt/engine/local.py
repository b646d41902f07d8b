"""The engine: runs each kind of work unit on one set of builds."""

import math
from collections.abc import Mapping, Sequence
from typing import Final

from msgspec import structs

from forkhunt.files.plugins import load_protocol
from forkhunt.fuzzer.search import Search
from forkhunt.fuzzer.steering import Steering
from forkhunt.model.build import Build
from forkhunt.model.finding import Cause, Report, Reproduction
from forkhunt.model.scenario import Scenario
from forkhunt.model.scenario_codec import decode_scenario, encode_scenario
from forkhunt.model.work import (
    Analysis,
    AuditSample,
    Confirmation,
    ExploreRequest,
    ExploreResult,
    RecheckRequest,
    RecheckResult,
    RerunRequest,
)
from forkhunt.simulator.simulator import Simulator, create_simulator
from forkhunt.triage import reproduction as replays
from forkhunt.triage.analysis import analyze_hit
from forkhunt.triage.fix_verification import FixVerifier
from forkhunt.triage.inputs.replay import use_recorded_inputs
from forkhunt.triage.minimize.goals import Hit
from forkhunt.triage.minimize.reports import minimize_report
from forkhunt.triage.rerun import rerun_scenarios
from forkhunt.triage.unit_result import UnitResultBuilder

# (is_fork, share of the full units that send such a doubtful duplicate to analysis). A fork's analysis
# costs about a fifth of a unit, and that of a difference in execution a twentieth.
_PROMOTION_SHARES: Final = ((True, 0.6), (False, 1.0), (False, 0.5))


class LocalEngine:
    """The `Engine` of model/work.py, on a simulator in this process."""

    def __init__(self, simulator: Simulator, builds: Mapping[str, Build] | None = None) -> None:
        """Only rechecks and reruns need the `builds` of `simulator`."""
        self.simulator, self.builds = simulator, builds or {}

    def explore(self, request: ExploreRequest) -> ExploreResult:
        """Generate and run scenarios."""
        search = Search(self.simulator, request.seed, request.options, request.corpus, request.known)
        steering = Steering(search.random, self.simulator.protocol, request.known)
        tally = UnitResultBuilder(self.simulator, request.known, request.known_reports)
        divisor = max(runtime.budget_divisor for runtime in self.simulator.runtimes.values())
        event_budget = math.ceil(request.event_budget / divisor)
        cost_limit = tally.compute_cost() + event_budget
        samples: list[AuditSample] = []
        retry: Scenario | None = None
        while (
            tally.compute_cost() < cost_limit
            and tally.counts["scenario_count"] != request.scenario_limit
            and len(tally.candidates) < request.candidate_limit
        ):
            scenario = retry or steering.choose_scenario(search.choose_scenario)
            result = search.run_scenario(scenario)
            causes = tally.add_run(scenario, result, is_unique=True)
            for cause in causes:
                search.record_divergence(cause)
                if cause is not None:
                    steering.record_hit(cause)
            retry = (
                steering.choose_retry(scenario, causes[0], result.divergences[0].height) if causes else None
            )
            if not samples:
                samples.append(
                    AuditSample(encode_scenario(scenario), result.trace_digest, result.step_digests)
                )
        spent_share = 1 - (cost_limit - tally.compute_cost()) / max(1, event_budget)
        for is_fork, share in _PROMOTION_SHARES:
            if search.random.random() < share * spent_share:
                tally.promote_doubtful_hit(search.random, is_fork=is_fork)
        return structs.replace(
            tally.create_result(), corpus=tuple(search.new_entries), audit_samples=tuple(samples)
        )

    def run_scenarios(self, scenarios: Sequence[bytes], known: Sequence[Cause]) -> ExploreResult:
        """Run scenarios that a user submitted."""
        tally = UnitResultBuilder(self.simulator, known)
        for encoded in scenarios:
            scenario = decode_scenario(encoded, self.simulator.protocol)
            tally.run_scenario(scenario, has_shadows=True)
        tally.promote_doubtful_hits()
        return tally.create_result()

    def analyze(self, candidate: Reproduction, known: Sequence[Cause]) -> Analysis:
        """Attribute `candidate` to a known cause, or minimize it and derive its signature."""
        simulator = self.simulator
        with use_recorded_inputs(simulator, candidate.scenario, candidate.inputs) as scenario:
            result = simulator.run(scenario)
            divergence = replays.find_divergence(result, candidate)
            if divergence is None or not replays.is_reproduced(result, candidate):
                return Analysis(report=replays.report_nondeterminism(simulator, candidate.scenario))
            return analyze_hit(simulator, Hit(scenario, result, divergence), known)

    def confirm(self, reproduction: Reproduction, replay_count: int) -> Confirmation:
        """Replay `reproduction`. The caller provides the fresh process."""
        return replays.confirm_reproduction(self.simulator, reproduction, replay_count)

    def audit(self, sample: AuditSample) -> Report | None:
        """Repeat a run, and return a nondeterminism report if its trace differs."""
        return replays.audit_run(self.simulator, sample)

    def minimize_report(self, report: Report) -> Report:
        """Return the blocking `report` with a `minimized_scenario`, which is its own if none is smaller."""
        return replays.attach_report_inputs(self.simulator, minimize_report(self.simulator, report))

    def recheck(self, request: RecheckRequest, old_builds: Mapping[str, Build]) -> RecheckResult:
        """Test whether a finding that was saved on `old_builds` is fixed on these builds."""
        verifier = FixVerifier(self.simulator, self.builds, old_builds)
        check = verifier.verify_fix(request.cause, request.forms, request.event_budget, request.seed)
        result = check.tally.create_result()
        reproduction = (
            replays.attach_inputs(self.simulator, result.duplicates[0].sample) if result.duplicates else None
        )
        reasons = () if reproduction else tuple(check.reasons)
        found = RecheckResult(result.statistics, reproduction, result.candidates, result.reports)
        return structs.replace(found, cause=check.cause, inconclusive_reasons=reasons)

    def rerun(self, request: RerunRequest) -> ExploreResult:
        """Run earlier hits, submitted scenarios or reports, with each build in each role it may have."""
        digests = {name: build.digest for name, build in self.builds.items()}
        return rerun_scenarios(self.simulator, digests, request).create_result()


def create_engine(protocol_name: str, builds: Mapping[str, Build]) -> LocalEngine:
    """Load `builds`, by client name. A corrupt one raises InputError."""
    return LocalEngine(create_simulator(load_protocol(protocol_name), builds), builds)
