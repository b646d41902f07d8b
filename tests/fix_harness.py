"""Runs the test of a fix on an engine, as a worker does."""

from msgspec import structs

from forkhunt.engine.local import create_engine
from forkhunt.model.fixes import FixTarget
from forkhunt.model.work import VerifyRequest


class Verification:
    """The test of `target`, which was saved on `old_builds`, on `builds`. `fields` go to the request."""

    def __init__(self, protocol, old_builds, builds, target, **fields):
        self._arguments = protocol, old_builds, builds, target
        request = structs.replace(VerifyRequest(target, seed=1, event_budget=0), **fields)
        verified = create_engine(protocol, builds).verify(request, old_builds)
        self.fix, self.result, self.reproduction, self.cause, self.regressions = structs.astuple(verified)
        self.status, self.is_fixed = self.fix.status, self.fix.status == "fixed"
        self.codes = [reason.code for reason in self.fix.reasons]
        self.evidence = [item.kind for item in self.fix.evidence]

    def __repr__(self):
        return repr(self.fix)

    def get_clients(self, code):
        """Return the builds that the reason `code` names, or None without that reason."""
        return next((reason.clients for reason in self.fix.reasons if reason.code == code), None)

    def verify_later_release(self, builds=None, **fields):
        """Return the test on `builds`, by default the same ones, once this result is accepted."""
        protocol, old_builds, own_builds, target = self._arguments
        fields = {"accepted_keys": self.fix.keys, "earlier_changes": self.fix.changes} | fields
        return Verification(protocol, old_builds, builds or own_builds, target, **fields)

    def assert_needs_one_closure(self, *codes):
        """Assert that the result is inconclusive for `codes`, blocks nothing else, and needs one decision."""
        assert (self.status, self.codes) == ("inconclusive", list(codes)), self
        assert not self.result.candidates and not any(report.is_blocking for report in self.result.reports)
        later = self.verify_later_release()
        assert set(later.fix.keys) <= set(self.fix.keys) and later.status != "reproduces", later


def verify_finding(old_engine, engine, cause, *forms, originals=(), culprit=None, **fields):
    """Test the finding with `cause` and the minimized `forms`, from `old_engine`, on `engine`."""
    old, new = old_engine.simulator, engine.simulator
    target = FixTarget(cause, forms, originals, culprit=culprit)
    return Verification(new.protocol.name, old.builds, new.builds, target, **fields)


def verify_report(report, old_builds, builds, protocol="nerova", culprit=None, **fields):
    """Test `report`, from `old_builds`, on `builds`."""
    return Verification(protocol, old_builds, builds, FixTarget(report=report, culprit=culprit), **fields)
