"""Searches for switches that remove a difference: in the suspect, or in a reference."""

from collections.abc import Mapping
from enum import IntEnum
from typing import NamedTuple

import numpy as np

from forkhunt.model.evidence import Intervention
from forkhunt.observers.tapes.replay import FAILED, OBSERVED
from forkhunt.triage import tuning
from forkhunt.triage.causes.baseline import Baseline
from forkhunt.triage.causes.differences import Difference
from forkhunt.triage.causes.replays import BuildReplayer, Switches


class Effect(IntEnum):
    """What switches do to a difference. BREAKS: the build fails, or differs at an earlier step."""

    BREAKS, NONE, CHANGES, REPAIRS = range(4)


class SearchResult(NamedTuple):
    """`interventions` has the best first. The suspect's `influential` switches change the output."""

    interventions: list[Intervention]
    influential: list[int]


def measure_effect(
    replayer: BuildReplayer,
    difference: Difference,
    switches: Switches,
    *,
    is_local: bool = False,
    is_complete: bool = False,
    fuel_limit: int = tuning.MAX_STEP_FUEL,
) -> Effect:
    """Test whether `switches` give the build of `replayer` the digest of the other side of `difference`.

    `is_local` sets them only for the step that differs. `is_complete` also compares the steps after it.
    """
    is_suspect, column = replayer.client == difference.client, difference.column
    own, step = difference.digests[replayer.client], difference.step
    others = difference.references if is_suspect else (difference.client,)
    base, effect = difference.switches if is_suspect else (), Effect.BREAKS
    for expected in {difference.get_digest(name): difference.digests[name] for name in others}.values():
        with replayer.open_tape(difference.tape, base if is_local else base + switches, fuel_limit) as player:
            # An earlier difference can have another cause, so either digest is allowed there.
            if not player.advance(step, own, expected, column):
                continue
            with replayer.set_switches(switches):
                if not player.advance(step + 1):
                    continue
                effect = Effect.NONE if player.digests[step, column] == own[step, column] else Effect.CHANGES
                if player.digests[step, column] == expected[step, column] and (
                    not is_complete or player.advance(len(own), expected, expected, column)
                ):
                    return Effect.REPAIRS
    return effect


def is_repaired(
    replayer: BuildReplayer, difference: Difference, intervention: Intervention, *, is_complete: bool = False
) -> bool:
    """Test whether `intervention`, which is for the build of `replayer`, removes `difference`."""
    switches, is_local = intervention.switches, intervention.is_local
    return (
        measure_effect(replayer, difference, switches, is_local=is_local, is_complete=is_complete)
        == Effect.REPAIRS
    )


def _choose_fuel_limit(replayer: BuildReplayer, difference: Difference) -> int:
    """Return a low limit that the tape stays well below. Endless loops are most of a search's cost."""
    fuel_limit = tuning.MIN_STEP_FUEL
    while fuel_limit < tuning.MAX_STEP_FUEL:
        with replayer.open_tape(difference.tape, (), fuel_limit // 2) as player:
            if player.advance(difference.step + (difference.get_digest(replayer.client) != FAILED)):
                break
        fuel_limit *= 2
    return fuel_limit


def _search_build(
    replayer: BuildReplayer, baseline: Baseline, difference: Difference, *, is_local: bool = False
) -> SearchResult:
    base = difference.switches if replayer.client == difference.client else ()
    before, during = replayer.count_executions(difference.tape, [difference.step, difference.step + 1], base)
    executed = np.flatnonzero(during[: replayer.comparison_switch_count] if is_local else before | during)
    # A long tape has budget only for some sites. Those that few passing tapes reach are the likeliest.
    reach_counts = np.count_nonzero(baseline.get_counts(replayer.client, difference.client)[executed], axis=1)
    limit = max(tuning.MIN_SEARCHED_SITE_COUNT, tuning.MAX_SEARCHED_STEP_COUNT // (difference.step + 1))
    executed = np.sort(executed[np.argsort(reach_counts, kind="stable")[:limit]])
    fuel_limit = _choose_fuel_limit(replayer, difference)
    ranked = []
    influential: list[int] = []
    for switches in dict.fromkeys(
        group for switch in executed for group in replayer.list_groups(int(switch))
    ):
        effect = measure_effect(replayer, difference, switches, is_local=is_local, fuel_limit=fuel_limit)
        if effect >= Effect.CHANGES and len(switches) == 1:
            influential += switches
        if effect == Effect.REPAIRS:
            broken_count = baseline.count_broken_tapes(replayer.client, difference.client, switches)
            intervention = Intervention(replayer.client, switches, broken_count, is_local)
            is_complete = is_repaired(replayer, difference, intervention, is_complete=True)
            # Of equals, the one that passing tapes exercise most removes the fault for the most inputs.
            use_count = baseline.count_reaching_tapes(replayer.client, difference.client, switches)
            ranked.append(((broken_count, not is_complete, -use_count, -len(switches)), intervention))
    return SearchResult([each for _, each in sorted(ranked, key=lambda pair: pair[0])], influential)


def find_interventions(
    replayers: Mapping[str, BuildReplayer],
    baseline: Baseline,
    difference: Difference,
    *,
    searches_references: bool,
) -> SearchResult:
    """Search the suspect and, unless it has an exact intervention, the references."""
    suspect = replayers[difference.client]
    found, influential = _search_build(suspect, baseline, difference)
    # Any switch that makes a reference fail would resemble a suspect that fails.
    if (
        searches_references
        and not any(each.is_exact for each in found)
        and difference.get_digest(suspect.client) != FAILED
    ):
        for name in difference.references[: tuning.MAX_SEARCHED_REFERENCE_COUNT]:
            found += _search_build(replayers[name], baseline, difference).interventions
        found.sort(key=lambda each: each.broken_count)
    if difference.column == OBSERVED and not any(each.is_exact for each in found):
        found += _search_build(suspect, baseline, difference, is_local=True).interventions
    return SearchResult(found, influential)


def select_interventions(interventions: list[Intervention]) -> tuple[Intervention, ...]:
    """Return those that identify the cause: nearly as good as the best, or local. Others fit many bugs."""
    limit = min(tuning.MAX_BROKEN_COUNT, 2 * interventions[0].broken_count + 1) if interventions else 0
    selected = [each for each in interventions if not each.is_local and each.broken_count <= limit]
    local = [each for each in interventions if each.is_local]
    return (*selected[: tuning.MAX_KEPT_INTERVENTIONS], *local[: tuning.MAX_KEPT_INTERVENTIONS])
