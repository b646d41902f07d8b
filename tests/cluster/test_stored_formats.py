"""Data that earlier releases wrote. `create_fixtures.py` adds a directory for a new version."""

import random
import sqlite3
import typing
from contextlib import closing
from pathlib import Path

import fake_engine
import pytest
from cluster_harness import COORDINATORS, STORAGE_NODES, get_codes
from create_fixtures import read_entries, replay_entries

from forkhunt.cluster.backup import restore_backup
from forkhunt.cluster.config import Cluster
from forkhunt.cluster.coordinator import checkpoint, records
from forkhunt.cluster.export import open_exporter
from forkhunt.cluster.storage.log_store import LogStore
from forkhunt.cluster.storage.messages import Entry
from forkhunt.model.errors import InputError
from forkhunt.triage.bundle import read_bundle

VERSION_1 = Path(__file__).parent / "fixtures" / "version-1"


def test_fixture_has_every_record_type():
    found = {type(records.decode_entry(entry).record) for entry in read_entries(VERSION_1)}
    assert found == set(typing.get_args(records.LogRecord))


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


def test_checkpoint_equals_a_replay_of_the_log():
    """If this fails after a change to the state, raise the version in `checkpoint.HEADER`."""
    data = (VERSION_1 / "checkpoint").read_bytes()
    expected = replay_entries(read_entries(VERSION_1)) if data.startswith(checkpoint.HEADER) else None
    assert checkpoint.decode_checkpoint(data) == expected


@pytest.mark.parametrize("seed", range(20))
def test_repeated_records_change_no_verdict_or_count(seed):
    """A hedged request makes a second coordinator write the same records, at any later time."""
    entries = read_entries(VERSION_1)
    expected, generator = replay_entries(entries), random.Random(seed)
    writer = max(expected.applied, key=expected.applied.get)
    original = [entry for entry in entries if entry.stream == writer]
    copies = []
    for entry in original:
        record = records.decode_entry(entry).record
        if not isinstance(record, records.UnitIssued):
            copies.append(Entry(0, len(copies), records.encode_entry(record, {writer: entry.index + 1})))
    mixed = sorted([*entries, *copies], key=lambda _: generator.random())

    actual = replay_entries(mixed)
    assert (actual.findings, actual.hit_counts) == (expected.findings, expected.hit_counts)
    assert (actual.campaigns, actual.builds) == (expected.campaigns, expected.builds)


def test_damaged_checkpoint_is_ignored():
    data = (VERSION_1 / "checkpoint").read_bytes()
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
        connection.execute("PRAGMA user_version = 2")
    with pytest.raises(InputError, match="format version 2"):
        LogStore(tmp_path)
