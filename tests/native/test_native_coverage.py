"""Breakpoints give the coverage of an unmodified executable, and change no run."""

import json
from pathlib import Path

import pytest
from described_programs import CAMPAIGN, LOG_PATTERN, SCENARIO, format_crash
from msgspec import structs
from program_builds import PROGRAMS, build_program, compile_c, find_tool

from forkhunt.cli.main import run_command
from forkhunt.files.loading import load_campaign, load_scenario
from forkhunt.files.native.archive import pack_executable
from forkhunt.files.plugins import load_protocol
from forkhunt.observers.code_traces import TracingSimulator, collect_blocks, load_build_code, trace_run
from forkhunt.observers.native_coverage import NativeCoverage
from forkhunt.runtimes.native.blocks import load_native_blocks
from forkhunt.runtimes.work_clock import read_work
from forkhunt.simulator.publication import listen_to_runs
from forkhunt.simulator.simulator import create_simulator

pytestmark = pytest.mark.slow


HEADER = 'version = 1\nprotocol = "daemon"\n'
C_SOURCE, GO_SOURCE = PROGRAMS / "covered.c", PROGRAMS / "covered_go" / "main.go"
COMPILE_C = '"$PYTHON" -m ziglang cc -O1 -g "$SOURCE" -o "$OUTPUT" -target '
COMPILE_GO = 'go build -C "$SOURCE" -buildvcs=false -o "$OUTPUT" '
BUILDS = {
    "c": (C_SOURCE, COMPILE_C + "x86_64-linux-musl", "zig"),
    "c-pie": (C_SOURCE, COMPILE_C + "x86_64-linux-gnu.2.28 -fPIE -pie", "zig"),
    "go-stripped": (GO_SOURCE.parent, COMPILE_GO + "-trimpath -ldflags='-s -w'", "go"),
    "go-pie": (GO_SOURCE.parent, COMPILE_GO + "-buildmode=pie", "go"),
}


class CoveredDaemon:
    def __init__(self, directory, program, mode="plain"):
        (directory / "build").write_bytes(pack_executable(program))
        self.campaign_path = directory / "campaign.toml"
        self.campaign_path.write_text(f'{HEADER}{CAMPAIGN}arguments = ["{mode}"]\n{LOG_PATTERN}')
        self.scenarios = {}
        for name, rules in {"plain": "", "restart": format_crash()}.items():
            (directory / name).write_text(HEADER + SCENARIO + rules)
            self.scenarios[name] = load_scenario(directory / name)
        self.simulator = create_simulator(load_protocol("daemon"), load_campaign(self.campaign_path)[1])
        self.coverage = NativeCoverage(self.simulator)

    def run(self, name):
        """Run with coverage, and check that the task sees only one run, with the plain result and work."""
        published, first_work = [], read_work()
        with listen_to_runs(published.append):
            result = self.coverage.run(self.simulator.run, self.scenarios[name])
        second_work = read_work()
        assert result == self.simulator.run(self.scenarios[name])
        assert (result.ending, result.failures) == ("finished", ())
        assert read_work() - second_work == second_work - first_work
        assert [run.result for run in published] == [result]
        return self.coverage.get_coverage()["a"]


def list_comments(source: Path, code) -> list[str]:
    """Return the comments at the end of those lines of `source` that are in `code`."""
    numbers = {line for file, lines in code.lines.items() if file.endswith(source.name) for line in lines}
    lines = enumerate(source.read_text().splitlines(), 1)
    return [line.partition(" // ")[2] for number, line in lines if number in numbers and " // " in line]


@pytest.mark.parametrize("name", BUILDS)
def test_lines_and_functions_are_those_that_ran(tmp_path, name):
    daemon = CoveredDaemon(tmp_path, build_program(*BUILDS[name]))
    source = GO_SOURCE if name.startswith("go") else C_SOURCE
    assert list_comments(source, daemon.run("plain").executed) == ["always"]
    executed = daemon.run("restart").executed
    assert list_comments(source, executed) == ["after a restart", "always"]
    code = load_native_blocks(daemon.simulator.builds["a"]).lines.collect_all_code()
    assert list_comments(source, code - executed) == ["never"]
    [file] = [file for file in code.functions if file.endswith(source.name)]
    assert (code - executed).functions[file] - {"hash_file"} == {"repair"}
    assert set(code.lines) == {file}


@pytest.mark.parametrize("name", ["c-pie", "go-stripped"])
def test_trace_has_the_uncommon_blocks_of_each_instance(tmp_path, name):
    daemon = CoveredDaemon(tmp_path, build_program(*BUILDS[name]))
    source, scenario = GO_SOURCE if name.startswith("go") else C_SOURCE, daemon.scenarios["restart"]
    crash = scenario.rules[0]
    scenario = structs.replace(scenario, rules=(structs.replace(crash, nodes=(0, 1)),))
    tracer, lines = (
        TracingSimulator(daemon.simulator, ["a", "b"]),
        load_build_code(daemon.simulator, "a").lines,
    )
    result = tracer.run(scenario)
    comments = {
        (step.node, step.restart_count, comment)
        for step in result.code_steps
        for comment in list_comments(source, lines.collect_code(collect_blocks([step]).tolist()))
    }
    assert comments == {(0, 1, "after a restart"), (1, 1, "after a restart")}
    assert result.trace_digest == daemon.simulator.run(scenario).trace_digest
    assert tracer.run(scenario) == result
    # The campaign's coverage counts neither those runs, nor the ones that found the common blocks.
    assert list_comments(source, daemon.run("plain").executed) == ["always"]


def test_static_library_without_debug_information_is_left_out(tmp_path):
    script = f'{find_tool("gcc")} -static -O1 -g "$SOURCE" -o "$OUTPUT"'
    daemon = CoveredDaemon(tmp_path, build_program(C_SOURCE, script))
    assert list_comments(C_SOURCE, daemon.run("plain").executed) == ["always"]
    code = load_native_blocks(daemon.simulator.builds["a"]).lines.collect_all_code()
    # The cache can have the build of another checkout, with its path.
    functions = [(Path(file).name, names) for file, names in code.functions.items()]
    assert functions == [(C_SOURCE.name, {"hash_file", "main", "recover", "repair"})]


def test_executable_with_only_symbols_has_functions(tmp_path):
    script = f'{find_tool("gcc")} -O1 "$SOURCE" -o "$OUTPUT"'
    coverage = CoveredDaemon(tmp_path, build_program(C_SOURCE, script)).run("plain")
    [functions] = coverage.executed.functions.values()
    assert (coverage.line_count, "main" in functions, "repair" in functions) == (0, True, False)


def test_hits_belong_to_one_campaign(tmp_path):
    daemon = CoveredDaemon(tmp_path, build_program(*BUILDS["c"]))
    daemon.coverage.select_campaign("first")
    daemon.run("restart")
    daemon.coverage.select_campaign("first")
    assert "after a restart" in list_comments(C_SOURCE, daemon.run("plain").executed)
    daemon.coverage.select_campaign("second")
    # Triage runs scenarios like this, and does not count.
    daemon.simulator.run(daemon.scenarios["restart"])
    assert list_comments(C_SOURCE, daemon.run("plain").executed) == ["always"]


def test_program_that_hashes_its_file_sees_no_breakpoint(tmp_path):
    coverage = CoveredDaemon(tmp_path, build_program(*BUILDS["c"]), "hash_file").run("plain")
    assert "always" in list_comments(C_SOURCE, coverage.executed)


@pytest.mark.parametrize(
    ("mode", "expected"), [("read_code", "runs differently"), ("generate_code", "generates code")]
)
def test_program_that_uses_code_as_data_gets_no_coverage(tmp_path, mode, expected):
    daemon = CoveredDaemon(tmp_path, build_program(*BUILDS["c"]), mode)
    assert expected in daemon.run("plain").unavailable_reason
    assert not daemon.run("restart").executed


def test_go_program_whose_library_generates_code_has_coverage_and_traces(tmp_path):
    daemon = CoveredDaemon(tmp_path, build_program(*BUILDS["go-stripped"]), "generate_code")
    assert list_comments(GO_SOURCE, daemon.run("plain").executed) == ["always"]
    assert daemon.simulator.runtimes["a"].image.has_generated_code
    scenario = daemon.scenarios["restart"]
    assert trace_run(daemon.simulator, scenario, daemon.simulator.run(scenario))


def test_failure_that_a_breakpoint_causes_is_not_reported(tmp_path):
    daemon = CoveredDaemon(tmp_path, build_program(*BUILDS["c"]), "check_code")
    assert not daemon.run("plain").unavailable_reason
    assert "runs differently" in daemon.run("restart").unavailable_reason


def run_campaign(daemon, directory, capsys, *options):
    data_directory = str(directory / "data")
    command = ["run", str(daemon.campaign_path), "--data-dir", data_directory, "--jobs", "1"]
    run_command([*command, "--scenarios", "12"])
    capsys.readouterr()
    return run_command(["coverage", data_directory, *options]), capsys.readouterr()


def test_command_lists_the_unexecuted_code_of_selected_files(tmp_path, capsys):
    daemon = CoveredDaemon(tmp_path, build_program(*BUILDS["go-stripped"]))
    status, output = run_campaign(daemon, tmp_path, capsys, "--files", "*/main.go", "--json")
    functions = json.loads(output.out)["builds"]["a"]["unexecuted_functions"]
    assert status == 0
    assert (functions[-1]["function"], functions[-1]["file"]) == ("repair", "example.test/covered/main.go")
    assert "main" not in [function["function"] for function in functions]
    assert run_command(["coverage", str(tmp_path / "data"), "--files", "*.rs"]) == 2
    assert "no source file matches --files '*.rs'" in capsys.readouterr().err


def test_command_says_why_a_build_has_no_coverage(tmp_path, capsys):
    _, output = run_campaign(CoveredDaemon(tmp_path, compile_c(C_SOURCE)), tmp_path, capsys)
    assert "a: no coverage; its executable has no symbols" in output.out
