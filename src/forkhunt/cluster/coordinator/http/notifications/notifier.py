"""Divides the announcing and the webhooks among the coordinators, without an election.

Each does what none before it in a fixed order says that it is doing. An overlap only repeats events.
"""

import asyncio
import logging
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Final

import msgspec
from prometheus_client import Metric

from forkhunt.cluster.config import Role
from forkhunt.cluster.coordinator.http.notifications.announcer import Announcer
from forkhunt.cluster.coordinator.http.notifications.delivery import WebhookSender
from forkhunt.cluster.coordinator.http.notifications.reader import EventReader
from forkhunt.cluster.coordinator.replication.log import ReplicatedLog
from forkhunt.cluster.coordinator.state.state import CoordinatorState
from forkhunt.cluster.records import WebhookAdvanced
from forkhunt.cluster.streams import Lengths
from forkhunt.cluster.transport.errors import REQUEST_ERRORS, RequestError
from forkhunt.cluster.transport.metrics import create_metric
from forkhunt.cluster.transport.peers import Peer
from forkhunt.cluster.transport.serving import Call, Route
from forkhunt.cluster.webhook_file import Webhook, read_webhooks
from forkhunt.model.errors import InputError, UnavailableError

PASS_INTERVAL_S: Final = 1.0
# A costly pass of the announcer delays its next, so that it takes at most this share of the time.
MAX_TIME_SHARE: Final = 0.05
MAX_ANNOUNCEMENT_DELAY_S: Final = 30.0
PROBE_TIMEOUT_S: Final = 3.0
_COORDINATORS: Final[tuple[Role, ...]] = ("coordinator",)

_logger = logging.getLogger(__name__)


class _Duties(msgspec.Struct):
    """`webhooks` are the names of those that a coordinator has, and whose last attempt has not failed."""

    is_announcing: bool = False
    webhooks: list[str] = []


class Notifier:
    """Without `run_passes`, it only serves the events that are saved."""

    def __init__(self, log: ReplicatedLog, state: CoordinatorState, coordinators: Sequence[Peer]):
        self._log = log
        self._state = state
        self._coordinators = coordinators
        self._announcer = Announcer(log, state)
        self.reader = EventReader(log, state, self._announcer)
        self._is_running = False
        self._webhooks: list[Webhook] = []
        self._file_error: str | None = None
        self._senders: dict[Webhook, tuple[WebhookSender, asyncio.Task[None]]] = {}
        self._announced_lengths: Lengths | None = None
        self._announce_at = 0.0

    def get_route(self) -> Route:
        """Return the route that the other coordinators probe."""
        return Route("GET", "/v1/notifier", _COORDINATORS, self._get_duties)

    def collect_metrics(self) -> list[Metric]:
        """Return the metrics of events and webhooks."""
        now, times = (
            time.monotonic(),
            {(kind,): value for kind, value in self._state.events.alert_times.items()},
        )
        failures = {
            (webhook.name,): now - (sender.failing_since or now)
            for webhook, (sender, _) in self._senders.items()
        }
        return [
            create_metric(
                "new_item_timestamp_seconds", "When an item last was new, or returned.", times, ("kind",)
            ),
            create_metric(
                "webhook_failure_seconds", "How long deliveries have failed.", failures, ("webhook",)
            ),
            create_metric(
                "webhook_file_invalid", "Whether webhooks.toml is refused.", bool(self._file_error)
            ),
        ]

    async def run_passes(self, index: int, webhook_path: Path) -> None:
        """Run as the coordinator `index` until cancelled."""
        self._is_running = True
        async with asyncio.TaskGroup() as group:
            while True:
                await self._read_file(webhook_path)
                try:
                    await self._run_pass(index, group)
                except REQUEST_ERRORS:
                    pass  # The next pass finds the same differences.
                except Exception:
                    # It would end each coordinator that takes over too, and with them the gate.
                    _logger.exception("the events cannot be announced")
                await asyncio.sleep(PASS_INTERVAL_S)

    async def _run_pass(self, index: int, group: asyncio.TaskGroup) -> None:
        # The first coordinator schedules and the last one gets the queries, so the second takes precedence.
        indexes = [*range(1, len(self._coordinators)), 0]
        others = [key for key in indexes if key != index]
        replies = await asyncio.gather(*(_fetch_duties(self._coordinators[key]) for key in others))
        preceding = replies[: indexes.index(index)]
        await self._update_senders(group)
        for webhook, (sender, _) in self._senders.items():
            sender.is_enabled = not any(webhook.name in duties.webhooks for duties in preceding)
        if any(duties.is_announcing for duties in preceding):
            self._announcer.reset_progress()
        elif self._announced_lengths != self._state.applied and time.monotonic() >= self._announce_at:
            lengths, start_s = dict(self._state.applied), time.thread_time()
            await self._announcer.announce_changes()
            delay_s = min((time.thread_time() - start_s) / MAX_TIME_SHARE, MAX_ANNOUNCEMENT_DELAY_S)
            self._announced_lengths, self._announce_at = lengths, time.monotonic() + delay_s

    async def _read_file(self, path: Path) -> None:
        try:
            self._webhooks, self._file_error = await asyncio.to_thread(read_webhooks, path), None
        except InputError as error:
            if str(error) != self._file_error:
                _logger.error("keeping the previous webhooks: %s", error)
            self._file_error = str(error)

    async def _update_senders(self, group: asyncio.TaskGroup) -> None:
        """A new name starts with the events that follow. Its cursor is saved before any of those."""
        for webhook in self._senders.keys() - set(self._webhooks):
            self._senders.pop(webhook)[1].cancel()
        for webhook in (item for item in self._webhooks if item not in self._senders):
            await self._log.synchronize()
            if webhook.name not in (events := self._state.events).webhook_cursors:
                self._log.append_record(WebhookAdvanced(webhook.name, events.get_latest_cursor()))
                await self._log.save_records()
            sender = WebhookSender(webhook, self._log, self._state, self.reader)
            self._senders[webhook] = sender, group.create_task(sender.deliver_events())

    async def _get_duties(self, call: Call) -> _Duties:
        await self._log.synchronize()
        names = [webhook.name for webhook, (sender, _) in self._senders.items() if not sender.failing_since]
        return _Duties(self._is_running, names)


async def _fetch_duties(peer: Peer) -> _Duties:
    """Raise `RequestError` for an earlier release, which the record of an event would make unavailable."""
    try:
        async with peer.open_request("GET", "/v1/notifier", None, PROBE_TIMEOUT_S) as response:
            return msgspec.json.decode(await response.read(), type=_Duties)
    except RequestError as error:
        if error.status == 404:
            raise
    except (UnavailableError, msgspec.DecodeError):
        pass
    return _Duties()
