"""A campaign's progress over time, in bounded memory (journal/decisions/dashboard.md).

A unit counts at the time at which it was issued. Exactly one record holds that time, so every
coordinator derives the same buckets, whatever the order or the repetition of completions.
"""

from typing import Final

from msgspec import Struct

from forkhunt.model.work import Statistics

# About the duration of the shortest unit. Narrower buckets would be empty at random.
INITIAL_BUCKET_WIDTH_S: Final = 5
MAX_BUCKET_COUNT: Final = 120


class Bucket(Struct):
    """The totals of the units that were issued in one interval, and the coverage that they started from."""

    open_unit_count: int = 0
    scenario_count: int = 0
    delivery_count: int = 0
    feature_count: int = 0

    def combine_with(self, other: "Bucket") -> "Bucket":
        """Return the bucket that holds the units of both."""
        return Bucket(
            self.open_unit_count + other.open_unit_count,
            self.scenario_count + other.scenario_count,
            self.delivery_count + other.delivery_count,
            max(self.feature_count, other.feature_count),
        )


class Timeline(Struct):
    """Bucket `i` starts at `i * bucket_width_s`. `issue_times_s` has the unfinished units, by id."""

    bucket_width_s: int = INITIAL_BUCKET_WIDTH_S
    buckets: list[Bucket] = []
    issue_times_s: dict[str, float] = {}

    def add_unit(self, unit_id: str, elapsed_s: float, feature_count: int) -> None:
        """Count a unit that was issued at `elapsed_s`, when the corpus covered `feature_count` features."""
        while elapsed_s >= self.bucket_width_s * MAX_BUCKET_COUNT:
            pairs = zip(self.buckets[::2], [*self.buckets[1::2], Bucket()], strict=False)
            self.buckets = [first.combine_with(second) for first, second in pairs]
            self.bucket_width_s *= 2
        self.issue_times_s[unit_id] = elapsed_s
        bucket = self._get_bucket(elapsed_s)
        bucket.open_unit_count += 1
        bucket.feature_count = max(bucket.feature_count, feature_count)

    def complete_unit(self, unit_id: str, statistics: Statistics) -> None:
        """Add the `statistics` of an unfinished unit."""
        bucket = self._get_bucket(self.issue_times_s.pop(unit_id))
        bucket.open_unit_count -= 1
        bucket.scenario_count += statistics.scenario_count
        bucket.delivery_count += statistics.delivery_count

    def _get_bucket(self, elapsed_s: float) -> Bucket:
        index = int(elapsed_s // self.bucket_width_s)
        while len(self.buckets) <= index:
            self.buckets.append(Bucket())
        return self.buckets[index]
