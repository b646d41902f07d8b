"""The promises about closures, retirement, pruning and checks, as a pure function of a history."""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence

from history.checker import (
    MAX_LIST_LENGTH,
    Violation,
    is_isolated,
    report_violation,
)
from history.events import (
    RETENTION_WRITES,
    Audit,
    CorrectBuilds,
    Event,
    Isolation,
    Request,
    UnfinishedCycle,
    get_earliest_times,
    select_events,
)
from history.fix_evidence import FixEvidence


def check_retention(events: Sequence[Event]) -> list[Violation]:
    """Return the violations that `check_history` does not look for."""
    requests = select_events(events, Request)
    return [
        *_check_retirements(requests),
        *_check_closures(events, requests),
        *_check_checks(events, requests),
    ]


def count_retention_events(events: Sequence[Event]) -> dict[str, Counter[str]]:
    requests = select_events(events, Request)
    isolations = select_events(events, Isolation)
    writes = [item for item in requests if item.operation in RETENTION_WRITES]
    finished = {
        item.campaign: item.content for item in requests if item.operation == "check" and item.content
    }
    return {
        "retention_write_counts": Counter(item.operation for item in writes if item.outcome == "ok"),
        "isolated_retention_write_counts": Counter(
            item.operation for item in writes if any(is_isolated(item, isolation) for isolation in isolations)
        ),
        "check_counts": Counter(finished.values()),
    }


def find_retention_gaps(events: Sequence[Event]) -> list[str]:
    """Return the situations that the history lacks."""
    counts = count_retention_events(events)["retention_write_counts"]
    gaps = [f"no {name!r} was acknowledged" for name in RETENTION_WRITES if not counts[name]]
    return gaps + [
        f"the cycle {item.name!r} is unfinished" for item in select_events(events, UnfinishedCycle)
    ]


def _check_retirements(requests: Sequence[Request]) -> Iterator[Violation]:
    """Retired builds are not `clean` until a revival or a start is sent, and pruned ones never again."""
    by_builds = defaultdict(list)
    for request in requests:
        by_builds[request.builds].append(request)
    for group in by_builds.values():
        retirements = [item for item in group if (item.operation, item.outcome) == ("retire", "ok")]
        revivals = [
            item for item in group if item.operation in ("revive", "start") and item.outcome != "rejected"
        ]
        pruned_at = min(
            (item.end for item in group if (item.operation, item.outcome) == ("revive", "rejected")),
            default=None,
        )
        for reply in (item for item in group if item.verdict == "clean" and retirements):
            if pruned_at is not None and pruned_at < reply.start:
                yield report_violation("pruned_clean", reply, f"the builds were pruned by {pruned_at:.3f}")
            for retirement in retirements:
                # A refused revival can take effect at any later time.
                is_revived = any(
                    item.start < reply.end and (item.outcome == "refused" or retirement.start < item.end)
                    for item in revivals
                )
                if retirement.end < reply.start and not is_revived:
                    yield report_violation("retired_clean", reply, f"retired at {retirement.end:.3f}")


def _check_closures(events: Sequence[Event], requests: Sequence[Request]) -> Iterator[Violation]:
    """A `clean` verdict shows the acknowledged closures of its builds, unless evidence has replaced them."""
    evidence = FixEvidence(events)
    closures = defaultdict(list)
    for request in requests:
        if (request.operation, request.outcome) == ("close", "ok"):
            closures[request.builds].append(request)
    for reply in requests:
        if reply.verdict == "clean" and len(reply.closures) < MAX_LIST_LENGTH:
            expected = {
                item.content
                for item in closures[reply.builds]
                if item.end < reply.start and not evidence.has_proof(item.subject, reply)
            }
            if missing := expected.difference(reply.closures):
                yield report_violation("lost_write", reply, f"the verdict lacks the closures {missing}")


def _check_checks(events: Sequence[Event], requests: Sequence[Request]) -> Iterator[Violation]:
    """Correct builds never fail, buggy ones never pass, a verdict is final, and a failure stays readable."""
    correct = {event.builds for event in select_events(events, CorrectBuilds)}
    replies = [
        item for item in requests if item.operation in ("check", "start_check") and item.outcome == "ok"
    ]
    shown_at = get_earliest_times(((item.campaign, item.content), item.end) for item in replies)
    for reply in replies:
        if reply.content == ("failed" if reply.builds in correct else "passed"):
            yield report_violation("wrong_check", reply, f"the verdict is {reply.content}")
        for verdict in ("passed", "failed"):
            if reply.content != verdict and shown_at[reply.campaign, verdict] < reply.start:
                yield report_violation("check_not_final", reply, f"it was {verdict}, and is {reply.content}")
    audited_at = max((event.start for event in select_events(events, Audit)), default=0.0)
    reads = [item for item in requests if item.operation == "check_items" and item.start > audited_at]
    for check in {item.campaign for item in reads} - {
        item.campaign for item in reads if item.outcome == "ok"
    }:
        yield Violation("lost_check", f"the new causes of {check} cannot be exported")
