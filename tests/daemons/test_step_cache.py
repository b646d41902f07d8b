"""Neither the result of a run nor its work depends on the step cache."""

import os
import signal
from random import Random

import pytest
from msgspec import structs
from store_cluster import send_request

from forkhunt.engine.local import LocalEngine
from forkhunt.files.host import HostError
from forkhunt.files.loading import load_campaign
from forkhunt.fuzzer.generator import Generator
from forkhunt.fuzzer.mutators import Mutator
from forkhunt.model import work
from forkhunt.model.scenario import Crash, Match, add_rules
from forkhunt.model.scenario_codec import encode_scenario
from forkhunt.runtimes.native import cached_node
from forkhunt.runtimes.native.node import NativeNode
from forkhunt.runtimes.step_cache import SIZE_VARIABLE, StepCache, cache_steps, create_step_cache
from forkhunt.runtimes.work_clock import read_clocks, read_work
from forkhunt.simulator.simulator import SIMULATOR_VERSION

pytestmark = pytest.mark.slow


SIZE = 1 << 30
FILE_OPERATIONS = ("write", "sync", "before_sync")


@pytest.fixture
def cache():
    cache = StepCache(SIZE)
    # Saves after every step, whatever the speed of the host.
    cache.get_save_interval = lambda _: 0.0
    yield cache
    cache.clear()


def measure_run(simulator, scenario, **options):
    """Return the result, and the advance of the clocks."""
    read_work()  # Drops the fraction of a unit, as a work limit does.
    start = read_clocks()
    result = simulator.run(scenario, **options)
    return result, [end - first for first, end in zip(start, read_clocks(), strict=True)]


def check_run(simulator, cache, scenario, **options):
    """Return the statistics of the cached run alone."""
    before = structs.astuple(cache.statistics)
    with cache_steps(cache):
        cached = measure_run(simulator, scenario, **options)
    assert cached == measure_run(simulator, scenario, **options)
    return type(cache.statistics)(
        *(a - b for a, b in zip(structs.astuple(cache.statistics), before, strict=True))
    )


def add_crash(scenario, at, node=1, disk="tear"):
    return add_rules(scenario, [Crash(at=at, nodes=(node,), disk=disk, down_ms=50)])


def create_parent(store):
    store.run(*(send_request("put", time_ms) for time_ms in (100, 200, 300)), node_count=3)
    return store.load_simulator(), store.scenario


def draw_child(random, mutator, parent):
    kind = random.randrange(4)
    if kind == 0:
        return structs.replace(parent, heights=random.randint(1, 9))
    if kind == 1:
        return structs.replace(mutator.mutate(parent), seed=parent.seed)
    node = random.randrange(len(parent.clients))
    at = Match(time_ms=random.randrange(900))
    if kind == 2:
        at = Match(type=random.choice(FILE_OPERATIONS), path="/data/*", skip=random.randrange(3))
    return add_crash(parent, at, node, random.choice(("tear", "lose", "cache")))


@pytest.mark.parametrize("seed", range(4))
def test_cached_and_uncached_runs_are_equal(store, seed):
    simulator, campaign = store.load_simulator(), load_campaign(store.campaign_path)[0]
    random, descriptions = Random(seed), [build.daemon for build in campaign.builds.values()]
    generator = Generator(
        random, simulator.protocol, simulator.client_names, campaign.search, {}, descriptions
    )
    # The small cache evicts both steps and snapshots.
    cache = StepCache(SIZE if seed % 2 else 12 << 20)
    cache.get_save_interval = lambda _: random.choice((0.0, *[1e9] * 9))
    scenarios = [structs.replace(generator.generate_scenario(3), heights=6)]
    check_run(simulator, cache, scenarios[0])
    for _ in range(14):
        scenarios.append(draw_child(random, Mutator(generator), random.choice(scenarios)))
        check_run(simulator, cache, scenarios[-1], work_limit=random.choice((None, None, 20_000)))
        assert cache.measure_size() <= 2 * cache.max_size
    assert cache.statistics.cached_ticks > 0
    assert cache.statistics.restore_count > 0 or cache.max_size < SIZE
    cache.clear()


def test_equal_run_starts_no_process(store, cache, monkeypatch):
    simulator, parent = create_parent(store)
    check_run(simulator, cache, parent)
    expected = simulator.run(parent)
    monkeypatch.setattr(NativeNode, "step", None)
    with cache_steps(cache):
        assert simulator.run(parent) == expected


@pytest.mark.parametrize("at", [Match(time_ms=350), Match(type="sync", path="/data/*", skip=2)])
def test_late_fault_repeats_only_the_steps_of_requests_in_flight(store, cache, at):
    simulator, parent = create_parent(store)
    first = check_run(simulator, cache, parent)
    second = check_run(simulator, cache, add_crash(parent, at, node=0))
    assert second.cached_ticks > first.executed_ticks / 4
    assert second.repeated_ticks < second.cached_ticks / 4


@pytest.mark.parametrize("heights", [3, 12])
def test_other_last_height_shares_the_earlier_steps(store, cache, heights):
    simulator, parent = create_parent(store)
    check_run(simulator, cache, parent)
    assert check_run(simulator, cache, structs.replace(parent, heights=heights)).cached_ticks > 0


def test_size_is_bounded(store, cache):
    simulator, parent = create_parent(store)
    check_run(simulator, cache, parent)
    limit = cache.measure_size() // 4
    cache.clear()
    cache.max_size = limit
    for seed in range(3):
        check_run(simulator, cache, structs.replace(parent, seed=seed))
        assert 0 < cache.measure_size() <= limit


def test_killed_snapshots_cost_only_time(store, cache):
    simulator, parent = create_parent(store)
    check_run(simulator, cache, parent)
    for snapshot in cache._snapshots.values():
        for sandbox in snapshot._list_sandboxes():
            os.kill(sandbox._child.pid, signal.SIGKILL)
    statistics = check_run(simulator, cache, structs.replace(parent, heights=12))
    assert (statistics.restore_count, statistics.repeated_ticks > 0) == (0, True)


def test_step_that_differs_when_it_is_repeated_disables_the_cache(store, cache, monkeypatch):
    monkeypatch.setattr(cached_node, "_MIN_STARTUP_SECONDS", 1e9)
    simulator, parent = create_parent(store)
    cache.get_save_interval = lambda _: 1e9
    check_run(simulator, cache, parent)
    key, step = next(item for item in cache._steps.items() if item[1].outbox)
    cache._steps[key] = step._replace(outbox=step.outbox * 2)
    check_run(simulator, cache, structs.replace(parent, heights=12))
    assert cache.max_size == 0


def test_trace_executes_every_step(store, cache):
    simulator, parent = create_parent(store)
    check_run(simulator, cache, parent)
    lines = []
    statistics = check_run(simulator, cache, parent, on_step=lambda step: lines.extend(step.log.splitlines()))
    assert (statistics.cached_ticks, len(lines)) == (0, 2 * len(store.log))


def test_audit_executes_every_step(store):
    simulator, parent = create_parent(store)
    engine = LocalEngine(simulator)
    check_run(simulator, engine.step_cache, parent)
    result, versions = simulator.run(parent), (SIMULATOR_VERSION, simulator.protocol.version)
    sample = work.AuditSample(encode_scenario(parent), result.trace_digest, result.step_digests, versions)
    assert engine.audit(sample) is None
    assert engine.step_cache.statistics.cached_ticks == 0


def test_variable_replaces_the_size_of_the_description(store, monkeypatch):
    store.write_campaign(replace=("[daemon]\n", "[daemon]\nlimits.cache_mib = 7\n"))
    runtimes = store.load_simulator().runtimes.values()
    assert create_step_cache(runtimes).max_size == 7 << 20
    monkeypatch.setenv(SIZE_VARIABLE, "0")
    assert create_step_cache(runtimes).max_size == 0
    monkeypatch.setenv(SIZE_VARIABLE, "1G")
    with pytest.raises(HostError, match=f"{SIZE_VARIABLE} is '1G'"):
        create_step_cache(runtimes)
