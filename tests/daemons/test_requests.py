"""Rules send a description's request templates over HTTP, TCP and commands."""

import re

import pytest
from msgspec import structs
from store_cluster import list_events, send_request

from forkhunt.cli.main import run_command
from forkhunt.files.loading import load_campaign, load_scenario
from forkhunt.files.plugins import load_protocol
from forkhunt.fuzzer.request_trials import try_requests
from forkhunt.model.errors import InputError
from forkhunt.model.requests import Request
from forkhunt.model.scenario import Crash, Match, Submit
from forkhunt.model.scenario_codec import decode_scenario, encode_scenario, format_scenario
from forkhunt.model.templates import expand_template
from forkhunt.protocols.daemon.plugin import DaemonGenesis

pytestmark = pytest.mark.slow


ECHO = "echo = { port = 80, path = '/echo/', body = '$past', keys = [] }\n"


def test_encodings_apply_from_left_to_right():
    values = {"key": 'é"/'.encode(), "key_url": b"own", "number": b"-2"}
    text = "$key_base64 $key_json $key_url ${key_length_int32_hex}. $number_int64_hex $$ü"
    assert (
        expand_template(text, values).decode() == 'w6kiLw== "\\u00e9\\"/" own 00000004. fffffffffffffffe $ü'
    )
    with pytest.raises(ValueError, match=r"\$key_int32 needs an integer"):
        expand_template("$key_int32", values)


def test_request_has_its_variables_and_defaults(store):
    result = store.run(send_request("put"), send_request("put", key="k3", value=50))
    first, second = (detail for _, detail in list_events(result, "request.put"))
    assert re.fullmatch(r"key='k0' options='' value='[0-9a-f]{12}'", first)
    assert re.fullmatch(r"key='k3' options='' value='[0-9a-f]{12}x{12}'\.\.\. \(50 bytes\)", second)
    assert first[-13:-1] not in second
    assert result.accepting_nodes == {0}


def test_requests_run_concurrently_and_after_their_delay(store):
    late = Submit(at=Match(time_ms=100), transaction=Request("delete", delay_ms=5000))
    result = store.run(send_request("put", options="delay=150ms"), send_request("clear", 110), late)
    replies = [(event.name, event.time_ms) for event in result.events if event.name.startswith("reply.")]
    assert [name for name, _ in replies] == ["reply.clear", "reply.put", "reply.delete"]
    assert 5100 <= replies[-1][1] < 5110


def test_slow_sync_delays_only_the_request_that_waits_for_it(store):
    store.write_campaign(requests="echo = { port = 80, path = '/echo/', body = '', keys = [] }")
    result = store.run(send_request("put"), send_request("echo", 110), genesis=DaemonGenesis(sync_us=50_000))
    replies = [
        (event.name, event.time_ms // 10) for event in result.events if event.name.startswith("reply.")
    ]
    assert replies[:2] == [("reply.echo", 11), ("reply.put", 15)]


def test_capture_comes_from_before_or_from_an_earlier_reply(store):
    store.write_campaign(requests=ECHO + ECHO.replace("echo = {", "chain = { before = ['put'],"))
    crash = Crash(at=Match(time_ms=400), nodes=(0,), down_ms=1)
    rules = send_request("chain", past=-2), send_request("echo", 300), crash, send_request("echo", 500)
    result = store.run(*rules)
    assert [line.split()[-1] for line in store.log if line.startswith("echo ")] == ["99", "101"]
    assert list_events(result, "error.") == [("error.echo", "no reply on this node has captured $past")]


def test_captured_text_cannot_end_a_path_or_a_header(store):
    store.write_campaign(
        requests="""\
login = { port = 80, path = "/echo/", body = "a b\\r\\nToken: x", captures.token = {}, keys = [] }
use = { before = ["login"], port = 80, path = "/echo/$token", body = "", headers = { Token = "$token", \
content-type = "a/b" }, keys = [] }
"""
    )
    store.run(send_request("use"))
    assert 'echo /echo/a%20b%0D%0AToken:%20x ["a b%0D%0AToken: x"] ["a/b"] ' in store.log


def test_failure_of_before_ends_the_request(store):
    store.write_campaign(requests=ECHO.replace("{ port", "{ before = ['get'], port"))
    result = store.run(send_request("echo"))
    assert [name for name, _ in list_events(result, ("request.", "error."))] == [
        "request.get",
        "error.get",
        "error.echo",
    ]


def test_tcp_steps_wait_for_each_expected_reply(store):
    store.write_campaign(
        requests=r"""
[daemon.requests.lines]
keys = ["a", "$key"]
port = 81
tcp = [{ expect = "HELLO" }, { send = "SET a 1\n", expect = 'OK .*\n' },
    { send = "SET $key $value\n", expect = 'OK (?P<body>.*)\r\n' }]
captures.revision = { field = "revision" }

[daemon.requests.messages]
keys = []
before = ["lines"]
port = 82
length_prefix = 4
tcp = [{ send_hex = "ff ${key_length_int32_hex} $key_hex ${revision_int32_hex}", expect = '^ok' }]

[daemon.requests.refused]
keys = []
port = 81
tcp = [{ send = "QUIT\n", expect = "OK" }]
"""
    )
    result = store.run(send_request("messages"), send_request("refused", 300))
    assert list_events(result, ("reply.", "error.")) == [
        ("reply.lines", "reply, b'{\"revision\": 102}'"),
        ("reply.messages", "reply, b'ok\\xff\\x00'"),
        ("error.refused", "no expected reply, b'HELLO\\r\\n'"),
    ]
    assert {"message ff000000026b3000000066", "closed port 82"} <= set(store.log)


def test_command_gets_the_variables_as_arguments(store):
    store.write_campaign(
        requests="run = { command = ['/client', '$key', '$node_count'], success = 'k2', keys = [] }"
    )
    result = store.run(send_request("run", key="k2"), send_request("run", 300))
    assert list_events(result, "reply.") == [("reply.run", """exit status 0, b'arguments ["k2" "1"]'""")]
    assert "the pattern success does not match" in list_events(result, "error.")[0][1]


@pytest.mark.parametrize(("event", "is_durable"), [("request.put", False), ("reply.put", True)])
def test_crash_starts_at_a_request_or_its_reply(store, event, is_durable):
    result = store.run(
        send_request("put"), Crash(at=Match(event=event), nodes=(0,)), send_request("get", 500)
    )
    assert result.fired_rules == {0, 1, 2}
    assert bool(list_events(result, "reply.get")) == is_durable


def test_scenario_with_requests_has_one_encoding_and_one_digest(store, tmp_path):
    crash = Crash(at=Match(event="reply.put"), nodes=(0,))
    rules = send_request("put", key="k1", value=50), crash, send_request("create", 400)
    result, scenario = store.run(*rules), store.scenario
    assert decode_scenario(encode_scenario(scenario), load_protocol("daemon")) == scenario
    reordered = structs.replace(scenario, rules=(send_request("put", value=50, key="k1"), *rules[1:]))
    assert (encode_scenario(reordered), hash(reordered)) == (encode_scenario(scenario), hash(scenario))
    (path := tmp_path / "scenario.toml").write_text(format_scenario(scenario).replace("put", "PUT"))
    assert load_scenario(path, ["a"], lambda: load_campaign(store.campaign_path)[1]) == scenario
    simulator = store.load_simulator()
    assert all(simulator.run(scenario) == result for _ in range(100))


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("/$key?", "/$kye_hex?", r"requests\.put\.path: unknown variable \$kye; expected .*key"),
        ('"get", ex', '"got", ex', r"requests\.put\.check\.request: unknown request 'got'"),
        ('"get", ex', '"delete", ex', r"check\.request: request 'delete' must only read"),
        ("'^$value$$'", "'($value'", r"check\.expected: invalid regular expression"),
        ("'^$value$$'", "'x'", r"must contain a unique variable"),
        ("timeout_ms = 200", "before = ['login']", r"requests\.put\.before: unknown request 'login'"),
        ("timeout_ms = 200", "timeout = 1", r"timeout: unknown key"),
        ("timeout_ms = 200", "tcp = [{ expect = 'x' }]", r"requests\.put: set port and tcp, and none of"),
        ("timeout_ms = 200", "headers.'A B' = ''", r"headers\.A B: expected the name of an HTTP header"),
        ('from = "revision"', 'from = "version"', r"past\.offset_from: unknown capture 'version'"),
        ("count = 4", "count = 4, min = 1", r"variables\.key: expected choices; .* got count, min, prefix"),
        ("min = -3", "min = 3", r"variables\.past: min is 3, above max, 0"),
        ("past = {", "host = {", r"variables\.host: \$host is already a variable of the node"),
    ],
)
def test_mistake_in_a_template_names_its_key(store, old, new, message):
    with pytest.raises(InputError, match=message):
        load_campaign(store.write_campaign(replace=(old, new)))


@pytest.mark.parametrize(
    ("rule", "message"),
    [
        (send_request("post"), r"rules\[0\]\.transaction\.request: unknown request 'post'"),
        (send_request("delete", value=20), r"variables\.value: unknown variable"),
        (send_request("put", value="text"), r"variables\.value: expected a size from 12"),
        (Crash(at=Match(event="reply.post"), nodes=(0,)), r"the event 'reply\.post'; .*reply\.put"),
    ],
)
def test_mistake_in_a_rule_names_its_key(store, tmp_path, rule, message):
    store.run(heights=1)
    (path := tmp_path / "rule.toml").write_text(
        format_scenario(structs.replace(store.scenario, rules=(rule,)))
    )
    with pytest.raises(InputError, match=message):
        load_scenario(path, ["a"], lambda: load_campaign(store.campaign_path)[1])


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        (
            "header.revision",
            "head.revision",
            r"requests\.put: .* captures\.revision selects nothing: status 201",
        ),
        ('path = "/k0"', 'path = "/k0/x"', r"requests\.clear: it never succeeded .* status 404"),
        ('80, path = "/$key" }', '80, path = "/x$key" }', r"requests\.put\.check: .*no such key"),
        ('80, path = "/$value"', '79, path = "/$value"', r"create\.check: .* port 79 does not listen"),
    ],
)
def test_request_that_never_works_stops_the_campaign(store, tmp_path, capsys, old, new, message):
    path = store.write_campaign(replace=(old, new))
    assert run_command(["run", str(path), "--data-dir", str(tmp_path / "data")]) == 2
    assert re.search(message, capsys.readouterr().err)
    assert not (tmp_path / "data").exists()


def test_trial_accepts_dependent_and_optional_requests(store):
    optional = "gone = { port = 80, path = '/gone', may_fail = true, keys = [] }\n"
    store.write_campaign(requests=ECHO + optional)
    try_requests(store.load_simulator(), 1)
    store.write_campaign(requests=ECHO + optional.replace("true", "false"))
    with pytest.raises(InputError, match=r"requests\.gone"):
        try_requests(store.load_simulator(), 1)
