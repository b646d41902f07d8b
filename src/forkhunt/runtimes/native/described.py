"""The daemon interface that a build's description defines."""

import hashlib
import re
from string import Template
from typing import Final

import msgspec

from forkhunt.model import abi, segment
from forkhunt.model.daemon import Address, Daemon, Launch, RpcPlan
from forkhunt.model.description import Description, NodeVariables, read_position, validate_variables
from forkhunt.model.errors import InputError
from forkhunt.runtimes.interface import StepError
from forkhunt.runtimes.native.call_names import CALL_NUMBERS

# A longer value is compared by its hash.
_MAX_VALUE_SIZE: Final = 64
_MAX_DETAIL_SIZE: Final = 4096
_SHOWN_SIZE: Final = 200
_MAX_BLOCK_TEXT_SIZE: Final = 512
_MAX_EVIDENCE_SIZE: Final = 60_000
_NOT_PRINTABLE: Final = re.compile(rb"[^ -~]")
_RESULTS_HASH_LENGTH: Final = 16


def encode_finalization(
    height: int, value: bytes, results: bytes | None = None, *, has_pruned_results: bool = False
) -> bytes:
    """Return the payload of a FINALIZE record. Its detail is the start of `value` and its `results`."""
    compared = value if len(value) <= _MAX_VALUE_SIZE else hashlib.sha256(value).hexdigest().encode()
    if has_pruned_results:
        compared += segment.RESULTS_SEPARATOR
    elif results is not None:
        results_hash = hashlib.sha256(results).hexdigest()[:_RESULTS_HASH_LENGTH]
        compared += segment.RESULTS_SEPARATOR + results_hash.encode()
        value += segment.RESULTS_SEPARATOR + results
    return abi.FINALIZE_HEADER.pack(height, len(compared), 0) + compared + value[:_MAX_DETAIL_SIZE]


def _compute_vote_id(vote_type: int, value: bytes) -> bytes:
    if vote_type in segment.VOTE_TYPES:
        value = hashlib.sha256(value).digest()
    return value[: segment.VOTE_HASH_SIZE].ljust(segment.VOTE_HASH_SIZE, b"\0")


class DescribedDaemon(Daemon):
    """Serves every instance of one build."""

    transport = "host"
    logs_reports = True

    def __init__(self, description: Description, time_scale: int = 1) -> None:
        if unknown := sorted(set(description.failing_calls) - CALL_NUMBERS.keys()):
            raise InputError(f"daemon.failing_calls: {unknown[0]!r} is not a system call of Linux on x86-64")
        self.description, self._time_scale = description, time_scale
        self.log_patterns = log = description.log
        self._finalized = None if log.finalized is None else re.compile(log.finalized.encode())
        self._evidence = None if log.evidence is None else re.compile(log.evidence.encode())
        votes = (
            *zip(segment.VOTE_TYPES, log.votes, strict=False),
            (segment.PREVOTE_TYPE, log.prevote),
            (segment.PRECOMMIT_TYPE, log.precommit),
            (segment.LEADER_TYPE, log.leader),
        )
        self._votes = [(code, re.compile(pattern.encode())) for code, pattern in votes if pattern is not None]
        blocks = (segment.ACCEPTED_TYPE, log.accepted), (segment.REJECTED_TYPE, log.rejected)
        self._blocks = [
            (code, re.compile(pattern.encode())) for code, pattern in blocks if pattern is not None
        ]

    def create_launch(self, index: int, genesis: bytes) -> Launch:
        try:
            decoded = msgspec.json.decode(genesis, type=segment.StartPayload)
        except msgspec.DecodeError:
            raise InputError("the build has a daemon description, which its protocol does not use") from None
        description = self.description
        validate_variables(description, decoded.nodes[index], ("daemon",))
        node_variables = NodeVariables(description, decoded.nodes, decoded.variant, decoded.joining)
        variables = node_variables.create(index)

        def expand(text: str) -> str:
            return Template(text).substitute(variables)

        if (messages := description.messages) is not None:
            signing = {name: expand(text) for name, text in messages.signing.items()}
            messages = msgspec.structs.replace(messages, signing=signing)
        return Launch(
            arguments=list(map(expand, description.arguments)),
            files={expand(path): expand(text).encode() for path, text in description.files.items()},
            directories=list(map(expand, description.directories)),
            addresses=[Address(node["host"], 0) for node in decoded.nodes],
            environment={expand(name): expand(text) for name, text in description.environment.items()},
            heights=decoded.heights,
            rpc=RpcPlan(
                description.query,
                description.submit,
                variables,
                description.requests,
                description.variables,
                description.headers,
                description.logins,
            ),
            triggers=decoded.triggers,
            revision=decoded.get_revision(),
            sync_us=decoded.sync_us,
            cpu_count=decoded.cpu_count,
            limits=description.limits,
            failing_calls=description.failing_calls,
            messages=messages,
            time_scale=self._time_scale,
            node_variables=node_variables,
            is_joining=index in decoded.joining,
            disks=tuple(map(expand, description.disks)),
            setup=tuple(tuple(map(expand, command)) for command in description.setup),
            processes=tuple(
                tuple(map(expand, process.command))
                for process in description.processes
                if process.nodes is None or index in process.nodes
            ),
        )

    def parse_report(self, line: bytes) -> tuple[int, bytes] | None:
        """A vote, the verdict on a block, and evidence are SEND records."""
        if self._evidence is not None and (match := self._evidence.search(line)):
            if len(evidence := match["value"] or b"") > _MAX_EVIDENCE_SIZE:
                raise StepError(f"daemon.log.evidence: a value has more than {_MAX_EVIDENCE_SIZE} bytes")
            return abi.SEND, segment.encode_message(segment.EVIDENCE_TYPE, 0, 0, evidence)
        if self._finalized is not None and (match := self._finalized.search(line)):
            height, _ = read_position(match)
            # Height 0 is a genesis block.
            if not height:
                return None
            if not match["value"]:
                raise StepError(
                    f"daemon.log.finalized: the value is empty in the line {line[:_SHOWN_SIZE]!r}"
                )
            return abi.FINALIZE, encode_finalization(height, match["value"])
        for vote_type, pattern in self._votes:
            if match := pattern.search(line):
                value = match.groupdict(b"").get("value", b"")[:_MAX_DETAIL_SIZE]
                body = _compute_vote_id(vote_type, value) + value
                return abi.SEND, segment.encode_message(vote_type, *read_position(match), body)
        for block_type, pattern in self._blocks:
            if (match := pattern.search(line)) and match["value"]:
                block_id = segment.compute_block_id(match["value"])
                text = _NOT_PRINTABLE.sub(b"?", match[0][:_MAX_BLOCK_TEXT_SIZE])
                return abi.SEND, segment.encode_message(block_type, 0, 0, block_id + text)
        return None
