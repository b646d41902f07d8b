"""No change to a plug-in alters a finding that has recorded inputs."""

import dataclasses
import json
import shutil
import zipfile
import zlib
from pathlib import Path
from random import Random

import msgspec
import pytest
from msgspec import structs

from forkhunt.cli.main import run_command
from forkhunt.cluster.tasks import MAX_SUBMISSION_SIZE, Analyzed
from forkhunt.engine.local import LocalEngine, create_engine
from forkhunt.files import recordings
from forkhunt.files.bundle import read_bundle, write_bundle
from forkhunt.fuzzer.generator import Generator
from forkhunt.model import abi
from forkhunt.model.errors import InputError
from forkhunt.model.fixes import RecordedRun
from forkhunt.model.protocol import HeaderLayout
from forkhunt.model.scenario import Corrupt, Forge, Inject, Match, Record, Scenario
from forkhunt.model.scenario_codec import decode_scenario, encode_scenario
from forkhunt.model.work import Analysis, SearchOptions
from forkhunt.observers.deviations import run_with_shadows
from forkhunt.protocols.bft.forgery import ForgedVotes
from forkhunt.protocols.nerova.plugin import Nerova
from forkhunt.simulator.simulator import SIMULATOR_VERSION
from forkhunt.triage.replay.inputs import encoding as input_format
from forkhunt.triage.replay.inputs.encoding import decode_inputs, encode_inputs
from forkhunt.triage.replay.inputs.recording import create_observation, record_inputs
from forkhunt.triage.replay.inputs.replay import apply_recorded_inputs

pytestmark = pytest.mark.slow


DIRECTORY = Path(__file__).parent / "bundles" / "simulator-1"
EXECUTION_BUNDLE, FORK_BUNDLE = (DIRECTORY / f"{name}-format-2.bundle" for name in ("execution", "fork"))
ENCODE_GENESIS, ENCODE_TRANSACTIONS = Nerova.encode_genesis, Nerova.encode_transactions
HEADER = Scenario(
    version=1, protocol="nerova", heights=3, clients=("c", "rust", "go", "c"), stakes=(1,) * 4, byzantine=(3,)
)


class OtherPayload(Record):
    required_field: int


def encode_truncated_transactions(self, scenario):
    return [data[:-1] for data in ENCODE_TRANSACTIONS(self, scenario)]


def create_silent_adversary(self, scenario, history):
    return lambda forgery, trigger: []


# By attribute of the plug-in: a bundle that depends on it, and a new value.
PLUGIN_CHANGES = {
    "version": (FORK_BUNDLE, 2),
    "encode_genesis": (FORK_BUNDLE, lambda self, scenario: ENCODE_GENESIS(self, scenario)[:-1]),
    "encode_transactions": (EXECUTION_BUNDLE, encode_truncated_transactions),
    "create_adversary": (FORK_BUNDLE, create_silent_adversary),
    "get_fault_limit": (FORK_BUNDLE, lambda self, total_weight: 0),
    "get_initial_weights": (
        FORK_BUNDLE,
        lambda self, scenario: [int(node in scenario.byzantine) for node in range(len(scenario.stakes))],
    ),
    "header_layout": (FORK_BUNDLE, HeaderLayout(0, 5, 1)),
    "message_types": (FORK_BUNDLE, {name: code + 100 for name, code in Nerova.message_types.items()}),
    "forgery_type": (FORK_BUNDLE, OtherPayload),
    "transaction_type": (EXECUTION_BUNDLE, OtherPayload),
}


@pytest.fixture
def run_json(capsys):
    def run_command_line(*arguments, exit_codes=(0,)):
        exit_code = run_command([*map(str, arguments), "--json"])
        captured = capsys.readouterr()
        assert exit_code in exit_codes, captured.out + captured.err
        return json.loads(captured.out)

    return run_command_line


@pytest.mark.parametrize("attribute", PLUGIN_CHANGES)
def test_replay_and_explain_are_independent_of_the_plugin(run_json, monkeypatch, tmp_path, attribute):
    path, value = PLUGIN_CHANGES[attribute]
    commands = [("replay", path), ("replay", path, "--minimized"), ("explain", path)]
    keys = ("divergences", "trace_digest", "deviation")
    expected = [[*map(run_json(*command).get, keys)] for command in commands]
    monkeypatch.setattr(Nerova, attribute, value)
    assert [[*map(run_json(*command).get, keys)] for command in commands] == expected

    # The control: without its inputs, the same bundle is refused or does not reproduce.
    bundle = read_bundle(path)
    minimized = structs.replace(bundle.minimized, inputs=b"")
    write_bundle(tmp_path / "a.bundle", dataclasses.replace(bundle, minimized=minimized))
    run_json("replay", tmp_path / "a.bundle", "--minimized", exit_codes=(2, 3))


@pytest.mark.parametrize("attribute", ["version", "encode_transactions", "create_adversary"])
def test_minimize_uses_the_recorded_inputs(run_json, monkeypatch, tmp_path, attribute):
    path, value = PLUGIN_CHANGES[attribute]
    monkeypatch.setattr(Nerova, attribute, value)
    result = run_json("minimize", path, "--output", tmp_path / "a.bundle")
    assert result["minimized_atom_count"] < result["atom_count"]
    assert run_json("replay", tmp_path / "a.bundle", "--minimized")["reproduced_count"] == 1
    monkeypatch.undo()
    assert run_json("replay", tmp_path / "a.bundle", "--minimized")["reproduced_count"] == 1


def test_minimize_refuses_payloads_that_the_plugin_no_longer_accepts(run_json, monkeypatch, tmp_path):
    monkeypatch.setattr(Nerova, "forgery_type", OtherPayload)
    result = run_json("minimize", FORK_BUNDLE, "--output", tmp_path / "a.bundle", exit_codes=(2,))
    assert "forgery" in result["error"]


@pytest.mark.parametrize("version", [0, 2])
def test_version_1_bundle_needs_its_plugin_version_until_it_is_minimized(
    run_json, monkeypatch, tmp_path, version
):
    run_json("minimize", DIRECTORY / "execution.bundle", "--output", tmp_path / "a.bundle")
    monkeypatch.setattr(Nerova, "version", version)
    monkeypatch.setattr(Nerova, "encode_transactions", encode_truncated_transactions)
    for command in (["replay"], ["explain"], ["minimize", "--output", tmp_path / "b.bundle"]):
        result = run_json(*command, DIRECTORY / "execution.bundle", exit_codes=(2,))
        assert f"needs version 1 of the nerova plug-in; version {version} is installed" in result["error"]
    for options in ([], ["--minimized"]):
        assert run_json("replay", tmp_path / "a.bundle", *options)["reproduced_count"] == 1


def test_confirmation_uses_the_recorded_inputs(monkeypatch):
    bundle = read_bundle(FORK_BUNDLE)
    simulator = create_engine("nerova", bundle.builds).simulator
    monkeypatch.setattr(Nerova, "create_adversary", create_silent_adversary)
    assert LocalEngine(simulator).confirm(bundle.minimized, 3).reproduced_count == 3
    without_inputs = structs.replace(bundle.minimized, inputs=b"")
    assert LocalEngine(simulator).confirm(without_inputs, 3).reproduced_count == 0


def test_other_builds_get_the_recorded_transactions(run_json, monkeypatch, tmp_path, clean_builds):
    monkeypatch.setattr(Nerova, "encode_transactions", encode_truncated_transactions)
    options = ["--minimized", "--builds", clean_builds / "campaign.toml", "--trace", tmp_path / "trace"]
    # The release that wrote the bundle named the correct one of its two builds.
    result = run_json("replay", EXECUTION_BUNDLE, *options, "--culprit", "rust")
    assert not result["diverged"]
    assert "the old builds differ" in result["evidence"]
    steps = map(json.loads, (tmp_path / "trace").read_text().splitlines())
    actual = {record["payload"] for step in steps for record in step["inputs"] if record["kind"] == "submit"}
    expected = decode_inputs(read_bundle(EXECUTION_BUNDLE).minimized.inputs).transactions
    assert actual == {data.hex() for data in expected}


def test_unchanged_plugin_gives_equal_runs_after_the_run_leaves_the_recording(clean_simulator):
    """A recorded message that is sent on another history could hold a signature that no honest node made."""
    simulator = clean_simulator
    generator = Generator(Random(1), simulator.protocol, simulator.client_names, SearchOptions(heights=4))
    scenarios = [
        decode_scenario(read_bundle(path).original.scenario, simulator.protocol)
        for path in (EXECUTION_BUNDLE, FORK_BUNDLE)
    ]
    scenarios += [generator.generate_scenario(7) for _ in range(40)]
    call_count = 0
    for scenario in scenarios:
        inputs = record_inputs(simulator, scenario)
        call_count += len(decode_inputs(inputs).forgery_calls)
        variants = [scenario, structs.replace(scenario, seed=scenario.seed ^ 1)]
        for index in generator.random.sample(range(len(scenario.rules)), min(4, len(scenario.rules))):
            rules = scenario.rules[:index] + scenario.rules[index + 1 :]
            variants.append(structs.replace(scenario, rules=rules))
        expected = [simulator.run(variant).trace_digest for variant in variants]
        replayer, _ = apply_recorded_inputs(
            simulator, RecordedRun(encode_scenario(scenario), inputs, SIMULATOR_VERSION)
        )
        assert [replayer.run(variant).trace_digest for variant in variants] == expected
    assert call_count > 100


def test_live_adversary_continues_with_the_state_of_the_replayed_calls(clean_simulator, monkeypatch):
    def create_counting_adversary(self, scenario, history):
        message_counts = []

        def forge_messages(forgery, trigger):
            message_counts.append(len(history.find_messages(self.message_types["prevote"], 1)))
            return [(3, bytes([0xFF, *message_counts]))]

        return forge_messages

    def list_forged_messages(simulator, scenario):
        steps = []
        simulator.run(scenario, on_step=steps.append)
        inputs = (record for step in steps for record in step.inputs)
        return {payload for kind, _, payload in inputs if kind == abi.MESSAGE and payload[0] == 0xFF}

    monkeypatch.setattr(Nerova, "create_adversary", create_counting_adversary)
    rules = tuple(Forge(at=Match(height, 0, "proposal"), forgery=ForgedVotes()) for height in (1, 2))
    recorded = structs.replace(HEADER, rules=rules[:1])
    inputs = record_inputs(clean_simulator, recorded)
    expected = list_forged_messages(clean_simulator, structs.replace(HEADER, rules=rules))
    replayer, _ = apply_recorded_inputs(
        clean_simulator, RecordedRun(encode_scenario(recorded), inputs, SIMULATOR_VERSION)
    )
    assert list_forged_messages(replayer, structs.replace(HEADER, rules=rules)) == expected
    assert len(expected) == 2
    assert len(set(max(expected, key=len)[1:])) == 2


@pytest.mark.parametrize("is_forged", [False, True])
def test_decision_on_a_corrupt_message_is_recorded(clean_simulator, monkeypatch, is_forged):
    scenario = structs.replace(HEADER, rules=(Corrupt(at=Match(1, 0, "prevote"), offset=20, insert="ff"),))
    monkeypatch.setattr(Nerova, "has_forged_signature", lambda *_: is_forged)
    inputs, expected = record_inputs(clean_simulator, scenario), clean_simulator.run(scenario).trace_digest
    monkeypatch.setattr(Nerova, "has_forged_signature", lambda *_: not is_forged)
    assert clean_simulator.run(scenario).trace_digest != expected
    replayer, _ = apply_recorded_inputs(
        clean_simulator, RecordedRun(encode_scenario(scenario), inputs, SIMULATOR_VERSION)
    )
    assert replayer.run(scenario).trace_digest == expected


def test_descriptions_of_deviations_are_recorded(monkeypatch):
    bundle = read_bundle(FORK_BUNDLE)
    simulator = create_engine("nerova", bundle.builds).simulator
    scenario = decode_scenario(bundle.minimized.scenario, simulator.protocol)
    inputs = record_inputs(simulator, scenario, has_shadows=True)
    expected = run_with_shadows(simulator, scenario).deviations
    monkeypatch.setattr(Nerova, "describe_message", lambda *_: "another description")
    assert run_with_shadows(simulator, scenario).deviations != expected
    replayer, _ = apply_recorded_inputs(
        simulator, RecordedRun(bundle.minimized.scenario, inputs, SIMULATOR_VERSION)
    )
    assert run_with_shadows(replayer, scenario).deviations == expected


def replace_fields(**changes):
    return lambda data: encode_inputs(structs.replace(decode_inputs(data), **changes))


def replace_first_call(**changes):
    def edit_inputs(data):
        calls = [structs.replace(decode_inputs(data).forgery_calls[0], **changes)]
        return replace_fields(forgery_calls=calls)(data)

    return edit_inputs


@pytest.mark.parametrize(
    ("edit_inputs", "message"),
    [
        (lambda data: b"\3" + data[1:], "version 3; expected 1 or 2"),
        (lambda data: b"\2" + data[1:], "reference to the parts"),
        (lambda data: data[:-5], "truncated"),
        (lambda data: data[:1] + b"text", "corrupt"),
        (lambda data: data[:1] + zlib.compress(msgspec.msgpack.encode([])), "corrupt"),
        (replace_fields(header_layout=(0, -8, 9, 14, ())), "header_layout"),
        (replace_fields(message_types={"prevote": 256}), "message_types"),
        (replace_fields(round_steps=("unknown",)), "do not match"),
        (replace_fields(transactions=(b"",) * 9), "do not match"),
        (replace_fields(initial_weights=()), "do not match"),
        (replace_first_call(rule_index=99), "do not match"),
        (replace_first_call(messages=((99, b""),)), "do not match"),
    ],
)
def test_invalid_inputs_are_refused(run_json, tmp_path, edit_inputs, message):
    bundle = read_bundle(FORK_BUNDLE)
    minimized = structs.replace(bundle.minimized, inputs=edit_inputs(bundle.minimized.inputs))
    write_bundle(tmp_path / "a.bundle", dataclasses.replace(bundle, minimized=minimized))
    assert message in run_json("replay", tmp_path / "a.bundle", "--minimized", exit_codes=(2,))["error"]


def test_inputs_beyond_a_size_limit_are_written_in_parts_and_never_inflated(monkeypatch):
    encoded = read_bundle(FORK_BUNDLE).original.inputs
    inputs = decode_inputs(encoded)
    for name in ("MAX_ENCODED_SIZE", "MAX_DECODED_SIZE"):
        monkeypatch.undo()
        monkeypatch.setattr(input_format, name, 100)
        reference = encode_inputs(inputs)
        assert (len(recordings.find_part_digests(reference)), decode_inputs(reference)) == (1, inputs)
    with pytest.raises(InputError, match="exceed 100 bytes"):
        decode_inputs(encoded)


def create_large_inputs(size):
    inputs = decode_inputs(read_bundle(FORK_BUNDLE).original.inputs)
    return structs.replace(inputs, descriptions={b"unused": Random(0).randbytes(size).hex()})


def test_large_inputs_are_recorded_for_later_plugin_versions(run_json, monkeypatch, tmp_path):
    # Both forms have inputs near the limit.
    bundle, inputs = read_bundle(FORK_BUNDLE), encode_inputs(create_large_inputs(27 << 20))
    assert len(inputs) > 30 << 20
    original = structs.replace(bundle.original, inputs=inputs)
    write_bundle(tmp_path / "a.bundle", dataclasses.replace(bundle, original=original, minimized=original))
    monkeypatch.setattr(Nerova, "version", 2)
    monkeypatch.setattr(Nerova, "create_adversary", create_silent_adversary)
    assert run_json("replay", tmp_path / "a.bundle")["reproduced_count"] == 1


def test_two_forms_at_the_size_limit_fit_a_work_result():
    original = structs.replace(read_bundle(FORK_BUNDLE).original, inputs=bytes(input_format.MAX_ENCODED_SIZE))
    analysis = Analysis(minimized=original, original=original)
    assert len(msgspec.json.encode(Analyzed(analysis))) < MAX_SUBMISSION_SIZE


@pytest.fixture
def oversized_bundle(tmp_path, monkeypatch):
    """Return a bundle whose recording has three parts, none of which the cache still has."""
    monkeypatch.setattr(recordings, "PART_SIZE", 16 << 20)
    monkeypatch.setattr(recordings, "get_part_path", lambda digest: tmp_path / "parts" / digest)
    inputs = structs.replace(create_large_inputs(0), signature_checks={Random(0).randbytes(33 << 20): []})
    bundle, encoded = read_bundle(FORK_BUNDLE), encode_inputs(inputs)
    assert (len(encoded) < 1000, decode_inputs(encoded) == inputs) == (True, True)
    original = structs.replace(bundle.original, inputs=encoded)
    write_bundle(tmp_path / "a.bundle", dataclasses.replace(bundle, original=original, minimized=original))
    shutil.rmtree(tmp_path / "parts")
    with pytest.raises(InputError, match="is missing or damaged"):
        decode_inputs(encoded)
    return tmp_path / "a.bundle"


def test_inputs_beyond_32_mib_are_recorded(run_json, monkeypatch, oversized_bundle):
    monkeypatch.setattr(Nerova, "version", 2)
    monkeypatch.setattr(Nerova, "create_adversary", create_silent_adversary)
    assert run_json("replay", oversized_bundle)["reproduced_count"] == 1


@pytest.mark.parametrize(("content", "message"), [(None, "is missing"), (b"other", "does not match")])
def test_bundle_with_a_bad_part_is_refused(tmp_path, oversized_bundle, content, message):
    with zipfile.ZipFile(oversized_bundle) as source, zipfile.ZipFile(tmp_path / "b.bundle", "w") as target:
        for name in source.namelist():
            if not name.startswith("recordings/"):
                target.writestr(name, source.read(name))
            elif content is not None:
                target.writestr(name, content)
    with pytest.raises(InputError, match=message):
        read_bundle(tmp_path / "b.bundle")


def test_fault_limit_beyond_64_bits_is_recorded(monkeypatch):
    # A faulty build can report validator weights whose sum is far above 2^64.
    monkeypatch.setattr(Nerova, "get_fault_limit", lambda self, total_weight: 1 << 66)
    simulator = create_engine("nerova", read_bundle(FORK_BUNDLE).builds).simulator
    scenario = structs.replace(HEADER, clients=simulator.client_names[:1] * 4)
    inputs = record_inputs(simulator, scenario)
    monkeypatch.undo()
    replayer, _ = apply_recorded_inputs(
        simulator, RecordedRun(encode_scenario(scenario), inputs, SIMULATOR_VERSION)
    )
    assert replayer.protocol.get_fault_limit(sum(scenario.stakes)) == 1 << 66


def test_variant_does_not_hash_its_history_for_each_injection(monkeypatch):
    simulator = create_engine("nerova", read_bundle(FORK_BUNDLE).builds).simulator
    scenario, steps = structs.replace(HEADER, clients=simulator.client_names[:1] * 4), []
    simulator.run(scenario, on_step=steps.append)
    sent = [data for step in steps if step.node == 0 for kind, _, data in step.outputs if kind == abi.SEND]
    vote = next(data for data in sent if data[0] == Nerova.message_types["prevote"])
    rule = Inject(at=Match(height=3, type="proposal"), data=vote.hex(), sender=0)
    scenario = structs.replace(scenario, rules=(rule,) * 50)
    inputs, queries = record_inputs(simulator, scenario), []
    assert [len(checks) for checks in decode_inputs(inputs).signature_checks.values()] == [50]

    def count_observation(*query):
        queries.append(query)
        return create_observation(*query)

    monkeypatch.setattr("forkhunt.triage.replay.inputs.replay.create_observation", count_observation)
    replayer, _ = apply_recorded_inputs(
        simulator, RecordedRun(encode_scenario(scenario), inputs, SIMULATOR_VERSION)
    )
    variant = structs.replace(scenario, rules=scenario.rules[1:])
    assert replayer.run(variant).trace_digest == simulator.run(variant).trace_digest
    assert queries == []
    replayer.run(scenario)
    assert queries
