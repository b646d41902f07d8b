"""`forkhunt check` against real servers and workers, on the fake engine."""

import json
import signal
import subprocess
import sys
from pathlib import Path

import fake_engine
import msgspec
import pytest
from cluster_harness import COORDINATORS, STORAGE_NODES, get_codes, wait_until
from fake_engine import Behavior
from test_commands import write_campaign

from forkhunt.cli.main import run_command
from forkhunt.cluster import api, tasks
from forkhunt.cluster.admin import checks
from forkhunt.cluster.admin.backup import create_backup, restore_backup
from forkhunt.cluster.admin.campaigns import load_spec
from forkhunt.cluster.admin.client import ClusterClient
from forkhunt.cluster.check_api import CheckSpec
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.checks.plan import CheckPlanner
from forkhunt.cluster.transport.certificates import issue_certificate
from forkhunt.cluster.transport.errors import RequestError
from forkhunt.files.bundle import read_bundle
from forkhunt.model.campaign import Labels
from forkhunt.model.work import Analysis, ExploreResult, Observations, SharedHit

pytestmark = pytest.mark.slow


# A unit of the fake engine takes about a millisecond.
BUDGET_S = 0.02
FREQUENT_BUG = Behavior("frequent", bugs={"new": 5})


@pytest.fixture
def base(cluster):
    """A clean campaign, and two workers."""
    cluster.start_worker("worker-0")
    cluster.start_worker("worker-1")
    campaign = cluster.start_campaign(scenario_limit=8)
    assert cluster.wait_until_settled(campaign).verdict.verdict == "clean"
    return campaign


def start_check(cluster, base, behavior, client=None, budget_s=BUDGET_S, **options):
    builds = {"alpha": fake_engine.write_builds(cluster.directory / "inputs", behavior)["alpha"]}
    spec = CheckSpec(base, {}, budget_s, **options)
    return checks.start_check(client or cluster.admin, checks.create_check_id(), spec, builds).id


def wait_for_check(cluster, check):
    return wait_until(lambda: status if (status := cluster.admin.get_check(check)).finished_at else None)


def run_check(cluster, base, behavior, **options):
    return wait_for_check(cluster, start_check(cluster, base, behavior, **options))


def create_checker(cluster, name, client=None):
    issue_certificate(cluster.directory / "tls", name, "checker", client)
    return ClusterClient(cluster.config, name)


def list_arguments(directory, base, behavior, *options):
    path = fake_engine.write_builds(directory / "inputs", behavior)["alpha"].path
    arguments = "--base", base, "--build", f"Alpha={path}", "--cluster", directory, *options
    return ["check", "--budget", f"{BUDGET_S}s", *map(str, arguments)]


def get_status_code(call, *arguments):
    with pytest.raises(RequestError) as error:
        call(*arguments)
    return error.value.status


def test_correct_change_passes_and_leaves_no_campaign(cluster, base, capsys):
    assert run_command(list_arguments(cluster.directory, base, Behavior("correct"), "--json")) == 0
    result = json.loads(capsys.readouterr().out)
    assert (result["verdict"], result["items"], result["reasons"]) == ("passed", [], [])
    assert BUDGET_S <= result["budget_cpu_seconds"] <= result["cpu_seconds"]
    assert [status.id for status in cluster.admin.list_campaigns()] == [base]
    assert [status.id for status in cluster.admin.list_checks()] == [result["id"]]


def test_new_bug_fails_and_never_changes_the_verdict_of_the_base(cluster, base):
    before, check = cluster.admin.get_campaign(base), start_check(cluster, base, FREQUENT_BUG)
    while not (status := cluster.admin.get_check(check)).finished_at:
        assert cluster.admin.get_campaign(base) == before
    assert status.verdict == "failed"
    assert {(item.kind, item.clients, item.status) for item in status.items} == {
        ("divergence", ("alpha",), "new")
    }
    assert (cluster.admin.get_campaign(base), cluster.list_finding_ids()) == (before, [])


def test_checker_gets_a_bundle_and_a_log_that_describes_no_bug(cluster, base, tmp_path, capsys):
    create_checker(cluster, "alpha-ci", "alpha")
    options = "--identity", "alpha-ci", "--fail-fast", "--bundle-dir", tmp_path / "bundles"
    assert run_command(list_arguments(cluster.directory, base, FREQUENT_BUG, *options)) == 1
    output = capsys.readouterr()
    assert "verdict: failed" in output.out
    assert "has the bug" not in output.out + output.err
    path, *_ = (tmp_path / "bundles").iterdir()
    assert (read_bundle(path).cause.signature, set(read_bundle(path).builds)) == ("new", {"alpha", "beta"})


def test_output_names_the_base_and_the_owner_of_each_reason(cluster, capsys):
    cluster.start_worker("worker-0")
    base = cluster.start_campaign(scenario_limit=8, labels=Labels("nightly 7"))
    assert run_command(list_arguments(cluster.directory, base, FREQUENT_BUG, "--fail-fast")) == 1
    lines, [status] = capsys.readouterr().out.splitlines(), cluster.admin.list_checks()
    assert lines[0] == f"{status.id} against {base} (nightly 7)"
    assert lines[-2:] == [
        "    owner: the alpha team, to fix each bug that a bundle replays",
        f"    next: forkhunt checks show {status.id} --bundle-dir bundles",
    ]


def test_bug_that_the_base_has_too_passes_and_blocks_the_base(cluster):
    cluster.start_worker("worker-0")
    # No scenario of its campaign diverges, and one in 1,000 of those around a finding does.
    base = cluster.start_campaign(Behavior(bugs={"old": 1000}), scenario_limit=4)
    assert cluster.wait_until_settled(base).verdict.verdict == "clean"
    checker = create_checker(cluster, "ci")
    status = run_check(cluster, base, Behavior(bugs={"old": 5}), client=checker)
    assert (status.verdict, {item.status for item in status.items}) == ("passed", {"base"})
    assert cluster.wait_until_settled(base).verdict.verdict == "blocked"
    assert "old" not in msgspec.json.encode(checker.get_check(status.id).items).decode()


def test_new_bug_fails_beside_a_frequent_bug_of_the_base(cluster):
    cluster.start_worker("worker-0")
    base = cluster.start_campaign(Behavior(bugs={"old": 3}), scenario_limit=40)
    before = cluster.wait_until_settled(base)
    status = run_check(cluster, base, Behavior(bugs={"old": 3, "new": 3}), budget_s=0.1)
    assert status.verdict == "failed"
    assert {(item.summary[-3:], item.status) for item in status.items} == {("old", "base"), ("new", "new")}
    assert cluster.admin.get_campaign(base) == before


def test_blocking_report_fails_only_if_the_base_lacks_it(cluster, base):
    behavior = Behavior(constant_report="client_failure")
    status = run_check(cluster, base, behavior)
    assert (status.verdict, {item.kind for item in status.items}) == ("failed", {"client_failure"})
    faulty_base = cluster.start_campaign(behavior, scenario_limit=4)
    status = run_check(cluster, faulty_base, msgspec.structs.replace(behavior, name="next"))
    assert (status.verdict, {item.status for item in status.items}) == ("passed", {"base"})
    assert run_check(cluster, base, Behavior(defect="stalls")).verdict == "passed"


def test_later_release_and_later_commit_replay_the_scenario_of_a_failed_check(cluster, base):
    status = run_check(cluster, base, FREQUENT_BUG, change="7")
    scenario = cluster.admin.get_check_item(status.id, status.items[0].id).minimized.scenario
    # Only that scenario shows the bug now.
    rare_bug = Behavior(witnesses={scenario.decode(): "new"})
    assert run_check(cluster, base, rare_bug, change="7").verdict == "failed"
    correct = cluster.start_campaign(Behavior("correct"), scenario_limit=4)
    settled = cluster.wait_until_settled(correct)
    assert (settled.verdict.verdict, "recheck" in settled.cpu_seconds) == ("clean", False)
    release = cluster.start_campaign(rare_bug, scenario_limit=4)
    assert cluster.wait_until_settled(release).verdict.verdict == "blocked"


def test_change_that_brings_a_fixed_bug_back_fails(cluster):
    cluster.start_worker("worker-0")
    cluster.wait_until_settled(cluster.start_campaign(Behavior(bugs={"old": 5}), scenario_limit=40))
    scenario = cluster.admin.get_finding(*cluster.list_finding_ids()).minimized.scenario
    base = cluster.start_campaign(scenario_limit=4)
    status = run_check(cluster, base, Behavior(witnesses={scenario.decode(): "old"}))
    assert (status.verdict, status.replayed_count) == ("failed", 1)


@pytest.mark.parametrize(
    ("behavior", "code"),
    [
        (Behavior(defect="unloadable"), "build_error"),
        (Behavior(defect="crashes"), "quarantined"),
        (Behavior(defect="never_finalizes"), "minimum"),
        (Behavior(bugs={"new": 5}, defect="fails_analysis"), "unreproduced"),
        (Behavior(bugs={"new": 5}, defect="fails_replays"), "unconfirmed"),
    ],
)
def test_missing_evidence_never_passes(cluster, base, behavior, code):
    status = run_check(cluster, base, behavior)
    # A failed replay is also a report of nondeterminism, which the base lacks.
    is_nondeterministic = {item.kind for item in status.items if item.status == "new"} == {"nondeterminism"}
    assert (status.verdict, code in get_codes(status)) == ("incomplete", True) or is_nondeterministic
    assert is_nondeterministic == behavior.defect.startswith("fails_")


def test_nondeterministic_build_fails(cluster, base):
    status = run_check(cluster, base, Behavior(defect="fails_audits"))
    assert (status.verdict, {item.kind for item in status.items}) == ("failed", {"nondeterminism"})


def test_check_of_the_builds_of_a_release_makes_no_clean_stale(cluster, worker):
    release = worker.run_clean_campaign()
    check = start_check(cluster, release, Behavior())
    unit = worker.take_task(tasks.ExploreTask)
    cluster.admin.cancel_check(check)
    candidate = fake_engine.create_reproduction(b"late", "bug")
    worker.submit_outcome(
        unit, tasks.Explored(ExploreResult(fake_engine.create_statistics(1), candidates=(candidate,)))
    )
    assert cluster.admin.get_campaign(release).task_counts == {"analyze": 1}


def test_release_that_starts_during_a_check_of_its_builds_replays_what_that_has_seen(cluster, worker):
    behavior = Behavior("merged at once")
    start_check(cluster, worker.run_clean_campaign(), behavior)
    worker.complete_unit(worker.take_task(tasks.ExploreTask), "new")
    release = cluster.start_campaign(behavior, scenario_limit=4)
    assert cluster.admin.get_campaign(release).task_counts == {"rerun": 1}


def test_replacement_gets_the_settings_of_the_base(cluster, tmp_path):
    path = write_campaign(tmp_path, Behavior())
    path.write_text(path.read_text() + "[execution]\ntime_scale = 3\n")
    base = cluster.admin.start_campaign(*load_spec(path))
    plain = fake_engine.write_builds(tmp_path, Behavior())["alpha"]
    check = cluster.admin.get_check(start_check(cluster, base.id, Behavior(), create_checker(cluster, "ci")))
    assert check.spec.builds["alpha"].digest == base.verdict.builds["alpha"] != plain.digest


def test_base_does_not_retire_by_default_while_checks_use_it(cluster, base, monkeypatch):
    monkeypatch.setattr(tuning, "MAX_LATER_RELEASES", 2)
    for name in "123":
        start_check(cluster, base, Behavior("change"))
        cluster.wait_until_settled(cluster.start_campaign(Behavior(name), scenario_limit=4))
    assert cluster.admin.get_verdict(base).verdict == "clean"
    cluster.admin.retire_campaign(base)
    assert get_status_code(start_check, cluster, base, Behavior("change")) == 409


def test_newer_commit_cancels_only_the_check_of_its_own_change(cluster):
    base, checker = cluster.start_campaign(scenario_limit=4), create_checker(cluster, "ci")
    older = start_check(cluster, base, Behavior("1"), change="7")
    others = [
        start_check(cluster, base, Behavior("2"), change="8"),
        start_check(cluster, base, Behavior("3")),
        start_check(cluster, base, Behavior("4")),
        start_check(cluster, base, Behavior("5"), checker, change="7"),
        newer := start_check(cluster, base, Behavior("6"), change="7"),
    ]
    status = cluster.admin.get_check(older)
    assert (status.verdict, [item.message for item in status.reasons]) == (
        "incomplete",
        [f"{newer} replaces it"],
    )
    assert [item.id for item in cluster.admin.list_checks() if not item.finished_at] == others


def test_checker_can_only_start_read_and_cancel_its_own_checks(cluster, monkeypatch):
    base = cluster.start_campaign(scenario_limit=4)
    checker, limited = create_checker(cluster, "ci"), create_checker(cluster, "beta-ci", "beta")
    own, foreign = (
        start_check(cluster, base, Behavior("1"), checker),
        start_check(cluster, base, Behavior("2")),
    )
    assert [status.id for status in checker.list_checks()] == [own]
    assert [get_status_code(call, foreign) for call in (checker.get_check, checker.cancel_check)] == [404] * 2
    for action in ("waive", "close"):
        request = api.DecisionRequest("1", action, "subject", "a reason", base)
        assert get_status_code(checker.make_decision, request) == 403
    for call in (checker.stop_campaign, checker.get_campaign, checker.list_reports, checker.get_finding):
        assert get_status_code(call, base) == 403
    spec = cluster.admin.get_campaign(base).spec
    assert get_status_code(checker.start_campaign, spec, {}) == 403
    path, digest = cluster.directory / "download", spec.build_set.builds["beta"].digest
    assert [get_status_code(checker.download_build, digest, path, item) for item in (None, own)] == [403, 404]
    assert get_status_code(start_check, cluster, base, Behavior("3"), limited) == 403
    reader = ClusterClient(cluster.config, "reader")
    assert get_status_code(reader.cancel_check, own) == 403
    assert len(reader.list_checks()) == 2
    monkeypatch.setattr(tuning, "MAX_CHECKS_PER_IDENTITY", 1)
    assert get_status_code(start_check, cluster, base, Behavior("4"), checker) == 409
    assert get_codes(checker.cancel_check(own)) == {"cancelled"}


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["--build", "gamma={path}"], "has no build 'gamma'; expected one of alpha, beta"),
        (["--build", "beta={path}"], "have the same digest"),
        (["--build", "alpha={path}"], "each name once"),
        (["--build", "{path}"], "expected NAME=FILE"),
        (["--build", "beta=missing.wasm"], "does not exist"),
        (["--base", "campaign-0"], "campaign 'campaign-0' does not exist"),
        (["--budget", "10"], "invalid duration"),
    ],
)
def test_bad_input_starts_no_check(cluster, capsys, options, message):
    arguments = list_arguments(cluster.directory, cluster.start_campaign(scenario_limit=4), Behavior("1"))
    path = arguments[arguments.index("--build") + 1].partition("=")[2]
    assert run_command([*arguments, *(item.format(path=path) for item in options)]) == 2
    assert (message in capsys.readouterr().err, cluster.admin.list_checks()) == (True, [])


def test_timeout_and_sigterm_cancel_the_check(cluster):
    arguments = list_arguments(cluster.directory, cluster.start_campaign(scenario_limit=4), Behavior("1"))
    assert run_command([*arguments, "--timeout", "0.1s"]) == 3
    with subprocess.Popen([sys.executable, "-m", "forkhunt", *arguments]) as process:
        wait_until(lambda: len(cluster.admin.list_checks()) == 2)
        process.send_signal(signal.SIGTERM)
    assert process.returncode == 130
    assert [get_codes(status) for status in cluster.admin.list_checks()] == [{"cancelled"}] * 2


def test_check_survives_the_restart_of_all_coordinators(cluster, worker):
    base = worker.run_clean_campaign()
    check = start_check(cluster, base, FREQUENT_BUG)
    worker.take_task(tasks.ExploreTask)
    cluster.stop_nodes(*COORDINATORS)
    cluster.start_nodes(*COORDINATORS)
    cluster.start_worker("worker-0")
    status = wait_for_check(cluster, check)
    assert status.verdict == "failed"
    assert all(cluster.connect_client(name).get_check(check) == status for name in COORDINATORS)


def test_backup_has_the_bundle_of_a_failed_check(stopped_cluster, tmp_path):
    cluster = stopped_cluster
    restore_backup(Path(__file__).parent / "fixtures/version-1-checks", cluster.directory / "storage-0")
    cluster.start_nodes(*STORAGE_NODES, *COORDINATORS)
    cluster.wait_until_ready()
    [status] = cluster.admin.list_checks()
    [path] = checks.export_bundles(cluster.admin, status, tmp_path / "bundles").values()
    assert read_bundle(path).minimized == fake_engine.create_reproduction(b"minimized", "new", 2)
    assert [item.task_counts for item in cluster.admin.list_campaigns()] == [{}, {"rerun": 1}]


def test_backup_has_the_builds_of_a_running_check_only(cluster, tmp_path):
    base = cluster.start_campaign(scenario_limit=4)
    running, finished = (start_check(cluster, base, Behavior(name)) for name in ("running", "finished"))
    statuses = cluster.admin.get_check(running), cluster.admin.cancel_check(finished)
    manifest = create_backup(cluster.config, "admin", tmp_path / "backup")
    assert [item.spec.builds["alpha"].digest in manifest.builds for item in statuses] == [True, False]


def test_unreachable_cluster_exits_with_4(cluster):
    arguments = list_arguments(cluster.directory, cluster.start_campaign(scenario_limit=4), Behavior("1"))
    cluster.stop_nodes(*COORDINATORS, *STORAGE_NODES)
    assert run_command([*arguments, "--coordinator", str(cluster.addresses["coordinator-0"])]) == 4


def test_check_starts_the_cluster_of_a_data_directory(tmp_path):
    directory, options = tmp_path / "data", ["--engine", fake_engine.FACTORY, "--jobs", "2"]
    path = write_campaign(tmp_path, Behavior())
    command = [sys.executable, "-m", "forkhunt"]
    subprocess.run([*command, "run", path, "--data-dir", directory, *options], check=True)
    arguments = list_arguments(directory, path, FREQUENT_BUG, "--fail-fast", *options)
    assert subprocess.run([*command, *arguments], check=False).returncode == 1
    assert checks.has_stopped_local_cluster(directory)


def complete_search(worker, cpu_seconds=2 * BUDGET_S, **observations):
    outcome = tasks.Explored(
        ExploreResult(fake_engine.create_statistics(10)), observations=Observations(**observations)
    )
    worker.submit_outcome(worker.take_task(tasks.ExploreTask), outcome, cpu_seconds=cpu_seconds)


def test_unit_is_withheld_if_another_coordinator_has_closed_its_check(cluster, worker, monkeypatch):
    check = start_check(cluster, worker.run_clean_campaign(), Behavior("change"))
    complete_search(worker, BUDGET_S / 2)
    create_task = CheckPlanner.create_task
    # The scheduler learns of that record while it saves its unit.
    monkeypatch.setattr(
        CheckPlanner,
        "create_task",
        lambda *items: msgspec.structs.replace(create_task(*items), closed_count=1),
    )
    while not (status := cluster.admin.get_check(check)).finished_at:
        assert worker.poll_tasks() == []
    assert (status.verdict, get_codes(status)) == ("incomplete", {"concurrent"})


def test_shared_hit_blocks_the_base_and_the_check_needs_no_triage(cluster, worker):
    base = worker.run_clean_campaign()
    check = start_check(cluster, base, Behavior("change"))
    own, other = (fake_engine.create_reproduction(name, "old") for name in (b"own", b"base"))
    complete_search(worker, shared_hits=(SharedHit(("class",), own, other),))
    assert cluster.admin.get_verdict(base).verdict == "incomplete"
    analysis = worker.take_task(tasks.AnalyzeTask)
    assert cluster.read_payload(analysis, analysis.candidate) == msgspec.msgpack.encode(other)
    worker.poll_tasks()
    status = wait_for_check(cluster, check)
    assert (status.verdict, [item.status for item in status.items]) == ("passed", ["base"])


def test_regression_fails_although_it_has_the_signature_of_a_cause_of_the_base(cluster, worker):
    check = start_check(cluster, worker.run_clean_campaign(), Behavior("change"))
    complete_search(worker, BUDGET_S / 2, candidates=(fake_engine.create_reproduction(b"first", "old"),))
    worker.complete_analysis(worker.take_task(tasks.AnalyzeTask), "old")
    worker.submit_outcome(
        worker.take_task(tasks.RecheckTask), tasks.Rechecked(fake_engine.create_recurrence())
    )
    regression = fake_engine.create_reproduction(b"second", "old")
    complete_search(worker, candidates=(regression,), regression_scenarios=(b"second",))
    observations = Observations(regression_scenarios=(b"second",))
    analysis = Analysis(fake_engine.create_cause("old"), regression)
    worker.submit_outcome(
        worker.take_task(tasks.AnalyzeTask), tasks.Analyzed(analysis, observations=observations)
    )
    for _ in range(tuning.MIN_CONFIRMATION_COUNT):
        worker.complete_confirmation(worker.take_task(tasks.ConfirmTask))
    worker.poll_tasks()
    status = wait_for_check(cluster, check)
    assert (status.verdict, sorted(item.status for item in status.items)) == ("failed", ["base", "new"])


@pytest.mark.parametrize("is_in_base", [True, False])
def test_problem_that_no_timing_decides_never_passes(cluster, worker, is_in_base):
    check = start_check(cluster, worker.run_clean_campaign(), Behavior("change"))
    complete_search(worker, BUDGET_S / 2, candidates=(fake_engine.create_reproduction(b"first", "old"),))
    worker.complete_analysis(worker.take_task(tasks.AnalyzeTask), "old")
    recurrence = tasks.Rechecked(fake_engine.create_recurrence())
    worker.submit_outcome(worker.take_task(tasks.RecheckTask), recurrence)
    hit = fake_engine.create_reproduction(b"second", "old")
    complete_search(worker, candidates=(hit,), undecided_scenarios=(b"second",))
    observations = Observations(undecided_scenarios=(b"second",))
    outcome = tasks.Analyzed(Analysis(fake_engine.create_cause("old"), hit), observations=observations)
    worker.submit_outcome(worker.take_task(tasks.AnalyzeTask), outcome)
    trial = recurrence if is_in_base else tasks.Rechecked(fake_engine.create_fix())
    worker.submit_outcome(worker.take_task(tasks.RecheckTask), trial)
    for _ in range(0 if is_in_base else tuning.MIN_CONFIRMATION_COUNT):
        worker.complete_confirmation(worker.take_task(tasks.ConfirmTask))
    worker.poll_tasks()
    status = wait_for_check(cluster, check)
    expected = ("incomplete", "undecided", "undecided") if is_in_base else ("failed", "finding", "new")
    assert (status.verdict, *get_codes(status), max(item.status for item in status.items)) == expected
