"""Turns a wrong vote that the quorum masked into a fork.

Builds deviate, or break a safety rule, far more often than they fork. So either starts bursts of short
scenarios that keep the cluster, give that build nearly all the stake, and attack the height again.
"""

from collections import Counter
from collections.abc import Iterator

from msgspec import structs

from forkhunt.fuzzer import tuning
from forkhunt.fuzzer.generator import Generator
from forkhunt.fuzzer.header import assign_clients, choose_byzantine, generate_seed
from forkhunt.fuzzer.mutators import Mutator
from forkhunt.fuzzer.unit import SearchUnit
from forkhunt.model.scenario import Network, Record, Scenario, Submit
from forkhunt.model.scenario_codec import decode_scenario, encode_scenario
from forkhunt.observers.deviations import get_first_deviations
from forkhunt.simulator.result import RunResult


class Suspicion(Record):
    """`client` deviated or broke a rule, in the way that `labels` classify."""

    client: str
    labels: tuple[str, ...]


class BurstTarget(Record):
    """The encoded `scenario` raised `suspicion` at `height`."""

    suspicion: Suspicion
    scenario: bytes
    height: int


class BurstCount(Record):
    """`suspicion` has had at least `count` bursts. One that forks counts as `FORK_BURST_COUNT`."""

    suspicion: Suspicion
    count: int


def generate_burst(generator: Generator, target: BurstTarget) -> Iterator[Scenario]:
    """Yield the scenarios that escalate `target`. Each ends at the height that it attacks."""
    random, protocol, names = generator.random, generator.protocol, generator.names
    parent, mutator = decode_scenario(target.scenario, protocol), Mutator(generator)
    for index in range(tuning.BURST_SIZE):
        scenario, height = parent, target.height
        # Some variants keep the parent's rules, since the wrong vote can need one that no schedule generates.
        keeps_rules = bool(parent.rules) and (not index or random.random() < tuning.OCCASIONAL_PROBABILITY)
        if not keeps_rules and height > generator.options.heights and index % 4 > 1:
            # The bug can need that height, which a small cluster reaches at a fraction of the work.
            node_count = min(len(names) + 2, len(parent.clients))
            scenario = generator.generate_header(node_count, has_byzantine=True, suspect=None)
        elif not keeps_rules:
            # Half keep the transactions. The others are cheaper, and enough if the ledger plays no part.
            rules = tuple(rule for rule in scenario.rules if index % 2 and isinstance(rule, Submit))
            height = height if rules else 1
            scenario = structs.replace(scenario, rules=rules, twins=(), network=Network())
            if not scenario.byzantine or not rules:
                scenario = choose_byzantine(random, protocol, scenario, len(names))
        scenario = structs.replace(scenario, heights=height, seed=generate_seed(random))
        if keeps_rules and index:
            scenario = mutator.mutate(scenario)
        scenario = assign_clients(random, scenario, names, target.suspicion.client, 1.0)
        yield scenario if keeps_rules else protocol.replace_schedules(random, scenario)


class EscalationStage:
    """Runs a burst for each suspicion of this unit or an earlier one, with a falling probability."""

    def __init__(self, unit: SearchUnit) -> None:
        self._unit, self._scope = unit, sorted(unit.simulator.digests.items())
        self._generator = unit.create_generator("escalation", unit.request.options)
        self._burst_counts: Counter[Suspicion] = Counter()
        for record in unit.corpus.list_records(BurstCount, self._scope):
            self._burst_counts[record.suspicion] = max(record.count, self._burst_counts[record.suspicion])
        stored = unit.corpus.list_records(BurstTarget, self._scope)
        self._stored_counts = Counter(target.suspicion for target in stored)
        self._generator.random.shuffle(stored)
        targets = {target.suspicion: target for target in stored}
        self._waiting = {
            suspicion: target for suspicion, target in targets.items() if self._is_due(suspicion)
        }
        self._seen: set[Suspicion] = set()
        self._burst: Iterator[bool] | None = None

    def add_run(self, scenario: Scenario, result: RunResult) -> None:
        """Take the suspicions that another stage's run raises."""
        for suspicion, height in () if result.divergences else self._list_suspicions(result):
            if suspicion in self._seen:
                continue
            self._seen.add(suspicion)
            # A scenario with many rules is too slow to mutate, so only its cluster and height are kept.
            rules = scenario.rules if len(scenario.rules) < tuning.MUTANT_RULE_LIMIT else ()
            encoded = encode_scenario(structs.replace(scenario, rules=rules))
            target = BurstTarget(suspicion, encoded, min(max(height, 1), scenario.heights))
            if (index := self._stored_counts[suspicion]) < tuning.MAX_STORED_TARGET_COUNT:
                self._unit.corpus.add_record(self._scope, (suspicion, index), target)
            if self._is_due(suspicion):
                self._waiting[suspicion] = target

    def has_scenarios(self) -> bool:
        """Test whether a burst is running or waiting."""
        return bool(self._burst or self._waiting)

    def run_iteration(self) -> None:
        """Run one scenario of the current burst, or else of the suspicion that has had the fewest."""
        self._burst = self._burst or self._run_burst(
            self._waiting.pop(min(self._waiting, key=self._burst_counts.__getitem__))
        )
        if not next(self._burst, False):
            self._burst = None

    def _is_due(self, suspicion: Suspicion) -> bool:
        # The probability never reaches 0, because one suspicion can stand for several bugs.
        # With the square, the repeated bursts of all suspicions together take as much work as those of one.
        scaled_count = self._burst_counts[suspicion] * len(self._burst_counts) ** 2
        return self._generator.random.random() * scaled_count < tuning.CERTAIN_BURST_COUNT

    def _list_suspicions(self, result: RunResult) -> Iterator[tuple[Suspicion, int]]:
        """Yield each suspicion with its height. Between two equally large sides, one is drawn."""
        random = self._generator.random
        for deviation in get_first_deviations(result.deviations).values():
            minority = min(random.sample((deviation.clients, deviation.other_clients), 2), key=len)
            labels = tuple(map(str, structs.astuple(deviation.behavior)))
            yield Suspicion(random.choice(minority), labels), deviation.height
        for violation in result.violations if self._unit.feedback.violations else ():
            yield Suspicion(violation.client, (violation.rule, violation.variant)), violation.height

    def _run_burst(self, target: BurstTarget) -> Iterator[bool]:
        """Yield True after each run that does not fork."""
        unit = self._unit
        self._count_bursts(target.suspicion, 1)
        for scenario in generate_burst(self._generator, target):
            causes = unit.counter.add_run(*unit.run_scenario(scenario), is_unique=False, is_small=True)
            if any(
                cause is None or (cause.is_fork and target.suspicion.client in cause.clients)
                for cause in causes
            ):
                self._count_bursts(target.suspicion, tuning.FORK_BURST_COUNT)
                return
            yield True

    def _count_bursts(self, suspicion: Suspicion, count: int) -> None:
        self._burst_counts[suspicion] += count
        record = BurstCount(suspicion, self._burst_counts[suspicion])
        self._unit.corpus.add_record(self._scope, record, record)
