"""A campaign's coverage: the union of its `CoverageExtended` records, in whatever order they arrive."""

from collections.abc import Mapping

from msgspec import Struct, structs

from forkhunt.cluster.api import CoverageSummary
from forkhunt.cluster.records import CoverageExtended
from forkhunt.model.coverage import BuildCoverage, CodeSet, Coverage, subtract_coverage


class CoverageHistory(Struct):
    """One build's coverage. `gains` has the code that was new after each number of scenarios."""

    total: BuildCoverage
    gains: dict[int, CodeSet] = {}

    def add_gain(self, gain: BuildCoverage, scenario_count: int) -> None:
        """Two coordinators can record the same line. It counts at the earlier time."""
        executed = gain.executed
        for count, other in list(self.gains.items()):
            if count < scenario_count:
                executed -= other
            elif count > scenario_count and not self._remove_gain(count, executed):
                del self.gains[count]
        if executed:
            self.gains[scenario_count] = executed | self.gains.get(scenario_count, CodeSet())
        self.total = BuildCoverage(
            self.total.executed | gain.executed,
            max(self.total.line_count, gain.line_count),
            max(self.total.function_count, gain.function_count),
            max(self.total.unavailable_reason, gain.unavailable_reason),
        )

    def _remove_gain(self, scenario_count: int, code: CodeSet) -> bool:
        """Return whether anything remains."""
        self.gains[scenario_count] -= code
        return bool(self.gains[scenario_count])

    def summarize(self, scenario_count: int) -> CoverageSummary:
        """Return the figures of a campaign that has run `scenario_count` scenarios."""
        total, last_gain = self.total, max(self.gains, default=0)
        return CoverageSummary(
            executed_line_count=total.executed.count_lines(),
            line_count=total.line_count,
            executed_function_count=total.executed.count_functions(),
            function_count=total.function_count,
            last_gain_scenario_count=last_gain,
            is_growing=2 * last_gain > scenario_count,
        )


def apply_coverage(histories: dict[str, CoverageHistory], record: CoverageExtended) -> None:
    """Add `record` to the `histories` of its campaign, which are by client name."""
    for client, gain in record.coverage.items():
        history = histories.setdefault(client, CoverageHistory(structs.replace(gain, executed=CodeSet())))
        history.add_gain(gain, record.scenario_count)


def find_new_coverage(histories: Mapping[str, CoverageHistory], coverage: Coverage) -> Coverage:
    """Return the part of `coverage` that no record has yet."""
    return subtract_coverage(coverage, {client: history.total for client, history in histories.items()})
