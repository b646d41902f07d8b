"""The name of a campaign and the revisions of its builds are shown everywhere, and identify nothing."""

import json
import random

import pytest
from cluster_harness import create_spec
from create_fixtures import read_entries, replay_entries
from fake_engine import Behavior, write_builds
from msgspec import structs

from forkhunt.cli.main import run_command
from forkhunt.cluster import records
from forkhunt.cluster.admin.backup import create_backup
from forkhunt.cluster.admin.campaigns import load_spec
from forkhunt.cluster.entries import decode_entry, encode_entry
from forkhunt.cluster.streams import Entry
from forkhunt.cluster.transport.errors import RequestError
from forkhunt.files.bundle import read_bundle
from forkhunt.model.campaign import Labels
from forkhunt.model.errors import InputError

pytestmark = pytest.mark.slow


LABELS = Labels("v2.1 | rc1", {"alpha": "4f2a91c"})
BUGGY = Behavior(bugs={"bug": 1})


def write_campaign(directory, name="", revision=""):
    paths = [build.path.name for build in write_builds(directory, Behavior()).values()]
    (path := directory / "campaign.toml").write_text(
        f'version = 1\nprotocol = "nerova"\n{name}\n[builds]\n'
        f'alpha = {{ path = "{paths[0]}"{revision} }}\nbeta = {{ path = "{paths[1]}" }}\n'
    )
    return path


def test_labels_change_no_id_or_digest(tmp_path):
    plain, plain_builds = load_spec(write_campaign(tmp_path))
    path = write_campaign(tmp_path, 'Name = " RC 1 "', ", revision = 1234567")
    spec, builds = load_spec(path)
    assert (spec.labels, builds) == (Labels("RC 1", {"alpha": "1234567"}), plain_builds)
    assert (spec.get_id(), spec.build_set) == (plain.get_id(), plain.build_set)
    assert load_spec(path, name="RC 2")[0].labels == Labels("RC 2", {"alpha": "1234567"})


@pytest.mark.parametrize("text", [" ", "a\\nclean", "\\u001b[2J", "x" * 101])
def test_label_that_is_not_one_short_line_is_refused(tmp_path, text):
    with pytest.raises(InputError, match=r":3: name: expected 1 to 100 printable"):
        load_spec(write_campaign(tmp_path, f'name = "{text}"'))
    with pytest.raises(InputError, match=r"builds\.alpha\.revision: expected 1 to 100"):
        load_spec(write_campaign(tmp_path, revision=f', revision = "{text}"'))


@pytest.mark.parametrize("labels", [Labels("a\nb"), Labels(revisions={"gamma": "1"})])
def test_coordinator_refuses_invalid_labels(cluster, labels):
    with pytest.raises(RequestError, match=r"printable|not the name of a build"):
        cluster.start_campaign(labels=labels)


def test_every_list_and_report_shows_the_labels(cluster, worker, capsys, tmp_path):
    campaign = worker.save_finding("bug")
    assert cluster.start_campaign(BUGGY, scenario_limit=4, labels=LABELS) == campaign
    [finding] = cluster.list_finding_ids()
    markdown, junit, bundle = (tmp_path / name for name in ("gate.md", "gate.xml", "a.bundle"))

    def read_output(*arguments):
        run_command([*map(str, arguments), "--cluster", str(cluster.directory)])
        return capsys.readouterr().out

    for command in (
        ["gate", campaign, "--markdown", markdown, "--junit", junit],
        ["campaign", "list"],
        ["campaign", "status", campaign],
        ["findings", "list"],
        ["findings", "show", finding],
    ):
        for output in (read_output(*command), read_output(*command, "--json")):
            assert "v2.1 | rc1" in output and "4f2a91c" in output, command
    assert json.loads(read_output("gate", campaign, "--json"))["labels"]["revisions"] == LABELS.revisions
    assert "(`v2.1 | rc1`)" in markdown.read_text() and "| `4f2a91c` |" in markdown.read_text()
    assert '<property name="revision.alpha" value="4f2a91c" />' in junit.read_text()
    read_output("findings", "export", finding, "--output", bundle)
    assert read_bundle(bundle).labels == LABELS


def test_later_start_replaces_only_the_labels_that_it_has(cluster, tmp_path):
    campaign = cluster.start_campaign(labels=LABELS)
    cluster.start_campaign()
    assert cluster.admin.get_verdict(campaign).labels == LABELS
    cluster.start_campaign(labels=Labels("v2.1"))
    assert cluster.admin.get_campaign(campaign).spec.labels == Labels("v2.1", LABELS.revisions)

    create_backup(cluster.config, "admin", tmp_path / "backup")
    entries = read_entries(tmp_path / "backup")
    [start] = (item for item in entries if isinstance(decode_entry(item).record, records.CampaignStarted))
    concurrent = records.CampaignLabeled(campaign, Labels("v2.2"), 2)
    entries.append(Entry(1, 0, encode_entry(concurrent, {start.stream: start.index + 1})))
    for seed in range(6):
        state = replay_entries(random.Random(seed).sample(entries, len(entries)))
        assert state.campaigns[campaign].spec.labels == Labels("v2.2")


def test_lists_keep_protocols_apart(cluster, worker, capsys):
    first = worker.save_finding("bug")
    builds = write_builds(cluster.directory / "inputs", Behavior(salt=1))
    spec = create_spec(builds, labels=Labels("nightly"))
    spec = structs.replace(spec, build_set=structs.replace(spec.build_set, protocol="other"))
    second = cluster.admin.start_campaign(spec, builds).id
    assert [len(list(cluster.admin.list_findings(key))) for key in (first, second, None)] == [1, 0, 1]
    run_command(["campaign", "list", "--cluster", str(cluster.directory)])
    rows = [line.split() for line in capsys.readouterr().out.splitlines()]
    assert [row[4] for row in rows] == ["fake", "other"] and rows[1][5] == "nightly"
    assert all(row[2].count("-") == 2 and row[3].endswith("Z") for row in rows)


def test_reader_learns_which_role_starts_a_campaign(cluster, capsys, tmp_path):
    options = ["--cluster", str(cluster.directory), "--identity", "reader"]
    assert run_command(["campaign", "start", str(write_campaign(tmp_path)), *options]) == 2
    assert "needs the role admin" in capsys.readouterr().err
