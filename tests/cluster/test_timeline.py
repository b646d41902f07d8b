"""The time series of a campaign."""

import random

import msgspec
import pytest
from cluster_harness import COORDINATORS

from forkhunt.cluster import api
from forkhunt.cluster.timeline import MAX_BUCKET_COUNT, Timeline
from forkhunt.model.work import Statistics

pytestmark = pytest.mark.slow


UNIT_COUNT = 2000


def build_timeline(order_seed: int) -> Timeline:
    generator, timeline, open_units = random.Random(order_seed), Timeline(), []
    for index in sorted(range(UNIT_COUNT), key=lambda index: index + generator.uniform(0, 300)):
        timeline.add_unit(str(index), index * 72 * 3600 / UNIT_COUNT, feature_count=index)
        open_units.append(index)
        while open_units and generator.random() < 0.5:
            completed = open_units.pop(generator.randrange(len(open_units)))
            timeline.complete_unit(str(completed), Statistics(scenario_count=completed))
    for index in open_units:
        timeline.complete_unit(str(index), Statistics(scenario_count=index))
    return timeline


def test_72_hours_fit_the_bound_and_give_the_same_buckets_in_any_order():
    timeline = build_timeline(0)
    assert MAX_BUCKET_COUNT / 2 <= len(timeline.buckets) <= MAX_BUCKET_COUNT
    assert sum(bucket.scenario_count for bucket in timeline.buckets) == sum(range(UNIT_COUNT))
    assert timeline.buckets[-1].feature_count == UNIT_COUNT - 1
    assert not timeline.issue_times_s and not any(bucket.open_unit_count for bucket in timeline.buckets)
    assert all(build_timeline(seed) == timeline for seed in range(1, 10))


def test_every_coordinator_has_the_same_timeline_after_a_restart(cluster):
    cluster.start_worker("worker-0")
    campaign = cluster.start_campaign(scenario_limit=200)
    cluster.wait_until_settled(campaign)
    cluster.stop_nodes("coordinator-1")
    cluster.start_nodes("coordinator-1")
    cluster.wait_until_ready()

    path = f"/v1/campaigns/{campaign}/timeline"
    [reply] = {cluster.send_request(name, "reader", "GET", path) for name in COORDINATORS}
    timeline = msgspec.json.decode(reply, type=api.TimelineReply)
    assert sum(bucket.scenario_count for bucket in timeline.buckets) == 200
    assert 0 < timeline.buckets[-1].feature_count <= timeline.feature_count
