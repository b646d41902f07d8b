"""Sends the events to one webhook, in order, as https://www.standardwebhooks.com specifies."""

import asyncio
import base64
import hmac
import logging
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Final

import aiohttp
import msgspec
from aiohttp.abc import AbstractResolver, ResolveResult

from forkhunt.cluster.api import MAX_PAGE_LENGTH
from forkhunt.cluster.coordinator.http.notifications.reader import EventReader, is_event_selected
from forkhunt.cluster.coordinator.replication.log import ReplicatedLog
from forkhunt.cluster.coordinator.state.events import StoredEvent
from forkhunt.cluster.coordinator.state.state import CoordinatorState
from forkhunt.cluster.event_api import Event
from forkhunt.cluster.records import WebhookAdvanced
from forkhunt.cluster.streams import Lengths, unite_lengths
from forkhunt.cluster.transport.errors import REQUEST_ERRORS
from forkhunt.cluster.webhook_file import Webhook

REQUEST_TIMEOUT_S: Final = 10.0
IDLE_INTERVAL_S: Final = 0.25
FIRST_RETRY_DELAY_S: Final = 1.0
MAX_RETRY_DELAY_S: Final = 60.0

_logger = logging.getLogger(__name__)


def sign_body(key: bytes, event_id: str, timestamp: int, body: bytes) -> str:
    """Return the header `webhook-signature`."""
    digest = hmac.digest(key, f"{event_id}.{timestamp}.".encode() + body, "sha256")
    return f"v1,{base64.b64encode(digest).decode()}"


class _PrivateResolver(AbstractResolver):
    """A lookup that hangs must not occupy the event loop's threads, which resolve the storage nodes too."""

    def __init__(self) -> None:
        self._executor = ThreadPoolExecutor(1)

    async def resolve(
        self, host: str, port: int = 0, family: socket.AddressFamily = socket.AF_INET
    ) -> list[ResolveResult]:
        future = self._executor.submit(socket.getaddrinfo, host, port, family, socket.SOCK_STREAM)
        return [
            ResolveResult(hostname=host, host=str(address[0]), port=port, family=kind, proto=proto, flags=0)
            for kind, _, proto, _, address in await asyncio.wrap_future(future)
        ]

    async def close(self) -> None:
        self._executor.shutdown(wait=False, cancel_futures=True)


class WebhookSender:
    """`failing_since` is the monotonic time of the first of the current failures."""

    def __init__(self, webhook: Webhook, log: ReplicatedLog, state: CoordinatorState, reader: EventReader):
        self.webhook = webhook
        # False while another coordinator delivers to this webhook.
        self.is_enabled = False
        self.failing_since: float | None = None
        self._log = log
        self._state = state
        self._reader = reader
        # It also covers the events that the webhook does not select, and those whose record is not saved.
        self._cursor: Lengths = {}

    async def deliver_events(self) -> None:
        """Run until cancelled. No event is ever given up."""
        resolver, delay_s = _PrivateResolver(), FIRST_RETRY_DELAY_S
        connector = aiohttp.TCPConnector(resolver=resolver, force_close=True)
        try:
            async with aiohttp.ClientSession(
                connector=connector, cookie_jar=aiohttp.DummyCookieJar()
            ) as session:
                while True:
                    if not (item := self._find_next_event()):
                        self.failing_since, delay_s = None, FIRST_RETRY_DELAY_S
                    if not (item and self.is_enabled):
                        await asyncio.sleep(IDLE_INTERVAL_S)
                    elif error := await self._deliver_event(session, *item):
                        _logger.warning(
                            "webhook %s: %s; next attempt in %g s", self.webhook.name, error, delay_s
                        )
                        self.failing_since = self.failing_since or time.monotonic()
                        await asyncio.sleep(delay_s)
                        delay_s = min(2 * delay_s, MAX_RETRY_DELAY_S)
                    else:
                        self.failing_since, delay_s = None, FIRST_RETRY_DELAY_S
        finally:
            await resolver.close()

    def _find_next_event(self) -> tuple[StoredEvent, Lengths] | None:
        events = self._state.events
        self._cursor = unite_lengths([self._cursor, events.webhook_cursors[self.webhook.name]])
        for stored, cursor in events.list_events(events.shorten_cursor(self._cursor), MAX_PAGE_LENGTH):
            if is_event_selected(stored.record, self.webhook.client, self.webhook.kinds):
                return stored, cursor
            self._cursor = cursor
        return None

    async def _deliver_event(
        self, session: aiohttp.ClientSession, stored: StoredEvent, cursor: Lengths
    ) -> str | None:
        """Return an error, if there is one. Each attempt reads the gate again for a `clean` event."""
        try:
            [event] = await self._reader.describe_events([(stored, cursor)])
            if error := await self._post_event(session, event):
                return error
            self._cursor = cursor
            self._log.append_record(WebhookAdvanced(self.webhook.name, cursor))
            await self._log.save_records()
        except REQUEST_ERRORS as error:
            return str(error)
        return None

    async def _post_event(self, session: aiohttp.ClientSession, event: Event) -> str | None:
        body, timestamp = msgspec.json.encode(event), int(time.time())
        headers = {
            "Content-Type": "application/json",
            "webhook-id": event.id,
            "webhook-timestamp": str(timestamp),
            "webhook-signature": sign_body(self.webhook.decode_secret(), event.id, timestamp, body),
        }
        try:
            async with (
                asyncio.timeout(REQUEST_TIMEOUT_S),
                session.post(self.webhook.url, data=body, headers=headers, allow_redirects=False) as response,
            ):
                return None if 200 <= response.status < 300 else f"HTTP status {response.status}"
        except Exception as error:
            # No receiver may end the coordinator. The message can have the URL, which is often a secret.
            return type(error).__name__
