"""Tells the hits of a finding from those of other bugs, on the builds on which it was saved."""

from functools import cached_property

from forkhunt.model.evidence import Mask
from forkhunt.model.scenario import Scenario
from forkhunt.observers.symptoms import is_fork, list_symptoms
from forkhunt.simulator.result import Hit
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage.attribution.behaviors import list_fork_violations
from forkhunt.triage.attribution.selection import create_attribution
from forkhunt.triage.causes.inspector import get_inspectors
from forkhunt.triage.causes.masks import MaskedRunner


def _list_symptom_keys(simulator: Simulator, hit: Hit) -> set[object]:
    """Return the rules that each client breaks in the fork `hit`, or without any, how its values differ."""
    rules: set[object] = {(item.client, item.rule) for item in list_fork_violations(simulator, hit)}
    return rules or {item.difference for item in list_symptoms(simulator.protocol, hit.divergence)}


class OldHitFilter:
    """`original` is the finding's hit on `simulator`, and `suspect` a client that can have its bug."""

    def __init__(self, simulator: Simulator, original: Hit, suspect: str) -> None:
        self._simulator, self._original, self._suspect = simulator, original, suspect
        self._symptom_keys = _list_symptom_keys(simulator, original)
        self._last_hits: list[Hit] = []

    def find_old_hit(self, simulator: Simulator, variant: Scenario) -> Hit | None:
        """Return a hit of `variant` with the finding's symptom and, if a mask removes that, its cause."""
        result = simulator.run(variant)
        self._last_hits = [Hit(variant, result, divergence) for divergence in result.divergences]
        own_hits = (
            hit
            for hit in self._last_hits
            if not self._symptom_keys.isdisjoint(_list_symptom_keys(simulator, hit))
            and (not self._mask or self._is_removed(simulator, hit, self._mask))
        )
        return next(own_hits, None)

    def find_unexplained_fork(self) -> Hit | None:
        """Return a fork of the last variant that breaks no rule, if the finding is a daemon's fork.

        A daemon's log shows the broken rule in only some forks of one bug.
        """
        protocol = self._simulator.protocol
        if not (protocol.has_connections and is_fork(protocol, self._original.divergence)):
            return None
        forks = (hit for hit in self._last_hits if is_fork(protocol, hit.divergence))
        return next((hit for hit in forks if not list_fork_violations(self._simulator, hit)), None)

    @property
    def has_mask(self) -> bool:
        """Whether an old hit has the finding's cause. Otherwise it can be one of any bug with its symptom."""
        return bool(self._mask)

    @cached_property
    def _mask(self) -> Mask:
        """The stored evidence can be that of other builds, so the original gets a diagnosis of its own."""
        simulator, original = self._simulator, self._original
        if not get_inspectors(simulator):
            return ()
        evidence = create_attribution(simulator, ()).diagnose_hit(simulator, original, self._suspect).evidence
        mask = evidence.get_mask() if evidence else ()
        return mask if mask and self._is_removed(simulator, original, mask) else ()

    def _is_removed(self, simulator: Simulator, hit: Hit, mask: Mask) -> bool:
        runner = MaskedRunner(get_inspectors(simulator)[mask[0].client], simulator)
        return runner.repeat_hit(hit, mask) is None
