"""`MemoryCluster` with the checks of pull requests."""

from memory_cluster import MemoryCluster

from forkhunt.cluster import tasks
from forkhunt.cluster.check_api import CheckSpec, CheckStatus, is_check_id
from forkhunt.cluster.check_records import CheckStarted
from forkhunt.cluster.coordinator.checks import results, verdict


class CheckCluster(MemoryCluster):
    """It does not hand the findings of a trial to the base."""

    def start_check(self, spec: CheckSpec, actor: str) -> str:
        state = self.state
        base, number = state.campaigns[spec.base], len(state.checks.running) + len(state.checks.results) + 1
        corpus, check_id = state.get_snapshot(state.get_corpus_feed(base)), f"check-{number:016x}"
        base_fields = base.spec, base.build_set, corpus, len(state.campaigns)
        self.save_record(CheckStarted(check_id, spec, actor, self.now, number, *base_fields))
        return check_id

    def get_check(self, check_id: str) -> CheckStatus:
        if check := self.state.checks.running.get(check_id):
            return verdict.describe_check(check)
        return self.log.records[self.state.checks.results[check_id].index].status

    def submit_outcome(self, worker: str, task: tasks.Task, outcome: tasks.Outcome, seconds: float) -> None:
        if not is_check_id(task.build_set):
            super().submit_outcome(worker, task, outcome, seconds)
            return
        if (check := self.state.checks.running.get(task.build_set)) and task.id in check.tasks:
            submission = tasks.Submission(worker, str(len(self.log.records)), task, outcome, seconds)
            results.append_result(self.log, check, submission)
            self.log.apply_records()
        del self._held[worker][task.id]
