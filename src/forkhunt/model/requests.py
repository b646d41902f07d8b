"""A description's requests to its daemon, and the rules that send them (docs/daemon-requests.md)."""

from collections.abc import Collection, Iterable, Iterator, Mapping
from itertools import chain
from typing import Annotated, Final, Literal

from msgspec import Meta

from forkhunt.model.documents import KeyPath
from forkhunt.model.scenario import Milliseconds, Record, Rule, Submit
from forkhunt.model.templates import list_variable_names

# A unique value starts with this many hexadecimal digits.
UNIQUE_SIZE: Final = 12
MAX_VALUE_SIZE: Final = 1 << 20

Interval = Annotated[int, Meta(ge=1, le=3_600_000)]
# The path of an executable in the build, and its arguments.
Command = Annotated[tuple[str, ...], Meta(min_length=1)]
Weight = Annotated[int, Meta(ge=0, le=1_000_000)]


class TcpStep(Record):
    """Writes `send` or the hexadecimal `send_hex`, and then reads until the pattern `expect` matches."""

    send: str = ""
    send_hex: str = ""
    expect: str | None = None


class DaemonRequest(Record, kw_only=True):
    """An HTTP request to `port` (a POST if it has a `body`, and else a GET), `tcp` steps, or a `command`.

    With `length_prefix`, each TCP message in both directions follows its big-endian length of that size.
    """

    port: Annotated[int, Meta(ge=1, le=65_535)] | None = None
    path: Annotated[str, Meta(pattern=r"^/[!-~]*$")] | None = None
    body: str | None = None
    method: Annotated[str, Meta(pattern=r"^[A-Z]+$")] | None = None
    command: Command = ()
    headers: dict[str, str] = {}
    tcp: Annotated[tuple[TcpStep, ...], Meta(max_length=64)] = ()
    length_prefix: Literal[0, 2, 4] = 0

    def list_templates(self) -> Iterator[tuple[KeyPath, str]]:
        """Yield the key and the text of each template."""
        yield ("path",), self.path or ""
        yield from ((("command",), text) for text in self.command)
        yield ("body",), self.body or ""
        yield from ((("headers", name), text) for name, text in self.headers.items())
        for index, step in enumerate(self.tcp):
            yield ("tcp", index, "send"), step.send
            yield ("tcp", index, "send_hex"), step.send_hex


class Variable(Record):
    """One of `choices`, a key of `prefix` and a number below `count`, an integer, or a `unique` value.

    With `offset_from`, the integer from `min` to `max` is added to that captured value.
    """

    choices: tuple[str | int, ...] = ()
    prefix: str = ""
    count: Annotated[int, Meta(ge=1, le=100_000)] | None = None
    min: int | None = None
    max: int | None = None
    offset_from: str | None = None
    unique: bool = False
    sizes: tuple[Annotated[int, Meta(ge=UNIQUE_SIZE, le=MAX_VALUE_SIZE)], ...] = ()

    def get_default(self) -> str | int:
        """Return the value for a rule that gives none. That of a unique variable is its size."""
        if self.choices:
            return self.choices[0]
        if self.min is not None and self.max is not None:
            return max(self.min, min(self.max, 0))
        return min(self.sizes, default=UNIQUE_SIZE) if self.unique else f"{self.prefix}0"

    def iterate_values(self) -> Iterable[str | int]:
        """Return every value that a rule can give, except for a unique variable or an offset."""
        if self.min is not None and self.max is not None and self.offset_from is None:
            return range(self.min, self.max + 1)
        return self.choices or (f"{self.prefix}{number}" for number in range(self.count or 0))


class Capture(Record):
    """Selects a value in a reply. `field` and `pattern` are as in a query."""

    field: str | None = None
    pattern: str | None = None


class Login(DaemonRequest, kw_only=True):
    """Gets a credential, which `field` and `pattern` select, after a failure that matches `expired`."""

    expired: str
    field: str | None = None
    pattern: str | None = None
    timeout_ms: Interval = 3000


class WriteCheck(Record):
    """Reads an acknowledged write back with the template `request`, and the variables of the write.

    The write is lost if the reply lacks the pattern `expected`, which is a template, or is a failure that
    matches `missing`. A reply that matches `skip` says nothing.
    """

    request: str
    expected: str
    missing: str | None = None
    skip: str | None = None


class RequestTemplate(DaemonRequest, kw_only=True):
    """A request that rules can send, after the templates `before`. The search draws it by `weight`.

    A reply that lacks the pattern `success` or one of `captures` is a failure. `keys` are templates of globs
    for the keys that it can change: a later request with one of them ends the `check` of a write,
    unless it gets a failure that matches `rejected`.
    """

    weight: Weight = 1
    timeout_ms: Interval = 3000
    before: Annotated[tuple[str, ...], Meta(max_length=8)] = ()
    success: str | None = None
    captures: dict[str, Capture] = {}
    keys: tuple[str, ...] | None = None
    check: WriteCheck | None = None
    rejected: str | None = None
    may_fail: bool = False

    def list_templates(self) -> Iterator[tuple[KeyPath, str]]:
        yield from super().list_templates()
        yield from ((("keys", index), text) for index, text in enumerate(self.keys or ()))


class Request(Record):
    """The transaction of a rule that sends the template `request`, `delay_ms` after it fires.

    `variables` has the values that differ from the defaults: for a unique variable its size, and for one
    with `offset_from` the offset.
    """

    request: str
    variables: dict[str, str | int] = {}
    delay_ms: Milliseconds = 0

    def __hash__(self) -> int:
        return hash((self.request, frozenset(self.variables.items()), self.delay_ms))


def get_request(rule: Rule) -> Request | None:
    """Return the request that `rule` sends, if any."""
    return rule.transaction if isinstance(rule, Submit) and isinstance(rule.transaction, Request) else None


def _list_texts(templates: Mapping[str, RequestTemplate], name: str) -> list[str]:
    names = *templates[name].before, name
    return [text for used in names for _, text in templates[used].list_templates()]


def list_check_texts(templates: Mapping[str, RequestTemplate], name: str) -> list[str]:
    """Return the template strings that the check of template `name` expands."""
    check = templates[name].check
    return [*_list_texts(templates, check.request), check.expected] if check else []


def select_used_names(texts: Iterable[str], names: Collection[str]) -> list[str]:
    """Return those of the variables `names` that occur in `texts`."""
    used_names = {used for text in texts for used in list_variable_names(text, names)}
    return [name for name in names if name in used_names]


def list_rule_variables(
    templates: Mapping[str, RequestTemplate], variables: Mapping[str, Variable], name: str
) -> list[str]:
    """Return those of `variables` that template `name` uses, also through `before` and the checks."""
    checks = (list_check_texts(templates, used) for used in (*templates[name].before, name))
    return select_used_names(chain(_list_texts(templates, name), *checks), variables)


def find_marker_template(
    templates: Mapping[str, RequestTemplate], variables: Mapping[str, Variable]
) -> str | None:
    """Return a write whose check expects a unique value. A node that has it has caught up."""

    def is_unique(text: str) -> bool:
        return any(variables[used].unique for used in select_used_names([text], variables))

    names = [
        name
        for name, template in templates.items()
        if template.check is not None and not template.may_fail and is_unique(template.check.expected)
    ]
    # A write with keys of its own replaces no other.
    return max(names, key=lambda name: all(map(is_unique, templates[name].keys or ())), default=None)


def create_marker(
    templates: Mapping[str, RequestTemplate], variables: Mapping[str, Variable], others: Collection[Request]
) -> tuple[Request, bool] | None:
    """Return the request of a marker, and whether it avoids the keys of `others`, which it would replace."""
    if (name := find_marker_template(templates, variables)) is None:
        return None
    key_texts = [text for used in (*templates[name].before, name) for text in templates[used].keys or ()]
    values: dict[str, str | int] = {}
    keys = select_used_names(key_texts, variables)
    is_disjoint = not others or any(variables[key].unique for key in keys)
    for key in keys:
        variable = variables[key]
        used_values = {other.variables.get(key, variable.get_default()) for other in others}
        # If all are in use, the last one remains. Of a prefix's keys, it is the least popular.
        for value in variable.iterate_values():
            values[key] = value
            if value not in used_values:
                is_disjoint = True
                break
    return Request(name, values), is_disjoint
