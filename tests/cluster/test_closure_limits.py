"""What no closure may accept, and which builds inherit a closure, a fix or a tie."""

from itertools import count
from typing import get_args

import pytest
from cluster_harness import create_spec, get_codes
from fake_engine import WEAK_EVIDENCE, Behavior, create_fix, create_recurrence, write_builds
from test_restore import restore_alone

from forkhunt.cli.main import run_command
from forkhunt.cluster import api, tasks
from forkhunt.cluster.admin.backup import create_backup
from forkhunt.cluster.coordinator.gate import fix_reasons
from forkhunt.cluster.transport.errors import RequestError
from forkhunt.files.build_settings import apply_settings
from forkhunt.model.finding import Report
from forkhunt.model.fixes import FixReason, FixReasonCode
from forkhunt.model.settings import BuildSettings
from forkhunt.model.work import ExploreResult, Statistics

pytestmark = pytest.mark.slow


TRAP = Report("client_failure", "alpha", "alpha", "a trap", b"scenario")
SAME_SYMPTOM = FixReason("same_symptom", fields=(("kind", "client_failure"), ("seed", 424242)))


class History:
    """Starts a campaign on each new build of alpha. The test gives the result of each recheck."""

    def __init__(self, cluster, worker):
        self.cluster, self.worker = cluster, worker
        self.item = ""
        self._salts = count(1)

    def start_release(self, release=None, beta_release=None):
        builds = write_builds(self.cluster.directory / "inputs", Behavior(salt=next(self._salts)))
        for name, value in {"alpha": release, "beta": beta_release}.items():
            builds[name] = apply_settings(builds[name], BuildSettings(release=value))
        return self.start_campaign(builds)

    def start_campaign(self, builds):
        campaign = self.cluster.admin.start_campaign(create_spec(builds, scenario_limit=4), builds).id
        return self.cluster.admin.stop_campaign(campaign).id

    def save_report(self, campaign, report=TRAP):
        self.cluster.admin.submit_scenarios(campaign, [b"submitted"])
        outcome = tasks.Explored(ExploreResult(Statistics(), reports=(report,)))
        self.worker.submit_outcome(self.worker.take_task(tasks.ScenarioTask), outcome)
        task = self.worker.take_task(tasks.MinimizeTask)
        self.worker.submit_outcome(task, tasks.Minimized(report))
        self.item = task.report_id

    def check_release(self, *reasons, release=None, beta_release=None):
        """As the engine does, report no missing evidence for an accepted key, and key each observation."""
        campaign = self.start_release(release, beta_release)
        task = self.worker.take_task(tasks.RecheckTask)
        reasons = [item for item in reasons if item != WEAK_EVIDENCE or "alpha" not in task.accepted_keys]
        keys = ("alpha", *(item.code for item in reasons if item != WEAK_EVIDENCE))
        self.worker.submit_outcome(task, tasks.Rechecked(create_fix(*reasons, keys=keys)))
        self.item = task.item
        return campaign

    def close_item(self, campaign):
        self.cluster.admin.make_decision(api.DecisionRequest(campaign, "close", self.item, "fixed", campaign))

    def find_open_reason(self, campaign):
        reasons = self.cluster.admin.get_verdict(campaign).reasons
        return next((item for item in reasons if (item.code, item.item) == ("inconclusive", self.item)), None)


@pytest.fixture
def history(cluster, worker):
    return History(cluster, worker)


def test_report_that_still_occurs_can_be_waived_but_not_closed(history):
    history.save_report(history.start_release())
    campaign = history.check_release(SAME_SYMPTOM)
    with pytest.raises(RequestError, match=r"cannot be closed: .* still show a client_failure"):
        history.close_item(campaign)
    reason = history.find_open_reason(campaign)
    history.cluster.admin.make_decision(api.DecisionRequest("id", "waive", reason.subject, "known", campaign))
    assert not history.find_open_reason(campaign)
    assert history.find_open_reason(history.check_release(SAME_SYMPTOM))


def test_finding_cannot_be_closed_beside_the_faulty_file(history, worker):
    worker.save_finding("bug")
    campaign = history.check_release(FixReason("unchanged_culprit", ("alpha",)))
    with pytest.raises(RequestError, match="cannot be closed: alpha has the file of the faulty build"):
        history.close_item(campaign)
    assert history.find_open_reason(campaign).command.startswith(f"forkhunt findings blame {history.item} ")


def test_symptom_that_returns_ends_the_closure_for_later_releases(history):
    history.save_report(history.start_release())
    history.close_item(history.check_release(WEAK_EVIDENCE))
    assert history.find_open_reason(history.check_release(SAME_SYMPTOM))
    assert history.find_open_reason(history.check_release(WEAK_EVIDENCE))


@pytest.mark.parametrize("is_closed", [False, True], ids=["fixed", "closed"])
def test_lower_declared_release_inherits_nothing_from_a_higher_one(history, is_closed):
    history.save_report(history.start_release("1.9", "5"))
    fixed = history.check_release(*[WEAK_EVIDENCE] * is_closed, release="1.10", beta_release="5")
    if is_closed:
        history.close_item(fixed)
    assert history.find_open_reason(history.check_release(WEAK_EVIDENCE, release="1.9.1"))
    # Only the release of the culprit counts.
    later = history.check_release(WEAK_EVIDENCE, release="1.11", beta_release="4")
    assert not history.find_open_reason(later)
    assert history.cluster.admin.get_verdict(later).closure_count == is_closed


def test_branch_that_never_had_the_bug_is_no_evidence_of_its_fix(history):
    history.save_report(history.start_release("2.0"))
    assert not history.find_open_reason(history.check_release(release="1.9.5"))
    assert history.find_open_reason(history.check_release(WEAK_EVIDENCE, release="2.1"))


def test_bug_that_returned_on_builds_which_a_restore_has_lost_ends_the_closure(history, tmp_path):
    cluster, worker = history.cluster, history.worker
    history.save_report(history.start_release())
    history.close_item(history.check_release(WEAK_EVIDENCE))
    create_backup(cluster.config, "admin", tmp_path / "backup")
    history.start_release()
    task = worker.take_task(tasks.RecheckTask)
    restore_alone(cluster, tmp_path / "backup")
    for path in (cluster.directory / "inputs").glob("*.wasm"):
        cluster.send_request("coordinator-0", "admin", "PUT", f"/v1/builds/{path.stem}", path.read_bytes())
    worker.submit_outcome(task, tasks.Rechecked(create_recurrence()))
    later = history.check_release(WEAK_EVIDENCE)
    assert "restored" in get_codes(cluster.admin.get_verdict(later))
    assert history.find_open_reason(later)


@pytest.mark.parametrize("kind", ["deviation", "value_difference"])
def test_tie_follows_the_build_that_differs(history, cluster, kind):
    def create_builds(*salts):
        builds = (write_builds(cluster.directory / "inputs", Behavior(salt=salt))["alpha"] for salt in salts)
        return dict(zip(("alpha", "beta", "gamma"), builds, strict=True))

    tie = Report(kind, "alpha: votes", None, "differs", b"scenario", suspects=("alpha", "beta", "gamma"))
    history.save_report(history.start_campaign(create_builds(1, 2, 3)), tie)
    for salts, expected in {(1, 4, 3): [history.item], (1, 2, 5): [history.item], (6, 2, 3): []}.items():
        campaign = history.start_campaign(create_builds(*salts))
        assert cluster.admin.get_verdict(campaign).blocking_reports == expected


def test_logged_reason_has_words_and_no_details(history, capsys):
    history.save_report(history.start_release())
    campaign = history.check_release(FixReason("repeated_output", ("alpha",)), SAME_SYMPTOM)
    run_command(["campaign", "status", campaign, "--cluster", str(history.cluster.directory)])
    output = capsys.readouterr().out
    assert "a new build repeats the suspected output; the symptom still occurs" in output
    assert not any(text in output for text in ("repeated_output", "same_symptom", "424242"))
    assert set(get_args(FixReasonCode)) <= fix_reasons._SUMMARIES.keys()
