"""A worker's requests to the coordinators."""

import asyncio

from cluster_harness import TIMEOUT_S

from forkhunt.cluster import tasks
from forkhunt.cluster.worker.link import CoordinatorLink


class FakeCoordinator:
    def __init__(self, is_paused):
        self.is_paused, self.bodies = is_paused, []

    async def post(self, path, body, reply_type, timeout_s):
        self.bodies.append(body)
        if self.is_paused:
            await asyncio.Event().wait()


def test_result_goes_to_a_second_coordinator_while_the_first_request_is_open(monkeypatch):
    monkeypatch.setattr("forkhunt.cluster.worker.link.TRANSFER_TIMEOUT_S", 3600.0)
    coordinators = [FakeCoordinator(is_paused) for is_paused in (True, False)]
    link = CoordinatorLink(coordinators, "worker", coordinators, coordinators)
    link.poll_interval_s = 0.01
    task = tasks.AuditTask(id="audit", build_set="builds", sample=(1, 0))
    result = tasks.Submission("worker", "attempt", task, tasks.Audited(None))
    asyncio.run(asyncio.wait_for(link.submit_result(result), TIMEOUT_S))
    assert [coordinator.bodies for coordinator in coordinators] == [[result], [result]]
