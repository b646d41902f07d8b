"""Who must act on a reason of the gate, and how. No text here describes a bug, so any log may show it."""

from collections.abc import Iterable
from typing import Final, NamedTuple

from msgspec import structs

from forkhunt.cluster.api import Reason, is_report_id

ADMIN: Final = "an admin"
OPERATOR: Final = "the cluster's operator"
OTHER_TEAMS: Final = "the team of another client"


class NextStep(NamedTuple):
    """As in `Reason`. Words in capitals in `command` are for the user to replace."""

    owner: str
    action: str
    command: str | None = None

    def add_to(self, reason: Reason) -> Reason:
        """Return `reason` with this step."""
        return structs.replace(reason, owner=self.owner, action=self.action, command=self.command)


CHECK_CLUSTER: Final = NextStep(OPERATOR, "bring the servers back", "forkhunt cluster status")
REPLACE_BUILDS: Final = NextStep(
    ADMIN, "start a campaign on other builds", "forkhunt campaign start CAMPAIGN.toml"
)


def format_teams(clients: Iterable[str], conjunction: str = "and") -> str:
    """Return the owner of an item whose suspects are `clients`."""
    if not (names := sorted(set(clients))):
        return "the team of each client"
    if len(names) == 1:
        return f"the {names[0]} team"
    return f"the {', '.join(names[:-1])} {conjunction} {names[-1]} team" + "s" * (conjunction == "and")


def format_waiver_command(campaign: str, subject: str) -> str:
    """Return the command that waives the reason with `subject`."""
    return f"forkhunt findings waive {subject} --campaign {campaign} --reason TEXT"


def create_wait_step(campaign: str) -> NextStep:
    """Return the step for work that only needs workers."""
    return NextStep(OPERATOR, "keep workers running until the work ends", f"forkhunt gate {campaign} --wait")


def add_waiver_step(reason: Reason, campaign: str, condition: str = "") -> Reason:
    """Return `reason` with its waiver as the step after `condition`, or beside the step that it has."""
    command = format_waiver_command(campaign, reason.subject or "")
    if reason.command:
        return structs.replace(reason, waiver_command=command)
    return NextStep(ADMIN, f"{condition}, then waive this reason", command).add_to(reason)


def create_retry_step(campaign: str) -> NextStep:
    """Return the step for tasks of `campaign` that have failed."""
    action = "remove the cause of the failures, which the workers' logs show, and retry the tasks"
    return NextStep(OPERATOR, action, f"forkhunt campaign start {campaign}")


def add_check_step(reason: Reason, check: str, clients: Iterable[str]) -> Reason:
    """Return the `reason` of a check that replaces the builds `clients`, with its next step."""
    team, show = format_teams(clients), f"forkhunt checks show {check}"
    steps = {
        "open": NextStep(OPERATOR, "keep workers running until the check ends", show),
        "cancelled": NextStep(team, "run the check again, unless a newer one replaces it"),
        "finding": NextStep(team, "fix each bug that a bundle replays", f"{show} --bundle-dir bundles"),
        "build_error": NextStep(team, "correct the build, and run the check again"),
        "quarantined": NextStep(OPERATOR, "remove the cause of the failures, which the workers' logs show"),
        "minimum": NextStep(team, "check that the build finalizes values, and give the check more budget"),
        "rejected": NextStep(team, "keep the build within the simulator's limits"),
        "undecided": NextStep(team, "fix the bug of the base, and run the check against the fixed builds"),
        "unreproduced": NextStep(team, "rule out a nondeterministic build, and run the check again"),
    }
    code = "unreproduced" if reason.code == "unconfirmed" else reason.code
    return steps.get(code, NextStep(team, "run the check again")).add_to(reason)


def create_fix_step(campaign: str, item: str, clients: tuple[str, ...], *, is_tie: bool) -> NextStep:
    """Return the step for a finding or a report that the builds of `campaign` have."""
    action = "fix the bug that the bundle replays"
    if is_tie or not clients:
        action = "replay the bundle to see which build is at fault, and fix it"
    command = f"forkhunt findings export {item}" + f" --campaign {campaign}" * (not is_report_id(item))
    return NextStep(format_teams(clients, "or" if is_tie else "and"), action, command)


def create_findings_step(campaign: str, blockers: list[Reason]) -> NextStep:
    """Return the step for the reason that counts the findings. A limited reader can see no `blockers`."""
    teams = format_teams(client for blocker in blockers for client in blocker.clients)
    action = "fix each blocker; a campaign on the new builds then tests the fixes"
    return NextStep(
        teams if blockers else OTHER_TEAMS, action, f"forkhunt findings list --campaign {campaign}"
    )
