"""A daemon's description in a campaign file: how to start it and how it reports (docs/daemons.md)."""

import posixpath
import re
from collections.abc import Collection, Iterator, Mapping, Sequence
from string import Template
from typing import Annotated, Final, Literal, NamedTuple

from msgspec import Meta, structs

from forkhunt.model.documents import FieldError, KeyPath
from forkhunt.model.events import ERROR_PREFIX, REPLY_PREFIX, REQUEST_PREFIX
from forkhunt.model.limits import Limits
from forkhunt.model.member_requests import (
    CHANGE_NAMES,
    Membership,
    validate_membership,
    validate_membership_variables,
)
from forkhunt.model.messages import MessageHook, validate_message_hook
from forkhunt.model.request_validation import (
    validate_header_names,
    validate_identifiers,
    validate_names,
    validate_request_templates,
    validate_request_variables,
    validate_transport,
)
from forkhunt.model.requests import Command, DaemonRequest, Interval, Login, RequestTemplate, Variable
from forkhunt.model.scenario import EPOCH_MS, MAX_HEIGHTS, Record
from forkhunt.model.segment import VOTE_TYPES
from forkhunt.model.templates import list_variable_names, validate_pattern, validate_template

# One node's template variables, by name. The plug-in's genesis has them for every node.
Variables = Mapping[str, str]

MAX_VARIANTS: Final = 12
_MAX_ROUND: Final = (1 << 32) - 1
_POSITION_GROUPS: Final = {"height", "round"}


class NodeList(Record):
    """A variable that joins one `item` for each of `nodes`. Validators are the nodes with stake.

    Members are the initial ones, or for a node that joins, those that the cluster has then.
    With a `limit`, the list starts after the node itself, wraps around, and has at most that many items.
    """

    item: str
    separator: str = ","
    nodes: Literal["all", "others", "validators", "members", "seeds"] = "all"
    limit: Annotated[int, Meta(ge=1)] | None = None


class LogFilter(Record):
    """The Go `function`, which has no results, returns at once if its message starts with one of `dropped`.

    `message_register` counts the integer registers before the message, such as the one of a receiver.
    With `caller_package`, only the calls from that package are dropped.
    """

    function: str
    dropped: Annotated[
        tuple[Annotated[str, Meta(pattern=r"^[ -~]{4,32}\Z")], ...], Meta(min_length=1, max_length=16)
    ]
    message_register: Annotated[int, Meta(ge=0, le=7)] = 1
    caller_package: str | None = None


class LogPatterns(Record):
    """Regular expressions for lines of standard output and error. Each of `votes` is one kind of vote.

    `prevote` and `precommit` are Tendermint's votes, and `leader` is a node that won a round's election.
    `applied` sends the query at once. `accepted` and `rejected` say that a block is valid, or invalid.
    `evidence` selects data for the plug-in's reference model.
    """

    finalized: str | None = None
    failure: str | None = None
    votes: Annotated[tuple[str, ...], Meta(max_length=len(VOTE_TYPES))] = ()
    prevote: str | None = None
    precommit: str | None = None
    leader: str | None = None
    applied: str | None = None
    accepted: str | None = None
    rejected: str | None = None
    evidence: str | None = None
    events: dict[Annotated[str, Meta(pattern=r"^[a-z0-9_]{1,40}$")], str] = {}
    filter: LogFilter | None = None

    def list_patterns(self) -> list[str]:
        """Return every regular expression."""
        values = (*structs.astuple(self), *self.votes, *self.events.values())
        return [value for value in values if isinstance(value, str)]

    def get_event_patterns(self) -> dict[str, str]:
        """Return the pattern of each event by name: `events`, and the votes."""
        votes = {f"vote{index}": pattern for index, pattern in enumerate(self.votes)}
        named = {"prevote": self.prevote, "precommit": self.precommit, "leader": self.leader}
        return self.events | votes | {name: pattern for name, pattern in named.items() if pattern is not None}


class ResultsQuery(DaemonRequest, kw_only=True):
    """Asks for the execution results at `$height`. `field` and `pattern` are as in `Query`."""

    field: str | None = None
    pattern: str | None = None


class Query(DaemonRequest, kw_only=True):
    """Asks for the value at `$height`. `field` is a dotted path in a JSON response; without it, the body.

    With a `pattern`, the value is its `value` group in that text, and no match means "not yet".
    A response that matches the pattern `skip` says that the node will never have that height. `results`
    asks for the outcome of executing the value, which is then compared too.
    """

    field: str | None = None
    interval_ms: Interval = 100
    pattern: str | None = None
    skip: str | None = None
    results: ResultsQuery | None = None


class TransactionRequest(DaemonRequest, kw_only=True):
    """Submits `$transaction`. With `interval_ms`, the nodes also take turns to get a generated one."""

    interval_ms: Interval | None = None


class Companion(Record):
    """A process that starts with the daemon of each of `nodes` (None: all), and again if it fails."""

    command: Command
    nodes: tuple[Annotated[int, Meta(ge=0)], ...] | None = None


class Description(Record):
    """All strings but the patterns are templates, with `$name` for a variable and `$$` for a dollar sign."""

    arguments: tuple[str, ...] = ()
    environment: dict[str, str] = {}
    files: dict[str, str] = {}
    directories: tuple[str, ...] = ()
    disks: tuple[str, ...] = ()
    setup: tuple[Command, ...] = ()
    processes: Annotated[tuple[Companion, ...], Meta(max_length=16)] = ()
    lists: dict[str, NodeList] = {}
    # Alternative sets of further variables. A scenario selects one for all nodes.
    variants: Annotated[tuple[dict[str, str], ...], Meta(max_length=MAX_VARIANTS)] = ()
    # Each further variable's values, by node index.
    node_variables: dict[str, tuple[str, ...]] = {}
    limits: Limits = Limits()
    # Unsupported system calls that return an error, because the daemon can do without them.
    failing_calls: tuple[str, ...] = ()
    log: LogPatterns = LogPatterns()
    # Of every HTTP request that has no header of the same name.
    headers: dict[str, str] = {}
    # By the variable that holds the credential.
    logins: Annotated[dict[str, Login], Meta(max_length=16)] = {}
    query: Query | None = None
    submit: TransactionRequest | None = None
    requests: Annotated[dict[str, RequestTemplate], Meta(max_length=256)] = {}
    variables: Annotated[dict[str, Variable], Meta(max_length=256)] = {}
    messages: MessageHook | None = None
    membership: Membership | None = None
    # Whether the daemon also runs as a cluster of one node.
    single_node: bool = False
    # Whether correct nodes can halt for good in a state that faults have left, as without their quorum.
    allow_stalls: bool = False

    def list_event_names(self) -> list[str]:
        """Return the events at which a rule can start: those of the log, and of each request."""
        prefixes = REQUEST_PREFIX, REPLY_PREFIX, ERROR_PREFIX
        names = *self.requests, *(CHANGE_NAMES if self.membership else ())
        return [*self.log.get_event_patterns(), *(prefix + name for name in names for prefix in prefixes)]

    def get_variant(self, index: int) -> dict[str, str]:
        """Return the variables of variant `index`, modulo the number of `variants`."""
        return self.variants[index % len(self.variants)] if self.variants else {}


def _read_number(match: re.Match[bytes], group: str, limit: int, default: int) -> int:
    if group not in match.re.groupindex:
        return default
    text = match[group] or b""
    if not text.isdigit() or int(text) > limit:
        raise ValueError(f"the {group} is not a decimal number of at most {limit}")
    return int(text)


def read_position(match: re.Match[bytes], default_height: int = 0) -> tuple[int, int]:
    """Return the `height` and `round` groups of a log line. ValueError means that one is malformed."""
    height = _read_number(match, "height", MAX_HEIGHTS, default_height)
    return height, _read_number(match, "round", _MAX_ROUND, 0)


def _complete_variables(description: Description, node: Variables, index: int) -> dict[str, str]:
    """Return the plug-in's variables `node` of node `index`, with `$start_time` and the `node_variables`."""
    variables = {"start_time": str(EPOCH_MS // 1000), **node}
    for name, values in description.node_variables.items():
        if index >= len(values):
            message = f"node {index} has no value; expected more than {len(values)} values"
            raise FieldError(("daemon", "node_variables", name), message)
        variables[name] = values[index]
    return variables


def create_variables(
    description: Description,
    nodes: Sequence[Variables],
    index: int,
    non_members: Collection[int] = (),
    non_seeds: Collection[int] = (),
) -> dict[str, str]:
    """Return the variables of node `index`, with its lists. An unknown name in an item raises KeyError."""
    nodes = [_complete_variables(description, node, node_index) for node_index, node in enumerate(nodes)]
    variables = {"node_count": str(len(nodes)), **nodes[index]}
    for name, node_list in description.lists.items():
        start = 0 if node_list.limit is None else index + 1
        omitted = {"others": (index,), "members": non_members, "seeds": non_seeds}.get(node_list.nodes, ())
        members = [
            node
            for node in (*nodes[start:], *nodes[:start])
            if all(node is not nodes[other] for other in omitted)
            and (node_list.nodes != "validators" or node["stake"] != "0")
        ][: node_list.limit]
        variables[name] = node_list.separator.join(map(Template(node_list.item).substitute, members))
    return variables


class NodeVariables(NamedTuple):
    """What decides the template variables of each node in one run. `joining` nodes are no initial members."""

    description: Description
    nodes: Sequence[Variables]
    variant: int
    joining: Collection[int]

    def create(self, index: int, members: Collection[int] | None = None) -> dict[str, str]:
        """Return those of node `index`. `members` default to the initial ones and that node."""
        description, membership, indexes = (
            self.description,
            self.description.membership,
            range(len(self.nodes)),
        )
        non_members = {*self.joining} - {index} if members is None else {*indexes}.difference(members)
        non_seeds = () if index in self.joining else self.joining
        variables = create_variables(description, self.nodes, index, non_members, non_seeds)
        if membership is not None:
            variables |= (
                membership.joining_variables if index in self.joining else membership.initial_variables
            )
        return variables | description.get_variant(self.variant)


def _list_requests(description: Description) -> dict[str, DaemonRequest]:
    query = description.query
    requests = {"query": query, "query.results": query and query.results, "submit": description.submit}
    logins = ((f"logins.{name}", login) for name, login in description.logins.items())
    return {key: request for key, request in (*requests.items(), *logins) if request is not None}


def _list_shared_names(description: Description) -> set[str]:
    membership = description.membership
    names = {"node_count", *description.lists, *(membership.initial_variables if membership else ())}
    return names.union(*description.variants)


def _list_templates(description: Description) -> Iterator[tuple[KeyPath, str, set[str]]]:
    """Yield each template with its key, and the variables that it can use besides the node's own."""
    lists = _list_shared_names(description)
    for name, node_list in description.lists.items():
        yield ("lists", name, "item"), node_list.item, set()
    for key in "arguments", "directories", "disks":
        yield from (((key, index), text, lists) for index, text in enumerate(getattr(description, key)))
    for key, table in ("environment", description.environment), ("files", description.files):
        yield from (((key, name), text, lists) for name, value in table.items() for text in (name, value))
    for name, text in description.messages.signing.items() if description.messages else ():
        yield ("messages", "signing", name), text, lists
    for name, text in description.headers.items():
        yield ("headers", name), text, {*lists, *description.logins}
    for index, command in enumerate(description.setup):
        yield from ((("setup", index), text, lists) for text in command)
    for index, process in enumerate(description.processes):
        yield from ((("processes", index, "command"), text, lists) for text in process.command)


def validate_variables(description: Description, node: Variables, path: KeyPath) -> None:
    """Raise `FieldError` for a template of the description at `path` that names a variable not in `node`."""
    node = _complete_variables(description, node, 0)
    for key, text, names in _list_templates(description):
        known = sorted({*node, *names})
        if unknown := [name for name in Template(text).get_identifiers() if name not in known]:
            raise FieldError((*path, *key), f"unknown variable ${unknown[0]}; expected {', '.join(known)}")
    node_names = {*node, *_list_shared_names(description)}
    if names := node_names.intersection(description.logins):
        raise FieldError((*path, "logins", min(names)), f"${min(names)} is already a variable of the node")
    node_names.update(description.logins)
    for name, request in _list_requests(description).items():
        own_names = ["transaction"] if name == "submit" else ["height"] * name.startswith("query")
        for key, text in request.list_templates():
            validate_identifiers(text, {*node_names, *own_names}, (*path, *name.split("."), *key))
    validate_request_variables(description.requests, description.variables, node_names, path)
    if description.membership is not None:
        validate_membership_variables(description.membership, node_names, (*path, "membership"))


def validate_description(description: Description, path: KeyPath) -> None:
    """Raise `FieldError` unless the description at `path` can start a daemon and observe its values."""
    for key, text, _ in _list_templates(description):
        validate_template(text, (*path, *key))
    validate_request_templates(description.requests, description.variables, path)
    if description.messages is not None:
        validate_message_hook(description.messages, (*path, "messages"))
    if description.membership is not None:
        validate_membership(description.membership, (*path, "membership"))
    validate_header_names(description.headers, path)
    validate_names(description.logins, (*path, "logins"))
    for field in "files", "directories", "disks":
        for name in getattr(description, field):
            if not posixpath.isabs(name) or posixpath.normpath(name) != name:
                raise FieldError((*path, field), f"expected a normalized absolute path, got {name!r}")
    for name, request in _list_requests(description).items():
        validate_transport(request, (*path, *name.split(".")))
        if isinstance(request, Login):
            validate_pattern(request.expired, set(), set(), (*path, *name.split("."), "expired"))
        if isinstance(request, Query | ResultsQuery | Login):
            validate_pattern(request.pattern, {"value"}, set(), (*path, *name.split("."), "pattern"))
    for index, variant in enumerate(description.variants):
        if missing := set().union(*description.variants) - set(variant):
            raise FieldError((*path, "variants", index), f"missing key {min(missing)!r}")
    log, query = description.log, description.query
    if (log.finalized is None) == (query is None):
        raise FieldError(path, "set exactly one of log.finalized and query")
    required_groups: dict[str, set[str]] = {
        "finalized": {"height", "value"},
        "failure": set(),
        "prevote": {"value", *_POSITION_GROUPS},
        "precommit": {"value", *_POSITION_GROUPS},
        "leader": {"round"},
        "applied": set(),
        "accepted": {"value"},
        "rejected": {"value"},
        "evidence": {"value"},
    }
    for name, groups in required_groups.items():
        validate_pattern(getattr(log, name), groups, set(), (*path, "log", name))
    for name, pattern in log.events.items():
        validate_pattern(pattern, set(), {"value", *_POSITION_GROUPS}, (*path, "log", "events", name))
    validate_pattern(query.skip if query else None, set(), set(), (*path, "query", "skip"))
    if query is not None and not any(
        "height" in list_variable_names(text, {"height"}) for _, text in query.list_templates()
    ):
        keys = "command" if query.command else "tcp" if query.tcp else "path or body"
        raise FieldError((*path, "query"), f"{keys} must contain $height")
    for index, pattern in enumerate(log.votes):
        validate_pattern(pattern, {"value"}, _POSITION_GROUPS, (*path, "log", "votes", index))
