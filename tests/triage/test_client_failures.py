"""A broken build gives a report, and the campaign goes on."""

import shutil

import pytest
import wasmtime

from forkhunt.model.failures import list_failure_frames
from forkhunt.model.scenario import Scenario
from forkhunt.model.scenario_codec import encode_scenario
from forkhunt.model.work import ExploreRequest, SearchOptions

pytestmark = pytest.mark.slow


STEPS = {
    "unreachable": "(unreachable)",
    "fuel": "(loop $again (br $again))",
    "memory": "(loop $next (br_if $next (i32.ge_s (memory.grow (i32.const 16)) (i32.const 0)))) unreachable",
}


@pytest.mark.parametrize("reason", STEPS)
def test_failing_build_is_reported_while_the_others_are_compared(clean_builds, load_engine, tmp_path, reason):
    directory = shutil.copytree(clean_builds, tmp_path / "builds")
    module = f"""(module (memory (export "memory") 3)
        (func (export "forkhunt_inbox") (result i32) (i32.const 0))
        (func (export "forkhunt_step") (param i32) (result i64) {STEPS[reason]} (i64.const 0)))"""
    (directory / "broken.wasm").write_bytes(wasmtime.wat2wasm(module))
    with (directory / "campaign.toml").open("a") as file:
        file.write('\n[builds.broken]\npath = "broken.wasm"\n')
    options = SearchOptions(node_counts=(8,), node_count_weights=(1,), heights=2)
    result = load_engine(directory).explore(ExploreRequest(1, 10**9, scenario_limit=12, options=options))
    failures = [report for report in result.reports if report.kind == "client_failure"]
    assert [report.client for report in failures] == ["broken"]
    assert reason in failures[0].message
    assert (result.statistics.scenario_count, result.candidates) == (12, ())
    assert result.statistics.compared_counts["go"] > result.statistics.compared_counts["broken"] == 0


def test_long_step_that_ends_is_reported_in_a_short_run(clean_builds, load_engine, tmp_path):
    directory = shutil.copytree(clean_builds, tmp_path / "builds")
    module = """(module (memory (export "memory") 3) (global $count (mut i32) (i32.const 100000000))
        (func (export "forkhunt_inbox") (result i32) (i32.const 0))
        (func (export "forkhunt_step") (param i32) (result i64)
            (loop $again
                (global.set $count (i32.sub (global.get $count) (i32.const 1)))
                (br_if $again (i32.gt_s (global.get $count) (i32.const 0))))
            (i64.const 0)))"""
    (directory / "c.wasm").write_bytes(wasmtime.wat2wasm(module))
    scenario = Scenario(version=1, protocol="nerova", heights=1, clients=("go", "c"), stakes=(9, 1))
    result = load_engine(directory).run_scenarios([encode_scenario(scenario)], ())
    assert result.statistics.client_failure_count == 1
    assert [(report.kind, report.client) for report in result.reports] == [("client_failure", "c")]


@pytest.mark.parametrize(
    ("message", "expected"),
    [
        (
            "trap in add\n  at check (a.c:3)\n  at add (a.c:9)\n  at step\n  at run\n  at main",
            ("  at check (a.c:3)", "  at add (a.c:9)", "  at step", "  at run"),
        ),
        ("out of fuel\n  at check (a.c:3)", ()),
        ("exit 2\nlog: started at main.go:4\nlog: panic: nil\nlog: /src/bond.go:17 +0x1d", ("bond.go:17",)),
        ("exit 1\nlog: cannot reach 10.0.0.1:80", ()),
    ],
)
def test_frames_locate_a_failure(message, expected):
    assert list_failure_frames(message) == expected
