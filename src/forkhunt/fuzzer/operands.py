"""Finds the input values at which a build's comparisons flip.

It raises one variable of a tiny scenario by two equal steps. If the difference of a comparison's operands
moves by two equal amounts, it is a linear function of the variable, whose root is the value to try. That
sees through sums, differences, multiples, encoded sizes and range checks, with no knowledge of the code.
"""

from collections.abc import Iterator
from typing import Final, NamedTuple

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from forkhunt.fuzzer import tuning
from forkhunt.fuzzer.corpus import Corpus, Pool
from forkhunt.fuzzer.header import create_cluster
from forkhunt.fuzzer.unit import SearchUnit
from forkhunt.model.protocol import Variable
from forkhunt.model.scenario import Network, Scenario
from forkhunt.observers.probing import OPERAND_PROBES, ProbedSimulator, has_no_reports
from forkhunt.runtimes.wasm.probes import OPERAND_HISTORY, Operator, ProbedRuntime, Relation
from forkhunt.runtimes.work_clock import charge_work

# One height to submit at, and two for a stake change to show.
_HEIGHTS: Final = 3
# The work of reading the probe tables after one run.
_RUN_WORK: Final = 300
# The level of a comparison's outcome: only a solver has reached it, or the generator too.
_SOLVED, _GENERATED = 1, 2
_LEVEL_BIT_COUNT: Final = 6


class _Operands(NamedTuple):
    """By comparison: how often it ran, and left minus right in its last executions, wrapped at 64 bits."""

    counts: NDArray[np.uint32]
    differences: NDArray[np.int64]


def find_root(difference: int, slope: int, step: int, bit_count: int) -> int:
    """Return the change of a variable that cancels `difference`, if a change of `step` adds `slope` to it."""
    if step == 1 and slope % 2 and abs(slope) >> bit_count // 2:
        # A compiler tests divisibility by multiplying with a modular inverse.
        return -difference * pow(slope, -1, 1 << bit_count) % (1 << bit_count)
    return (-2 * difference * step + slope) // (2 * slope)


class _BuildSolver:
    def __init__(self, corpus: Corpus, runtime: ProbedRuntime) -> None:
        self._tables, self._sites = runtime.tables, runtime.sites.comparisons
        # A feature holds 24 bits of the build's digest, then an outcome's index, then its level.
        [self._base] = Pool.OPERANDS.tag_features([int(runtime.build.digest[:6], 16) << 32])
        self._levels = np.zeros(self._tables.comparison_counts.size, np.int64)
        offsets = np.fromiter(corpus.features[Pool.OPERANDS], np.int64) - self._base
        offsets = offsets[(offsets >= 0) & (offsets >> _LEVEL_BIT_COUNT < len(self._levels))]
        np.maximum.at(self._levels, *np.divmod(offsets, 1 << _LEVEL_BIT_COUNT))

    def collect_features(self, level: int) -> list[int]:
        """Return a feature for each outcome of the last run that had only been reached below `level`."""
        indexes = np.flatnonzero((self._tables.comparison_counts.ravel() != 0) & (self._levels < level))
        self._levels[indexes] = level
        return [self._base + (index << _LEVEL_BIT_COUNT) + level for index in indexes.tolist()]

    def read_operands(self) -> _Operands:
        operands = self._tables.operands.view(np.int64)
        return _Operands(self._tables.operand_counts.copy(), operands[..., 0] - operands[..., 1])

    def list_roots(self, samples: list[_Operands], step: int) -> Iterator[tuple[int, int]]:
        """Yield each change that flips a comparison, and the level at which its operands have been equal."""
        counts = np.array([sample.counts for sample in samples])
        # With unequal counts, only the executions before the history wraps around correspond.
        is_aligned = (counts.min(0) == counts.max(0)) | (counts.max(0) <= OPERAND_HISTORY)
        indexes = np.flatnonzero(is_aligned & (counts.min(0) > 0))
        first, second, third = (sample.differences[indexes] for sample in samples)
        slopes, curvatures = second - first, third - 2 * second + first
        # A division rounds, and a 32-bit operand wraps.
        is_linear = (np.abs(curvatures) <= int(step > 1)) | (curvatures % (1 << 32) == 0)
        is_valid = np.arange(OPERAND_HISTORY) < counts.min(0)[indexes, None]
        for row, column in zip(*np.nonzero(is_linear & is_valid & (slopes != 0) & (first != 0)), strict=True):
            index = int(indexes[row])
            site = self._sites[index]
            half = 1 << site.bit_count - 1
            difference, slope = (
                (int(table[row, column]) + half) % (2 * half) - half for table in (first, slopes)
            )
            if slope:
                root = find_root(difference, slope, step, site.bit_count)
                level = int(self._levels[index * len(Relation) + Relation.EQUAL])
                for offset in (0,) if site.operator <= Operator.NE else (-1, 0, 1):
                    yield root + offset, level


class OperandStage:
    """Its scenarios have one node of each build, and count as small clusters."""

    def __init__(self, unit: SearchUnit) -> None:
        self._counter, self._corpus, self._protocol = unit.counter, unit.corpus, unit.simulator.protocol
        self._random = unit.create_random("operands")
        self._simulator = ProbedSimulator(unit.simulator, OPERAND_PROBES)
        self._solvers = [_BuildSolver(unit.corpus, runtime) for runtime in self._simulator.runtimes.values()]
        self._steps = self._explore_scenarios()

    def run_iteration(self) -> None:
        """Run one scenario."""
        next(self._steps)

    def _choose_scenario(self) -> tuple[Scenario, list[Variable], int]:
        random, protocol, names = self._random, self._protocol, self._counter.simulator.client_names
        # A parent has passed some conditions, and its next one may depend on any variable.
        is_mutant = random.random() < tuning.EVEN_PROBABILITY
        scenario = self._corpus.choose_parent(random, Pool.OPERANDS) if is_mutant else None
        level = _SOLVED if scenario else _GENERATED
        if not scenario:
            scenario = create_cluster(random, protocol, len(names), _HEIGHTS)
            scenario = protocol.generate_short_workload(
                random, structs.replace(scenario, clients=names, network=Network())
            )
        variables = protocol.list_variables(random, scenario)
        random.shuffle(variables)
        return scenario, variables[: tuning.OPERAND_VARIABLE_COUNT], level

    def _run_scenario(
        self, scenario: Scenario, level: int = _SOLVED, *, is_solution: bool = False
    ) -> list[_Operands] | None:
        """Return the operands of each build, or None if the run has something to report."""
        result = self._simulator.run(scenario)
        operands = None
        if has_no_reports(result):
            operands = [] if is_solution else [solver.read_operands() for solver in self._solvers]
            features = [feature for solver in self._solvers for feature in solver.collect_features(level)]
            self._corpus.add_scenario(scenario, features)
        charge_work(_RUN_WORK)
        self._counter.add_run(scenario, result, is_unique=False, is_small=True)
        return operands

    def _explore_scenarios(self) -> Iterator[None]:
        """Yield after each run."""
        while True:
            scenario, variables, level = self._choose_scenario()
            operands = self._run_scenario(scenario, level)
            yield
            for variable in variables if operands else ():
                yield from self._solve_variable(variable, operands or [])

    def _solve_variable(self, variable: Variable, operands: list[_Operands]) -> Iterator[None]:
        random, samples = self._random, [operands]
        step = random.choice(tuning.OPERAND_STEPS) if variable.limit >> 32 else 1
        if variable.value + 2 * step > variable.limit:
            return
        for factor in (1, 2):
            sample = self._run_scenario(variable.assign(variable.value + factor * step))
            yield
            if sample is None:
                return
            samples.append(sample)
        levels: dict[int, int] = {}
        for solver, *build_samples in zip(self._solvers, *samples, strict=True):
            for change, level in solver.list_roots(build_samples, step):
                value = (variable.value + change) % (1 << 64)
                levels[value] = min(level, levels.get(value, level))
        # Indexed by the outcome's level. A reached outcome can matter again when other conditions hold.
        probabilities = 1, tuning.OCCASIONAL_PROBABILITY, tuning.RARE_PROBABILITY
        values = [
            value
            for value, level in levels.items()
            if value <= variable.limit and random.random() < probabilities[level]
        ]
        random.shuffle(values)
        for value in sorted(values, key=levels.__getitem__)[: tuning.OPERAND_SOLUTION_COUNT]:
            self._run_scenario(variable.assign(value), is_solution=True)
            yield
