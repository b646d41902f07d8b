"""The product's client, with every request and reply written to a history."""

import hashlib
from collections.abc import Callable, Iterable
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import msgspec

from forkhunt.cluster import api
from forkhunt.cluster.admin.checks import start_check
from forkhunt.cluster.admin.client import ClusterClient
from forkhunt.cluster.check_api import CheckSpec, CheckStatus
from forkhunt.cluster.config import Cluster
from forkhunt.cluster.transport.errors import RequestError
from forkhunt.model.errors import UnavailableError
from history import events
from history.events import (
    COORDINATORS,
    FAILOVER,
    KnownScenarios,
    ListedCampaign,
    ListedFinding,
    ListedReason,
    Recorder,
    Request,
)
from history.releases import Release

Fields = dict[str, Any]
CHECK_BUDGET_S = 0.02


class RecordingClient:
    """Each method sends one request along `route`, and returns its event."""

    def __init__(self, cluster_directory: Path, recorder: Recorder):
        self.cluster_directory = cluster_directory
        cluster = Cluster(cluster_directory)
        self._clients = {FAILOVER: ClusterClient(cluster, "admin")}
        for name, address in zip(COORDINATORS, cluster.coordinators, strict=True):
            self._clients[name] = ClusterClient(
                Cluster(cluster_directory, coordinators=[str(address)]), "admin"
            )
        self._recorder = recorder
        self.builds_by_campaign: dict[str | None, str] = {}

    def query_gate(self, route: str, campaign: str) -> Request:
        return self._send("gate", route, lambda client: _convert(client.get_verdict(campaign)), campaign)

    def list_findings(self, route: str, campaign: str | None = None) -> Request:
        def send_request(client: ClusterClient) -> Fields:
            items = client.list_findings(campaign)
            return {
                "findings": tuple(ListedFinding(i.id, i.signature, i.merged_into, i.status) for i in items)
            }

        return self._send("list", route, send_request, campaign)

    def list_campaigns(self, route: str) -> Request:
        return self._send("campaigns", route, lambda client: _convert_campaigns(client.list_campaigns()))

    def get_status(self, route: str, campaign: str) -> Request:
        def send_request(client: ClusterClient) -> Fields:
            status = client.get_campaign(campaign)
            return _convert_campaigns([status]) | _convert(status.verdict)

        return self._send("status", route, send_request, campaign)

    def read_finding(self, route: str, finding: str) -> Request:
        """Read both forms of `finding`, and verify its builds."""

        def send_request(client: ClusterClient) -> Fields:
            _verify_builds(client, client.get_finding(finding).build_set)
            return {}

        return self._send("finding", route, send_request, subject=finding)

    def start_campaign(
        self,
        route: str,
        release: Release,
        seed: int,
        scenario_limit: int | None,
        uploads_builds: bool = False,
    ) -> Request:
        spec = msgspec.structs.replace(release.spec, seed=seed, scenario_limit=scenario_limit)
        self.builds_by_campaign[spec.get_id()] = release.get_builds_key()
        builds = release.get_builds() if uploads_builds else {}
        return self._send(
            "start",
            route,
            lambda client: _convert(client.start_campaign(spec, builds).verdict),
            spec.get_id(),
            scenario_limit=scenario_limit,
        )

    def stop_campaign(self, route: str, campaign: str) -> Request:
        return self._send(
            "stop", route, lambda client: _convert(client.stop_campaign(campaign).verdict), campaign
        )

    def submit_witness(self, route: str, campaign: str, witness: bytes, is_foreign: bool = False) -> Request:
        reply = self._send(
            "submit_foreign" if is_foreign else "submit",
            route,
            lambda client: _convert(client.submit_scenarios(campaign, [witness]).verdict),
            campaign,
        )
        if reply.outcome == "ok":
            self._recorder.record_event(KnownScenarios("submitted", reply.end, (witness,)))
        return reply

    def waive_reason(self, route: str, campaign: str, reason: ListedReason) -> Request:
        request_id = api.compute_id("waiver", campaign, reason.subject)
        request = api.DecisionRequest(request_id, "waive", reason.subject, "load", campaign, created_at=0)
        return self._send(
            "waive",
            route,
            lambda client: {"content": client.make_decision(request).id},
            campaign,
            subject=reason.code,
            reasons=(reason,),
        )

    def make_decision(self, route: str, request: api.DecisionRequest) -> Request:
        def send_request(client: ClusterClient) -> Fields:
            # A decision that was lost and made again has another creation time.
            return {"content": repr(client.make_decision(request).created_at)}

        return self._send("decide", route, send_request, subject=request.id)

    def retire_campaign(self, route: str, campaign: str) -> Request:
        return self._send(
            "retire", route, lambda client: _convert(client.retire_campaign(campaign).verdict), campaign
        )

    def revive_campaign(self, route: str, campaign: str) -> Request:
        return self._send(
            "revive", route, lambda client: _convert(client.revive_campaign(campaign).verdict), campaign
        )

    def prune_data(self, route: str) -> Request:
        return self._send("prune", route, lambda client: {"content": repr(client.prune_data(0))})

    def close_item(self, route: str, campaign: str, item: str) -> Request:
        request = api.DecisionRequest(
            api.compute_id("closure", campaign, item), "close", item, "load", campaign, created_at=0
        )
        return self._send(
            "close",
            route,
            lambda client: {"content": client.make_decision(request).id},
            campaign,
            subject=item,
        )

    def start_check(self, route: str, check: str, base: str, release: Release) -> Request:
        """The check replaces the build of the client "alpha" with that of `release`."""
        spec, builds = CheckSpec(base, {}, CHECK_BUDGET_S), {"alpha": release.get_builds()["alpha"]}
        self.builds_by_campaign[check] = release.get_builds_key()
        return self._send(
            "start_check",
            route,
            lambda client: _convert_check(start_check(client, check, spec, builds)),
            check,
        )

    def get_check(self, route: str, check: str) -> Request:
        return self._send("check", route, lambda client: _convert_check(client.get_check(check)), check)

    def read_check_items(self, route: str, check: str) -> Request:
        """Read the form of each new cause of `check`, and verify its builds."""

        def send_request(client: ClusterClient) -> Fields:
            for item in client.get_check(check).items:
                if item.status == "new":
                    _verify_builds(client, client.get_check_item(check, item.id).build_set)
            return {}

        return self._send("check_items", route, send_request, check)

    def _send(
        self,
        operation: str,
        route: str,
        send_request: Callable[[ClusterClient], Fields],
        campaign: str | None = None,
        **fields: Any,
    ) -> Request:
        start = events.get_time()
        try:
            fields |= send_request(self._clients[route])
        except UnavailableError as error:
            fields |= {"outcome": "refused", "error": str(error)}
        except RequestError as error:
            fields |= {"outcome": "not_found" if error.status == 404 else "rejected", "error": str(error)}
        builds = self.builds_by_campaign.get(campaign)
        event = Request(
            operation, start, events.get_time(), route, campaign=campaign, builds=builds, **fields
        )
        self._recorder.record_event(event)
        return event


def _verify_builds(client: ClusterClient, build_set: api.BuildSet) -> None:
    with TemporaryDirectory() as directory:
        for build in build_set.builds.values():
            client.download_build(build.digest, path := Path(directory, build.digest))
            if hashlib.sha256(path.read_bytes()).hexdigest() != build.digest:
                raise RequestError(404, f"build {build.digest} has another SHA-256")


def _convert_check(status: CheckStatus) -> Fields:
    """`content` is the verdict of a finished check."""
    return {"content": status.verdict if status.finished_at is not None else None}


def _convert(verdict: api.Verdict) -> Fields:
    reasons = tuple(ListedReason(reason.code, reason.subject) for reason in verdict.reasons)
    return {
        "verdict": verdict.verdict,
        "blocking_findings": tuple(verdict.findings),
        "reasons": reasons,
        "waivers": tuple(waiver.id for waiver in verdict.waivers),
        "closures": tuple(closure.id for closure in verdict.closures),
    }


def _convert_campaigns(statuses: Iterable[api.CampaignStatus]) -> Fields:
    campaigns = tuple(
        ListedCampaign(
            item.id,
            item.close_reason is not None,
            item.statistics.unique_scenario_count,
            item.statistics.scenario_count,
            item.verdict.verdict,
            tuple(sorted((reason.code, reason.subject or "") for reason in item.verdict.reasons)),
        )
        for item in statuses
    )
    return {"campaigns": campaigns}
