"""The rechecks and closures of a history, and which of them a `clean` reply can rely on."""

from collections import defaultdict
from collections.abc import Iterator, Sequence

from history.events import Diagnosis, Event, Recheck, Request, UnitStarted, get_earliest_times, select_events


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
        # A refused start can take effect, so any reply or task that shows the builds bounds their start.
        diagnoses = select_events(events, Diagnosis)
        tasks = (*select_events(events, UnitStarted), *rechecks, *diagnoses)
        self._started_at = get_earliest_times(
            [
                *((item.builds, item.end) for item in requests if item.outcome == "ok"),
                *((event.builds, event.time + clock_error_s) for event in tasks),
            ]
        )
        self._diagnoses: dict[str, list[tuple[str | None, float]]] = defaultdict(list)
        for event in diagnoses:
            self._diagnoses[event.signature].append((event.builds, event.time - clock_error_s))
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
        diagnoses = self._diagnoses[self.signatures.get(finding, "")]
        # The source must follow one of the builds that have the bug, and all that were shown to have it.
        possible_origins = {builds for builds, time in diagnoses if time <= reply.end}
        certain_origins = [
            builds
            for builds, time in self._blocked_at[finding].items()
            if time < reply.start and self._precedes(builds, reply.builds)
        ]
        for source, time in sources:
            is_inherited = (
                self._can_follow(reply.builds, source)
                and source not in possible_origins
                and any(self._can_follow(source, origin) for origin in possible_origins)
                and all(self._can_follow(source, origin) for origin in certain_origins)
            )
            if time <= reply.end and (source == reply.builds or is_inherited):
                yield source

    def _can_follow(self, later: str | None, earlier: str | None) -> bool:
        return later != earlier and not self._precedes(later, earlier)

    def _precedes(self, first: str | None, second: str | None) -> bool:
        """Test whether the builds `first` had a campaign before one was requested on the builds `second`."""
        return self._started_at[first] < self._start_sent_at[second]
