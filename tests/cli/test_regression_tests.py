"""An exported regression test fails on the faulty build and passes on a correct one, each alone."""

import json
from functools import cache

import pytest

from forkhunt.builder.recipes import CLIENTS_DIRECTORY
from forkhunt.cli.main import run_command
from forkhunt.files.loading import load_campaign

pytestmark = pytest.mark.slow


@pytest.fixture
def run(capsys):
    def run_with_json(*arguments):
        capsys.readouterr()
        return run_command([*map(str, arguments), "--json"]), json.loads(capsys.readouterr().out)

    return run_with_json


@pytest.fixture(scope="module")
def create_bundle(build_clients):
    @cache
    def create(bug):
        directory, witness = build_clients([bug]), CLIENTS_DIRECTORY / "bugs" / bug / "witness.toml"
        arguments = "simulate", directory / "campaign.toml", witness, "--output", directory / "bundle"
        assert run_command(list(map(str, arguments))) == 0
        return directory

    return create


def find_build(directory, client):
    return load_campaign(directory / "campaign.toml")[1][client].path


@pytest.mark.parametrize(
    ("bug", "client", "parts"),
    [
        ("expiry-signed", "c", ["steps"]),
        ("transaction-trailing-bytes", "c", ["steps"]),
        ("finalize-on-prevote-quorum", "c", ["scenario", "steps"]),
        ("lock-lost-on-restart", "rust", ["scenario"]),
    ],
)
def test_only_the_faulty_build_fails(run, create_bundle, clean_builds, tmp_path, bug, client, parts):
    faulty_builds = create_bundle(bug)
    exit_code, output = run("regression-test", "export", faulty_builds / "bundle", "--output-dir", tmp_path)
    assert (exit_code, output["client"], len(output["omissions"])) == (0, client, 2 - len(parts))
    assert sum(path.stat().st_size for path in tmp_path.iterdir()) < 200_000
    for builds, expected_code, status in (faulty_builds, 1, "failed"), (clean_builds, 0, "passed"):
        result = run("regression-test", "run", tmp_path, "--build", find_build(builds, client))
        assert result == (expected_code, {"status": status, "parts": dict.fromkeys(parts, status)})
        arguments = builds / "campaign.toml", tmp_path / "scenario.toml"
        assert run("simulate", *arguments, "--expect", "agreement")[0] == expected_code
        assert run("simulate", *arguments)[0] == 0


def test_fixed_build_gives_the_expected_outputs(run, create_bundle, clean_builds, tmp_path):
    faulty_builds = create_bundle("expiry-signed")
    export = "regression-test", "export", faulty_builds / "bundle", "--output-dir", tmp_path, "--build"
    exit_code, output = run(*export, f"go={find_build(clean_builds, 'go')}")
    assert (exit_code, output["error"]) == (
        2,
        "the faulty node runs 'c', so --build must give another build for that name",
    )
    assert run(*export, f"c={find_build(clean_builds, 'c')}")[0] == 0
    assert run("regression-test", "run", tmp_path, "--build", find_build(faulty_builds, "c"))[0] == 1
    assert "not an empty directory" in run(*export, f"c={find_build(clean_builds, 'c')}")[1]["error"]


@pytest.fixture
def test_directory(run, create_bundle, tmp_path):
    assert (
        run("regression-test", "export", create_bundle("expiry-signed") / "bundle", "--output-dir", tmp_path)[
            0
        ]
        == 0
    )
    return tmp_path


def edit_test(directory, edit):
    document = json.loads((directory / "test.json").read_text())
    edit(document)
    (directory / "test.json").write_text(json.dumps(document))


def test_build_that_leaves_the_recorded_run_earlier_is_inconclusive(run, test_directory, clean_builds):
    edit_test(
        test_directory,
        lambda test: next(step for step in test["steps"] if "expected" in step).pop("expected"),
    )
    exit_code, output = run(
        "regression-test", "run", test_directory, "--build", find_build(clean_builds, "c")
    )
    assert (exit_code, output["status"]) == (125, "inconclusive")


@pytest.mark.parametrize(
    ("edit", "message"),
    [
        (lambda test: test.update(version=2), "version"),
        (lambda test: test.update(steps=[]), "expected the key expect, or at least one of steps"),
        (
            lambda test: test["steps"][0]["inputs"][0].update(payload="00" * 200_000),
            "expected at most 131072",
        ),
        (lambda test: test["steps"][0]["inputs"][0].update(payload="000"), "an odd number of digits"),
    ],
)
def test_invalid_test_is_an_error(run, test_directory, clean_builds, edit, message):
    edit_test(test_directory, edit)
    exit_code, output = run(
        "regression-test", "run", test_directory, "--build", find_build(clean_builds, "c")
    )
    assert exit_code == 2
    assert message in output["error"]


def test_stall_fails_only_the_expectation_of_completion(run, clean_builds, tmp_path):
    scenario = 'version = 1\nprotocol = "nerova"\nheights = 1\n'
    scenario += 'clients = ["c", "c", "go", "go"]\nstakes = [1, 1, 1, 1]\n'
    (tmp_path / "scenario.toml").write_text(
        scenario + "network.latency_ms = 60_000\nnetwork.jitter_ms = 60_000"
    )
    arguments = "simulate", clean_builds / "campaign.toml", tmp_path / "scenario.toml", "--expect"
    assert [run(*arguments, expectation)[0] for expectation in ("agreement", "completion")] == [0, 1]
