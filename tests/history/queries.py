"""The query load. It runs in its own processes, because it alone saturates one interpreter."""

import random
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from pathlib import Path

from history.events import COORDINATORS, FAILOVER, Recorder, Request
from history.recording_client import RecordingClient

# Enough for every query that waits for a paused coordinator, so that the rate does not depend on replies.
MAX_THREAD_COUNT = 2000
# Each thread that waits for the interpreter lock wakes this often, and an outage leaves thousands waiting.
SWITCH_INTERVAL_S = 0.05


def submit_at_rate(rate: float, submit_request: Callable[[], object], is_stopped: threading.Event) -> None:
    due = time.monotonic()
    # After a stall of this process, at most a second of requests is made up.
    while not is_stopped.wait((due := max(due + 1 / rate, time.monotonic() - 1)) - time.monotonic()):
        submit_request()


class QueryLoad:
    """Sends `rate` queries a second from its first campaign on, and records them in `path`."""

    def __init__(self, cluster_directory: Path, path: Path, rate: float, seed: str):
        sys.setswitchinterval(SWITCH_INTERVAL_S)
        self._recorder = Recorder(path)
        self._client = RecordingClient(cluster_directory, self._recorder)
        self._random = random.Random(seed)
        self._campaigns: list[str] = []
        # Campaigns that have been `clean`: the ones for which a stale reply is possible.
        self._clean_campaigns: list[str] = []
        self._errors: list[BaseException] = []
        self._is_stopped = threading.Event()
        self._pool = ThreadPoolExecutor(MAX_THREAD_COUNT)
        self._thread = threading.Thread(
            target=submit_at_rate, args=(rate, self._submit_query, self._is_stopped)
        )
        self._thread.start()

    def add_campaign(self, campaign: str, builds: str) -> None:
        self._client.builds_by_campaign[campaign] = builds
        self._campaigns.append(campaign)

    def add_clean_campaign(self, campaign: str) -> None:
        self._clean_campaigns.append(campaign)

    def stop(self) -> None:
        """Wait for the queries in flight, and raise the first exception of any."""
        self._is_stopped.set()
        self._thread.join()
        self._pool.shutdown()
        self._recorder.close()
        if self._errors:
            raise self._errors[0]

    def _submit_query(self) -> None:
        if self._campaigns:
            self._pool.submit(self._choose_query()).add_done_callback(self._keep_error)

    def _keep_error(self, future: Future) -> None:
        self._errors += filter(None, [future.exception()])

    def _choose_query(self) -> Callable[[], Request]:
        generator, client = self._random, self._client
        route = generator.choice([FAILOVER, generator.choice(COORDINATORS)])
        recent_clean = self._clean_campaigns[-3:] or self._campaigns[:1]
        groups = [recent_clean, self._campaigns[-3:], self._campaigns]
        campaign = generator.choice(generator.choices(groups, [2, 1, 1])[0])
        return partial(
            client.query_gate if generator.random() < 0.6 else client.list_findings, route, campaign
        )
