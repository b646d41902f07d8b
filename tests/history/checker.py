"""The promises of docs/promises.md, as a pure function of a history.

A request is ordered after another only if it started after the other ended.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

from forkhunt.cluster.check_api import is_check_id
from history.events import (
    COORDINATORS,
    FAILOVER,
    WRITES,
    Audit,
    CorrectBuilds,
    Crash,
    Event,
    Inspection,
    Isolation,
    KnownScenarios,
    ListedCampaign,
    Replay,
    Request,
    Rerun,
    UnitFinished,
    UnitStarted,
    get_earliest_times,
    select_events,
)
from history.fix_evidence import FixEvidence

REPLAY_COUNT = 100
# The limit of each list in a verdict (docs/http-api.md).
MAX_LIST_LENGTH = 100


class Violation(NamedTuple):
    kind: str
    message: str


def is_isolated(request: Request, isolation: Isolation, margin_s: float = 0.0) -> bool:
    """Return whether `request` was sent to coordinators that `isolation` had already cut off."""
    targets = COORDINATORS if request.route == FAILOVER else (request.route,)
    is_during = isolation.start + margin_s < request.start < isolation.end - margin_s
    return is_during and all(target in isolation.coordinators for target in targets)


def check_history(events: Sequence[Event], clock_error_s: float = 0.0) -> list[Violation]:
    """Return all violations. `clock_error_s` bounds the difference between the recording machines' clocks."""
    checker = _Checker(events, clock_error_s)
    return [
        *checker.check_correct_builds(),
        *checker.check_majorities(),
        *checker.check_campaign_writes(),
        *checker.check_immutable_content(),
        *checker.check_waivers(),
        *checker.check_audit(),
        *checker.check_agreement(),
        *checker.check_finding_reads(),
        *checker.check_inspections(),
        *checker.check_replays(),
        *checker.check_lists(),
        *checker.check_signatures(),
        *checker.check_blocked_verdicts(),
        *checker.check_clean_against_requests(),
        *checker.check_clean_against_units(),
        *checker.check_clean_against_reports(),
        *checker.check_clean_against_reruns(),
        *checker.check_clean_against_plans(),
        *checker.check_scenario_counts(),
        *(
            Violation("node_crash", f"{event.node} exited with {event.exit_code}")
            for event in select_events(events, Crash)
        ),
    ]


def report_violation(kind: str, request: Request, message: str) -> Violation:
    name = " ".join(filter(None, (request.operation, request.campaign, request.subject)))
    return Violation(kind, f"{name} via {request.route}, {request.start:.3f} to {request.end:.3f}: {message}")


class _Checker:
    def __init__(self, events: Sequence[Event], clock_error_s: float):
        self._events = events
        self._margin_s = clock_error_s
        self._requests = select_events(events, Request)
        self._replies = [request for request in self._requests if request.outcome == "ok"]
        self._lists = self._select_replies("list")
        self._clean_replies = [reply for reply in self._replies if reply.verdict == "clean"]
        self._shown_at = get_earliest_times(
            (finding, reply.end)
            for reply in self._replies
            for finding in (*reply.blocking_findings, *(item.id for item in reply.findings))
        )

    def _select_replies(self, operation: str) -> list[Request]:
        return [reply for reply in self._replies if reply.operation == operation]

    def check_correct_builds(self) -> Iterator[Violation]:
        correct = {event.builds for event in select_events(self._events, CorrectBuilds)}
        for reply in self._replies:
            if reply.builds in correct and _shows_blocked(reply):
                yield report_violation(
                    "false_divergence", reply, "a finding reproduces on builds with no bug"
                )

    def check_majorities(self) -> Iterator[Violation]:
        for isolation in select_events(self._events, Isolation):
            for reply in self._replies:
                if reply.end < isolation.end - self._margin_s and is_isolated(
                    reply, isolation, self._margin_s
                ):
                    kind = "minority_write" if reply.operation in WRITES else "minority_read"
                    yield report_violation(
                        kind, reply, "succeeded while at most one storage node was reachable"
                    )

    def check_campaign_writes(self) -> Iterator[Violation]:
        known_at = get_earliest_times(
            (reply.campaign, reply.end) for reply in self._replies if reply.campaign
        )
        stopped_at = get_earliest_times((reply.campaign, reply.end) for reply in self._select_replies("stop"))
        for request in self._requests:
            if request.outcome == "not_found" and known_at.get(request.campaign, math.inf) < request.start:
                yield report_violation(
                    "lost_write", request, "the campaign was acknowledged, and is not found"
                )
        for reply in self._select_replies("campaigns"):
            listed = {item.id: item for item in reply.campaigns}
            for campaign, time in known_at.items():
                if is_check_id(campaign):
                    continue
                if time < reply.start and campaign not in listed:
                    yield report_violation(
                        "lost_write", reply, f"{campaign} was acknowledged, and is not listed"
                    )
                elif stopped_at[campaign] < reply.start and not listed[campaign].is_closed:
                    yield report_violation("lost_write", reply, f"{campaign} was stopped, and is open")

    def check_immutable_content(self) -> Iterator[Violation]:
        """A repeated decision returns the first one, unless the two requests were concurrent."""
        first_replies: dict[str | None, Request] = {}
        decisions = [request for request in self._requests if request.operation == "decide"]
        for request in sorted(decisions, key=lambda request: request.end):
            first = first_replies.get(request.subject)
            if first is None and request.outcome == "ok":
                first_replies[request.subject] = request
            elif first and request.outcome != "refused" and first.end < request.start:  # noqa: SIM102
                if request.content != first.content:
                    yield report_violation(
                        "lost_write", request, f"expected {first.content}, got {request.content}"
                    )

    def check_waivers(self) -> Iterator[Violation]:
        """Every later verdict on the same builds shows an acknowledged waiver."""
        waivers = defaultdict(list)
        for waiver in self._select_replies("waive"):
            if waiver.content:
                waivers[waiver.builds].append(waiver)
        for reply in self._replies:
            if reply.verdict and len(reply.waivers) < MAX_LIST_LENGTH:
                expected = {item.content for item in waivers[reply.builds] if item.end < reply.start}
                if missing := expected.difference(reply.waivers):
                    yield report_violation("lost_write", reply, f"the verdict lacks the waivers {missing}")

    def check_audit(self) -> Iterator[Violation]:
        """Every finding that was ever shown is read back, with both forms and its builds."""
        start = max((event.start for event in select_events(self._events, Audit)), default=math.inf)
        final = [reply for reply in self._replies if reply.start > start]
        expected = {(operation, route) for operation in ("list", "campaigns") for route in COORDINATORS}
        if missing := expected - {(reply.operation, reply.route) for reply in final}:
            yield Violation("no_audit", f"the history ends without these reads: {sorted(missing)}")
            return
        exported = {reply.subject for reply in final if reply.operation == "finding"}
        for finding, time in self._shown_at.items():
            if time < start and finding not in exported:
                yield Violation("lost_finding", f"{finding} was shown at {time:.3f}, and cannot be exported")

    def check_agreement(self) -> Iterator[Violation]:
        """Between two equal replies of one coordinator on a campaign without work, no other differs."""
        replies = sorted(self._select_replies("campaigns"), key=lambda reply: reply.start)
        if not replies:
            return
        first, last = replies[0], replies[-1]
        unchanged = {
            item.id: item for item in set(first.campaigns) & set(last.campaigns) if _is_settled(item)
        }
        for reply in replies:
            for item in reply.campaigns if first.end < reply.start and reply.end < last.start else ():
                if _is_settled(item) and unchanged.get(item.id, item) != item:
                    yield report_violation(
                        "disagreement", reply, f"{item}, but {first.route} has {unchanged[item.id]}"
                    )

    def check_finding_reads(self) -> Iterator[Violation]:
        """A later upload can bring a lost build back, so the audit alone would miss the loss."""
        for request in self._requests:
            is_missing = request.operation == "finding" and request.outcome in ("not_found", "rejected")
            if is_missing and self._shown_at[request.subject] < request.start:
                yield report_violation("lost_finding", request, str(request.error))

    def check_inspections(self) -> Iterator[Violation]:
        for event in select_events(self._events, Inspection):
            if event.missing_build_count or event.missing_record_count:
                yield Violation("unverified_ready", str(event))

    def check_replays(self) -> Iterator[Violation]:
        outcomes: dict[tuple[str, bool], str] = {}
        for replay in select_events(self._events, Replay):
            expected = outcomes.setdefault((replay.finding, replay.is_minimized), replay.outcome)
            if (
                not REPLAY_COUNT <= replay.replay_count == replay.reproduced_count
                or replay.outcome != expected
            ):
                yield Violation("failed_replay", f"{replay}; the first outcome was {expected}")

    def check_lists(self) -> Iterator[Violation]:
        for reply in self._lists:
            listed = {item.id for item in reply.findings}
            if missing := [
                key for key, time in self._shown_at.items() if time < reply.start and key not in listed
            ]:
                yield report_violation("shrinking_list", reply, f"lacks {missing}")

    def check_signatures(self) -> Iterator[Violation]:
        signatures: dict[str, str] = {}
        for findings, reply in {reply.findings: reply for reply in self._lists}.items():
            targets = {item.id: item.merged_into for item in findings}
            roots: dict[str, str] = {}
            for item in findings:
                if signatures.setdefault(item.id, item.signature) != item.signature:
                    yield report_violation(
                        "changed_signature", reply, f"{item.id} had {signatures[item.id]!r}"
                    )
                root = item.id
                for _ in findings:
                    root = targets.get(root) or root
                if roots.setdefault(item.signature, root) != root:
                    yield report_violation(
                        "unmerged_signature", reply, f"two findings have {item.signature!r}"
                    )

    def check_blocked_verdicts(self) -> Iterator[Violation]:
        blocked_at = get_earliest_times(
            (reply.builds, reply.end) for reply in self._replies if _shows_blocked(reply)
        )
        for reply in self._replies:
            if reply.verdict not in (None, "blocked") and blocked_at[reply.builds] < reply.start:
                kind = "stale_clean" if reply.verdict == "clean" else "blocked_not_final"
                yield report_violation(
                    kind, reply, f"the builds were blocked at {blocked_at[reply.builds]:.3f}"
                )

    def check_clean_against_requests(self) -> Iterator[Violation]:
        submitted_at = get_earliest_times(
            (reply.builds, reply.end) for reply in self._select_replies("submit")
        )
        evidence = FixEvidence(self._events, self._margin_s)
        for reply in self._clean_replies:
            if submitted_at[reply.builds] < reply.start:
                yield report_violation("stale_clean", reply, "a diverging scenario was acknowledged before")
            for finding in (key for key in evidence.signatures if self._shown_at[key] < reply.start):
                if not evidence.is_rechecked(finding, reply):
                    yield report_violation("stale_clean", reply, f"{finding} had not been rechecked")
                elif not (evidence.has_proof(finding, reply) or evidence.has_closure(finding, reply)):
                    yield report_violation("stale_clean", reply, f"{finding} had no evidence and no closure")

    def check_clean_against_units(self) -> Iterator[Violation]:
        """`clean` is impossible from the start of a unit until all that it found is resolved."""
        starts, finishes = select_events(self._events, UnitStarted), select_events(self._events, UnitFinished)
        finished_at = get_earliest_times((event.unit, event.time) for event in finishes)
        diverged = dict.fromkeys((event.unit for event in finishes if event.divergence_count), math.inf)
        finished_at.update(diverged)
        # The chunk of a rerun whose worker was killed can grow, or be split, before it runs again.
        passed_at = get_earliest_times(
            (key, finished_at[event.unit]) for event in starts for key in event.scenario_keys
        )
        for event in starts:
            if event.scenario_keys and event.unit not in diverged:
                finished_at[event.unit] = max(passed_at[key] for key in event.scenario_keys)
        units = defaultdict(list)
        for event in starts:
            units[event.builds].append(event)
        for reply in self._clean_replies:
            for event in units[reply.builds]:
                if event.time + self._margin_s < reply.start and (
                    reply.end < finished_at[event.unit] - self._margin_s
                ):
                    yield report_violation(
                        "stale_clean", reply, f"unit {event.unit} was unfinished or had diverged"
                    )
                    break

    def _select_waivers(self, code: str) -> list[Request]:
        """A waiver can take effect as soon as it is sent, even if it is refused."""
        return [
            request
            for request in self._requests
            if (request.operation, request.subject) == ("waive", code)
            and request.outcome in ("ok", "refused")
        ]

    def _find_unwaived_causes(
        self, causes: Iterable[tuple[str, object, float]]
    ) -> Iterator[tuple[Request, str]]:
        """Yield the `clean` replies with fewer waivers than `causes`, each of which has its builds and time.

        A waiver accepts one cause. The cause None can be any of the others.
        """
        known_at = get_earliest_times(((builds, cause), time) for builds, cause, time in causes)
        waivers = self._select_waivers("report")
        for reply in self._clean_replies:
            known = {
                key[1] for key, time in known_at.items() if key[0] == reply.builds and time < reply.start
            }
            waived = {
                item.reasons for item in waivers if item.builds == reply.builds and item.start <= reply.end
            }
            if known and len(waived) < (count := max(1, len(known - {None}))):
                yield reply, f"causes: {count}, waivers: {len(waived)}"

    def check_clean_against_reports(self) -> Iterator[Violation]:
        """From the start of a unit, `clean` needs a waiver for each symptom of its blocking reports."""
        symptoms = {
            event.unit: event.symptoms or (None,)
            for event in select_events(self._events, UnitFinished)
            if event.blocking_report_count
        }
        causes = (
            (event.builds, symptom, event.time + self._margin_s)
            for event in select_events(self._events, UnitStarted)
            for symptom in symptoms.get(event.unit, ())
        )
        for reply, counts in self._find_unwaived_causes(causes):
            yield report_violation(
                "unwaived_report", reply, f"units on these builds gave blocking reports; {counts}"
            )

    def check_clean_against_reruns(self) -> Iterator[Violation]:
        """No scenario that was acknowledged before the request, on any builds, diverges or fails on these."""
        known_at = get_earliest_times(
            (scenario, event.time + self._margin_s)
            for event in select_events(self._events, KnownScenarios)
            for scenario in event.scenarios
        )
        reruns = select_events(self._events, Rerun)
        for builds in {reply.builds for reply in self._clean_replies}:
            if (count := sum(item.scenario_count for item in reruns if item.builds == builds)) != len(
                known_at
            ):
                yield Violation("no_rerun", f"{count} of {len(known_at)} known scenarios ran on {builds}")
        times = get_earliest_times(
            (item.builds, known_at[scenario]) for item in reruns for scenario in item.diverging
        )
        for reply in self._clean_replies:
            if times[reply.builds] < reply.start:
                message = f"a diverging scenario was acknowledged at {times[reply.builds]:.3f}"
                yield report_violation("known_divergence", reply, message)
        witnesses = {
            scenario
            for event in select_events(self._events, KnownScenarios)
            for scenario in event.scenarios
            if event.source == "submitted"
        }
        causes = (
            (item.builds, scenario if scenario in witnesses else None, known_at[scenario])
            for item in reruns
            for scenario in item.failing
        )
        for reply, counts in self._find_unwaived_causes(causes):
            yield report_violation(
                "known_failure", reply, f"acknowledged scenarios fail on these builds; {counts}"
            )

    def check_clean_against_plans(self) -> Iterator[Violation]:
        """A campaign whose limit exceeds all that ran on its builds ended early, and needs a waiver."""
        builds = {event.unit: event.builds for event in select_events(self._events, UnitStarted)}
        executed_counts: Counter[str | None] = Counter()
        for event in {event.unit: event for event in select_events(self._events, UnitFinished)}.values():
            executed_counts[builds.get(event.unit)] += event.scenario_count + event.mutant_count
        limits = {item.campaign: item.scenario_limit for item in self._requests if item.scenario_limit}
        waived_at = get_earliest_times(
            (item.campaign, item.start) for item in self._select_waivers("stopped")
        )
        for reply in self._clean_replies:
            limit, count = limits.get(reply.campaign, 0), executed_counts[reply.builds]
            if count < limit and reply.end < waived_at[reply.campaign]:
                yield report_violation("unwaived_stop", reply, f"at most {count} of {limit} scenarios ran")
        for reply in self._select_replies("campaigns"):
            for item in reply.campaigns:
                is_early = item.scenario_count < limits.get(item.id, 0)
                if item.verdict == "clean" and is_early and reply.end < waived_at[item.id]:
                    yield report_violation("unwaived_stop", reply, f"{item} has the limit {limits[item.id]}")

    def check_scenario_counts(self) -> Iterator[Violation]:
        """A unit that ran twice counts once."""
        finishes = select_events(self._events, UnitFinished)
        executed_count = sum({event.unit: event.scenario_count for event in finishes}.values())
        for reply in self._select_replies("campaigns"):
            if (count := sum(item.unique_scenario_count for item in reply.campaigns)) > executed_count:
                yield report_violation(
                    "double_count", reply, f"counts {count} scenarios, but {executed_count} ran"
                )


def _is_settled(campaign: ListedCampaign) -> bool:
    has_work = any(code in ("work", "omitted_hits") for code, _ in campaign.reasons)
    return campaign.is_closed and not has_work


def _shows_blocked(reply: Request) -> bool:
    return reply.verdict == "blocked" or any(item.status == "reproduces" for item in reply.findings)
