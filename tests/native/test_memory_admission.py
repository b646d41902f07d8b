"""A run of described daemons starts only if the machine's memory can hold it."""

import subprocess
import sys
import threading

import pytest
from described_programs import LOG_PATTERN, DescribedRun
from msgspec import structs
from program_builds import PROGRAMS

from forkhunt.cli.main import run_command
from forkhunt.files import memory_reservations
from forkhunt.files.host import HostError
from forkhunt.files.memory_reservations import LIMIT_VARIABLE, reserve_memory
from forkhunt.model.scenario import Crash
from forkhunt.runtimes.native.process import Process
from forkhunt.runtimes.step_cache import StepCache, cache_steps
from forkhunt.simulator.admission import estimate_run_memory

MIB = 1 << 20
HOLDER = f"""
from forkhunt.files.memory_reservations import reserve_memory
with reserve_memory(600 * {MIB}, "the holder"):
    print(flush=True)
    input()
"""


@pytest.fixture
def run(tmp_path):
    keys = f"{LOG_PATTERN}\nlimits.resident_mib = 100\n[search]\nnode_counts = [3]\nnode_count_weights = [1]"
    return DescribedRun(tmp_path, "work 0", daemon=keys, source=PROGRAMS / "gaps.c")


def test_twins_shadows_and_upgrades_count(run, tmp_path):
    large = DescribedRun(
        tmp_path, "work 0", daemon=f"{LOG_PATTERN}\nlimits.resident_mib = 300", source=PROGRAMS / "gaps.c"
    )
    runtimes = run.simulator.runtimes | {"large": large.simulator.runtimes["a"]}
    scenario = structs.replace(run.scenario, twins=(0,), rules=(Crash(nodes=(1,), client="large"),))
    assert estimate_run_memory(runtimes, run.scenario, {}) == 200 * MIB
    assert estimate_run_memory(runtimes, scenario, {0: ["b"]}) == 600 * MIB


def test_a_scenario_that_is_too_large_starts_no_process(run, monkeypatch):
    monkeypatch.setenv(LIMIT_VARIABLE, "199")
    monkeypatch.setattr(Process, "__init__", None)
    with pytest.raises(
        HostError, match="a scenario of 2 nodes needs 200 MiB of memory, and this machine has 199"
    ):
        run.simulator.run(run.scenario)


def test_memory_that_other_programs_use_is_not_available(run, monkeypatch):
    monkeypatch.setenv(LIMIT_VARIABLE, "1000")
    monkeypatch.setattr(memory_reservations, "AVAILABILITY_TIMEOUT_S", 0)
    monkeypatch.setattr(memory_reservations, "read_memory_info", lambda key: 150 * MIB)
    with pytest.raises(HostError, match="only 150 MiB are free"):
        run.simulator.run(run.scenario)


def test_a_reservation_waits_for_another_process_until_that_dies(tmp_path, monkeypatch):
    monkeypatch.setenv("FORKHUNT_CACHE_DIR", str(tmp_path))
    monkeypatch.setenv(LIMIT_VARIABLE, "1024")
    is_waiting, is_admitted, sleep = threading.Event(), threading.Event(), memory_reservations.time.sleep

    def reserve_rest():
        with reserve_memory(425 * MIB, "the test"):
            is_admitted.set()

    with subprocess.Popen(
        [sys.executable, "-c", HOLDER], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as holder:
        holder.stdout.readline()
        monkeypatch.setattr(
            memory_reservations.time, "sleep", lambda seconds: (is_waiting.set(), sleep(seconds))
        )
        with reserve_memory(424 * MIB, "the test"):
            assert not is_waiting.is_set()
        threading.Thread(target=reserve_rest, daemon=True).start()
        assert is_waiting.wait(60) and not is_admitted.is_set()
        holder.kill()
    assert is_admitted.wait(60)


@pytest.mark.parametrize(("limit_mib", "is_cached"), [(400, True), (399, False)])
def test_the_step_cache_is_used_only_if_it_fits_too(run, tmp_path, monkeypatch, limit_mib, is_cached):
    monkeypatch.setenv("FORKHUNT_CACHE_DIR", str(tmp_path))
    monkeypatch.setenv(LIMIT_VARIABLE, str(limit_mib))
    with cache_steps(cache := StepCache(1024 * MIB)):
        assert run.simulator.run(run.scenario) == run.result
    assert bool(cache.estimated_size) == is_cached


def test_a_wrong_limit_is_refused(monkeypatch):
    monkeypatch.setenv(LIMIT_VARIABLE, "4G")
    with pytest.raises(HostError, match="FORKHUNT_MEMORY_MIB is '4G'"):
        memory_reservations.get_memory_capacity()


@pytest.mark.slow
def test_a_campaign_that_no_worker_can_run_says_so(run, tmp_path, monkeypatch, capsys):
    monkeypatch.setenv(LIMIT_VARIABLE, "250")
    options = ["--data-dir", str(tmp_path / "data"), "--jobs", "1", "--duration", "10m"]
    assert run_command(["run", str(run.campaign_path), *options]) != 0
    verdict = capsys.readouterr().out.partition("verdict: incomplete")[2]
    assert "needs 300 MiB of memory, and this machine has 250 MiB" in verdict
