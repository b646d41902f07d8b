"""Counts each scenario of a campaign once, although two schedulers can issue the same part numbers."""

from collections.abc import Iterable
from typing import Final, NamedTuple

from msgspec import Struct

# Part numbers that agree in this many leading bits share a block, so memory is logarithmic in their count.
SIGNIFICANT_BIT_COUNT: Final = 9


class PartRange(NamedTuple):
    """The `scenario_count` scenarios of one scheduler's completed parts from `first` to `last`."""

    scenario_count: int
    first: int
    last: int


class ScenarioCounter(Struct):
    """Of overlapping ranges in a block, only the largest counts, so the order of records does not matter."""

    # By the id of each unfinished unit: the stream of its scheduler.
    streams: dict[str, int] = {}
    # By the first part number of the block, and by stream.
    blocks: dict[int, dict[int, PartRange]] = {}

    def complete_unit(self, unit_id: str, parts: range, scenario_count: int) -> int:
        """Add the `scenario_count` scenarios of a unit. Return the change of the campaign's total."""
        stream, change = self.streams.pop(unit_id), 0
        for index, part in enumerate(parts):
            shift = max(0, part.bit_length() - SIGNIFICANT_BIT_COUNT)
            block = self.blocks.setdefault(part >> shift << shift, {})
            change -= _count_disjoint_scenarios(block.values())
            count, first, last = block.get(stream, (0, part, part))
            count += len(range(index, scenario_count, len(parts)))
            block[stream] = PartRange(count, min(first, part), max(last, part))
            change += _count_disjoint_scenarios(block.values())
        return change


def _count_disjoint_scenarios(ranges: Iterable[PartRange]) -> int:
    counted: list[PartRange] = []
    for item in sorted(ranges, reverse=True):
        if all(item.last < other.first or other.last < item.first for other in counted):
            counted.append(item)
    return sum(item.scenario_count for item in counted)
