"""Loads programs/two_bugs.c, and has a scenario for each of its bugs."""

from pathlib import Path

from described_programs import LOG_PATTERN
from program_builds import PROGRAMS, build_program

from forkhunt.files.loading import load_campaign
from forkhunt.files.native.archive import pack_executable
from forkhunt.files.plugins import load_protocol
from forkhunt.model.scenario import Crash, Match, Rule, Scenario, Skew
from forkhunt.model.scenario_factory import create_scenario
from forkhunt.simulator.simulator import Simulator, create_simulator

_CAMPAIGN = f"""\
version = 1
protocol = "daemon"
builds.a = {{ path = "build", runtime = "native" }}
builds.b = {{ path = "build", runtime = "native", daemon.environment.BUILD = "b" }}
[daemon]
directories = ["/data"]
{LOG_PATTERN}
"""
_COMPILE = '"$PYTHON" -m ziglang cc -O1 -g "$SOURCE" -o "$OUTPUT" -target x86_64-linux-musl'


def load_simulator(directory: Path, daemon_keys: str = "") -> Simulator:
    (directory / "build").write_bytes(pack_executable(build_program(PROGRAMS / "two_bugs.c", _COMPILE)))
    (directory / "campaign.toml").write_text(_CAMPAIGN + daemon_keys)
    return create_simulator(load_protocol("daemon"), load_campaign(directory / "campaign.toml")[1])


def create_cluster(simulator: Simulator, *rules: Rule, seed: int = 0) -> Scenario:
    return create_scenario(simulator.protocol, ("a", "b", "a"), heights=5, rules=rules, seed=seed)


def create_restart(node: int, time_ms: int = 300) -> Crash:
    return Crash(at=Match(time_ms=time_ms), nodes=(node,), down_ms=1)


def create_interrupted_check(node: int) -> tuple[Crash, Crash]:
    return create_restart(node), Crash(at=Match(type="sync", path="/data/checking"), nodes=(node,), down_ms=1)


def create_clock_jump(node: int) -> Skew:
    return Skew(at=Match(time_ms=500), nodes=(node,), offset_ms=1 << 32)
