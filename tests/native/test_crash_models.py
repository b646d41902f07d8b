"""The crash models of described daemons, through whole runs."""

from random import Random

import pytest
from described_programs import DescribedRun, format_crash

from forkhunt.files.loading import load_scenario
from forkhunt.fuzzer.corpus import Corpus, Pool
from forkhunt.model.errors import InputError
from forkhunt.model.scenario_codec import decode_scenario, encode_scenario, format_scenario
from forkhunt.model.work import CorpusEntry

WEAK = 'crash_model = "weak"\n'


def test_only_the_weak_model_loses_a_rename_and_keeps_a_later_removal(tmp_path):
    assert DescribedRun(tmp_path, "move", format_crash()).result.divergences == ()
    result = DescribedRun(tmp_path, "move", format_crash() + WEAK).result
    assert result.get_divergence(1)
    # From the release that had only this model. Its bundles depend on these records.
    assert result.trace_digest == "c0cb925f79bf293d"


def test_stored_scenario_without_the_key_keeps_the_weak_model_and_its_bytes(tmp_path):
    run = DescribedRun(tmp_path, "move", format_crash())
    encoded, protocol = encode_scenario(run.scenario), run.simulator.protocol
    assert decode_scenario(encoded, protocol) == run.scenario
    stored = encoded.replace(b',"crash_model":"ext4"', b"")
    scenario = decode_scenario(stored, protocol)
    assert (scenario.crash_model, encode_scenario(scenario)) == ("weak", stored)
    run.scenario_path.write_text(format_scenario(scenario))
    assert load_scenario(run.scenario_path) == scenario


def test_search_mutates_a_stored_weak_scenario_on_ext4(tmp_path):
    run = DescribedRun(tmp_path, "move", WEAK)
    corpus = Corpus(run.simulator, [CorpusEntry(encode_scenario(run.scenario), (1,))])
    assert corpus.choose_parent(Random(0), Pool(0)).crash_model == "ext4"


def test_protocol_without_a_file_system_rejects_a_crash_model(tmp_path):
    path = tmp_path / "scenario.toml"
    path.write_text('version = 1\nprotocol = "nerova"\nclients = ["go"]\nstakes = [1]\ncrash_model = "ext4"')
    with pytest.raises(InputError, match="crash_model"):
        load_scenario(path)


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        ("fsync /data/log", "ok"),
        ("fdatasync /data/log", "No such file or directory"),
        ("fsync /wal/log", "No such file or directory"),
    ],
)
def test_rename_survives_a_later_fsync_on_the_same_disk(tmp_path, arguments, expected):
    log = DescribedRun(tmp_path, arguments, format_crash()).logs[0]
    assert log[:2] == ["move: Cross-device link at 0 s", f"WARN renamed: {expected} at 1 s"]


@pytest.mark.parametrize(
    ("mode", "scenario", "expected"),
    [
        ("idle", format_crash("cache", 3000), ["read: ok at 1 s", "connect: Connection refused at 1 s"]),
        ("idle", format_crash("cache", 1), ["read: ok at 1 s", "connect: ok at 1 s"]),
        ("exit", "", ["read: ok at 1 s", "connect: Connection refused at 1 s"]),
        ("idle", format_crash("lose"), []),
        ("keepalive", format_crash("cache") + WEAK, []),
        (
            "keepalive",
            format_crash("lose", 900),
            ["read: Connection reset by peer at 2 s", "connect: ok at 2 s"],
        ),
        ("keepalive", format_crash("lose", 4000), ["read: Operation timed out at 4 s", "connect: ok at 5 s"]),
        (
            "early_keepalive",
            format_crash("lose", 900),
            ["read: Connection reset by peer at 2 s", "connect: ok at 2 s"],
        ),
        ("early_keepalive", format_crash("cache") + WEAK, []),
        ("linger", "", ["read: Connection reset by peer at 0 s", "connect: ok at 0 s"]),
    ],
)
def test_peer_sees_the_end_of_a_connection_as_on_linux(tmp_path, mode, scenario, expected):
    assert DescribedRun(tmp_path, f"{mode} $index", scenario).logs[1][:2] == expected


def test_second_bind_to_a_listening_port_fails(tmp_path):
    assert DescribedRun(tmp_path, "linger $index").logs[0][0] == "bind: Address in use at 0 s"
