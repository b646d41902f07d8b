"""The rechecks and closures of a history, and which of them a `clean` reply can rely on."""

from collections import defaultdict
from collections.abc import Iterator, Sequence

from history.events import Event, Recheck, Request, get_earliest_times, select_events


class FixEvidence:
    """A recheck or a closure can count as soon as it has finished or was sent, so that is its time."""

    def __init__(self, events: Sequence[Event], clock_error_s: float = 0.0):
        requests, rechecks = select_events(events, Request), select_events(events, Recheck)
        self.signatures = {item.id: item.signature for request in requests for item in request.findings}
        self._rechecked_at = get_earliest_times(
            ((event.builds, event.signature), event.time - clock_error_s) for event in rechecks
        )
        # The builds and the time of each conclusive recheck by signature, and of each closure by finding.
        self._proofs: dict[str, list[tuple[str | None, float]]] = defaultdict(list)
        self._closures: dict[str | None, list[tuple[str | None, float]]] = defaultdict(list)
        for event in rechecks:
            if event.is_conclusive:
                self._proofs[event.signature].append((event.builds, event.time - clock_error_s))
        for request in requests:
            if request.operation == "close" and request.outcome in ("ok", "refused"):
                self._closures[request.subject].append((request.builds, request.start))
        starts = [request for request in requests if request.operation == "start"]
        self._start_sent_at = get_earliest_times((item.builds, item.start) for item in starts)
        self._started_at = get_earliest_times(
            (item.builds, item.end) for item in starts if item.outcome == "ok"
        )
        self._blocked_at: dict[str, dict[str | None, float]] = defaultdict(dict)
        pairs = (((key, item.builds), item.end) for item in requests for key in item.blocking_findings)
        for (finding, builds), time in get_earliest_times(pairs).items():
            self._blocked_at[finding][builds] = time

    def is_rechecked(self, finding: str, reply: Request) -> bool:
        return self._rechecked_at[reply.builds, self.signatures[finding]] <= reply.end

    def has_proof(self, finding: str, reply: Request) -> bool:
        """Test whether the builds of `reply`, or a release since the bug, had a conclusive recheck."""
        return any(self._select_sources(self._proofs[self.signatures.get(finding, "")], finding, reply))

    def has_closure(self, finding: str, reply: Request) -> bool:
        return any(self._select_sources(self._closures[finding], finding, reply))

    def _select_sources(
        self, sources: list[tuple[str | None, float]], finding: str, reply: Request
    ) -> Iterator[str | None]:
        """Yield the builds among `sources` whose acceptance of `finding` can hold for `reply`."""
        origins = [
            builds
            for builds, time in self._blocked_at[finding].items()
            if time < reply.start and self._precedes(builds, reply.builds)
        ]
        for source, time in sources:
            is_in_order = source == reply.builds or not (
                self._precedes(reply.builds, source)
                or any(source == origin or self._precedes(source, origin) for origin in origins)
            )
            if time <= reply.end and is_in_order:
                yield source

    def _precedes(self, first: str | None, second: str | None) -> bool:
        """Test whether the builds `first` had a campaign before one was requested on the builds `second`."""
        return self._started_at[first] < self._start_sent_at[second]
