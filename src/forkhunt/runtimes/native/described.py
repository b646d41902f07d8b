"""The daemon interface that a build's description defines."""

import hashlib
import re
from string import Template
from typing import Final

import msgspec

from forkhunt.model import abi
from forkhunt.model.daemon import Address, Daemon, Launch, RpcPlan
from forkhunt.model.description import Description, create_variables, validate_variables
from forkhunt.model.errors import InputError
from forkhunt.model.scenario import MAX_HEIGHTS
from forkhunt.model.segment import VOTE_HASH_SIZE, VOTE_TYPES, Genesis, encode_message

# A longer value is compared by its hash.
_MAX_VALUE_SIZE: Final = 64
_MAX_DETAIL_SIZE: Final = 4096
_MAX_ROUND: Final = (1 << 32) - 1


def encode_finalization(height: int, value: bytes) -> bytes:
    """Return the payload of a FINALIZE record. Its detail is the start of `value`."""
    compared = value if len(value) <= _MAX_VALUE_SIZE else hashlib.sha256(value).hexdigest().encode()
    return abi.FINALIZE_HEADER.pack(height, len(compared), 0) + compared + value[:_MAX_DETAIL_SIZE]


def _read_number(match: re.Match[bytes], group: str, limit: int) -> int:
    text = match.groupdict(b"").get(group, b"0")
    if not text.isdigit() or int(text) > limit:
        raise ValueError(f"the {group} is not a decimal number of at most {limit}")
    return int(text)


class DescribedDaemon(Daemon):
    """Serves every instance of one build."""

    transport = "host"
    logs_reports = True

    def __init__(self, description: Description) -> None:
        self.description = description
        log = description.log
        self._finalized = None if log.finalized is None else re.compile(log.finalized.encode())
        self.failure_pattern = None if log.failure is None else re.compile(log.failure.encode())
        self._votes = [re.compile(pattern.encode()) for pattern in log.votes]

    def create_launch(self, index: int, genesis: bytes) -> Launch:
        try:
            decoded = msgspec.json.decode(genesis, type=Genesis)
        except msgspec.DecodeError:
            raise InputError("the build has a daemon description, which its protocol does not use") from None
        description = self.description
        validate_variables(description, decoded.nodes[index], ("daemon",))
        variables = create_variables(description, decoded.nodes, index)

        def expand(text: str) -> str:
            return Template(text).substitute(variables)

        return Launch(
            arguments=list(map(expand, description.arguments)),
            files={expand(path): expand(text).encode() for path, text in description.files.items()},
            directories=list(map(expand, description.directories)),
            addresses=[Address(node["host"], 0) for node in decoded.nodes],
            environment={expand(name): expand(text) for name, text in description.environment.items()},
            heights=decoded.heights,
            rpc=RpcPlan(description.query, description.submit, variables),
        )

    def parse_report(self, line: bytes) -> tuple[int, bytes] | None:
        """A vote is a SEND record."""
        if self._finalized is not None and (match := self._finalized.search(line)):
            height = _read_number(match, "height", MAX_HEIGHTS)
            # Height 0 is a genesis block.
            return (abi.FINALIZE, encode_finalization(height, match["value"] or b"")) if height else None
        for vote_type, pattern in zip(VOTE_TYPES, self._votes, strict=False):
            if match := pattern.search(line):
                value = (match["value"] or b"")[:_MAX_DETAIL_SIZE]
                position = (
                    _read_number(match, "height", MAX_HEIGHTS),
                    _read_number(match, "round", _MAX_ROUND),
                )
                body = hashlib.sha256(value).digest()[:VOTE_HASH_SIZE] + value
                return abi.SEND, encode_message(vote_type, *position, body)
        return None
