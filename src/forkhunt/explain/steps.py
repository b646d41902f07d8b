"""The records of a trace (spec/abi.md), decoded as JSON and as text."""

from functools import lru_cache
from typing import Any, Final

from forkhunt.explain.crashes import format_discards, format_operations
from forkhunt.model import abi
from forkhunt.model.events import EVENT_HEADER
from forkhunt.model.protocol import Protocol
from forkhunt.model.scenario import Scenario
from forkhunt.model.segment import NO_RECEIVER
from forkhunt.simulator.history import decode_finalization
from forkhunt.simulator.trace import AbiRecord, TraceStep

# Kind: (its name, the name of its argument).
_RECORD_NAMES: Final = {
    abi.FILE: ("file", "file"),
    abi.START: ("start", "node"),
    abi.MESSAGE: ("message", "sender"),
    abi.TIMER: ("timer", "timer"),
    abi.SUBMIT: ("submit", None),
    abi.SEND: ("send", "receiver"),
    abi.SET_TIMER: ("set_timer", "timer"),
    abi.CANCEL_TIMER: ("cancel_timer", "timer"),
    abi.WRITE: ("write", "file"),
    abi.TRUNCATE: ("truncate", "file"),
    abi.SYNC: ("sync", "file"),
    abi.FINALIZE: ("finalize", None),
    abi.STATE: ("state", None),
    abi.EVENT: ("event", None),
}
_CACHED_MESSAGE_COUNT: Final = 4096


class RecordDecoder:
    """Decodes the records of one scenario's runs, which the kernel has validated."""

    def __init__(self, protocol: Protocol, scenario: Scenario) -> None:
        self.protocol, self.formatter = protocol, protocol.create_formatter(scenario)
        # By instance: the node index that its messages carry, which differs for a twin.
        self.identities = (*range(len(scenario.clients)), *scenario.twins)
        # Every receiver of a broadcast gets the same bytes.
        self._format_message = lru_cache(_CACHED_MESSAGE_COUNT)(self.formatter.format_message)
        self._decode_header = lru_cache(_CACHED_MESSAGE_COUNT)(protocol.header_layout.decode_header)

    def get_position(self, kind: int, payload: bytes) -> tuple[int, int]:
        """Return the height and round of a message, or the height of a finalization and 0."""
        if kind == abi.FINALIZE:
            return abi.FINALIZE_HEADER.unpack_from(payload)[0], 0
        return self._decode_header(payload)[1:]

    def is_vote(self, message: bytes) -> bool:
        """Test whether `message` has one of the protocol's vote types."""
        return self._decode_header(message).type in self.protocol.header_layout.vote_types

    def is_logged_vote(self, record: AbiRecord) -> bool:
        """Test whether `record` stands for a line of a daemon's log, and not for a message."""
        return record[:2] == (abi.SEND, NO_RECEIVER) and self.protocol.has_connections

    def format_content(self, node: int, record: AbiRecord) -> str:
        """Describe the payload of a record of `node`, or return "" if only its bytes can be shown."""
        kind, argument, payload = record
        match kind:
            case abi.MESSAGE | abi.SEND:
                sender = argument if kind == abi.MESSAGE else self.identities[node]
                position = _format_position(*self.get_position(kind, payload))
                return f"{position} {self._format_message(sender, payload)}"
            case abi.SUBMIT:
                return self.formatter.format_transaction(payload)
            case abi.TIMER | abi.SET_TIMER | abi.CANCEL_TIMER:
                return self.formatter.format_timer(argument)
            case abi.FINALIZE:
                report = decode_finalization(node, "", payload)
                # A daemon's long value is compared by its hash, and its detail has the text.
                return self.formatter.format_value(
                    report.detail if self.protocol.has_connections else report.value
                )
            case abi.EVENT:
                return payload[EVENT_HEADER.size :].decode(errors="replace")
            case abi.WRITE | abi.SYNC if self.formatter.scenario.crash_model == "ext4":
                return format_operations(payload)
            case abi.STATE:
                height, round_number, code = abi.STATE_PAYLOAD.unpack(payload)
                return f"{_format_position(height, round_number)}, {self.formatter.format_state(code)}"
        return ""

    def format_record(self, node: int, record: AbiRecord, *, is_forged: bool = False) -> str:
        """Describe an input, a send, a new timer or a finalization of `node`, as a predicate."""
        kind, argument, payload = record
        content = self.format_content(node, record)
        match kind:
            case abi.MESSAGE:
                return f"receives {'forged ' * is_forged}{content} from node {argument}"
            case abi.SEND:
                return f"{'logs' if self.is_logged_vote(record) else 'sends'} {content}"
            case abi.FINALIZE:
                return f"finalizes {content} at height {self.get_position(kind, payload)[0]}"
            case abi.SUBMIT:
                return f"is handed {content}"
            case abi.SET_TIMER:
                return f"sets {content}"
        return f"handles {content}" if kind == abi.TIMER else "starts"

    def format_step(self, step: TraceStep) -> list[str]:
        """Return a heading, and a line for each distinct input, send and finalization of `step`."""
        outputs = [record for record in step.outputs if record[0] in (abi.SEND, abi.FINALIZE)]
        lines = (
            f"  {self.format_record(step.node, record, is_forged=record in step.forged_inputs)}"
            for record in (*step.inputs, *outputs)
            if record[0] != abi.FILE
        )
        ending = [f"  {self.format_ending(step)}"] if step.has_crashed or step.has_failed else []
        return [f"At {step.time_ms} ms, node {step.node} ({step.client}):", *dict.fromkeys(lines), *ending]

    def format_ending(self, step: TraceStep) -> str:
        """Describe the crash or failure that ends `step`, and the votes and decisions that it cut off."""
        if step.has_failed:
            return "fails"
        lost_outputs = dict.fromkeys(
            self.format_record(step.node, record)
            for record in step.lost_outputs
            if record[0] == abi.FINALIZE or (record[0] == abi.SEND and self.is_vote(record[2]))
        )
        return f"crashes before it {' and '.join(lost_outputs)}" if lost_outputs else "crashes"

    def convert_step(self, step: TraceStep) -> dict[str, Any]:
        """Return the JSON object for `step`."""
        fields = step._asdict() | {
            "inputs": [
                self._convert_record(step.node, record)
                | ({"forged": True} if record in step.forged_inputs else {})
                for record in step.inputs
            ],
            "outputs": [self._convert_record(step.node, record) for record in step.outputs],
            "lost_outputs": [self._convert_record(step.node, record) for record in step.lost_outputs],
            "log": step.log.decode(errors="replace"),
        }
        del fields["shadow_outputs"], fields["forged_inputs"], fields["start"]
        if step.start is not None and step.start.crash is not None:
            fields["discarded"] = format_discards(step.start)
        return fields

    def _convert_record(self, node: int, record: AbiRecord) -> dict[str, Any]:
        kind, argument, payload = record
        name, argument_name = _RECORD_NAMES[kind]
        fields: dict[str, Any] = {"kind": name}
        if argument_name is not None:
            fields[argument_name] = "all" if kind == abi.SEND and argument == abi.BROADCAST else argument
        if kind in (abi.MESSAGE, abi.SEND):
            fields["message"] = self.protocol.describe_message(payload)
            fields["height"], fields["round"] = self.get_position(kind, payload)
        elif kind == abi.FINALIZE:
            finalization = decode_finalization(node, "", payload)
            fields |= {"height": finalization.height, "value": finalization.value.hex()}
        elif kind == abi.SET_TIMER:
            fields["delay_ms"] = int.from_bytes(payload, "little")
        if text := self.format_content(node, record):
            fields["text"] = text
        return fields | {"payload": payload.hex()}


def _format_position(height: int, round_number: int) -> str:
    """Return a position such as `h3 r0`."""
    return f"h{height} r{round_number}"


def format_log_lines(step: TraceStep) -> list[str]:
    """Return the lines that the client logged in `step`, each with the time and the event count."""
    lines = step.log.decode(errors="replace").splitlines()
    return [f"[{step.time_ms} ms, event {step.event_count}] {line}" for line in lines]
