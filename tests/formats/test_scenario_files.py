from pathlib import Path
from random import Random

import pytest
from msgspec import structs

from forkhunt.files.loading import load_scenario
from forkhunt.files.plugins import load_protocol
from forkhunt.model.errors import InputError
from forkhunt.model.scenario import Scenario
from forkhunt.model.scenario_codec import decode_scenario, encode_scenario, format_scenario

SCENARIO = """\
version = 1
protocol = "nerova"
clients = ["go", "rust", "c", "go"]
stakes = [10, 10, 10, 9]
byzantine = [3]
twins = [3]
genesis = { block_reward = 5 }

[[rules]]
action = "drop"
at = { height = 1, type = "prevote", senders = [4] }
receivers = [0, 4]

[[rules]]
action = "crash"
at = { type = "finalize" }
nodes = [1]
disk = "tear"
client = "c"

[[rules]]
action = "submit"
transaction = { steps = [{ kind = "bond", amount = 3 }] }
"""


@pytest.fixture
def scenario_path(tmp_path: Path) -> Path:
    path = tmp_path / "scenario.toml"
    path.write_text(SCENARIO)
    return path


def generate_scenario(base: Scenario, seed: int) -> Scenario:
    protocol, random = load_protocol("nerova"), Random(seed)
    scenario = structs.replace(base, seed=seed, genesis=protocol.generate_genesis(random, base))
    scenario = protocol.generate_transactions(random, scenario)
    return protocol.generate_schedule(random, protocol.generate_forgery(random, scenario))


def test_formatting_reproduces_a_canonical_file(scenario_path):
    assert format_scenario(load_scenario(scenario_path)) == SCENARIO


def test_explicit_defaults_do_not_change_the_encoding(scenario_path):
    expected = encode_scenario(load_scenario(scenario_path))
    text = SCENARIO.replace("twins", "network = { latency_ms = 10 }\ntwins")
    scenario_path.write_text(text.replace('"drop"', '"drop"\nduration_ms = 3000') + "at = {}\n")
    assert encode_scenario(load_scenario(scenario_path)) == expected


def test_payloads_have_the_plugin_types(scenario_path):
    scenario = load_scenario(scenario_path)
    assert scenario.genesis.block_reward == 5
    assert scenario.rules[2].transaction.steps[0].kind == "bond"


def test_generated_scenarios_round_trip_in_every_encoding(scenario_path):
    base = load_scenario(scenario_path)
    for seed in range(200):
        scenario = generate_scenario(base, seed)
        data = encode_scenario(scenario)
        assert decode_scenario(data, load_protocol("nerova")) == scenario
        for content in (data, format_scenario(scenario).encode()):
            scenario_path.write_bytes(content)
            assert encode_scenario(load_scenario(scenario_path)) == data


@pytest.mark.parametrize(
    "text",
    [SCENARIO.replace("\n", "\r\n"), "\ufeff" + SCENARIO, SCENARIO.replace("\n", "\n\n"), SCENARIO.upper()],
    ids=["crlf", "bom", "blank-lines", "upper-case"],
)
def test_equivalent_spellings_give_an_equal_scenario(scenario_path, text):
    expected = load_scenario(scenario_path)
    scenario_path.write_bytes(text.encode())
    assert load_scenario(scenario_path) == expected


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("version = 1", "version = 2\nfuture = 1", ":1: version: version 2 is not supported"),
        ('protocol = "nerova"', "", "protocol: expected the name of a protocol"),
        ('"rust"', '" rust"', r":3: clients\[1\]: a client name has .* got ' rust'"),
        ("10, 9]", "9]", ":4: stakes: expected 4 stakes"),
        ("10, 10, 10, 9", "0, 0, 0, 0", "stakes: the sum must be"),
        ("10, 10, 10, 9", f"{1 << 63}, {1 << 63}, 0, 0", "stakes: the sum must be"),
        ("byzantine = [3]", "byzantine = [3, 4]", ":5: byzantine: node index 4 is outside"),
        ("twins = [3]", "twins = [2]", ":6: twins: node 2 is not in byzantine"),
        ("[0, 4]", "[0, 5]", r":12: rules\[0\].receivers: node index 5 is outside the range from 0 to 4"),
        ("[0, 4]", "[0, 0]", "node index 0 occurs twice"),
        ("senders = [4]", "senders = [-1]", r":11: rules\[0\].at.senders: node index -1"),
        ('"prevote"', '"finalize"', r":11: rules\[0\].at.type: a drop rule cannot match 'finalize'"),
        ('"finalize"', '"vote"', r":16: rules\[1\].at.type: a crash rule cannot match 'vote'"),
        ('"crash"', '"explode"', r":15: rules\[1\].action: .*'explode'"),
        ("nodes = [1]\n", "", r":14: rules\[1\]: missing key `nodes`"),
        ('client = "c"', 'client = "zig"', r":19: rules\[1\].client: client 'zig' has no build"),
        ('"submit"', '"submit"\nnode = 5', r":23: rules\[2\].node: node index 5"),
        ("amount", "amuont", r":23: rules\[2\].transaction.steps\[0\].amuont: unknown key"),
        ("amount = 3", 'amount = "balance/0"', r":21: rules\[2\]: invalid quantity 'balance/0'"),
        ("amount = 3", 'amount = "nothing"', r":21: rules\[2\]: .*cannot be relative to 'nothing'"),
        (
            "[[rules]]",
            '[[rules]]\naction = "submit"\ntransaction.sender = "node:9"\n[[rules]]',
            r":9: rules\[0\]: invalid address 'node:9'",
        ),
        ("block_reward", 'node_balance = "max+1", block_reward', ":7: genesis: invalid node_balance"),
        ("block_reward", "reward", ":7: genesis.reward: unknown key"),
    ],
)
def test_error_names_the_line_and_the_key(scenario_path, old, new, message):
    scenario_path.write_text(SCENARIO.replace(old, new))
    with pytest.raises(InputError, match=message):
        load_scenario(scenario_path, ["go", "rust", "c"])


@pytest.mark.parametrize(
    ("text", "message"),
    [('{\n"seed": 1,\n}', "invalid JSON.*line [23]"), ('{"seed": 1, "seed": 2}', "twice")],
)
def test_invalid_json_is_rejected(scenario_path, text, message):
    scenario_path.write_text(text)
    with pytest.raises(InputError, match=message):
        load_scenario(scenario_path)


@pytest.mark.parametrize(
    "data", [b"", b"[]", b'{"protocol": "\xff"}', b'{"genesis":' + b"[" * 100_000], ids=len
)
def test_corrupt_encoding_raises_input_error(data):
    with pytest.raises(InputError):
        decode_scenario(data, load_protocol("nerova"))
