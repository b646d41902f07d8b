"""The fault injector for a local cluster. Each fault is undone, and the cluster recovers, before the next."""

import random
import time
from collections.abc import Callable, Collection, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from itertools import product

from history.events import (
    COORDINATORS,
    FAILOVER,
    STORAGE_NODES,
    Crash,
    Fault,
    Isolation,
    Recorder,
    Repair,
    get_time,
)
from history.inspection import Inspector
from history.load import Load
from history.local_cluster import LocalCluster
from history.network import Direction
from history.nodes import inspect_storage, is_healthy, wait_until, wait_until_healthy, wait_until_repaired

SERVERS = (*STORAGE_NODES, *COORDINATORS)
# The relative frequency of each fault in the long form.
WEIGHTS = {
    "kill": 5,
    "pause": 5,
    "cut_off": 4,
    "cut_off_one_way": 4,
    "wrong_clock": 2,
    "worker_kill": 1,
    "worker_pause": 1,
    "empty_disk": 1,
    "old_disk": 1,
    "old_disk_with_unread_write": 1,
    "corrupt_disk": 1,
    "corrupt_databases": 1,
    "corrupt_builds": 1,
    "corrupt_databases_and_builds": 1,
    "stale_coordinator": 1,
    "storage_minority": 1,
    "random_partition": 1,
    "random_kills": 1,
    "power_loss": 1,
}
# The second workload also has these.
RETENTION_WEIGHTS = WEIGHTS | {"restart_during_outage": 2}
# Longer than a lease, so that the paused worker's tasks run elsewhere and it reports them late.
WORKER_PAUSE_S = 7.0


class FaultInjector:
    def __init__(
        self, cluster: LocalCluster, load: Load, recorder: Recorder, seed: int, max_duration_s: float
    ):
        self._cluster = cluster
        self._load = load
        self._recorder = recorder
        self._inspector = Inspector(cluster.config, load.freeable_digests)
        self._random = random.Random(seed)
        self._max_duration_s = max_duration_s

    def inject_fault(self, kind: str) -> None:
        """Inject one fault of a kind in `WEIGHTS`."""
        start = get_time()
        nodes = tuple(getattr(self, f"_inject_{kind}")())
        is_single = kind in ("kill", "pause", "cut_off", "cut_off_one_way")
        self._recorder.record_event(Fault(kind, nodes, start, get_time(), is_single))
        wait_until(self._restart_crashed_nodes, "all servers are ready")

    def _restart_crashed_nodes(self) -> bool:
        """Record and restart each node that has exited by itself. Return whether all servers are ready."""
        for name, node in self._cluster.nodes.items():
            if (exit_code := node.get_exit_code()) is not None:
                self._recorder.record_event(Crash(name, exit_code))
                self._cluster.start_nodes([name])
        return is_healthy(self._cluster.config)

    def _sleep(self) -> None:
        time.sleep(self._random.uniform(0.3, 1) * self._max_duration_s)

    def _get_links(self, names: Collection[str]) -> list[Direction]:
        """Return both directions between `names` and all other nodes."""
        return [(a, b) for a, b in product(self._cluster.nodes, repeat=2) if (a in names) != (b in names)]

    @contextmanager
    def _partition(self, directions: Collection[Direction], drops_held_bytes: bool) -> Iterator[None]:
        self._cluster.network.set_blocked(directions)
        start = get_time()
        yield
        isolated = tuple(
            name
            for name in COORDINATORS
            if sum((name, node) in directions or (node, name) in directions for node in STORAGE_NODES) >= 2
        )
        if isolated:
            self._recorder.record_event(Isolation(isolated, start, get_time()))
        self._cluster.network.set_blocked((), drops_held_bytes)

    def _hold_partition(self, directions: Collection[Direction]) -> None:
        with self._partition(directions, self._random.random() < 0.5):
            self._sleep()

    def _restart_nodes(self, names: Collection[str]) -> Collection[str]:
        self._cluster.kill_nodes(names)
        for name in set(names) & set(STORAGE_NODES):
            self._cluster.nodes[name].disk.save_backup()
        self._sleep()
        self._cluster.start_nodes(names)
        return names

    def _pause_node(self, name: str, wait: Callable[[], None]) -> Collection[str]:
        self._cluster.nodes[name].pause_process()
        wait()
        self._cluster.nodes[name].resume_process()
        return [name]

    def _save_write(self, route: str = FAILOVER) -> str:
        return wait_until(
            lambda: (reply := self._load.send_write(route)).outcome == "ok" and reply.campaign,
            "a write is acknowledged",
        )

    def _inject_kill(self) -> Collection[str]:
        return self._restart_nodes([self._random.choice(SERVERS)])

    def _inject_worker_kill(self) -> Collection[str]:
        return self._restart_nodes([self._random.choice(self._cluster.workers)])

    def _inject_random_kills(self) -> Collection[str]:
        return self._restart_nodes(self._random.sample(list(self._cluster.nodes), self._random.randint(2, 5)))

    def _inject_pause(self) -> Collection[str]:
        return self._pause_node(self._random.choice(SERVERS), self._sleep)

    def _inject_worker_pause(self) -> Collection[str]:
        return self._pause_node(
            self._random.choice(self._cluster.workers), partial(time.sleep, WORKER_PAUSE_S)
        )

    def _inject_cut_off(self) -> Collection[str]:
        self._hold_partition(self._get_links(names := [self._random.choice(SERVERS)]))
        return names

    def _inject_cut_off_one_way(self) -> Collection[str]:
        name, side = self._random.choice(SERVERS), self._random.randrange(2)
        self._hold_partition([link for link in self._get_links([name]) if link[side] == name])
        return [name]

    def _inject_random_partition(self) -> Collection[str]:
        links = product(self._cluster.nodes, repeat=2)
        self._hold_partition([link for link in links if self._random.random() < 0.25])
        return self._cluster.nodes

    def _inject_wrong_clock(self) -> Collection[str]:
        names = [self._random.choice(group) for group in (STORAGE_NODES, COORDINATORS, self._cluster.workers)]
        for name in names:
            self._cluster.nodes[name].move_clocks()
        self._sleep()
        return names

    def _inject_stale_coordinator(self) -> Collection[str]:
        """Cut off a coordinator that has answered `clean`, then make that verdict wrong."""
        load, name = self._load, self._random.choice(COORDINATORS)
        if latent := load.start_latent_campaign():
            campaign, witness = latent

            def is_clean() -> bool:
                return load.client.query_gate(name, campaign).verdict == "clean"

            if load.has_fake_builds:
                wait_until(is_clean, f"{name} answers `clean`")
            else:
                # With real builds the rechecks can take longer, and the fault is injected either way.
                with suppress(TimeoutError):
                    wait_until(is_clean, f"{name} answers `clean`", 30)
        with self._partition(self._get_links([name]), drops_held_bytes=False):
            if latent:
                load.repeat_until_ok(load.client.submit_witness, FAILOVER, campaign, witness)
            else:
                campaign = self._save_write()
            load.client.query_gate(name, campaign)
        return [name]

    def _inject_storage_minority(self) -> Collection[str]:
        """Leave one storage node reachable, and send a write to every coordinator."""
        names = self._random.sample(STORAGE_NODES, 2)
        with self._partition(self._get_links(names), drops_held_bytes=False), ThreadPoolExecutor() as pool:
            list(pool.map(self._load.send_write, COORDINATORS))
        return names

    def _inject_empty_disk(self) -> Collection[str]:
        return self._lose_disk(lambda disk: disk.erase_files())

    def _inject_old_disk(self) -> Collection[str]:
        return self._lose_disk(lambda disk: disk.restore_backup())

    def _inject_corrupt_disk(self) -> Collection[str]:
        return self._lose_disk(lambda disk: disk.corrupt_files(random.Random(self._random.random())))

    def _lose_disk(self, damage_disk: Callable) -> Collection[str]:
        """The worst case: a write is on two nodes, of which one loses it and the other is down.

        A restarted coordinator, which remembers nothing, then reads from the first and the third node.
        """
        cluster = self._cluster
        damaged, intact, lagging = self._random.sample(STORAGE_NODES, 3)
        coordinator = self._random.choice(COORDINATORS)
        self._inspector.read_saved_data()
        self._pause_node(damaged, cluster.nodes[damaged].disk.save_backup)
        with self._partition(self._get_links([lagging]), drops_held_bytes=True):
            campaign = self._save_write()
            cluster.kill_nodes([damaged, intact, coordinator])
        start = get_time()
        damage_disk(cluster.nodes[damaged].disk)
        cluster.start_nodes([damaged, coordinator])
        wait_until(partial(inspect_storage, cluster.config, damaged), f"{damaged} answers")
        self._load.client.query_gate(coordinator, campaign)
        cluster.start_nodes([intact])
        self._recorder.record_event(self._inspector.inspect_when_ready(cluster.nodes[damaged]))
        wait_until_repaired(cluster.config, damaged, self._load.freeable_digests)
        self._recorder.record_event(Repair(damaged, start, get_time()))
        return [damaged, intact, lagging, coordinator]

    def _inject_old_disk_with_unread_write(self) -> Collection[str]:
        """As `old_disk`, but no surviving process has read the write, so none can write it back."""
        cluster = self._cluster
        damaged, intact, lagging = self._random.sample(STORAGE_NODES, 3)
        coordinator, *bystanders = self._random.sample(COORDINATORS, 3)
        with self._partition(self._get_links([lagging]) + self._get_links(bystanders), drops_held_bytes=True):
            # After this backup, `damaged` and `lagging` together hold the dependencies of their records.
            self._pause_node(damaged, cluster.nodes[damaged].disk.save_backup)
            campaign = self._save_write(coordinator)
            cluster.kill_nodes([damaged, intact, coordinator])
        start = get_time()
        cluster.nodes[damaged].disk.restore_backup()
        cluster.start_nodes([damaged, coordinator])
        is_ready = wait_until(
            partial(inspect_storage, cluster.config, damaged), f"{damaged} answers"
        ).is_ready
        # A correct node is not ready while `intact` is down, and then a refusal is the expected reply.
        wait_until(
            lambda: self._load.client.query_gate(coordinator, campaign).outcome != "refused" or not is_ready,
            f"{coordinator} answers",
        )
        cluster.start_nodes([intact])
        wait_until_repaired(cluster.config, damaged, self._load.freeable_digests)
        self._recorder.record_event(Repair(damaged, start, get_time()))
        return [damaged, intact, lagging, *COORDINATORS]

    def _inject_restart_during_outage(self) -> Collection[str]:
        """With one storage node down, kill another, which returns with its own, an old or an empty disk."""
        cluster = self._cluster
        absent, restarted, survivor = self._random.sample(STORAGE_NODES, 3)
        disk = cluster.nodes[restarted].disk
        self._inspector.read_saved_data()
        self._pause_node(restarted, disk.save_backup)
        # Only the two nodes that are about to fail hold this write.
        with self._partition(self._get_links([survivor]), drops_held_bytes=True):
            campaign = self._save_write()
            cluster.kill_nodes([absent])
        wait_until(
            lambda: inspect_storage(cluster.config, survivor).excluded_node == STORAGE_NODES.index(absent),
            f"{absent} is excluded",
        )
        cluster.kill_nodes([restarted])
        self._random.choice([disk.erase_files, disk.restore_backup, lambda: None])()
        cluster.start_nodes([restarted])
        self._recorder.record_event(self._inspector.inspect_when_ready(cluster.nodes[restarted]))
        self._load.client.query_gate(FAILOVER, campaign)
        self._save_write()
        cluster.start_nodes([absent])
        return [absent, restarted, survivor]

    def _inject_corrupt_databases(self) -> Collection[str]:
        return self._corrupt_disks(corrupts_database=True, corrupts_builds=False)

    def _inject_corrupt_builds(self) -> Collection[str]:
        return self._corrupt_disks(corrupts_database=False, corrupts_builds=True)

    def _inject_corrupt_databases_and_builds(self) -> Collection[str]:
        return self._corrupt_disks(corrupts_database=True, corrupts_builds=True)

    def _corrupt_disks(self, corrupts_database: bool, corrupts_builds: bool) -> Collection[str]:
        """Corrupt all three disks, each as soon as the previous node reads `ready`, then read every finding.

        The same builds are corrupt on each disk, so one that is not repaired before `ready` is lost.
        """
        cluster, generator = self._cluster, random.Random(self._random.random())
        self._inspector.read_saved_data()
        builds = sorted(self._inspector.builds)
        digests = generator.sample(builds, generator.randint(1, len(builds))) if corrupts_builds else []
        for name in generator.sample(STORAGE_NODES, 3):
            node = cluster.nodes[name]
            cluster.kill_nodes([name])
            start = get_time()
            if corrupts_database:
                node.disk.corrupt_database(generator)
            node.disk.corrupt_builds(digests, generator)
            cluster.start_nodes([name])
            self._recorder.record_event(inspection := self._inspector.inspect_when_ready(node))
            self._recorder.record_event(Repair(name, start, inspection.time))
        cluster.delete_caches()
        wait_until_healthy(cluster.config)
        self._load.read_findings([FAILOVER])
        return cluster.nodes

    def _inject_power_loss(self) -> Collection[str]:
        campaign = self._save_write()
        self._cluster.kill_nodes(self._cluster.nodes)
        for name in STORAGE_NODES:
            self._cluster.nodes[name].disk.drop_unsynced_writes()
        self._cluster.start_nodes(self._cluster.nodes)
        wait_until(lambda: self._load.client.query_gate(FAILOVER, campaign).outcome != "refused", "a reply")
        return self._cluster.nodes
