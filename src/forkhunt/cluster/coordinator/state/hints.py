"""What only scheduling reads. It can depend on the order of the records, and no checkpoint has it."""

import math
from collections import OrderedDict
from typing import NamedTuple

from msgspec import Struct, field

from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.streams import Position


class Queue(NamedTuple):
    """The tasks of a build set. Blocked builds have another queue for their rechecks and reruns."""

    build_set: str
    has_only_checks: bool = False


class RecentUsage:
    """Each queue's part of about the last `tuning.USAGE_WINDOW_S` CPU seconds. It decays when it is read."""

    def __init__(self) -> None:
        self.total_seconds = 0.0
        # All CPU seconds so far, and by queue: its part, and `_clock_s` at its last change.
        self._clock_s = 0.0
        self._parts: dict[Queue, tuple[float, float]] = {}

    def get_seconds(self, queue: Queue) -> float:
        """Return the part of `queue`."""
        seconds, clock_s = self._parts.get(queue, (0.0, 0.0))
        return seconds * math.exp((clock_s - self._clock_s) / tuning.USAGE_WINDOW_S)

    def add_seconds(self, queue: Queue, seconds: float) -> None:
        """Count a task of `queue` that took `seconds`."""
        decay = math.exp(-seconds / tuning.USAGE_WINDOW_S)
        gain = (1 - decay) * tuning.USAGE_WINDOW_S
        self._clock_s += seconds
        self._parts[queue] = self.get_seconds(queue) + gain, self._clock_s
        self.total_seconds = self.total_seconds * decay + gain

    def remove_queue(self, queue: Queue) -> None:
        """Forget the part of `queue`."""
        self.total_seconds -= self.get_seconds(queue)
        self._parts.pop(queue, None)


class SchedulingHints(Struct):
    """The reducer updates it."""

    usage: RecentUsage = field(default_factory=RecentUsage)
    # The build sets that have had tasks ever since a campaign on them closed or got a scenario.
    unsettled_ids: set[str] = set()
    # By build set that has just settled: the fleet's CPU seconds in which tasks unsettle it.
    grace_seconds: dict[str, float] = {}
    # The build sets with a saved form whose merges this coordinator has yet to look for.
    ungrouped_ids: set[str] = set()
    # The findings and reports with a new occurrence or culprit, for which an event can be due.
    changed_item_ids: set[str] = set()
    # By build set: the result of `list_full_classes`, and what it depends on.
    full_classes: dict[str, tuple[object, tuple[str, ...]]] = {}
    # By `HitsKept.id`, oldest first: the lowest position of its payload.
    recent_batches: OrderedDict[str, Position] = field(default_factory=OrderedDict)
    # Payloads of hits that reruns can skip. No coordinator lists the lowest copy.
    repeated_batches: set[Position] = set()
    # By campaign: the value of `turn_count` at its start or its last unit.
    turns: dict[str, int] = {}
    turn_count: int = 0

    def queue_campaign(self, campaign_id: str) -> None:
        """Put a campaign behind all others, so that neither old nor new ones can starve it."""
        self.turns[campaign_id] = self.turn_count = self.turn_count + 1

    def add_batch(self, batch_id: str, payload: Position) -> None:
        """Note a stored batch of hits. Two coordinators can store one result at the same time."""
        lowest, *others = sorted({payload, self.recent_batches.get(batch_id, payload)})
        self.recent_batches[batch_id] = lowest
        self.repeated_batches.update(others)
        while len(self.recent_batches) > tuning.MAX_RECENT_BATCHES:
            self.recent_batches.popitem(last=False)

    def add_cpu_seconds(self, queue: Queue, seconds: float) -> None:
        """Count a completed task of `queue`."""
        self.grace_seconds = {
            key: left - seconds for key, left in self.grace_seconds.items() if left > seconds
        }
        self.usage.add_seconds(queue, seconds)
