"""A host that cannot run clients is refused in one line, and its limits never decide a result."""

import errno
import os
import platform
import re
import secrets
import subprocess
import sys
import tomllib
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec import structs
from packaging.requirements import Requirement
from wasm_harness import assemble_client, write_build

from forkhunt.cli.main import run_command
from forkhunt.engine.local import create_engine
from forkhunt.files.host import HostError, check_system
from forkhunt.model import abi
from forkhunt.model.errors import InputError
from forkhunt.model.scenario import Scenario
from forkhunt.runtimes.loader import load_runtime
from forkhunt.triage.replay.reproduction import create_reproduction

pytestmark = pytest.mark.slow


ROOT = Path(__file__).parents[2]
BUNDLE = str(ROOT / "tests/formats/bundles/simulator-1/fork.bundle")
MAIN = "from forkhunt.cli.main import main; main()"
WIDE_CALL = "(drop (call $recurse (i32.const 400)))"
RECURSION = """
import sys
from pathlib import Path
from wasm_harness import load_file, run_step
instance = load_file(Path(sys.argv[1])).start(1)
run_step(instance)
print(instance.get_failure())
"""


def run_with_limit(limit, program, *arguments):
    command = ["bash", "-c", f'ulimit {limit} && exec "$@"', "bash", sys.executable, "-c", program]
    return subprocess.run([*command, *arguments], capture_output=True, text=True, cwd=Path(__file__).parent)


def assert_refusal(capsys, arguments, expected_text):
    assert run_command(arguments) == 2
    (line,) = capsys.readouterr().err.splitlines()
    assert expected_text in line


@pytest.mark.parametrize(
    ("system", "machine"), [("Darwin", "arm64"), ("Windows", "AMD64"), ("Linux", "riscv64")]
)
def test_other_system_is_refused(monkeypatch, capsys, system, machine):
    monkeypatch.setattr(platform, "system", lambda: system)
    monkeypatch.setattr(platform, "machine", lambda: machine)
    assert_refusal(capsys, ["replay", BUNDLE], f"this host is {system} on {machine}")
    assert run_command(["--version"]) == 0


def test_aarch64_is_accepted_and_needs_no_x86_package(monkeypatch):
    monkeypatch.setattr(platform, "machine", lambda: "aarch64")
    check_system()
    dependencies = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]["dependencies"]
    for lines in (dependencies, (ROOT / "requirements.txt").read_text().splitlines()):
        (marker,) = [Requirement(line).marker for line in lines if line.startswith("iced-x86")]
        assert marker.evaluate({"platform_machine": "x86_64"})
        assert not marker.evaluate({"platform_machine": "aarch64"})


def test_every_module_loads_and_a_bundle_replays_without_the_x86_package():
    program = f"""
import importlib, pkgutil, sys, forkhunt
sys.modules["iced_x86"] = None
for module in pkgutil.walk_packages(forkhunt.__path__, "forkhunt."):
    if module.name != "forkhunt.__main__":
        importlib.import_module(module.name)
{MAIN}
"""
    result = subprocess.run([sys.executable, "-c", program, "replay", BUNDLE], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr


def test_missing_x86_package_is_reported_in_one_line(monkeypatch, capsys):
    monkeypatch.setitem(sys.modules, "iced_x86", None)
    monkeypatch.setattr("forkhunt.cli.replay.run_replay", lambda: __import__("iced_x86"))
    assert_refusal(capsys, ["replay"], "native builds need Linux on x86_64")


@pytest.mark.parametrize(
    ("limit", "arguments"),
    [
        ("-v 16777216", ["replay", BUNDLE]),
        ("-v 300000", ["clients", "check", "absent.wasm"]),
        ("-d 1000000", ["run", "absent.toml"]),
        ("-s 1024", ["worker"]),
    ],
)
def test_resource_limit_is_refused(limit, arguments):
    result = run_with_limit(limit, MAIN, *arguments)
    option, size = limit.split()
    assert result.returncode == 2
    assert re.fullmatch(f".*limited to {size} KiB.*`ulimit {option} .*\n", result.stderr)


def test_help_ignores_resource_limits():
    assert run_with_limit("-s 1024", MAIN, "replay", "--help").returncode == 0


def test_stack_limit_does_not_decide_the_result_of_a_recursion(tmp_path):
    build = write_build(tmp_path, assemble_client("(call $recurse)", "(func $recurse (call $recurse))"))
    assert run_with_limit("-s 8192", RECURSION, build.path).stdout.startswith("call stack exhausted")
    assert "HostError: the stack is limited" in run_with_limit("-s 1024", RECURSION, build.path).stderr


# These mock the kernel's answers: a mount needs privileges, and root ignores permission bits.
@pytest.mark.parametrize("exists", [False, True])
def test_read_only_cache_is_refused(tmp_path, monkeypatch, capsys, exists):
    def refuse_directory(*_):
        raise OSError(errno.EROFS, os.strerror(errno.EROFS))

    directory = tmp_path if exists else tmp_path / "absent"
    monkeypatch.setenv("FORKHUNT_CACHE_DIR", str(directory))
    monkeypatch.setattr(os, "mkdir", refuse_directory)
    monkeypatch.setattr(os, "access", lambda _, mode: not mode & os.W_OK)
    assert_refusal(capsys, ["replay", BUNDLE], f"{directory} is not writable; set FORKHUNT_CACHE_DIR")


def test_noexec_cache_is_refused(tmp_path, temporary_cache, monkeypatch, capsys):
    monkeypatch.setattr(os, "statvfs", lambda _: SimpleNamespace(f_flag=os.ST_NOEXEC))
    assert_refusal(capsys, ["run", "absent.toml"], "noexec mount; set FORKHUNT_CACHE_DIR")
    with pytest.raises(HostError, match="noexec"):
        load_runtime(write_build(tmp_path, assemble_client("")))


@pytest.mark.parametrize("values", ["01", "10"])
def test_wasmtime_variable_changes_neither_a_run_nor_the_cache(tmp_path, values):
    # The random custom section defeats the cache.
    build = write_build(
        tmp_path, assemble_client("unreachable") + b"\0\x21\x20" + secrets.token_hex(16).encode()
    )
    command = [sys.executable, "-c", RECURSION, build.path]
    outputs = {
        subprocess.check_output(
            command, cwd=Path(__file__).parent, env=os.environ | {"WASMTIME_BACKTRACE_DETAILS": value}
        )
        for value in values
    }
    assert [b"unreachable" in output for output in outputs] == [True]


def format_wide_recursion():
    # 400 frames are charged 1.7 of 2 MiB, but each keeps 4,000 operands live across its call.
    loads = " ".join(f"(i64.load (i32.const {8 * index}))" for index in range(4000))
    return f"""(func $recurse (param $depth i32) (result i64)
        (if (i32.eqz (local.get $depth)) (then (return (i64.const 0))))
        {loads} (call $recurse (i32.sub (local.get $depth) (i32.const 1))) {"(i64.rotl) " * 4000})"""


def format_multi_value_recursion():
    # Two bytes of code put 999 operands on the stack, so 400 frames are charged 80 KiB and need 350 MB.
    # The branch with those operands never runs, and only sizes the frame.
    types = "i64 " * 999
    return f"""(func $produce (result {types}) {"(i64.load (i32.const 0)) " * 999})
        (func $consume (param {types} i64) (result i64) (local.get 999))
        (func $recurse (param $depth i32) (result i64)
        (if (i32.eqz (local.get $depth)) (then (return (i64.const 0))))
        (if (i32.ge_s (local.get $depth) (i32.const 0))
            (then (return (call $recurse (i32.sub (local.get $depth) (i32.const 1))))))
        {"(call $produce) " * 110} (call $recurse (i32.const 0)) {"(call $consume) " * 110})"""


def run_recursion(tmp_path, functions):
    build = write_build(tmp_path, assemble_client(WIDE_CALL, functions))
    return run_with_limit("-s 8192", RECURSION, build.path)


def test_stack_limit_of_the_host_is_no_client_failure(tmp_path):
    result = run_recursion(tmp_path, format_multi_value_recursion())
    assert result.stdout == ""
    assert "HostLimitError: a WebAssembly build has frames" in result.stderr


def write_finalizing_build(directory, value, timer_code=""):
    """Each step finalizes `value` at height 1 and sets a timer. The second step first runs `timer_code`."""
    outbox = abi.encode_record(abi.FINALIZE, 0, abi.FINALIZE_HEADER.pack(1, 24, 0) + value * 24)
    outbox += abi.encode_record(abi.SET_TIMER, 0, (500).to_bytes(8, "little"))
    data = "".join(f"\\{byte:02x}" for byte in outbox)
    step = f"(if (global.get $has_started) (then {timer_code})) (global.set $has_started (i32.const 1))"
    declarations = f'(data (i32.const 0) "{data}") (global $has_started (mut i32) (i32.const 0))'
    return write_build(
        directory, assemble_client(step, declarations + format_multi_value_recursion() * bool(timer_code))
    )


def test_stack_limit_of_the_host_keeps_an_earlier_divergence(tmp_path):
    builds = {"a": write_finalizing_build(tmp_path, b"a")}
    builds["b"] = write_finalizing_build(tmp_path, b"b", WIDE_CALL)
    engine = create_engine("nerova", builds)
    scenario = Scenario(version=1, protocol="nerova", heights=2, clients=("a", "a", "b"), stakes=(1, 1, 1))
    result = engine.simulator.run(scenario)
    assert ([item.height for item in result.divergences], result.failures) == ([1], ())
    assert engine.simulator.resume(scenario, [1]).divergences == result.divergences
    with pytest.raises(InputError, match="has frames"):
        engine.simulator.run(structs.replace(scenario, clients=("b", "b", "b")))

    candidate = create_reproduction(scenario, result, result.divergences[0])
    analysis = engine.analyze(candidate, ())
    assert engine.confirm(analysis.minimized, 3).reproduced_count == 3
    assert not any(report.kind == "client_failure" for report in engine.take_observations().reports)
    # This stands for a host on which the recursion succeeds.
    other = create_engine("nerova", builds | {"b": write_finalizing_build(tmp_path, b"b")})
    assert other.confirm(candidate, 3).reproduced_count == 3
    other_result = other.simulator.run(scenario)
    other_candidate = create_reproduction(scenario, other_result, other_result.divergences[0])
    assert engine.confirm(other_candidate, 3).reproduced_count == 3


def test_recursion_within_the_portable_stack_limit_succeeds(tmp_path):
    assert run_recursion(tmp_path, format_wide_recursion()).stdout == "\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its frames have over 128 times their estimate")
def test_recursion_with_110_000_live_operands_succeeds(tmp_path):
    assert run_recursion(tmp_path, format_multi_value_recursion()).stdout == "\n"


COMPILATION = """
import re, sys
from pathlib import Path
from wasm_harness import load_file
for path in sys.argv[1:]:
    load_file(Path(path))
    # ru_maxrss would start at the peak of the parent process.
    print(re.search("VmHWM:[^0-9]*([0-9]+)", Path("/proc/self/status").read_text())[1])
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing limits the memory of a compilation")
def test_compilation_takes_at_most_200_mib_for_a_megabyte(tmp_path):
    # About 50 kB. Cranelift's memory grows with the product of the locals and the blocks.
    blocks = "(block (br_if 0 (i32.load (i32.const 0))))" * 3500
    reads = " ".join(f"(drop (local.get {index}))" for index in range(4000))
    paths = []
    for name, function in (
        ("small", "(func $run)"),
        ("large", f"(func $run (local {'i32 ' * 4000}) {blocks} {reads})"),
    ):
        (directory := tmp_path / name).mkdir()
        # The random custom section defeats the cache.
        module = assemble_client("(call $run)", function) + b"\0\x21\x20" + secrets.token_hex(16).encode()
        paths.append(write_build(directory, module).path)
    first_kib, second_kib = map(int, run_with_limit("-s 8192", COMPILATION, *paths).stdout.split())
    assert second_kib - first_kib <= 200 << 10
