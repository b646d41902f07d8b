"""Runs the scenarios of earlier builds on the current ones."""

from collections.abc import Mapping

from forkhunt.model.errors import InputError
from forkhunt.model.scenario import Scenario
from forkhunt.model.scenario_codec import decode_scenario
from forkhunt.model.upgrades import list_upgrades
from forkhunt.model.work import RerunRequest
from forkhunt.runtimes.interface import StepError
from forkhunt.simulator.releases import are_all_comparable
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage.unit_result import UnitResultBuilder
from forkhunt.triage.verification.binding import Binding, bind_scenario, list_bindings
from forkhunt.triage.verification.host_limits import run_with_host_margin
from forkhunt.triage.verification.lineage import Lineage
from forkhunt.triage.verification.upgrades import UpgradeBinder


def bind_all_roles(
    simulator: Simulator, old_digests: Mapping[str, str], lineage: Lineage | None, scenario: Scenario
) -> dict[Scenario, Binding]:
    """Return the variants of the old `scenario` in which each build has each role that it may have."""
    bindings = list_bindings(old_digests, simulator.digests)
    if lineage:
        upgrade_bindings = UpgradeBinder(simulator, lineage).list_bindings(scenario)
        bindings = [
            *lineage.list_bindings(lineage.old),
            *lineage.list_renamings(),
            *bindings,
            *upgrade_bindings,
        ]
    return bind_scenario(simulator, old_digests, scenario, bindings)


def rerun_scenarios(builder: UnitResultBuilder, request: RerunRequest) -> None:
    """Run the scenarios of `request` under each binding. One that the plug-in rejects is only counted."""
    simulator = builder.simulator
    lineage = Lineage(request.old_builds, simulator.builds) if request.old_builds else None
    builder.sink.has_submitted_scenarios = request.is_submitted
    seen: set[Scenario] = set()
    for encoded in request.scenarios:
        if request.has_shadows:
            builder.sink.start_submitted_scenario()
        try:
            scenario = decode_scenario(encoded, simulator.protocol)
            variants = bind_all_roles(simulator, request.digests, lineage, scenario)
            if lineage and UpgradeBinder(simulator, lineage).has_unchecked_upgrade(scenario, variants):
                builder.add_rejection("`upgrades` does not say between which builds to run its upgrade")
            for index, variant in enumerate([item for item in variants if item not in seen]):
                # The shadows of the first variant have given every build each node's inputs, but no
                # other build's files.
                is_covered = index and are_all_comparable(simulator) and not list_upgrades(variant)
                if is_covered and not request.has_shadows:
                    builder.add_run(*run_with_host_margin(simulator, variant), is_unique=False)
                else:
                    builder.add_rerun(*run_with_host_margin(simulator, variant))
                seen.add(variant)
        except InputError as error:
            # A rejection is permanent. A task that fails is repeated on another worker.
            if isinstance(error, StepError) and not error.is_portable:
                raise
            builder.add_rejection(str(error))
