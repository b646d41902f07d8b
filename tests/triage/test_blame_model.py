"""The ranked rule of blame, and the stored keys of symptoms."""

import pytest
from msgspec import structs

from forkhunt.model.blame import RANKED_BASES, Blame, decide_blame
from forkhunt.model.evidence import CauseLocation
from forkhunt.model.finding import Cause, KnownReport, Report
from forkhunt.model.symptom import ReportSymptom, encode_symptom


@pytest.mark.parametrize("index", range(len(RANKED_BASES)))
def test_strongest_basis_decides(index):
    expected = ("broken_rule", "reference_model", "contradiction", "failure", "substitution")[index]
    faulty_builds = {basis: [basis] for basis in reversed(RANKED_BASES[index:])}
    assert decide_blame(faulty_builds, "ab") == Blame(expected, (expected,))


def test_blame_without_evidence_has_suspects_and_no_culprit():
    blame = decide_blame({"failure": ()}, "bab")
    assert (blame, blame.culprits) == (Blame("undecided", ("a", "b")), ())


def test_undecided_cause_lists_alternatives_and_lowers_the_confidence_of_locations():
    cause = Cause("s", "a: forks", ("a",), locations=(CauseLocation("a", "f", None, None, "high"),))
    undecided = cause.replace_blame(Blame("undecided", ("a", "b")))
    assert (cause.culprits, undecided.culprits, undecided.signature) == (("a",), (), "s")
    assert (undecided.summary, undecided.locations[0].confidence) == ("a or b: forks", "low")
    assert undecided.rename_clients({"a": "c"}).summary == "b or c: forks"


def test_report_of_an_earlier_release_has_a_culprit_only_in_client():
    report = Report("deviation", "a: omitted output", "a", "", b"")
    tie = structs.replace(report, client=None, suspects=("a", "b"))
    assert (report.culprits, tie.culprits) == (("a",), ())
    assert structs.replace(tie, blame="broken_rule").culprits == ("a", "b")


@pytest.mark.parametrize(
    ("kind", "key", "expected"),
    [
        ("stall", "protocol", ReportSymptom((), stall_reason="protocol")),
        ("lag", "specific to go or rust", ReportSymptom(("go", "rust"), stall_reason="specific")),
        ("stall", "no recovery of a", ReportSymptom(("a",), stall_reason="unrecovered")),
        ("client_failure", "c: trap: a or b", ReportSymptom(("c",), "trap: a or b")),
        ("value_difference", "a or b: ", ReportSymptom(("a", "b"), "")),
        ("equivocation", "a or b", ReportSymptom(("a", "b"))),
    ],
)
def test_stored_key_decodes_to_its_symptom_and_back(kind, key, expected):
    assert KnownReport(kind, key, None).symptom == expected
    assert encode_symptom(expected) == key
