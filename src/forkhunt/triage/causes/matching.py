"""Decides, by replaying its tapes, whether known causes explain a difference.

A shared client and symptom is never enough: a rare bug can have both in common with a frequent one.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from functools import cached_property
from itertools import chain
from typing import NamedTuple

from forkhunt.model.behavior import Behavior
from forkhunt.model.evidence import Evidence, Intervention
from forkhunt.model.finding import Cause
from forkhunt.triage import tuning
from forkhunt.triage.causes.differences import Difference
from forkhunt.triage.causes.inspector import Inspector
from forkhunt.triage.causes.interventions import is_repaired
from forkhunt.triage.causes.replays import Switches


class CauseMatch(NamedTuple):
    """With `is_ambiguous`, the evidence fits `cause`, but could also fit another bug."""

    cause: Cause
    is_ambiguous: bool = False


class _Profile(NamedTuple):
    cause: Cause
    client: str
    kind: str
    symptoms: set[Behavior]
    features: tuple[tuple[int, int], ...]


class Matcher:
    """Tests those of `known_causes` that have evidence for the builds of `inspector`."""

    def __init__(self, inspector: Inspector, known_causes: Iterable[Cause]) -> None:
        self._inspector = inspector
        self._known = [(cause, found) for cause in known_causes if (found := inspector.get_evidence(cause))]

    @property
    def _full_margin(self) -> int:
        return min(2, len(self._inspector.replayers) - 1)

    def __bool__(self) -> bool:
        return bool(self._known)

    def _list_interventions(
        self, client: str, *, is_exact: bool
    ) -> Iterator[tuple[Intervention, Cause, Evidence]]:
        """Yield each cause's best intervention first, then each one's second."""
        seen = set()
        for index in range(2 * tuning.MAX_KEPT_INTERVENTIONS):
            for cause, evidence in self._known:
                for each in evidence.interventions[index : index + 1] if evidence.client == client else ():
                    if each.is_exact == is_exact and each not in seen:
                        seen.add(each)
                        yield each, cause, evidence

    def _list_repairs(self, client: str) -> dict[Switches, Cause]:
        """Return the best exact intervention of each cause that has one in its own `client`."""
        best = (
            (each.interventions[0], cause)
            for cause, each in self._known
            if each.is_exact and each.client == client
        )
        return {each.switches: cause for each, cause in best if each.client == client}

    def remove_known_part(self, difference: Difference) -> tuple[Difference | None, Cause | None]:
        """Repair all known causes at once. Return what remains, and one of the causes that had an effect."""
        replayer, repairs = (
            self._inspector.replayers[difference.client],
            self._list_repairs(difference.client),
        )
        if not repairs:
            return difference, None

        def has_effect(remainder: Difference | None) -> bool:
            return remainder is None or (remainder.step, remainder.get_digest(replayer.client)) != (
                difference.step,
                difference.get_digest(replayer.client),
            )

        remainder = difference.apply_switches(replayer, sum(repairs, ()))
        if not has_effect(remainder):
            return difference, None
        effective = (
            cause
            for switches, cause in repairs.items()
            if has_effect(difference.apply_switches(replayer, switches))
        )
        return remainder, next(effective, next(iter(repairs.values())))

    def _match_interventions(self, difference: Difference, *, is_exact: bool) -> CauseMatch | None:
        for each, cause, evidence in self._list_interventions(difference.client, is_exact=is_exact):
            replayer = self._inspector.replayers[each.client]
            is_eligible = each.client in (difference.client, *difference.references)
            if (
                is_eligible
                and (is_exact or evidence.kind == difference.kind)
                and is_repaired(replayer, difference, each)
            ):
                return CauseMatch(
                    cause,
                    not (is_exact and is_repaired(replayer, difference, each, is_complete=True)),
                )
        return None

    @cached_property
    def _profiles(self) -> list[_Profile]:
        """The feature sets of the causes that have no better evidence: of each analysis, and of most."""
        groups: defaultdict[tuple[str, str, str], list[tuple[Cause, Evidence]]] = defaultdict(list)
        for cause, evidence in self._known:
            if not any(each.is_exact or each.is_local for each in evidence.interventions):
                groups[cause.signature, evidence.client, evidence.kind].append((cause, evidence))
        profiles = []
        for (_, client, kind), members in groups.items():
            symptoms = {
                symptom for cause, evidence in members for symptom in (cause.behavior, *evidence.symptoms)
            }
            feature_sets = list(dict.fromkeys(evidence.features for _, evidence in members))
            counts = Counter(switch for features in feature_sets for switch, _ in features)
            limit = tuning.MIN_COMMON_SHARE * len(feature_sets)
            common = tuple(pair for pair in dict(chain(*feature_sets)).items() if counts[pair[0]] >= limit)
            profiles += [
                _Profile(members[0][0], client, kind, symptoms, each)
                for each in (*feature_sets, *filter(None, [common]))
            ]
        return profiles

    def measure_reached_shares(self, difference: Difference) -> dict[int, float]:
        """Return, by index of each feature set that applies to `difference`, the share that it reaches."""
        key = difference.client, difference.kind
        eligible = {
            index: each.features
            for index, each in enumerate(self._profiles)
            if (each.client, each.kind) == key
        }
        counts = self._inspector.count_executions(difference) if eligible else ()
        return {
            index: 1
            - sum(weight for switch, weight in features if not counts[switch])
            / max(1, sum(weight for _, weight in features))
            for index, features in eligible.items()
        }

    def _match_features(self, difference: Difference, behaviors: Sequence[Behavior]) -> CauseMatch | None:
        shares = self.measure_reached_shares(difference)
        for index in sorted(shares, key=shares.__getitem__, reverse=True):
            profile = self._profiles[index]
            has_symptom = difference.kind != "execution" or not profile.symptoms.isdisjoint(behaviors)
            if has_symptom and shares[index] >= tuning.MIN_CONTAINED_SHARE:
                return CauseMatch(profile.cause, is_ambiguous=True)
        return None

    def match_exactly(self, difference: Difference) -> CauseMatch | None:
        """Return the cause whose exact intervention removes `difference`, alone or with those of others."""
        # A reference that a known repair brings to the suspect's side shows that the majority is wrong.
        for reading in difference.list_readings(doubts_majority=True):
            remainder, cause = self.remove_known_part(reading)
            if remainder is None and cause is not None:
                return CauseMatch(cause)
            if reading is not difference and difference.margin > 1:
                continue
            for each in (reading, remainder) if remainder and cause else (reading,):
                match = self._match_interventions(each, is_exact=True)
                # An incomplete repair of the first difference leaves the remainder to be explained.
                if match and (each is remainder or not match.is_ambiguous):
                    return match
        return None

    def match_loosely(self, difference: Difference, behaviors: Sequence[Behavior]) -> CauseMatch | None:
        """Return a cause that `difference` resembles. `behaviors` are the symptoms of its divergence."""
        for reading in difference.list_readings():
            remainder = self.remove_known_part(reading)[0] or reading
            if match := self._match_interventions(remainder, is_exact=False) or self._match_features(
                remainder, behaviors
            ):
                return match
        return None

    def match_entangled(
        self, differences: Sequence[Difference], behaviors: Sequence[Behavior]
    ) -> CauseMatch | None:
        """Return a known cause with the client and symptom, if known bugs obscure all of `differences`.

        Such hits are frequent, costly to analyze and seldom new, and a new bug has plain hits too.
        """
        if not all(
            each.margin < self._full_margin or self.remove_known_part(each)[1] for each in differences
        ):
            return None
        clients, is_fork = {each.client for each in differences}, behaviors[0].is_other_decision
        causes = [
            cause
            for cause, evidence in self._known
            if evidence.client in clients and cause.is_fork == is_fork
        ]
        seen = {
            symptom for cause, evidence in self._known for symptom in (cause.behavior, *evidence.symptoms)
        }
        if not causes or not (is_fork or seen.issuperset(behaviors)):
            return None
        return CauseMatch(max(causes, key=lambda cause: cause.behavior in behaviors), is_ambiguous=True)
