"""The data of a protocol's regression set. `regression_set.py` extends it, and `reruns.py` runs it."""

from bisect import bisect_right

from msgspec import Struct

from forkhunt.cluster.streams import Position
from forkhunt.cluster.tasks import BatchKind
from forkhunt.model.finding import ReportKind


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
    scenario_ids: set[str] = set()
    # The hits that the bounds of their classes have left out.
    unkept_count: int = 0
