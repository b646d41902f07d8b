"""Decodes the segments, votes and values of described daemons for people."""

from typing import Final

from forkhunt.model import segment
from forkhunt.model.events import FINAL_QUERY_INPUT
from forkhunt.model.formatter import Formatter
from forkhunt.model.node_rules import decode_rule_input
from forkhunt.model.request_records import FINISH_REQUESTS_INPUT, ReadBack, decode_request_input
from forkhunt.model.requests import Request
from forkhunt.model.scenario import get_action

_SHOWN_LENGTH: Final = 64
_INPUT_NAMES: Final = {
    FINAL_QUERY_INPUT: "a query of all heights",
    FINISH_REQUESTS_INPUT: "the end of the requests",
}
_FLAG_NAMES: Final = {
    segment.SYN: "SYN",
    segment.FIN: "FIN",
    segment.RST: "RST",
    segment.DATAGRAM: "datagram",
    segment.PROBE: "probe",
    segment.EXIT: "FIN or RST on each connection",
}


def format_text(data: bytes) -> str:
    """Return the start of `data` in quotes, with escapes for all but printable ASCII."""
    return repr(data[:_SHOWN_LENGTH]).removeprefix("b") + "..." * (len(data) > _SHOWN_LENGTH)


class DaemonFormatter(Formatter):
    """Values and transactions are text."""

    def format_message(self, sender: int, data: bytes) -> str:
        label = self.protocol.describe_message(data)
        if label.startswith(("log.", "prevote", "precommit")):
            value = data[segment.BODY_OFFSET + segment.VOTE_HASH_SIZE :]
            return f"{label} for {format_text(value) if value else 'nil'}"
        if label != "segment" or len(data) < segment.DATA_OFFSET:
            return label
        flags = data[segment.BODY_OFFSET]
        return _FLAG_NAMES.get(flags, "data" if len(data) > segment.DATA_OFFSET else "ACK")

    def format_transaction(self, data: bytes) -> str:
        if item := decode_rule_input(data):
            return f"the start of a rule: {get_action(item.rule)}"
        match decode_request_input(data):
            case Request(name, variables, delay_ms):
                settings = ", ".join(f"{key} = {value!r}" for key, value in variables.items())
                text = f"the request {name}" + f" ({settings})" * bool(settings)
                return text + f", to send {delay_ms} ms later" * bool(delay_ms)
            case ReadBack(request=name):
                return f"an acknowledged {name} to read back"
        return _INPUT_NAMES.get(data) or format_text(data)

    def format_value(self, value: bytes) -> str:
        return format_text(value)
