"""The second workload, for the fake engine: closures, retirement, pruning and checks beside the queries."""

import itertools
import random
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from cluster import fake_engine

from forkhunt.cluster.config import Cluster
from forkhunt.model.errors import UnavailableError
from history.events import COORDINATORS, FAILOVER, STORAGE_NODES, CorrectBuilds, Request
from history.load import RETRY_DELAY_S, SMALL_SCENARIO_LIMIT, Load, repeat_while_refused
from history.nodes import inspect_storage
from history.releases import Release, write_fake_release

RETENTION_CYCLES = frozenset(
    {"correct", "pruned_clean", "pruned_blocked", "revived", "closure", "passed_check", "failed_check"}
)
# Every active set of builds rechecks each finding, so the number of releases with a bug is bounded.
MAX_BUG_COUNT = 8


class RetentionLoad(Load):
    # A run seals hundreds of segments.
    SEGMENT_SIZE = 64 << 10

    def start(self) -> None:
        self._failed_checks: list[str] = []
        super().start()

    def audit_cluster(self) -> list[str]:
        findings = super().audit_cluster()
        for check, route in itertools.product(self._failed_checks, COORDINATORS):
            repeat_while_refused(self.client.read_check_items, route, check)
        return findings

    def _list_loops(self) -> dict[str, Callable[[random.Random], None]]:
        loops = {
            name: loop
            for name, loop in super()._list_loops().items()
            if name in ("writes", "correct", "decisions")
        }
        return loops | {
            "pruning": self._cycle_pruning,
            "closures": self._cycle_closures,
            "checks": self._cycle_checks,
        }

    def _add_release(self, name: str, has_bug: bool = False, **fields: object) -> Release:
        directory = Path(self._releases.correct.paths["alpha"]).parent
        behavior = fake_engine.Behavior(
            name, {name: 3} if has_bug else {}, **{"scenario_seconds": 0.01, **fields}
        )
        release = write_fake_release(directory, behavior)
        release.paths = {client: str(directory / path) for client, path in release.paths.items()}
        self._releases.added.append(release)
        if not has_bug:
            self._recorder.record_event(CorrectBuilds(release.get_builds_key()))
            self.freeable_digests.add(release.spec.build_set.builds["alpha"].digest)
        return release

    def _send_until_answered(self, send_request: Callable[..., Request], *arguments: object) -> Request:
        while (reply := send_request(*arguments)).outcome == "refused":
            self._sleep(RETRY_DELAY_S)
        return reply

    def _cycle_pruning(self, generator: random.Random) -> None:
        """Retire and prune builds. A revival sometimes comes first, or races with the prune."""
        for index in itertools.count():
            has_bug = index % 2 == 1 and index < 2 * MAX_BUG_COUNT
            release = self._add_release(f"pruned-{index}", has_bug)
            campaign = self._start_campaign(release, 4 * SMALL_SCENARIO_LIMIT, uploads_builds=True)
            self._wait_for_verdict(campaign)
            for attempt in itertools.count():
                self.repeat_until_ok(self.client.retire_campaign, FAILOVER, campaign)
                self.client.query_gate(generator.choice(COORDINATORS), campaign)
                self._sleep(generator.uniform(0, 1))
                if (index, attempt) == (0, 0) or generator.random() < 0.3:
                    if attempt or index:
                        self._submit(lambda: self.client.prune_data(generator.choice(COORDINATORS)))
                else:
                    self.repeat_until_ok(self.client.prune_data, FAILOVER)
                # Only pruned builds refuse a revival.
                if self._send_until_answered(self.client.revive_campaign, FAILOVER, campaign).outcome != "ok":
                    break
                if self._wait_for_waivable_or_retired(campaign).verdict == "clean":
                    self._completed_cycles.add("revived")
            self.client.start_campaign(FAILOVER, release, next(self._seeds), SMALL_SCENARIO_LIMIT)
            self._wait_until_pruned()
            self.client.query_gate(FAILOVER, campaign)
            self._completed_cycles.add("pruned_blocked" if has_bug else "pruned_clean")
            self._sleep(generator.uniform(0.02, 0.1) * self._options.release_interval_s)

    def _wait_until_pruned(self) -> None:
        """Return once all storage nodes have freed their data."""
        cluster = Cluster(self.client.cluster_directory)
        # The refusal of a revival can precede the record that the storage nodes act on.
        self.repeat_until_ok(self.client.prune_data, FAILOVER)
        while True:
            self._sleep(1)
            with suppress(UnavailableError):
                if not any(inspect_storage(cluster, name).is_pruning for name in STORAGE_NODES):
                    return

    def _wait_for_waivable_or_retired(self, campaign: str) -> Request:
        while True:
            reply = self.client.query_gate(FAILOVER, campaign)
            codes = {reason.code for reason in reply.reasons if not reason.subject}
            if reply.verdict == "blocked" or (reply.verdict and codes <= {"retired"}):
                return reply
            self._sleep(2 * RETRY_DELAY_S)

    def _cycle_closures(self, generator: random.Random) -> None:
        """Close the inconclusive fixes of builds until they are `clean`, and then retire them."""
        for index in itertools.count():
            release = self._add_release(f"closed-{index}", lacks_evidence=True)
            campaign = self._start_campaign(release, SMALL_SCENARIO_LIMIT, uploads_builds=True)
            while (reply := self._wait_for_waivable_verdict(campaign)).verdict != "clean":
                for finding in self.client.list_findings(FAILOVER, campaign).findings:
                    if finding.status == "inconclusive":
                        self._send_until_answered(self.client.close_item, FAILOVER, campaign, finding.id)
                self._sleep(RETRY_DELAY_S)
            self._wait_for_verdict(campaign)
            if reply.closures:
                self._completed_cycles.add("closure")
            self._sleep(generator.uniform(0.1, 0.3) * self._options.release_interval_s)
            self.repeat_until_ok(self.client.retire_campaign, FAILOVER, campaign)

    def _cycle_checks(self, generator: random.Random) -> None:
        """Check correct and buggy builds against a base, and read earlier checks again after prunes."""
        base, checks = self._start_campaign(self._releases.correct, SMALL_SCENARIO_LIMIT), []
        self._wait_for_verdict(base)
        for index in itertools.count():
            release = self._add_release(
                f"checked-{index}", index % 2 == 1 and index < 2 * MAX_BUG_COUNT, scenario_seconds=0
            )
            self.freeable_digests.add(release.spec.build_set.builds["alpha"].digest)
            checks.append(check := f"check-{self._options.seed:08x}{index:08x}")
            self.repeat_until_ok(self.client.start_check, FAILOVER, check, base, release)
            while not (verdict := self.client.get_check(generator.choice(COORDINATORS), check).content):
                self._sleep(2 * RETRY_DELAY_S)
            self._completed_cycles.add(f"{verdict}_check")
            self._failed_checks += [check] * (verdict == "failed")
            for route in COORDINATORS:
                self.client.get_check(route, generator.choice(checks))
            self._sleep(generator.uniform(0.02, 0.1) * self._options.release_interval_s)
