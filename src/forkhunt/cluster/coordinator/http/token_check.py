"""Compares the log with what a client has seen before (transport/read_tokens.py)."""

import base64
import logging
from collections.abc import Awaitable, Callable

import msgspec

from forkhunt.cluster.api import compute_id
from forkhunt.cluster.coordinator.replication.high_water_mark import Mark
from forkhunt.cluster.coordinator.replication.log import ReplicatedLog
from forkhunt.cluster.coordinator.signatures import Signer
from forkhunt.cluster.coordinator.state.state import CoordinatorState
from forkhunt.cluster.records import BackupRestored
from forkhunt.cluster.transport.errors import RequestError
from forkhunt.cluster.transport.read_tokens import PATH_VARIABLE, TOKEN_HEADER
from forkhunt.cluster.transport.serving import Call

_logger = logging.getLogger(__name__)


class TokenChecker:
    """A token is a signed `Mark`. The signature keeps a reader from inventing a loss."""

    def __init__(self, log: ReplicatedLog, state: CoordinatorState, signer: Signer):
        self._log = log
        self._state = state
        self._signer = signer

    async def serve_call(self, handler: Callable[[Call], Awaitable[object]], call: Call) -> object:
        """Return the reply of `handler`, once any loss that the call's tokens show forbids `clean`."""
        for token in call.request.headers.get(TOKEN_HEADER, "").split():
            await self._check_token(token)
        reply, state = await handler(call), self._state
        # A `Mark`, sorted so that all coordinators give one log the same token.
        lengths = {stream: state.applied[stream] for stream in sorted(state.frontier)}
        mark = {"applied": lengths, "restore_ids": sorted(state.restores)}
        content = base64.urlsafe_b64encode(msgspec.msgpack.encode(mark))
        call.reply_headers[TOKEN_HEADER] = f"{content.decode()}.{self._signer.sign_message(content)}"
        return reply

    async def _check_token(self, token: str) -> None:
        content, _, signature = token.partition(".")
        try:
            mark = msgspec.msgpack.decode(base64.urlsafe_b64decode(content), type=Mark)
        except (ValueError, msgspec.DecodeError):
            raise RequestError(400, f"invalid {TOKEN_HEADER} header") from None
        # A job can present one token again after the waiver of its loss.
        subject = compute_id("restore", content)

        def is_explained() -> bool:
            return mark.is_explained_by(self._state) or subject in self._state.restores

        if is_explained():
            return
        await self._log.synchronize()
        if is_explained():
            return
        if not self._signer.is_authentic(content.encode(), signature):
            raise RequestError(
                409,
                "this client has seen records that the cluster lacks, under other certificates; give each "
                f"cluster its own file ${PATH_VARIABLE}; if the cluster is new, delete that file, or else "
                "~/.local/state/forkhunt/tokens/",
            )
        _logger.error("the storage nodes have lost records that a client had seen")
        self._log.append_record(BackupRestored(subject, 0.0))
        await self._log.save_records()
