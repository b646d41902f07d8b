"""An ordinary gdb on `forkhunt debug`, for C, Go and Rust."""

import json
import re
import subprocess
import sys
from functools import cache
from pathlib import Path

import pytest

from forkhunt.builder.recipes import CLIENTS_DIRECTORY
from forkhunt.builder.toolchains import run_with_toolchain
from forkhunt.cli.main import run_command
from forkhunt.files.loading import load_campaign
from forkhunt.files.native.archive import pack_executable

pytestmark = pytest.mark.slow


SOURCES = Path(__file__).with_name("debugged")
# C and Rust are position-independent, and dynamically linked.
COMMANDS = {
    "c": ("zig", 'cc -g -O0 -pthread chain.c -o "$OUTPUT"'),
    "go": ("go", 'go build -gcflags="-N -l" -o "$OUTPUT" chain.go'),
    "rs": ("rust", 'rustc -g chain.rs -o "$OUTPUT"'),
}
CAMPAIGN = """\
version = 1
protocol = "daemon"
daemon.log.finalized = 'finalized (?P<height>\\d+) (?P<value>\\S+)'
builds.good = {{ path = "build", runtime = "native", daemon.environment.BUG = "none" }}
builds.bad = {{ path = "build", runtime = "native", daemon.environment.BUG = "{bug}" }}
"""
SCENARIO = (
    'version = 1\nprotocol = "daemon"\nheights = 5\nclients = ["good", "bad", "good"]\nstakes = [1, 1, 1]\n'
)
# The values of heights 1 and 2.
FIRST_VALUE, SECOND_VALUE = 218, 6760


@pytest.fixture(scope="module")
def create_bundle(tmp_path_factory):
    @cache
    def create(language, bug="value", rules=""):
        directory, (toolchain, command) = tmp_path_factory.mktemp(language), COMMANDS[language]
        result = run_with_toolchain(
            toolchain, command, SOURCES, {"OUTPUT": str(directory / "program")}, print
        )
        assert result.returncode == 0, result.stdout
        (directory / "build").write_bytes(pack_executable(directory / "program"))
        (directory / "campaign.toml").write_text(CAMPAIGN.format(bug=bug))
        (directory / "scenario.toml").write_text(SCENARIO + rules)
        paths = [str(directory / name) for name in ("campaign.toml", "scenario.toml", "bundle")]
        assert run_command(["simulate", *paths[:2], "--output", paths[2]]) == 0
        return paths[2]

    return create


def find_line(language, comment):
    lines = (SOURCES / f"chain.{language}").read_text().splitlines()
    return f"chain.{language}:{1 + next(index for index, line in enumerate(lines) if comment in line)}"


def run_gdb(bundle, *commands, options=()):
    """Return what `debug` printed, and gdb's output. Exit code 0 says that no output changed."""
    arguments = [
        sys.executable,
        "-m",
        "forkhunt",
        "debug",
        bundle,
        "--listen",
        "127.0.0.1:0",
        "--json",
        *options,
    ]
    with subprocess.Popen(arguments, stdout=subprocess.PIPE, text=True) as server:
        try:
            start = json.loads(server.stdout.readline())
            commands = "set debuginfod enabled off", f"target remote {start['address']}", *commands
            gdb = ["gdb", "-nx", "-batch", *(item for command in commands for item in ("-ex", command))]
            output = subprocess.run(gdb, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout
            print(output)
            assert server.wait() == 0
        finally:
            server.kill()
    return start, output


def list_values(output):
    return [int(value) for value in re.findall(r"^\$\d+ = (-?\d+)$", output, re.MULTILINE)]


@pytest.mark.parametrize("language", COMMANDS)
def test_source_breakpoints_variables_and_reverse_continue(create_bundle, language):
    function = "main.computeValue" if language == "go" else find_line(language, "height == 3")
    start, output = run_gdb(
        create_bundle(language),
        *(f"break {find_line(language, 'faulty line')}", "continue", "print value", "next", "print value"),
        *("delete", f"break {function}", "reverse-continue", "print height"),
        *("reverse-continue", "print previous", "reverse-continue", "print height", "reverse-continue"),
        *("continue", "continue", "print height", "monitor where", "delete", "continue"),
    )
    correct_value = SECOND_VALUE * 31 + 3
    assert (start["node"], start["client"]) == (1, "bad")
    assert list_values(output) == [correct_value, correct_value + 1000, 3, FIRST_VALUE, 1, 2]
    assert re.search(r"Node 1 is at 20\d ms", output)
    assert (
        output.count("No more reverse-execution history") + output.count("Reached end of recorded history")
        == 2
    )


def test_reverse_steps_undo_steps_also_across_a_system_call(create_bundle):
    steps = ["stepi", "print (long)$pc"] * 40
    _, output = run_gdb(create_bundle("c"), "break clock_nanosleep", "continue", "delete", *steps, *(
        command.replace("stepi", "reverse-stepi") for command in steps[2:]
    ))  # fmt: skip
    addresses = list_values(output)
    assert addresses[40:] == addresses[38::-1]


def test_next_waits_for_its_own_thread_and_conditions_work_in_reverse(create_bundle):
    _, output = run_gdb(
        create_bundle("c"),
        *(
            f"tbreak {find_line('c', 'sleeping line')}",
            "continue",
            "next",
            "print height",
            "thread apply all bt",
        ),
        *("break compute_value if height == 1", "reverse-continue", "print previous"),
    )
    assert list_values(output) == [4, 7]
    assert "in count_ticks" in output


def test_stops_at_the_instruction_that_crashes(create_bundle):
    _, output = run_gdb(
        create_bundle("c", "crash"), "continue", "print height", "break compute_value", "reverse-continue"
    )
    assert "Node 1 has failed: terminated by SIGSEGV" in output
    assert re.search(rf"SIGSEGV.*\n.*compute_value.* at {find_line('c', 'crashing line')}", output)
    assert list_values(output) == [3]
    assert "Breakpoint 1, compute_value (height=3" in output


def test_run_cannot_be_changed(create_bundle):
    commands = (
        "break compute_value",
        "continue",
        "set variable height = 9",
        "set $rip = 0",
        "print height",
        "delete",
    )
    _, output = run_gdb(create_bundle("c"), *commands, "continue")
    assert "Cannot access memory" in output
    assert "Could not write register" in output
    assert list_values(output) == [3]


def test_at_selects_the_instance_after_a_restart(create_bundle):
    bundle = create_bundle("c", rules='rules = [{ action = "crash", at = { time_ms = 150 }, nodes = [1] }]')
    commands = "break compute_value", "continue", "print height", "monitor where", "continue"
    _, before = run_gdb(bundle, *commands, options=("--node", "1", "--at", "1"))
    _, after = run_gdb(bundle, "reverse-continue", *commands)
    assert list_values(before) == list_values(after) == [1]
    assert re.search(r"Node 1 is at 10\d ms", before)
    assert re.search(r"Node 1 is at 35\d ms", after)


def test_webassembly_finding_continues_on_the_native_build(build_clients, tmp_path, capsys):
    name, bundle = "lock-round-zero", str(tmp_path / "bundle")
    arguments = (
        str(build_clients([name]) / "campaign.toml"),
        str(CLIENTS_DIRECTORY / "bugs" / name / "witness.toml"),
    )
    assert run_command(["simulate", *arguments, "--output", bundle]) == 0
    assert run_command(["debug", bundle, "--listen", "127.0.0.1:0"]) == 2
    assert "give the client's native build, as in --build go=FILE" in capsys.readouterr().err
    native = load_campaign(build_clients([name], runtime="native") / "campaign.toml")[1]["go"].path
    _, output = run_gdb(bundle, "break consensus.go:49", "continue", options=("--build", f"go={native}"))
    assert re.search(r"Breakpoint 1, .*\(\*Node\).* at .*consensus\.go:49", output)


def test_native_build_among_webassembly_ones_stops_where_it_executes_the_block(build_clients, tmp_path):
    """The node's timers do not expire in its shadows, so those omit an earlier vote without any bug."""
    name, bundle = "memo-size-cap", str(tmp_path / "bundle")
    campaign, witness = build_clients([name]) / "campaign.toml", CLIENTS_DIRECTORY / "bugs" / name
    assert run_command(["simulate", str(campaign), str(witness / "witness.toml"), "--output", bundle]) == 0
    native = load_campaign(build_clients([name], runtime="native") / "campaign.toml")[1]["rust"].path
    start, _ = run_gdb(bundle, options=("--build", f"rust={native}"))
    # The node prevotes at 140 ms, and finalizes height 1 at 240 ms.
    assert (start["client"], start["time_ms"]) == ("rust", 240)


@pytest.mark.parametrize(
    ("options", "message"),
    [(("--node", "3"), "expected a node from 0 to 2"), (("--listen", "1234"), "expected HOST:PORT")],
)
def test_wrong_option_is_an_error(create_bundle, capsys, options, message):
    assert run_command(["debug", create_bundle("c"), "--listen", "127.0.0.1:0", *options]) == 2
    assert message in capsys.readouterr().err


def test_continues_to_the_exit_of_a_graceful_stop_and_back(create_bundle):
    rules = 'rules = [{ action = "crash", at = { time_ms = 150 }, nodes = [1], grace_ms = 50 }]'
    commands = "continue", "info threads", "break compute_value", "reverse-continue", "print height"
    _, output = run_gdb(create_bundle("c", rules=rules), *commands, options=("--node", "1", "--at", "1"))
    assert list_values(output) == [1]
