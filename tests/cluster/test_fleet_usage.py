"""The metrics say where each second of each executor went."""

import asyncio
import socket
from contextlib import ExitStack

import fake_engine
import pytest
from cluster_harness import NodeThread, create_spec, wait_until

from benchmarks import fleet_timeline
from forkhunt.cluster import tasks
from forkhunt.cluster.worker import usage
from forkhunt.cluster.worker.agent import serve_worker
from forkhunt.cluster.worker.pool import ExecutorPool

SEARCH = "computing", "explore"


class ManualMeter(usage.UsageMeter):
    def __init__(self, executor_count):
        self.now = 0.0
        super().__init__(executor_count, lambda: self.now)

    def get_used_seconds(self):
        self.collect_metrics()
        return {detail: seconds for (_, detail), seconds in self.seconds.items() if seconds}


def test_parts_wait_only_on_executors_that_do_not_compute():
    meter = ManualMeter(4)
    with ExitStack() as stack:
        change_activity = stack.enter_context(meter.track_activity(SEARCH))
        for _ in range(4):
            stack.enter_context(meter.track_wait("feed"))
        meter.now += 1
        change_activity(("waiting", "compilation"))
        meter.now += 2
    assert meter.get_used_seconds() == {"explore": 1, "compilation": 2, "feed": 9}


@pytest.mark.parametrize(
    ("granted_share", "no_task_s", "expected"),
    [
        (1, 0, {"lease": 8}),
        (0, 3, {"no_task": 8}),
        (1, 3, {"lease": 2, "no_task": 6}),
        (0.5, 0, {"lease": 4, "no_task": 4}),
    ],
)
def test_reply_tells_why_executors_were_free(granted_share, no_task_s, expected):
    meter = ManualMeter(2)
    meter.now += 5
    meter.record_failed_poll()
    meter.now += 4
    meter.record_reply(granted_share, no_task_s)
    assert meter.get_used_seconds() == {"no_coordinator": 10, **expected}


def test_events_of_only_the_latest_build_sets_are_exported():
    meter = ManualMeter(1)
    for index in range(100):
        meter.record_event("release", "last_result")
        meter.record_event(str(index), "first_lease")
    build_sets = {sample.labels["build_set"] for sample in meter.collect_metrics()[1].samples}
    assert len(build_sets) == usage.MAX_BUILD_SET_COUNT
    assert {"release", "99"} <= build_sets


def test_timeline_accounts_for_a_campaign(cluster, tmp_path):
    listener, pool = socket.create_server(("127.0.0.1", 0)), ExecutorPool(2, fake_engine.FACTORY)
    address, path = f"127.0.0.1:{listener.getsockname()[1]}", tmp_path / "samples"
    cluster.nodes["worker"] = NodeThread(
        serve_worker(cluster.config, cluster.directory / "worker", pool, "host", None, listener)
    )
    wait_until(lambda: cluster.connect_client("coordinator-0").get_health().worker_count)
    builds = fake_engine.write_builds(tmp_path, fake_engine.Behavior(bugs={"bug": 1}))
    arguments = fleet_timeline.parse_arguments(["record", str(cluster.directory), "", str(path), address])
    asyncio.run(fleet_timeline.record_campaign(arguments, create_spec(builds, scenario_limit=8), builds))

    timeline = fleet_timeline.Timeline(path)
    [worker] = timeline.workers
    times = [timeline.phases[phase][worker] for phase in fleet_timeline.PHASES]
    assert [0, *times] == sorted([0, *times])
    seconds = fleet_timeline.select_series([timeline.totals[worker]], fleet_timeline.EXECUTOR_SECONDS)
    task_types = tasks.ExploreTask, tasks.AnalyzeTask, tasks.ConfirmTask
    causes = "compilation", "executor_start", "lease", *fleet_timeline.SENDING_CAUSES
    assert {detail for (detail, _), value in seconds.items() if value} >= {
        *map(tasks.get_kind, task_types),
        *causes,
    }
    coordinators = [node.last_values for node in timeline.servers if node.name.startswith("coordinator")]
    sent_sizes = fleet_timeline.select_series(coordinators, "forkhunt_sent_bytes_total")
    assert sent_sizes["GET /v1/builds/{digest}",] == sum(item.path.stat().st_size for item in builds.values())
    report = timeline.format_report()
    assert "| Verdict | blocked |" in report
    assert "| coordinator-0 | `POST /v1/work/results` |" in report
