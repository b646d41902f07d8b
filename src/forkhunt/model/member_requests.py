"""How a description lists, adds and removes the members of its cluster (docs/daemon-operations.md)."""

import re
from collections.abc import Collection
from typing import Final

from forkhunt.model.documents import FieldError, KeyPath
from forkhunt.model.request_validation import fill_template, validate_identifiers, validate_transport
from forkhunt.model.requests import DaemonRequest, Interval
from forkhunt.model.scenario import Record
from forkhunt.model.templates import validate_pattern, validate_template

# The keys of the two changes, which also name their events.
CHANGE_NAMES: Final = ("join", "leave")


class Membership(Record):
    """A node is a member if the reply to `list` matches the pattern template `member`, with its variables.

    `join` and `leave` have the variables of the node that joins or leaves, and `leave` also the named groups
    of `member`. A joining or leaving daemon may end with a log line that matches `refusal`.
    """

    list: DaemonRequest
    member: str
    join: DaemonRequest
    leave: DaemonRequest
    refusal: str | None = None
    # Whether a joining daemon starts before it is a member.
    starts_first: bool = False
    initial_variables: dict[str, str] = {}
    joining_variables: dict[str, str] = {}
    interval_ms: Interval = 500
    timeout_ms: Interval = 3000


def _read_group_names(membership: Membership, path: KeyPath) -> set[str]:
    try:
        return set(re.compile(fill_template(membership.member, "x").encode()).groupindex)
    except (re.error, OverflowError, RecursionError) as error:
        raise FieldError((*path, "member"), f"invalid regular expression: {error}") from None


def validate_membership(membership: Membership, path: KeyPath) -> None:
    """Raise `FieldError` for a mistake in the table at `path`, other than an unknown variable."""
    for name in "list", *CHANGE_NAMES:
        validate_transport(getattr(membership, name), (*path, name))
    validate_template(membership.member, (*path, "member"))
    _read_group_names(membership, path)
    if fill_template(membership.member, "x") == fill_template(membership.member, "y"):
        raise FieldError((*path, "member"), "expected a variable of the node, such as $host")
    validate_pattern(membership.refusal, set(), set(), (*path, "refusal"))
    if names := membership.initial_variables.keys() ^ membership.joining_variables.keys():
        raise FieldError(path, f"${min(names)} must be in both initial_variables and joining_variables")


def validate_membership_variables(membership: Membership, names: Collection[str], path: KeyPath) -> None:
    """Raise `FieldError` for an unknown variable in the table at `path`. `names` are a node's own."""
    validate_identifiers(membership.member, names, (*path, "member"))
    for name in "list", *CHANGE_NAMES:
        known = {*names, *(_read_group_names(membership, path) if name == "leave" else ())}
        for key, text in getattr(membership, name).list_templates():
            validate_identifiers(text, known, (*path, name, *key))
