"""A worker of another release can miss what this one finds, so it neither gets nor completes a task."""

import json

import fake_engine
import msgspec
import pytest

from forkhunt.cluster import tasks
from forkhunt.model.errors import UnavailableError
from forkhunt.model.work import ExploreResult

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("fields", [{}, {"release": "99.0"}])
def test_worker_of_another_release_is_refused(cluster, worker, fields):
    def send_request(name, body):
        content = {key: value for key, value in msgspec.to_builtins(body).items() if key != "release"}
        data = json.dumps(content | fields).encode()
        cluster.send_request("coordinator-0", "worker", "POST", f"/v1/work/{name}", data)

    campaign = cluster.start_campaign(scenario_limit=4)
    unit = worker.take_task(tasks.ExploreTask)
    outcome = tasks.Explored(ExploreResult(fake_engine.create_statistics(4)))
    for name, body in {
        "results": tasks.Submission("old/1", "attempt", unit, outcome),
        "poll": tasks.PollRequest("old/1", 1, 1, []),
    }.items():
        with pytest.raises(UnavailableError, match="install that release"):
            send_request(name, body)
    assert cluster.admin.get_campaign(campaign).statistics.scenario_count == 0
    assert "old/1" not in cluster.connect_client("coordinator-0").get_health().workers
