"""A stored summary keeps its statement when a campaign names the clients differently."""

import pytest

from forkhunt.model.finding import Cause

FIRST_RELEASE_SUMMARY = (
    "go sends an unjustified prevote for a block while locked, given: transaction & unbond"
)


@pytest.mark.parametrize(
    ("summary", "expected"),
    [
        (FIRST_RELEASE_SUMMARY, FIRST_RELEASE_SUMMARY),
        ("go: computes another root (a: b)", "next: computes another root (a: b)"),
        ("go-1.2 and rust: forks", "next: forks"),
        ("every build: forks", "next: forks"),
    ],
)
def test_renaming_replaces_only_the_client_names(summary, expected):
    assert Cause("signature", summary, ("go",)).rename_clients({"go": "next"}).summary == expected
