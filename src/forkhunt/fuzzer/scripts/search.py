"""The search of both script stages: keeps the symptoms of new scripts as reproducers, and lifts those."""

import math
from collections.abc import Iterable, Sequence
from functools import cached_property
from random import Random
from typing import Final

from msgspec import structs

from forkhunt.fuzzer.corpus import Corpus
from forkhunt.fuzzer.run_counter import RunCounter
from forkhunt.fuzzer.scripts.counter_solver import CounterSolver
from forkhunt.fuzzer.scripts.execution import (
    Execution,
    ObservedSymptom,
    Placement,
    ScriptExecutor,
    place_builds,
)
from forkhunt.fuzzer.scripts.exploration import BATCH_WORK, Explorer
from forkhunt.fuzzer.scripts.lifting import FORK_SCORE, Lifter, is_fork_of, score_execution
from forkhunt.fuzzer.scripts.reproducers import (
    MAX_GROUP_SIZE,
    ReproducerState,
    ReproducerStore,
    SymptomGroup,
    classify_reproducer,
)
from forkhunt.fuzzer.scripts.sampling import ItemSampler
from forkhunt.fuzzer.scripts.symptoms import ScriptSymptom
from forkhunt.model.scenario import Scenario
from forkhunt.model.scripts import Script
from forkhunt.observers.deviations import run_with_shadows
from forkhunt.simulator.simulator import Simulator

_PRIORITIES: Final = {
    "execution": 2.0,
    "violation": 1.0,
    "vote": 0.7,
    "state": 0.3,
    "minor": 0.05,
    "failure": 0.0,
}
# A fork counts as this many attempts on its group, which can still hold another bug.
_FORK_ATTEMPT_COUNT: Final = 8
# The highest share of the lift stage's iterations that are attempts on reproducers, and the total priority at
# which the share is half of that. An attempt takes as long as ten batches of new scripts.
_MAX_REPRODUCER_SHARE, _HALF_PRIORITY = 0.05, 0.04
# A new symptom adds this multiple of the lift stage's weight, and a quarter of that after so many attempts.
_MAX_LIFT_BOOST, _BOOST_ATTEMPT_COUNT = 7, 64


def _weigh_reproducer(state: ReproducerState) -> float:
    """Return the score for each unit of work, or 0 if the reproducer is closed or its fork did not replay."""
    score = state.reproducer.score
    is_open = state.outcome == "open" and (score < FORK_SCORE or not state.attempt_count)
    return is_open * min(score, _FORK_ATTEMPT_COUNT) / max(1, state.reproducer.work / BATCH_WORK)


def _get_required_score(states: Sequence[ReproducerState]) -> float:
    """Return the score that a new reproducer must exceed: 0 if `states` are few and all had an attempt."""
    if len(states) < MAX_GROUP_SIZE and all(state.attempt_count for state in states):
        return 0.0
    return max(FORK_SCORE if state.outcome == "forked" else state.reproducer.score for state in states)


def _select_observations(execution: Execution) -> list[ObservedSymptom]:
    """Return each build's failure, and the earliest of its other observations with the highest priority."""
    ranked = sorted(execution.observations, key=lambda item: -_PRIORITIES[item.symptom.kind])
    return list(
        {(item.symptom.client, item.symptom.kind == "failure"): item for item in reversed(ranked)}.values()
    )


def _follows_other_difference(execution: Execution, symptom: ScriptSymptom) -> bool:
    """Test whether another build differed at a lower height, so that `symptom` can name a correct one."""
    differences = [item for item in execution.observations if item.symptom.kind == "execution"]
    return all(item.height > differences[0].height for item in differences if item.symptom == symptom)


class ScriptSearch:
    """Scripts run on `repaired`, whose builds have known causes switched off.

    Hits and reports come only from their exported scenarios, on the unchanged builds of `counter`.
    """

    def __init__(
        self,
        random: Random,
        counter: RunCounter,
        repaired: Simulator,
        corpus: Corpus,
        limit_scales: Sequence[int] = (),
    ) -> None:
        self._random, self._counter, self._executor = random, counter, ScriptExecutor(repaired)
        grammar = self._executor.scripting.script_grammar
        self._corpus, self._scope = corpus, (sorted(repaired.digests.items()), grammar)
        self.store = ReproducerStore(corpus, self._scope)
        self._sampler = ItemSampler(random, grammar)
        self._explorer = Explorer(self._executor, self._sampler, limit_scales)
        # The groups whose reproducers this unit has tested against the known causes.
        self._tested_groups: set[SymptomGroup] = set()

    def explore_node(self) -> None:
        """Run one iteration of the single-node stage."""
        self.add_executions(self._explorer.explore_node())

    @cached_property
    def counter_solver(self) -> CounterSolver:
        """It needs probed builds, which take seconds to prepare."""
        return CounterSolver(self._executor, self._sampler, self._corpus, self._scope)

    def explore_counters(self, max_loop_work: float = math.inf) -> None:
        """Run one iteration of the counter solver."""
        self.add_executions(self.counter_solver.explore_counters(max_loop_work))

    def compute_lift_factor(self) -> float:
        """Return by how much the lift stage exceeds its weight, while a wrong vote has led to no fork."""
        attempt_counts = [
            sum(state.attempt_count for state in states)
            for group in self.store.groups
            if group.symptom.kind in ("violation", "vote")
            and (states := self.store.list_reproducers(group))
            and all(state.outcome == "open" for state in states)
        ]
        return 1 + _MAX_LIFT_BOOST / (1 + min(attempt_counts, default=math.inf) / _BOOST_ATTEMPT_COUNT) ** 2

    def seek_fork(self) -> None:
        """Make one attempt to lift a reproducer, or run a batch of new scripts within the fault budget."""
        priorities = [self._compute_priority(group) for group in self.store.groups]
        total = sum(priorities)
        if self._random.random() >= _MAX_REPRODUCER_SHARE * total / (total + _HALF_PRIORITY):
            self.add_executions(self._explorer.explore_cluster())
            return
        group = self._random.choices([*self.store.groups], [priority**2 for priority in priorities])[0]
        states = self.store.list_reproducers(group)
        weights = [_weigh_reproducer(state) / (1 + state.attempt_count) for state in states]
        self.lift_reproducer(self._random.choices(states, weights)[0])

    def add_executions(self, executions: Iterable[Execution]) -> None:
        """Pass reportable `executions` to the counter, and follow up one symptom of each build."""
        for execution in executions:
            if self._has_evidence(execution):
                self._counter.add_script(execution.export_scenario(), execution.result)
            for observation in _select_observations(execution):
                self._add_observation(execution, observation)
            if execution.result.failures and not execution.script.is_within_budget:
                self._repeat_within_budget(execution)
        self._counter.counts["script_count"] = self._executor.execution_count

    def lift_reproducer(self, state: ReproducerState) -> None:
        """Make one attempt to turn a reproducer into a hit."""
        reproducers = self.store.list_reproducers(state.group)
        # After several failed attempts, accept a fork that breaks several rules, or else report a violation.
        is_stuck = (
            sum(reproducer.attempt_count for reproducer in reproducers if reproducer.outcome == "open")
            >= _FORK_ATTEMPT_COUNT // 2
        )
        lifter = Lifter(
            self._executor,
            self._sampler,
            state.group.symptom,
            state.reproducer,
            allows_several_rules=is_stuck,
        )
        if not (first_score := lifter.best.score):
            self.store.add_attempt(state, "explained")
            return
        if not state.attempt_count and first_score < FORK_SCORE:
            lifter.prune_best()
        if state.group.symptom.kind == "execution":
            if _follows_other_difference(lifter.best.execution, state.group.symptom):
                self.store.add_attempt(state, "explained")
                return
            has_forked = self._report_execution(lifter.best.execution)
        else:
            lifter.search_fork()
            if int(first_score) < int(lifter.best.score) < FORK_SCORE:
                lifter.prune_best()
            # Pruning can also remove the operation that prevented a fork.
            has_forked = lifter.best.score == FORK_SCORE and self._report_fork(lifter)
            best = lifter.best.execution
            if is_stuck and not has_forked and best.script.is_within_budget and best.result.violations:
                self._report_scenario(best.export_scenario())
        is_better = not state.attempt_count or lifter.best.score > first_score
        better_reproducer = lifter.best.create_reproducer() if is_better else None
        self.store.add_attempt(state, "forked" if has_forked else "open", better_reproducer)
        self.add_executions(lifter.other_forks)

    def _repeat_within_budget(self, execution: Execution) -> None:
        """A correct client may stop beyond the fault budget, but this failure may not need that."""
        is_observed = any(item.symptom.kind == "failure" for item in execution.observations)
        if is_observed and self._counter.simulator.protocol.has_comparable_outputs:
            return
        script = self._executor.scripting.lower_stake(execution.script)
        repeated = self._executor.run_script(script, execution.placement, 8 * execution.work)
        if repeated.result.failures:
            self._counter.add_script(repeated.export_scenario(), repeated.result)

    def _has_evidence(self, execution: Execution) -> bool:
        """Beyond the fault budget, a correct build can stop or differ, unless outputs are prescribed.

        The safety rules judge a node by its own inputs, so they hold at any Byzantine share.
        """
        is_prescribed = (
            execution.script.is_within_budget or self._counter.simulator.protocol.has_comparable_outputs
        )
        return any(
            item.symptom.kind in ("execution", "violation")
            or (is_prescribed and item.symptom.kind != "state")
            for item in execution.observations
        )

    def _compute_priority(self, group: SymptomGroup) -> float:
        states = self.store.list_reproducers(group)
        fork_count = sum(state.outcome == "forked" for state in states)
        attempt_count = sum(state.attempt_count for state in states) + _FORK_ATTEMPT_COUNT * fork_count
        weight = max(map(_weigh_reproducer, states), default=0.0)
        return _PRIORITIES[group.symptom.kind] * weight / (1 + attempt_count)

    def _list_similar_reproducers(self, group: SymptomGroup, script: Script) -> list[ReproducerState]:
        """Return the reproducers like `script`, after closing the latest ones that a known cause explains."""
        if group not in self._tested_groups:
            self._tested_groups.add(group)
            for state in reversed(self.store.list_reproducers(group)):
                if Lifter(self._executor, self._sampler, group.symptom, state.reproducer).best.score:
                    break
                self.store.add_attempt(state, "explained")
        return self.store.list_similar_reproducers(group, script)

    def _add_observation(self, original: Execution, observation: ObservedSymptom) -> None:
        """Repeat the script up to `observation`, with the faulty build on the node, for a new reproducer."""
        symptom, placement = observation.symptom, observation.placement
        if placement == original.placement and is_fork_of(original, symptom.client):
            self._add_reproducer(original, observation)
            return
        script = structs.replace(
            original.script, operations=original.script.operations[: observation.operation_count]
        )
        required_score = _get_required_score(
            self._list_similar_reproducers(classify_reproducer(symptom, script), script)
        )
        if required_score == FORK_SCORE or (
            required_score and (not script.is_within_budget or symptom.kind == "minor")
        ):
            return
        execution = self._executor.run_script(
            script, placement, 8 * original.work, completes_fork=script.is_within_budget
        )
        for repeated in _select_observations(execution):
            if repeated.symptom.client == symptom.client:
                self._add_reproducer(execution, repeated)
        if symptom.kind == "execution" and not execution.find_observation(symptom):
            self._report_scenario(original.export_scenario())

    def _add_reproducer(self, execution: Execution, observation: ObservedSymptom) -> None:
        """Keep and report `execution` if its group needs it. Different values are lifted at once."""
        symptom = observation.symptom
        group, trial = classify_reproducer(symptom, execution.script), score_execution(execution, symptom)
        states = self._list_similar_reproducers(group, execution.script)
        if trial.score <= _get_required_score(states):
            return
        has_hit = any(state.outcome == "forked" for state in states)
        state = self.store.add_reproducer(group, trial.create_reproducer())
        if trial.score < FORK_SCORE and symptom.kind != "execution":
            if symptom.kind != "state":
                self._report_scenario(execution.export_scenario())
        elif not states or (trial.score == FORK_SCORE and not has_hit):
            self.lift_reproducer(state)
            if state.outcome != "forked":
                # The verdict must reflect the different values even if lifting did not reproduce them.
                self._report_scenario(execution.export_scenario())

    def _report_fork(self, lifter: Lifter) -> bool:
        original = lifter.best.execution
        is_reduced = lifter.reduce_stake()
        lifter.prune_best()
        # A lower stake can need operations that pruning removes, or be prevented by them.
        if not is_reduced:
            lifter.reduce_stake()
        # A bug that is switched off in the scripts can prevent either fork on the unchanged builds.
        return any(
            self._report_scenario(item.export_scenario()) for item in (lifter.best.execution, original)
        )

    def _report_execution(self, execution: Execution) -> bool:
        """Let a second honest node execute the same blocks, which diverges at any Byzantine share."""
        script, placement = execution.script, execution.placement
        # Triage can simplify submitted transactions, but not those in injected blocks.
        workload = execution.session.interpreter.create_workload_scenario()
        # Either build's mempool can reject the transactions, so each build proposes in turn.
        for proposer, observer in (
            (placement.target, placement.observer),
            (placement.observer, placement.target),
        ):
            builds = Placement(target=proposer, observer=observer, helper=proposer)
            if self._report_scenario(place_builds(workload, self._executor.get_roles(script), builds)):
                return True
        observed = self._executor.run_script(script, placement, 4 * execution.work, completes_fork=True)
        return self._report_scenario(observed.export_scenario())

    def _report_scenario(self, scenario: Scenario) -> bool:
        """Run `scenario` on the unchanged builds, and hand it to the counter. Return whether it diverges."""
        simulator = self._counter.simulator
        result = simulator.run(scenario)
        if not result.divergences:
            honest = set(range(len(scenario.clients))).difference(scenario.byzantine)
            result = result.add_deviations(run_with_shadows(simulator, scenario, honest))
        # A script can leave nodes in states from which the protocol does not recover, which is no stall.
        self._counter.add_run(scenario, result._replace(ending="finished"), is_unique=False, is_small=True)
        return bool(result.divergences)
