"""The load generator: queries and writes at fixed rates, and campaigns whose verdicts keep changing."""

import itertools
import math
import random
import threading
import time
from collections.abc import Callable, Collection, Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from multiprocessing.managers import BaseManager
from typing import NamedTuple

from forkhunt.cluster.api import DecisionRequest
from history.events import (
    COORDINATORS,
    FAILOVER,
    Audit,
    CorrectBuilds,
    ListedCampaign,
    Recorder,
    Request,
    get_time,
)
from history.queries import MAX_THREAD_COUNT, QueryLoad, submit_at_rate
from history.recording_client import RecordingClient
from history.releases import HIT_SCENARIO_LIMIT, Release, Releases
from history.subprocesses import create_in_subprocess

MAX_QUERIES_PER_SECOND_PER_PROCESS = 70
RETRY_DELAY_S = 0.1
SMALL_SCENARIO_LIMIT = 10
AUDIT_ATTEMPT_COUNT = 20
# No run is long enough for this many, so a campaign with this limit ends only by a stop.
UNREACHABLE_SCENARIO_LIMIT = 10**9
CYCLES = frozenset({"correct", "decisions", "stopped", "hidden", "failing"})


class LoadOptions(NamedTuple):
    """Every `release_interval_s`, a campaign of `scenario_limit` starts on the next buggy release."""

    seed: int
    queries_per_second: float = 200
    writes_per_second: float = 1
    release_interval_s: float = 60
    scenario_limit: int = 2000


class _StoppedError(Exception):
    pass


def repeat_while_refused(send_request: Callable[..., Request], *arguments: object) -> Request:
    for _ in range(AUDIT_ATTEMPT_COUNT):
        if (reply := send_request(*arguments)).outcome != "refused":
            break
        time.sleep(RETRY_DELAY_S)
    return reply


class Load:
    # In bytes, if the storage nodes are not to use their default.
    SEGMENT_SIZE: int | None = None

    def __init__(self, client: RecordingClient, recorder: Recorder, releases: Releases, options: LoadOptions):
        self.client = client
        self.has_fake_builds = releases.correct.is_fake
        self._releases = releases
        # The builds that a prune may free.
        self.freeable_digests: set[str] = set()
        self._completed_cycles: set[str] = set()
        self._latent_releases = iter(releases.latent)
        self._recorder = recorder
        self._options = options
        self._seeds = itertools.count(options.seed << 32)
        self._query_loads: list[tuple[BaseManager, QueryLoad]] = []
        self._decisions: list[DecisionRequest] = []
        self._is_stopped = threading.Event()
        self._pool = ThreadPoolExecutor(MAX_THREAD_COUNT)
        self._errors: list[BaseException] = []

    def start(self) -> None:
        """Return once the builds of the first campaigns are uploaded."""
        self._start_queries()
        for release in (self._releases.correct, self._releases.buggy[0]):
            self._start_campaign(release, SMALL_SCENARIO_LIMIT, uploads_builds=True)
        for name, run_loop in self._list_loops().items():
            self._submit(partial(run_loop, random.Random(f"{self._options.seed}-{name}")))

    def _list_loops(self) -> dict[str, Callable[[random.Random], None]]:
        return {
            "writes": self._send_writes,
            "correct": self._cycle_correct_release,
            "buggy": self._cycle_buggy_releases,
            "latent": self._cycle_latent_releases,
            "stopped": self._cycle_stopped_campaigns,
            "hidden": self._cycle_hidden_releases,
            "failing": self._cycle_failing_releases,
            "decisions": self._cycle_decisions,
        }

    def _start_queries(self) -> None:
        self._recorder.record_event(CorrectBuilds(self._releases.correct.get_builds_key()))
        rate = self._options.queries_per_second
        process_count = math.ceil(rate / MAX_QUERIES_PER_SECOND_PER_PROCESS)
        for index in range(process_count):
            path = self._recorder.path.with_name(f"queries-{index}.jsonl.gz")
            arguments = (
                self.client.cluster_directory,
                path,
                rate / process_count,
                f"{self._options.seed}-{index}",
            )
            self._query_loads.append(create_in_subprocess(QueryLoad, *arguments))

    def stop(self) -> None:
        """Wait for the requests in flight, and raise the first exception of any thread."""
        self._is_stopped.set()
        self._pool.shutdown()
        for process, queries in self._query_loads:
            with process:
                queries.stop()
        if self._errors:
            raise self._errors[0]

    def audit_cluster(self) -> list[str]:
        """Read everything back from every coordinator, and return the finding ids."""
        self._recorder.record_event(Audit(get_time()))
        # The repeated read shows which campaigns did not change during the others.
        for route in (*COORDINATORS, COORDINATORS[0]):
            repeat_while_refused(self.client.list_campaigns, route)
        findings = self.read_findings(COORDINATORS)
        for decision in self._decisions:
            repeat_while_refused(self.client.make_decision, COORDINATORS[0], decision)
        return findings

    def read_findings(self, routes: Iterable[str]) -> list[str]:
        """Read each finding that one of `routes` lists, with its builds, and return the ids."""
        replies = [repeat_while_refused(self.client.list_findings, route) for route in routes]
        findings = sorted({item.id for reply in replies for item in reply.findings})
        for finding in findings:
            repeat_while_refused(self.client.read_finding, FAILOVER, finding)
        return findings

    def _start_campaign(
        self,
        release: Release,
        scenario_limit: int | None,
        uploads_builds: bool = False,
        seed: int | None = None,
    ) -> str:
        """Repeat the request until it is acknowledged, and return the campaign's id."""
        seed = next(self._seeds) if seed is None else seed
        arguments = (FAILOVER, release, seed, scenario_limit, uploads_builds)
        campaign = self.repeat_until_ok(self.client.start_campaign, *arguments).campaign
        self._add_campaign(campaign)
        return campaign

    def start_latent_campaign(self) -> tuple[str, bytes] | None:
        """Return a campaign on the next unused latent release, and its witness."""
        if release := next(self._latent_releases, None):
            return self._start_campaign(release, SMALL_SCENARIO_LIMIT, uploads_builds=True), release.witness
        return None

    def get_unfinished_cycles(self, names: Collection[str]) -> set[str]:
        return set(names) - self._completed_cycles

    def send_write(self, route: str) -> Request:
        """Try once to start a campaign of one scenario. A gate query shows whether that write survives."""
        reply = self.client.start_campaign(route, self._releases.buggy[0], next(self._seeds), 1)
        if reply.outcome == "ok":
            self._add_campaign(reply.campaign)
        return reply

    def repeat_until_ok(self, send_request: Callable[..., Request], *arguments: object) -> Request:
        while (reply := send_request(*arguments)).outcome != "ok":
            self._sleep(RETRY_DELAY_S)
        return reply

    def _submit(self, function: Callable[[], object]) -> None:
        def keep_error(future: Future) -> None:
            if (error := future.exception()) and not isinstance(error, _StoppedError):
                self._errors.append(error)

        with suppress(RuntimeError):  # The pool has been shut down.
            self._pool.submit(function).add_done_callback(keep_error)

    def _sleep(self, duration_s: float) -> None:
        if self._is_stopped.wait(duration_s):
            raise _StoppedError

    def _add_campaign(self, campaign: str) -> None:
        for _, queries in self._query_loads:
            queries.add_campaign(campaign, self.client.builds_by_campaign[campaign])

    def _send_writes(self, generator: random.Random) -> None:
        def submit_write() -> None:
            self._submit(partial(self.send_write, generator.choice([FAILOVER, *COORDINATORS])))

        submit_at_rate(self._options.writes_per_second, submit_write, self._is_stopped)

    def _wait_for_verdict(self, campaign: str) -> None:
        while (reply := self.client.query_gate(FAILOVER, campaign)).verdict not in ("clean", "blocked"):
            if {reason.code for reason in reply.reasons} == {"omitted_hits"}:
                return  # No further task changes that verdict.
            self._sleep(2 * RETRY_DELAY_S)
        if reply.verdict == "clean":
            for _, queries in self._query_loads:
                queries.add_clean_campaign(campaign)

    def _wait_for_status(self, campaign: str, is_reached: Callable[[ListedCampaign], bool]) -> None:
        while not any(map(is_reached, self.client.get_status(FAILOVER, campaign).campaigns)):
            self._sleep(2 * RETRY_DELAY_S)

    def _wait_for_waivable_verdict(self, campaign: str) -> Request:
        """Return the first verdict that has no reason left but those that an admin can waive."""
        while True:
            reply = self.client.query_gate(FAILOVER, campaign)
            if reply.verdict == "blocked" or (reply.verdict and all(item.subject for item in reply.reasons)):
                return reply
            self._sleep(2 * RETRY_DELAY_S)

    def _waive_reasons(self, campaign: str, code: str) -> None:
        """Once nothing else forbids `clean`, waive the reasons with `code`."""
        for reason in self._wait_for_waivable_verdict(campaign).reasons:
            while (
                reason.code == code
                and self.client.waive_reason(FAILOVER, campaign, reason).outcome == "refused"
            ):
                self._sleep(RETRY_DELAY_S)

    def _cycle_stopped_campaigns(self, generator: random.Random) -> None:
        """Stop a campaign that has met its minimums, and waive that. The waiver must not cover the next."""
        while True:
            campaign = self._start_campaign(self._releases.correct, UNREACHABLE_SCENARIO_LIMIT)
            self._wait_for_status(campaign, lambda item: item.unique_scenario_count >= SMALL_SCENARIO_LIMIT)
            self.repeat_until_ok(self.client.stop_campaign, FAILOVER, campaign)
            self._waive_reasons(campaign, "stopped")
            self._wait_for_verdict(campaign)
            self._completed_cycles.add("stopped")
            self._sleep(generator.uniform(1, 3) * self._options.release_interval_s)

    def _cycle_hidden_releases(self, generator: random.Random) -> None:
        """Run a scenario on other builds, then start a campaign on the builds whose bug it shows."""
        for release in self._releases.hidden:
            if release.witness:
                campaign = self._start_campaign(self._releases.correct, SMALL_SCENARIO_LIMIT)
                self.repeat_until_ok(self.client.submit_witness, FAILOVER, campaign, release.witness, True)
            else:
                campaign = self._start_campaign(
                    self._releases.buggy[0], HIT_SCENARIO_LIMIT, seed=release.hit_seed
                )
                self._wait_for_status(campaign, lambda item: item.is_closed)
            campaign = self._start_campaign(release, SMALL_SCENARIO_LIMIT, uploads_builds=True)
            self._wait_for_verdict(campaign)
            self._sleep(generator.uniform(0.1, 0.3) * self._options.release_interval_s)
            # This query begins after a worker has recorded the acknowledgement of its hits.
            self._wait_for_verdict(campaign)
        self._completed_cycles.add("hidden")

    def _cycle_failing_releases(self, generator: random.Random) -> None:
        """Let a build trap, and waive the report. The waiver must not cover the next set with that build."""
        for release in self._releases.failing:
            campaign = self._start_campaign(release, SMALL_SCENARIO_LIMIT, uploads_builds=True)
            if release.witness:
                self.repeat_until_ok(self.client.submit_witness, FAILOVER, campaign, release.witness, True)
            self._waive_reasons(campaign, "report")
            # Other reasons can remain, such as a recheck in which the build traps.
            self._wait_for_waivable_verdict(campaign)
        self._completed_cycles.add("failing")

    def _cycle_correct_release(self, generator: random.Random) -> None:
        """Alternate between `clean` and an open campaign on the same builds."""
        while True:
            self._wait_for_verdict(self._start_campaign(self._releases.correct, SMALL_SCENARIO_LIMIT))
            self._sleep(generator.uniform(0.02, 0.1) * self._options.release_interval_s)
            campaign = self._start_campaign(self._releases.correct, None)
            self._sleep(generator.uniform(0, 1))
            self.repeat_until_ok(self.client.stop_campaign, FAILOVER, campaign)
            self._completed_cycles.add("correct")

    def _cycle_buggy_releases(self, generator: random.Random) -> None:
        for release in itertools.cycle(self._releases.buggy):
            self._start_campaign(release, self._options.scenario_limit, uploads_builds=True)
            self._sleep(generator.uniform(0.5, 1.5) * self._options.release_interval_s)

    def _cycle_latent_releases(self, generator: random.Random) -> None:
        """Let builds become `clean`, then submit the scenario on which they diverge."""
        while latent := self.start_latent_campaign():
            campaign, witness = latent
            self._wait_for_verdict(campaign)
            self._sleep(generator.uniform(0.1, 0.3) * self._options.release_interval_s)
            self.repeat_until_ok(self.client.submit_witness, FAILOVER, campaign, witness)
            self._sleep(self._options.release_interval_s)

    def _cycle_decisions(self, generator: random.Random) -> None:
        for index in itertools.count():
            self._sleep(1)
            if len(findings := self.client.list_findings(FAILOVER).findings) < 2:
                continue
            subject, target = generator.sample([item.id for item in findings], 2)
            merge = DecisionRequest(f"merge-{self._options.seed}-{index}", "merge", subject, "load", target)
            for decision in (merge, DecisionRequest(f"split-{merge.id}", "split", merge.id, "load")):
                while (reply := self.client.make_decision(FAILOVER, decision)).outcome == "refused":
                    self._sleep(RETRY_DELAY_S)
                if reply.outcome == "ok":
                    self._decisions.append(decision)
                    self._completed_cycles.add("decisions")
