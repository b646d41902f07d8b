"""Tests whether the new builds repeat the old run of an item, up to its faulty step.

Such a release has no shift in timing, and none in a stored or sent state, that could hide the bug.
"""

from msgspec import structs

from forkhunt.model.events import CHECK_PREFIX
from forkhunt.model.scenario import Crash
from forkhunt.model.violation import Violation
from forkhunt.simulator.run import NEVER
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage.detection.reports import ReportEvidence
from forkhunt.triage.verification.exercise import ObservedRun, observe_run


def _list_first_times(run: ObservedRun) -> dict[int, dict[bytes, int]]:
    """Return, by height, when any node first reported each value."""
    by_height: dict[int, dict[bytes, int]] = {}
    for (_, height), values in run.values.items():
        times_ms = by_height.setdefault(height, {})
        times_ms.update(
            {value: min(time_ms, times_ms.get(value, time_ms)) for value, time_ms in values.items()}
        )
    return by_height


def _find_end(evidence: ReportEvidence | None, old: ObservedRun) -> tuple[int, int | None]:
    """Return the time at which `old` had `evidence`, and for a wrong value, the first height with one."""
    old_times = _list_first_times(old)
    if len(old_times.get(getattr(evidence, "height", 0), ())) > 1:
        # A node that restarts can contradict itself before it disagrees with the others.
        height = min(height for height, times_ms in old_times.items() if len(times_ms) > 1)
        return sorted(old_times[height].values())[1], height
    if isinstance(evidence, Violation) and evidence.onset_ms is not None:
        return min(evidence.onset_ms, evidence.time_ms), None
    last_ms = max((time_ms for times_ms in old_times.values() for time_ms in times_ms.values()), default=0)
    return getattr(evidence, "time_ms", last_ms + 1), None


def _has_same_events(old: ObservedRun, new: ObservedRun, end_ms: int, faulty_height: int | None) -> bool:
    """Test whether `new` has all that `old` logged and finalized before `end_ms`, in the same millisecond."""

    def list_events(run: ObservedRun) -> set[object]:
        """A log line can have the faulty value. `_find_missing_output` compares the files."""
        events = (item for item in run.result.events if item.time_ms < end_ms and not item.is_file_operation)
        values = (
            (node, height, value, time_ms)
            for (node, height), times_ms in run.values.items()
            for value, time_ms in times_ms.items()
            if time_ms < end_ms and (faulty_height is None or height < faulty_height)
        )
        return {*(item._replace(detail="") for item in events), *values}

    # A node that fails or stalls omits events before its symptom shows.
    events = list_events(old)
    if faulty_height is None:
        return bool(events) and events <= list_events(new)
    # Another value, such as a block id, can be what the bug needs.
    old_values, new_values = (_list_first_times(run).get(faulty_height, {}).keys() for run in (old, new))
    return bool(new_values) and new_values <= old_values and events <= list_events(new)


def _find_missing_output(old: ObservedRun, new: ObservedRun) -> int:
    """Return the time of the first write or message that only `old` has, before `new` has ended."""
    end_ms = max((time_ms for time_ms, *_ in new.outputs), default=NEVER)
    return min((time_ms for time_ms, *_ in old.outputs - new.outputs if time_ms <= end_ms), default=NEVER)


def follows_old_run(
    evidence: ReportEvidence | None,
    old_simulator: Simulator,
    old: ObservedRun,
    simulator: Simulator,
    new: ObservedRun,
) -> bool:
    """Test whether `new` has the events, writes and messages of `old`, until that one had `evidence`."""
    # What a torn write leaves depends on the writes that a release adds.
    if any(
        isinstance(rule, Crash) and (rule.disk == "tear" or rule.torn_writes) for rule in old.scenario.rules
    ):
        return False
    end_ms, faulty_height = _find_end(evidence, old)
    # A check of a write ends the run sooner if it passes.
    end_ms = min(
        [end_ms, *(item.time_ms for item in new.result.events if item.name.startswith(CHECK_PREFIX))]
    )
    if not _has_same_events(old, new, end_ms, faulty_height):
        return False
    if faulty_height is not None:
        # A node can store or send the faulty value as soon as it has the previous height.
        end_ms = min([end_ms, *_list_first_times(old).get(max(1, faulty_height - 1), {}).values()])
    if _find_missing_output(old, new) >= end_ms:
        return True
    # As with shadows, an earlier difference is the faulty step if it needs the rules of the minimized form.
    plain_runs = (
        observe_run(item, structs.replace(run.scenario, rules=()), has_outputs=True)
        for item, run in ((old_simulator, old), (simulator, new))
    )
    return bool(old.scenario.rules) and _find_missing_output(*plain_runs) == NEVER
