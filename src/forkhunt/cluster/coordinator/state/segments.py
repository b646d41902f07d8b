"""The data of a protocol's regression set. `regression_set.py` extends it, and `reruns.py` runs it."""

import sys
from bisect import bisect_left, bisect_right
from typing import Final

from msgspec import Struct, field

from forkhunt.cluster.streams import Position
from forkhunt.cluster.tasks import BatchKind
from forkhunt.model.finding import ReportKind

# With a year's 3 million ids, a bucket has 6 kB, which each addition copies.
_BUCKET_BIT_COUNT: Final = 12


class IdSet(Struct):
    """Ids from `compute_id`, in 8 bytes each. As strings they take 100, and delay every checkpoint."""

    # By the leading bits of the hash: the ascending hashes.
    buckets: dict[int, bytes] = {}

    def __contains__(self, item_id: str) -> bool:
        return self._find_id(item_id)[2]

    def add_id(self, item_id: str) -> None:
        """Add `item_id`. Every order gives the same `buckets`."""
        value, index, is_found = self._find_id(item_id)
        if not is_found:
            bucket = self.buckets.get(key := value >> 64 - _BUCKET_BIT_COUNT, b"")
            self.buckets[key] = bucket[: 8 * index] + value.to_bytes(8, sys.byteorder) + bucket[8 * index :]

    def _find_id(self, item_id: str) -> tuple[int, int, bool]:
        """Return the hash in `item_id`, its index in its bucket, and whether it is there."""
        value = int(item_id[-16:], 16)
        hashes = memoryview(self.buckets.get(value >> 64 - _BUCKET_BIT_COUNT, b"")).cast("Q")
        index = bisect_left(hashes, value)
        return value, index, index < len(hashes) and hashes[index] == value


class Segment(Struct):
    """Batches of scenarios that first ran on the build set `origin`, and whose records are in one stream.

    It only grows, in the order of that stream, so all coordinators give each scenario the same index.
    """

    origin: str
    kind: BatchKind
    payload_stream: int
    # The finding under which its hits were counted, if any.
    finding: str = ""
    # As in `HitsKept`.
    report_kind: ReportKind | None = None
    # By batch: the index of its payload, and the number of scenarios up to its end.
    payload_indexes: list[int] = []
    ends: list[int] = []

    @property
    def length(self) -> int:
        """The number of scenarios."""
        return self.ends[-1] if self.ends else 0

    def find_batch(self, scenario_index: int) -> int:
        """Return the number of the batch that has the scenario at `scenario_index`."""
        return bisect_right(self.ends, scenario_index)

    def get_batch_range(self, batch: int) -> range:
        """Return the indexes of the scenarios of `batch`."""
        return range(self.ends[batch - 1] if batch else 0, self.ends[batch])

    def get_position(self, batch: int) -> Position:
        """Return the position of the payload of `batch`."""
        return self.payload_stream, self.payload_indexes[batch]


class RegressionSet(Struct):
    """The scenarios that every active build set of one protocol must pass."""

    segments: dict[str, Segment] = {}
    # By finding id and hit class: the number of kept hits. Hits without a finding are under "".
    class_counts: dict[str, dict[str, int]] = {}
    # The `HitsKept.scenario_ids`.
    scenario_ids: IdSet = field(default_factory=IdSet)
    # The hits that the bounds of their classes have left out.
    unkept_count: int = 0
