"""During a fault, a busy client does not pile up requests whose handshakes would delay the recovery."""

import sys
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest
from cluster_harness import TIMEOUT_S, wait_until

from forkhunt.cluster.admin import client, hedging
from forkhunt.cluster.admin.hedging import HedgedCaller
from forkhunt.cluster.transport.pool import MAX_IDLE_CONNECTIONS, ConnectionPool
from forkhunt.model.errors import UnavailableError

pytestmark = pytest.mark.slow


HEDGE_DELAY_S = 0.01
REQUEST_COUNT = 6 * MAX_IDLE_CONNECTIONS


class FakeCoordinators:
    """`requests` has the index of each request's coordinator, which replies once it is in `is_running`."""

    def __init__(self, cluster):
        self.requests: list[int] = []
        self.is_running = [threading.Event() for _ in range(3)]
        self.refusing: set[int] = set()
        self._addresses = cluster.config.coordinators

    def send_request(self, pool: ConnectionPool) -> bytes:
        self.requests.append(index := self._addresses.index(pool._address))
        assert self.is_running[index].wait(TIMEOUT_S)
        if index in self.refusing:
            raise UnavailableError(f"coordinator {index} has no majority")
        return b'{"lengths": {}, "worker_count": %d, "executor_count": 0}' % index

    def resume_all(self) -> None:
        for event in self.is_running:
            event.set()


@pytest.fixture
def coordinators(stopped_cluster, monkeypatch):
    fake = FakeCoordinators(stopped_cluster)
    monkeypatch.setattr(ConnectionPool, "send_request", lambda pool, *_: fake.send_request(pool))
    monkeypatch.setattr(client, "READ_TIMING", (TIMEOUT_S, HEDGE_DELAY_S))
    yield fake
    fake.resume_all()


def test_reads_avoid_a_paused_coordinator_until_it_replies(stopped_cluster, coordinators, monkeypatch):
    coordinators.is_running[1].set()
    coordinators.is_running[0].set()
    stopped_cluster.admin.get_health()
    monkeypatch.setattr(client, "READ_TIMING", (TIMEOUT_S, 1.0))
    assert stopped_cluster.admin.get_health().worker_count != 2
    assert wait_until(lambda: coordinators.requests.count(2)) == 1
    coordinators.resume_all()
    wait_until(lambda: stopped_cluster.admin.get_health().worker_count == 2)


@pytest.mark.parametrize("outcome", ["recovery", "one_recovery", "refusal"])
def test_storage_outage_does_not_multiply_the_requests(stopped_cluster, coordinators, monkeypatch, outcome):
    # By thread: its attempts to send the request to a further coordinator.
    attempt_counts, reserve_pool = Counter(), HedgedCaller._reserve_pool

    def count_attempt(*arguments, **options):
        pool = reserve_pool(*arguments, **options)
        attempt_counts[threading.get_ident()] += 1
        reserved_pools.extend(filter(None, [pool]))
        return pool

    def has_tried_all_coordinators():
        return sum(count >= 3 for count in list(attempt_counts.values())) == REQUEST_COUNT

    reserved_pools = []
    monkeypatch.setattr(HedgedCaller, "_reserve_pool", count_attempt)
    with ThreadPoolExecutor(REQUEST_COUNT) as pool:
        replies = [pool.submit(stopped_cluster.admin.get_health) for _ in range(REQUEST_COUNT)]
        wait_until(has_tried_all_coordinators)
        request_count = len(reserved_pools)
        wait_until(lambda: len(coordinators.requests) >= request_count)
        if outcome == "one_recovery":
            coordinators.is_running[0].set()
            assert {reply.result().worker_count for reply in replies} == {0}
        coordinators.refusing = {0, 1, 2} if outcome == "refusal" else set()
        coordinators.resume_all()
    assert request_count <= REQUEST_COUNT + 3 * MAX_IDLE_CONNECTIONS
    expected_count = 3 if outcome == "refusal" else 0
    assert {str(reply.exception()).count("no majority") for reply in replies} == {expected_count}


def test_no_request_waits_for_a_thread_that_is_descheduled_in_the_caller():
    """One request stops at each line of hedging.py until another has completed."""
    pools, blocked_lines = [object()], []
    caller = HedgedCaller(pools)
    send_request = partial(caller.call_servers, pools, lambda pool: b"reply", TIMEOUT_S)

    def trace_frame(frame, event, argument):
        if frame.f_code.co_filename != hedging.__file__ or blocked_lines:
            return None
        (other := threading.Thread(target=send_request)).start()
        other.join(TIMEOUT_S)
        if other.is_alive():
            blocked_lines.append(frame.f_lineno)
        return trace_frame

    previous = sys.gettrace()
    sys.settrace(trace_frame)
    try:
        assert send_request() == b"reply"
    finally:
        sys.settrace(previous)
    assert blocked_lines == []
