"""The steps of a trace as JSON, with their records decoded (spec/abi.md)."""

from typing import Any, Final

from forkhunt.model import abi
from forkhunt.model.protocol import Protocol
from forkhunt.simulator.history import decode_finalization
from forkhunt.simulator.trace import Step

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
}


def convert_step(step: Step, protocol: Protocol) -> dict[str, Any]:
    """Return the JSON object for `step`."""
    return step._asdict() | {
        "inputs": [convert_record(*record, protocol) for record in step.inputs],
        "outputs": [convert_record(*record, protocol) for record in step.outputs],
        "log": step.log.decode(errors="replace"),
    }


def convert_record(kind: int, argument: int, payload: bytes, protocol: Protocol) -> dict[str, Any]:
    """Return the JSON object for one record that the kernel has validated."""
    name, argument_name = _RECORD_NAMES[kind]
    record: dict[str, Any] = {"kind": name}
    if argument_name is not None:
        record[argument_name] = "all" if kind == abi.SEND and argument == abi.BROADCAST else argument
    if kind in (abi.MESSAGE, abi.SEND):
        layout = protocol.header_layout
        record["message"] = protocol.describe_message(payload)
        record["height"] = int.from_bytes(payload[layout.height_offset :][:8], "little")
        record["round"] = int.from_bytes(payload[layout.round_offset :][:4], "little")
    elif kind == abi.FINALIZE:
        finalization = decode_finalization(0, "", payload)
        record |= {"height": finalization.height, "value": finalization.value.hex()}
    elif kind == abi.SET_TIMER:
        record["delay_ms"] = int.from_bytes(payload, "little")
    return record | {"payload": payload.hex()}


def format_log_lines(step: Step) -> list[str]:
    """Return the lines that the client logged in `step`, each with the time and the event count."""
    lines = step.log.decode(errors="replace").splitlines()
    return [f"[{step.time_ms} ms, event {step.event_count}] {line}" for line in lines]
