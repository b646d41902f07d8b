"""The constraints on a description's requests that need no daemon."""

import re
from collections.abc import Collection, Iterable, Mapping
from string import Template
from typing import Final

from forkhunt.model.documents import FieldError, KeyPath
from forkhunt.model.requests import (
    MAX_VALUE_SIZE,
    UNIQUE_SIZE,
    DaemonRequest,
    Request,
    RequestTemplate,
    Variable,
    find_marker_template,
    list_rule_variables,
)
from forkhunt.model.templates import list_variable_names, validate_pattern, validate_template

_NAME: Final = re.compile(r"[A-Za-z_][A-Za-z0-9_]{0,39}")
_HEADER_NAME: Final = re.compile(r"[!#%&'*+.^_`|~0-9A-Za-z-]+")
_VARIABLE_KINDS: Final = (
    {"choices"},
    {"count"},
    {"prefix", "count"},
    {"min", "max"},
    {"min", "max", "offset_from"},
    {"unique"},
    {"unique", "sizes"},
)

Templates = Mapping[str, RequestTemplate]


def fill_template(text: str, value: str) -> str:
    """Return the template `text` with `value` for every variable."""
    template = Template(text)
    return template.substitute(dict.fromkeys(template.get_identifiers(), value))


def validate_header_names(names: Iterable[str], path: KeyPath) -> None:
    """Raise `FieldError` for the first of `names`, in the table `headers` at `path`, that HTTP forbids."""
    for name in names:
        if not _HEADER_NAME.fullmatch(name):
            raise FieldError((*path, "headers", name), "expected the name of an HTTP header")


def validate_transport(request: DaemonRequest, path: KeyPath) -> None:
    """Raise `FieldError` unless `request` is exactly one of HTTP, TCP and a command."""
    for key, text in request.list_templates():
        validate_template(text, (*path, *key), allows_null=key[0] == "tcp")
    has_http_key = any((request.path, request.body, request.method, request.headers))
    if request.tcp or request.length_prefix:
        if has_http_key or request.command or request.port is None or not request.tcp:
            raise FieldError(path, "set port and tcp, and none of path, body, method, headers and command")
        if request.tcp[-1].expect is None:
            raise FieldError((*path, "tcp", len(request.tcp) - 1), "the last step needs the key expect")
    elif (has_http_key or request.port) if request.command else None in (request.port, request.path):
        raise FieldError(path, "set either port and path, or only command, or port and tcp")
    validate_header_names(request.headers, path)
    for index, step in enumerate(request.tcp):
        validate_pattern(step.expect, set(), {"body"}, (*path, "tcp", index, "expect"))
        try:
            bytes.fromhex(fill_template(step.send_hex, "00"))
        except ValueError as error:
            raise FieldError((*path, "tcp", index, "send_hex"), str(error)) from None
        if step.send and step.send_hex:
            raise FieldError((*path, "tcp", index), "set only one of send and send_hex")


def validate_identifiers(text: str, known: Collection[str], path: KeyPath) -> None:
    """Raise `FieldError` if the template `text` has a variable that is not in `known`."""
    for name in list_variable_names(text, known):
        if name not in known:
            raise FieldError(path, f"unknown variable ${name}; expected {', '.join(sorted(known))}")


def validate_names(names: Iterable[str], path: KeyPath) -> None:
    """Raise `FieldError` for the first of `names`, the keys of the table at `path`, that is no identifier."""
    for name in names:
        if not _NAME.fullmatch(name):
            raise FieldError((*path, name), "a name has up to 40 ASCII letters, digits and underscores")


def _validate_reference(name: str, names: Collection[str], kind: str, path: KeyPath) -> None:
    if name not in names:
        raise FieldError(path, f"unknown {kind} {name!r}; expected {', '.join(names) or 'none'}")


def _list_captures(templates: Templates) -> list[str]:
    return list(dict.fromkeys(name for template in templates.values() for name in template.captures))


def _validate_variable(variable: Variable, templates: Templates, path: KeyPath) -> None:
    keys = {key for key in variable.__struct_fields__ if getattr(variable, key) != getattr(Variable(), key)}
    if keys not in _VARIABLE_KINDS:
        expected = "choices; count, with prefix; min and max, with offset_from; or unique = true, with sizes"
        raise FieldError(path, f"expected {expected}; got {', '.join(sorted(keys)) or 'no key'}")
    if variable.min is not None and variable.max is not None and variable.min > variable.max:
        raise FieldError(path, f"min is {variable.min}, above max, {variable.max}")
    if variable.offset_from is not None:
        captures = _list_captures(templates)
        _validate_reference(variable.offset_from, captures, "capture", (*path, "offset_from"))


def _validate_request_template(template: RequestTemplate, templates: Templates, path: KeyPath) -> None:
    validate_transport(template, path)
    for key in "success", "rejected":
        validate_pattern(getattr(template, key), set(), set(), (*path, key))
    validate_names(template.captures, (*path, "captures"))
    for name, capture in template.captures.items():
        validate_pattern(capture.pattern, {"value"}, set(), (*path, "captures", name, "pattern"))
    for name in template.before:
        _validate_reference(name, templates, "request", (*path, "before"))
        if templates[name].before:
            raise FieldError((*path, "before"), f"request {name!r} has a before of its own; list those here")
    if (check := template.check) is not None:
        _validate_reference(check.request, templates, "request", (*path, "check", "request"))
        read = templates[check.request]
        if any(item.keys or item.check for item in (read, *(templates.get(n, read) for n in read.before))):
            reason = f"request {check.request!r} must only read, but has keys or a check"
            raise FieldError((*path, "check", "request"), reason)
        validate_template(check.expected, (*path, "check", "expected"))
        validate_pattern(fill_template(check.expected, "x"), set(), set(), (*path, "check", "expected"))
        for key in "missing", "skip":
            validate_pattern(getattr(check, key), set(), set(), (*path, "check", key))


def validate_request_templates(
    templates: Templates, variables: Mapping[str, Variable], path: KeyPath
) -> None:
    """Raise `FieldError` for a mistake in the `requests` or `variables` of the description at `path`."""
    validate_names(templates, (*path, "requests"))
    validate_names(variables, (*path, "variables"))
    for name, template in templates.items():
        _validate_request_template(template, templates, (*path, "requests", name))
    for name, variable in variables.items():
        _validate_variable(variable, templates, (*path, "variables", name))
    checked = [name for name, template in templates.items() if template.check is not None]
    if checked and find_marker_template(templates, variables) is None:
        reason = "some request's check.expected must contain a unique variable, to show that a node caught up"
        raise FieldError((*path, "requests", checked[0], "check"), reason)


def validate_request_keys(templates: Templates, path: KeyPath) -> None:
    """Raise `FieldError` unless each of `templates` declares its keys, if any of them has a check.

    The effect of a request with undeclared keys would be reported as a lost write.
    """
    readers = {template.check.request for template in templates.values() if template.check is not None}
    readers.update(*(templates[name].before for name in readers))
    for name, template in templates.items():
        if template.check is not None and not template.keys:
            reason = 'a request with a check must list the keys that it writes, as in keys = ["$key"]'
            raise FieldError((*path, "requests", name, "keys"), reason)
        if readers and template.keys is None and name not in readers:
            reason = "list the keys that it can change, or set keys = [] if no check reads any of them"
            raise FieldError((*path, "requests", name, "keys"), f"another request has a check, so {reason}")


def validate_request_variables(
    templates: Templates, variables: Mapping[str, Variable], node_names: Collection[str], path: KeyPath
) -> None:
    """Raise `FieldError` for a variable that has no definition or two. `node_names` are the node's own."""
    captures = _list_captures(templates)
    for name in variables:
        if name in node_names or name in captures:
            owner = "a capture" if name in captures else "a variable of the node"
            raise FieldError((*path, "variables", name), f"${name} is already {owner}")
    known = {*node_names, *variables, *captures}
    for name, template in templates.items():
        texts = list(template.list_templates())
        texts += [(("check", "expected"), template.check.expected)] if template.check else []
        for key, text in texts:
            validate_identifiers(text, known, (*path, "requests", name, *key))
        for capture in template.captures:
            if capture in node_names:
                reason = f"${capture} is already a variable of the node"
                raise FieldError((*path, "requests", name, "captures", capture), reason)


def validate_request(
    request: Request, templates: Templates, variables: Mapping[str, Variable], path: KeyPath
) -> None:
    """Raise `FieldError` unless the rule's `request` at `path` fits its template."""
    _validate_reference(request.request, templates, "request", (*path, "request"))
    names = list_rule_variables(templates, variables, request.request)
    for name, value in request.variables.items():
        key = (*path, "variables", name)
        _validate_reference(name, names, f"variable of request {request.request!r},", key)
        if variables[name].unique and not (isinstance(value, int) and UNIQUE_SIZE <= value <= MAX_VALUE_SIZE):
            raise FieldError(key, f"expected a size from {UNIQUE_SIZE} to {MAX_VALUE_SIZE}, got {value!r}")
        if variables[name].min is not None and not isinstance(value, int):
            raise FieldError(key, f"expected an integer, got {value!r}")
