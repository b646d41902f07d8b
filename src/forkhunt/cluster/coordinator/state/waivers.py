"""Which reports of one symptom a waiver covers. An error here gives `clean`, so doubt means no."""

from collections.abc import Sequence
from typing import Literal, get_args

from forkhunt.cluster.coordinator.state.state import CoordinatorState
from forkhunt.cluster.records import ReportAdded
from forkhunt.model.finding import ReportForm

# "unknown": the evidence neither ties a report to a waived cause, nor shows that it has another.
# "similar": a failure has all the evidence of a waived one, as another bug in the same code would.
Coverage = Literal["covered", "similar", "unknown", "different"]


def classify_report(state: CoordinatorState, report: ReportAdded, waived: Sequence[ReportAdded]) -> Coverage:
    """Compare `report` with the `waived` ones of its symptom."""
    relations = {_compare_reports(state, report, other) for other in waived}
    ranked: tuple[Coverage, ...] = get_args(Coverage)
    return min(relations, key=ranked.index, default="different")


def has_equal_code(form: ReportForm, waived_form: ReportForm) -> bool:
    """Test whether `form` is shown to fail after the code of `waived_form`, and no other."""
    return bool(form.code_path and waived_form.code_path and waived_form.code_path.covers(form.code_path))


def _compare_reports(state: CoordinatorState, report: ReportAdded, waived: ReportAdded) -> Coverage:
    if report.fingerprint and (report.fingerprint, report.message) == (waived.fingerprint, waived.message):
        return "covered"
    form, waived_form = (state.builds[item.build_set].report_forms.get(item.id) for item in (report, waived))
    if report.fingerprint and report.failure_frames != waived.failure_frames:
        return "different"
    if form is None or not form.is_testable:
        return "unknown"
    if waived_form is None or not waived_form.is_testable or form.is_exact > waived_form.is_exact:
        return "different"
    coverage = _compare_evidence(state, report, form, waived, waived_form)
    if coverage != "covered" or report.kind != "client_failure":
        return coverage
    # Every bug that one assertion detects has its backtrace and its switch.
    if not has_equal_code(form, waived_form):
        return "unknown"
    return "covered" if report.is_legacy else "similar"


def _compare_evidence(
    state: CoordinatorState,
    report: ReportAdded,
    form: ReportForm,
    waived: ReportAdded,
    waived_form: ReportForm,
) -> Coverage:
    if not form.is_exact:
        return (
            "covered" if form.backtrace == waived_form.backtrace and not waived_form.is_exact else "unknown"
        )
    switches = _list_switches(state, report, form, waived)
    expected = _list_switches(state, waived, waived_form, report)
    # Two bugs can share the switches on their way to the symptom.
    if expected and expected == switches:
        return "covered"
    return "different" if switches - expected else "unknown"


def _list_switches(
    state: CoordinatorState, report: ReportAdded, form: ReportForm, other: ReportAdded
) -> set[tuple[str, int]]:
    """Return the switches of `form`, each with its digest, in the builds that both reports have."""
    builds, other_builds = (state.builds[item.build_set].build_set.builds for item in (report, other))
    digests = {build.digest for build in other_builds.values()}
    switches = ((builds[client].digest, switch) for client, switch in form.list_switches())
    return {(digest, switch) for digest, switch in switches if digest in digests}
