"""A release that refactors the code of a bug, and keeps it for other inputs, is no fix."""

import difflib
import json

import pytest
from test_causes import find_candidates
from test_fix_evidence import C_CAUSE
from test_moved_bugs import create_transfer_scenario

from forkhunt.builder.recipes import CLIENTS_DIRECTORY
from forkhunt.cli.main import run_command
from forkhunt.files.bundle import Bundle, write_bundle
from forkhunt.triage import tuning

SOURCES = "c/core/transaction.c", "c/core/transaction.h"
OLD_AMOUNT, NEW_AMOUNT = 9173, 123_457
CREDIT = "account->balance += amount;"
FUNCTION_COMMENT = "/* Moves `amount`"
RENAME = {"move_funds": "credit_account"}

pytestmark = pytest.mark.slow


def format_difference(amount):
    """Return a C expression that is 0 only for `amount`, which none of its constants shows."""
    digest = (amount * 0x9E3779B97F4A7C15 % (1 << 64) >> 17) ^ amount
    return f"(((amount * 0x9E3779B97F4A7C15ull) >> 17) ^ amount ^ {digest}ull)"


def add_credit(expression):
    return {CREDIT: f"account->balance += amount + ({expression});"}


def add_comparison(amount):
    return add_credit(f"{format_difference(amount)} == 0")


def add_function(amount, next_text=FUNCTION_COMMENT):
    function = (
        f"static inline bool has_bonus(uint64_t amount) {{ return {format_difference(amount)} == 0; }}\n"
    )
    return add_credit("has_bonus(amount)") | {next_text: function + next_text}


def add_arithmetic(amount):
    return add_credit(f"(({format_difference(amount)} >> 1) - 1) >> 63")


@pytest.fixture
def replay_release(build_clients, load_engine, tmp_path, capsys):
    def build_release(replacements, runtime):
        patch = ""
        for name in SOURCES:
            edited = source = (CLIENTS_DIRECTORY / name).read_text()
            for old_text, new_text in replacements.items():
                edited = edited.replace(old_text, new_text)
            lines = (text.splitlines(keepends=True) for text in (source, edited))
            patch += "".join(difflib.unified_diff(*lines, f"a/clients/{name}", f"b/clients/{name}"))
        (path := tmp_path / "release.patch").write_text(patch)
        return load_engine(build_clients(patches=[path] if patch else [], runtime=runtime))

    def run_replay(old_replacements, new_replacements, runtime="wasm", *, is_moved=True):
        old, new = (build_release(item, runtime) for item in (old_replacements, new_replacements))
        if bool(new.simulator.run(create_transfer_scenario(NEW_AMOUNT)).divergences) != is_moved:
            pytest.fail(f"expected that only a moved bug diverges for the amount {NEW_AMOUNT}")
        form = find_candidates(old, create_transfer_scenario(OLD_AMOUNT))[0]
        bundle = Bundle(
            protocol="nerova",
            protocol_version=old.simulator.protocol.version,
            builds=old.simulator.builds,
            original=form,
            minimized=form,
            cause=C_CAUSE,
        )
        write_bundle(path := tmp_path / "finding.bundle", bundle)
        options = ["--build", f"c={new.simulator.builds['c'].path}", "--expect", "fixed", "--jobs", "1"]
        capsys.readouterr()
        exit_code = run_command(["replay", str(path), *options, "--json"])
        output = json.loads(capsys.readouterr().out)
        return exit_code, [reason["code"] for reason in output["reasons"]]

    return run_replay


@pytest.mark.parametrize(
    ("old", "new"),
    [
        (add_comparison(OLD_AMOUNT), add_comparison(NEW_AMOUNT) | RENAME),
        (add_comparison(OLD_AMOUNT), add_function(NEW_AMOUNT)),
        (add_function(OLD_AMOUNT), add_comparison(NEW_AMOUNT)),
    ],
    ids=["renamed", "extracted", "inlined"],
)
def test_trigger_in_another_function_is_no_fix(replay_release, old, new):
    assert replay_release(old, new) == (125, ["untested_trigger"])


def test_trigger_in_another_file_is_no_fix(replay_release):
    assert replay_release(add_comparison(OLD_AMOUNT), add_function(NEW_AMOUNT, "#endif")) == (
        125,
        ["untested_constant"],
    )


def test_fix_in_a_renamed_function_is_fixed(replay_release):
    assert replay_release(add_comparison(OLD_AMOUNT), RENAME, is_moved=False) == (0, [])


@pytest.mark.parametrize(
    ("add_bug", "runtime"),
    [(add_arithmetic, "wasm"), (add_comparison, "native")],
    ids=["arithmetic", "native"],
)
def test_other_amount_without_a_probed_comparison_is_no_fix(replay_release, add_bug, runtime):
    assert replay_release(add_bug(OLD_AMOUNT), add_bug(NEW_AMOUNT), runtime) == (125, ["untested_constant"])


@pytest.mark.parametrize("runtime", ["wasm", "native"])
def test_bug_behind_a_new_condition_is_no_fix(replay_release, monkeypatch, runtime):
    monkeypatch.setattr(tuning, "MAX_TRIGGER_SEARCH_WORK", tuning.MIN_VARIANT_WORK)
    assert replay_release(add_credit("1"), add_comparison(NEW_AMOUNT), runtime) == (125, ["untested_guard"])


@pytest.mark.parametrize("runtime", ["wasm", "native"])
def test_partial_fix_that_adds_a_condition_is_no_fix(replay_release, monkeypatch, runtime):
    """The replay still gives the old comparison its faulty result. No run has so many nodes."""
    monkeypatch.setattr(tuning, "MAX_TRIGGER_SEARCH_WORK", tuning.MIN_VARIANT_WORK)
    new = add_credit(f"{format_difference(OLD_AMOUNT)} == 0 && context->ledger->genesis->node_count > 48")
    result = replay_release(add_comparison(OLD_AMOUNT), new, runtime, is_moved=False)
    assert result == (125, ["untested_guard"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no single inversion repeats the old failure")
def test_bug_behind_two_new_conditions_is_no_fix(replay_release):
    new = add_credit(f"{format_difference(NEW_AMOUNT)} == 0 && amount % 1000 > 400")
    assert replay_release(add_credit("1"), new)[0] != 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no constant of the old build is paired")
def test_other_hash_function_without_a_comparison_is_no_fix(replay_release):
    difference = f"(amount * amount + (amount >> 3) - {NEW_AMOUNT**2 + (NEW_AMOUNT >> 3)}ull)"
    new = add_credit(f"(({difference} >> 1) - 1) >> 63")
    assert replay_release(add_arithmetic(OLD_AMOUNT), new)[0] != 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a trigger needs no effect to count as tested")
def test_trigger_that_runs_take_without_an_effect_is_no_fix(replay_release):
    new = add_credit(f"({format_difference(OLD_AMOUNT)} == 0) * (context->due_height >> 10)")
    assert replay_release(add_comparison(OLD_AMOUNT), new, is_moved=False)[0] != 0
