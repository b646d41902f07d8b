"""Minimizes a divergence, keeping its height and its cause.

A run costs the square of the cluster size, so the passes shrink the cluster as early as they can.
The budget counts runs, not time, so that the result is the same on every machine.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import islice
from typing import Final, TypeVar

from msgspec import structs

from forkhunt.model.errors import InputError
from forkhunt.model.scenario import Rule, Scenario, Submit
from forkhunt.simulator.deviations import RESTART_SUFFIX
from forkhunt.simulator.oracle import Divergence
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage.attribution import find_causal_deviation
from forkhunt.triage.merging import classify_nodes, merge_nodes
from forkhunt.triage.simplification import simplify_header, simplify_rules
from forkhunt.triage.symptoms import find_symptom, list_symptoms

MAX_RUN_COUNT: Final = 3000
# From this many events, checkpoints pay, and shadows cost too much.
_LARGE_EVENT_COUNT: Final = 150_000
_CHECKPOINT_DISTANCES: Final = (2, 5, 20)
_WINDOW_SIZES: Final = (2, 17)

Item = TypeVar("Item")


class Minimizer:
    """Holds the smallest scenario so far, with its `result` and `divergence`."""

    def __init__(
        self, simulator: Simulator, scenario: Scenario, result: RunResult, divergence: Divergence
    ) -> None:
        self._simulator, self._protocol = simulator, simulator.protocol
        self.scenario, self.result, self.divergence = scenario, result, divergence
        self._height = divergence.height
        self.run_count = 0
        self._rejected: set[int] = set()
        self._symptom = list_symptoms(self._protocol, divergence)[0]
        # All forks look alike, so one must also keep this (clients, behavior) of its deviation.
        self._deviation: tuple[tuple[str, ...], str] | None = None
        self._needs_deviation = self._symptom.is_fork

    def minimize(self) -> None:
        """Apply every pass until none makes progress."""
        self._remove_unfired_rules()
        self._remove_rule_classes()
        previous = None
        while self.scenario != previous:
            previous = self.scenario
            self._identify_cause()
            self._merge_equivalent_nodes()
            self._remove_items(
                self.scenario.rules, lambda rules: structs.replace(self.scenario, rules=tuple(rules))
            )
            self._merge_equivalent_nodes()
            self._apply_variants(self._protocol.simplify_payloads)
            self._apply_variants(simplify_header)
            self._remove_nodes(moves_stake=True)
            self._remove_nodes(moves_stake=False)
            self._apply_variants(simplify_rules)
            self._try_scenario(structs.replace(self.scenario, heights=self._height))

    def _is_large(self) -> bool:
        return self.result.event_count >= _LARGE_EVENT_COUNT

    def _identify_cause(self) -> None:
        if self._needs_deviation and not self._is_large():
            self._needs_deviation = False
            deviation = find_causal_deviation(self._simulator, self.scenario, self.divergence)
            if deviation is not None and deviation.is_decisive:
                self._deviation = deviation.clients, deviation.behavior.removesuffix(RESTART_SUFFIX)

    def _has_deviation(self, scenario: Scenario) -> bool:
        return self._deviation is None or any(
            (deviation.clients, deviation.behavior.removesuffix(RESTART_SUFFIX)) == self._deviation
            for deviation in self._simulator.run(scenario, has_shadows=True).deviations
        )

    def _try_scenario(self, scenario: Scenario | None) -> bool:
        """Adopt `scenario` if it has the same divergence."""
        if scenario is None or scenario == self.scenario or self.run_count >= MAX_RUN_COUNT:
            return False
        if hash(scenario) in self._rejected:
            return False
        self.run_count += 1
        heights = [self._height - distance for distance in _CHECKPOINT_DISTANCES]
        is_large = self._is_large() and len(scenario.clients) == len(self.scenario.clients)
        try:
            result = self._simulator.resume(scenario, heights) if is_large else self._simulator.run(scenario)
        except InputError:
            # A merge can make a payload invalid, such as by overflowing a stake.
            return False
        divergence = find_symptom(self._protocol, result, self._height, self._symptom)
        if divergence is None or not self._has_deviation(scenario):
            self._rejected.add(hash(scenario))
            return False
        self.scenario, self.result, self.divergence = scenario, result, divergence
        return True

    def _filter_rules(self, is_kept: Callable[[Rule], bool]) -> Scenario:
        return structs.replace(self.scenario, rules=tuple(filter(is_kept, self.scenario.rules)))

    def _remove_unfired_rules(self) -> None:
        """Cut everything after the divergence. A transaction can matter without its rule firing."""
        rules = tuple(
            rule
            for index, rule in enumerate(self.scenario.rules)
            if (rule.at.height or 0) <= self._height
            and (index in self.result.fired_rules or isinstance(rule, Submit))
        )
        trimmed = structs.replace(
            self.scenario, rules=rules, heights=min(self.scenario.heights, self._height + 1)
        )
        # Most causes need no fault at all, and testing that on a tiny cluster costs almost nothing.
        bare = structs.replace(trimmed, rules=tuple(rule for rule in rules if isinstance(rule, Submit)))
        if not self._try_scenario(self._merge_classes(bare)) and not self._is_large():
            self._try_scenario(trimmed)

    def _remove_rule_classes(self) -> None:
        """Try the usual shapes of a cause: only recent rules, or transactions and recent faults."""
        for keeps_transactions in (False, True):
            for size in _WINDOW_SIZES[: 1 + self._is_large()]:
                window = range(self._height - size, self._height + 1)
                variant = self._filter_rules(
                    lambda rule: rule.at.height in window or (keeps_transactions and isinstance(rule, Submit))  # noqa: B023
                )
                if self._try_scenario(
                    structs.replace(variant, heights=min(variant.heights, self._height + 1))
                ):
                    return

    def _merge_classes(self, scenario: Scenario) -> Scenario | None:
        classes = classify_nodes(scenario)
        # The heaviest node of a class is the likeliest to be a validator.
        by_stake = sorted(range(len(classes)), key=scenario.stakes.__getitem__)
        return merge_nodes(
            self._protocol, scenario, {classes[node]: node for node in by_stake}.values(), moves_stake=True
        )

    def _merge_equivalent_nodes(self) -> None:
        self._try_scenario(self._merge_classes(self.scenario))

    def _remove_nodes(self, *, moves_stake: bool) -> None:
        base = self.scenario
        self._remove_items(
            range(len(base.clients)),
            lambda kept: merge_nodes(self._protocol, base, kept, moves_stake=moves_stake) if kept else None,
        )

    def _remove_items(
        self, items: Sequence[Item], create_scenario: Callable[[list[Item]], Scenario | None]
    ) -> None:
        """Delete chunks of halving size, in one sweep per size, from the end so that checkpoints last."""
        kept = list(items)
        size = len(kept)
        while size > 1 or (size == 1 and len(kept) == 1):
            size = (min(size, len(kept)) + 1) // 2
            for end in range(len(kept), 0, -max(size, 1)):
                remaining = kept[: max(0, end - size)] + kept[end:]
                if self._try_scenario(create_scenario(remaining)):
                    kept = remaining
            if size <= 1:
                return

    def _apply_variants(self, list_variants: Callable[[Scenario], Iterable[Scenario]]) -> None:
        """Adopt each variant that works, continuing from the same position in the new list."""
        position = 0
        variants: Iterator[Scenario] = iter(list_variants(self.scenario))
        while (variant := next(variants, None)) is not None:
            if self._try_scenario(variant):
                variants = islice(list_variants(self.scenario), position, None)
            else:
                position += 1
