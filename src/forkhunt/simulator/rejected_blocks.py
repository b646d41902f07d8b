"""The rule that no honest node rejects as invalid a block that an honest node accepts.

Clients that execute a block differently reject each other's blocks, so no height gets two values. Without
this rule, such a bug would show only as a stall, or as lag of the correct client.
"""

from collections.abc import Callable
from typing import Final

import numpy as np

from forkhunt.model import abi, segment
from forkhunt.model.violation import NO_HEIGHT, REJECTED_BLOCK, Violation
from forkhunt.simulator.memory import read_payload
from forkhunt.simulator.run import Run
from forkhunt.simulator.state import NONE, STOPPED, TIMED_OUT

# The run ends within this many events of the violation.
_CHECK_INTERVAL: Final = 256
_TEXT_OFFSET: Final = segment.BODY_OFFSET + segment.VOTE_HASH_SIZE


def _find_records(run: Run, message_type: int, first_record: int = 0) -> list[int]:
    """Return the indexes of the records of `message_type` that honest nodes logged."""
    records = run.memory.get_records()[first_record:]
    is_logged = (records["kind"] == abi.SEND) & (records["input_type"] != NONE)
    indexes = np.flatnonzero(is_logged & (records["type"] == message_type))
    return [
        first_record + index
        for index, node in zip(indexes.tolist(), records["node"][indexes].tolist(), strict=True)
        if node < len(run.scenario.clients) and node not in run.faulty_nodes
    ]


def _read_line(run: Run, record_index: int) -> tuple[bytes, str]:
    """Return the id of the block in a record, and the text that its pattern matched."""
    payload = read_payload(run.memory.records[record_index])
    return payload[segment.BODY_OFFSET : _TEXT_OFFSET], payload[_TEXT_OFFSET:].decode()


def _create_violation(run: Run, rejection_index: int, acceptance_index: int) -> Violation:
    memory = run.memory
    rejection, acceptance = memory.records[rejection_index], memory.records[acceptance_index]
    client, other_client = (run.client_names[record["client"]] for record in (rejection, acceptance))
    step_ends = memory.steps[: memory["logged_step_count"]]["record_end"]
    return Violation(
        node=int(rejection["node"]),
        client=client,
        rule=REJECTED_BLOCK,
        height=NO_HEIGHT,
        round=0,
        step_index=int(np.searchsorted(step_ends, rejection_index, side="right")),
        time_ms=int(rejection["time"]),
        value=_read_line(run, rejection_index)[0],
        detail=(
            f'it logged "{_read_line(run, rejection_index)[1]}", but node {acceptance["node"]} '
            f'({other_client}) logged "{_read_line(run, acceptance_index)[1]}"'
        ),
        other_suspects=(other_client,) * (other_client != client),
    )


def find_rejected_block(run: Run) -> list[Violation]:
    """Return the first rejection of an accepted block. Either node can be at fault."""
    if not (rejections := _find_records(run, segment.REJECTED_TYPE)):
        return []
    acceptances = reversed(_find_records(run, segment.ACCEPTED_TYPE))
    first_acceptances = {_read_line(run, index)[0]: index for index in acceptances}
    for index in rejections:
        if (acceptance_index := first_acceptances.get(_read_line(run, index)[0])) is not None:
            return [_create_violation(run, index, acceptance_index)]
    return []


def advance_until_rejection(run: Run, advance: Callable[[], int]) -> int:
    """Call `advance` until `run` ends, and return the reason. A rejected block ends it as a timeout does."""
    memory, has_rejection = run.memory, False
    stop_event_count = memory["stop_event_count"]
    while True:
        first_record, next_event_count = memory["record_count"], memory["event_count"] + _CHECK_INTERVAL
        memory["stop_event_count"] = min(stop_event_count, next_event_count)
        reason = advance()
        memory["stop_event_count"] = stop_event_count
        if reason != STOPPED or not next_event_count <= memory["event_count"] < stop_event_count:
            return reason
        has_rejection = has_rejection or bool(_find_records(run, segment.REJECTED_TYPE, first_record))
        if has_rejection and find_rejected_block(run):
            return TIMED_OUT
