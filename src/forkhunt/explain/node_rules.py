"""The rules that act inside a daemon, in words."""

from typing import Final

from forkhunt.model.formatter import format_nodes
from forkhunt.model.scenario import Edit, EditOperation, Observe, Suspend

_CHANGES: Final[dict[EditOperation, str]] = {
    "keep": "keep {path}",
    "clear": "clear {path}",
    "set": "set {path} to {value}",
    "add": "add {value} to {path}",
    "flip": "flip bit {value} of {path}",
    "resize": "resize {path} to {value}",
    "borrow": "give {path} its earlier value number {value}",
}


def _format_edit(rule: Edit) -> str:
    messages = f"each {rule.channel} message of {format_nodes(rule.nodes)}"
    messages += "" if rule.receivers is None else f" to {format_nodes(rule.receivers)}"
    selected = messages + f" that has {rule.path}" * bool(rule.path)
    if rule.operation == "drop":
        return f"drop {selected}"
    copies = "a copy" if rule.copy_count == 1 else f"{rule.copy_count} copies"
    if rule.operation == "keep" and rule.copy_count:
        return f"send {copies} after {selected}"
    change = _CHANGES[rule.operation].format(path=rule.path or "the content", value=rule.value)
    return f"{change} in {f'{copies} after ' * bool(rule.copy_count)}{messages}"


def format_node_rule(rule: Edit | Observe | Suspend) -> str:
    """Return the effect of `rule`, as the end of a sentence."""
    if isinstance(rule, Edit):
        return f"{_format_edit(rule)}, for {rule.duration_ms} ms"
    if isinstance(rule, Observe):
        return f"list the {rule.subject} of {format_nodes(rule.nodes)} for {rule.duration_ms} ms"
    location = (
        f"the system call {rule.call}" if rule.call else f"instruction {rule.instruction} of {rule.function}"
    )
    passes = f", after {rule.pass_count} passes" * bool(rule.pass_count)
    passes += f", and at {rule.repeat_count} further passes" * bool(rule.repeat_count)
    return (
        f"suspend a thread of {format_nodes(rule.nodes)} for {rule.duration_ms} ms before {location}{passes}"
    )
