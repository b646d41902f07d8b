"""Workers that take time, on the real policy and reducer in virtual time."""

import heapq
from collections import Counter
from itertools import count

from benchmarks.fleet_results import CLIENT_NAMES, create_builds, create_spec, simulate_task
from benchmarks.memory_cluster import MemoryCluster
from forkhunt.cluster import tasks
from forkhunt.cluster.check_api import CheckSpec, is_check_id
from forkhunt.cluster.entries import get_payload_data

# Real units take longer than their nominal time.
SLOWDOWN = 1.4


class Simulation:
    """Each executor runs one part at a time, so `usage` is exact."""

    def __init__(self, worker_count, executor_count, **options):
        self.cluster = MemoryCluster()
        self.base = self.cluster.start_campaign(create_spec(create_builds("correct"), **options))
        self.workers = {f"machine-{index}/0": 0 for index in range(worker_count)}
        self.usage = Counter()
        self.check_workers = {}
        self.peak_check_count = 0
        self._executor_count = executor_count
        self._running = []
        self._numbers = count()

    def start_check(self, budget_s, actor="ci", **options):
        builds = create_spec(create_builds(f"commit {next(self._numbers)}")).build_set.builds
        spec = CheckSpec(self.base, {CLIENT_NAMES[0]: builds[CLIENT_NAMES[0]]}, budget_s, **options)
        return self.cluster.start_check(spec, actor)

    def run_seconds(self, seconds):
        cluster = self.cluster
        for _ in range(int(2 * seconds)):
            cluster.now += 0.5
            while self._running and self._running[0][0] <= cluster.now:
                _, _, worker, task, outcome, cpu_seconds = heapq.heappop(self._running)
                if worker in self.workers:
                    self.workers[worker] -= tasks.count_parts(task)
                    self.usage["checks" if is_check_id(task.id) else "campaign"] += cpu_seconds
                    cluster.submit_outcome(worker, task, outcome, cpu_seconds)
            for worker, busy_count in self.workers.items():
                free_count = max(0, self._executor_count - busy_count)
                for assignment in cluster.poll_tasks(worker, self._executor_count, free_count):
                    self._start_task(worker, assignment)
            check_count = sum(tasks.count_parts(item[3]) for item in self._running if is_check_id(item[3].id))
            self.peak_check_count = max(self.peak_check_count, check_count)

    def wait_for_check(self, check_id):
        while not (status := self.cluster.get_check(check_id)).finished_at:
            assert self.cluster.now < 1000
            self.run_seconds(0.5)
        return status

    def _start_task(self, worker, assignment):
        task, stored = assignment.task, self.cluster.log.records
        payloads = [get_payload_data(stored[index]) for _, index in tasks.get_inputs(task)]
        outcome, seconds = simulate_task(assignment, payloads)
        self.workers[worker] += (part_count := tasks.count_parts(task))
        self.check_workers.setdefault(task.build_set, set()).add(worker)
        end = self.cluster.now + SLOWDOWN * seconds
        entry = end, next(self._numbers), worker, task, outcome, SLOWDOWN * seconds * part_count
        heapq.heappush(self._running, entry)
