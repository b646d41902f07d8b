import pytest

from forkhunt.files.plugins import load_protocol


@pytest.fixture
def disable_rule_monitor(monkeypatch):
    """For scripted clients that finalize without a quorum."""
    monkeypatch.setattr(type(load_protocol("nerova")), "find_violations", lambda *_: ())
