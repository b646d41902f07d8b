"""Tells a fix from a shift in timing, where the inputs of the old run cannot (journal/test-of-a-fix.md).

The old and the current builds run the same variants of a scenario. If a change only moves the bug to other
timings, the next variant that shows it is as likely to do so on the current builds as on the old ones.
That needs variants that scale the scenario's times: a bug can depend on one of them minus a timeout.
"""

import re
from collections.abc import Callable, Iterator, Sequence
from itertools import islice
from random import Random
from typing import Final

from msgspec import structs

from forkhunt.fuzzer.header import generate_seed
from forkhunt.model.events import get_trigger
from forkhunt.model.scenario import EPOCH_MS, Crash, Match, Network, Rule, Scenario, Skew
from forkhunt.model.upgrades import list_first_clients, list_intended_upgrades, restrict_upgrades
from forkhunt.model.violation import Violation
from forkhunt.simulator.result import RunResult
from forkhunt.triage import tuning
from forkhunt.triage.budgets import take_within_work
from forkhunt.triage.verification.binding import Binding

# The limits of `Milliseconds`, and of the fields of `Network`.
_MAX_TIME_MS: Final = 86_400_000
_MAX_LATENCY_MS: Final = 60_000
# The log patterns that the rule monitor reads.
_VOTE_EVENT: Final = re.compile(r"prevote|precommit|leader|vote\d+")


def _scale_time(time_ms: int, scale: float, limit_ms: int = _MAX_TIME_MS) -> int:
    """Return `time_ms` times `scale`, within `limit_ms` of 0. Only 0 gives 0, which can disable a rule."""
    magnitude_ms = min(max(1, round(abs(time_ms) * scale)), limit_ms)
    return magnitude_ms * ((time_ms > 0) - (time_ms < 0))


def _scale_rule(rule: Rule, scale: float) -> Rule:
    """Return `rule` with its start time and durations multiplied by `scale`."""
    limit_ms = EPOCH_MS if isinstance(rule, Skew) else _MAX_TIME_MS
    names = (name for name in rule.__struct_fields__ if name.endswith("_ms"))
    times_ms = {name: _scale_time(getattr(rule, name), scale, limit_ms) for name in names}
    at = structs.replace(rule.at, time_ms=_scale_time(rule.at.time_ms, scale))
    return structs.replace(rule, at=at, **times_ms)


def _scale_network(network: Network, scale: float) -> Network:
    return structs.replace(
        network,
        latency_ms=_scale_time(network.latency_ms, scale, _MAX_LATENCY_MS),
        jitter_ms=_scale_time(network.jitter_ms, scale, _MAX_LATENCY_MS),
    )


def _limit_variants(draw_variant: Callable[[], Scenario]) -> Iterator[Scenario]:
    variants = islice(iter(draw_variant, None), tuning.MAX_TIMING_VARIANT_COUNT)
    return take_within_work(variants, tuning.MAX_TIMING_VARIANT_WORK)


class TimingVariants:
    """Yields variants of `scenario` for the current builds, until enough are `is_old_hit`.

    Scaled times make a hit rarer. So once enough variants were `is_similar_hit` or old hits, the others keep
    the times of `scenario`.
    """

    def __init__(
        self,
        scenario: Scenario,
        is_old_hit: Callable[[Scenario], bool],
        seed: int,
        is_similar_hit: Callable[[Scenario], bool] = lambda _: False,
    ) -> None:
        self._scenario, self._is_old_hit, self._random = scenario, is_old_hit, Random(seed)
        self._is_similar_hit = is_similar_hit
        self.hit_count = 0

    @property
    def is_conclusive(self) -> bool:
        """Whether builds with the bug would have shown it in the variants so far."""
        return self.hit_count >= tuning.CONCLUSIVE_HIT_COUNT

    def __iter__(self) -> Iterator[Scenario]:
        similar_count = 0
        for variant in _limit_variants(self._draw_variant):
            yield variant
            is_hit = self._is_old_hit(variant)
            self.hit_count += is_hit
            similar_count += is_hit or self._is_similar_hit(variant)
            if similar_count >= tuning.CONCLUSIVE_HIT_COUNT:
                break
        else:
            return
        for variant in () if self.is_conclusive else _limit_variants(lambda: self._create_variant(1)):
            yield variant
            self.hit_count += self._is_old_hit(variant)
            if self.is_conclusive:
                break
        if self.is_conclusive and self._scenario.rules:
            # These keep the network, since correct builds can stall on a much slower one.
            yield from map(self._create_variant, tuning.WIDE_TIME_SCALES)

    def _draw_variant(self) -> Scenario:
        scale = 2 ** self._random.uniform(-1, 1)
        variant = self._create_variant(scale)
        return structs.replace(variant, network=_scale_network(variant.network, scale))

    def _create_variant(self, scale: float) -> Scenario:
        """One `scale` for all rules keeps their order."""
        random, scenario = self._random, self._scenario
        rules = [_scale_rule(rule, scale) for rule in scenario.rules]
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
        time_ms = _scale_time(at.time_ms, 2 ** random.uniform(-1, 1))
        return structs.replace(
            at, time_ms=time_ms, skip=max(0, at.skip + has_selector * random.randint(-1, 1))
        )


class MissedInputs:
    """What an old run got from a daemon's description, and no run on the current builds has got yet.

    A release can move its endpoint, rename a file or reword a log line. It then never gets the transaction
    or the fault, or the rule monitor never sees a vote like that of `violation`.
    """

    def __init__(
        self,
        scenario: Scenario,
        result: RunResult,
        bindings: Sequence[Binding],
        violation: Violation | None = None,
    ) -> None:
        accepting = _list_accepting_clients(scenario, result)
        self.rejecting_clients = {binding[name] for binding in bindings for name in accepting}
        self.rules = {index for index in result.fired_rules if get_trigger(scenario.rules[index].at)}
        # Each is a client name and the name of a log pattern.
        self.votes = {
            (binding[violation.client], event.name)
            for event in result.events
            if violation and (event.node, event.time_ms) == (violation.node, violation.time_ms)
            if _VOTE_EVENT.fullmatch(event.name)
            for binding in bindings
        }

    def add_run(self, scenario: Scenario, result: RunResult) -> None:
        """Remove what a variant has got on the current builds."""
        self.rejecting_clients -= _list_accepting_clients(scenario, result)
        self.rules -= result.fired_rules
        if self.votes:
            clients = list(enumerate(list_first_clients(scenario)))
            restarts = (rule for rule in scenario.rules if isinstance(rule, Crash))
            clients += ((node, rule.client) for rule in restarts if rule.client for node in rule.nodes)
            events = {(event.node, event.name) for event in result.events}
            self.votes -= {
                (client, name) for node, client in clients for other, name in events if other == node
            }


def _list_accepting_clients(scenario: Scenario, result: RunResult) -> set[str]:
    return {name for node, name in enumerate(scenario.clients) if node in result.accepting_nodes}
