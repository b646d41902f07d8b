"""Generates and executes new scripts."""

from collections.abc import Iterable, Iterator, Sequence
from typing import Final

from msgspec import structs

from forkhunt.fuzzer.limit_growth import BASE_LOOP_WORK
from forkhunt.fuzzer.scripts.execution import Execution, Placement, ScriptExecutor
from forkhunt.fuzzer.scripts.sampling import ItemSampler, mutate_items, replace_item
from forkhunt.model.scenario import MAX_RULES
from forkhunt.model.scripts import LOOP, Item, Script
from forkhunt.runtimes.work_clock import WorkBudget
from forkhunt.simulator.releases import group_releases

# The work of one batch of short scripts, which share a genesis.
BATCH_WORK: Final = 30_000
# The other rules of a scenario remain for the scripts that continue from the end of a loop.
MAX_LOOP_RULE_COUNT: Final = MAX_RULES - 1000
# The shares of the single-node stage, by the work of one iteration: a batch, and then states that are up to
# about 60, 300 and 1,500 heights deep.
_DEPTH_SHARES: Final = {BATCH_WORK: 0.5, 60_000: 0.2, 300_000: 0.17, BASE_LOOP_WORK: 0.13}
# Each raised limit adds this share, of iterations with that multiple of the work of the deepest, up to this.
_RAISED_DEPTH_SHARE, _MAX_DEPTH_WORK = 0.08, 24_000_000


class Explorer:
    """Each method is one iteration of a stage, and returns the executions that show a symptom."""

    def __init__(
        self, executor: ScriptExecutor, sampler: ItemSampler, limit_scales: Sequence[int] = ()
    ) -> None:
        self._executor, self._scripting = executor, executor.scripting
        self._sampler, self._random = sampler, sampler.random
        self._names = list(group_releases(executor.simulator))
        self._count_scale = max(limit_scales, default=1)
        raised = (min(scale * BASE_LOOP_WORK, _MAX_DEPTH_WORK) for scale in limit_scales)
        self._depth_shares = _DEPTH_SHARES | dict.fromkeys(raised, _RAISED_DEPTH_SHARE)

    def explore_node(self) -> list[Execution]:
        """Run single-node scripts: a batch of short ones, or one deep state and its continuations."""
        shares = self._depth_shares
        [work] = self._random.choices([*shares], [share / work for work, share in shares.items()])
        if work == BATCH_WORK:
            return self._select_symptoms(self._run_batch(is_within_budget=False))
        script, placement = self._draw_start(is_within_budget=False)
        prefix = self._extend_script(script).operations[: self._random.choice((0, 0, 3, 12))]
        loop = self._generate_loop(Script(script.setup, prefix), placement, work // 2)
        return self.explore_loop(Script(script.setup, (*prefix, loop)), placement, work)

    def explore_loop(
        self, script: Script, placement: Placement, work_limit: int, continuation_work: int | None = None
    ) -> list[Execution]:
        """Run `script`, and then scripts that continue from its end, by default for as much work."""
        return self._select_symptoms(self._run_deep_scripts(script, placement, work_limit, continuation_work))

    def _select_symptoms(self, executions: Iterable[Execution]) -> list[Execution]:
        # Another run invalidates the checkpoint, so all continuations come first.
        return [
            self._shorten_loops(execution) if execution.observations else execution
            for execution in [*executions]
            if execution.observations or execution.result.failures
        ]

    def explore_cluster(self) -> list[Execution]:
        """Run a batch of scripts within the fault budget."""
        return [execution for execution in self._run_batch(is_within_budget=True) if execution.observations]

    def _shorten_loops(self, execution: Execution) -> Execution:
        """Return an execution with the same symptoms, whose loop is at most twice as long as they need."""
        setup, operations = execution.script.setup, execution.script.operations
        for index, loop in enumerate(operations):
            count = 2
            while loop.kind == LOOP and count < max(3, loop.fields.get("count", 1)):
                # Without a loop, the reproducer joins the group of the short scripts.
                items = loop.children * 2 if count == 2 else (loop.replace_fields(count=count),)
                script = Script(setup, replace_item(operations, (index,), *items))
                short = self._executor.run_script(script, execution.placement, execution.work)
                if all(short.find_observation(item.symptom) for item in execution.observations):
                    return short
                # The counts 5, 10, 20 and so on each exceed a power of two by a quarter.
                count = max(5, 2 * count)
        return execution

    def _draw_start(self, *, is_within_budget: bool) -> tuple[Script, Placement]:
        self._sampler.reset_swarm()
        setup = self._scripting.generate_setup(self._sampler, is_within_budget=is_within_budget)
        names = self._random.sample(self._names, len(self._names))
        placement = Placement(target=names[0], observer=names[-1], helper=self._random.choice(names))
        return Script(setup, (), is_within_budget), placement

    def _extend_script(self, script: Script) -> Script:
        # Most options make a round fail, and single-node scripts test them at a fraction of the work.
        self._sampler.reset_swarm(0.2 if script.is_within_budget else 1.0)
        operations = tuple(self._scripting.generate_operations(self._sampler, script))
        while self._random.random() < 0.3:
            operations = mutate_items(self._sampler, operations)
        return structs.replace(script, operations=script.operations + operations)

    def _run_batch(self, *, is_within_budget: bool) -> Iterator[Execution]:
        budget = WorkBudget(BATCH_WORK)
        script, placement = self._draw_start(is_within_budget=is_within_budget)
        while not budget.is_spent:
            yield self._executor.run_script(self._extend_script(script), placement, 4 * BATCH_WORK)

    def _generate_loop(self, script: Script, placement: Placement, work: int) -> Item:
        """Return a loop that takes at most about `work` after the operations of `script`."""
        self._sampler.reset_swarm()
        body = tuple(self._scripting.generate_loop_body(self._sampler))
        short, long = (
            self._executor.run_script(Script(script.setup, script.operations + body * count), placement, work)
            for count in (1, 5)
        )
        # The maximum count exceeds every capacity of a client. A drawn count can equal one exactly.
        field = self._scripting.script_grammar[LOOP].fields["count"]
        field = field._replace(limit=field.limit * self._count_scale)
        count = min(
            self._random.choice((field.limit, self._sampler.draw_value(field))),
            4 * work // max(1, long.work - short.work),
            4 * MAX_LOOP_RULE_COUNT // max(1, long.session.rule_count - short.session.rule_count),
        )
        return Item(LOOP, {"count": max(2, count)}, body)

    def _run_deep_scripts(
        self, script: Script, placement: Placement, work_limit: int, continuation_work: int | None
    ) -> Iterator[Execution]:
        base = self._executor.run_script(script, placement, work_limit, saves_checkpoint=True)
        yield base
        budget = WorkBudget(continuation_work or base.work)
        faulty_clients = {item.symptom.client for item in base.observations}
        while base.restore_session and not budget.is_spent:
            script, work_limit = self._extend_script(base.script), BATCH_WORK + base.work // 16
            execution = self._executor.run_script(script, placement, work_limit, base=base)
            observations = [
                item for item in execution.observations if item.symptom.client not in faulty_clients
            ]
            yield execution._replace(observations=observations)
