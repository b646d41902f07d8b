"""A data directory of an earlier release opens and continues. `create_data_directory.py` wrote it."""

import tarfile

import pytest
from gate_harness import INPUTS, call_json_command

pytestmark = pytest.mark.slow


CAMPAIGN = "campaign-6169b04558a94668"
FINDING = "finding-00e549e7b0c0a943"
REPORT = "report-4c7f2569670819c9"


@pytest.fixture(autouse=True)
def extract_data_directory(tmp_path, version):
    with tarfile.open(INPUTS / f"data-directory-{version}.tar.xz") as archive:
        archive.extractall(tmp_path / "cluster", filter="data")


@pytest.mark.parametrize("version", ["7df98ba"])
def test_stored_bundles_replay_and_waivers_cover_the_repeated_rechecks(gate):
    items = [FINDING, "report-0d49dc379f85ae61", "report-929f810623365202"]
    verdict = gate.assert_verdict("campaign-f86ef114e5393985", "blocked")
    assert set(verdict["findings"] + verdict["blocking_reports"]) >= set(items)
    for item in items:
        replay = call_json_command("replay", gate.directory / f"{item}.bundle", "--minimized")
        assert replay["reproduced_count"] == 1

    waived = "campaign-7fd27e673e0ab10a"
    # The repeated checks can find further reports on the faulty builds, which nobody has waived.
    for reason in gate.wait_for_verdict(waived)["reasons"]:
        assert reason["item"] not in items
        gate.close_item(waived, reason["item"])
    assert gate.assert_verdict(waived, "clean")["waiver_count"] == 3
    assert gate.get_status(waived)["cpu_seconds"]["recheck"] > 0
    assert gate.list_findings(waived)[FINDING]["status"] == "inconclusive"


@pytest.mark.parametrize("version", ["1"])
def test_stored_finding_and_report_replay_and_block_until_each_is_fixed(gate, workspace):
    assert gate.assert_verdict(CAMPAIGN, "blocked")["findings"] == [FINDING]
    assert gate.list_findings(CAMPAIGN)[FINDING]["locations"][0]["function"] == "execute_transaction"
    [report] = gate.list_reports(CAMPAIGN)
    assert (report["id"], report["locations"][0]["function"]) == (REPORT, "is_block_valid")
    for item in (FINDING, REPORT):
        replay = call_json_command("replay", gate.export_bundle(item), "--minimized", "--repeat", 2)
        assert replay["reproduced_count"] == 2

    correct = workspace.build_clients()

    def complete_campaign(c_build):
        builds = {"c": c_build, "c-previous": correct["c"], "rust": correct["rust"]}
        return gate.complete_campaign(workspace.write_campaign(builds, "scenarios = 3"))

    campaign = complete_campaign(workspace.build_clients("parent-unchecked")["c"])
    gate.assert_verdict(campaign, "incomplete")
    assert gate.list_findings(campaign)[FINDING]["status"] == "fixed"
    assert report["key"] in {item["key"] for item in gate.list_blocking_reports(campaign)}

    gate.assert_verdict(complete_campaign(workspace.rebuild_client(correct["c"])), "clean")
