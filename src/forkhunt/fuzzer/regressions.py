"""The stage that keeps searching around earlier findings and reports, whose bugs can have only moved."""

from contextlib import suppress
from random import Random
from typing import Final

from forkhunt.fuzzer import tuning
from forkhunt.fuzzer.neighbors import NeighborGenerator
from forkhunt.fuzzer.unit import SearchUnit, Trial
from forkhunt.model.scenario import Scenario
from forkhunt.model.scenario_codec import decode_scenario
from forkhunt.observers.deviations import run_with_shadows
from forkhunt.observers.probing import has_no_reports
from forkhunt.runtimes.interface import ClockSkewError
from forkhunt.simulator.simulator import suppress_scenario_errors

# Every stage of a unit gets at least one run. In all units, that would exceed its share for slow builds.
_UNIT_PROBABILITY: Final = 0.2
# The work that every variant may take: a twentieth of a usual unit (journal/bugs/share-of-earlier-items.md).
_MIN_RUN_WORK: Final = 150_000


def has_regression_stage(unit: SearchUnit) -> bool:
    """Test whether `unit` is one of those that search around earlier items."""
    request = unit.request
    return bool(request.regressions) and Random(f"regressions {request.seed}").random() < _UNIT_PROBABILITY


class RegressionStage:
    """Its runs count as small scenarios, so they add nothing to the minimums of a gate."""

    def __init__(self, unit: SearchUnit) -> None:
        self._unit, self._random = unit, unit.create_random("regression variants")
        # A variant of `n` times the minimum completes in one unit of `n`, so its mean cost is small.
        self._work_limit = int(_MIN_RUN_WORK / (1 - unit.create_random("regression limit").random()))

    def run_iteration(self) -> None:
        """Run one variant of one earlier scenario."""
        unit = self._unit
        encoded = self._random.choice(unit.request.regressions)
        # The test of its fix reports a scenario that the plug-in rejects.
        with suppress_scenario_errors():
            parent = decode_scenario(encoded, unit.simulator.protocol)
            variant = NeighborGenerator(self._random, unit.simulator, [parent]).generate_variant()
            if trial := self._run_variant(variant):
                unit.counter.add_run(*trial, is_unique=False, is_small=True)

    def _run_variant(self, variant: Scenario) -> Trial | None:
        """Return None if `variant` exceeds the limit without a divergence. The sink sees that run too."""
        unit, has_shadows = self._unit, self._unit.feedback.shadows
        # Every run of a daemon exceeds the minimum, and its own limit is relative to an ordinary run.
        if not unit.simulator.protocol.has_connections and self._work_limit < tuning.MAX_RUN_WORK:
            nodes = range(len(variant.clients) * has_shadows)
            with suppress(ClockSkewError):
                result = run_with_shadows(unit.simulator, variant, nodes, work_limit=self._work_limit)
                if result.ending == "stopped" and not result.divergences:
                    return None
                if has_no_reports(result):
                    return Trial(variant, result)
        return unit.run_scenario(variant, has_shadows=has_shadows)
