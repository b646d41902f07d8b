"""Words the result of a fix check on other builds."""

from collections.abc import Mapping
from typing import NamedTuple

from forkhunt.explain.steps import RecordDecoder
from forkhunt.model.build import Build
from forkhunt.model.work import RECHECK_EVENT_BUDGET
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.simulator import create_simulator
from forkhunt.triage.fix_verification import FixVerifier
from forkhunt.triage.opened_bundle import OpenBundle


class FixSummary(NamedTuple):
    """The JSON keys of `replay --builds` (docs/commands.md)."""

    reached_state: bool
    evidence: str | None
    diverging_seed: int | None
    missed_rules: list[int]
    missed_nodes: list[int]


def check_fix(
    opened: OpenBundle, builds: Mapping[str, Build], result: RunResult
) -> tuple[FixSummary, list[str]]:
    """Judge `builds`, whose `result` does not reproduce the bundle. Also returns lines that say why."""
    bundle = opened.bundle
    verifier = FixVerifier(create_simulator(opened.protocol, builds), builds, bundle.builds)
    if bundle.report is not None:
        check = verifier.verify_report_fix(bundle.report, RECHECK_EVENT_BUDGET)
    else:
        forms = [form for form in (bundle.minimized, bundle.original) if form is not None]
        check = verifier.verify_fix(bundle.cause, forms, RECHECK_EVENT_BUDGET)
    evidence = None
    if found := check.evidence:
        action = RecordDecoder(opened.protocol, opened.scenario).format_record(found.node, found.record)
        position = f"at {found.time_ms} ms on node {found.node}"
        evidence = f"{position}, the bundle's {found.client} {action}; the new build does not."
    if check.reasons:
        lines = [f"Inconclusive: {reason}." for reason in check.reasons]
    elif evidence is not None:
        lines = [f"Fixed. The scenario reached the state that mattered: {evidence}"]
    else:
        lines = [
            "Fixed. The scenario got at least as far as on the bundle's builds, and the same rules fired."
        ]
    if result.divergences:
        lines.append(f"These builds diverge at another height: {result.divergences[0].height}.")
    summary = FixSummary(
        not check.reasons, evidence, check.diverging_seed, check.missed_rules, check.missed_nodes
    )
    return summary, lines
