"""Scenarios that the harness creates run a daemon as a scenario file does."""

import re
from pathlib import Path

from described_programs import DescribedRun
from msgspec import structs

import forkhunt
from forkhunt.fuzzer.build_speed import measure_builds
from forkhunt.fuzzer.run_counter import RunCounter
from forkhunt.runtimes.work_clock import charge_work
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage.detection.stall_attribution import attribute_stall


def record_crash_models(monkeypatch) -> list[str]:
    models, run = [], Simulator.run

    def run_and_record(simulator, scenario, **options):
        models.append(scenario.crash_model)
        return run(simulator, scenario, **options)

    monkeypatch.setattr(Simulator, "run", run_and_record)
    return models


def test_the_speed_of_a_build_is_measured_with_ext4(tmp_path, monkeypatch):
    counter = RunCounter(DescribedRun(tmp_path, "serve").simulator)
    models = record_crash_models(monkeypatch)
    charge_work(1)
    measure_builds(counter)
    assert models == ["ext4", "ext4"]


def test_the_experiments_on_a_stall_keep_its_crash_model(tmp_path, monkeypatch):
    run = DescribedRun(tmp_path, "serve")
    models = record_crash_models(monkeypatch)
    stall = attribute_stall(run.simulator, structs.replace(run.scenario, seed=1), run.result)
    assert stall.reason == "halt"
    assert set(models) == {"ext4"}


def test_only_the_factory_constructs_scenarios():
    paths = Path(forkhunt.__file__).parent.rglob("*.py")
    names = [path.name for path in paths if re.search(r"(?<!class )\bScenario\(", path.read_text())]
    assert names == ["scenario_factory.py"]
