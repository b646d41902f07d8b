"""The `inconclusive` reasons of a verdict. Their subjects hash stored codes, and never a message."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from typing import Final

from forkhunt.cluster.api import Decision, Reason, compute_id
from forkhunt.cluster.coordinator.gate import fixes, grouping, legacy_waivers
from forkhunt.cluster.coordinator.gate.reports import is_report_applicable, list_culprits
from forkhunt.cluster.coordinator.state import reruns
from forkhunt.cluster.coordinator.state.state import BuildState, CampaignState, CoordinatorState
from forkhunt.cluster.next_steps import ADMIN, NextStep, add_waiver_step, format_teams
from forkhunt.cluster.records import FixCheck
from forkhunt.model.fix_messages import format_fix_reason

# With these the bug probably remains, so the next step is to replay it, and not to close it.
_CONTRADICTING_CODES: Final = frozenset(("same_symptom", "repeated_output", "shadow_dispute", "substitution"))
# With these the builds are shown to have the problem or its file, and a closure would accept that for ever.
_UNCLOSABLE_CODES: Final = frozenset(("same_symptom", "unchanged_culprit"))
# With these the next step is to declare the culprit.
_BLAME_CODES: Final = frozenset(("tie", "unchanged_culprit"))
_REOPENED_CODE: Final = "reopened"
_REOPENED_MESSAGE: Final = "the bug returned after its fix or closure, and this fix has no evidence yet"
# By code, for CI logs and limited readers. These texts have no seed, height, kind or event.
_SUMMARIES: Final = {
    "same_cause": "the bug still occurs",
    "divergence": "these builds diverge",
    "blocking_report": "these builds have a blocking report",
    "rejected": "a stored scenario cannot run",
    "unreproduced": "the old builds no longer show the bug",
    "unchanged_culprit": "the faulty file is unchanged",
    "no_successor": "no build belongs to the faulty client",
    "shadow_dispute": "a new build fails or disagrees on the old inputs",
    "substitution": "a new build has a problem among the old builds",
    "repeated_output": "a new build repeats the suspected output",
    "same_symptom": "the symptom still occurs",
    "tie": "the culprit is unknown",
    "missing_sanitizer": "a sanitized variant is missing",
    "missed_nodes": "the run no longer gets as far",
    "missed_rules": "a fault no longer fires",
    "missed_transactions": "the old transactions are not accepted",
    "missed_request": "a request no longer works",
    "missed_votes": "the votes are no longer logged",
    "missed_values": "a value is no longer reported",
    "log_failure": "only a log line showed the bug",
    "weak_evidence": "the bug did not recur, but the evidence is weak",
    "ambiguous_hits": "the hits can be those of another bug",
    "untested_trigger": "no run takes a comparison that the bug needed",
    "untested_constant": "no run tests the new value of a constant that the bug needed",
    "untested_guard": "no run takes a new condition behind which the bug remains",
    "work_limit": "the runs are too expensive for the test",
    "step_error": "a variant ended with an error",
    "unverified_successor": "the fix in one build lacks evidence",
    "missing_change": "a build lacks code of the fix that was accepted earlier",
    "timeout": "the test did not finish",
    _REOPENED_CODE: "the bug returned after its fix or closure",
}


def find_untestable_waivers(state: CoordinatorState, builds: BuildState) -> dict[str, Decision]:
    """Return, by subject, the waivers on other builds of items that their own builds no longer show."""
    return {
        subject: waiver
        for key in sorted({origin.digest_key for origin in reruns.find_origins(state, builds)})
        for subject, waiver in state.waivers.get(key, {}).items()
        if subject.startswith(legacy_waivers.UNTESTABLE_KIND)
    }


def needs_fix(state: CoordinatorState, campaign: CampaignState, item: str) -> bool:
    """Test whether the verdict of `campaign` depends on the rechecks of `item`.

    A report that names its builds blocks by itself, until it is waived. That covers no successor of them.
    """
    if (report := fixes.find_tested_report(state, item)) is None:
        return True
    is_blocking = report.is_blocking or report.kind in campaign.spec.gate.blocking_reports
    builds = state.builds[campaign.build_set]
    checks = builds.rechecks[item].checks if item in builds.rechecks else ()
    has_successor = any(check.result.has_unverified_successor for check in checks)
    return is_blocking and (has_successor or not is_report_applicable(state, report, builds))


def find_inconclusive_fixes(
    state: CoordinatorState, campaign: CampaignState, builds: BuildState, waivers: Mapping[str, Decision]
) -> Iterator[Reason]:
    """Yield a reason for each item with an open check on `builds`, whether it is in `waivers` or not."""
    open_checks = {
        item: checks
        for item in builds.rechecks
        if (checks := fixes.assess_fix(state, builds, item).open_checks) and needs_fix(state, campaign, item)
    }
    commands = _format_closure_commands(state, campaign, open_checks)
    for item, checks in open_checks.items():
        codes = sorted({code for check in checks for code in _list_codes(check)})
        if all(code == "unreproduced" for code, _ in codes):
            subject = legacy_waivers.compute_untestable_subject(state, item)
        else:
            keys = sorted(set().union(*(check.required_keys for check in checks)))
            subject = compute_id("inconclusive", builds.id, item, codes, keys)
        if subject not in waivers:
            subject = legacy_waivers.find_waived_subject(state, builds, item, checks, waivers) or subject
        clients = list_culprits(state, item, state.builds[min(check.origin for check in checks)])
        owners = f" ({', '.join(clients)})" if clients else ""
        title = f"the fix of {item}{owners} is inconclusive"
        counts = format_counts(checks)
        summaries = dict.fromkeys(_SUMMARIES.get(code, code) for code, _ in codes)
        reason = Reason(
            "inconclusive",
            f"{title}: {'; '.join(describe_checks(checks))}; {counts}",
            subject,
            summary=f"{title}: {'; '.join(summaries)}; {counts}",
            item=item,
            clients=clients,
        )
        yield _add_next_step(reason, campaign.id, _collect_codes(checks), commands.get(item))


def _collect_codes(checks: Iterable[FixCheck]) -> set[str]:
    return {code for check in checks for code, _ in _list_codes(check)}


def _format_closure_commands(
    state: CoordinatorState, campaign: CampaignState, open_checks: Mapping[str, list[FixCheck]]
) -> dict[str, str]:
    """Return, for each item whose next step is a closure, one command that closes all with its cause."""
    other_codes = {"unverified_successor", *_CONTRADICTING_CODES, *_BLAME_CODES}
    items = sorted(item for item in open_checks if other_codes.isdisjoint(_collect_codes(open_checks[item])))
    links: dict[str, str] = {}
    for origin in sorted({check.origin for item in items for check in open_checks[item]}):
        links |= grouping.get_report_links(state, state.builds[origin])
    groups = defaultdict(list)
    for item in items:
        groups[grouping.list_merge_chain(state, links.get(item, item))[-1]].append(item)
    return {
        item: f"forkhunt findings close {' '.join(group)} --campaign {campaign.id} --reason TEXT"
        for group in groups.values()
        for item in group
    }


def _add_next_step(reason: Reason, campaign: str, codes: set[str], closure_command: str | None) -> Reason:
    item, teams = reason.item, format_teams(reason.clients, "or")
    if closure_command:
        action = "ask the client's team whether this release has the fix, then close the item"
        return NextStep(ADMIN, action, closure_command).add_to(reason)
    if "unverified_successor" in codes:
        # An item that reproduces cannot be closed.
        return add_waiver_step(reason, campaign, "ask the client's team whether the new build has the fix")
    if codes & _CONTRADICTING_CODES:
        action = "replay the bundle on the new build, in which the bug probably remains"
        step = NextStep(teams, action, f"forkhunt findings export {item}")
    else:
        action = "name the build that was at fault, or replace it if it is still among these"
        step = NextStep(ADMIN, action, f"forkhunt findings blame {item} BUILD --reason TEXT")
    return add_waiver_step(step.add_to(reason), campaign)


def find_closure_obstacle(checks: Iterable[FixCheck]) -> str | None:
    """Return a clause that says why no closure may accept the open `checks`, if there is a reason."""
    reasons = (reason for check in checks for reason in check.result.reasons)
    return min((format_fix_reason(item) for item in reasons if item.code in _UNCLOSABLE_CODES), default=None)


def describe_checks(checks: Iterable[FixCheck]) -> list[str]:
    """Return the distinct reasons of the open `checks` as sorted clauses."""
    return sorted(
        {
            text
            for check in checks
            for text in [*map(format_fix_reason, check.result.reasons)] or [_REOPENED_MESSAGE]
        }
    )


def format_counts(checks: list[FixCheck]) -> str:
    """Return a clause on the runs of the new builds in `checks`."""
    replay_count = sum(check.result.replay_count for check in checks)
    variant_count = sum(check.result.variant_count for check in checks)
    return f"runs on these builds: {replay_count:,} replayed, {variant_count:,} mutated"


def _list_codes(check: FixCheck) -> list[tuple[str, tuple[str, ...]]]:
    codes: list[tuple[str, tuple[str, ...]]] = [(item.code, item.clients) for item in check.result.reasons]
    return codes or [(_REOPENED_CODE, ())]
