"""A build that crashes, stalls or votes alone is not `clean`. A build that is only different is."""

import json
import re

import pytest
from gate_harness import INPUTS, call_json_command, run_campaign

pytestmark = pytest.mark.slow


CRASH = """[[rules]]
action = "crash"
at = {{ height = {}, type = "{}", skip = {} }}
nodes = [2]
disk = "{}"
down_ms = {}
"""


def assert_blocking_report(gate, campaign, client, kinds):
    """Assert that only `client` keeps `campaign` from `clean`, and return its first report of `kinds`.

    Only a majority contradicts a wrong vote that breaks no rule, so a deviation has `client` as a suspect.
    """
    verdict = gate.assert_verdict(campaign, "incomplete")
    assert gate.list_findings(campaign) == {}
    reports = gate.list_blocking_reports(campaign)
    for report in reports:
        is_suspect = client in report["suspects"] and "does not tell whether" in report["message"]
        assert report["client"] == client or is_suspect, (reports, verdict)
    is_undecided = kinds == {"deviation"}
    matches = [report for report in reports if report["kind"] in kinds and (report["client"] or is_undecided)]
    assert matches, reports
    [reason] = (item for item in verdict["reasons"] if item["subject"] == matches[0]["id"])
    assert re.search(rf"\b{client}\b", reason["message"]), reason
    return matches[0]


def assert_minimized_bundle(gate, report):
    replay = call_json_command("replay", gate.export_bundle(report["id"]), "--minimized", "--repeat", 3)
    assert (replay["reproduced_count"], replay["diverged"]) == (3, False)


@pytest.mark.parametrize(
    ("patch", "kinds"),
    [
        ("trap-at-height-2", {"client_failure"}),
        ("commit-count-unset", {"client_failure"}),
        ("header-type-unset", {"stall", "lag"}),
        ("halt-on-transaction", {"stall", "lag"}),
        ("halt-after-restart", {"stall", "lag"}),
    ],
)
def test_search_reports_a_broken_build(gate, workspace, patch, kinds):
    campaign = gate.start_campaign(workspace.write_campaign(workspace.build_clients(patch), "scenarios = 60"))
    assert_minimized_bundle(gate, assert_blocking_report(gate, campaign, "c", kinds))


def test_run_names_the_client_that_fails(workspace, tmp_path):
    path = workspace.write_campaign(workspace.build_clients("trap-at-height-2"), "scenarios = 5")
    result = run_campaign(path, tmp_path / "data")
    assert result.exit_code == 3, result
    assert re.search(r"^report-\w+ \(client_failure in c, blocking[,)]", result.stdout, re.MULTILINE), result
    reports = json.loads(run_campaign(path, tmp_path / "data", "--json").stdout)["reports"]
    assert {report["client"] for report in reports if report["kind"] == "client_failure"} == {"c"}


@pytest.mark.parametrize(
    ("patch", "scenario", "kinds", "names"),
    [
        ("trap-on-amount", "magic-1.toml", {"client_failure"}, ["c", "c-v2", "c-previous"]),
        ("halt-on-amount", "magic-1.toml", {"stall", "lag"}, ["c-v2"]),
        ("parent-unchecked", "wrong-parent.toml", {"deviation"}, ["c-previous"]),
    ],
)
def test_rare_report_follows_its_build_until_it_is_fixed(gate, workspace, patch, scenario, kinds, names):
    builds, rebuild = workspace.build_clients(patch), workspace.rebuild_client
    campaign = gate.complete_campaign(workspace.write_campaign(builds), INPUTS / scenario)
    assert_minimized_bundle(gate, assert_blocking_report(gate, campaign, "c", kinds))

    # By the name of the broken build.
    layouts = {
        "c": builds | {"go": rebuild(builds["go"])},
        "c-v2": {"c-v2": rebuild(builds["c"]), "go": builds["go"], "rust": builds["rust"]},
        "c-previous": workspace.build_clients() | {"c-previous": builds["c"]},
    }
    for name in names:
        campaign = gate.start_campaign(workspace.write_campaign(layouts[name], "scenarios = 3"))
        assert_blocking_report(gate, campaign, name, kinds)

    campaign = gate.start_campaign(workspace.write_campaign(workspace.build_clients()))
    # Nothing declares c-previous as a release of c, so no build succeeds it.
    for reason in gate.wait_for_verdict(campaign)["reasons"]:
        assert reason["code"] == "inconclusive" and "c-previous" in reason["clients"], reason
        gate.close_item(campaign, reason["item"])
    gate.assert_verdict(campaign, "clean")


def test_halt_is_no_fix_for_a_crash(gate, workspace):
    path = workspace.write_campaign(workspace.build_clients("trap-on-amount"))
    gate.complete_campaign(path, INPUTS / "magic-1.toml")
    campaign = gate.start_campaign(workspace.write_campaign(workspace.build_clients("halt-on-amount")))
    assert_blocking_report(gate, campaign, "c", {"stall", "lag"})


def test_report_of_a_listed_kind_outlives_the_rebuild_of_another_client(gate, workspace):
    builds, tables = (
        workspace.build_clients("trap-on-amount"),
        '[gate]\nblocking_reports = ["client_failure"]\n',
    )
    path = workspace.write_campaign(builds, tables=tables)
    gate.assert_verdict(gate.complete_campaign(path, INPUTS / "magic-1.toml"), "incomplete")
    path = workspace.write_campaign(builds | {"go": workspace.rebuild_client(builds["go"])}, tables=tables)
    assert_blocking_report(gate, gate.start_campaign(path), "c", {"client_failure"})


def test_waiver_of_a_report_gives_clean_and_is_shown(gate, workspace):
    builds = workspace.build_clients("trap-on-amount")
    campaign = gate.complete_campaign(workspace.write_campaign(builds), INPUTS / "magic-1.toml")
    assert_blocking_report(gate, campaign, "c", {"client_failure"})
    subjects = {report["id"] for report in gate.list_blocking_reports(campaign)}
    for subject in subjects:
        gate.waive_subject(campaign, subject)
    assert {waiver["subject"] for waiver in gate.assert_verdict(campaign, "clean")["waivers"]} == subjects

    # The waiver is for those digests only.
    path = workspace.write_campaign(builds | {"c": workspace.rebuild_client(builds["c"])})
    assert_blocking_report(gate, gate.start_campaign(path), "c", {"client_failure"})


def test_stall_of_the_protocol_neither_blocks_nor_hides_that_of_a_client(gate, workspace):
    path = workspace.write_campaign(workspace.build_clients("halt-on-amount"))
    campaign = gate.complete_campaign(path, INPUTS / "protocol-stall.toml")
    gate.assert_verdict(campaign, "clean")
    assert "stall" in {report["kind"] for report in gate.list_reports(campaign)}

    gate.submit_scenarios(campaign, INPUTS / "client-stall.toml")
    assert_blocking_report(gate, campaign, "c", {"stall"})


def test_build_that_only_writes_its_disk_differently_is_clean(gate, workspace):
    # After the first restart the build writes one more snapshot, so a later rule hits it and its shadows
    # at different file operations.
    crash_pairs = [
        [(6, "write", 4, "lose", 100), (6, "sync", 0, "lose", 1)],
        [(7, "prevote", 0, "tear", 500), (9, "sync", 0, "lose", 500)],
        [(8, "prevote", 0, "keep", 100), (9, "sync", 0, "keep", 1)],
        [(8, "precommit", 0, "lose", 100), (9, "sync", 0, "tear", 500)],
    ]
    scenarios = [
        workspace.write_scenario("".join(CRASH.format(*crash) for crash in pair), heights=12)
        for pair in crash_pairs
    ]
    path = workspace.write_campaign(workspace.build_clients("extra-snapshot"), "scenarios = 300")
    gate.assert_verdict(gate.complete_campaign(path, *scenarios), "clean")


@pytest.mark.parametrize("patch", ["header-type-unset", "halt-on-transaction"])
@pytest.mark.parametrize("names", [["c", "go"], ["c", "c-previous", "go", "rust"]], ids="+".join)
def test_search_reports_a_stall_without_a_majority_of_correct_builds(gate, workspace, patch, names):
    builds = workspace.build_clients(patch)
    builds["c-previous"] = workspace.rebuild_client(builds["c"])
    campaign = gate.start_campaign(
        workspace.write_campaign({name: builds[name] for name in names}, "scenarios = 60")
    )
    gate.assert_verdict(campaign, "incomplete")
    assert {report["client"] for report in gate.list_blocking_reports(campaign)} & {"c", "c-previous"}


@pytest.mark.parametrize("names", [["c", "go"], ["c", "c-previous", "go", "rust"]], ids="+".join)
def test_deviation_blocks_without_a_majority_of_correct_builds(gate, workspace, names):
    builds = workspace.build_clients("parent-unchecked")
    builds["c-previous"] = workspace.rebuild_client(builds["c"])
    scenario = workspace.create_path(".toml")
    scenario.write_text((INPUTS / "wrong-parent.toml").read_text().replace('"rust"', '"go"'))
    campaign = gate.complete_campaign(
        workspace.write_campaign({name: builds[name] for name in names}), scenario
    )
    gate.assert_verdict(campaign, "incomplete")
    assert "deviation" in {report["kind"] for report in gate.list_blocking_reports(campaign)}


def test_report_that_names_two_builds_is_cleared_by_a_fix_of_one(gate, workspace):
    broken, correct = workspace.build_clients("parent-unchecked"), workspace.build_clients()
    scenario = workspace.create_path(".toml")
    scenario.write_text((INPUTS / "wrong-parent.toml").read_text().replace('"rust"', '"go"'))

    def write_pair(c_build, go_build):
        return workspace.write_campaign({"c": c_build, "go": go_build}, "scenarios = 5")

    verdict = gate.assert_verdict(
        gate.complete_campaign(write_pair(broken["c"], correct["go"]), scenario), "incomplete"
    )
    assert all("whether c or go is at fault" in reason["message"] for reason in verdict["reasons"])
    rebuilt = write_pair(broken["c"], workspace.rebuild_client(correct["go"]))
    gate.assert_verdict(gate.start_campaign(rebuilt), "incomplete")
    gate.assert_verdict(gate.start_campaign(write_pair(correct["c"], correct["go"])), "clean")
