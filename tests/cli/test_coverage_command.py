"""`forkhunt coverage` on the data directory of a real campaign."""

import json
import re
import shutil
from pathlib import Path

import pytest

from forkhunt.cli.main import run_command
from forkhunt.cluster.admin.coverage_report import BuildReport, format_lcov, format_report
from forkhunt.cluster.api import CoverageSummary
from forkhunt.model.coverage import CodeSet
from forkhunt.model.errors import InputError

pytestmark = pytest.mark.slow


REPOSITORY = Path(__file__).parents[2]


def test_report_agrees_with_the_verdict_and_the_sources(tmp_path, clean_builds, capsys):
    campaign_path = shutil.copytree(clean_builds, tmp_path / "builds") / "campaign.toml"
    campaign_path.write_text(campaign_path.read_text().replace('duration = "2m"', "scenarios = 24"))
    directory, lcov_path = str(tmp_path / "data"), tmp_path / "reports" / "lcov.info"
    assert run_command(["run", str(campaign_path), "--data-dir", directory, "--jobs", "1", "--json"]) == 0
    verdict = json.loads(capsys.readouterr().out)

    assert run_command(["coverage", directory, "--json", "--lcov", str(lcov_path)]) == 0
    report, lcov = json.loads(capsys.readouterr().out), lcov_path.read_text()
    assert (report["campaign"], report["scenario_count"]) == (verdict["campaign"], 24)
    assert list(report["builds"]) == ["c", "go", "rust"]
    for name, build in report["builds"].items():
        assert verdict["coverage"][name].items() <= build.items()
        assert build["is_growing"] and 0.6 < build["executed_line_count"] / build["line_count"] < 1
        missed_count = sum(map(len, build["unexecuted_lines"].values()))
        assert missed_count == build["line_count"] - build["executed_line_count"]
        records = "".join(record for record in lcov.split("end_of_record") if f"TN:{name}\n" in record)
        assert len(re.findall(r"^DA:\d+,0$", records, re.MULTILINE)) == missed_count
        assert all((REPOSITORY / file).is_file() for file in re.findall(r"^SF:(.*)", records, re.MULTILINE))

    lcov_directory = tmp_path / "by-build"
    options = "--data-dir", directory, "--lcov-dir", str(lcov_directory)
    assert run_command(["coverage", str(campaign_path), *options]) == 0
    assert "".join((lcov_directory / f"{name}.info").read_text() for name in report["builds"]) == lcov
    assert re.search(r"^rust: \d+\.\d% of [\d,]+ lines", capsys.readouterr().out, re.MULTILINE)
    campaign_path.write_text(campaign_path.read_text().replace("seed = 0", "seed = 1"))
    assert run_command(["coverage", str(campaign_path), "--data-dir", directory]) == 2
    assert "has not been started" in capsys.readouterr().err


@pytest.fixture
def reports():
    code = CodeSet({"a\nb.c": frozenset([1, 3, 4, 7, 9])}, {"a\nb.c": frozenset(["apply", "undo"])})
    unexecuted = CodeSet({"a\nb.c": frozenset([1, 4, 7, 9])}, {"a\nb.c": frozenset(["undo"])})
    first_lines = {("a\nb.c", "apply"): 1, ("a\nb.c", "undo"): 7}
    summary = CoverageSummary(1, 5, 1, 2, 10, is_growing=False)
    return {"c-1": BuildReport("digest", summary, code, unexecuted, first_lines), "native": None}


def test_text_lists_functions_and_ranges_of_lines(reports):
    text = format_report("campaign-1", 100, reports, {})
    assert "c-1: 20.0% of 5 lines, 50.0% of 2 functions, no new code in the second half" in text
    assert "    functions: undo\n    lines: 1, 4-9\n\nnative: not measured" in text


def test_build_without_a_selected_file_is_not_called_unprobed(reports):
    text = format_report("campaign-1", 100, {"c-1": reports["c-1"].select_files(["*.go"])}, {})
    assert text.endswith("\n\nc-1: no source file matches")


def test_lcov_has_one_record_for_each_file(reports):
    assert format_lcov(reports).splitlines() == [
        *("TN:c_1", "SF:a b.c", "FN:1,apply", "FN:7,undo", "FNDA:1,apply", "FNDA:0,undo", "FNF:2", "FNH:1"),
        *("DA:1,0", "DA:3,1", "DA:4,0", "DA:7,0", "DA:9,0", "LF:5", "LH:1", "end_of_record"),
    ]


def test_one_tracefile_for_two_versions_of_a_file_is_refused(reports):
    with pytest.raises(InputError, match="--lcov-dir"):
        format_lcov({**reports, "c-2": reports["c-1"]})
