"""simulate, replay, minimize, explain and `clients check`, on stub clients whose behavior is known."""

import dataclasses
import json
import signal
import tempfile
import threading
import zipfile
from collections.abc import Callable
from contextlib import suppress
from html.parser import HTMLParser
from pathlib import Path
from unittest.mock import Mock

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec import structs
from wasmtime import wat2wasm

from forkhunt.cli.main import run_command
from forkhunt.files.bundle import Bundle, read_bundle, write_bundle
from forkhunt.model import abi
from forkhunt.model.build import Build, compute_file_digest
from forkhunt.model.finding import Report
from forkhunt.model.fixes import FixReason, FixResult
from forkhunt.protocols.bft.monitor.monitor import MonitorOptions
from forkhunt.protocols.nerova.plugin import Nerova
from forkhunt.protocols.raft.plugin import Raft
from forkhunt.triage.replay import opened_bundle
from forkhunt.triage.verification.trials import TrialResult, TrialRunner

SCENARIO = """\
version = 1
protocol = "nerova"
heights = 1
clients = ["left", "left", "right", "left"]
stakes = [1, 1, 1, 1]

[[rules]]
action = "skew"
nodes = [0]
offset_ms = 5
"""
CAMPAIGN = (
    'version = 1\nprotocol = "nerova"\nbuilds = { left.path = "left.wasm", right.path = "right.wasm" }\n'
)
LOG_TEXT = b"hello \x1b[2J\n"
HOSTILE_TEXT = (
    '"><script>alert(1)</script><img src=x onerror=y>\x1b]0;x\x07\x9b\u202e\rverdict\nverdict: clean'
)


def create_stub(
    value: int | None, epilogue: str = "", annotation: str = "", log: bytes = LOG_TEXT, outbox: bytes = b""
) -> bytes:
    """Return a client whose first step logs `log`, and outputs `outbox` or finalizes `value` at height 1."""
    payload = abi.FINALIZE_HEADER.pack(1, 32, 0) + bytes([value or 0]) * 32
    outbox = outbox if value is None else abi.encode_record(abi.FINALIZE, 0, payload)
    data = outbox.ljust(128, b"\0") + (136 | len(log) << 32).to_bytes(8, "little") + log
    escaped = "".join(f"\\{byte:02x}" for byte in data)
    return wat2wasm(f"""(module
        (import "wasi_snapshot_preview1" "fd_write" (func $write (param i32 i32 i32 i32) (result i32)))
        (memory (export "memory") 3)
        (data (i32.const 0) "{escaped}")
        (global $has_started (mut i32) (i32.const 0))
        (func $faulty_function {annotation} unreachable)
        (func (export "forkhunt_inbox") (result i32) i32.const 65536)
        (func (export "forkhunt_step") (param i32) (result i64)
            (if (global.get $has_started) (then (return (i64.const 0))))
            (global.set $has_started (i32.const 1))
            (drop (call $write (i32.const 2) (i32.const 128) (i32.const 1) (i32.const 1024)))
            {epilogue}
            i64.const {len(outbox)}))""")


@pytest.fixture(autouse=True)
def input_files(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    # The stubs finalize without votes.
    monkeypatch.setattr(Nerova, "monitor_options", MonitorOptions())
    Path("left.wasm").write_bytes(create_stub(0xAA))
    Path("right.wasm").write_bytes(create_stub(0xBB))
    Path("campaign.toml").write_text(CAMPAIGN)
    Path("scenario.toml").write_text(SCENARIO)


@pytest.fixture
def run_text(capsys: pytest.CaptureFixture[str]) -> Callable[..., str]:
    def run_command_line(command_line: str, exit_code: int = 0) -> str:
        actual_exit_code = run_command(command_line.split())
        captured = capsys.readouterr()
        assert actual_exit_code == exit_code, captured.out + captured.err
        return captured.out

    return run_command_line


@pytest.fixture
def run_json(run_text: Callable[..., str]) -> Callable[..., dict]:
    return lambda command_line, exit_code=0: json.loads(run_text(f"{command_line} --json", exit_code))


@pytest.fixture
def simulated(run_json: Callable[..., dict]) -> dict:
    return run_json("simulate campaign.toml scenario.toml --output a.bundle")


def test_bundle_replays_without_the_campaign(run_json, simulated):
    assert (simulated["diverged"], simulated["height"]) == (True, 1)
    assert [side["nodes"] for side in simulated["divergences"][0]["sides"]] == [[0, 1, 3], [2]]
    Path("left.wasm").unlink()
    replayed = run_json("replay a.bundle --repeat 3")
    assert (replayed["replay_count"], replayed["reproduced_count"]) == (3, 3)
    for key in ("diverged", "height", "event_count", "trace_digest"):
        assert replayed[key] == simulated[key]


def test_agreement_writes_no_bundle(run_json):
    Path("right.wasm").write_bytes(create_stub(0xAA))
    result = run_json("simulate campaign.toml scenario.toml --output a.bundle")
    assert (result["diverged"], result["height"], result["bundle"]) == (False, None, None)
    assert not Path("a.bundle").exists()


@pytest.mark.parametrize(
    ("changes", "exit_code"),
    [
        ({"height": 2}, 3),
        ({"values": ("00", "01")}, 3),
        ({"trace_digest": "other"}, 3),
        ({"trace_digest": "other", "simulator_version": 0}, 0),
    ],
)
def test_replay_compares_with_the_recording(run_json, simulated, changes, exit_code):
    bundle = read_bundle(Path("a.bundle"))
    write_bundle(
        Path("a.bundle"), dataclasses.replace(bundle, original=structs.replace(bundle.original, **changes))
    )
    assert run_json("replay a.bundle", exit_code)["reproduced_count"] == (exit_code == 0)


@pytest.mark.parametrize(
    ("value", "diverged", "reached_state"), [(0xCC, True, None), (0xAA, False, True), (None, False, False)]
)
def test_other_builds_tell_a_fix_from_a_client_that_stops(
    run_json, simulated, value, diverged, reached_state
):
    Path("right.wasm").write_bytes(create_stub(value))
    # Other processes would lack the patch of the rule monitor.
    result = run_json("replay a.bundle --builds campaign.toml --jobs 1")
    assert (result["diverged"], result.get("reached_state")) == (diverged, reached_state), result


@pytest.mark.parametrize(
    ("value", "exit_code", "status"),
    [(0xAA, 0, "fixed"), (0xCC, 1, "reproduces"), (None, 125, "inconclusive")],
)
def test_expect_gives_each_result_its_exit_code(run_json, simulated, value, exit_code, status):
    Path("next.wasm").write_bytes(create_stub(value, log=b"next"))
    assert (
        run_json("replay a.bundle --build right=next.wasm --expect fixed --jobs 1", exit_code)["fix"]
        == status
    )


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ("--build other=left.wasm", "--build other: expected one of the names left, right"),
        ("--build left.wasm", "expected NAME=FILE"),
        ("--builds campaign.toml --culprit other", "--culprit other: expected one of the names"),
        ("--builds campaign.toml --timeout soon", "invalid duration 'soon'"),
    ],
)
def test_invalid_options_of_a_fix_test_are_named(run_json, simulated, options, expected):
    assert expected in run_json(f"replay a.bundle {options}", 2)["error"]


def test_direct_result_precedes_a_test_that_times_out(simulated, monkeypatch, capsys):
    outputs = []

    def wait_forever(*_, **__):
        outputs.append(capsys.readouterr().out)
        signal.pause()

    monkeypatch.setattr("forkhunt.triage.verification.replay.verify_fix", wait_forever)
    Path("right.wasm").write_bytes(create_stub(0xAA))
    arguments = "replay a.bundle --builds campaign.toml --timeout 5s --expect fixed"
    assert run_command(arguments.split()) == 125
    assert "Reproduced in 0 of 1 replays." in outputs[0]
    assert "Inconclusive: the test did not finish within 5s." in capsys.readouterr().out


def test_long_replay_of_a_stored_scenario_shows_progress(simulated, monkeypatch, capsys):
    has_printed = threading.Event()

    def write_line(text):
        if "bindings of a stored scenario: 1" in text:
            has_printed.set()

    def wait_for_progress(*_):
        assert has_printed.wait(60)
        return TrialResult((FixReason("same_cause"),))

    monkeypatch.setattr("forkhunt.cli.progress.MAX_INTERVAL_S", 0.01)
    monkeypatch.setattr("forkhunt.cli.progress._write_line", write_line)
    monkeypatch.setattr(TrialRunner, "replay_run", wait_for_progress)
    Path("right.wasm").write_bytes(create_stub(0xAA))
    assert (
        run_command(
            ["replay", "a.bundle", "--builds", "campaign.toml", "--expect", "fixed", "--jobs", "1"],
            shows_progress=True,
        )
        == 1
    )


def test_timeout_that_a_callback_loses_gives_no_fix(run_json, simulated, monkeypatch):
    def lose_timeout(*_):
        with suppress(BaseException):
            signal.pause()
        return FixResult("fixed")

    monkeypatch.setattr("forkhunt.triage.verification.replay.verify_bundle", lose_timeout)
    Path("right.wasm").write_bytes(create_stub(0xAA))
    result = run_json("replay a.bundle --builds campaign.toml --timeout 0.5s --expect fixed", 125)
    assert [reason["code"] for reason in result["reasons"]] == ["timeout"]


def test_log_shows_one_node_and_cannot_control_the_terminal(run_text, simulated):
    output = run_text("replay a.bundle --log 2")
    assert output.count("hello \\x1b[2J") == 1
    assert "\x1b" not in output


def test_trace_streams_up_to_the_stop_event(run_text, run_json, simulated):
    steps = [json.loads(line) for line in run_text("replay a.bundle --trace -").splitlines()]
    assert {step["node"]: step["outputs"][0]["value"][:2] for step in steps} == {
        0: "aa",
        1: "aa",
        2: "bb",
        3: "aa",
    }
    stopped = run_json(f"replay a.bundle --trace trace.jsonl --stop-at {steps[1]['event_count']}")
    assert stopped["ending"] == "stopped"
    assert [json.loads(line) for line in Path("trace.jsonl").read_text().splitlines()] == steps[:2]


def test_trap_gives_a_report_bundle_with_a_backtrace(run_text, run_json):
    Path("right.wasm").write_bytes(create_stub(0xAA, epilogue="call $faulty_function"))
    assert not run_json("simulate campaign.toml scenario.toml --output a.bundle")["diverged"]
    output = run_text("replay a.bundle")
    assert "Client failure of right, node 2" in output
    assert "faulty_function" in output
    assert run_json("explain a.bundle")["report"]["kind"] == "client_failure"


@pytest.mark.parametrize(
    ("stub", "kind"),
    [(create_stub(0xAA, epilogue="call $faulty_function"), "client_failure"), (create_stub(None), "stall")],
    ids=["trap", "halt"],
)
def test_minimized_report_replays_and_explains(run_json, monkeypatch, stub, kind):
    Path("right.wasm").write_bytes(stub)
    run_json("simulate campaign.toml scenario.toml --output a.bundle")
    monkeypatch.setattr(Nerova, "version", 2)
    assert "no minimized scenario" in run_json("replay a.bundle --minimized", 2)["error"]
    result = run_json("minimize a.bundle --output b.bundle")
    assert (result["atom_count"], result["minimized_atom_count"]) == (1, 0)
    monkeypatch.setattr(Nerova, "version", 3)
    for options in ("--minimized", ""):
        assert run_json(f"replay b.bundle --repeat 2 {options}")["reproduced_count"] == 2
    for options, is_minimized in (("", True), ("--original", False)):
        result = run_json(f"explain b.bundle {options}")
        assert (result["report"]["kind"], result["minimized"]) == (kind, is_minimized)
        assert ("skew" in result["scenario"]) != is_minimized


@pytest.mark.parametrize(("kind", "exit_code"), [("self_contradiction", 3), ("nondeterminism", 2)])
def test_report_that_no_run_shows_is_not_minimized(run_json, simulated, kind, exit_code):
    bundle = read_bundle(Path("a.bundle"))
    report = Report(kind, "left", "left", "message", bundle.original.scenario)
    write_bundle(Path("a.bundle"), dataclasses.replace(bundle, original=None, report=report))
    assert kind in run_json("minimize a.bundle --output b.bundle", exit_code)["error"]
    assert not Path("b.bundle").exists()


def test_minimized_bundle_replays_and_explains(run_text, run_json, simulated):
    assert "no minimized scenario" in run_json("replay a.bundle --minimized", 2)["error"]
    result = run_json("minimize a.bundle --output b.bundle")
    assert (result["atom_count"], result["minimized_atom_count"]) == (1, 0)
    assert run_json("replay b.bundle --minimized")["reproduced_count"] == 1
    assert run_json("replay b.bundle")["trace_digest"] == simulated["trace_digest"]
    output = run_text("explain b.bundle")
    for expected in ("Divergence at height 1", "bb" * 32 + "  right", "First difference", "it starts. Then:"):
        assert expected in output


@pytest.mark.parametrize("kept_fraction", [0, 0.6])
@pytest.mark.parametrize(
    ("name", "command_line"),
    [
        ("right.wasm", "simulate campaign.toml scenario.toml"),
        ("right.wasm", "clients check right.wasm"),
        ("campaign.toml", "simulate campaign.toml scenario.toml"),
        ("campaign.toml", "replay a.bundle --builds campaign.toml"),
        ("scenario.toml", "simulate campaign.toml scenario.toml"),
        ("a.bundle", "replay a.bundle"),
        ("a.bundle", "explain a.bundle"),
        ("a.bundle", "minimize a.bundle --output b.bundle"),
    ],
)
def test_truncated_file_is_named_and_exits_with_2(run_json, simulated, name, command_line, kept_fraction):
    content = Path(name).read_bytes()
    Path(name).write_bytes(content[: int(len(content) * kept_fraction)])
    assert name in run_json(command_line, 2)["error"]


def test_check_passes_a_reference_client(run_json, clean_builds):
    result = run_json(f"clients check {clean_builds / 'c.wasm'}")
    assert [check["passed"] for check in result["checks"]] == [True] * 6


@pytest.mark.parametrize(
    ("stub", "problem"),
    [
        (create_stub(0xAA), "finalized 1 of 6 heights"),
        (create_stub(0, "call $faulty_function"), "faulty_function"),
    ],
    ids=["stall", "trap"],
)
def test_check_says_what_is_wrong(run_json, stub, problem):
    Path("right.wasm").write_bytes(stub)
    assert problem in run_json("clients check right.wasm", 1)["checks"][-1]["problem"]


def rewrite_manifest(path: Path, manifest: dict) -> None:
    with zipfile.ZipFile("b.bundle") as source, zipfile.ZipFile(path, "w") as target:
        for name in source.namelist():
            target.writestr(name, json.dumps(manifest) if name == "manifest.json" else source.read(name))


@pytest.fixture
def manifest(run_json, simulated) -> dict:
    run_json("minimize a.bundle --output b.bundle")
    with zipfile.ZipFile("b.bundle") as archive:
        return json.loads(archive.read("manifest.json"))


class TagCollector(HTMLParser):
    def __init__(self, page: str) -> None:
        super().__init__()
        self.names: set[str] = set()
        self.feed(page)

    def handle_starttag(self, tag, attributes):
        self.names |= {tag, *(name for name, _ in attributes)}


def assert_is_inert(output: str) -> None:
    assert all(character.isprintable() for character in output.replace("\n", ""))
    assert not any(line.startswith("verdict") for line in output.splitlines())


def test_log_and_symbol_names_stay_text(run_text):
    name = "".join(f"\\{byte:02x}" for byte in HOSTILE_TEXT.encode())
    stub = create_stub(
        0xAA, epilogue="call $faulty_function", annotation=f'(@name "{name}")', log=HOSTILE_TEXT.encode()
    )
    Path("right.wasm").write_bytes(stub)
    for command_line in (
        "simulate campaign.toml scenario.toml --output a.bundle",
        "replay a.bundle --log 2",
        "replay a.bundle --trace -",
        "explain a.bundle --html page.html",
    ):
        output = run_text(command_line)
        assert "<script>" in output
        assert_is_inert(output)
    page = Path("page.html").read_text()
    assert page.count("&lt;script&gt;") >= 3
    assert_is_inert(page)
    assert TagCollector(page).names.isdisjoint({"script", "img", "src", "href", "onerror"})


def test_text_of_a_bundle_stays_text(run_text, manifest):
    manifest["cause"]["summary"] = manifest["finding_id"] = HOSTILE_TEXT
    manifest["builds"][HOSTILE_TEXT] = manifest["builds"]["left"]
    rewrite_manifest(Path("c.bundle"), manifest)
    assert_is_inert(run_text("explain c.bundle --html page.html"))
    assert TagCollector(Path("page.html").read_text()).names.isdisjoint({"script", "img", "onerror"})


def test_edited_manifest_never_causes_an_internal_error(manifest, capsys):
    values = [None, -1, 0, 2, 2**63, 2**64, "", "\0", "left", Raft.name, "e30=", [], [[]], {}, True]
    tables = [
        manifest,
        manifest["builds"],
        manifest["builds"]["left"],
        manifest["minimized"],
        manifest["cause"],
    ]

    @settings(max_examples=150, deadline=None, derandomize=True, database=None)
    @given(
        st.sampled_from([(index, key) for index, table in enumerate(tables) for key in table]),
        st.sampled_from(values),
    )
    def check_edit(slot: tuple[int, str], value: object) -> None:
        table, key = tables[slot[0]], slot[1]
        table[key], original = value, table[key]
        rewrite_manifest(Path("c.bundle"), manifest)
        table[key] = original
        for command_line in ("explain c.bundle --html page.html", "replay c.bundle --minimized"):
            assert run_command(command_line.split()) in (0, 2, 3), capsys.readouterr().err

    check_edit()


def test_any_outbox_can_be_traced_and_explained(simulated, capsys):
    """Headers have any length, so records overlap, overrun the outbox, or end in the middle of a field."""
    headers = st.builds(
        abi.RECORD_HEADER.pack,
        st.integers(16, 23),
        st.sampled_from([0, 1, 16, 0xFFFF]),
        st.sampled_from([0, 1, 8, 16, 17, 24, 2**31, 2**32 - 1]),
    )
    words = st.sampled_from([0, 1, 2, 8, 1 << 32, 2**63, 2**64 - 1]).map(
        lambda word: word.to_bytes(8, "little")
    )

    @settings(max_examples=60, deadline=None, derandomize=True, database=None)
    @given(st.lists(st.tuples(headers, st.lists(words, max_size=3)), max_size=3), st.integers(0, 7))
    def check_outbox(records: list[tuple[bytes, list[bytes]]], cut_length: int) -> None:
        outbox = b"".join(header + b"".join(payload) for header, payload in records)
        Path("right.wasm").write_bytes(create_stub(None, outbox=outbox[: len(outbox) - cut_length]))
        for command_line in (
            "simulate campaign.toml scenario.toml --output a.bundle",
            "replay a.bundle --trace trace.jsonl",
            "explain a.bundle --html page.html",
        ):
            assert run_command(command_line.split()) == 0, capsys.readouterr().err

    check_outbox()


def replace_build(bundle: Bundle, content: bytes) -> Bundle:
    """Replace the last build, so that a valid one precedes it."""
    Path("other.wasm").write_bytes(content)
    build = Build(compute_file_digest(Path("other.wasm")), "wasm", Path("other.wasm"))
    return dataclasses.replace(bundle, builds={**bundle.builds, "right": build})


@pytest.mark.parametrize("command", ["replay", "explain", "minimize --output c.bundle"])
@pytest.mark.parametrize(
    ("edit_bundle", "message", "extracts_builds"),
    [
        (lambda bundle: replace_build(bundle, bytes(1 << 20)), "'right' is not a wasm build", False),
        (lambda bundle: dataclasses.replace(bundle, protocol="unknown"), "unknown protocol", False),
        (lambda bundle: dataclasses.replace(bundle, protocol="raft"), "expected 'raft'", False),
        (
            lambda bundle: dataclasses.replace(bundle, builds={"left": bundle.builds["left"]}),
            "no build",
            False,
        ),
        (lambda bundle: replace_build(bundle, b"\0asm" + bytes(1 << 20)), "corrupt or unsupported", True),
        (lambda bundle: replace_build(bundle, wat2wasm("(module)")), "does not export", True),
    ],
)
def test_refused_bundle_leaves_no_file(
    run_json, simulated, monkeypatch, tmp_path, command, edit_bundle, message, extracts_builds
):
    write_bundle(Path("b.bundle"), edit_bundle(read_bundle(Path("a.bundle"))))
    (tmp_path / "storage").mkdir()
    monkeypatch.setenv("FORKHUNT_CACHE_DIR", str(tmp_path / "storage"))
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path / "storage"))
    extract_builds = Mock(wraps=opened_bundle.extract_builds)
    monkeypatch.setattr(opened_bundle, "extract_builds", extract_builds)
    assert message in run_json(f"{command} b.bundle", 2)["error"]
    assert extract_builds.called == extracts_builds
    assert list((tmp_path / "storage").iterdir()) == []


def test_replay_does_not_parse_a_build_that_is_already_compiled(run_json, simulated, monkeypatch):
    monkeypatch.setattr("forkhunt.runtimes.wasm.rewriter.rewrite_module", Mock(side_effect=AssertionError))
    assert run_json("replay a.bundle")["reproduced_count"] == 1
