"""Finds the pairs of new builds between which the upgrade of an old scenario has to run.

A build need not read the files of a pair that no campaign declares, so runs of such a pair accuse nobody:
they can only withhold `clean`.
"""

from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from itertools import chain, islice, permutations, product
from typing import Final

from forkhunt.model.scenario import Scenario
from forkhunt.model.scenario_validation import validate_clients
from forkhunt.model.upgrades import Upgrade, list_intended_upgrades, list_upgrades, restrict_upgrades
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage.detection.deviation_checks import has_equal_inputs
from forkhunt.triage.detection.reports import list_evident_reports
from forkhunt.triage.detection.sink import add_deviations
from forkhunt.triage.substitution import has_exact_shadows
from forkhunt.triage.unit_result import extend_to_restart
from forkhunt.triage.verification.binding import Binding, apply_binding, list_allowed_upgrades
from forkhunt.triage.verification.lineage import Lineage

# For one scenario. If it has more, it counts as unchecked.
_MAX_BINDING_COUNT: Final = 256
# No client name has a space.
_HIDDEN_NAME: Final = "hidden run"


def hide_runs(simulator: Simulator) -> Simulator:
    """Return a copy of `simulator` whose runs the sink of a task ignores, since it has a foreign runtime."""
    return simulator.copy_with_runtimes({_HIDDEN_NAME: next(iter(simulator.runtimes.values()))})


def _combine_pairs(choices: Mapping[Upgrade, Sequence[Upgrade]]) -> Iterator[Binding]:
    """Yield partial bindings with one of the `choices` for each old upgrade, or else for one at a time."""

    def extend_binding(binding: Binding, upgrades: Sequence[Upgrade]) -> Iterator[Binding]:
        if not upgrades:
            yield binding
            return
        for pair in choices[upgrades[0]]:
            extended = binding | dict(zip(upgrades[0], pair, strict=True))
            if binding.items() <= extended.items() and len(set(extended.values())) == len(extended):
                yield from extend_binding(extended, upgrades[1:])

    upgrades = [upgrade for upgrade in choices if choices[upgrade]]
    is_possible = any(extend_binding({}, upgrades))
    for group in [upgrades] if is_possible else [[upgrade] for upgrade in upgrades]:
        yield from extend_binding({}, group)


def _has_problem(simulator: Simulator, scenario: Scenario) -> bool:
    """Test whether a rerun of `scenario` has anything to follow up, other than a stall without upgrades."""
    results = [add_deviations(simulator, scenario, simulator.run(scenario))]
    ending = results[0].ending
    if ending != "finished" and simulator.run(restrict_upgrades(scenario, ())).ending != ending:
        return True
    if longer := extend_to_restart(scenario, results[0]):
        results.append(add_deviations(simulator, longer, simulator.run(longer)))
        # A daemon can need another transaction for that height.
        if results[1].ending != ending and not simulator.protocol.has_connections:
            return True
    return any(
        result.divergences
        or result.is_truncated
        or any(list_evident_reports(result))
        or any(
            item.is_execution or (has_exact_shadows(simulator) and has_equal_inputs(result, item))
            for item in result.deviations
        )
        for result in results
    )


class UpgradeBinder:
    """Binds the upgrades of old scenarios to the builds of `simulator`, the new ones of `lineage`."""

    def __init__(self, simulator: Simulator, lineage: Lineage) -> None:
        self._simulator, self._lineage = simulator, lineage

    def list_bindings(self, scenario: Scenario) -> list[Binding]:
        """Return the bindings in which all upgrades of `scenario` have allowed pairs of their own."""
        if not list_upgrades(scenario):
            return []
        validate_clients(scenario, self._lineage.old)
        partials = islice(_combine_pairs(self._list_allowed_pairs(scenario)), _MAX_BINDING_COUNT)
        return [self._lineage.get_main_binding() | partial for partial in partials]

    def has_unchecked_upgrade(self, scenario: Scenario, variants: Collection[Scenario]) -> bool:
        """Test whether `scenario` fails with possible pairs of builds that its `variants` omit."""
        simulator = hide_runs(self._simulator)
        return bool(list_upgrades(scenario)) and any(
            index >= _MAX_BINDING_COUNT or (variant not in variants and _has_problem(simulator, variant))
            for index, variant in enumerate(self._generate_possible_variants(scenario))
        )

    def _generate_possible_variants(self, scenario: Scenario) -> Iterator[Scenario]:
        """Yield `scenario` with its upgrades between all builds that they can now be meant for."""
        lineage, choices = self._lineage, self._list_allowed_pairs(scenario)
        for upgrade in (upgrade for upgrade in choices if not choices[upgrade]):
            releases = self._list_releases(upgrade)
            if self._is_undeclared(upgrade) and any(map(releases.issuperset, lineage.new_upgrades)):
                choices[upgrade] = self._list_undeclared_pairs(upgrade)
                continue
            # The old source precedes the old target, and both precede a changed build.
            ranks = dict.fromkeys(sorted(releases), len(upgrade))
            if upgrade[::-1] not in choices and not self._is_undeclared(upgrade):
                ranks |= {new: rank for rank, old in enumerate(upgrade) for new in lineage.list_copies(old)}
            choices[upgrade] = [(old, new) for old, new in permutations(ranks, 2) if ranks[old] <= ranks[new]]
        for partial in _combine_pairs(choices):
            pairs = {
                (partial[old], partial[new])
                for old, new in list_upgrades(scenario)
                if old in partial and new in partial
                if (old, new) not in choices or (partial[old], partial[new]) in choices[old, new]
            }
            variant = restrict_upgrades(apply_binding(scenario, lineage.get_main_binding() | partial), pairs)
            if list_upgrades(variant):
                yield variant

    def _list_allowed_pairs(self, scenario: Scenario) -> dict[Upgrade, list[Upgrade]]:
        """Return, by upgrade of `scenario`, the allowed pairs of new builds of its client."""
        allowed = sorted(list_allowed_upgrades(self._simulator, self._lineage.old_digests, scenario))
        return {
            upgrade: [
                pair
                for pair in filter(self._list_releases(upgrade).issuperset, allowed)
                if self._can_replace(upgrade, pair)
            ]
            for upgrade in sorted(list_intended_upgrades(scenario))
        }

    def _is_downgrade(self, upgrade: Upgrade) -> bool:
        """`release_of` has no order, so with it the new `upgrades` must have the reverse names too."""
        lineage = self._lineage
        is_side_release = lineage.old[upgrade[1]].settings.release_of == upgrade[0]
        return lineage.is_downgrade(upgrade) or (is_side_release and upgrade[::-1] in lineage.new_upgrades)

    def _is_undeclared(self, upgrade: Upgrade) -> bool:
        """Test whether `upgrade` was a downgrade, or the old campaign had other `upgrades` for its builds."""
        old_upgrades = self._lineage.old_upgrades
        has_others = not set(upgrade).isdisjoint(chain(*old_upgrades))
        return upgrade not in old_upgrades and (has_others or self._is_downgrade(upgrade))

    def _can_replace(self, upgrade: Upgrade, pair: Upgrade) -> bool:
        """A declared pair tests a downgrade or a skipped release only if it has that one's names or files."""
        lineage = self._lineage
        return (
            not self._is_undeclared(upgrade)
            or pair not in lineage.new_upgrades
            or pair[::-1] in lineage.new_upgrades
            or (pair == upgrade and lineage.old_upgrades <= lineage.new_upgrades)
            or all(new in lineage.list_copies(old) for old, new in zip(upgrade, pair, strict=True))
        )

    def _list_undeclared_pairs(self, upgrade: Upgrade) -> list[Upgrade]:
        """Return the new pairs that reverse a declared one, or skip a release, as `upgrade` did."""
        old_pairs, new_pairs = self._lineage.old_upgrades, self._lineage.new_upgrades
        if not self._is_downgrade(upgrade):
            old_pairs, new_pairs = (
                {(first, last) for (first, middle), (other, last) in product(pairs, pairs) if middle == other}
                for pairs in (old_pairs, new_pairs)
            )
        pairs = new_pairs if upgrade in old_pairs else {(target, source) for source, target in new_pairs}
        releases = self._list_releases(upgrade)
        return sorted(pair for pair in pairs if pair[0] != pair[1] and releases.issuperset(pair))

    def _list_releases(self, old_names: Iterable[str]) -> set[str]:
        return {new for old in old_names for new in self._lineage.list_successors(old)}
