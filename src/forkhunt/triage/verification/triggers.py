"""Looks for a condition that made the old run fail, and that a successor has kept without any run taking it.

A release that moves a bug to other inputs, or hides it behind other timing, passes every run as a true fix
does. Only its code differs (journal/decisions/untested-triggers.md).
"""

from collections.abc import Iterable, Iterator
from typing import Final

from forkhunt.model.failures import list_failure_frames
from forkhunt.model.fixes import FixReason
from forkhunt.model.scenario import Scenario
from forkhunt.runtimes.wasm import conditions
from forkhunt.runtimes.wasm.conditions import Outcome
from forkhunt.runtimes.wasm.probes import ProbedRuntime, Probes
from forkhunt.runtimes.wasm.runtime import WasmRuntime
from forkhunt.runtimes.work_clock import exclude_work
from forkhunt.simulator.result import ClientFailure
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage import tuning
from forkhunt.triage.verification.build_comparison import BuildComparison
from forkhunt.triage.verification.culprits import Roles
from forkhunt.triage.verification.exercise import list_missed_inputs, observe_run
from forkhunt.triage.verification.forms import Form
from forkhunt.triage.verification.shadow_checks import ShadowChecker

# The analysis of a finding has compiled this variant of a build already.
SWITCH_PROBES: Final = Probes.COMPARISONS | Probes.STORES | Probes.CALLS


@exclude_work()
def _load_probed_runtimes(simulator: Simulator, names: Iterable[str]) -> dict[str, ProbedRuntime]:
    runtimes = ((name, simulator.runtimes[name]) for name in names)
    return {
        name: ProbedRuntime(runtime.build, SWITCH_PROBES, fuel_limit=tuning.MAX_STEP_FUEL)
        for name, runtime in runtimes
        if isinstance(runtime, WasmRuntime)
    }


def _collect_outcomes(runtime: ProbedRuntime) -> set[Outcome]:
    return conditions.collect_outcomes(runtime.build, runtime.tables.comparison_counts)


class TriggerChecker:
    """Implements `CodeCheck` for *triggers*: the outcomes of a culprit's comparisons that `form` needs."""

    def __init__(self, comparison: BuildComparison, form: Form, roles: Roles) -> None:
        self._form, self._simulator, pairs = form, comparison.simulator, roles.list_changed_successions()
        self._old = _load_probed_runtimes(form.simulator, dict.fromkeys(old for old, _ in pairs))
        # Runs select a probed runtime by its digest, so one name stands for all builds that have it.
        names = {self._simulator.digests[new]: new for _, new in pairs}
        pairs = [(old, names[self._simulator.digests[new]]) for old, new in pairs]
        self._new = _load_probed_runtimes(self._simulator, names.values())
        self._old_simulator = form.simulator.copy_with_runtimes(self._old)
        self._triggers: dict[tuple[str, Outcome], bool] = {}
        # By successor and by its outcome: the culprit and the outcome that this one stands for.
        self._untested: dict[str, dict[Outcome, tuple[str, Outcome]]] = {name: {} for name in self._new}
        # Whether a successor that has kept a trigger would be noticed.
        self.is_complete = bool(pairs) and bool(self._old) and self._is_shown()
        if not self.is_complete:
            return
        for old, new in pairs:
            if old not in self._old or new not in self._new:
                self.is_complete = False
                continue
            outcomes = _collect_outcomes(self._old[old])
            kept = conditions.map_outcomes(self._old[old].build, outcomes, self._new[new].build)
            self.is_complete &= 2 * len(kept) >= len(outcomes)
            self._untested[new] |= {
                other: (old, outcome)
                for outcome, other in kept.items()
                if not self._is_assertion(outcome, other)
            }

    def is_pending(self, run_count: int) -> bool:
        # Ordinary runs take most outcomes, which spares each of those an experiment.
        is_early = run_count < tuning.EARLY_TRIGGER_VARIANT_COUNT
        return any(self._untested.values() if is_early else self._list_triggers())

    def run_scenario(self, simulator: Simulator, scenario: Scenario) -> bool:
        # Among old builds, a successor has the name of its predecessor.
        probed = {self._simulator.digests[name]: runtime for name, runtime in self._new.items()}
        runtimes = {name: probed[digest] for name, digest in simulator.digests.items() if digest in probed}
        simulator.copy_with_runtimes(runtimes).run(scenario)
        return self._remove_tested_outcomes()

    def run_corrected_shadows(self, shadows: ShadowChecker) -> None:
        """Count the outcomes that the successors take on the inputs of the old run, which they have passed.

        The bug of another old build can have caused those inputs, and then no new cluster has them.
        """
        if any(self._untested.values()):
            shadows.run_probed_shadows(self._new)
            self._remove_tested_outcomes()

    def _remove_tested_outcomes(self) -> bool:
        """Return whether the successors have taken an outcome that was untested."""
        count = sum(map(len, self._untested.values()))
        for name, runtime in self._new.items():
            for outcome in _collect_outcomes(runtime):
                self._untested[name].pop(outcome, None)
        return sum(map(len, self._untested.values())) < count

    def find_untested_code(self) -> FixReason | None:
        for name, outcome in self._list_triggers():
            location = outcome.condition.location.format_text()
            return FixReason("untested_trigger", (name,), (("location", location),))
        return None

    def _list_triggers(self) -> Iterator[tuple[str, Outcome]]:
        """Yield each untested outcome that stands for a trigger, with its successor."""
        for name, outcomes in self._untested.items():
            for outcome, origin in sorted(outcomes.items(), key=repr):
                if origin not in self._triggers:
                    self._triggers[origin] = self._is_trigger(*origin)
                if self._triggers[origin]:
                    yield name, outcome

    def _is_shown(self) -> bool:
        return self._form.find_hit(self._old_simulator, self._form.scenario) is not None

    def _is_assertion(self, outcome: Outcome, kept_outcome: Outcome) -> bool:
        """A fix keeps the check that detected its bug, and no run then fails that check."""
        failure, location = self._form.hit and self._form.hit.evidence, outcome.condition.location
        return (
            isinstance(failure, ClientFailure)
            and outcome.condition.constants == kept_outcome.condition.constants
            and any(f" {location.function} " in f"{frame} " for frame in list_failure_frames(failure.message))
        )

    def _is_trigger(self, culprit: str, outcome: Outcome) -> bool:
        """Test whether the opposite of `outcome` removes the item, and the nodes still get past it."""
        hit, runtime, simulator = self._form.hit, self._old[culprit], self._old_simulator
        assert hit is not None
        conditions.invert_outcome(runtime.build, outcome, runtime.tables.comparison_switches)
        try:
            if self._is_shown():
                return False
            run = observe_run(simulator, hit.scenario)
        finally:
            runtime.clear_switches()
        return {item.node for item in run.result.failures} <= {
            item.node for item in hit.result.failures if item != hit.evidence
        } and not list_missed_inputs(simulator.protocol, hit, run, (), ())
