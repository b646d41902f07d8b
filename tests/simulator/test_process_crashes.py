"""A process crash keeps unsynced writes readable, and a later power loss can still lose them."""

from pathlib import Path
from random import Random

import pytest
from msgspec import structs
from scripted_runtime import encode_write, run_script

from forkhunt.files.loading import load_scenario
from forkhunt.files.plugins import load_protocol
from forkhunt.fuzzer.generator import Generator
from forkhunt.fuzzer.mutators import Mutator
from forkhunt.model import abi
from forkhunt.model.errors import InputError
from forkhunt.model.scenario import Crash, Match, Scenario, TornWrite
from forkhunt.model.scenario_codec import decode_scenario, encode_scenario, format_scenario
from forkhunt.model.work import SearchOptions
from forkhunt.triage.minimize.simplification import simplify_rules

INPUTS = Path(__file__).parent / "inputs"
PROTOCOL = load_protocol("nerova")
SYNC = abi.encode_record(abi.SYNC, 0)
FIRST_OUTPUTS = [encode_write(0, 0, b"one"), SYNC, encode_write(0, 3, b"two"), encode_write(1, 0, b"other")]


def list_restart_files(crashes, second_outputs=()):
    """Crash one node every 10 ms with the fields in `crashes`. Return the files of each restart."""
    rules = [
        Crash(at=Match(time_ms=10 * index), nodes=(0,), down_ms=1, **fields)
        for index, fields in enumerate(crashes, 1)
    ]
    outputs = {0: FIRST_OUTPUTS, 11: list(second_outputs)}
    _, inputs = run_script(
        lambda item: outputs.get(item.time_ms) if item.kind == abi.START else [], *rules, node_count=1
    )
    return [
        [item.payload for item in inputs if (item.kind, item.time_ms) == (abi.FILE, rule.at.time_ms + 1)]
        for rule in rules
    ]


@pytest.mark.parametrize(
    ("disks", "second_outputs", "expected"),
    [
        (["cache", "lose"], [], [b"one"]),
        (["cache", "cache", "lose"], [], [b"one"]),
        (["cache", "lose"], [SYNC], [b"onetwo"]),
        (["cache", "keep", "lose"], [encode_write(0, 6, b"!")], [b"onetwo!", b"other"]),
        (["keep", "lose"], [], [b"onetwo", b"other"]),
        (["cache", "wipe"], [], []),
    ],
)
def test_only_a_sync_or_a_power_loss_makes_cached_writes_durable(disks, second_outputs, expected):
    files = list_restart_files([{"disk": disk} for disk in disks], second_outputs)
    assert (files[0], files[-1]) == ([b"onetwo", b"other"], expected)


@pytest.mark.parametrize(
    ("length", "content"), [(0, b"one"), (2, b"onetw"), (4, b"onetwoa"), (99, b"onetwoab")]
)
@pytest.mark.parametrize(("disk", "other_files"), [("lose", []), ("keep", [b"other"])])
def test_torn_write_keeps_the_stated_length_of_its_file(disk, other_files, length, content):
    crashes = [{"disk": "cache"}, {"disk": disk, "torn_writes": (TornWrite(0, length),)}]
    assert list_restart_files(crashes, [encode_write(0, 6, b"ab")])[1] == [content, *other_files]


def create_scenario(*rules):
    return Scenario(version=1, protocol="nerova", clients=("c",), stakes=(1,), rules=rules)


def test_torn_writes_round_trip_through_a_file(tmp_path):
    scenario = create_scenario(Crash(nodes=(0,), torn_writes=(TornWrite(0, 5), TornWrite(2, 0))))
    (tmp_path / "torn.toml").write_text(format_scenario(scenario))
    assert load_scenario(tmp_path / "torn.toml", {"c": None}) == scenario


@pytest.mark.parametrize(
    ("disk", "files", "message"),
    [
        ("cache", [0], "only a power loss"),
        ("wipe", [0], "only a power loss"),
        ("lose", [1, 1], "file 1 occurs"),
    ],
)
def test_ambiguous_torn_writes_are_refused(disk, files, message):
    crash = Crash(nodes=(0,), disk=disk, torn_writes=tuple(TornWrite(file, 1) for file in files))
    with pytest.raises(InputError, match=message):
        decode_scenario(encode_scenario(create_scenario(crash)), PROTOCOL)


def test_skipped_startup_sync_forks_only_with_a_process_crash(build_clients, load_engine, clean_simulator):
    simulator = load_engine(build_clients(patches=[INPUTS / "startup-sync-skipped.patch"])).simulator
    witness = load_scenario(INPUTS / "startup-sync-skipped.toml", simulator.runtimes)
    (divergence,) = simulator.run(witness).divergences
    assert sorted(side.clients for side in divergence.sides) == [("c",), ("go",)]
    correct_result = clean_simulator.run(witness)
    assert (correct_result.ending, correct_result.divergences) == ("finished", ())
    for disk in ("keep", "lose", "tear"):
        rules = (structs.replace(witness.rules[0], disk=disk), *witness.rules[1:])
        assert not simulator.run(structs.replace(witness, rules=rules)).divergences


def has_crash_sequence(scenario):
    crashes = [rule for rule in scenario.rules if isinstance(rule, Crash)]
    positions = {(rule.nodes, rule.at.height) for rule in crashes if rule.disk == "cache"}
    return any(rule.disk == "lose" and (rule.nodes, rule.at.height) in positions for rule in crashes)


def test_search_draws_process_crashes_before_power_losses():
    generator = Generator(Random(0), PROTOCOL, ["c"], SearchOptions())
    assert sum(has_crash_sequence(generator.generate_scenario(7)) for _ in range(200)) >= 20
    parent = structs.replace(
        create_scenario(Crash(at=Match(2), nodes=(0,))), clients=("c",) * 4, stakes=(1,) * 4
    )
    assert sum(has_crash_sequence(Mutator(generator).mutate(parent)) for _ in range(200)) >= 5


def test_minimizer_tries_plainer_crashes():
    def list_variants(rule):
        return [variant.rules[0] for variant in simplify_rules(create_scenario(rule))]

    assert Crash(nodes=(0,), disk="keep") in list_variants(Crash(nodes=(0,), disk="cache"))
    assert Crash(nodes=(0,)) in list_variants(Crash(nodes=(0,), torn_writes=(TornWrite(0, 1),)))
