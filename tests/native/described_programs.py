"""Runs programs/described.c from a campaign file and a scenario file."""

import json
from collections import defaultdict
from pathlib import Path

from program_builds import PROGRAMS, compile_c

from forkhunt.files.loading import load_campaign, load_scenario
from forkhunt.files.native.archive import pack_executable
from forkhunt.files.plugins import load_protocol
from forkhunt.model import abi
from forkhunt.simulator.history import decode_finalization
from forkhunt.simulator.simulator import create_simulator

CAMPAIGN = """\
builds.a = { path = "build", runtime = "native" }
builds.b = { path = "build", runtime = "native", daemon.environment.BUILD = "b" }
[daemon]
directories = ["/data"]
disks = ["/wal"]
"""
LOG_PATTERN = r"log.finalized = 'height=(?P<height>\d+) value=(?P<value>\w+)'"
SCENARIO = 'heights = 2\nclients = ["a", "b"]\nstakes = [1, 1]\n'


class DescribedRun:
    """The build also has the program as /bin/tool. `logs` and `finalized_values` are by node."""

    def __init__(
        self,
        directory: Path,
        arguments: str,
        scenario: str = "",
        daemon: str = LOG_PATTERN,
        source: Path = PROGRAMS / "described.c",
        protocol: str = "daemon",
    ) -> None:
        program = compile_c(source)
        (directory / "build").write_bytes(pack_executable(program, data=[(program, "/bin/tool")]))
        self.campaign_path, self.scenario_path = directory / "campaign.toml", directory / "scenario.toml"
        header = f'version = 1\nprotocol = "{protocol}"\n'
        self.campaign_path.write_text(
            f"{header}{CAMPAIGN}arguments = {json.dumps(arguments.split())}\n{daemon}"
        )
        self.scenario_path.write_text(header + SCENARIO + scenario)
        self.simulator = create_simulator(load_protocol(protocol), load_campaign(self.campaign_path)[1])
        self.scenario, self.logs = load_scenario(self.scenario_path), defaultdict(list)
        self.finalized_values = defaultdict(list)
        self.result = self.simulator.run(self.scenario, on_step=self._record_step)

    def _record_step(self, step) -> None:
        self.logs[step.node] += step.log.decode().splitlines()
        for kind, _, payload in step.outputs:
            if kind == abi.FINALIZE:
                self.finalized_values[step.node].append(decode_finalization(step.node, "", payload).value)


def format_crash(disk: str = "lose", down_ms: int = 100) -> str:
    """Return the rules of a scenario file that crash node 0 after one second."""
    fields = f'at = {{ time_ms = 1000 }}, nodes = [0], disk = "{disk}", down_ms = {down_ms}'
    return f'rules = [{{ action = "crash", {fields} }}]\n'
