"""Reassembles the configuration, genesis, blocks and states that the sidecar logs (`log.evidence`)."""

import base64
import re
from collections.abc import Iterator
from typing import Final, NamedTuple

from forkhunt.model import segment
from forkhunt.model.violation import LoggedStep, StepLog

# The kind, the offset of this part, the size of the whole, and the part in base64.
_PART: Final = re.compile(rb"(\w+) (\d{1,9}) (\d{1,9}) ((?:[\w+/]{4})*(?:[\w+/]{2}[\w+/=]=)?)")


class Evidence(NamedTuple):
    """The node of `step` logged the last part of `data` in that step."""

    step: LoggedStep
    kind: str
    data: bytes


def read_evidence(log: StepLog) -> Iterator[Evidence]:
    """Yield each complete item in time order. A crash can cut one off."""
    buffers: dict[int, bytes] = {}
    for step, message in log.list_sends(segment.EVIDENCE_TYPE):
        if (match := _PART.fullmatch(message, segment.BODY_OFFSET)) is None:
            continue
        offset, prefix = int(match[2]), buffers.pop(step.node, b"")
        if offset not in (0, len(prefix)):
            continue
        data = prefix[:offset] + base64.urlsafe_b64decode(match[4])
        if len(data) == int(match[3]):
            yield Evidence(step, match[1].decode(), data)
        else:
            buffers[step.node] = data
