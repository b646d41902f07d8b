"""Finds the loop count at which a comparison of a build flips (journal/decisions/counter-solver.md).

It runs a loop with three short counts on probed builds. If one operand of a comparison approaches the other
by equal steps, the root is the count to run, whatever the limits of the generators.
"""

from collections import Counter
from collections.abc import Iterator
from itertools import chain
from typing import Final

import numpy as np
from numpy.typing import NDArray

from forkhunt.fuzzer.corpus import Corpus
from forkhunt.fuzzer.scripts.execution import Execution, Placement, ScriptExecutor
from forkhunt.fuzzer.scripts.exploration import MAX_LOOP_RULE_COUNT, Explorer
from forkhunt.fuzzer.scripts.sampling import ItemSampler
from forkhunt.model.scenario import Record
from forkhunt.model.scripts import LOOP, Item, Script
from forkhunt.observers.probing import OPERAND_PROBES, ProbedSimulator
from forkhunt.runtimes.wasm.probes import OPERAND_HISTORY, ProbedRuntime
from forkhunt.runtimes.work_clock import WORK_PER_SECOND, WorkBudget, charge_work

_COUNT_STEP: Final = 2
# A loop's body is a drawn one, repeated one of these times, and then perhaps a decision.
_REPETITION_COUNTS: Final = (1, 1, 1, 4, 16)
# Half of the bodies are one operation, of any kind that this many drawn ones have.
_POOLED_BODY_COUNT: Final = 16
# The single-node stage often reaches a comparison that flips within this much work.
_MIN_LOOP_WORK: Final = 100_000
_MAX_SAMPLE_WORK, _MAX_LOOP_WORK = 100_000, 12 * WORK_PER_SECOND
# The work of reading the probe tables after one sample.
_READ_WORK: Final = 100
# The loops of solutions get this many times the work of the samples.
_LOOP_WORK_RATIO: Final = 3
# Each run of a comparison's solution multiplies the work by which its next one is ranked.
_RETRY_FACTOR: Final = 16
# Later solutions of a comparison are not stored, which bounds the corpus.
_MAX_RUN_COUNT: Final = 8
# The decisions evaluate a counter that the loop only increases.
_DECISIONS: Final = (Item("decide"), Item("decide"))

# A client name, and the index of a comparison in its build.
Comparison = tuple[str, int]


class Solution(Record):
    """`script` is predicted to flip `comparison` with `work`, after `run_count` earlier ones have run."""

    comparison: Comparison
    run_count: int
    work: int
    script: Script


class SolutionRun(Record):
    """The solution of `comparison` with `run_count` has run."""

    comparison: Comparison
    run_count: int


def _read_last_operands(runtime: ProbedRuntime) -> NDArray[np.int64]:
    """Return the last left and right operand of each comparison, or zeros if it did not run."""
    counts = runtime.tables.operand_counts
    operands = runtime.tables.operands[np.arange(len(counts)), (counts - 1) % OPERAND_HISTORY]
    return operands.view(np.int64) * (counts > 0)[:, None]


def list_step_counts(
    first: NDArray[np.int64], second: NDArray[np.int64], third: NDArray[np.int64]
) -> Iterator[tuple[int, int]]:
    """Yield the index of each pair of operands that will cross, and the number of the first such sample."""
    slopes = second - first
    is_linear = (third - second == slopes).all(1) & ((slopes != 0).sum(1) == 1)
    for index in np.flatnonzero(is_linear).tolist():
        (left, right), (left_slope, right_slope) = first[index].tolist(), slopes[index].tolist()
        if (step_count := 2 + (right - left) // (left_slope - right_slope)) > 3:
            yield index, step_count


class CounterSolver:
    """`solutions` are the cheapest pending one of each comparison. The corpus passes them on."""

    def __init__(self, executor: ScriptExecutor, sampler: ItemSampler, corpus: Corpus, scope: object) -> None:
        self._sampler, self._random, self._explorer = sampler, sampler.random, Explorer(executor, sampler)
        self._corpus, self._scope = corpus, scope
        self._runtimes = ProbedSimulator(executor.simulator, OPERAND_PROBES).runtimes
        self._probed_executor = ScriptExecutor(executor.simulator.copy_with_runtimes(self._runtimes))
        self._run_counts = Counter[Comparison]()
        for run in corpus.list_records(SolutionRun, scope):
            self._run_counts[run.comparison] = max(self._run_counts[run.comparison], run.run_count + 1)
        stored = sorted(corpus.list_records(Solution, scope), key=lambda solution: -solution.work)
        self.solutions = {
            item.comparison: item for item in stored if item.run_count == self._run_counts[item.comparison]
        }

    def explore_counters(self, max_loop_work: float) -> list[Execution]:
        """Sample one loop, and perhaps run a solution within `max_loop_work`. Return runs with a symptom."""
        budget = WorkBudget(0)
        self._sample_loop()
        if not (solutions := [item for item in self.solutions.values() if item.work <= max_loop_work]):
            return []
        # Concurrent units would all run the cheapest one.
        weights = [(item.work * _RETRY_FACTOR**item.run_count) ** -2.0 for item in solutions]
        [solution] = self._random.choices(solutions, weights)
        if self._random.random() * solution.work >= _LOOP_WORK_RATIO * budget.spent:
            return []
        return self.run_solution(solution)

    def run_solution(self, solution: Solution) -> list[Execution]:
        """Run the loop of `solution` on the build of its comparison, and scripts that continue from it."""
        # Several comparisons, also of other builds, often have one solution.
        for item in [item for item in self.solutions.values() if item.script == solution.script]:
            run = SolutionRun(item.comparison, item.run_count)
            self._corpus.add_record(self._scope, run, run)
            self._run_counts[item.comparison] += 1
            del self.solutions[item.comparison]
        placement = self._create_placement(solution.comparison[0])
        # The work of an iteration can grow with the state.
        work_limit = min(4 * solution.work, 2 * _MAX_LOOP_WORK)
        return self._explorer.explore_loop(solution.script, placement, work_limit, solution.work // 8)

    def _create_placement(self, client: str) -> Placement:
        observer = next((name for name in self._runtimes if name != client), client)
        return Placement(target=client, observer=observer, helper=client)

    def _sample_loop(self) -> None:
        sampler, scripting = self._sampler, self._probed_executor.scripting
        sampler.reset_swarm(0.0)
        setup = scripting.generate_setup(sampler, is_within_budget=False)
        sampler.reset_swarm()
        body = tuple(scripting.generate_loop_body(sampler))
        if self._random.getrandbits(1):
            # The cheapest loop for a counter of one kind of input has nothing else, and is seldom drawn.
            bodies = (scripting.generate_loop_body(sampler) for _ in range(_POOLED_BODY_COUNT))
            by_kind = {operation.kind: operation for operation in chain.from_iterable(bodies)}
            body = (self._random.choice([*by_kind.values()]),)
        body *= self._random.choice(_REPETITION_COUNTS)
        self.solve_loop(setup, body + _DECISIONS[: self._random.getrandbits(1)])

    def solve_loop(self, setup: Item, body: tuple[Item, ...]) -> None:
        """Add a solution for each comparison that repetitions of `body` approach."""

        def create_script(step_count: int) -> Script:
            return Script(setup, (Item(LOOP, {"count": _COUNT_STEP * step_count}, body), *_DECISIONS))

        placement = self._create_placement(self._random.choice([*self._runtimes]))
        samples, executions = [], list[Execution]()
        for step_count in (1, 2, 3):
            for runtime in self._runtimes.values():
                runtime.clear_counters()
            execution = self._probed_executor.run_script(
                create_script(step_count), placement, _MAX_SAMPLE_WORK
            )
            if execution.observations or execution.work >= _MAX_SAMPLE_WORK:
                return
            charge_work(_READ_WORK)
            samples.append([_read_last_operands(runtime) for runtime in self._runtimes.values()])
            executions.append(execution)
        step_work = executions[2].work - executions[1].work
        step_rule_count = max(1, executions[2].session.rule_count - executions[1].session.rule_count)
        for client, *operands in zip(self._runtimes, *samples, strict=True):
            for index, step_count in list_step_counts(*operands):
                work, comparison = step_count * step_work, (client, index)
                is_runnable = step_count * step_rule_count < MAX_LOOP_RULE_COUNT
                if is_runnable and _MIN_LOOP_WORK <= work <= _MAX_LOOP_WORK:
                    run_count = self._run_counts[comparison]
                    self._add_solution(Solution(comparison, run_count, work, create_script(step_count)))

    def _add_solution(self, solution: Solution) -> None:
        known, size = self.solutions.get(solution.comparison), solution.work.bit_length()
        if solution.run_count < _MAX_RUN_COUNT and (known is None or size < known.work.bit_length()):
            self.solutions[solution.comparison] = solution
            self._corpus.add_record(self._scope, (solution.comparison, solution.run_count, size), solution)
