"""The engine: runs each kind of work unit on one set of builds."""

import math
from collections.abc import Mapping, Sequence
from random import Random
from typing import Final

from msgspec import structs

from forkhunt.fuzzer.generator import Generator
from forkhunt.fuzzer.mutators import Mutator
from forkhunt.fuzzer.search import Search
from forkhunt.model.build import Build
from forkhunt.model.finding import Cause, Report, Reproduction
from forkhunt.model.scenario import Crash, Scenario
from forkhunt.model.scenario_codec import decode_scenario, encode_scenario
from forkhunt.model.work import (
    Analysis,
    AuditSample,
    Confirmation,
    ExploreRequest,
    ExploreResult,
    RecheckRequest,
    RecheckResult,
    SearchOptions,
)
from forkhunt.protocols import load_protocol
from forkhunt.simulator.simulator import Simulator, create_simulator
from forkhunt.triage import reproduction as replays
from forkhunt.triage.analysis import analyze_hit
from forkhunt.triage.goals import Hit
from forkhunt.triage.steering import Steering
from forkhunt.triage.tally import Tally

# What a run costs beyond its events. It also bounds a unit whose builds do nothing.
_RUN_COST_EVENTS: Final = 1000
# A node that fails can consume a whole step's fuel first.
_FAILURE_COST_EVENTS: Final = 20_000
# (is_fork, share of the full units that send such a doubtful duplicate to analysis). A fork's analysis
# costs about a fifth of a unit, and that of a difference in execution a twentieth.
_PROMOTION_SHARES: Final = ((True, 0.6), (False, 1.0), (False, 0.5))


class LocalEngine:
    """The `Engine` of model/work.py, on a simulator in this process."""

    def __init__(self, simulator: Simulator) -> None:
        self.simulator = simulator

    def _compute_cost(self, tally: Tally) -> int:
        counts = tally.counts
        overhead = (
            _RUN_COST_EVENTS * counts["scenario_count"]
            + _FAILURE_COST_EVENTS * counts["client_failure_count"]
        )
        return self.simulator.executed_event_count + overhead

    def explore(self, request: ExploreRequest) -> ExploreResult:
        """Generate and run scenarios."""
        search = Search(self.simulator, request.seed, request.options, request.corpus, request.known)
        steering = Steering(search.random, self.simulator.protocol, request.known)
        tally = Tally(self.simulator, request.known)
        divisor = max(runtime.budget_divisor for runtime in self.simulator.runtimes.values())
        event_budget = math.ceil(request.event_budget / divisor)
        cost_limit = self._compute_cost(tally) + event_budget
        samples: list[AuditSample] = []
        retry: Scenario | None = None
        while (
            self._compute_cost(tally) < cost_limit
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
        spent_share = 1 - (cost_limit - self._compute_cost(tally)) / max(1, event_budget)
        for is_fork, share in _PROMOTION_SHARES:
            if search.random.random() < share * spent_share:
                tally.promote_doubtful_hit(search.random, is_fork=is_fork)
        return structs.replace(
            tally.create_result(), corpus=tuple(search.new_entries), audit_samples=tuple(samples)
        )

    def run_scenarios(self, scenarios: Sequence[bytes], known: Sequence[Cause]) -> ExploreResult:
        """Run scenarios that a user submitted."""
        tally = Tally(self.simulator, known)
        for encoded in scenarios:
            scenario = decode_scenario(encoded, self.simulator.protocol)
            tally.add_run(scenario, self.simulator.run(scenario), is_unique=False)
        return tally.create_result()

    def analyze(self, candidate: Reproduction, known: Sequence[Cause]) -> Analysis:
        """Attribute `candidate` to a known cause, or minimize it and derive its signature."""
        simulator = self.simulator
        scenario = decode_scenario(candidate.scenario, simulator.protocol)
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

    def _bind_clients(self, scenario: Scenario) -> Scenario:
        """Replace the clients that this campaign does not have with current builds."""
        names = self.simulator.client_names
        clients = tuple(
            name if name in names else names[node % len(names)] for node, name in enumerate(scenario.clients)
        )
        rules = tuple(
            structs.replace(rule, client=None)
            if isinstance(rule, Crash) and rule.client not in names
            else rule
            for rule in scenario.rules
        )
        return structs.replace(scenario, clients=clients, rules=rules)

    def recheck(self, request: RecheckRequest, old_builds: Mapping[str, Build]) -> RecheckResult:
        """Run a finding's scenarios, then their mutants: a rebuild can shift timing and hide a bug."""
        simulator, random = self.simulator, Random(request.seed)
        parents = [
            self._bind_clients(decode_scenario(form.scenario, simulator.protocol)) for form in request.forms
        ]
        # Mutants of the smallest forms are the cheapest, and have the least to break.
        weights = [1 / (len(parent.clients) ** 2 * parent.heights) for parent in parents]
        mutator = Mutator(Generator(random, simulator.protocol, simulator.client_names, SearchOptions()))
        tally = Tally(simulator, [request.cause])
        cost_limit = self._compute_cost(tally) + request.event_budget
        pending = list(parents)
        while not tally.duplicate_hits and (
            pending or (self._compute_cost(tally) < cost_limit and not tally.candidates)
        ):
            scenario = pending.pop() if pending else mutator.mutate(random.choices(parents, weights)[0])
            tally.add_run(scenario, simulator.run(scenario), is_unique=False)
        result = tally.create_result()
        reproduction = result.duplicates[0].sample if result.duplicates else None
        return RecheckResult(result.statistics, reproduction, result.candidates, result.reports)


def create_engine(protocol_name: str, builds: Mapping[str, Build]) -> LocalEngine:
    """Load `builds`, by client name. A corrupt one raises InputError."""
    return LocalEngine(create_simulator(load_protocol(protocol_name), builds))
