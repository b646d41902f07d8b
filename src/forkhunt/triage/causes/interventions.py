"""Searches for switches that remove a difference: in the suspect, or in a reference."""

from collections.abc import Mapping

import numpy as np

from forkhunt.model.evidence import Intervention
from forkhunt.observers.tapes.replay import FAILED, OBSERVED
from forkhunt.triage import tuning
from forkhunt.triage.causes.baseline import Baseline
from forkhunt.triage.causes.differences import Difference
from forkhunt.triage.causes.replays import BuildReplayer, Switches


def is_repaired(
    replayer: BuildReplayer,
    difference: Difference,
    switches: Switches,
    *,
    is_local: bool = False,
    is_complete: bool = False,
    fuel_limit: int = tuning.MAX_STEP_FUEL,
) -> bool:
    """Test whether `switches` give the build of `replayer` the digest of the other side of `difference`.

    `is_local` sets them only for the step that differs. `is_complete` also compares the steps after it.
    """
    is_suspect, column = replayer.client == difference.client, difference.column
    own, step = difference.digests[replayer.client], difference.step
    others = difference.references if is_suspect else (difference.client,)
    base = difference.switches if is_suspect else ()
    for expected in {difference.get_digest(name): difference.digests[name] for name in others}.values():
        with replayer.open_tape(difference.tape, base if is_local else base + switches, fuel_limit) as player:
            # An earlier difference can have another cause, so either digest is allowed there.
            if player.advance(step, own, expected, column):
                with replayer.set_switches(switches):
                    if player.advance(len(own) if is_complete else step + 1, expected, expected, column):
                        return True
    return False


def _choose_fuel_limit(replayer: BuildReplayer, difference: Difference) -> int:
    """Return a low limit that the tape stays well below. Endless loops are most of a search's cost."""
    fuel_limit = tuning.MIN_STEP_FUEL
    while fuel_limit < tuning.MAX_STEP_FUEL:
        with replayer.open_tape(difference.tape, (), fuel_limit // 2) as player:
            if player.advance(difference.step + 1):
                break
        fuel_limit *= 2
    return fuel_limit


def _search_build(
    replayer: BuildReplayer, baseline: Baseline, difference: Difference, *, is_local: bool = False
) -> list[Intervention]:
    """Return all interventions in one build, the best first."""
    if difference.get_digest(replayer.client) == FAILED:
        return []
    base = difference.switches if replayer.client == difference.client else ()
    before, during = replayer.count_executions(difference.tape, [difference.step, difference.step + 1], base)
    executed = np.flatnonzero(during[: replayer.comparison_switch_count] if is_local else before | during)
    fuel_limit = _choose_fuel_limit(replayer, difference)
    ranked = []
    for switches in dict.fromkeys(
        group for switch in executed for group in replayer.list_groups(int(switch))
    ):
        if is_repaired(replayer, difference, switches, is_local=is_local, fuel_limit=fuel_limit):
            broken_count = baseline.count_broken_tapes(replayer.client, difference.client, switches)
            is_complete = is_repaired(replayer, difference, switches, is_local=is_local, is_complete=True)
            # Of equals, the one that passing tapes exercise most removes the fault for the most inputs.
            use_count = baseline.count_reaching_tapes(replayer.client, difference.client, switches)
            rank = broken_count, not is_complete, -use_count, -len(switches)
            ranked.append((rank, Intervention(replayer.client, switches, broken_count, is_local)))
    return [intervention for _, intervention in sorted(ranked, key=lambda pair: pair[0])]


def find_interventions(
    replayers: Mapping[str, BuildReplayer], baseline: Baseline, difference: Difference
) -> list[Intervention]:
    """Return the interventions for `difference`, the best first. An exact one ends the search."""
    suspect, found = replayers[difference.client], []
    # The smallest reference is the cheapest.
    for replayer in (
        suspect,
        *sorted(map(replayers.__getitem__, difference.references), key=BuildReplayer.get_size),
    ):
        found += _search_build(replayer, baseline, difference)
        if any(each.is_exact for each in found):
            break
    found.sort(key=lambda each: each.broken_count)
    if difference.column == OBSERVED and not any(each.is_exact for each in found):
        found += _search_build(suspect, baseline, difference, is_local=True)
    return found


def select_interventions(interventions: list[Intervention]) -> tuple[Intervention, ...]:
    """Return those that identify the cause: nearly as good as the best, or local. Others fit many bugs."""
    limit = min(tuning.MAX_BROKEN_COUNT, 2 * interventions[0].broken_count + 1) if interventions else 0
    selected = [each for each in interventions if not each.is_local and each.broken_count <= limit]
    local = [each for each in interventions if each.is_local]
    return (*selected[: tuning.MAX_KEPT_INTERVENTIONS], *local[: tuning.MAX_KEPT_INTERVENTIONS])
