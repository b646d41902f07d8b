"""Tests the upgrade of a stored scenario on pairs of builds that no campaign has declared.

A build need not read the files of such a pair, so these runs accuse nobody: they can only withhold `clean`.
Each has a runtime that the task lacks, which makes its sink ignore them.
"""

from collections.abc import Callable, Collection, Iterator
from itertools import chain
from typing import Final

from forkhunt.model.scenario import Scenario
from forkhunt.model.upgrades import list_intended_upgrades, list_upgrades, restrict_upgrades
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage.detection.deviation_checks import has_equal_inputs
from forkhunt.triage.detection.reports import list_evident_reports
from forkhunt.triage.detection.sink import add_deviations
from forkhunt.triage.substitution import has_exact_shadows
from forkhunt.triage.unit_result import extend_to_restart
from forkhunt.triage.verification.binding import Binding, apply_binding
from forkhunt.triage.verification.lineage import MAX_UPGRADE_BINDING_COUNT, Lineage
from forkhunt.triage.verification.succession import Succession
from forkhunt.triage.verification.timing_variants import TimingVariants

# No client name has a space.
_SOURCE_NAME: Final = "upgrade source"


def has_unchecked_upgrade(
    simulator: Simulator, lineage: Lineage, scenario: Scenario, variants: Collection[Scenario]
) -> bool:
    """Test whether the old `scenario` fails with possible pairs of builds that `variants` omit."""
    trial_simulator = simulator.copy_with_runtimes({_SOURCE_NAME: next(iter(simulator.runtimes.values()))})
    return any(
        index >= MAX_UPGRADE_BINDING_COUNT
        or (variant not in variants and _has_problem(trial_simulator, variant))
        for index, variant in enumerate(lineage.generate_upgrade_variants(simulator, scenario))
    )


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


def list_failing_upgrade_targets(
    succession: Succession,
    old_simulator: Simulator,
    scenario: Scenario,
    is_hit: Callable[[Simulator, Scenario, Binding], bool],
    suspects: Collection[str],
) -> tuple[str, ...]:
    """Return the current builds that are still `is_hit` when the old source of an upgrade restarts into them.

    If the current source descends from another old release, it need not write the files that the bug needs.
    `scenario` is a hit of `old_simulator`, and `is_hit` also gets the binding of a variant.
    `suspects` are the old builds that can be at fault.
    """
    if not (replaced_sources := list(_list_replaced_sources(succession, scenario, suspects))):
        return ()
    current, old_simulator = succession.simulator, succession.apply_current_clock(old_simulator)
    identity = {name: name for name in succession.old_digests}

    def is_upgrade_hit(simulator: Simulator, variant: Scenario, binding: Binding) -> bool:
        # A hit that needs no upgrade can be a bug of the old source itself.
        plain = restrict_upgrades(variant, ())
        return is_hit(simulator, variant, binding) and not is_hit(simulator, plain, binding)

    def is_old_hit(variant: Scenario) -> bool:
        return is_upgrade_hit(old_simulator, variant, identity)

    if not is_old_hit(scenario):
        return ()
    targets = set()
    for source, binding, target in replaced_sources:
        simulator = Simulator(
            current.protocol,
            {**current.runtimes, _SOURCE_NAME: old_simulator.runtimes[source]},
            {**current.builds, _SOURCE_NAME: succession.old_simulator.builds[source]},
        )
        for variant in chain([scenario], TimingVariants(scenario, is_old_hit, 0)):
            bound = restrict_upgrades(apply_binding(variant, binding), {(_SOURCE_NAME, target)})
            if is_upgrade_hit(simulator, bound, binding):
                targets.add(target)
                break
    return tuple(sorted(targets))


def _list_replaced_sources(
    succession: Succession, scenario: Scenario, suspects: Collection[str]
) -> Iterator[tuple[str, Binding, str]]:
    """Yield each old source that has no current build of its own, a binding that keeps it, and its target."""
    if not (upgrades := sorted(list_intended_upgrades(scenario))):
        return
    lineage = succession.lineage
    pairs = sorted(set().union(*map(list_upgrades, succession.bind_scenario(scenario, ()))))
    for source, target in upgrades:
        # The source of a downgrade is a candidate, whose fix can be to write the shipped format again.
        if lineage.is_declared_downgrade((source, target)):
            continue
        shipped = lineage.list_copies(target) if lineage.is_downgrade((source, target)) else []
        for new_target in (name for name in lineage.list_successors(target) if name not in shipped):
            sources = [old for old, new in pairs if new == new_target]
            # Any other changed source can be a later release that merely lacks the faulty code.
            is_source_faulty = source in suspects and target not in suspects
            can_fix_source = is_source_faulty and new_target in lineage.list_copies(target)
            kept = sources if can_fix_source else set(sources).intersection(lineage.list_copies(source))
            if sources and not any(_is_same_release(succession, name, source) for name in kept):
                binding = lineage.list_bindings(())[0] | {source: _SOURCE_NAME, target: new_target}
                yield source, binding, new_target


def _is_same_release(succession: Succession, new_name: str, old_name: str) -> bool:
    """Test whether `new_name` descends from `old_name`, rather than from any other old build."""
    other_names = succession.old_digests.keys() - {old_name}
    return all(succession.lineage.is_closer_to(new_name, old_name, other) for other in other_names)
