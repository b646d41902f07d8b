"""`cluster prune` frees bulk records and builds, and changes no answer but that of a revival."""

import errno
import json
import random
import shutil
import threading

import fake_engine
import msgspec
import pytest
from cluster_harness import COORDINATORS, STORAGE_NODES, create_spec, get_codes, wait_until
from create_fixtures import replay_entries
from fake_engine import Behavior
from test_reruns import run_campaign
from test_storage_faults import restart_coordinators
from typer.testing import CliRunner

from forkhunt.cli.cluster import app
from forkhunt.cluster import records, tasks
from forkhunt.cluster.admin import backup
from forkhunt.cluster.admin.checks import create_check_id, start_check
from forkhunt.cluster.check_api import CheckSpec
from forkhunt.cluster.coordinator.gate.gate import evaluate_gate
from forkhunt.cluster.coordinator.http import pruning as http_pruning
from forkhunt.cluster.coordinator.http.health import get_node_statuses
from forkhunt.cluster.coordinator.replication import builds as build_cache
from forkhunt.cluster.coordinator.replication.log import ReplicatedLog
from forkhunt.cluster.entries import decode_entry, encode_entry, is_pruned_entry
from forkhunt.cluster.storage import maintenance, node, pruning, sealing
from forkhunt.cluster.streams import Entry, covers_lengths
from forkhunt.cluster.transport.blobs import BlobStore
from forkhunt.cluster.transport.errors import RequestError

pytestmark = pytest.mark.slow


OLD, BUGGY = Behavior("old"), Behavior(bugs={"bug": 2})


@pytest.fixture(autouse=True)
def shorten_intervals(monkeypatch):
    monkeypatch.setattr(maintenance, "SEAL_INTERVAL_S", 0.05)
    monkeypatch.setattr(maintenance, "REPAIR_INTERVAL_S", 0.2)


def write_builds(cluster, behavior):
    return fake_engine.write_builds(cluster.directory / "inputs", behavior)


def list_holders(cluster, behavior):
    digest = write_builds(cluster, behavior)["alpha"].digest
    return [name for name in STORAGE_NODES if (cluster.directory / name / "builds" / digest).exists()]


def run_and_retire(cluster, behavior):
    campaign = run_campaign(cluster, behavior).id
    cluster.admin.retire_campaign(campaign)
    return campaign


def wait_until_pruned(cluster):
    lengths = cluster.admin.get_health().lengths
    for name in set(STORAGE_NODES) & cluster.nodes.keys():
        wait_until(
            lambda name=name: (
                covers_lengths((reply := cluster.inspect_storage(name)).lengths, lengths)
                and not reply.is_pruning
            )
        )


def prune(cluster, older_than_s=0):
    result = cluster.admin.prune_data(older_than_s)
    wait_until_pruned(cluster)
    return result


def list_bulk_owners(cluster, name="storage-0"):
    stored = (decode_entry(entry).record for entry in cluster.inspect_storage(name).entries)
    return set(filter(None, map(pruning.find_bulk_owner, stored)))


def read_views(cluster):
    findings = list(cluster.admin.list_findings())
    return cluster.admin.list_campaigns(), findings, [cluster.admin.get_finding(item.id) for item in findings]


def get_states(cluster):
    return [status.error or status.state for status in get_node_statuses(cluster.config, "admin")[:3]]


def test_prune_frees_only_what_no_evidence_needs(cluster):
    old, blocked = run_and_retire(cluster, OLD), run_and_retire(cluster, BUGGY)
    active = run_campaign(cluster, Behavior("active"))
    owners, (statuses, findings, details) = list_bulk_owners(cluster), read_views(cluster)
    assert prune(cluster, 3600).build_set_count == 0
    assert (list_bulk_owners(cluster), len(list_holders(cluster, OLD))) == (owners, 3)

    arguments = ["prune", "--older-than", "0.001s", "--cluster", str(cluster.directory), "--json"]
    assert json.loads(CliRunner().invoke(app, arguments).stdout) == {"build_set_count": 2, "check_count": 0}
    wait_until_pruned(cluster)
    for name in STORAGE_NODES:
        assert list_bulk_owners(cluster, name) == {active.id, active.spec.build_set.get_id()} < owners
    assert [len(list_holders(cluster, item)) for item in (OLD, BUGGY, Behavior("active"))] == [0, 3, 3]

    expected = read_views(cluster)
    assert expected[1:] == (findings, details)
    assert [(item.statistics, item.verdict.verdict) for item in expected[0]] == [
        (item.statistics, item.verdict.verdict) for item in statuses
    ]
    cluster.stop_nodes(*STORAGE_NODES)
    cluster.start_nodes(*STORAGE_NODES)
    restart_coordinators(cluster)
    assert read_views(cluster) == expected
    assert get_states(cluster) == ["ready"] * 3
    assert cluster.admin.get_verdict(blocked).verdict == "blocked"
    assert get_codes(cluster.admin.get_verdict(old)) == {"retired"}
    # No search finds it, so only the evidence of the pruned campaign blocks these builds.
    assert run_campaign(cluster, Behavior(bugs={"bug": 5000})).verdict.verdict == "blocked"


def test_coverage_of_pruned_builds_names_the_prune(cluster):
    campaign = run_and_retire(cluster, OLD)
    prune(cluster)
    coverage = cluster.admin.get_coverage(campaign)
    assert coverage.builds
    assert coverage.unavailable_reasons == dict.fromkeys(coverage.builds, "these builds were pruned")


def test_pruned_builds_are_never_clean(cluster):
    campaign = run_and_retire(cluster, OLD)
    prune(cluster)
    for send_request in (
        lambda: cluster.admin.revive_campaign(campaign),
        lambda: cluster.admin.submit_scenarios(campaign, [b"scenario"]),
        lambda: cluster.start_campaign(OLD, scenario_limit=5),
    ):
        with pytest.raises(RequestError, match="were pruned"):
            send_request()
    # These were concurrent with the prune.
    spec = create_spec(write_builds(cluster, OLD), scenario_limit=1)
    late = [
        records.CampaignRevived(campaign, 1, 5),
        records.CampaignStarted(spec.get_id(), spec.build_set.get_id(), spec, "admin", 0.0),
        records.CampaignClosed(spec.get_id(), "scenarios", 1.0),
    ]
    entries = cluster.inspect_storage("storage-0").entries
    lengths = {entry.stream: entry.index + 1 for entry in entries}
    entries += [Entry(7, index, encode_entry(record, lengths)) for index, record in enumerate(late)]
    state = replay_entries(entries)
    assert [get_codes(evaluate_gate(state, item)) for item in state.campaigns.values()] == [{"retired"}] * 2


def test_any_subset_of_the_freed_records_gives_one_state(cluster):
    run_and_retire(cluster, OLD)
    run_and_retire(cluster, BUGGY)
    run_campaign(cluster, Behavior("active"))
    cluster.stop_nodes("worker-0")
    lengths = cluster.admin.get_health().lengths
    wait_until(lambda: covers_lengths(cluster.inspect_storage("storage-0").lengths, lengths))
    originals = {(entry.stream, entry.index): entry for entry in cluster.inspect_storage("storage-0").entries}
    prune(cluster)
    entries, generator, views = cluster.inspect_storage("storage-0").entries, random.Random(1), []
    assert sum(map(is_pruned_entry, entries)) > 5
    for share in (0, 1, *[0.5] * 30):
        mixed = [
            originals.get((item.stream, item.index), item) if generator.random() < share else item
            for item in entries
        ]
        state = replay_entries(mixed)
        verdicts = [evaluate_gate(state, campaign) for campaign in state.campaigns.values()]
        views.append(
            (verdicts, state.campaigns, state.hit_counts, [item.hits for item in state.builds.values()])
        )
    for view in views:
        assert msgspec.to_builtins(view) == msgspec.to_builtins(views[0])


@pytest.mark.parametrize("disk", ["own", "empty"])
def test_node_that_was_down_prunes_later_and_brings_nothing_back(cluster, disk):
    run_and_retire(cluster, OLD)
    wait_until(lambda: len(list_holders(cluster, OLD)) == 3)
    cluster.stop_nodes("storage-2")
    prune(cluster)
    assert list_holders(cluster, OLD) == ["storage-2"]
    if disk == "empty":
        cluster.erase_disk("storage-2")
    cluster.start_nodes("storage-2")
    cluster.wait_until_ready()
    wait_until_pruned(cluster)
    assert (list_holders(cluster, OLD), list_bulk_owners(cluster, "storage-2")) == ([], set())
    assert get_states(cluster) == ["ready"] * 3


@pytest.mark.parametrize(
    "step",
    [(sealing, "write_segment"), (sealing.Sealer, "rewrite_segment"), (BlobStore, "delete_blob")],
    ids=lambda step: step[1],
)
def test_interrupted_prune_loses_nothing_and_is_finished_later(cluster, monkeypatch, step):
    run_and_retire(cluster, OLD)
    run_and_retire(cluster, BUGGY)
    failures = []

    def fail_step(*arguments):
        failures.append(arguments)
        raise OSError(errno.ENOSPC, "No space left on device")

    with monkeypatch.context() as patch:
        patch.setattr(*step, fail_step)
        cluster.admin.prune_data(0)
        expected = read_views(cluster)
        wait_until(lambda: len(failures) > 6)
        restart_coordinators(cluster)
        assert read_views(cluster) == expected
        cluster.stop_nodes(*STORAGE_NODES)
    cluster.start_nodes(*STORAGE_NODES)
    restart_coordinators(cluster)
    wait_until_pruned(cluster)
    assert read_views(cluster) == expected
    assert (list_holders(cluster, OLD), list_bulk_owners(cluster)) == ([], set())


def test_coordinator_that_dies_after_the_summaries_frees_nothing(cluster, monkeypatch):
    campaign = run_and_retire(cluster, OLD)

    def interrupt_request(*arguments):
        raise RequestError(409, "interrupted")

    with monkeypatch.context() as patch:
        patch.setattr(http_pruning, "list_kept_ids", interrupt_request)
        with pytest.raises(RequestError, match="interrupted"):
            cluster.admin.prune_data(0)
    assert get_codes(cluster.admin.get_verdict(campaign)) == {"retired"}
    assert list_holders(cluster, OLD)
    prune(cluster, 3600)
    assert list_holders(cluster, OLD) == []


def test_build_that_is_freed_during_the_start_of_a_campaign_is_saved_again(cluster, monkeypatch):
    run_and_retire(cluster, OLD)
    builds = write_builds(cluster, OLD) | {"beta": write_builds(cluster, Behavior("other"))["alpha"]}
    is_saved, is_pruned, save_build = threading.Event(), threading.Event(), build_cache.BuildCache.save_build
    spec, client = create_spec(builds, scenario_limit=4), cluster.connect_client("coordinator-0")
    client.upload_builds(builds)

    async def save_and_stall(cache, digest):
        await save_build(cache, digest)
        if digest == builds["beta"].digest:
            is_saved.set()
            await node.asyncio.to_thread(is_pruned.wait)

    monkeypatch.setattr(build_cache.BuildCache, "save_build", save_and_stall)
    (thread := threading.Thread(target=client.start_campaign, args=(spec, {}))).start()
    assert is_saved.wait(60)
    try:
        prune(cluster)
        assert list_holders(cluster, OLD) == []
        cluster.stop_nodes("worker-0")
    finally:
        is_pruned.set()
        thread.join()
    assert len(list_holders(cluster, OLD)) >= 2
    prune(cluster)
    wait_until(lambda: len(list_holders(cluster, OLD)) == 3)


def test_late_result_on_pruned_builds_becomes_a_finding_with_its_builds(cluster, worker):
    campaign = cluster.start_campaign(OLD, scenario_limit=4)
    worker.complete_unit(unit := worker.take_task(tasks.ExploreTask))
    wait_until(lambda: worker.poll_tasks(0) or cluster.admin.get_campaign(campaign).close_reason)
    cluster.admin.retire_campaign(campaign)
    prune(cluster)
    restart_coordinators(cluster)
    assert list_holders(cluster, OLD) == []
    with pytest.raises(RequestError, match="is lost") as error:
        worker.complete_unit(unit, "bug")
    assert error.value.status == 424
    for build in write_builds(cluster, OLD).values():
        path = f"/v1/work/builds/{build.digest}"
        cluster.send_request("coordinator-0", "worker", "PUT", path, build.path.read_bytes())
    worker.complete_unit(unit, "bug")
    worker.complete_analysis(worker.take_task(tasks.AnalyzeTask), "bug")
    for _ in range(2):
        worker.complete_confirmation(worker.take_task(tasks.ConfirmTask))
    assert cluster.admin.get_verdict(campaign).verdict == "blocked"
    prune(cluster)
    wait_until(lambda: len(list_holders(cluster, OLD)) == 3)


@pytest.mark.parametrize("failing_type", [tasks.AnalyzeTask, tasks.ConfirmTask])
def test_builds_with_quarantined_triage_are_pruned_only_after_its_retry(cluster, worker, failing_type):
    """Only `campaign start` retries the triage, and pruned builds refuse that."""
    campaign = cluster.start_campaign(OLD, scenario_limit=4)
    worker.complete_unit(worker.take_task(tasks.ExploreTask), "bug")
    if failing_type is tasks.ConfirmTask:
        worker.complete_analysis(worker.take_task(tasks.AnalyzeTask), "bug")
    while cluster.admin.get_campaign(campaign).task_counts:
        worker.submit_outcome(worker.take_task(failing_type), tasks.Failed("out of memory"))
    cluster.admin.retire_campaign(campaign)
    prune(cluster)

    cluster.start_campaign(OLD, scenario_limit=4)
    if failing_type is tasks.AnalyzeTask:
        worker.complete_analysis(worker.take_task(tasks.AnalyzeTask), "bug")
    for _ in range(2):
        worker.complete_confirmation(worker.take_task(tasks.ConfirmTask))
    assert cluster.admin.get_verdict(campaign).verdict == "blocked"
    cluster.admin.retire_campaign(campaign)
    assert prune(cluster).build_set_count == 1


def test_read_that_a_prune_overtakes_continues_up_to_the_summary(cluster, monkeypatch):
    """The round's target is a prefix without the retirement, in which the units' records are freed."""
    campaign = run_campaign(cluster, OLD).id
    cluster.stop_nodes("worker-0", "coordinator-0")
    cluster.admin = cluster.connect_client("coordinator-1")
    cluster.stop_nodes("coordinator-2")
    cluster.admin.get_health()
    is_waiting, is_pruned, verdicts, targets = threading.Event(), threading.Event(), [], []
    apply_entries, run_round = ReplicatedLog._apply_entries, ReplicatedLog._run_round

    def stall_first_page(log, entries, saved):
        if not log.applied and not is_waiting.is_set():
            is_waiting.set()
            is_pruned.wait()
            entries.clear()  # As if the page had been full of other records.
            targets.append(saved)
        elif not log.applied:
            saved = targets.pop()  # As if the page had ended there.
        return apply_entries(log, entries, saved)

    async def record_verdict(log, **options):
        is_first = not log.applied
        await run_round(log, **options)
        if is_first:
            state = log._apply_record.args[0]
            verdicts.append(evaluate_gate(state, state.campaigns[campaign]))

    monkeypatch.setattr(ReplicatedLog, "_apply_entries", stall_first_page)
    monkeypatch.setattr(ReplicatedLog, "_run_round", record_verdict)
    cluster.start_nodes("coordinator-0")
    try:
        assert is_waiting.wait(60)
        cluster.admin.retire_campaign(campaign)
        prune(cluster)
    finally:
        is_pruned.set()
    assert get_codes(wait_until(lambda: verdicts)[0]) == {"retired"}


def run_check(cluster, base, behavior):
    builds = {"alpha": write_builds(cluster, behavior)["alpha"]}
    check = start_check(cluster.admin, create_check_id(), CheckSpec(base, {}, 0.02), builds).id
    return wait_until(lambda: (status := cluster.admin.get_check(check)).finished_at and status)


def test_finished_checks_keep_their_results_and_only_failed_ones_their_builds(cluster):
    base = run_campaign(cluster, Behavior())
    behaviors = [Behavior("change"), BUGGY]
    passed, failed = (run_check(cluster, base.id, behavior) for behavior in behaviors)
    assert (passed.verdict, failed.verdict) == ("passed", "failed")
    detail = cluster.admin.get_check_item(failed.id, failed.items[0].id)
    assert prune(cluster, 3600).check_count == 0
    assert len(list_holders(cluster, behaviors[0])) == 3
    assert prune(cluster).check_count == 2
    assert [len(list_holders(cluster, behavior)) for behavior in behaviors] == [0, 3]
    assert list_bulk_owners(cluster) == {base.id, base.spec.build_set.get_id()}
    restart_coordinators(cluster)
    assert cluster.admin.list_checks() == [passed, failed]
    assert cluster.admin.get_check_item(failed.id, failed.items[0].id) == detail


@pytest.mark.parametrize("is_concurrent", [False, True])
def test_backup_of_a_pruned_cluster_is_restored(cluster, tmp_path, monkeypatch, is_concurrent):
    old = run_campaign(cluster, OLD).id
    run_and_retire(cluster, BUGGY)
    cluster.stop_nodes("worker-0")
    copy_entries = backup._copy_entries

    def retire_and_prune():
        cluster.admin.retire_campaign(old)
        prune(cluster)

    async def prune_and_copy(*arguments):
        monkeypatch.setattr(backup, "_copy_entries", copy_entries)
        retire_and_prune()
        return await copy_entries(*arguments)

    if is_concurrent:
        monkeypatch.setattr(backup, "_copy_entries", prune_and_copy)
    else:
        retire_and_prune()
    manifest = backup.create_backup(cluster.config, "admin", tmp_path / "backup")
    assert (len(manifest.builds), manifest.lost_builds) == (2, [])
    expected = read_views(cluster)[1:]
    cluster.stop_nodes(*COORDINATORS, *STORAGE_NODES)
    for name in STORAGE_NODES:
        cluster.erase_disk(name)
    backup.restore_backup(tmp_path / "backup", cluster.directory / "storage-0")
    cluster.start_nodes(*STORAGE_NODES, *COORDINATORS)
    cluster.wait_until_ready()
    wait_until_pruned(cluster)
    assert read_views(cluster)[1:] == expected
    assert get_states(cluster) == ["ready"] * 3
    with pytest.raises(RequestError, match="were pruned"):
        cluster.admin.revive_campaign(old)


def test_prune_that_a_restore_lost_and_an_old_disk_returns_frees_no_later_evidence(cluster, worker, tmp_path):
    campaign = worker.run_clean_campaign()
    backup.create_backup(cluster.config, "admin", tmp_path / "backup")
    cluster.admin.retire_campaign(campaign)
    prune(cluster)
    cluster.stop_nodes(*COORDINATORS, *STORAGE_NODES)
    shutil.copytree(cluster.directory / "storage-2", tmp_path / "old-disk")
    for name in STORAGE_NODES:
        cluster.erase_disk(name)
    backup.restore_backup(tmp_path / "backup", cluster.directory / "storage-0")
    cluster.start_nodes(*STORAGE_NODES, *COORDINATORS)
    cluster.wait_until_ready()
    cluster.admin.submit_scenarios(campaign, [b"scenario"])
    worker.complete_unit(worker.take_task(tasks.ScenarioTask), "bug")
    worker.complete_analysis(worker.take_task(tasks.AnalyzeTask), "bug")
    for _ in range(2):
        worker.complete_confirmation(worker.take_task(tasks.ConfirmTask))
    assert cluster.admin.get_verdict(campaign).verdict == "blocked"

    cluster.stop_nodes("storage-2")
    shutil.rmtree(cluster.directory / "storage-2")
    (tmp_path / "old-disk").rename(cluster.directory / "storage-2")
    cluster.start_nodes("storage-2")
    wait_until(lambda: all(cluster.inspect_storage(name).pruned_generation for name in STORAGE_NODES))
    wait_until_pruned(cluster)
    assert len(list_holders(cluster, Behavior())) >= 2
    manifest = backup.create_backup(cluster.config, "admin", tmp_path / "later-backup")
    assert (len(manifest.builds), manifest.lost_builds) == (2, [])


def test_token_from_before_a_prune_shows_no_loss(cluster):
    active, reader = run_campaign(cluster, Behavior()), cluster.connect_client("coordinator-2")
    run_and_retire(cluster, OLD)
    assert (
        cluster.wait_until_settled(active.id).verdict.verdict
        == reader.get_verdict(active.id).verdict
        == "clean"
    )
    prune(cluster)
    restart_coordinators(cluster)
    assert reader.get_verdict(active.id).verdict == "clean"


def test_coordinators_evict_the_freed_builds(stopped_cluster, monkeypatch, request):
    monkeypatch.setattr(http_pruning, "CACHE_CHECK_INTERVAL_S", 0.05)
    monkeypatch.setattr(build_cache, "MIN_EVICTION_AGE_S", 0)
    cluster = request.getfixturevalue("cluster")
    run_and_retire(cluster, OLD)
    pattern = f"coordinator-*/builds/{write_builds(cluster, OLD)['alpha'].digest}"
    assert list(cluster.directory.glob(pattern))
    prune(cluster)
    wait_until(lambda: not list(cluster.directory.glob(pattern)))
