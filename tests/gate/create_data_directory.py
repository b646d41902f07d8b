"""Archives a data directory of this release: python tests/gate/create_data_directory.py OUTPUT.tar.xz

It has a finding, a diagnosed report, their bundles, a corpus, and waivers of inconclusive fixes, all from the
real engine. The archive of a published release is never regenerated.
"""

import sys
import tarfile
import tempfile
from pathlib import Path

from gate_harness import INPUTS, Gate, Workspace, get_witness

SCENARIOS = (get_witness("expiry-signed"), INPUTS / "wrong-parent.toml")


def create_archive(output_path: Path, directory: Path) -> None:
    workspace, gate = Workspace(directory), Gate(directory / "cluster")
    correct = workspace.build_clients()
    faulty = workspace.build_clients("parent-unchecked", bugs=["expiry-signed"])
    # The Go build is left out because of its size.
    builds = {"c": faulty["c"], "c-previous": correct["c"], "rust": correct["rust"]}
    scenarios = [workspace.create_path(".toml") for _ in SCENARIOS]
    for path, source in zip(scenarios, SCENARIOS, strict=True):
        path.write_text(source.read_text().replace('"go"', '"c-previous"'))
    gate.call_json_command("cluster", "up", "--jobs", 2)
    try:
        campaign = gate.complete_campaign(workspace.write_campaign(builds), *scenarios)
        reports = [item["id"] for item in gate.list_reports(campaign) if item["is_blocking"]]
        items = [*gate.list_findings(campaign), *reports]
        bundles = list(map(gate.export_bundle, items))
        # Without a correct build to compare with, no fix can be shown.
        rebuilt = workspace.rebuild_client(faulty["c"])
        builds = {"c": rebuilt, "c-previous": workspace.rebuild_client(rebuilt)}
        campaign = gate.complete_campaign(workspace.write_campaign(builds, "scenarios = 3"))
        for reason in gate.assert_verdict(campaign, "incomplete")["reasons"]:
            gate.waive_subject(campaign, reason["subject"])
        print(items, gate.assert_verdict(campaign, "clean"))
    finally:
        gate.call_command("cluster", "down")
    # The rest of the directory has private keys, ports and log files.
    with tarfile.open(output_path, "w:xz") as archive:
        for path in [*sorted(gate.directory.glob("storage-?")), *bundles]:
            archive.add(path, path.name)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        create_archive(Path(sys.argv[1]), Path(temporary_directory))
