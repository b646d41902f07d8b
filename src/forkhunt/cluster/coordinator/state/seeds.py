"""Counts each scenario of a campaign once, although two schedulers can issue the same part numbers."""

from collections.abc import Iterable
from typing import Final, NamedTuple

from msgspec import Struct

# Part numbers that agree in this many leading bits share a block, so memory is logarithmic in their count.
SIGNIFICANT_BIT_COUNT: Final = 9


class PartSet(NamedTuple):
    """The parts of a block that one scheduler has completed, with `scenario_count` scenarios in total."""

    scenario_count: int
    max_part_size: int
    # A little-endian bit mask of the other parts, which is empty once one scheduler has completed all.
    missing_parts: bytes


class ScenarioCounter(Struct):
    """Exact, unless a block has repeated parts and unequal sizes. The total can then be too low."""

    # By the id of each unfinished unit: the stream of its scheduler.
    streams: dict[str, int] = {}
    # By the first part number of the block, and by stream.
    blocks: dict[int, dict[int, PartSet]] = {}

    def complete_unit(self, unit_id: str, parts: range, scenario_count: int) -> int:
        """Add the `scenario_count` scenarios of a unit. Return the change of the campaign's total."""
        return self.add_parts(self.streams.pop(unit_id), parts, scenario_count)

    def add_parts(self, stream: int, parts: range, scenario_count: int) -> int:
        """Add what the scheduler of `stream` has counted in `parts`. Return the change of the total."""
        change = 0
        sizes = [len(range(index, scenario_count, len(parts))) for index in range(len(parts))]
        part = parts.start
        while sizes:
            block_length = 1 << max(0, part.bit_length() - SIGNIFICANT_BIT_COUNT)
            offset, all_parts = part % block_length, (1 << block_length) - 1
            added, sizes = sizes[: block_length - offset], sizes[block_length - offset :]
            block = self.blocks.setdefault(part - offset, {})
            change -= _count_distinct_scenarios(block.values(), all_parts)
            count, max_size, mask = block.get(stream) or (0, 0, _encode_mask(all_parts))
            missing = int.from_bytes(mask, "little") & ~(((1 << len(added)) - 1) << offset)
            block[stream] = PartSet(count + sum(added), max(max_size, *added), _encode_mask(missing))
            change += _count_distinct_scenarios(block.values(), all_parts)
            part += len(added)
        return change


def _encode_mask(mask: int) -> bytes:
    return mask.to_bytes((mask.bit_length() + 7) // 8, "little")


def _count_distinct_scenarios(part_sets: Iterable[PartSet], all_parts: int) -> int:
    total, uncounted = 0, all_parts
    for count, max_part_size, mask in sorted(part_sets, reverse=True):
        missing = int.from_bytes(mask, "little")
        repeated_count = (all_parts & ~missing & ~uncounted).bit_count()
        total += max(0, count - repeated_count * max_part_size)
        uncounted &= missing
    return total
