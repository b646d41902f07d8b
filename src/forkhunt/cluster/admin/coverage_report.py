"""The coverage of builds as text, JSON and LCOV."""

import fnmatch
import itertools
import re
from collections import Counter
from collections.abc import Collection, Iterator, Mapping
from typing import TYPE_CHECKING, NamedTuple

from msgspec import structs

from forkhunt.cluster.admin.text import format_coverage
from forkhunt.cluster.api import CoverageDetail, CoverageSummary
from forkhunt.model.coverage import UNKNOWN_FILE, CodeSet
from forkhunt.model.errors import InputError

if TYPE_CHECKING:
    from forkhunt.runtimes.debug_info.block_lines import BlockLines


class BuildReport(NamedTuple):
    """`first_lines` has the lowest line with code of each (file, function)."""

    digest: str
    summary: CoverageSummary
    code: CodeSet
    unexecuted: CodeSet
    first_lines: dict[tuple[str, str], int]
    is_filtered: bool = False

    def select_files(self, patterns: Collection[str]) -> "BuildReport":
        """Return the report of the source files that match any of the shell-style `patterns`."""
        paths = {*self.code.lines, *self.code.functions}
        files = {path for pattern in patterns for path in fnmatch.filter(paths, pattern)}
        code, unexecuted = self.code.select_files(files), self.unexecuted.select_files(files)
        summary = structs.replace(
            self.summary,
            line_count=code.count_lines(),
            executed_line_count=code.count_lines() - unexecuted.count_lines(),
            function_count=code.count_functions(),
            executed_function_count=code.count_functions() - unexecuted.count_functions(),
        )
        return self._replace(summary=summary, code=code, unexecuted=unexecuted, is_filtered=True)

    def describe_json(self) -> dict[str, object]:
        functions = [
            {"function": name, "file": file or None, "line": self.first_lines.get((file, name))}
            for file, names in sorted(self.unexecuted.functions.items())
            for name in sorted(names)
        ]
        return {
            "digest": self.digest,
            **structs.asdict(self.summary),
            "unexecuted_functions": functions,
            "unexecuted_lines": {
                file: sorted(lines) for file, lines in sorted(self.unexecuted.lines.items())
            },
        }


def create_build_report(digest: str, detail: CoverageDetail, table: "BlockLines") -> BuildReport:
    """Compare what a campaign executed with all the code in `table`."""
    first_lines: dict[tuple[str, str], int] = {}
    for function, file, line, _ in table.locations:
        if file and line:
            first_lines[file, function] = min(line, first_lines.get((file, function), line))
    code = table.collect_all_code()
    return BuildReport(digest, detail.summary, code, code - detail.executed, first_lines)


def _format_ranges(lines: frozenset[int], unexecuted: frozenset[int]) -> str:
    """A range spans lines without code, but no executed line."""
    runs = [
        list(run) for is_listed, run in itertools.groupby(sorted(lines), unexecuted.__contains__) if is_listed
    ]
    return ", ".join(str(run[0]) if len(run) == 1 else f"{run[0]}-{run[-1]}" for run in runs)


def _list_text_lines(name: str, report: BuildReport | None, unavailable_reason: str | None) -> Iterator[str]:
    if report is None:
        yield (
            f"{name}: no coverage; {unavailable_reason}"
            if unavailable_reason
            else f"{name}: not measured yet"
        )
        return
    if report.is_filtered and not report.code:
        yield f"{name}: no source file matches"
        return
    yield f"{name}: {format_coverage(report.summary)}"
    yield f"  last new code after {report.summary.last_gain_scenario_count:,} scenarios"
    unexecuted = report.unexecuted
    for file in sorted({*unexecuted.lines, *unexecuted.functions}):
        yield f"  {'without debug information' if file == UNKNOWN_FILE else file}"
        if file in unexecuted.functions:
            yield f"    functions: {', '.join(sorted(unexecuted.functions[file]))}"
        if file in unexecuted.lines:
            yield f"    lines: {_format_ranges(report.code.lines[file], unexecuted.lines[file])}"


def format_report(
    campaign: str,
    scenario_count: int,
    reports: Mapping[str, BuildReport | None],
    unavailable_reasons: Mapping[str, str],
) -> str:
    """Return the readable report."""
    heading = f"{campaign}: the code that no probed node executed in {scenario_count:,} scenarios"
    parts = (
        _list_text_lines(name, report, unavailable_reasons.get(name)) for name, report in reports.items()
    )
    return "\n\n".join([heading, *map("\n".join, parts)])


def _list_lcov_lines(name: str, report: BuildReport, file: str) -> Iterator[str]:
    lines, missed_lines = report.code.lines[file], report.unexecuted.lines.get(file, frozenset())
    functions = sorted(
        (report.first_lines[file, function], function)
        for function in report.code.functions[file]
        if (file, function) in report.first_lines
    )
    missed_functions = report.unexecuted.functions.get(file, frozenset())
    yield "TN:" + re.sub(r"\W", "_", name, flags=re.ASCII)
    yield f"SF:{file}"
    yield from (f"FN:{line},{function}" for line, function in functions)
    yield from (f"FNDA:{int(function not in missed_functions)},{function}" for _, function in functions)
    yield f"FNF:{len(functions)}"
    yield f"FNH:{sum(function not in missed_functions for _, function in functions)}"
    yield from (f"DA:{line},{int(line not in missed_lines)}" for line in sorted(lines))
    yield f"LF:{len(lines)}"
    yield f"LH:{len(lines - missed_lines)}"
    yield "end_of_record"


def format_lcov(reports: Mapping[str, BuildReport | None]) -> str:
    """Return a tracefile with a test name for each build. A count is 1 or 0."""
    # genhtml merges records by path, which would mix the lines of two versions of a file.
    counts = Counter(file for report in reports.values() if report for file in report.code.lines)
    if shared := [file for file, count in counts.items() if count > 1]:
        raise InputError(
            f"several builds have the source file {shared[0]!r}; use --lcov-dir instead of --lcov"
        )
    return "".join(
        # A name comes from the build, and must not start a line of its own.
        re.sub(r"[\r\n]", " ", line) + "\n"
        for name, report in reports.items()
        if report
        for file in sorted(report.code.lines)
        for line in _list_lcov_lines(name, report, file)
    )
