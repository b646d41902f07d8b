"""The stage that keeps searching around earlier findings and reports, whose bugs can have only moved."""

from random import Random
from typing import Final

from forkhunt.fuzzer.neighbors import NeighborGenerator
from forkhunt.fuzzer.unit import SearchUnit
from forkhunt.model.scenario_codec import decode_scenario
from forkhunt.simulator.simulator import suppress_scenario_errors

# Every stage of a unit gets at least one run. In all units, that would exceed its share for slow builds.
_UNIT_PROBABILITY: Final = 0.2


def has_regression_stage(unit: SearchUnit) -> bool:
    """Test whether `unit` is one of those that search around earlier items."""
    request = unit.request
    return bool(request.regressions) and Random(f"regressions {request.seed}").random() < _UNIT_PROBABILITY


class RegressionStage:
    """Its runs count as small scenarios, so they add nothing to the minimums of a gate."""

    def __init__(self, unit: SearchUnit) -> None:
        self._unit, self._random = unit, unit.create_random("regression variants")

    def run_iteration(self) -> None:
        """Run one variant of one earlier scenario."""
        unit = self._unit
        encoded = self._random.choice(unit.request.regressions)
        # The test of its fix reports a scenario that the plug-in rejects.
        with suppress_scenario_errors():
            parent = decode_scenario(encoded, unit.simulator.protocol)
            variant = NeighborGenerator(self._random, unit.simulator, [parent]).generate_variant()
            trial = unit.run_scenario(variant, has_shadows=unit.feedback.shadows)
            unit.counter.add_run(*trial, is_unique=False, is_small=True)
