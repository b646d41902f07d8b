"""Shrinks a scenario while it meets a goal.

A run costs the square of the cluster size, so the passes shrink the cluster as early as they can.
The budget counts runs, not time, so that the result is the same on every machine.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import count, islice, product
from typing import Final, TypeVar

from msgspec import structs

from forkhunt.model.errors import InputError
from forkhunt.model.scenario import Rule, Scenario, Submit
from forkhunt.triage.goals import Goal
from forkhunt.triage.merging import classify_nodes, merge_nodes
from forkhunt.triage.simplification import simplify_header, simplify_rules
from forkhunt.triage.substitution import replace_client

MAX_RUN_COUNT: Final = 3000
_PINNED_ITERATION_COUNT: Final = 2
_WINDOW_SIZES: Final = (2, 17)
# Up to this many nodes, runs are cheap enough to repeat with other seeds.
_SMALL_NODE_COUNT: Final = 10

Item = TypeVar("Item")


class Minimizer:
    """Leaves its result in `goal`."""

    def __init__(self, goal: Goal) -> None:
        self._goal, self._protocol = goal, goal.simulator.protocol
        self.run_count = 0
        self._rejected: set[int] = set()

    def minimize(self) -> None:
        """Apply every pass until none makes progress."""
        goal = self._goal
        self._remove_unfired_rules()
        self._remove_rule_classes()
        for iteration in count():
            previous = goal.scenario
            if iteration < _PINNED_ITERATION_COUNT and not goal.is_large:
                self._pin_leaders()
            self._merge_equivalent_nodes()
            self._remove_items(
                goal.scenario.rules, lambda rules: structs.replace(goal.scenario, rules=tuple(rules))
            )
            self._apply_variants(self._list_client_variants)
            self._merge_equivalent_nodes()
            self._remove_nodes(moves_stake=True)
            self._apply_variants(lambda scenario: simplify_header(self._protocol, scenario), retries=True)
            self._apply_variants(self._protocol.simplify_payloads)
            self._remove_nodes(moves_stake=False)
            self._apply_variants(simplify_rules)
            self._try_scenario(
                structs.replace(goal.scenario, heights=min(goal.scenario.heights, goal.height))
            )
            if goal.scenario == previous or self.run_count >= MAX_RUN_COUNT:
                return

    def _try_scenario(self, scenario: Scenario | None, *, retries: bool = False) -> bool:
        """Adopt `scenario` if it meets the goal. With `retries`, a small one may take another seed."""
        if scenario is None or scenario == self._goal.scenario:
            return False
        is_cheap = retries and len(scenario.clients) <= _SMALL_NODE_COUNT
        for offset in range(self._goal.seed_count if is_cheap else 1):
            variant = structs.replace(scenario, seed=scenario.seed ^ offset)
            if self.run_count < MAX_RUN_COUNT and hash(variant) not in self._rejected:
                self.run_count += 1
                try:
                    if self._goal.adopt_scenario(variant):
                        return True
                except InputError:
                    # A merge can make a payload invalid, such as by overflowing a stake.
                    return False
                self._rejected.add(hash(variant))
        return False

    def _filter_rules(self, is_kept: Callable[[Rule], bool]) -> Scenario:
        """Also end the run soon after the goal's height."""
        scenario, height = self._goal.scenario, self._goal.height
        rules = tuple(rule for rule in scenario.rules if (rule.at.height or 0) <= height and is_kept(rule))
        return structs.replace(scenario, rules=rules, heights=min(scenario.heights, height + 1))

    def _remove_unfired_rules(self) -> None:
        goal = self._goal
        fired = {goal.scenario.rules[index] for index in goal.result.fired_rules}
        # Most causes need no fault at all, and testing that on a tiny cluster costs almost nothing.
        bare = self._merge_classes(self._filter_rules(lambda rule: isinstance(rule, Submit)))
        if not self._try_scenario(bare) and not goal.is_large:
            # A transaction can matter without its rule firing, if the adversary carries it.
            self._try_scenario(self._filter_rules(lambda rule: isinstance(rule, Submit) or rule in fired))

    def _remove_rule_classes(self) -> None:
        """Try the usual shapes of a cause: only recent rules, or transactions and recent faults."""
        sizes = _WINDOW_SIZES[: 1 + self._goal.is_large]
        for keeps_transactions, size in product((False, True), sizes):
            if self._try_scenario(self._keep_recent_rules(size, keeps_transactions=keeps_transactions)):
                return

    def _keep_recent_rules(self, size: int, *, keeps_transactions: bool) -> Scenario:
        window = range(self._goal.height - size, self._goal.height + 1)
        return self._filter_rules(
            lambda rule: rule.at.height in window or (keeps_transactions and isinstance(rule, Submit))
        )

    def _pin_leaders(self) -> None:
        """Fix the leaders of the goal's height, which other stakes or nodes would otherwise change."""
        pinned, height = self._goal.scenario, self._goal.height
        for round_number, node in self._goal.simulator.list_leaders(pinned, height).items():
            pinned = self._protocol.choose_leader(pinned, height, round_number, (node,))
        self._try_scenario(pinned)

    def _list_client_variants(self, scenario: Scenario) -> Iterator[Scenario]:
        """Give the suspect's build to other clients' nodes, so that their bugs cannot contribute."""
        if suspect := self._goal.suspect:
            for other in sorted(set(scenario.clients) - {suspect}):
                nodes = {node for node, name in enumerate(scenario.clients) if name == other}
                yield replace_client(scenario, nodes, suspect)

    def _merge_classes(self, scenario: Scenario) -> Scenario | None:
        classes = classify_nodes(scenario)
        # The heaviest node of a class is the likeliest to be a validator.
        by_stake = sorted(range(len(classes)), key=scenario.stakes.__getitem__)
        kept = {classes[node]: node for node in by_stake}.values()
        return (
            merge_nodes(self._protocol, scenario, kept, moves_stake=True)
            if len(kept) < len(classes)
            else None
        )

    def _merge_equivalent_nodes(self) -> None:
        self._try_scenario(self._merge_classes(self._goal.scenario), retries=True)

    def _remove_nodes(self, *, moves_stake: bool) -> None:
        base = self._goal.scenario
        self._remove_items(
            range(len(base.clients)),
            lambda kept: merge_nodes(self._protocol, base, kept, moves_stake=moves_stake) if kept else None,
        )

    def _remove_items(
        self, items: Sequence[Item], create_scenario: Callable[[list[Item]], Scenario | None]
    ) -> None:
        """Delete chunks of halving size, in one sweep per size, from the end so that checkpoints last."""
        kept = list(items)
        size = 2 * len(kept)
        while size > 1 and kept:
            size = (min(size, len(kept)) + 1) // 2
            for end in range(len(kept), 0, -size):
                remaining = kept[: max(0, end - size)] + kept[end:]
                if self._try_scenario(create_scenario(remaining)):
                    kept = remaining

    def _apply_variants(
        self, list_variants: Callable[[Scenario], Iterable[Scenario]], *, retries: bool = False
    ) -> None:
        """Adopt each variant that works, continuing from the same position in the new list."""
        position = 0
        variants: Iterator[Scenario] = iter(list_variants(self._goal.scenario))
        while (variant := next(variants, None)) is not None:
            if self._try_scenario(variant, retries=retries):
                variants = islice(list_variants(self._goal.scenario), position, None)
            else:
                position += 1
