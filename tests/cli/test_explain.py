"""`explain` and `replay --builds` on real builds: the output points at the seeded bug."""

import json
import re
from contextlib import closing
from pathlib import Path

import pytest
from cluster_harness import COORDINATORS, STORAGE_NODES, ThreadCluster
from fix_harness import verify_report
from msgspec import structs

from forkhunt.builder.recipes import CLIENTS_DIRECTORY
from forkhunt.cli.main import run_command
from forkhunt.cluster.admin.campaigns import load_spec
from forkhunt.explain.analysis import TextSection, explain_bundle, format_explanation
from forkhunt.explain.diagram import MAX_LANE_COUNT, create_lanes, create_rows
from forkhunt.explain.steps import RecordDecoder
from forkhunt.explain.timeline import TimelineRecorder
from forkhunt.files.bundle import Bundle, read_bundle, write_bundle
from forkhunt.files.loading import load_scenario
from forkhunt.model.scenario import Inject, Match
from forkhunt.model.scenario_codec import encode_scenario
from forkhunt.protocols.bft.monitor.monitor import MonitorOptions
from forkhunt.protocols.nerova.plugin import Nerova
from forkhunt.triage.replay.opened_bundle import open_bundle

pytestmark = pytest.mark.slow


STORED_BUNDLES = Path(__file__).parents[1] / "formats" / "bundles" / "simulator-1"
GATE_INPUTS = Path(__file__).parents[1] / "gate" / "inputs"
SLOW_MESSAGES_PATCH = Path(__file__).parents[1] / "triage" / "patches" / "slow-messages.patch"
BUGS = ["lock-lost-on-restart", "expiry-signed", "catch-up-tip-unchecked"]
SCREEN_LINE_COUNT = 50
STALL_AT_A_VALIDATOR_CHANGE = """\
version = 1
protocol = "nerova"
seed = 6104808917228657016
heights = 8
clients = ["c", "rust", "c"]
stakes = [10, 10, 10]
genesis = { max_validators = 1 }

[[rules]]
action = "submit"
at = { height = 4, type = "finalize", senders = [0] }
transaction = { sender = "node:0", steps = [{ kind = "unbond" }] }

[[rules]]
action = "drop"
at = { time_ms = 121 }
duration_ms = 2000
"""
FORK_BEYOND_THE_FAULT_BUDGET = """\
version = 1
protocol = "nerova"
heights = 3
clients = ["c", "go", "rust"]
stakes = [1, 1, 8]
byzantine = [2]
genesis.proposers = [{ height = 1, round = 0, nodes = [2] }]

[[rules]]
action = "drop"
at = { height = 1, senders = [2] }
receivers = [0]
duration_ms = 1000

[[rules]]
action = "forge"
at = { height = 1, type = "proposal" }
receivers = [0]
forgery = { kind = "proposal", block = { round = 0, variant = 1 } }

[[rules]]
action = "forge"
at = { height = 1, type = "proposal" }
receivers = [0]
forgery = { kind = "votes", types = ["precommit"], block = { round = 0, variant = 1 } }
"""
FORGED_COPY = """\
version = 1
protocol = "nerova"
heights = 1
clients = ["c", "c", "c", "c"]
stakes = [1, 1, 1, 1]
byzantine = [3]

[[rules]]
action = "forge"
at = { height = 1, type = "prevote", senders = [3] }
receivers = [0]
forgery = { kind = "votes", types = ["prevote"], block = { round = 0 } }
"""
CRASH_WITHIN_A_STEP = """\
version = 1
protocol = "nerova"
seed = 1984808872352207437
clients = ["c", "c", "rust", "go"]
stakes = [10, 10, 10, 10]
byzantine = [3]
genesis.proposers = [{ height = 10, round = 0, nodes = [3] }, { height = 10, round = 1, nodes = [1] }]

[[rules]]
action = "drop"
at = { height = 10 }
duration_ms = 1900

[[rules]]
action = "crash"
at = { height = 10, round = 0, type = "write", skip = 4 }
nodes = [1]
down_ms = 1
disk = "keep"

[[rules]]
action = "forge"
at = { height = 10, round = 1, type = "prevote" }
forgery = { kind = "votes", types = ["prevote"], block = { round = 1, variant = 1 } }
"""


@pytest.fixture(scope="module")
def seeded_campaign(build_clients) -> Path:
    return build_clients(BUGS) / "campaign.toml"


@pytest.fixture
def run_text(capsys):
    def run_arguments(*arguments: object) -> str:
        exit_code = run_command(list(map(str, arguments)))
        captured = capsys.readouterr()
        assert exit_code == 0, captured.out + captured.err
        return captured.out

    return run_arguments


@pytest.fixture
def simulate(run_text, seeded_campaign, tmp_path):
    def create_bundle(scenario: str, campaign: Path = seeded_campaign) -> Path:
        (tmp_path / "scenario.toml").write_text(scenario)
        run_text("simulate", campaign, tmp_path / "scenario.toml", "--output", tmp_path / "a.bundle")
        return tmp_path / "a.bundle"

    return create_bundle


def read_witness(bug: str) -> str:
    return (CLIENTS_DIRECTORY / "bugs" / bug / "witness.toml").read_text()


@pytest.mark.parametrize(
    ("bug", "patterns"),
    [
        (
            "lock-lost-on-restart",
            [
                r"After its own first h1 r0 precommit, crash node 1",
                r"it restarts\. Then:\n +rust +is at .* lock: none.*\n +c, go +is at .* lock: this round",
                r"rust +sends h1 r1 prevote for block \w{8}.*\n +c, go +sends h1 r1 prevote for nil",
                r"Node 1 \(rust\) broke this rule: After a precommit for a block",
                r"receives forged h1 r1 prevote for block \w{8} from node 3 \(power so far \d/4\)",
            ],
        ),
        (
            "expiry-signed",
            [r"expiry 2\^63\S*\] -> OK, c: EXPIRED", r"reference ledger agrees with go, rust\."],
        ),
        (
            "catch-up-tip-unchecked",
            [r"catch-up with .* certified by", r"go +finalizes", r"finalizes nothing"],
        ),
    ],
)
def test_one_screen_shows_the_evidence(run_text, simulate, bug, patterns):
    output = run_text("explain", simulate(read_witness(bug)))
    for pattern in patterns:
        assert re.search(pattern, output), output
    assert len(output.splitlines()) <= SCREEN_LINE_COUNT


def test_long_batch_keeps_its_ends_and_the_commit_of_the_divergence(simulate):
    path = simulate(read_witness("catch-up-tip-unchecked"))
    explanation = explain_bundle(open_bundle(path, prefers_minimized=False), path)
    batch = "; ".join(f"block 384c75db at height {height}, certified by nodes 0-2" for height in range(1, 17))
    text = format_explanation(
        explanation._replace(
            sections=[TextSection("", [batch])], focus=explanation.focus._replace(heights=range(12, 13))
        )
    )
    assert re.findall(r"height \d+|\d+ more", text) == [
        "height 1",
        "10 more",
        "height 12",
        "3 more",
        "height 16",
    ]


def test_difference_is_shown_on_a_node_of_the_suspected_client(run_text):
    result = json.loads(run_text("explain", STORED_BUNDLES / "execution.bundle", "--json"))
    assert [result["deviation"]["client"]] == result["cause"]["clients"]


def test_crash_within_a_step_does_not_hide_a_later_deviation(run_text, simulate, build_clients):
    """The crash cuts node 1 off before a prevote that its shadows, whose step is complete, would send."""
    campaign_path = build_clients(["finalize-on-prevote-quorum"]) / "campaign.toml"
    result = json.loads(run_text("explain", simulate(CRASH_WITHIN_A_STEP, campaign_path), "--json"))
    assert (result["deviation"]["node"], result["deviation"]["other_clients"]) == (1, ["go", "rust"])


def test_suggested_command_stops_at_the_deviating_step(run_text, simulate, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    output = run_text("explain", simulate(read_witness("lock-lost-on-restart")))
    inspection = run_text(*re.search(r"inspect: +forkhunt (.*)", output)[1].split())
    assert "No divergence" not in inspection
    assert re.search(r"node 1 \(rust\):\n(  .*\n)*  sends h1 r1 prevote for block", inspection)
    assert "The divergence at height 1 comes later" in inspection
    last_step = json.loads(Path("trace.jsonl").read_text().splitlines()[-1])
    assert last_step["node"] == 1
    assert any(
        record.get("text", "").startswith("h1 r1 prevote for block") for record in last_step["outputs"]
    )


def test_difference_line_gives_each_side_its_own_result(run_text, simulate):
    [line] = re.findall(r"Difference: (.*)", run_text("explain", simulate(read_witness("expiry-signed"))))
    assert re.fullmatch(r"result EXPIRED on [^(]+ \(c\); result OK on [^(]+ \(go, rust\)", line)


def test_forged_copy_of_a_message_that_the_client_sent_is_marked(
    run_text, clean_builds, clean_simulator, tmp_path
):
    (tmp_path / "scenario.toml").write_text(FORGED_COPY)
    trace = run_text("simulate", clean_builds / "campaign.toml", tmp_path / "scenario.toml", "--trace", "-")
    steps = [json.loads(line) for line in trace.splitlines()]
    forged = [
        (step["node"], record["payload"]) for step in steps for record in step["inputs"] if "forged" in record
    ]
    [(receiver, payload)] = set(forged)
    assert receiver == 0
    assert any(
        record["payload"] == payload for step in steps if step["node"] == 3 for record in step["outputs"]
    )
    assert any(
        record["payload"] == payload for step in steps if step["node"] == 1 for record in step["inputs"]
    )

    scenario = load_scenario(tmp_path / "scenario.toml")
    recorder = TimelineRecorder(RecordDecoder(clean_simulator.protocol, scenario), range(1, 2), 0)
    clean_simulator.run(scenario, on_step=recorder.record_step)
    assert {(event.node, event.peer) for event in recorder.events if event.is_injected} == {(0, 3)}


def test_page_marks_every_forged_vote_and_explains_the_lanes(run_text, tmp_path):
    run_text("explain", STORED_BUNDLES / "fork.bundle", "--html", tmp_path / "page.html")
    page = (tmp_path / "page.html").read_text()
    assert re.search(r"receives forged h93 r1 prevote for block 6782c364 from node 1", page)
    assert re.search(r"<span>forged h93 r1 prevote for block 6782c364", page)
    legend = dict(re.findall(r'<i class="swatch (\S+)"></i>([^<,]+)', page))
    assert legend == {
        "side-0": "finalized block 6782c364",
        "side-1": "finalized block f9ba9dba",
        "byzantine": "Byzantine nodes",
    }


def test_replay_takes_the_builds_of_a_campaign_id(run_text, simulate, clean_builds, tmp_path):
    bundle_path = simulate(read_witness("expiry-signed"))
    with closing(ThreadCluster(tmp_path / "cluster")) as cluster:
        cluster.start_nodes(*STORAGE_NODES, *COORDINATORS)
        cluster.wait_until_ready()
        campaign = cluster.admin.start_campaign(*load_spec(clean_builds / "campaign.toml")).id
        output = run_text("replay", bundle_path, "--builds", campaign, "--cluster", cluster.directory)
    assert output == run_text("replay", bundle_path, "--builds", clean_builds / "campaign.toml")
    assert "Fixed." in output


def test_diagram_of_64_nodes_stays_small(run_text, simulate, tmp_path):
    def widen_group(match: re.Match[str]) -> str:
        return f"{match[1]} = {[16 * node + offset for node in json.loads(match[2]) for offset in range(16)]}"

    scenario = re.sub(
        r"(senders|receivers|nodes|byzantine) = (\[.*?\])", widen_group, read_witness("lock-lost-on-restart")
    )
    clients = ["go", "c"] * 8 + ["rust"] * 16 + ["c", "go"] * 16
    path = simulate(
        re.sub(r"clients = .*\nstakes = .*", f"clients = {clients}\nstakes = {[1] * 64}", scenario)
    )
    explanation = explain_bundle(open_bundle(path, prefers_minimized=False), path)
    lanes = create_lanes(explanation)
    assert sorted(node for lane in lanes for node in lane.nodes) == list(range(64))
    assert len(lanes) <= MAX_LANE_COUNT
    assert (explanation.focus.node,) in [lane.nodes for lane in lanes]
    assert len(create_rows(explanation, lanes)) < 80
    run_text("explain", path, "--html", tmp_path / "page.html")
    assert (tmp_path / "page.html").read_text().count('<tr class="marked') == 1


@pytest.mark.parametrize("bug", BUGS)
def test_fixed_builds_reach_the_state_that_mattered(run_text, simulate, clean_builds, bug):
    arguments = "replay", simulate(read_witness(bug)), "--builds", clean_builds / "campaign.toml", "--json"
    result = json.loads(run_text(*arguments))
    assert (result["diverged"], result["reached_state"]) == (False, True)
    assert "every new build reaches that step" in result["evidence"]


@pytest.mark.parametrize("is_fixed", [True, False])
def test_verification_has_one_result_on_any_number_of_processes(
    run_text, simulate, build_clients, monkeypatch, counted_runs, is_fixed
):
    monkeypatch.setattr("forkhunt.triage.verification.parallel._SERIAL_DURATION_S", 0)
    bugs, patches = ["flush-recaches-closed-account"], Path(__file__).parents[1] / "history" / "patches"
    bundle_path = simulate(
        (patches / "timed-witness.toml").read_text(), build_clients(bugs) / "campaign.toml"
    )
    shifted = build_clients() if is_fixed else build_clients(bugs, patches=[patches / "shifts-timing.patch"])
    arguments = "replay", bundle_path, "--builds", shifted / "campaign.toml", "--json", "--jobs"
    serial = json.loads(run_text(*arguments, "1"))
    monkeypatch.setattr(
        "forkhunt.triage.verification.trials.TrialRunner.replay_run",
        lambda *_: pytest.fail("a stored scenario did not run in the pool"),
    )
    counted_runs.clear()
    parallel = json.loads(run_text(*arguments, "2"))
    assert len(counted_runs) >= parallel["variant_count"]
    assert serial["fix"] == parallel["fix"] and (serial["fix"] == "fixed") == is_fixed
    assert (serial["evidence"], serial["diverging_seed"]) == (
        parallel["evidence"],
        parallel["diverging_seed"],
    )


def test_rebuild_that_hides_the_bug_is_inconclusive(run_text, simulate, build_clients):
    bugs = ["flush-recaches-closed-account"]
    patches = Path(__file__).parents[1] / "history" / "patches"
    bundle_path = simulate(
        (patches / "timed-witness.toml").read_text(), build_clients(bugs) / "campaign.toml"
    )
    shifted = build_clients(bugs, patches=[patches / "shifts-timing.patch"])
    result = json.loads(run_text("replay", bundle_path, "--builds", shifted / "campaign.toml", "--json"))
    assert (result["diverged"], result["reached_state"]) == (False, False)
    assert result["diverging_seed"] is not None


def test_stall_of_correct_builds_points_to_the_protocol(run_text, simulate, clean_builds):
    output = run_text("explain", simulate(STALL_AT_A_VALIDATOR_CHANGE, clean_builds / "campaign.toml"))
    assert "No build (c, go, rust) finishes this scenario" in output
    assert "the protocol, the scenario, or a bug that the builds share" in output
    assert "The nodes that are ahead have no voting power" in output
    assert "nodes 1-2 (c, rust): finalized height 1; power 0/10 at height 2; sent nothing" in output
    assert "node 0 (c): finalized height 6; power 0/10 at height 7; last sent at" in output


def test_fix_check_is_inconclusive_while_the_run_still_stalls(run_text, simulate, clean_builds):
    bundle_path = simulate(STALL_AT_A_VALIDATOR_CHANGE, clean_builds / "campaign.toml")
    bundle = open_bundle(bundle_path, prefers_minimized=False).bundle
    assert "same_symptom" in verify_report(bundle.report, bundle.builds, bundle.builds).codes


def test_lag_after_a_fork_beyond_the_fault_budget_is_named(run_text, simulate, clean_builds):
    output = run_text("explain", simulate(FORK_BEYOND_THE_FAULT_BUDGET, clean_builds / "campaign.toml"))
    assert re.search(r"different values at height 1, .* fault budget \(power 8/10 ", output), output


@pytest.mark.parametrize("heading", ["(deviation): rust sends", "(violation): rust breaks the lock rule"])
def test_report_of_a_wrong_vote_is_minimized_and_replayed(run_text, simulate, monkeypatch, heading):
    """Without its last forgery, the witness still provokes the wrong vote, but no fork."""
    if "deviation" in heading:
        monkeypatch.setattr(Nerova, "monitor_options", MonitorOptions())
    path = simulate(read_witness("lock-lost-on-restart").rpartition("[[rules]]")[0])
    run_text("minimize", path, "--output", path)
    assert f"Report {heading}" in run_text("explain", path)
    for options in ([], ["--minimized"]):
        result = json.loads(run_text("replay", path, "--repeat", 2, "--json", *options))
        assert (result["diverged"], result["reproduced_count"]) == (False, 2)


def test_explanation_marks_the_transaction_the_state_and_the_function(run_text, simulate, tmp_path):
    minimized = tmp_path / "minimized.bundle"
    output = json.loads(
        run_text("minimize", simulate(read_witness("expiry-signed")), "--output", minimized, "--json")
    )
    assert output["locations"][0].items() >= {"client": "c", "function": "execute_transaction"}.items()
    assert json.loads(run_text("explain", minimized, "--json"))["locations"] == output["locations"]
    text = run_text("explain", minimized)
    assert re.search(r"=> Block \d+, transaction 0: .*EXPIRED \(the first result that differs\)", text)
    assert re.search(r"State that differs: .*results", text)
    assert re.search(r"c: execute_transaction at \S*transaction\.c:\d+ \(high confidence\)", text)


def test_slow_step_report_that_also_diverges_leads_to_the_finding(
    run_text, build_clients, load_engine, tmp_path, monkeypatch
):
    monkeypatch.chdir(tmp_path)
    engine = load_engine(build_clients(["memo-size-cap"], patches=[SLOW_MESSAGES_PATCH]))
    witness = load_scenario(CLIENTS_DIRECTORY / "bugs" / "memo-size-cap" / "witness.toml")
    node = len(witness.clients)
    flood = [
        Inject(at=Match(time_ms=5), sender=0, receivers=(node,), data=f"{index:04x}") for index in range(400)
    ]
    scenario = structs.replace(
        witness,
        clients=(*witness.clients, "c"),
        stakes=(*(10 * stake for stake in witness.stakes), 1),
        rules=(*witness.rules, *flood),
    )
    (report,) = engine.run_scenarios([encode_scenario(scenario)], ()).reports
    assert report.kind == "slow_step"
    builds = engine.simulator.builds
    bundle = Bundle(protocol="nerova", protocol_version=Nerova.version, builds=builds, report=report)
    write_bundle(Path("report.bundle"), bundle)
    text = run_text("explain", "report.bundle")
    assert f"--log {node} " in text
    command = re.search(r"as a finding.*\n +forkhunt (minimize .*)", text)[1]
    run_text(*command.split())
    (candidate,) = engine.run_scenarios([encode_scenario(witness)], ()).candidates
    assert read_bundle(Path("finding.bundle")).cause.summary == engine.analyze(candidate, ()).cause.summary


@pytest.mark.parametrize(
    ("patch", "rule", "pattern"),
    [
        (
            "halt-on-amount",
            'action = "submit"\ntransaction.steps = [{ amount = 9183 }]',
            r"it receives h1 r0 precommit .*\n +c +sends and finalizes nothing\n +go, rust +finalizes",
        ),
        (
            "halt-after-restart",
            'action = "crash"\nat = { height = 2, type = "prevote" }\nnodes = [1]',
            r"\n +c +sends and finalizes nothing\n +(go|rust)\b.* timer ",
        ),
    ],
    ids=["stall", "lag"],
)
def test_blocking_stall_shows_the_first_output_that_its_suspect_omits(
    run_text, simulate, build_clients, patch, rule, pattern
):
    builds = build_clients(patches=[GATE_INPUTS / f"{patch}.patch"])
    clients = '["go", "c", "rust", "c"]' if patch == "halt-on-amount" else '["go", "c", "rust", "go"]'
    header = f'version = 1\nprotocol = "nerova"\nheights = 4\nclients = {clients}\nstakes = [1, 1, 1, 1]\n'
    text = run_text("explain", simulate(f"{header}[[rules]]\n{rule}\n", builds / "campaign.toml"))
    assert re.search(r"First difference, with the inputs of node \d \(c\)", text)
    assert re.search(pattern, text), text
    assert "--stop-at" in text


def test_rules_that_fired_are_listed_first(run_text, simulate):
    unfired = '[[rules]]\naction = "drop"\nat = { height = 99 }\n' * 20
    header, separator, rules = read_witness("expiry-signed").partition("[[rules]]")
    text = run_text("explain", simulate(header + unfired + separator + rules))
    assert re.findall(r"^  (\d+)\. ", text, re.MULTILINE)[:2] == ["20", "0"]


def test_value_difference_of_a_shadow_starts_with_that_build(run_text, simulate, build_clients):
    builds = build_clients(patches=[GATE_INPUTS / "rare-credit.patch"])
    scenario = (GATE_INPUTS.parents[1] / "triage" / "scenarios" / "transfer-without-c.toml").read_text()
    scenario = re.sub(r"clients = .*\nstakes = .*", 'clients = ["go"]\nstakes = [1]', scenario)
    text = run_text("explain", simulate(scenario, builds / "campaign.toml"))
    assert text.startswith("Report (value_difference): c differs from go and rust at height")
    assert re.search(r"First difference.*\n.*\n +go, rust +.*finalizes.*\n +c +.*finalizes", text), text


@pytest.mark.parametrize(
    ("has_releases", "majority"), [(False, "c and rust"), (True, "c and c-old and rust and rust-old")]
)
def test_omission_of_a_shadow_does_not_accuse_the_majority(
    run_text, simulate, build_clients, has_releases, majority
):
    builds = build_clients(["second-vote-after-restart"])
    with (builds / "campaign.toml").open("a") as file:
        for name in ("c", "go", "rust") * has_releases:
            file.write(f'[builds.{name}-old]\npath = "{name}.wasm"\nrelease_of = "{name}"\n')
    scenario = """version = 1
        protocol = "nerova"
        seed = 3543266781593237056
        heights = 6
        clients = ["rust", "rust", "rust", "rust", "rust"]
        stakes = [2, 5, 7, 7, 1]
        genesis = { proposers = [{ height = 6, round = 1, nodes = [4] }] }
        rules = [{ action = "crash", at = { time_ms = 1321 }, nodes = [0], down_ms = 1 }]"""
    text = run_text("explain", simulate(scenario, builds / "campaign.toml"))
    assert f"go differs from {majority} at height 6: on the same inputs, it omits their finalization" in text
    assert "without evidence" not in text
