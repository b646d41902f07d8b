"""Tells a fix from a shift in timing, where the inputs of the old run cannot (journal/test-of-a-fix.md).

The old and the current builds run the same variants of a scenario. If a change only moves the bug to other
timings, the next variant that shows it is as likely to do so on the current builds as on the old ones.
"""

from collections.abc import Callable, Iterable, Iterator
from itertools import islice
from random import Random
from typing import Final

from msgspec import structs

from forkhunt.fuzzer.header import generate_seed
from forkhunt.model.scenario import Match, Scenario, Skew
from forkhunt.model.upgrades import list_intended_upgrades, restrict_upgrades
from forkhunt.simulator.result import RunResult
from forkhunt.triage import tuning
from forkhunt.triage.binding import Binding
from forkhunt.triage.budgets import take_within_work

# The limit of `Match.time_ms`.
_MAX_TIME_MS: Final = 86_400_000


class TimingVariants:
    """Yields variants of `scenario` for the current builds, until enough are `is_old_hit`."""

    def __init__(self, scenario: Scenario, is_old_hit: Callable[[Scenario], bool], seed: int) -> None:
        self._scenario, self._is_old_hit, self._random = scenario, is_old_hit, Random(seed)
        self.hit_count = 0

    @property
    def is_conclusive(self) -> bool:
        """Whether builds with the bug would have shown it in the variants so far."""
        return self.hit_count >= tuning.CONCLUSIVE_HIT_COUNT

    def __iter__(self) -> Iterator[Scenario]:
        variants = islice(iter(self._draw_variant, None), tuning.MAX_TIMING_VARIANT_COUNT)
        for variant in take_within_work(variants, tuning.MAX_TIMING_VARIANT_WORK):
            yield variant
            self.hit_count += self._is_old_hit(variant)
            if self.is_conclusive:
                return

    def _draw_variant(self) -> Scenario:
        random, scenario = self._random, self._scenario
        rules = list(scenario.rules)
        if rules and random.getrandbits(1):
            index = random.randrange(len(rules))
            rules[index] = structs.replace(rules[index], at=self._move_trigger(rules[index].at))
            # A node's upgrades must keep their order.
            moved = structs.replace(scenario, rules=tuple(rules))
            rules = list(restrict_upgrades(moved, list_intended_upgrades(scenario)).rules)
        # Other timestamps give other block ids, which a seed alone need not.
        skew = Skew(
            nodes=tuple(range(len(scenario.clients))), offset_ms=random.randint(1, tuning.MAX_VARIANT_SKEW_MS)
        )
        return structs.replace(scenario, seed=generate_seed(random), rules=(*rules, skew))

    def _move_trigger(self, at: Match) -> Match:
        """Another release can have one more output before the trigger, or reach it later."""
        random, has_selector = self._random, at != Match(time_ms=at.time_ms)
        time_ms = min(round(at.time_ms * 2 ** random.uniform(-1, 1)), _MAX_TIME_MS)
        return structs.replace(
            at, time_ms=time_ms, skip=max(0, at.skip + has_selector * random.randint(-1, 1))
        )


class MissedInputs:
    """What an old run got from a daemon's description, and no run on the current builds has got yet.

    A release can move its endpoint or reword a log line, and then never gets the transaction or the fault.
    """

    def __init__(self, scenario: Scenario, result: RunResult, bindings: Iterable[Binding]) -> None:
        accepting = _list_accepting_clients(scenario, result)
        self.rejecting_clients = {binding[name] for binding in bindings for name in accepting}
        self.rules = {
            index
            for index in result.fired_rules
            if scenario.rules[index].at.event or scenario.rules[index].at.log
        }

    def add_run(self, scenario: Scenario, result: RunResult) -> None:
        """Remove what a variant has got on the current builds."""
        self.rejecting_clients -= _list_accepting_clients(scenario, result)
        self.rules -= result.fired_rules


def _list_accepting_clients(scenario: Scenario, result: RunResult) -> set[str]:
    return {name for node, name in enumerate(scenario.clients) if node in result.accepting_nodes}
