"""Rules edit the messages of unmodified C, Rust and Go programs, and the search sweeps their fields."""

import json
import re
from collections import Counter

import pytest
from hooked_programs import HookedCluster
from msgspec import structs

from forkhunt.cli.main import run_command
from forkhunt.cluster.admin.campaigns import load_spec
from forkhunt.files.bundle import read_bundle
from forkhunt.files.loading import load_scenario
from forkhunt.fuzzer.message_stage import MessageStage
from forkhunt.fuzzer.mutators import Mutator
from forkhunt.model.errors import InputError
from forkhunt.model.scenario import Edit, Match, Observe, Pause
from forkhunt.model.scenario_codec import decode_scenario, encode_scenario, format_scenario

SCHEMA = (
    'schema = "message Note { int32 height = 1; int32 index = 2; string text = 3; }"\nencoding = "protobuf"\n'
)
HOOKS = {
    "c": """\
functions = ["send_message"]
abi = "system_v"
parameters = ["socket", "channel_u8", "data", "length"]
receiver_offsets = [[8]]
results = ["length"]
channels.note = { id = 1, type = "Note" }
""",
    "rust": """\
functions = ["network::send_message"]
abi = "system_v"
parameters = ["_", "node", "data", "length"]
results = [1]
channels.note = { type = "Note" }
""",
    "go": """\
functions = ["main.(*link).publish"]
abi = "go"
parameters = ["node", "topic", "topic_length", "data", "length", "capacity"]
receiver_offsets = [[0]]
results = [0, 0]
channels.note = { topic = "/note$", type = "Note" }
""",
}
TRUSTS_INDEX = 'environment.TRUSTS_INDEX = "1"\n'


def create_cluster(directory, language="c", settings="", replace=("", "")):
    hook = (SCHEMA + HOOKS[language]).replace(*replace)
    return HookedCluster(directory, "sender", language, f"{settings}[daemon.messages]\n{hook}")


@pytest.fixture(scope="module", params=HOOKS)
def cluster(request, tmp_path_factory):
    return create_cluster(tmp_path_factory.mktemp(request.param), request.param)


def create_edit(path="", operation="keep", value=0, **fields):
    # The first messages can precede the rule, so it is checked on those of height 2.
    return Edit(**{"nodes": (3,), "channel": "note"} | fields, path=path, operation=operation, value=value)


def list_received(cluster, receiver, sender=3, height=2):
    """Return the hexadecimal notes after their height."""
    prefix = f"from {sender}: 08{height:02x}"
    return sorted(line.removeprefix(prefix) for line in cluster.logs[receiver] if line.startswith(prefix))


UNCHANGED = "10041a026869"


def test_field_is_edited_only_for_the_receivers(cluster):
    result = cluster.run(create_edit("index", "add", 296, receivers=(1,)))
    assert [list_received(cluster, node) for node in range(3)] == [
        [UNCHANGED],
        ["10ac021a026869"],
        [UNCHANGED],
    ]
    assert "forkhunt: message.edit: note index: 4 -> 300 for node 1" in cluster.logs[3]
    assert result.ending == "finished"


def test_dropped_message_returns_the_results_of_a_success(cluster):
    cluster.run(create_edit(operation="drop", receivers=(0, 2)))
    assert [list_received(cluster, node) for node in range(3)] == [[], [UNCHANGED], []]
    assert "height=2 value=v" in cluster.logs[3]


def test_edited_copies_follow_the_message(cluster):
    cluster.run(create_edit("text", "clear", copy_count=3), create_edit("index", "set", 9, receivers=(2,)))
    assert list_received(cluster, 0) == [*["1004"] * 3, UNCHANGED]
    assert list_received(cluster, 2) == [UNCHANGED, *["1009"] * 3]
    assert "height=2 value=v" in cluster.logs[3]


def test_edit_starts_at_its_trigger_and_ends_after_its_duration(cluster):
    cluster.run(create_edit("text", "clear", at=Match(time_ms=50), duration_ms=100), heights=4)
    assert [list_received(cluster, 0, height=height) for height in (1, 2, 3)] == [
        [UNCHANGED],
        ["1004"],
        [UNCHANGED],
    ]


def test_observation_lists_each_field_and_receiver(cluster):
    result = cluster.run(Observe(nodes=(3,), subject="messages"))
    fields = "height integer", "index integer", "text bytes"
    observed = sorted(event.detail for event in result.events if event.name == "observed.field")
    assert observed == [f"note {field} {node}" for field in fields for node in range(3)]


def test_run_without_edits_has_the_digest_of_a_description_without_the_hook(tmp_path):
    plain = HookedCluster(tmp_path / "plain", "sender", "c")
    assert create_cluster(tmp_path / "hooked").run().trace_digest == plain.run().trace_digest


def test_node_that_is_not_byzantine_sends_what_its_build_sends(tmp_path):
    cluster = create_cluster(tmp_path)
    result = cluster.run(create_edit("index", "set", 9), byzantine=())
    assert (result.fired_rules, result.trace_digest) == (set(), cluster.run(byzantine=()).trace_digest)


def test_borrow_takes_an_earlier_value(tmp_path):
    cluster = create_cluster(tmp_path)
    cluster.run(create_edit("height", "borrow", receivers=(0,)), heights=4)
    # The rule starts after the first note, and has no earlier value for the second.
    heights = [line[10:12] for line in cluster.logs[0] if line.startswith("from 3")]
    assert heights[:4] == ["01", "02", "02", "03"]


def test_failure_of_the_editing_node_is_not_reported(tmp_path):
    cluster = create_cluster(tmp_path, replace=('["length"]', "[0]"))
    result = cluster.run(create_edit(operation="drop"))
    assert "height=2 value=v" not in cluster.logs[3]
    assert (result.ending, result.failures) == ("finished", ())


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("send_message", "send_mesage", "no function 'send_mesage'; similar are 'send_message'"),
        ("send_message", "send_unused", "functions: on build a, they sent no message"),
        ('"protobuf"', '"ssz"', "encoding: unknown encoding 'ssz'; expected protobuf"),
        ("string text", "Text text", "schema: the type Text of Note.text is not defined"),
        ('type = "Note"', 'type = "Vote"', "channels.note.type: unknown message 'Vote'; the schema has Note"),
        ("id = 1", "id = 2", "channels.note: on build a, a message is no protobuf Note"),
        ("id = 1", "id = 3", "channels: on build a, no channel has the id 0x2"),
        ("id = 1, ", "", "channels.note.id: missing"),
        ('"data", "length"', '"length", "data"', "are not a readable message"),
        ('"data", "length"', '"data"', "parameters: 'length' is missing"),
        ("[[8]]", "[[4000]]", "receiver_offsets: on build a, no call gave"),
        ("results", 'signing.key = "$index"\nresults', "signing: expected the keys of protocol"),
    ],
)  # fmt: skip
def test_wrong_description_is_an_error_before_the_campaign(tmp_path, old, new, message):
    with pytest.raises(InputError, match=re.escape(message)):
        load_spec(create_cluster(tmp_path, replace=(old, new)).campaign_path)


@pytest.mark.parametrize(
    ("edit", "message"),
    [
        (
            create_edit("indx", "set"),
            "rules[0].path: unknown field 'indx' in 'indx'; expected height, index, text",
        ),
        (create_edit("index.low", "set"), "unknown field 'low' in 'index.low'; expected the end of the path"),
        (create_edit("text", "set"), "rules[0].operation: 'set' does not apply to 'text'"),
        (create_edit(channel="vote"), "rules[0].channel: unknown channel 'vote'; expected note"),
        (create_edit(nodes=(2,)), "rules[0].nodes: node 2 is not in byzantine"),
    ],
)
def test_wrong_edit_in_a_scenario_file_is_an_error(tmp_path, edit, message):
    cluster = create_cluster(tmp_path)
    cluster.run()
    (path := tmp_path / "scenario.toml").write_text(
        format_scenario(structs.replace(cluster.scenario, rules=(edit,)))
    )
    with pytest.raises(InputError, match=re.escape(message)):
        load_scenario(path, cluster.builds, lambda: cluster.builds)


def list_edits(runs):
    return [rule for scenario, _ in runs for rule in scenario.rules if isinstance(rule, Edit)]


def test_units_share_one_sweep_and_then_edit_at_random(tmp_path):
    cluster, corpus, runs = create_cluster(tmp_path, settings=TRUSTS_INDEX), [], []
    for seed in range(20):
        unit = cluster.create_unit(seed, corpus)
        stage = MessageStage(unit)
        for _ in range(2):
            stage.run_iteration()
        corpus += unit.corpus.new_entries
        runs += unit.counter.runs
    survey_seeds = {scenario.seed for scenario, _ in runs[:4]}
    sweep_runs = [run for run in runs[4:] if run[0].seed in survey_seeds]
    assert sweep_runs == runs[4 : 4 + len(sweep_runs)]
    counts = Counter(
        (edit.path, edit.operation, edit.value, edit.copy_count) for edit in list_edits(sweep_runs)
    )
    assert Counter(path for path, *_ in counts) == {"height": 8, "index": 8, "text": 6}
    # An edit that has changed nothing gets a second run.
    assert {key[:2] for key, count in counts.items() if count > 1} <= {
        ("text", "borrow"),
        ("index", "borrow"),
    }
    assert any(result.failures for _, result in sweep_runs[:2])
    assert list_edits(runs[4 + len(sweep_runs) :])


@pytest.mark.slow
def test_first_iteration_on_a_daemon_with_a_slow_start_up_has_edits(tmp_path):
    unit = create_cluster(tmp_path, settings="limits.startup_seconds = 10\n").create_unit(0, [])
    MessageStage(unit).run_iteration()
    assert list_edits(unit.counter.runs)


def test_mutants_change_an_edit_and_keep_its_node(tmp_path):
    cluster, edit = create_cluster(tmp_path), create_edit("index", "add", 1000)
    cluster.run(edit)
    mutator = Mutator(cluster.create_unit(1).create_generator("test", cluster.campaign.search))
    mutants = [encode_scenario(mutator.mutate(cluster.scenario)) for _ in range(400)]
    edits = list_edits((decode_scenario(data, cluster.simulator.protocol), None) for data in mutants)
    assert {item.nodes for item in edits} == {(3,)}
    assert len({item.value for item in edits}) > 3


@pytest.mark.slow
def test_failure_from_an_edit_is_minimized_explained_replayed_and_fixed(tmp_path, capsys):
    def run_json(*arguments):
        capsys.readouterr()
        return run_command([*map(str, arguments), "--json"]), json.loads(capsys.readouterr().out)

    cluster = create_cluster(tmp_path / "faulty", settings=TRUSTS_INDEX)
    needed = create_edit("index", "add", 1000, receivers=(1,))
    noise = create_edit("text", "flip", 3), Pause(nodes=(0,), duration_ms=30)
    cluster.run(*noise, structs.replace(needed, receivers=(1, 2), copy_count=2))
    (path := tmp_path / "scenario.toml").write_text(format_scenario(cluster.scenario))
    run_json("simulate", cluster.campaign_path, path, "--output", bundle := tmp_path / "first.bundle")
    run_json("minimize", bundle, "--output", minimized := tmp_path / "minimized.bundle")
    scenario = decode_scenario(read_bundle(minimized).report.minimized_scenario, cluster.simulator.protocol)
    [rule] = scenario.rules
    assert (rule.path, rule.value, rule.copy_count, len(rule.receivers)) == ("index", 1000, 0, 1)
    assert scenario.byzantine == rule.nodes
    results = [cluster.simulator.run(scenario) for _ in range(100)]
    assert len({(result.trace_digest, result.failures) for result in results}) == 1
    run_command(["explain", str(minimized)])
    assert "add 1000 to index in each note message of node" in " ".join(capsys.readouterr().out.split())
    fixed = create_cluster(tmp_path / "fixed")
    unfixed = create_cluster(tmp_path / "unfixed", settings=TRUSTS_INDEX + 'environment.OTHER = "1"\n')
    # The bug is still there, but the rule's field has another name.
    renamed = create_cluster(tmp_path / "renamed", settings=TRUSTS_INDEX, replace=("index =", "position ="))
    codes = [
        run_command(["replay", str(minimized), "--builds", str(item.campaign_path), "--expect", "fixed"])
        for item in (fixed, unfixed, renamed)
    ]
    assert codes[:2] == [0, 1]
    assert codes[2] != 0
    assert "message.edit" in capsys.readouterr().out


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="an edit changes only messages that have its path"
)
def test_edit_creates_a_kind_of_message_that_the_daemon_does_not_send(tmp_path):
    cluster = create_cluster(
        tmp_path, replace=("text = 3; }", "text = 3; Vote vote = 4; } message Vote { int32 round = 1; }")
    )
    cluster.run(create_edit("vote.round", "set", 7))
    assert any(note.endswith("22020807") for note in list_received(cluster, 0))
