"""One coordinator's real reducer, scheduling policy and result recorder, without I/O and in virtual time.

Tests drive it through thousands of campaigns, and `fleet_store.py` stores the records that it writes.
"""

from collections import defaultdict
from collections.abc import Callable, Coroutine
from contextlib import suppress
from typing import Any, TypeVar

import msgspec

from forkhunt.cluster import api, records, tasks
from forkhunt.cluster.check_api import CheckSpec, CheckStatus, is_check_id
from forkhunt.cluster.check_records import CheckStarted
from forkhunt.cluster.coordinator.checks.replays import create_release_tasks
from forkhunt.cluster.coordinator.checks.results import append_result
from forkhunt.cluster.coordinator.checks.verdict import describe_check
from forkhunt.cluster.coordinator.gate import gate
from forkhunt.cluster.coordinator.gate.skipped_hits import list_skipped_hits
from forkhunt.cluster.coordinator.http import views
from forkhunt.cluster.coordinator.scheduling import policy
from forkhunt.cluster.coordinator.scheduling.results import ResultRecorder, save_confirmed_occurrences
from forkhunt.cluster.coordinator.state.reducer import apply_record
from forkhunt.cluster.coordinator.state.state import CoordinatorState
from forkhunt.cluster.entries import get_payload_data
from forkhunt.cluster.streams import Position

T = TypeVar("T")

STREAM = 1


class MemoryLog:
    """What `ResultRecorder` needs of `ReplicatedLog`. No coroutine ever suspends."""

    def __init__(self, state: CoordinatorState):
        self.records: list[records.LogRecord] = []
        self._state = state

    def append_record(self, record: records.LogRecord) -> Position:
        self.records.append(record)
        return STREAM, len(self.records) - 1

    def append_payload(self, value: object) -> Position:
        return self.append_record(records.Payload(msgspec.msgpack.encode(value)))

    def apply_records(self) -> None:
        for index in range(self._state.applied.get(STREAM, 0), len(self.records)):
            apply_record(self._state, (STREAM, index), self.records[index])
            self._state.applied[STREAM] = index + 1

    async def synchronize(self) -> None:
        self.apply_records()

    save_records = synchronize

    def is_applied(self, position: Position) -> bool:
        return position[1] < self._state.applied.get(STREAM, 0)

    async def read_payload(self, position: Position, payload_type: type[T]) -> T:
        return msgspec.msgpack.decode(get_payload_data(self.records[position[1]]), type=payload_type)


def run_coroutine(coroutine: Coroutine[Any, Any, None]) -> None:
    with suppress(StopIteration):
        coroutine.send(None)
        raise RuntimeError("the coroutine waits for I/O")


class MemoryCluster:
    """`now` advances only when the caller sets it."""

    def __init__(self) -> None:
        self.now = 0.0
        self.state = CoordinatorState()
        self.log = MemoryLog(self.state)
        self.policy = policy.SchedulingPolicy(self.state, STREAM, lambda: self.now)
        self.pass_count = 0
        self._recorder = ResultRecorder(self.log, self.state)
        # By worker.
        self._held: defaultdict[str, dict[str, None]] = defaultdict(dict)

    def save_record(self, record: records.LogRecord) -> None:
        self.log.append_record(record)
        self.log.apply_records()

    def start_campaign(self, spec: api.CampaignSpec) -> str:
        ids, sequence_number = (spec.get_id(), spec.build_set.get_id()), len(self.state.campaigns) + 1
        replays = create_release_tasks(self.state, spec.build_set)
        # They cost a verdict for each active release, and no hit is skipped before a waiver.
        clean_keys = gate.list_clean_keys(self.state, spec.build_set.protocol) if self.state.waivers else ()
        skipped_hits = list_skipped_hits(self.state, spec.build_set, clean_keys)
        fields = {"tasks": replays, "clean_keys": clean_keys, "skipped_hits": skipped_hits}
        self.save_record(
            records.CampaignStarted(*ids, spec, "admin", self.now, None, sequence_number, **fields)
        )
        return ids[0]

    def get_status(self, campaign_id: str) -> api.CampaignStatus:
        campaign = self.state.campaigns[campaign_id]
        return views.describe_campaign(self.state, campaign, gate.evaluate_gate(self.state, campaign), None)

    def start_check(self, spec: CheckSpec, actor: str) -> str:
        """The findings of its trials do not reach the base."""
        state = self.state
        base, number = state.campaigns[spec.base], len(state.checks.running) + len(state.checks.results) + 1
        corpus, check_id = state.get_snapshot(state.get_corpus_feed(base)), f"check-{number:016x}"
        base_fields = base.spec, base.build_set, corpus, len(state.campaigns)
        self.save_record(CheckStarted(check_id, spec, actor, self.now, number, *base_fields))
        return check_id

    def get_check(self, check_id: str) -> CheckStatus:
        if check := self.state.checks.running.get(check_id):
            return describe_check(check)
        return self.log.records[self.state.checks.results[check_id].index].status

    def poll_tasks(self, worker: str, executor_count: int, free_count: int) -> list[tasks.Assignment]:
        """Poll without waiting, and again while the policy requests another pass."""
        poll = tasks.PollRequest(worker, executor_count, free_count, list(self._held[worker]), interval_s=0)
        self._send_event(policy.PollArrived(poll))
        self._send_event(policy.ReadStarted())
        run_coroutine(save_confirmed_occurrences(self.log, self.state))
        actions = self._send_event(policy.ReadFinished())
        if any(isinstance(action, policy.FetchWorkers) for action in actions):
            actions = self._send_event(policy.ReadFinished([]))
        self.pass_count += 1
        [assignments] = (action.assignments for action in actions if isinstance(action, policy.Reply))
        self._held[worker].update(dict.fromkeys(item.task.id for item in assignments))
        needs_pass = not assignments and any(isinstance(action, policy.RequestPass) for action in actions)
        return self.poll_tasks(worker, executor_count, free_count) if needs_pass else assignments

    def submit_outcome(self, worker: str, task: tasks.Task, outcome: tasks.Outcome, seconds: float) -> None:
        attempt = str(len(self.log.records))
        submission = tasks.Submission(worker, attempt, task, outcome, seconds, work_seconds=seconds)
        if not is_check_id(task.build_set):
            run_coroutine(self._recorder.record_submission(submission, 0.0))
        elif check := self.state.checks.running.get(task.build_set):
            append_result(self.log, check, submission)
            self.log.apply_records()
        self._held[worker].pop(task.id, None)

    def run_until_idle(
        self, run_task: Callable[[tasks.Assignment], tuple[tasks.Outcome, float]], executor_count: int = 64
    ) -> None:
        """Let one worker run tasks until none is left. `run_task` returns an outcome and its CPU seconds."""
        while assignments := self.poll_tasks("machine/0", executor_count, executor_count):
            for assignment in assignments:
                self.submit_outcome("machine/0", assignment.task, *run_task(assignment))

    def _send_event(self, event: policy.Event) -> list[policy.Action]:
        actions = self.policy.step(event, self.now)
        for action in actions:
            if isinstance(action, policy.AppendRecord):
                self.save_record(action.record)
        return actions
