"""`forkhunt events`."""

import time
from collections.abc import Iterator
from datetime import UTC, datetime
from typing import Annotated, Final

import typer

from forkhunt.cli import cluster_options as options
from forkhunt.cli import output
from forkhunt.cli.progress import pause_progress
from forkhunt.cluster.admin.client import ClusterClient
from forkhunt.cluster.event_api import FIRST_CURSOR, Event
from forkhunt.model.errors import UnavailableError

POLL_INTERVAL_S: Final = 1.0


@options.pass_client
def list_events(
    client: ClusterClient,
    cursor: Annotated[
        str, typer.Option("--after", metavar="CURSOR", help="The cursor of an earlier call, or `latest`.")
    ] = FIRST_CURSOR,
    follows: Annotated[
        bool,
        typer.Option("--follow", help="Wait for further events. --json then prints one object for each."),
    ] = False,
    as_json: output.JsonOption = False,
) -> None:
    """Print the new findings, blocking reports, fixes and verdicts, oldest first."""
    if follows:
        with pause_progress():
            for event in _follow_events(client, cursor):
                output.print_result(event, f"{_format_event(event)} [{event.cursor}]", as_json)
    events: list[Event] = []
    has_more = True
    while has_more:
        page = client.list_events(cursor)
        events += page.events
        cursor, has_more = page.cursor, page.has_more
    text = "\n".join([*map(_format_event, events), f"cursor: {cursor}"])
    output.print_result({"events": events, "cursor": cursor}, text, as_json)


def _follow_events(client: ClusterClient, cursor: str) -> Iterator[Event]:
    """Never ends, also not in an outage."""
    notice = None
    while True:
        previous_notice, has_more = notice, False
        try:
            page = client.list_events(cursor)
        except UnavailableError:
            notice = "the cluster is unavailable; trying again"
        else:
            yield from page.events
            cursor, has_more = page.cursor, page.has_more
            notice = previous_notice if has_more else "waiting for events"
        if notice and notice != previous_notice:
            output.print_progress(notice)
        time.sleep(0 if has_more else POLL_INTERVAL_S)


def _format_event(event: Event) -> str:
    return f"{datetime.fromtimestamp(event.created_at, UTC):%Y-%m-%dT%H:%M:%SZ} {event.kind}: {event.text}"
