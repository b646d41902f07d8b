"""Counts each scenario of a campaign once, although two schedulers can issue the same part numbers.

Adding a unit takes the same time at any part number, and every order of units gives the same total
(journal/bugs/part-number-masks.md).
"""

from bisect import bisect_left, bisect_right
from typing import Final

import zstandard
from msgspec import Struct, field, msgpack

# Part numbers that agree in this many leading bits share a block, so memory is logarithmic in their count.
SIGNIFICANT_BIT_COUNT: Final = 9
# A block takes about 600 bytes, and a counter of 72 hours on a large fleet has 6,000.
_MIN_PACKED_BLOCK_COUNT: Final = 64


class IntervalSet(Struct):
    """`bounds` has the start and the end of each half-open interval, ascending. Adjacent ones are merged."""

    bounds: list[int] = []

    def add_interval(self, start: int, end: int) -> int:
        """Add the integers from `start` up to `end`. Return how many of them the set already had."""
        low, high = bisect_left(self.bounds, start), bisect_right(self.bounds, end)
        # An odd index is inside an interval.
        overlap = [start] * (low % 2) + self.bounds[low:high] + [end] * (high % 2)
        self.bounds[low:high] = [start] * (1 - low % 2) + [end] * (1 - high % 2)
        return sum(overlap[1::2]) - sum(overlap[::2])

    def has_interval(self, start: int, end: int) -> bool:
        """Test whether the set has all integers from `start` up to `end`, of which there is at least one."""
        index = bisect_right(self.bounds, start)
        return index % 2 == 1 and end <= self.bounds[index]

    def list_gaps(self, end: int) -> list[range]:
        """Return the integers from 0 up to `end` that the set lacks. It has none beyond `end`."""
        bounds = [0, *self.bounds, end]
        return list(filter(None, map(range, bounds[::2], bounds[1::2])))


class Block(Struct, array_like=True):
    """The completed parts in one range of part numbers. Both tables are by the stream of the scheduler."""

    scenario_counts: dict[int, int] = {}
    max_part_sizes: dict[int, int] = {}
    # The completions of a part other than its first.
    repeated_count: int = 0

    def count_distinct_scenarios(self) -> int:
        """Return a lower bound of the sum, over the parts, of each part's largest completion."""
        counts = self.scenario_counts.values()
        # The copies of a part are from different streams, so only its largest can exceed `second_size`.
        second_size = min(sorted(self.max_part_sizes.values())[-2:], default=0)
        return max(sum(counts) - self.repeated_count * second_size, *counts, 0)


class ScenarioCounter(Struct):
    """Exact, unless a block has repeated parts and unequal sizes. The total can then be too low."""

    # By the id of each unfinished unit: the stream of its scheduler.
    streams: dict[str, int] = {}
    # It has a gap for each run of unfinished units.
    completed_parts: IntervalSet = field(default_factory=IntervalSet)
    # By the first part number of the block.
    blocks: dict[int, Block] = {}
    # `blocks`, compressed, from `pack_blocks` until the next part.
    packed_blocks: bytes = b""

    def pack_blocks(self) -> None:
        """Free the memory of a counter that will probably get no further part."""
        if len(self.blocks) >= _MIN_PACKED_BLOCK_COUNT:
            # The copy drops the compressor's spare capacity.
            self.packed_blocks = bytes(memoryview(zstandard.compress(msgpack.encode(self.blocks), 1)))
            self.blocks = {}

    def complete_unit(self, unit_id: str, parts: range, scenario_count: int) -> int:
        """Add the `scenario_count` scenarios of a unit. Return the change of the campaign's total."""
        return self.add_parts(self.streams.pop(unit_id), parts, scenario_count)

    def add_parts(self, stream: int, parts: range, scenario_count: int) -> int:
        """Add what the scheduler of `stream` has counted in `parts`. Return the change of the total."""
        if self.packed_blocks:
            self.blocks = msgpack.decode(zstandard.decompress(self.packed_blocks), type=dict[int, Block])
            self.packed_blocks = b""
        # The first `larger_count` parts have one scenario more than `part_size`.
        part_size, larger_count = divmod(scenario_count, len(parts))
        change, start = 0, parts.start
        while start < parts.stop:
            block_length = 1 << max(0, start.bit_length() - SIGNIFICANT_BIT_COUNT)
            block_start = start - start % block_length
            end = min(parts.stop, block_start + block_length)
            extra_count = len(range(start, min(end, parts.start + larger_count)))
            block = self.blocks.setdefault(block_start, Block())
            change -= block.count_distinct_scenarios()
            counts, sizes = block.scenario_counts, block.max_part_sizes
            counts[stream] = counts.get(stream, 0) + part_size * (end - start) + extra_count
            sizes[stream] = max(sizes.get(stream, 0), part_size + bool(extra_count))
            block.repeated_count += self.completed_parts.add_interval(start, end)
            change += block.count_distinct_scenarios()
            start = end
        return change
