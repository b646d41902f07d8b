"""Retired builds owe nothing and are never `clean`. A revival tests what they have missed."""

import itertools
import tracemalloc
from functools import partial

import msgspec
import pytest
from cluster_harness import get_codes
from fake_engine import Behavior
from test_reruns import get_statuses, run_campaign
from test_stored_history import WORKER, create_history, create_spec, run_task

from benchmarks.memory_cluster import MemoryCluster
from forkhunt.cluster import api, records, tasks
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.replication import checkpoint
from forkhunt.cluster.coordinator.state import retirement
from forkhunt.cluster.transport.errors import RequestError

pytestmark = pytest.mark.slow


def retire_release(cluster: MemoryCluster, release: int) -> None:
    builds = cluster.state.builds[create_spec(release).build_set.get_id()]
    for record in retirement.create_retirements(cluster.state, builds, "admin", 1.0):
        cluster.save_record(record)


def get_verdict(cluster: MemoryCluster, release: int) -> api.Verdict:
    return cluster.get_status(create_spec(release).get_id()).verdict


def list_active_releases(cluster: MemoryCluster) -> list[int]:
    return [index for index, builds in enumerate(cluster.state.builds.values()) if not builds.is_retired]


def test_revived_builds_are_blocked_by_a_scenario_that_they_missed(cluster):
    old = run_campaign(cluster, Behavior(witnesses={"input": "latent"}))
    assert old.verdict.verdict == "clean"
    [reason] = cluster.admin.retire_campaign(old.id).verdict.reasons
    assert (reason.code, reason.subject, reason.command) == (
        "retired",
        None,
        f"forkhunt campaign revive {old.id}",
    )
    later = run_campaign(cluster, Behavior())
    cluster.admin.submit_scenarios(later.id, [b"input"])
    assert cluster.wait_until_settled(later.id).verdict.verdict == "clean"
    status = cluster.admin.get_campaign(old.id)
    assert (get_codes(status.verdict), status.task_counts, status.is_settled) == ({"retired"}, {}, True)
    assert cluster.admin.get_coverage(old.id).builds["alpha"] is not None

    assert cluster.admin.revive_campaign(old.id).verdict.verdict != "clean"
    assert cluster.wait_until_settled(old.id).verdict.verdict == "blocked"


def test_retired_builds_stay_blocked_and_their_findings_block_later_ones(cluster):
    blocked = run_campaign(cluster, Behavior(bugs={"bug": 1}))
    assert cluster.admin.retire_campaign(blocked.id).verdict.findings == blocked.verdict.findings != []
    assert get_statuses(cluster, blocked.id) == {"bug": "reproduces"}
    assert run_campaign(cluster, Behavior(bugs={"bug": 1000})).verdict.verdict == "blocked"
    assert run_campaign(cluster, Behavior()).verdict.verdict == "clean"


@pytest.mark.parametrize("scenario_limit", [4, 5], ids=["same_campaign", "another_campaign"])
def test_start_of_a_campaign_revives_its_builds(cluster, scenario_limit):
    first = run_campaign(cluster, Behavior())
    cluster.admin.retire_campaign(first.id)
    assert run_campaign(cluster, Behavior(), scenario_limit).verdict.verdict == "clean"
    assert cluster.admin.get_verdict(first.id).verdict == "clean"


def test_builds_with_an_open_campaign_cannot_be_retired(cluster, worker):
    closed, still_open = worker.run_clean_campaign(), cluster.start_campaign()
    with pytest.raises(RequestError, match=f"{still_open} is open"):
        cluster.admin.retire_campaign(closed)


def test_triage_goes_on_after_a_retirement_and_can_block():
    cluster = MemoryCluster()
    campaign = cluster.start_campaign(create_spec(0))
    [unit] = cluster.poll_tasks(WORKER, 1, 1)
    cluster.save_record(records.CampaignClosed(campaign, "stopped", 0.0))
    retire_release(cluster, 0)
    cluster.submit_outcome(WORKER, unit.task, *run_task(unit, "bug"))
    cluster.run_until_idle(partial(run_task, bug="bug"))
    assert get_verdict(cluster, 0).verdict == "blocked"
    assert cluster.state.builds[unit.task.build_set].packed


def test_releases_retire_by_default_and_only_active_ones_check_new_evidence():
    count = 3 * tuning.MAX_LATER_RELEASES
    cluster = create_history(count)
    assert list_active_releases(cluster) == list(range(count - tuning.MAX_LATER_RELEASES, count))
    assert get_verdict(cluster, 0).verdict == "blocked"
    assert "later releases have followed" in get_verdict(cluster, 1).reasons[0].message
    cluster.save_record(
        retirement.create_revival(cluster.state, cluster.state.campaigns[create_spec(1).get_id()])
    )
    assert get_verdict(cluster, 1).verdict == "clean"

    served_ids = set()

    def run_recorded_task(assignment):
        served_ids.add(assignment.task.build_set)
        return run_task(assignment, "second", 1)

    cluster.start_campaign(create_spec(count))
    cluster.run_until_idle(run_recorded_task)
    assert served_ids == {create_spec(index).build_set.get_id() for index in list_active_releases(cluster)}
    assert (get_verdict(cluster, 1).verdict, get_codes(get_verdict(cluster, 2))) == ("clean", {"retired"})


def test_burst_of_campaigns_retires_none_before_its_verdict_can_be_read():
    cluster = MemoryCluster()
    for release in range(count := 3 * tuning.MAX_LATER_RELEASES):
        cluster.start_campaign(create_spec(release))
    cluster.run_until_idle(run_task)
    assert {get_verdict(cluster, release).verdict for release in range(count)} == {"clean"}


def test_stored_releases_with_unfinished_checks_retire_before_those_run():
    """After an upgrade that repeats all checks, none of them has settled."""
    cluster = MemoryCluster()
    cluster.start_campaign(create_spec(0))
    cluster.run_until_idle(partial(run_task, bug="first"))
    for release in range(1, count := 4 * tuning.MAX_LATER_RELEASES):
        cluster.save_record(
            records.CampaignClosed(cluster.start_campaign(create_spec(release)), "scenarios", 0.0)
        )
    cluster.poll_tasks(WORKER, 1, 0)
    assert list_active_releases(cluster) == list(range(count - 2 * tuning.MAX_LATER_RELEASES, count))


def test_releases_that_an_admin_has_retired_do_not_displace_an_older_one():
    cluster = create_history(2)
    for release in range(2, 3 * tuning.MAX_LATER_RELEASES):
        cluster.start_campaign(create_spec(release))
        cluster.run_until_idle(run_task)
        retire_release(cluster, release)
    assert get_verdict(cluster, 1).verdict == "clean"


def test_every_order_of_a_retirement_and_concurrent_records_gives_the_same_status():
    """The late records are the completions of the only recheck and a rerun, and a second retirement."""
    writer = MemoryCluster()
    writer.start_campaign(create_spec(0))
    writer.run_until_idle(partial(run_task, bug="first"))
    campaign = writer.start_campaign(create_spec(1))
    [recheck] = writer.poll_tasks(WORKER, 1, 1)
    writer.save_record(records.CampaignClosed(campaign, "stopped", 0.0))
    prefix = list(writer.log.records)
    writer.submit_outcome(WORKER, recheck.task, *run_task(recheck))
    [rerun] = writer.poll_tasks(WORKER, 1, 1)
    assert isinstance(rerun.task, tasks.RerunTask)
    writer.submit_outcome(WORKER, rerun.task, *run_task(rerun))
    concurrent = [
        *writer.log.records[len(prefix) :],
        records.CampaignRetired(campaign, 0, "admin", 1.0),
        records.CampaignRetired(campaign, 0, "other", 2.0),
        records.CampaignRevived(campaign, 1, 2),
    ]
    for order in itertools.permutations(concurrent):
        reader = MemoryCluster()
        for record in (*prefix, *order):
            reader.save_record(record)
        assert reader.get_status(campaign) == writer.get_status(campaign)


def test_campaign_that_starts_concurrently_with_a_retirement_keeps_its_builds_active():
    cluster = create_history(2)
    builds = cluster.state.builds[create_spec(1).build_set.get_id()]
    [record] = retirement.create_retirements(cluster.state, builds, "admin", 1.0)
    campaign = cluster.start_campaign(create_spec(1, seed=1))
    cluster.save_record(record)
    cluster.run_until_idle(run_task)
    assert cluster.get_status(campaign).verdict.verdict == "clean"


def measure_loaded_size(cluster: MemoryCluster) -> int:
    """Return the bytes that the state takes after a start from its checkpoint."""
    data = checkpoint.compress_checkpoint(msgspec.msgpack.encode(cluster.state))
    tracemalloc.start()
    try:
        state = checkpoint.decode_checkpoint(data)
        assert state is not None
        return tracemalloc.get_traced_memory()[0]
    finally:
        tracemalloc.stop()


def test_retirement_frees_the_rechecks_of_a_release():
    cluster, finding_count = MemoryCluster(), 12
    for release in range(finding_count):
        cluster.start_campaign(create_spec(release))
        cluster.run_until_idle(partial(run_task, bug=f"bug-{release}"))
    sizes = []
    for release in range(finding_count, finding_count + 3):
        cluster.start_campaign(create_spec(release))
        cluster.run_until_idle(run_task)
        active_size = measure_loaded_size(cluster)
        retire_release(cluster, release)
        sizes.append((active_size, measure_loaded_size(cluster)))
    (_, previous_size), (active_size, retired_size) = sizes[-2:]
    assert retired_size - previous_size < (active_size - previous_size) / 2
