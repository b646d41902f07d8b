"""A blocking client for readers and admins. It avoids asyncio and aiohttp, which are slow to import."""

import secrets
import time
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from ssl import SSLContext
from typing import Final, NamedTuple, TypeVar
from urllib.parse import quote, urlencode

import msgspec

from forkhunt.cluster import api, check_api
from forkhunt.cluster.admin.hedging import HedgedCaller
from forkhunt.cluster.config import Cluster, Endpoint
from forkhunt.cluster.event_api import EventPage
from forkhunt.cluster.transport.errors import RequestError
from forkhunt.cluster.transport.pool import ConnectionPool
from forkhunt.cluster.transport.read_tokens import TokenStore
from forkhunt.model.build import Build
from forkhunt.model.errors import InputError
from forkhunt.model.settings import BuildSettings

T = TypeVar("T")

# (socket timeout, hedge delay) in seconds.
READ_TIMING: Final = (5.0, 0.15)
WRITE_TIMING: Final = (15.0, 0.5)
VERIFICATION_TIMING: Final = (40.0, 2.0)
TRANSFER_TIMING: Final = (150.0, 5.0)
# Each status takes the coordinator time for every build set.
CAMPAIGN_PAGE_LENGTH: Final = 20


class _FileBody:
    """A request body that each attempt reads anew, so that no build is held in memory."""

    def __init__(self, path: Path):
        self._path = path

    def __iter__(self) -> Iterator[bytes]:
        with self._path.open("rb") as file:
            while chunk := file.read(1 << 20):
                yield chunk


class _Connections(NamedTuple):
    addresses: list[Endpoint]
    pools: list[ConnectionPool]
    caller: HedgedCaller


def _create_connections(tls: SSLContext, addresses: list[Endpoint]) -> _Connections:
    pools = [ConnectionPool(tls, address, "coordinator") for address in addresses]
    return _Connections(addresses, pools, HedgedCaller(pools))


class ClusterClient:
    """Every request is idempotent, so one that is slow is also sent to the next coordinator.

    No reply is older than an earlier one, unless the verdicts say that records were lost. With `token_path`,
    that includes the replies to other processes (read_tokens.py).
    """

    def __init__(self, cluster: Cluster, identity: str, token_path: Path | None = None):
        self._cluster, self._tls = cluster, cluster.create_tls_context(identity)
        self.directory = cluster.directory
        self._tokens = TokenStore(token_path)
        self._connections = _create_connections(self._tls, cluster.coordinators)

    def get_verdict(self, campaign: str) -> api.Verdict:
        """Return the verdict of a campaign."""
        return self._get(f"/v1/gate/{_quote(campaign)}", api.Verdict)

    def get_health(self) -> api.Health:
        """Return the health of the first coordinator that reaches a majority."""
        return self._get("/v1/health", api.Health)

    def list_nodes(self) -> list[api.NodeStatus]:
        """Return the servers' states, as the first coordinator that answers sees them."""
        return self._get("/v1/nodes", dict[str, list[api.NodeStatus]])["nodes"]

    def get_campaign(self, campaign: str) -> api.CampaignStatus:
        """Return the status of a campaign."""
        return self._get(f"/v1/campaigns/{_quote(campaign)}", api.CampaignStatus)

    def list_campaigns(self, digest_key: str | None = None) -> list[api.CampaignStatus]:
        """Return all campaigns, or those whose builds have `digest_key`, oldest first."""
        campaigns: list[api.CampaignStatus] = []
        before = None
        while True:
            query = _encode_query(before=before, limit=str(CAMPAIGN_PAGE_LENGTH), digest_key=digest_key)
            page = self._get(f"/v1/campaigns?{query}", api.CampaignList)
            campaigns = page.campaigns + campaigns
            if (before := page.previous) is None:
                return campaigns

    def list_latest_campaigns(self) -> list[api.CampaignStatus]:
        """Return the last campaign of each protocol that has one on the last page."""
        page = self._get(f"/v1/campaigns?limit={CAMPAIGN_PAGE_LENGTH}", api.CampaignList)
        return list({status.spec.build_set.protocol: status for status in page.campaigns}.values())

    def list_findings(self, campaign: str | None = None) -> Iterator[api.Finding]:
        """Yield every finding. With a `campaign`, each has its status on that campaign's builds."""
        after: str | None = ""
        while after is not None:
            page = self._get(f"/v1/findings?{_encode_query(after=after, campaign=campaign)}", api.FindingPage)
            yield from page.findings
            after = page.next

    def list_findings_by_status(self, campaign: str, status: api.FindingStatus) -> list[api.Finding]:
        """Return the first 100 findings that have `status` on the builds of a campaign."""
        path = f"/v1/campaigns/{_quote(campaign)}/findings?status={status}"
        return self._get(path, api.FindingGroups).findings

    def get_finding(
        self, finding: str, campaign: str | None = None, occurrence: str | None = None
    ) -> api.FindingDetail:
        """Return a finding with both of its forms."""
        query = _encode_query(campaign=campaign, occurrence=occurrence)
        return self._get(f"/v1/findings/{_quote(finding)}?{query}", api.FindingDetail)

    def list_reports(self, campaign: str) -> list[api.ReportSummary]:
        """Return the reports on the builds of a campaign."""
        return self._get(f"/v1/campaigns/{_quote(campaign)}/reports", api.ReportList).reports

    def list_earlier_reports(self, campaign: str) -> list[api.EarlierReport]:
        """Return the reports of other builds whose fix a campaign tests."""
        return self._get(f"/v1/campaigns/{_quote(campaign)}/reports", api.ReportList).earlier_reports

    def list_events(self, cursor: str) -> EventPage:
        """Return the first page of the events that follow `cursor`."""
        return self._get(f"/v1/events?{_encode_query(after=cursor)}", EventPage)

    def get_coverage(self, campaign: str) -> api.CampaignCoverage:
        """Return the code that a campaign has executed."""
        return self._get(f"/v1/campaigns/{_quote(campaign)}/coverage", api.CampaignCoverage)

    def get_report(self, report: str) -> api.ReportDetail:
        """Return a report with its scenario."""
        return self._get(f"/v1/reports/{_quote(report)}", api.ReportDetail)

    def download_build(self, digest: str, path: Path, check: str | None = None) -> None:
        """Write a stored build to `path`. A checker gets only those of its failed `check`."""
        prefix = "/v1" if check is None else f"/v1/checks/{_quote(check)}"
        path.write_bytes(self._send_hedged("GET", f"{prefix}/builds/{digest}", None, TRANSFER_TIMING))

    def download_recording_part(self, digest: str) -> bytes:
        """Return a part of a large recording."""
        return self._send_hedged("GET", f"/v1/recordings/{digest}", None, TRANSFER_TIMING)

    def upload_builds(self, builds: Mapping[str, Build]) -> None:
        """Upload those of `builds` that are not saved."""
        for build in builds.values():
            path = f"/v1/builds/{build.digest}"
            status = self._send_hedged("GET", f"{path}/status", None, VERIFICATION_TIMING)
            if not msgspec.json.decode(status, type=api.BuildStatus).is_saved:
                self._send_hedged("PUT", path, _FileBody(build.path), TRANSFER_TIMING)

    def start_campaign(self, spec: api.CampaignSpec, builds: Mapping[str, Build]) -> api.CampaignStatus:
        """Upload `builds`, and start the campaign, unless it exists."""
        self.upload_builds(builds)
        return self._post(f"/v1/campaigns?request_id={secrets.token_hex(8)}", spec, api.CampaignStatus)

    def stop_campaign(self, campaign: str) -> api.CampaignStatus:
        """Close a campaign. Issued work still runs."""
        return self._post(f"/v1/campaigns/{_quote(campaign)}/stop", None, api.CampaignStatus)

    def retire_campaign(self, campaign: str) -> api.CampaignStatus:
        """Retire the builds of a campaign. They then get no checks, and are never `clean`."""
        return self._post(f"/v1/campaigns/{_quote(campaign)}/retire", None, api.CampaignStatus)

    def revive_campaign(self, campaign: str) -> api.CampaignStatus:
        """Let the builds of a campaign check the evidence that they have missed, and get a verdict again."""
        return self._post(f"/v1/campaigns/{_quote(campaign)}/revive", None, api.CampaignStatus)

    def prune_data(self, older_than_s: float) -> api.PruneResult:
        """Free the bulk records and builds of old retired builds and finished checks."""
        body = msgspec.json.encode(api.PruneRequest(older_than_s))
        return _decode_reply(self._send_hedged("POST", "/v1/prune", body, TRANSFER_TIMING), api.PruneResult)

    def submit_scenarios(self, campaign: str, scenarios: Sequence[bytes]) -> api.CampaignStatus:
        """Add scenarios, in canonical encoding, to a campaign."""
        request = api.SubmitRequest(tuple(scenarios))
        return self._post(f"/v1/campaigns/{_quote(campaign)}/scenarios", request, api.CampaignStatus)

    def make_decision(self, request: api.DecisionRequest) -> api.Decision:
        """Record a merge, split, waiver, closure, blame or link."""
        if request.created_at is None:
            request = msgspec.structs.replace(request, created_at=time.time())
        return self._post("/v1/decisions", request, api.Decision)

    def get_build_settings(self, campaign: str, name: str) -> BuildSettings:
        """Return the settings that a campaign's file gave its build `name`."""
        path = f"/v1/campaigns/{_quote(campaign)}/builds/{_quote(name)}/settings"
        return _decode_reply(self._send_hedged("GET", path, None, VERIFICATION_TIMING), BuildSettings)

    def start_check(self, check: str, spec: check_api.CheckSpec) -> check_api.CheckStatus:
        """Start the check with the id `check`, unless it exists. Its builds must have been uploaded."""
        path, body = f"/v1/checks/{_quote(check)}", msgspec.json.encode(spec)
        return _decode_reply(self._send_hedged("PUT", path, body, VERIFICATION_TIMING), check_api.CheckStatus)

    def get_check(self, check: str) -> check_api.CheckStatus:
        """Return the status of a check."""
        return self._get(f"/v1/checks/{_quote(check)}", check_api.CheckStatus)

    def list_checks(self, limit: int = 50) -> list[check_api.CheckStatus]:
        """Return the running checks and the latest `limit` finished ones, oldest first."""
        return self._get(f"/v1/checks?limit={limit}", check_api.CheckList).checks

    def get_check_item(self, check: str, item: str) -> check_api.CheckItemDetail:
        """Return a cause for which a check has failed."""
        return self._get(f"/v1/checks/{_quote(check)}/items/{_quote(item)}", check_api.CheckItemDetail)

    def cancel_check(self, check: str) -> check_api.CheckStatus:
        """End a check, unless it has finished."""
        return self._post(f"/v1/checks/{_quote(check)}/cancel", None, check_api.CheckStatus)

    def _get(self, path: str, reply_type: type[T]) -> T:
        return _decode_reply(self._send_hedged("GET", path, None, READ_TIMING), reply_type)

    def _post(self, path: str, body: object, reply_type: type[T]) -> T:
        data = msgspec.json.encode(body)
        if len(data) > api.MAX_BODY_SIZE:
            raise RequestError(413, f"the request has {len(data)} bytes; the limit is {api.MAX_BODY_SIZE}")
        return _decode_reply(self._send_hedged("POST", path, data, WRITE_TIMING), reply_type)

    def _send_hedged(
        self, method: str, path: str, body: bytes | _FileBody | None, timing: tuple[float, float]
    ) -> bytes:
        timeout_s, hedge_delay_s = timing
        connections = self._connections
        # A command that waits for days outlasts the replacement of a machine.
        addresses = [
            self._cluster.get_address("coordinator", index) for index in range(len(connections.pools))
        ]
        if addresses != connections.addresses:
            connections = self._connections = _create_connections(self._tls, addresses)
        # The first coordinator schedules: writes wake it at once, and reads stay clear of its load.
        pools = connections.pools[::-1] if method == "GET" else connections.pools
        return connections.caller.call_servers(
            pools, lambda pool: pool.send_request(method, path, body, timeout_s, self._tokens), hedge_delay_s
        )


def _decode_reply(data: bytes, reply_type: type[T]) -> T:
    try:
        return msgspec.json.decode(data, type=reply_type)
    except msgspec.ValidationError as error:
        raise InputError(
            f"the cluster runs another release of forkhunt; install that release here: {error}"
        ) from None


def _quote(text: str) -> str:
    return quote(text, safe="", errors="replace")


def _encode_query(**parameters: str | None) -> str:
    return urlencode({key: value for key, value in parameters.items() if value is not None}, errors="replace")
