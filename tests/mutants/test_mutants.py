"""The mutation benchmark's drawing, building, ground truth and failure conditions."""

import subprocess
import sys

import pytest
from msgspec.structs import replace

from benchmarks.mutants import product
from benchmarks.mutants.building import BASELINE_NAME, BuildCache
from benchmarks.mutants.drawing import draw_mutants, list_mutants
from benchmarks.mutants.ground_truth import GroundTruth, measure_ground_truth
from benchmarks.mutants.languages import LANGUAGES, REPOSITORY_ROOT
from benchmarks.mutants.operators import OPERATORS
from benchmarks.mutants.outcomes import Blocker, Outcome, convert_campaign_result
from benchmarks.mutants.reporting import get_attribution, list_failures
from benchmarks.mutants.running import Evaluation

pytestmark = pytest.mark.slow


SOURCES = {
    "c": "/* a < b */\nstatic int *compute(int a) {\n  if (a < 7 && a) { a += a; }\n}\n",
    "go": "package p // a < b\nfunc (n *Node) compute(a int) {\n  if a < 7 && b { a += a }\n}\n",
    "rust": "// a < b\nimpl Node { fn compute(a: u8) {\n  if a < 7 && b { a += a; }\n} }\n",
}


def find_mutant(client, **fields):
    return next(
        mutant
        for mutant in draw_mutants(client, 1)
        if all(getattr(mutant, name) == value for name, value in fields.items())
    )


@pytest.mark.parametrize("client", LANGUAGES)
def test_each_operator_applies_and_knows_its_location(client):
    mutants = list(list_mutants(client, "file", SOURCES[client].encode()))
    assert {mutant.operator for mutant in mutants} == set(OPERATORS)
    assert {(mutant.function, mutant.line) for mutant in mutants} == {("compute", 3)}
    assert {mutant.replacement for mutant in mutants if mutant.original == "7"} == {"6", "8"}


@pytest.mark.parametrize("client", LANGUAGES)
def test_the_draw_depends_only_on_the_seed(client):
    mutants = draw_mutants(client, 1)
    names = [mutant.name for mutant in mutants]
    script = (
        f"from benchmarks.mutants.drawing import *; print(*(m.name for m in draw_mutants({client!r}, 1)))"
    )
    assert (
        subprocess.check_output([sys.executable, "-c", script], cwd=REPOSITORY_ROOT, text=True).split()
        == names
    )
    assert [mutant.name for mutant in draw_mutants(client, 2)][:10] != names[:10]
    assert len(set(names)) == len(names) > 1000
    assert not [mutant.file for mutant in mutants if "test" in mutant.file or "/core/" not in mutant.file]


@pytest.mark.parametrize("client", LANGUAGES)
def test_a_drawn_mutant_changes_only_its_client_and_is_cached(client, tmp_path, monkeypatch):
    cache, candidates = BuildCache(tmp_path), draw_mutants(client, 1)[:10]
    selection = cache.select_mutants(candidates, 1, 1)
    [mutant] = selection.mutants
    for name in LANGUAGES:
        paths = [tmp_path / directory / f"{name}.wasm" for directory in (BASELINE_NAME, mutant.name)]
        assert (paths[0].read_bytes() != paths[1].read_bytes()) == (name == client)
    monkeypatch.delattr(product, "write_builds")
    assert cache.select_mutants(candidates, 1, 1) == selection


def test_uncompilable_and_identical_mutants_are_skipped(tmp_path):
    mutant = find_mutant("go", original="0")
    # The comment changes the Go build id, but no code.
    replacements = {"uncompilable": "0 0", "identical": "0/**/"}
    candidates = [replace(mutant, name=name, replacement=text) for name, text in replacements.items()]
    assert BuildCache(tmp_path).select_mutants(candidates, 1, 1) == ([], 1, 1)


def test_the_ground_truth_tells_a_trap_from_the_unpatched_builds(tmp_path):
    mutant = find_mutant("rust", function="apply_rules", operator="deleted_statement")
    mutant = replace(mutant, replacement="panic!();")
    BuildCache(tmp_path).build_mutant(mutant)
    baseline_directory = tmp_path / BASELINE_NAME
    assert measure_ground_truth(tmp_path / mutant.name, baseline_directory, 3).get_class() == "trap"
    assert measure_ground_truth(baseline_directory, baseline_directory, 3) == GroundTruth(3)


@pytest.mark.parametrize(
    ("truth", "verdict", "baseline_verdict", "failure_count"),
    [
        (GroundTruth(300, trap_count=1), "clean", "clean", 1),
        (GroundTruth(300, stall_count=7), "clean", "clean", 1),
        (GroundTruth(300, stall_count=6), "clean", "clean", 0),
        (GroundTruth(300, trap_count=1), "incomplete", "clean", 0),
        (GroundTruth(300, trap_count=1), "incomplete", "incomplete", 1),
        (GroundTruth(300), "error", "clean", 1),
    ],
)
def test_failure_conditions(truth, verdict, baseline_verdict, failure_count):
    mutant = next(list_mutants("c", "file", SOURCES["c"].encode()))
    evaluation = Evaluation(mutant, "patch", truth.get_class(), truth, Outcome(verdict, []))
    assert len(list(list_failures([evaluation], Outcome(baseline_verdict, [])))) == failure_count


def test_an_outcome_has_only_what_blocks_with_clients_and_locations():
    locations = [{"client": "c", "function": "compute", "file": "file", "line": 3}]
    result = {
        "verdict": "blocked",
        "findings": [{"clients": ["c"], "summary": "fork", "merged_into": None, "locations": locations}],
        "reports": [
            {"is_blocking": True, "kind": "stall", "client": "go", "message": "attributed"},
            {"is_blocking": False, "kind": "lag", "client": "rust", "message": "not attributed"},
        ],
        "reasons": [{"code": "finding"}, {"code": "report"}],
        "scenario_count": 1,
        "cpu_seconds": 1.0,
    }
    outcome = convert_campaign_result(result)
    assert outcome.blockers == [
        Blocker("finding", ["c"], "fork", locations),
        Blocker("stall", ["go"], "attributed"),
    ]
    mutant = next(list_mutants("c", "file", SOURCES["c"].encode()))
    assert get_attribution(Evaluation(mutant, "", "stall", GroundTruth(1), outcome)) == "names another client"
