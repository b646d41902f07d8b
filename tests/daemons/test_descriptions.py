import json
import re
import subprocess
import sys
from itertools import groupby

import pytest
from described_cluster import LOG_PATTERN

from forkhunt.engine.bundles import create_bundle
from forkhunt.engine.local import LocalEngine
from forkhunt.explain.analysis import explain_bundle, format_explanation
from forkhunt.explain.outcome import format_result
from forkhunt.explain.wording import format_stored_values
from forkhunt.files.loading import load_campaign
from forkhunt.model.description import Description, NodeList, NodeVariables, create_variables
from forkhunt.model.errors import InputError
from forkhunt.model.scenario import Crash, Match, Pause, Submit
from forkhunt.model.scenario_codec import decode_scenario, encode_scenario
from forkhunt.protocols.daemon.plugin import DaemonGenesis
from forkhunt.triage.detection.reports import is_report_reproduced
from forkhunt.triage.detection.sink import collect_reports
from forkhunt.triage.replay.opened_bundle import OpenBundle

pytestmark = pytest.mark.slow


QUERY = 'query = { port = 80, path = "/value?height=$height", field = "result.0.value" }'
SUBMIT = (
    'submit = { port = 80, path = "/submit", body = "$transaction $transaction_hex $transaction_base64" }'
)
VOTES = LOG_PATTERN + "\n" + r"log.votes = ['voted for (?P<value>\w+) in round (?P<round>\d+)']"
OTHER_PREFIX = 'daemon.arguments = ["-peers=$peers", "-prefix=other"]'


def run_command(*arguments):
    command = [sys.executable, "-m", "forkhunt", *map(str, arguments), "--json"]
    return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)


def test_each_node_has_its_own_files_and_environment(cluster):
    cluster.run(heights=1)
    assert [cluster.logs[node][0] for node in (0, 1)] == [
        "file: node 0 of $5; variable: echo1",
        "file: node 1 of $5; variable: other2",
    ]


@pytest.mark.parametrize("daemon", [LOG_PATTERN, QUERY])
def test_values_are_compared(cluster, daemon):
    cluster.write_campaign(daemon=daemon)
    result = cluster.run()
    assert (result.ending, result.divergences, result.compared_counts) == ("finished", (), {"a": 4, "b": 4})

    cluster.write_campaign(daemon=daemon, build=OTHER_PREFIX)
    (divergence,) = cluster.run().divergences
    assert [(side.value, side.clients) for side in divergence.sides] == [
        (b"other1", ("b",)),
        (b"value1", ("a",)),
    ]


def test_text_values_are_printed_as_text(cluster):
    cluster.write_campaign(build=OTHER_PREFIX)
    result = cluster.run()
    assert format_result(result, cluster.scenario, cluster.simulator.protocol)[1] == "  'other1'  b: node 1"


def test_execution_results_are_compared_beyond_the_fault_budget(cluster):
    results = 'query.results = { port = 80, path = "/value?height=$height", field = "result" }'
    cluster.write_campaign(
        daemon=f'query.port = 80\nquery.path = "/text?$height"\n{results}', build=OTHER_PREFIX
    )
    (divergence,) = cluster.run(byzantine=(0,)).divergences
    assert {side.detail for side in divergence.sides} == {
        b'text with results [{"value":"value1"}]',
        b'text with results [{"value":"other1"}]',
    }


@pytest.mark.parametrize(("field", "kinds"), [("time", {"self_disagreement"}), ("result.0.value", set())])
def test_a_value_that_differs_without_faults_is_a_blocking_report_and_no_candidate(cluster, field, kinds):
    cluster.write_campaign(daemon=QUERY.replace("result.0.value", field), build=OTHER_PREFIX)
    bundle_result = cluster.run(heights=1)
    result = LocalEngine(cluster.simulator).run_scenarios([encode_scenario(cluster.scenario)], ())
    assert {report.kind for report in result.reports if report.is_blocking} == kinds
    assert bool(result.candidates) != bool(kinds)
    report = create_bundle(cluster.simulator, cluster.scenario, bundle_result).report
    assert bool(report) == bool(kinds)
    if report:
        scenario = decode_scenario(report.scenario, cluster.simulator.protocol)
        assert is_report_reproduced(cluster.simulator, scenario, report)


def test_hit_that_a_self_disagreement_replaces_is_kept_for_later_builds(cluster):
    """Its faults can show a second bug, which the report's scenario lacks."""
    cluster.write_campaign(daemon=QUERY.replace("result.0.value", "time"))
    cluster.run(Pause(nodes=(0,), duration_ms=10), heights=1)
    engine, encoded = LocalEngine(cluster.simulator), encode_scenario(cluster.scenario)
    (report,) = engine.run_scenarios([encoded], ()).reports
    assert (report.kind, report.scenario != encoded) == ("self_disagreement", True)
    assert encoded in engine.take_observations().hit_scenarios


def test_self_disagreement_shows_both_values_and_the_requests(cluster):
    cluster.write_campaign(daemon=f"{QUERY.replace('result.0.value', 'time')}\n{SUBMIT}")
    cluster.run(Submit(transaction="key=value"), heights=1)
    engine = LocalEngine(cluster.simulator)
    (report,) = engine.run_scenarios([encode_scenario(cluster.scenario)], ()).reports
    for message in report.message, engine.minimize_report(report).minimized_message:
        first, second = re.findall(r"'([^']+)' on node \d", message)
        assert first != second
        assert "submit (POST /submit $transaction " in message
        assert "query (GET /value?height=$height). This is a bug of the daemon, unless" in message


def test_stored_values_of_a_daemon_are_shown_as_text():
    assert format_stored_values([b"0abbe078".hex(), b"1".hex()]) == ["'0abbe078'", "'1'"]
    assert format_stored_values(["0abbe078", "31"]) == ["0abbe078", "31"]


def test_a_scenario_selects_a_variant(cluster):
    variants = "variants = [{ prefix = 'first' }, { prefix = 'second' }]"
    cluster.write_campaign("-prefix=$prefix", daemon=f"{LOG_PATTERN}\n{variants}")
    for genesis, prefix in (None, "first"), (DaemonGenesis(1), "second"), (DaemonGenesis(2), "first"):
        cluster.run(heights=1, genesis=genesis)
        assert cluster.find_lines(0, "finalized 1 as ") == [f"{prefix}1"]


def test_a_query_skips_pruned_heights(cluster):
    cluster.write_campaign(daemon=QUERY.replace(" }", """, skip = 'value[14]"' }"""))
    result = cluster.run()
    assert (result.ending, min(result.finalized_heights.values())) == ("finished", 5)
    assert result.compared_counts == {"a": 3, "b": 3}


@pytest.mark.parametrize(
    ("submit", "error"),
    [
        (SUBMIT.replace("80", "81"), "port 81 does not listen"),
        (SUBMIT.replace("/submit", "/typo"), "status 404"),
    ],
)
def test_the_error_of_a_request_is_in_the_log(cluster, submit, error):
    cluster.write_campaign(daemon=f"{LOG_PATTERN}\n{submit}")
    cluster.run(Submit(node=1, transaction="k=v"))
    assert cluster.find_lines(1, "forkhunt: submit: ")[-1].startswith(error)


def test_a_transaction_waits_until_the_daemon_listens(cluster):
    cluster.write_campaign(daemon=f"{QUERY}\n{SUBMIT}")
    cluster.run(Submit(node=1, transaction="k=v"))
    assert cluster.find_lines(1, "transaction ") == ["k=v 6b3d76 az12"]
    assert cluster.find_lines(0, "transaction ") == []


def test_nodes_take_turns_in_the_generated_workload(cluster):
    cluster.write_campaign(daemon=f"{QUERY}\n{SUBMIT.replace(' }', ', interval_ms = 50 }')}")
    cluster.run()
    firsts = [[line.split()[0] for line in cluster.find_lines(node, "transaction ")[:2]] for node in (0, 1)]
    assert firsts == [["w2=n0", "w4=n0"], ["w1=n1", "w3=n1"]]


@pytest.mark.parametrize(
    ("daemon", "message"),
    [
        (LOG_PATTERN + "\nlog.failure = 'datagram .*'", "logged a failure: datagram ping from N.N.N.N:7003"),
        (
            LOG_PATTERN.replace("finalized (", "datagram (").replace(" as", " from"),
            "malformed report: the height",
        ),
        (QUERY.replace("/value", "/text"), "malformed report: the response to the query is not JSON"),
    ],
)
def test_failures_are_reported(cluster, daemon, message):
    cluster.write_campaign("-chunk=10", daemon=daemon)
    result = cluster.run(heights=10)
    assert result.failures[0].message.startswith(message)


@pytest.mark.parametrize(
    ("daemon", "key"),
    [
        (LOG_PATTERN.replace(r"\w+", ".*?"), "log.finalized"),
        (QUERY.replace("result.0.value", "empty"), "query"),
    ],
)
def test_an_empty_value_is_an_error(cluster, daemon, key):
    cluster.write_campaign("-chunk=10", daemon=daemon)
    with pytest.raises(InputError, match=f"daemon.{key}: the value is empty"):
        cluster.run()


def test_a_second_vote_is_a_blocking_report_and_no_divergence(cluster):
    cluster.write_campaign("-vote", "-chunk=10", daemon=VOTES)
    assert cluster.run(node_count=4).violations == ()
    crash = Crash(at=Match(time_ms=50), nodes=(1,))
    assert cluster.run(crash, node_count=4, byzantine=(1,)).violations == ()

    result = cluster.run(crash, node_count=4)
    assert [(violation.node, violation.client, violation.round) for violation in result.violations] == [
        (1, "b", 1)
    ]
    assert result.divergences == ()
    ((report, _),) = collect_reports(cluster.simulator, cluster.scenario, result)
    assert (report.kind, report.client, report.is_blocking) == ("equivocation", "b", True)

    bundle = create_bundle(cluster.simulator, cluster.scenario, result)
    opened = OpenBundle(bundle, cluster.simulator.protocol, None, cluster.scenario)
    text = format_explanation(explain_bundle(opened, cluster.campaign_path))
    assert "Node 1 (b) broke this rule: A node votes for one value" in text
    timeline = text.partition("What node 1 saw and did:")[2].partition("\n\n")[0]
    actions = re.findall(r"ms  (logs|restarts|sends|receives)", timeline)
    assert [action for action, _ in groupby(actions)] == ["logs", "restarts", "logs"]


def test_a_bundle_replays_without_the_campaign_file(cluster, tmp_path):
    campaign_path = cluster.write_campaign(daemon=QUERY, build=OTHER_PREFIX + "\n[execution]\ntime_scale = 3")
    scenario_path, bundle_path = tmp_path / "scenario.toml", tmp_path / "bundle"
    scenario_path.write_text('version = 1\nprotocol = "bft-daemon"\nclients = ["a", "b"]\nstakes = [1, 1]\n')
    simulated = run_command("simulate", campaign_path, scenario_path, "--output", bundle_path)
    campaign_path.unlink()
    (tmp_path / "echo").unlink()
    replayed = run_command("replay", bundle_path)
    assert (replayed["height"], replayed["trace_digest"]) == (1, simulated["trace_digest"])


def test_the_verdict_of_a_campaign_counts_states(cluster, tmp_path):
    search = "[search]\nnode_counts = [3]\nnode_count_weights = [1]\nheights = 2"
    events = "log.events = { started = 'file: ', absent = 'no such line' }"
    campaign_path = cluster.write_campaign("-chunk=10", daemon=f"{LOG_PATTERN}\n{events}", build=search)
    command = [sys.executable, "-m", "forkhunt", "run", campaign_path, "--data-dir", tmp_path / "data"]
    result = subprocess.run([*command, "--scenarios=3", "--jobs=1"], capture_output=True, check=False)
    assert re.search(rb"scenarios by state reached: absent 0, .* started 3", result.stdout), result.stderr


def test_a_digest_covers_the_description_and_no_spelling(cluster):
    def get_digests(**options):
        return [build.digest for build in load_campaign(cluster.write_campaign(**options))[1].values()]

    first, second = get_digests()
    assert first != second
    assert get_digests(daemon=LOG_PATTERN.replace("log.finalized =", "LOG.Finalized=")) == [first, second]
    changed = get_digests(build='daemon.directories = ["/data"]')
    assert (changed[0] == first, changed[1] == second) == (True, False)
    assert not {first, second} & set(get_digests(build="[execution]\ntime_scale = 2"))


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"daemon": ""}, r"campaign.toml:4: daemon: set exactly one of log.finalized and query"),
        ({"daemon": f"{LOG_PATTERN}\n{QUERY}"}, "set exactly one"),
        ({"daemon": "log.finalized = '('"}, r":9: daemon.log.finalized: invalid regular expression"),
        ({"daemon": r"log.finalized = '\w{99999999999999999999}'"}, "invalid regular expression"),
        ({"build": "daemon.variants = [{ a = '1' }, {}]"}, r"daemon.variants\[1\]: missing key 'a'"),
        ({"daemon": "log.finalized = '(?P<height>.)'"}, r"needs the named group \(\?P<value>"),
        ({"daemon": QUERY.replace("$height", "1")}, r"daemon.query: path or body must contain \$height"),
        ({"build": "daemon.argument = []"}, r"builds.b.daemon.argument: unknown key"),
        ({"build": "daemon.arguments = ['$']"}, r"builds.b.daemon.arguments\[0\]: expected \$name"),
        ({"build": "daemon.directories = ['data']"}, "expected a normalized absolute path, got 'data'"),
        ({"build": "daemon.arguments = ['$hots']"}, r"daemon.arguments\[0\]: unknown variable \$hots"),
        ({"build": "[builds.c]\npath = 'echo'"}, "builds.c.runtime: a build with a daemon description needs"),
        ({"build": "[execution]\ntime_scale = 0"}, "execution.time_scale: Expected `int` >= 1"),
    ],
)
def test_an_invalid_description_names_its_key(cluster, options, message):
    cluster.write_campaign(**options)
    with pytest.raises(InputError, match=message):
        load_campaign(cluster.campaign_path, validates_protocol=False)


def test_the_error_for_a_single_daemon_gives_advice_that_works(tmp_path):
    (tmp_path / "daemon").write_bytes(b"\x7fELF")
    text = f'version = 1\nprotocol = "daemon"\n[daemon]\n{LOG_PATTERN}\n'
    build = 'path = "daemon"\nruntime = "native"\n'
    (path := tmp_path / "campaign.toml").write_text(f"{text}[builds.a]\n{build}")
    with pytest.raises(InputError, match="got 1; to test one daemon, list it again") as raised:
        load_campaign(path)
    setting = str(raised.value).rpartition(", with ")[2]
    path.write_text(f"{text}[builds.a]\n{build}[builds.b]\n{build}{setting}\n")
    assert len({build.digest for build in load_campaign(path)[1].values()}) == 2


def test_the_weak_model_tears_a_write_between_sectors(cluster):
    cluster.write_campaign("-tear", "-chunk=10")
    sizes = set()
    for seed in range(12):
        cluster.run(
            Crash(at=Match(time_ms=50), nodes=(0,), disk="tear"), heights=1, seed=seed, crash_model="weak"
        )
        sizes.add(int(cluster.find_lines(0, "size ")[1]))
    torn_sizes = sizes - {100, 5000}
    assert len(torn_sizes) > 1
    assert all(size % 512 == 0 for size in torn_sizes)


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ({}, "0,1,2,3"),
        ({"nodes": "others", "separator": " "}, "0 1 3"),
        ({"nodes": "validators"}, "1,2,3"),
        ({"nodes": "others", "limit": 2}, "3,0"),
        ({"nodes": "others", "limit": 9}, "3,0,1"),
    ],
)
def test_a_list_selects_nodes(options, expected):
    nodes = [{"index": str(index), "stake": str(index)} for index in range(4)]
    description = Description(lists={"members": NodeList("$index", **options)})
    assert create_variables(description, nodes, 2)["members"] == expected


def test_a_list_of_seeds_has_the_joining_nodes_only_on_those():
    nodes = [{"index": str(index)} for index in range(4)]
    variables = NodeVariables(
        Description(lists={"seeds": NodeList("$index", nodes="seeds")}), nodes, 0, (1, 3)
    )
    assert [variables.create(index)["seeds"] for index in range(4)] == ["0,2", "0,1,2,3"] * 2


def test_a_daemon_can_copy_a_large_preallocated_file(cluster):
    cluster.write_campaign("-zeros", "-chunk=10")
    assert cluster.run(Crash(at=Match(time_ms=50), nodes=(0,)), heights=1).failures == ()
    assert cluster.find_lines(0, "sparse ") == ["0 ", "40000004 data"]


def test_keys_and_values_of_a_list_ignore_case(cluster):
    def load_digests(node_list):
        path = cluster.write_campaign(daemon=f"{LOG_PATTERN}\nlists.Members = {{ {node_list} }}")
        return [build.digest for build in load_campaign(path)[1].values()]

    assert load_digests('Item = "$host", nodes = "Others"') == load_digests(
        'item = "$host", nodes = "others"'
    )
    with pytest.raises(InputError, match=r"daemon\.lists\.Members\.nodes: unknown value 'some'"):
        load_digests('item = "$host", nodes = "some"')
    with pytest.raises(InputError, match=r"daemon\.lists\.\*\.itme: unknown key"):
        load_digests('item = "$host", itme = ""')
