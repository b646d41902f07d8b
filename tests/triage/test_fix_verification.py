"""What the test of a fix concludes if the new builds fail, have another bug, or are only partly fixed."""

from pathlib import Path

import pytest
from fix_harness import verify_finding
from msgspec import structs
from test_causes import create_submissions, find_candidates, load_witness

from forkhunt.engine.local import create_engine
from forkhunt.model.finding import Cause
from forkhunt.model.inheritance import is_report_inherited
from forkhunt.protocols.nerova.inputs.transaction_types import Transaction

pytestmark = pytest.mark.slow


PATCHES = Path(__file__).parent / "patches"
LONG_MEMO, LATE_EXPIRY = Transaction(memo_size=256), Transaction(expiry="max")


@pytest.mark.parametrize(
    ("patch", "expected"), [("trap-at-height-2", "client_failure"), ("halt-at-height-5", "stall")]
)
def test_failure_or_halt_above_the_height_of_the_divergence_is_no_fix(
    build_clients, load_engine, patch, expected
):
    old = load_engine(build_clients(["memo-size-cap"]))
    form = find_candidates(old, structs.replace(load_witness("memo-size-cap"), heights=8))[0]
    new = load_engine(build_clients(patches=[PATCHES / f"{patch}.patch"]))
    result = verify_finding(old, new, Cause("", "", ("rust",)), form)
    assert "c" in result.get_clients("blocking_report")
    assert ("kind", expected) in result.fix.reasons[0].fields


def test_other_bug_in_the_original_form_is_a_candidate_and_does_not_delay_the_fix(build_clients, load_engine):
    old = load_engine(build_clients(["memo-size-cap", "expiry-signed"]))
    original = find_candidates(old, create_submissions(LATE_EXPIRY, LONG_MEMO))[0]
    analysis = old.analyze(original, ())
    assert analysis.cause.clients == ("c",)
    new = load_engine(build_clients(["memo-size-cap"]))
    result = verify_finding(old, new, analysis.cause, analysis.minimized, originals=(original,))
    assert result.is_fixed
    assert [("rust",) in candidate.clients for candidate in result.result.candidates] == [True]


@pytest.mark.parametrize(("fixed_clients", "is_fixed"), [(["go"], False), (["go", "rust"], True)])
def test_bug_of_two_clients_is_fixed_once_both_are_named_and_agree_with_the_third(
    build_clients, load_engine, clean_simulator, fixed_clients, is_fixed
):
    old = load_engine(build_clients(["self-transfer-overflow"]))
    # No node runs the Rust build, which has the bug of the Go build.
    scenario = structs.replace(load_witness("self-transfer-overflow"), clients=("go", "go", "c"))
    builds = dict(old.simulator.builds) | {name: clean_simulator.builds[name] for name in fixed_clients}
    form = find_candidates(old, scenario)[0]
    arguments = old, create_engine("nerova", builds), Cause("", "", ("c",)), form
    assert "unchanged_culprit" in verify_finding(*arguments).codes or not is_fixed
    assert not verify_finding(*arguments).is_fixed
    tie = Cause("", "", ("go", "rust"), blame="undecided")
    assert verify_finding(*arguments[:2], tie, form).is_fixed == is_fixed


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
    result = verify_finding(engine, rebuilt, cause, structs.replace(analysis.minimized, values=()))
    assert (result.cause.signature, result.result.candidates) == (cause.signature, ())
