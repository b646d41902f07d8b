"""Data that earlier releases wrote. `create_fixtures.py` adds a directory for a new version."""

import random
import sqlite3
import typing
from contextlib import closing
from pathlib import Path

import fake_engine
import msgspec
import pytest
from cluster_harness import COORDINATORS, STORAGE_NODES, get_codes
from create_fixtures import read_entries, replay_entries

from forkhunt.cluster import api, records
from forkhunt.cluster.admin.backup import restore_backup
from forkhunt.cluster.admin.export import open_exporter
from forkhunt.cluster.config import Cluster
from forkhunt.cluster.coordinator.gate.gate import evaluate_gate
from forkhunt.cluster.coordinator.replication import checkpoint
from forkhunt.cluster.coordinator.state.state import CoordinatorState
from forkhunt.cluster.entries import decode_entry, encode_entry
from forkhunt.cluster.storage.builds import find_build_references
from forkhunt.cluster.storage.log_store import LogStore
from forkhunt.cluster.streams import Entry
from forkhunt.files.bundle import read_bundle
from forkhunt.model.coverage import decode_function_hashes
from forkhunt.model.errors import InputError

VERSION_1 = Path(__file__).parent / "fixtures" / "version-1"
# Also version 1, with the records that were added for reruns and coverage.
RERUNS = VERSION_1.with_name("version-1-reruns")
OMITTED_HITS = VERSION_1.with_name("version-1-omitted-hits")
CLOSURES = VERSION_1.with_name("version-1-closures")
CHECKS = VERSION_1.with_name("version-1-checks")
RETIREMENT = VERSION_1.with_name("version-1-retirement")
PRUNED = VERSION_1.with_name("version-2")
EVENTS = VERSION_1.with_name("version-2-events")
LABELS = VERSION_1.with_name("version-2-labels")


def remove_kept_batches(state: CoordinatorState) -> set[tuple[str, str, int, int]]:
    """Return the distinct batches. A repeated record lists its batch in a second segment."""
    for builds in state.builds.values():
        builds.kept_counts, builds.class_counts, builds.omitted_counts = {}, {}, {}
    return {
        (segment.origin, segment.kind, segment.payload_stream, index)
        for regression_set in state.regression_sets.values()
        for segment in regression_set.segments.values()
        for index in segment.payload_indexes
    }


def remove_rerun_reason(verdict):
    """Return the number of unfinished reruns, and make `verdict` what it would be without them."""
    reasons = [item for item in verdict.reasons if item.message.startswith("unfinished rerun tasks: ")]
    verdict.reasons = [item for item in verdict.reasons if item not in reasons]
    if reasons and not verdict.reasons:
        verdict.verdict = "clean"
    return sum(int(item.message.split()[-1]) for item in reasons)


def test_fixtures_have_every_record_type():
    entries = [
        *read_entries(VERSION_1),
        *read_entries(RERUNS),
        *read_entries(OMITTED_HITS),
        *read_entries(CHECKS),
        *read_entries(CLOSURES),
        *read_entries(RETIREMENT),
        *read_entries(PRUNED),
        *read_entries(EVENTS),
        *read_entries(LABELS),
    ]
    record_types = {type(decode_entry(entry).record) for entry in entries}
    assert record_types == set(typing.get_args(records.LogRecord))


def test_pruned_backup_with_segments_is_restored(tmp_path):
    restore_backup(PRUNED, tmp_path / "restored")
    state = replay_entries(read_entries(tmp_path / "restored"))
    verdicts = [evaluate_gate(state, campaign) for campaign in state.campaigns.values()]
    assert sorted((item.verdict, len(item.findings)) for item in verdicts) == [
        ("blocked", 1),
        ("incomplete", 0),
    ]
    assert [campaign.statistics.scenario_count for campaign in state.campaigns.values()] == [4, 4]


def test_stored_events_ticket_and_function_hashes_are_read():
    state = replay_entries(read_entries(EVENTS))
    events = [stored.record for stored, _ in state.events.list_events({}, 2)]
    assert [(event.kind, event.status) for event in events] == [("finding", "new"), ("verdict", "blocked")]
    assert state.get_ticket(events[0].item) == "https://example.org/7"
    assert list(state.events.webhook_cursors) == ["ci"]
    [hashes] = map(state.get_function_hashes, state.function_hashes)
    assert decode_function_hashes(hashes)["v1/a.c"]["edited"] == 2


def decode_record(**fields):
    return decode_entry(Entry(1, 0, msgspec.msgpack.encode([1, {}, fields]))).record


@pytest.mark.parametrize(
    ("kind", "is_blocking"), [("client_failure", True), ("stall", False), ("lag", False)]
)
def test_report_of_the_first_release_blocks_by_its_kind_and_extends_no_feed(kind, is_blocking):
    fields = {"id": "r", "build_set": "b", "key": "k", "client": "alpha", "message": "", "report": (1, 0)}
    added = decode_record(type="ReportAdded", kind=kind, **fields)
    assert (added.is_blocking, added.extends_feed) == (is_blocking, False)


@pytest.mark.parametrize(("directory", "expected"), [(VERSION_1, [1, 2, 2]), (RERUNS, [1, 2, 3])])
def test_feeds_keep_the_lengths_that_their_writer_saw(directory, expected):
    state = replay_entries(read_entries(directory))
    assert [sum(map(len, state.feeds[name].indexes.values())) for name in state.builds] == expected


def test_backup_restores_to_the_same_findings_and_verdicts(stopped_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("FORKHUNT_CACHE_DIR", str(tmp_path))
    cluster = stopped_cluster
    restore_backup(VERSION_1, cluster.directory / "storage-0")
    cluster.start_nodes(*STORAGE_NODES, *COORDINATORS)
    cluster.wait_until_ready()

    verdicts = [status.verdict for status in cluster.admin.list_campaigns()]
    assert [verdict.verdict for verdict in verdicts] == ["blocked", "blocked", "incomplete"]
    assert get_codes(verdicts[2]) == {"restored", "work", "unreproduced", "unconfirmed"}
    findings = {finding.signature: finding.id for finding in cluster.admin.list_findings()}
    assert findings == {"a": "finding-52a1031b09cb1fc9", "b": "finding-c216520d422f9e7a"}
    with open_exporter(cluster.admin) as exporter:
        exporter.export_bundle(findings["a"], tmp_path / "a.bundle")
    bundle = read_bundle(tmp_path / "a.bundle")
    assert bundle.minimized == fake_engine.create_reproduction(b"minimized", "a", 2)
    assert bundle.builds["beta"].path.read_bytes() == b'\0asm{"name":"beta"}'


def test_first_release_scenarios_are_rerun_and_its_rechecks_repeated(stopped_cluster):
    cluster = stopped_cluster
    restore_backup(VERSION_1, cluster.directory / "storage-0")
    cluster.start_nodes(*STORAGE_NODES, *COORDINATORS)
    cluster.wait_until_ready()
    stored = cluster.admin.list_campaigns()
    assert stored[2].task_counts["recheck"] == 2
    # The fixture's specs were posted without `search` and `gate`, so this release derives other ids.
    for status in stored:
        assert status.spec.get_id() != status.id
        assert cluster.admin.get_campaign(status.spec.get_id()).id == status.id
    assert cluster.admin.start_campaign(stored[0].spec, {}).id == stored[0].id

    # In turn: a kept duplicate, a submitted scenario, and the scenario of two candidates and a report.
    witnesses = {"duplicate": "x", "another trigger": "y", "submitted": "z", "scenario": "w"}
    cluster.start_worker("worker-0", 2)
    campaign = cluster.start_campaign(fake_engine.Behavior(witnesses=witnesses), scenario_limit=4)
    cluster.wait_until_settled(campaign)
    findings = cluster.admin.list_findings(campaign)
    assert {item.signature for item in findings if item.status == "reproduces"} == set("wxyz")
    kinds = {kind for _, kind, *_ in remove_kept_batches(replay_entries(read_entries(VERSION_1)))}
    assert kinds == {"reproduction", "submitted", "report", "outdated_report"}


@pytest.mark.parametrize("directory", [VERSION_1, RERUNS], ids=lambda path: path.name)
def test_checkpoint_equals_a_replay_of_the_log(directory):
    state = replay_entries(read_entries(directory))
    assert (
        checkpoint.decode_checkpoint(checkpoint.compress_checkpoint(msgspec.msgpack.encode(state))) == state
    )
    assert checkpoint.decode_checkpoint((directory / "checkpoint").read_bytes()) is None


@pytest.mark.parametrize("seed", range(20))
@pytest.mark.parametrize("directory", [VERSION_1, RERUNS, CLOSURES], ids=lambda path: path.name)
def test_repeated_records_change_no_verdict_or_count(directory, seed):
    """A hedged request makes a second coordinator write the same records, at any later time."""
    entries = read_entries(directory)
    expected, generator = replay_entries(entries), random.Random(seed)
    writer = max(expected.applied, key=expected.applied.get)
    original = [entry for entry in entries if entry.stream == writer]
    copies = []
    for entry in original:
        record = decode_entry(entry).record
        if not isinstance(record, records.UnitIssued):
            copies.append(Entry(0, len(copies), encode_entry(record, {writer: entry.index + 1})))
    mixed = sorted([*entries, *copies], key=lambda _: generator.random())

    actual = replay_entries(mixed)
    # `remove_kept_batches` hides state that the gate reads. A repeated batch can only add a rerun.
    for key, campaign in expected.campaigns.items():
        verdicts = [evaluate_gate(expected, campaign), evaluate_gate(actual, actual.campaigns[key])]
        expected_count, actual_count = map(remove_rerun_reason, verdicts)
        assert actual_count >= expected_count
        assert verdicts[1] == verdicts[0]
    assert remove_kept_batches(actual) == remove_kept_batches(expected) != set()
    assert (actual.findings, actual.hit_counts) == (expected.findings, expected.hit_counts)
    assert (actual.campaigns, actual.builds) == (expected.campaigns, expected.builds)


def test_checkpoint_keeps_closures_and_the_reasons_of_earlier_releases():
    for directory in (CLOSURES, CLOSURES.with_name("inconclusive-7df98ba")):
        state = replay_entries(read_entries(directory))
        data = checkpoint.compress_checkpoint(msgspec.msgpack.encode(state))
        assert state.decisions and checkpoint.decode_checkpoint(data) == state


def test_large_entries_are_compressed_and_storage_still_finds_the_builds_of_a_large_campaign():
    payload = records.Payload(bytes(100_000))
    data = encode_entry(payload, {})
    assert len(data) < 1000 and decode_entry(Entry(1, 0, data)).record == payload

    builds = {f"client{index}": api.BuildReference(f"{index:064}", "wasm") for index in range(32)}
    record = records.CampaignStarted(
        "id", "builds", api.CampaignSpec(api.BuildSet("fake", 1, builds)), "", 0.0
    )
    assert len(find_build_references([Entry(1, 0, encode_entry(record, {}))])) == len(builds)


def test_damaged_checkpoint_is_ignored():
    data = checkpoint.compress_checkpoint(msgspec.msgpack.encode(replay_entries(read_entries(RERUNS))))
    assert checkpoint.decode_checkpoint(data) is not None
    assert checkpoint.decode_checkpoint(data[:-1]) is None
    assert checkpoint.decode_checkpoint(data[:-1] + bytes([data[-1] ^ 1])) is None


def test_configuration_is_read_with_a_byte_order_mark_and_crlf(tmp_path):
    text = (VERSION_1 / "cluster.json").read_text()
    (tmp_path / "cluster.json").write_text(text, encoding="utf-8-sig", newline="\r\n")
    assert Cluster(tmp_path).storage == Cluster(VERSION_1).storage


def test_later_versions_are_refused(tmp_path):
    text = (VERSION_1 / "cluster.json").read_text()
    (tmp_path / "cluster.json").write_text(text.replace('"version": 1', '"version": 2'))
    with pytest.raises(InputError, match="version"):
        Cluster(tmp_path)
    with closing(sqlite3.connect(tmp_path / "log.sqlite")) as connection:
        connection.execute("PRAGMA user_version = 3")
    with pytest.raises(InputError, match="format version 3"):
        LogStore(tmp_path)
