"""The search of both script stages: generates scripts, keeps their symptoms as leads, and lifts those."""

from collections.abc import Iterable, Iterator
from random import Random
from typing import Final

from msgspec import structs

from forkhunt.fuzzer.corpus import Corpus
from forkhunt.fuzzer.run_counter import RunCounter
from forkhunt.fuzzer.scripts.execution import Execution, Executor, Observation, Placement, place_builds
from forkhunt.fuzzer.scripts.leads import Lead, LeadGroup, LeadState, LeadStore
from forkhunt.fuzzer.scripts.lifting import FORK_SCORE, Lifter
from forkhunt.fuzzer.scripts.sampling import ItemSampler, mutate_items
from forkhunt.model.scenario import Scenario
from forkhunt.model.scripts import LOOP, Item, Script
from forkhunt.observers.deviations import run_with_shadows
from forkhunt.runtimes.work_clock import WorkBudget
from forkhunt.simulator.releases import group_releases
from forkhunt.simulator.simulator import Simulator

# The work of one iteration, with its share of the single-node stage: a batch of short scripts, and then
# states that are up to about 60, 400 and 2,000 heights deep.
_BATCH_WORK: Final = 30_000
_DEPTH_SHARES: Final = {_BATCH_WORK: 0.5, 60_000: 0.2, 300_000: 0.17, 1_500_000: 0.13}
_PRIORITIES: Final = {"failure": 0.0, "minor": 0.05, "state": 0.3, "vote": 1.0, "execution": 2.0}
# A fork counts as this many attempts on its group, which can still hold another bug.
_FORK_ATTEMPT_COUNT: Final = 8
# Leads get at most this share of lifting's iterations, and half as much at this total priority.
_MAX_LEAD_SHARE, _HALF_PRIORITY = 0.3, 0.04
_MAX_GROUP_SIZE: Final = 32


def _weigh_lead(state: LeadState) -> float:
    """Prefer leads that are close to a fork and cheap. One whose fork did not replay needs no more search."""
    lead = state.lead
    is_open = state.outcome == "open" and lead.score < FORK_SCORE
    return is_open * lead.score / max(1, lead.work / _BATCH_WORK)


class ScriptSearch:
    """Scripts run on `repaired`, whose builds have known causes switched off. Hits and reports come only
    from their exported scenarios, on the unchanged builds of `counter`.
    """

    def __init__(self, random: Random, counter: RunCounter, repaired: Simulator, corpus: Corpus) -> None:
        self._random, self._counter, self._executor = random, counter, Executor(repaired)
        self._scripting = self._executor.scripting
        grammar = self._scripting.script_grammar
        self.store = LeadStore(corpus, (sorted(repaired.digests.items()), grammar))
        self._sampler = ItemSampler(random, grammar)
        # The groups whose leads this unit has tested against the known causes.
        self._tested_groups: set[LeadGroup] = set()

    def explore_node(self) -> None:
        """Run single-node scripts: a batch of short ones, or one deep state and its continuations."""
        work = self._random.choices(
            [*_DEPTH_SHARES], [share / work for work, share in _DEPTH_SHARES.items()]
        )[0]
        self.add_executions(
            self._run_batch(is_within_budget=False) if work == _BATCH_WORK else self._run_deep_scripts(work)
        )

    def seek_fork(self) -> None:
        """Make one attempt to lift a lead, or run a batch of new scripts within the fault budget."""
        priorities = {
            group: priority for group in self.store.groups if (priority := self._get_priority(group))
        }
        total = sum(priorities.values())
        if self._random.random() >= _MAX_LEAD_SHARE * total / (total + _HALF_PRIORITY):
            self.add_executions(self._run_batch(is_within_budget=True))
            return
        group = self._random.choices([*priorities], [priority**2 for priority in priorities.values()])[0]
        states = self.store.list_leads(group)
        self.lift_lead(
            self._random.choices(
                states, [_weigh_lead(state) / (1 + state.attempt_count) for state in states]
            )[0]
        )

    def add_executions(self, executions: Iterable[Execution]) -> None:
        """Follow up the first symptom of each build in each of `executions`."""
        # Following one up starts other runs, which would invalidate the checkpoint of the next.
        for execution in list(executions):
            observations = sorted(
                execution.observations, key=lambda item: item.symptom.kind in ("minor", "state")
            )
            first = {observation.symptom.client: observation for observation in reversed(observations)}
            # A fork counts as a symptom only if no build is to blame.
            for observation in [item for client, item in first.items() if client] or first.values():
                self._add_observation(execution, observation)
        self._counter.counts["script_count"] = self._executor.execution_count

    def lift_lead(self, state: LeadState) -> None:
        """Make one attempt to turn a lead into a hit."""
        symptom = state.group.symptom
        lifter = Lifter(self._executor, self._sampler, symptom, state.lead)
        if not (first_score := lifter.best.score):
            self.store.add_attempt(state, "explained")
            return
        if not state.attempt_count and first_score < FORK_SCORE:
            lifter.prune_best()
        if symptom.kind == "execution":
            has_forked = self._report_execution(lifter.best.execution)
        else:
            lifter.search_fork()
            has_forked = lifter.best.score == FORK_SCORE and self._report_fork(lifter)
            if int(first_score) < int(lifter.best.score) < FORK_SCORE:
                lifter.prune_best()
        is_better = not state.attempt_count or lifter.best.score > first_score
        self.store.add_attempt(
            state, "forked" if has_forked else "open", lifter.best.create_lead() if is_better else None
        )
        self.add_executions(lifter.other_forks)

    def _get_priority(self, group: LeadGroup) -> float:
        states = self.store.list_leads(group)
        attempt_count = sum(
            state.attempt_count + _FORK_ATTEMPT_COUNT * (state.outcome == "forked") for state in states
        )
        return (
            _PRIORITIES[group.symptom.kind] * max(map(_weigh_lead, states), default=0.0) / (1 + attempt_count)
        )

    def _draw_start(self, *, is_within_budget: bool) -> tuple[Script, Placement]:
        random, names = self._random, list(group_releases(self._executor.simulator))
        self._sampler.reset_swarm()
        setup = self._scripting.generate_setup(self._sampler, is_within_budget=is_within_budget)
        target, *others = random.sample(names, len(names))
        return Script(setup, (), is_within_budget), Placement(
            target, (*others, target)[0], random.choice(names)
        )

    def _extend_script(self, script: Script) -> Script:
        # Most options make a round fail, and single-node scripts test them at a fraction of the work.
        self._sampler.reset_swarm(0.2 if script.is_within_budget else 1.0)
        operations = tuple(self._scripting.generate_operations(self._sampler, script))
        while self._random.random() < 0.3:
            operations = mutate_items(self._sampler, operations)
        return structs.replace(script, operations=script.operations + operations)

    def _run_batch(self, *, is_within_budget: bool) -> Iterator[Execution]:
        budget, (script, placement) = (
            WorkBudget(_BATCH_WORK),
            self._draw_start(is_within_budget=is_within_budget),
        )
        while not budget.is_spent:
            yield self._executor.run_script(self._extend_script(script), placement, 4 * _BATCH_WORK)

    def _run_deep_scripts(self, work: int) -> Iterator[Execution]:
        """Spend up to half of `work` on a loop, and as much on scripts that continue from its end."""
        random, run_script = self._random, self._executor.run_script
        script, placement = self._draw_start(is_within_budget=False)
        prefix = self._extend_script(script).operations[: random.choice((0, 0, 3, 12))]
        self._sampler.reset_swarm()
        body = tuple(self._scripting.generate_loop_body(self._sampler))
        first, second = (
            run_script(Script(script.setup, prefix + body * count), placement, work) for count in (1, 5)
        )
        # A count beyond a client's limit passes it, but only a particular count stops exactly at it.
        field = self._scripting.script_grammar[LOOP].fields["count"]
        count = random.choice((field.limit, self._sampler.draw_value(field)))
        loop = Item(LOOP, {"count": max(2, min(count, 2 * work // max(1, second.work - first.work)))}, body)
        yield (
            base := run_script(Script(script.setup, (*prefix, loop)), placement, work, saves_checkpoint=True)
        )
        budget = WorkBudget(base.work)
        while base.restore_session and not budget.is_spent:
            execution = run_script(
                self._extend_script(base.script), placement, _BATCH_WORK + base.work // 16, base=base
            )
            yield execution._replace(
                observations=[
                    item
                    for item in execution.observations
                    if all(item.symptom.client != old.symptom.client for old in base.observations)
                ]
            )

    def _add_observation(self, execution: Execution, observation: Observation) -> None:
        """Keep `observation` as a lead and report it, unless its group has one that waits for lifting."""
        script, (operation_count, symptom, placement, height) = execution.script, observation
        is_fork = bool(execution.result.divergences) and placement == execution.placement
        operations = script.operations[:operation_count]
        has_loop = any(operation.kind == LOOP for operation in operations)
        group = LeadGroup(
            symptom, LOOP if has_loop else "".join(operation.kind for operation in operations[-1:])
        )
        if group not in self._tested_groups:
            self._tested_groups.add(group)
            self._test_lead(group)
        states = self.store.list_leads(group)
        has_hit = any(state.outcome == "forked" for state in states)
        is_urgent = not has_hit and (is_fork or (symptom.kind == "execution" and not states))
        if not is_urgent and (
            len(states) >= _MAX_GROUP_SIZE or any(not state.attempt_count for state in states)
        ):
            return
        if placement.observer == placement.target:
            placement = structs.replace(placement, observer=execution.placement.target)
        if not script.is_within_budget:
            script = structs.replace(script, operations=operations)
        state = self.store.add_lead(group, Lead(script, placement, height, execution.work))
        if is_urgent:
            self.lift_lead(state)
            if state.outcome != "forked":
                # The verdict must reflect different finalized values even if lifting has lost them.
                self._report_scenario(execution.export_scenario())
        elif symptom.kind not in ("execution", "state") and not is_fork:
            # Another build's bug must not decide what the report's scenario shows.
            placement = placement if script.is_within_budget else Placement(*(symptom.client,) * 3)
            self._report_scenario(
                self._executor.run_script(script, placement, 2 * execution.work).export_scenario()
            )

    def _test_lead(self, group: LeadGroup) -> None:
        """Close the leads of `group` that a known cause explains, from the last up to one that stays."""
        for state in reversed(self.store.list_leads(group)):
            if Lifter(self._executor, self._sampler, group.symptom, state.lead).best.score:
                return
            self.store.add_attempt(state, "explained")

    def _report_fork(self, lifter: Lifter) -> bool:
        original = lifter.best.execution
        lifter.reduce_stake()
        lifter.prune_best()
        return any(
            self._report_scenario(execution.export_scenario())
            for execution in (lifter.best.execution, original)
        )

    def _report_execution(self, execution: Execution) -> bool:
        """Let a second honest node execute the same blocks, which diverges at any Byzantine share."""
        script, suspect, reference = (
            execution.script,
            execution.placement.target,
            execution.placement.observer,
        )
        # Triage can simplify submitted transactions, but not those in injected blocks.
        workload, roles = (
            execution.session.interpreter.create_workload_scenario(),
            self._executor.get_roles(script),
        )
        # Either build's mempool can refuse them.
        for placement in (Placement(suspect, reference, suspect), Placement(reference, suspect, reference)):
            if self._report_scenario(place_builds(workload, roles, placement)):
                return True
        observed = self._executor.run_script(
            script, execution.placement, 4 * execution.work, completes_fork=True
        )
        return self._report_scenario(observed.export_scenario())

    def _report_scenario(self, scenario: Scenario) -> bool:
        """Run `scenario` on the unchanged builds, and hand it to the counter. Return whether it diverges."""
        result = self._counter.simulator.run(scenario)
        if not result.failures and not result.divergences:
            honest = set(range(len(scenario.clients))).difference(scenario.byzantine)
            result = result._replace(
                deviations=run_with_shadows(self._counter.simulator, scenario, honest).deviations
            )
        self._counter.add_run(scenario, result._replace(ending="finished"), is_unique=False, is_small=True)
        return bool(result.divergences)
