"""Finds the waivers of inconclusive fixes that earlier releases stored, whose subjects hash English text.

Their checks run again and give codes. The text is still in the old records, so it gives the old subjects.
"""

from collections.abc import Container, Iterator, Sequence
from typing import Final

from forkhunt.cluster.api import compute_id, is_report_id
from forkhunt.cluster.coordinator.gate.fixes import find_tested_report
from forkhunt.cluster.coordinator.state.fix_state import LegacyRecheck
from forkhunt.cluster.coordinator.state.state import BuildState, CoordinatorState
from forkhunt.cluster.coordinator.state.waivers import classify_report
from forkhunt.cluster.records import FixCheck

# The prefix of the subject for an item that its own builds no longer show. Its waiver holds for all builds.
UNTESTABLE_KIND: Final = "untestable"
# Stored texts, which must never change.
_UNREPRODUCED_FINDING: Final = "on this version of forkhunt, the old builds do not diverge either"
_UNREPRODUCED_REPORT: Final = "on this version of forkhunt, the old builds do not show it either"


def compute_untestable_subject(state: CoordinatorState, item: str) -> str:
    """Return the subject for an `item` that its own builds no longer show, which is equal in all releases."""
    if is_report_id(item):
        return compute_id(UNTESTABLE_KIND, item)
    return compute_id(UNTESTABLE_KIND, item, sorted(state.reproductions[item]))


def find_waived_subject(
    state: CoordinatorState,
    builds: BuildState,
    item: str,
    checks: Sequence[FixCheck],
    waivers: Container[str],
) -> str | None:
    """Return an old subject in `waivers`, if these cover every reason of an earlier release for `item`."""
    if not (legacy := _get_latest_recheck(builds, item)[1]).reasons:
        return None
    if is_report_id(item):
        subjects = [
            next((key for key in _list_report_subjects(state, builds, item, *reason) if key in waivers), None)
            for reason in sorted(legacy.reasons)
        ]
        return subjects[0] if all(subjects) else None
    # A waiver does not cover a form that was saved after it.
    occurrences = (state.builds[check.origin].occurrences.get(item, ()) for check in checks)
    if not legacy.covered.issuperset(saved.occurrence.minimized for forms in occurrences for saved in forms):
        return None
    texts = sorted({text for text, _ in legacy.reasons})
    candidates = [compute_id("inconclusive", builds.id, item, texts)]
    candidates += [compute_untestable_subject(state, item)] if texts == [_UNREPRODUCED_FINDING] else []
    return next((key for key in candidates if key in waivers), None)


def _get_latest_recheck(builds: BuildState, item: str) -> tuple[int, LegacyRecheck]:
    """Return the highest `check_version` that had a reason, and its result. It outdated earlier waivers."""
    by_version = builds.legacy_rechecks.get(item, {})
    version = max((key for key, legacy in by_version.items() if legacy.reasons), default=0)
    return version, by_version.get(version, LegacyRecheck())


def _list_report_subjects(
    state: CoordinatorState, builds: BuildState, item: str, text: str, task_id: str
) -> Iterator[str]:
    """Yield each subject whose waiver covered the reason `text` of the report `item`."""
    if _get_latest_recheck(builds, item)[0] == 0:
        yield compute_id("inconclusive", builds.id, text)
    report = find_tested_report(state, item)
    # A waiver also covered the reports with the same reason and the same cause.
    for other_id in sorted(builds.legacy_rechecks):
        other, legacy = find_tested_report(state, other_id), _get_latest_recheck(builds, other_id)[1]
        is_same_cause = report and other and classify_report(state, report, [other]) == "covered"
        if other_id == item or (is_same_cause and any(text == reason for reason, _ in legacy.reasons)):
            yield compute_id("inconclusive", builds.id, text, other_id)
            if text.endswith(_UNREPRODUCED_REPORT):
                yield compute_id(UNTESTABLE_KIND, other_id)
    # A report without a fingerprint had the id of the task in its subject.
    yield compute_id("inconclusive", builds.id, text, task_id)
    if text.endswith(_UNREPRODUCED_REPORT):
        yield compute_id(UNTESTABLE_KIND, task_id.removesuffix(builds.id))
