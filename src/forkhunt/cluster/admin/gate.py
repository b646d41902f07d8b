"""Asks for a verdict, waits for it, and writes its reports. Slow imports are deferred to their use."""

import shlex
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Final

from msgspec import structs

from forkhunt.cluster import next_steps
from forkhunt.cluster.admin.client import ClusterClient
from forkhunt.cluster.admin.text import format_progress, format_verdict
from forkhunt.cluster.api import CampaignSpec, CampaignStatus, Reason, Verdict
from forkhunt.model.errors import InputError, UnavailableError

POLL_INTERVAL_S: Final = 1.0
PROGRESS_INTERVAL_S: Final = 60.0
MAX_LISTED_REPORTS: Final = 100
MAX_LISTED_CAMPAIGNS: Final = 10

# A verdict alone, if there is no campaign to describe or nothing needs its status.
Reply = Verdict | CampaignStatus


def query_verdict(
    client: ClusterClient,
    campaign: str,
    timeout_s: float,
    junit_path: Path | None,
    markdown_path: Path | None,
    report_progress: Callable[[str], None],
    *,
    writes_details: bool = False,
    locate_steps: Callable[[Verdict], Verdict] = lambda verdict: verdict,
) -> Verdict:
    """Return the verdict of `campaign`, an id or a file, after waiting up to `timeout_s` for a final one.

    CI systems publish the report files, so those describe bugs only with `writes_details`.
    `locate_steps` adapts the commands and links to the caller's cluster.
    """
    has_reports = junit_path or markdown_path
    query = _create_query(client, campaign, needs_status=bool(timeout_s or has_reports))
    reply = _wait_for_reply(query, timeout_s, report_progress) if timeout_s else _send_query(query)
    verdict = locate_steps(_get_verdict(reply))
    if has_reports:
        _write_reports(client, reply, verdict, junit_path, markdown_path, writes_details)
    return verdict


def find_campaign(client: ClusterClient, campaign: str) -> CampaignStatus:
    """Return the status of `campaign`, an id or a file. Raise InputError if it has not been started."""
    reply = _create_query(client, campaign, needs_status=True, accepts_related=False)()
    if isinstance(reply, Verdict):
        raise InputError("; ".join(reason.message for reason in reply.reasons))
    return reply


def is_campaign_id(campaign: str) -> bool:
    """Test whether the argument `campaign` is an id, and not the path of a file."""
    return campaign.startswith("campaign-") and not Path(campaign).is_file()


def _create_query(
    client: ClusterClient, campaign: str, *, needs_status: bool, accepts_related: bool = True
) -> Callable[[], Reply]:
    if is_campaign_id(campaign):
        return partial(client.get_campaign if needs_status else client.get_verdict, campaign)
    if Path(campaign).exists():
        return _create_file_query(client, Path(campaign), accepts_related)
    raise InputError(
        f"{campaign!r} is neither a campaign id nor an existing file; see `forkhunt campaign list`"
    )


def _get_verdict(reply: Reply) -> Verdict:
    return reply if isinstance(reply, Verdict) else reply.verdict


def _send_query(query: Callable[[], Reply]) -> Reply:
    try:
        return query()
    except UnavailableError as error:
        return Verdict(
            "unavailable", reasons=[next_steps.CHECK_CLUSTER.add_to(Reason("unavailable", str(error)))]
        )


def _wait_for_reply(
    query: Callable[[], Reply], timeout_s: float, report_progress: Callable[[str], None]
) -> Reply:
    """Return the first reply that no remaining work can change, or the latest one after `timeout_s`."""
    next_progress_at = time.monotonic()
    deadline = next_progress_at + timeout_s
    while True:
        reply = _send_query(query)
        if _is_final(reply):
            return reply
        now = time.monotonic()
        if now >= deadline:
            report_progress(f"timed out after {timeout_s:g} s")
            return _withhold_clean(reply)
        if now >= next_progress_at:
            next_progress_at = now + PROGRESS_INTERVAL_S
            report_progress(format_verdict(reply) if isinstance(reply, Verdict) else format_progress(reply))
        time.sleep(min(POLL_INTERVAL_S, deadline - now))


def _is_final(reply: Reply) -> bool:
    if isinstance(reply, Verdict):
        # A file whose campaign has not been started has no work to wait for.
        return reply.verdict != "unavailable"
    return reply.is_settled or reply.verdict.verdict == "blocked"


def _withhold_clean(reply: Reply) -> Reply:
    """Return the unsettled `reply`, with `incomplete` instead of `clean`."""
    if isinstance(reply, Verdict) or reply.verdict.verdict != "clean":
        return reply
    reason = Reason("work", "unfinished triage on other builds can still change the verdict")
    reason = next_steps.create_wait_step(reply.id).add_to(reason)
    verdict = structs.replace(reply.verdict, verdict="incomplete", reasons=[reason])
    return structs.replace(reply, verdict=verdict)


def _write_reports(
    client: ClusterClient,
    reply: Reply,
    verdict: Verdict,
    junit_path: Path | None,
    markdown_path: Path | None,
    writes_details: bool,
) -> None:
    from forkhunt.cluster.admin.gate_reports import GateReport, format_junit, format_markdown

    report = GateReport(verdict)
    if isinstance(reply, CampaignStatus):
        report = report._replace(status=reply)
        # An outage after the verdict costs only the details.
        with suppress(UnavailableError):
            if reply.verdict.verdict == "blocked":
                report = report._replace(findings=client.list_findings_by_status(reply.id, "reproduces"))
            report = report._replace(fixed_findings=client.list_findings_by_status(reply.id, "fixed"))
            reports = sorted(client.list_reports(reply.id), key=lambda item: not item.forbids_clean)
            report = report._replace(reports=reports[:MAX_LISTED_REPORTS])
    report = report if writes_details else report.redact_details()
    for path, format_report in ((junit_path, format_junit), (markdown_path, format_markdown)):
        if path:
            path.write_text(format_report(report), encoding="utf-8")


def _create_file_query(client: ClusterClient, path: Path, accepts_related: bool) -> Callable[[], Reply]:
    """Return the query for the campaign that `campaign start` makes of the file at `path` with no option."""
    from forkhunt.cluster.admin.campaigns import create_build_set
    from forkhunt.files.loading import load_campaign

    # A verdict is for the digests of the builds, under any version of the plug-in, which is slow to load.
    campaign, builds = load_campaign(path, validates_protocol=False, needs_distinct_builds=True)
    build_set = create_build_set(campaign.protocol, 0, builds)
    digest_key = build_set.get_digest_key()
    expected = CampaignSpec(
        build_set,
        campaign.duration_s,
        campaign.scenarios,
        campaign.seed,
        campaign.search,
        campaign.gate,
        campaign.core_hours,
    )

    def find_file_campaign() -> Reply:
        # An earlier release ignores the filter.
        related = [
            status
            for status in client.list_campaigns(digest_key)
            if status.spec.build_set.get_digest_key() == digest_key
        ]
        if matches := [status for status in related if not _list_differences(status.spec, expected)]:
            return max(matches, key=_get_priority)
        # A saved finding blocks these digests, whichever campaign found it.
        if accepts_related and (blocked := [item for item in related if item.verdict.verdict == "blocked"]):
            return blocked[-1]
        load_campaign(path)  # Reports a misspelled protocol.
        reasons = [Reason("open", f"the campaign of {path} has not been started")]
        for status in related[-MAX_LISTED_CAMPAIGNS:]:
            differences = ", ".join(_list_differences(status.spec, expected))
            reasons.append(Reason("open", f"{status.id} has these builds, but differs in: {differences}"))
        command = shlex.join(["forkhunt", "campaign", "start", str(path)])
        reasons = list(
            map(next_steps.NextStep(next_steps.ADMIN, "start the campaign", command).add_to, reasons)
        )
        digests = {name: build.digest for name, build in builds.items()}
        return Verdict("incomplete", builds=digests, reasons=reasons, labels=campaign.labels)

    return find_file_campaign


def _list_differences(actual: CampaignSpec, expected: CampaignSpec) -> list[str]:
    """Return the keys of a campaign file in which two campaigns on equal digests differ."""
    pairs = {
        "client names": (actual.build_set.builds, expected.build_set.builds),
        "duration": (actual.duration_s, expected.duration_s),
        "scenarios": (actual.scenario_limit, expected.scenario_limit),
        "core_hours": (actual.core_hours, expected.core_hours),
        "seed": (actual.seed, expected.seed),
        "search": (actual.search, expected.search),
        "gate": (actual.gate, expected.gate),
    }
    return [key for key, (first, second) in pairs.items() if first != second]


def _get_priority(status: CampaignStatus) -> tuple[int, bool, bool]:
    """Rank the campaigns of one file: the newest plug-in first, then the one that is furthest from done."""
    return status.spec.build_set.protocol_version, status.verdict.verdict != "clean", not status.is_settled
