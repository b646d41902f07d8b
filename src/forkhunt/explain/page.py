"""The self-contained HTML page.

It is built as a tree, whose serializer escapes all text, and it has no script. So nothing that a
client or a bundle says can become markup.
"""

from collections.abc import Sequence
from importlib import resources
from typing import Final
from xml.etree.ElementTree import Element, SubElement, tostring

from forkhunt.explain.analysis import Explanation
from forkhunt.explain.diagram import DiagramRow, Lane, create_lanes, create_rows, is_faulty_event
from forkhunt.model import abi
from forkhunt.model.behavior import Deviation
from forkhunt.model.formatter import format_nodes
from forkhunt.model.scenario_codec import format_scenario
from forkhunt.model.text import escape_line

_MAX_ROW_COUNT: Final = 400
_MAX_SECTION_LINES: Final = 400
_MAX_GROUP_LENGTH: Final = 18
_POLICY: Final = "default-src 'none'; style-src 'unsafe-inline'"
_LEGEND: Final = (
    ("sender", "sender"),
    ("arrival", "received (n/m: only n of m messages)"),
    ("loss", "not received in time"),
    ("key late", "held or resent"),
    ("key forged", "forged"),
    ("key marked", "the fault"),
)


def render_page(explanation: Explanation) -> str:
    """Return the page for `explanation`."""
    heading, *sections = explanation.sections
    root = Element("html", lang="en")
    head, body = _add(root, "head"), _add(root, "body")
    SubElement(head, "meta", charset="utf-8")
    SubElement(head, "meta", {"http-equiv": "Content-Security-Policy", "content": _POLICY})
    SubElement(head, "meta", name="viewport", content="width=device-width, initial-scale=1")
    _add(head, "title", heading.title)
    SubElement(head, "style").text = resources.files(__package__).joinpath("page.css").read_text("utf-8")
    header = _add(body, "header")
    _add(header, "h1", heading.title)
    if heading.lines:
        _add_lines(header, heading.select_lines(_MAX_SECTION_LINES))
    for section in sections:
        _add(body, "h2", section.title.removesuffix(":"))
        _add_lines(body, section.select_lines(_MAX_SECTION_LINES))
    _add_diagram(body, explanation)
    details = _add(body, "details")
    _add(details, "summary", "The scenario file")
    _add_lines(details, format_scenario(explanation.decoder.formatter.scenario).split("\n"))
    return "<!DOCTYPE html>\n" + tostring(root, encoding="unicode", method="html") + "\n"


def _add(parent: Element, tag: str, text: str = "", classes: str = "", **attributes: str) -> Element:
    element = SubElement(parent, tag, attributes | ({"class": classes.strip()} if classes else {}))
    element.text = escape_line(text)
    return element


def _add_lines(parent: Element, lines: Sequence[str]) -> None:
    block = _add(parent, "div", classes="lines")
    for line in lines:
        _add(block, "p", line)


def _add_diagram(parent: Element, explanation: Explanation) -> None:
    lanes = create_lanes(explanation)
    rows = create_rows(explanation, lanes)
    first, last = explanation.focus.heights[0], explanation.focus.heights[-1]
    _add(
        parent,
        "h2",
        f"Messages at height {first}" if first == last else f"Messages at heights {first} to {last}",
    )
    for entries in (_list_lane_colors(explanation, lanes), _LEGEND):
        legend = _add(parent, "p", classes="legend")
        for classes, text in entries:
            _add(legend, "i", classes=classes).tail = escape_line(text)
    marked = _find_marked_row(explanation, rows)
    end = len(rows) if marked is None else min(len(rows), marked + _MAX_ROW_COUNT // 2)
    shown = range(max(0, end - _MAX_ROW_COUNT), end)
    if len(shown) < len(rows):
        _add(
            parent,
            "p",
            f"Rows {shown.start + 1} to {end} of {len(rows)}; `forkhunt replay --trace` has every step.",
        )
    table = _add(parent, "table")
    header = _add(_add(table, "thead"), "tr")
    _add(header, "th", "ms", "time")
    for lane in lanes:
        cell = _add(header, "th", classes=f"lane {_get_lane_color(lane)}")
        _add(cell, "b", _format_group(lane.nodes), title=format_nodes(lane.nodes))
        _add(cell, "span", "Byzantine" if lane.is_byzantine else ", ".join(lane.clients))
    _add(header, "th", "Event")
    table_body = _add(table, "tbody")
    decisive_height = explanation.divergence.height if explanation.divergence else last
    for index in shown:
        event = rows[index].event
        is_decisive = (
            event.kind == "finalize"
            and explanation.decoder.get_position(abi.FINALIZE, event.payload)[0] == decisive_height
        )
        _add_row(table_body, rows[index], lanes, {"marked": index == marked, "decisive": is_decisive})
    if any(len(lane.nodes) > 1 for lane in lanes):
        _add(parent, "h2", "Lanes, from the left")
        _add_lines(parent, [f"{', '.join(lane.clients)}: {format_nodes(lane.nodes)}" for lane in lanes])


def _get_lane_color(lane: Lane) -> str:
    return "byzantine" if lane.is_byzantine else f"side-{lane.side}"


def _list_lane_colors(explanation: Explanation, lanes: Sequence[Lane]) -> list[tuple[str, str]]:
    """Return the classes and the meaning of each color that a lane has."""
    sides = explanation.divergence.sides if explanation.divergence else ()
    format_value = explanation.decoder.formatter.format_value
    meanings = {f"side-{index}": f"finalized {format_value(side.value)}" for index, side in enumerate(sides)}
    meanings["side-None"] = "honest nodes with no value, or with several" if sides else "honest nodes"
    meanings["byzantine"] = "Byzantine nodes"
    colors = set(map(_get_lane_color, lanes))
    return [(f"swatch {color}", meaning) for color, meaning in meanings.items() if color in colors]


def _find_marked_row(explanation: Explanation, rows: Sequence[DiagramRow]) -> int | None:
    """Return the index of the row with the fault."""
    fault, faulty = explanation.focus.fault, explanation.focus.faulty_step
    # The suspect can have run only as a shadow, whose outputs have no row.
    if isinstance(fault, Deviation) and explanation.suspects and fault.client not in explanation.suspects:
        return None
    return next((index for index, row in enumerate(rows) if is_faulty_event(faulty, row.event)), None)


def _add_row(parent: Element, row: DiagramRow, lanes: Sequence[Lane], highlights: dict[str, bool]) -> None:
    event = row.event
    is_message = event.kind in ("send", "receive")
    flags = highlights | {"late": row.is_late, "forged": event.is_injected, event.kind: True}
    line = _add(parent, "tr", classes=" ".join(name for name, is_set in flags.items() if is_set))
    _add(line, "td", str(event.time_ms), "time")
    span = [row.lane, *row.expected, *row.received]
    for index, lane in enumerate(lanes):
        sides = {"left": min(span) < index <= max(span), "right": min(span) <= index < max(span)}
        cell = _add(
            line, "td", classes=" ".join(["lane", *(name for name, is_set in sides.items() if is_set)])
        )
        received, expected = row.received[index], row.expected[index]
        if index == row.lane:
            _add(
                cell,
                "i",
                "" if is_message else event.kind,
                "sender" if is_message else f"note side-{lane.side}",
            )
        elif received or expected:
            direction = "backward" * (index < row.lane)
            _add(cell, "i", classes=f"arrival {direction}" if received else "loss")
        if 0 < received < expected:
            _add(cell, "small", f"{received}/{expected}")
    description = _add(line, "td", classes="text")
    _add(description, "span", "forged " * event.is_injected + event.text)
    if len(lanes[row.lane].nodes) > 1:
        nodes = sorted(row.nodes)
        _add(description, "small", _format_group(nodes), title=format_nodes(nodes))


def _format_group(nodes: Sequence[int]) -> str:
    text = format_nodes(nodes)
    return text if len(text) <= _MAX_GROUP_LENGTH else f"{len(nodes)} nodes"
