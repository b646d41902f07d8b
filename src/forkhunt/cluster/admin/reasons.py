"""The reasons and blockers of a verdict as text, each cause once, with its owner and its next step."""

import shlex
from collections.abc import Iterable
from itertools import groupby
from pathlib import Path
from typing import Final, NamedTuple

from msgspec import structs

from forkhunt.cluster.api import Reason, Verdict

DASHBOARD_PORT: Final = 7380
_MAX_NAMED_ITEMS: Final = 4


class CauseGroup(NamedTuple):
    """`items` are the ids of the other reasons with the cause of `reason`."""

    reason: Reason
    items: list[str]

    def format_items(self) -> str:
        """Return the first ids of `items`, and the count of the others."""
        rest = len(self.items) - _MAX_NAMED_ITEMS
        return ", ".join(self.items[:_MAX_NAMED_ITEMS]) + f" and {rest:,} more" * (rest > 0)


def locate_steps(verdict: Verdict, directory: Path | None, dashboard_url: str | None) -> Verdict:
    """Return `verdict` with commands for the cluster in `directory`, and with links that are whole URLs."""
    option = f" --cluster {shlex.quote(str(directory))}" if directory else ""
    url = (dashboard_url or f"http://127.0.0.1:{DASHBOARD_PORT}").rstrip("/") + "/"

    def locate_step(reason: Reason) -> Reason:
        return structs.replace(
            reason,
            command=reason.command and reason.command + option,
            waiver_command=reason.waiver_command and reason.waiver_command + option,
            link=reason.link and url + reason.link,
        )

    reasons, blockers = (list(map(locate_step, items)) for items in (verdict.reasons, verdict.blockers))
    return structs.replace(verdict, reasons=reasons, blockers=blockers)


def group_causes(reasons: Iterable[Reason]) -> list[CauseGroup]:
    """Return one group for each cause in `reasons`. Equal reasons, as a limited reader gets, count once."""
    distinct = {structs.astuple(reason): reason for reason in reasons}.values()
    roots = [reason for reason in distinct if not reason.same_cause_as]
    return [
        CauseGroup(
            root, [item.item or "" for item in distinct if root.item and item.same_cause_as == root.item]
        )
        for root in roots
    ]


def format_reason(reason: Reason) -> str:
    """Return the message of `reason`, and in brackets its subject to waive, or else its item."""
    key = reason.subject or (None if reason.item and reason.item in reason.message else reason.item)
    return reason.message + (f" [{key}]" if key else "")


def format_step(group: CauseGroup) -> list[str]:
    """Return the lines on who must do what about `group`."""
    reason = group.reason
    values = {
        "same cause": group.format_items(),
        "owner": reason.owner and f"{reason.owner}, to {reason.action}",
        "next": reason.command,
        "or waive": reason.waiver_command,
        "link": reason.link,
    }
    return [f"{label}: {value}" for label, value in values.items() if value]


def format_reasons(verdict: Verdict, *, lists_blockers: bool, lists_steps: bool) -> list[str]:
    """Return indented lines. Consecutive reasons with one next step share it."""
    blockers = verdict.blockers if lists_blockers else []
    lines: list[str] = []
    for step, groups in groupby(group_causes([*verdict.reasons, *blockers]), format_step):
        reasons = [group.reason for group in groups]
        lines += (f"  {format_reason(reason)}" for reason in reasons)
        # The count of findings would only repeat the steps of the blockers.
        if lists_steps and not (blockers and reasons[0] in verdict.reasons):
            lines += (f"    {line}" for line in step)
    return lines
