"""Accounts for every second of a worker's executors (docs/deployment.md, "Where the time goes")."""

import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Final, Literal, get_args

from prometheus_client import Metric

from forkhunt.cluster.tasks import Task, get_kind
from forkhunt.cluster.transport.metrics import create_metric

# A state, "computing" or "waiting", and the kind of task or the cause.
Activity = tuple[str, str]
# In the order in which they claim idle executors, since a worker can hold more parts than it has executors.
TrackedCause = Literal[
    "compilation", "executor_start", "build_download", "feed", "payload", "result_upload", "backoff"
]
Event = Literal["first_lease", "builds_ready", "first_result", "last_result"]

MAX_BUILD_SET_COUNT: Final = 16
_TRACKED_ACTIVITIES: Final[list[Activity]] = [
    *(("computing", get_kind(task_type)) for task_type in get_args(Task)),
    *(("waiting", cause) for cause in get_args(TrackedCause)),
]
_POLL_CAUSES: Final = ("lease", "no_task", "no_coordinator")


class UsageMeter:
    """The seconds of all activities add up to `executor_count` times the age of the meter."""

    def __init__(self, executor_count: int, get_time: Callable[[], float] = time.monotonic):
        self._executor_count = executor_count
        self._get_time = get_time
        self._updated_at = self._last_reply_at = get_time()
        self._counts: Counter[Activity] = Counter()
        # Prometheus's `increase` misses the first step of a new series.
        self.seconds = dict.fromkeys([*_TRACKED_ACTIVITIES, *(("waiting", key) for key in _POLL_CAUSES)], 0.0)
        # The seconds of free executors since `_last_reply_at`. The next reply tells their cause.
        self._free_seconds = 0.0
        # By build set, least recently used first: the Unix time of each event.
        self._event_times: dict[str, dict[Event, float]] = {}

    @contextmanager
    def track_activity(self, activity: Activity) -> Iterator[Callable[[Activity], None]]:
        """Count one executor for `activity` during the block. The yielded function changes the activity."""

        def change_activity(new_activity: Activity) -> None:
            nonlocal activity
            self._change_count(activity, -1)
            self._change_count(activity := new_activity, 1)

        self._change_count(activity, 1)
        try:
            yield change_activity
        finally:
            self._change_count(activity, -1)

    @contextmanager
    def track_wait(self, cause: TrackedCause) -> Iterator[None]:
        """Count one executor, if one is idle, as waiting for `cause` during the block."""
        with self.track_activity(("waiting", cause)):
            yield

    def record_reply(self, granted_share: float, no_task_s: float) -> None:
        """End a poll that got work for `granted_share` of its executors, after `no_task_s` without any."""
        self._advance_time()
        elapsed_s = self._updated_at - self._last_reply_at
        lease_seconds = self._free_seconds * granted_share * max(0.0, 1 - no_task_s / (elapsed_s or 1))
        self.seconds["waiting", "lease"] += lease_seconds
        self._free_seconds -= lease_seconds
        self._assign_free_seconds("no_task")

    def record_failed_poll(self) -> None:
        """End a poll that got no reply."""
        self._advance_time()
        self._assign_free_seconds("no_coordinator")

    def record_event(self, build_set: str, event: Event) -> None:
        """Keep the time of `event`. Only `last_result` replaces an earlier one."""
        times = self._event_times[build_set] = self._event_times.pop(build_set, {})
        if event == "last_result" or event not in times:
            times[event] = time.time()
        if len(self._event_times) > MAX_BUILD_SET_COUNT:
            del self._event_times[next(iter(self._event_times))]

    def collect_metrics(self) -> list[Metric]:
        """Return the seconds of each activity, and the times of the events."""
        self._advance_time()
        times = {
            (key, event): value for key, item in self._event_times.items() for event, value in item.items()
        }
        return [
            create_metric(
                "worker_executor_seconds_total",
                "Executor time: computing by kind of task, and waiting by cause.",
                self.seconds,
                ("state", "detail"),
            ),
            create_metric(
                "worker_event_timestamp_seconds",
                "The Unix time of each event, for the latest sets of builds.",
                times,
                ("build_set", "event"),
            ),
        ]

    def _assign_free_seconds(self, cause: str) -> None:
        self.seconds["waiting", cause] += self._free_seconds
        self._free_seconds, self._last_reply_at = 0.0, self._updated_at

    def _change_count(self, activity: Activity, change: int) -> None:
        self._advance_time()
        self._counts[activity] += change

    def _advance_time(self) -> None:
        step_s, free_count = (now := self._get_time()) - self._updated_at, self._executor_count
        self._updated_at = now
        for activity in _TRACKED_ACTIVITIES:
            if count := min(free_count, self._counts[activity]):
                self.seconds[activity] += count * step_s
                free_count -= count
        self._free_seconds += free_count * step_s
