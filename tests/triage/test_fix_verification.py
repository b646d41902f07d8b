"""What a recheck concludes if the new builds fail, have another bug, or are only partly fixed."""

from pathlib import Path

import pytest
from msgspec import structs
from test_causes import create_submissions, find_candidates, load_witness

from forkhunt.engine.local import create_engine
from forkhunt.model.finding import Cause
from forkhunt.model.inheritance import is_report_inherited
from forkhunt.model.work import RecheckRequest
from forkhunt.protocols.nerova.inputs.transaction_types import Transaction

PATCHES = Path(__file__).parent / "patches"
LONG_MEMO, LATE_EXPIRY = Transaction(memo_size=256), Transaction(expiry="max")


def recheck_forms(engine, old_engine, cause, *forms):
    """Return the result of a recheck that does not search around `forms`."""
    return engine.recheck(RecheckRequest(cause, forms, 1, 0), old_engine.simulator.builds)


@pytest.mark.parametrize(
    ("patch", "expected"), [("trap-at-height-2", "c fails"), ("halt-at-height-5", "c stalls")]
)
def test_failure_or_halt_above_the_height_of_the_divergence_is_no_fix(
    build_clients, load_engine, patch, expected
):
    old = load_engine(build_clients(["memo-size-cap"]))
    form = find_candidates(old, structs.replace(load_witness("memo-size-cap"), heights=8))[0]
    new = load_engine(build_clients(patches=[PATCHES / f"{patch}.patch"]))
    reasons = recheck_forms(new, old, Cause("", "", ("rust",)), form).inconclusive_reasons
    assert any(reason.startswith(expected) for reason in reasons), reasons


def test_other_bug_in_the_original_form_is_a_candidate_and_does_not_delay_the_fix(build_clients, load_engine):
    old = load_engine(build_clients(["memo-size-cap", "expiry-signed"]))
    original = find_candidates(old, create_submissions(LATE_EXPIRY, LONG_MEMO))[0]
    analysis = old.analyze(original, ())
    assert analysis.cause.clients == ("c",)
    new = load_engine(build_clients(["memo-size-cap"]))
    result = recheck_forms(new, old, analysis.cause, analysis.minimized, original)
    assert (result.reproduction, result.inconclusive_reasons) == (None, ())
    assert [("rust",) in candidate.clients for candidate in result.candidates] == [True]


@pytest.mark.parametrize(("fixed_clients", "is_fixed"), [(["go"], False), (["go", "rust"], True)])
def test_finding_that_names_the_correct_build_is_fixed_once_all_others_agree_with_it(
    build_clients, load_engine, clean_simulator, fixed_clients, is_fixed
):
    old = load_engine(build_clients(["self-transfer-overflow"]))
    # No node runs the Rust build, which has the bug of the Go build.
    scenario = structs.replace(load_witness("self-transfer-overflow"), clients=("go", "go", "c"))
    builds = dict(old.simulator.builds) | {name: clean_simulator.builds[name] for name in fixed_clients}
    form = find_candidates(old, scenario)[0]
    result = recheck_forms(create_engine("nerova", builds), old, Cause("", "", ("c",)), form)
    assert (result.reproduction, result.candidates) == (None, ())
    assert (not result.inconclusive_reasons) == is_fixed


@pytest.mark.parametrize(
    ("kind", "digests", "expected"),
    [
        ("deviation", {"c": "1", "go": "4", "rust": "5"}, False),
        ("deviation", {"c": "1", "go": "4", "rust": "3"}, True),
        ("deviation", {"c": "1", "go": "3", "rust": "2"}, True),
        ("deviation", {"c": "1", "new-go": "4", "new-rust": "5"}, False),
        ("deviation", {"c": "1", "new-go": "4"}, True),
        ("client_failure", {"c": "1", "go": "4", "rust": "5"}, True),
    ],
)
def test_comparison_is_outdated_once_half_of_the_builds_have_successors(kind, digests, expected):
    assert is_report_inherited(kind, ["c"], {"c": "1", "go": "2", "rust": "3"}, digests) == expected


def test_bug_that_finalizes_other_values_than_the_recorded_ones_still_reproduces(build_clients, load_engine):
    engine = load_engine(build_clients(["memo-size-cap"]))
    analysis = engine.analyze(find_candidates(engine, load_witness("memo-size-cap"))[0], ())
    rebuilt = load_engine(build_clients(["memo-size-cap", "expiry-signed"]))
    cause = analysis.cause
    result = recheck_forms(rebuilt, engine, cause, structs.replace(analysis.minimized, values=()))
    assert (result.cause.signature, result.candidates) == (cause.signature, ())
