"""What a verdict is worth, as text."""

from typing import Final

from forkhunt.cluster.api import CodeChanges, SearchSummary, Verdict

_MAX_NAMED_FUNCTIONS: Final = 5


def list_evidence_lines(verdict: Verdict) -> list[str]:
    """Return a line on the search of `verdict`, and one on the changes of each build."""
    if not (verdict.search and verdict.search.scenario_count):
        return []
    changes = (f"changes of {name}: {format_changes(item)}" for name, item in verdict.changes.items())
    return [f"searched: {format_search(verdict.search)}", *changes]


def format_search(search: SearchSummary) -> str:
    """Return one line on the size of a search, and on whether it still reached new states."""
    if search.late_state_count is None:
        trend = "too short, or without guidance, to tell whether states were still new"
    elif search.late_state_count:
        trend = (
            f"still reaching new states: {search.late_state_count:,} of {search.state_count:,} "
            f"in the last {search.late_scenario_count:,} scenarios"
        )
    else:
        trend = f"no new state in the last {search.late_scenario_count:,} scenarios"
    hours = f"{search.core_hours:,.0f}" if search.core_hours >= 100 else f"{search.core_hours:.3g}"
    return f"{search.scenario_count:,} scenarios in {hours} core-hours; {trend}"


def format_changes(changes: CodeChanges, limit: int | None = _MAX_NAMED_FUNCTIONS) -> str:
    """Return one line on the changed functions of a build, with the names of up to `limit`."""
    if changes.unavailable_reason:
        return f"unknown: {changes.unavailable_reason}"
    since = f"since {changes.base_build} of {changes.base_campaign}"
    if not changes.changed_count:
        return f"no function {since}"
    text = f"{changes.changed_count:,} function{'s' * (changes.changed_count > 1)} {since}"
    if not changes.unexecuted_count:
        return f"{text}; each one ran"
    names = [item.function for item in changes.unexecuted[:limit]]
    other_count = changes.unexecuted_count - len(names)
    return f"{text}; never ran: {', '.join(names)}" + (f" and {other_count:,} more" if other_count else "")
