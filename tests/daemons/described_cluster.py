"""Runs the echo daemon from a campaign file."""

from pathlib import Path

from forkhunt.files.loading import load_campaign
from forkhunt.files.plugins import load_protocol
from forkhunt.model.scenario import Scenario
from forkhunt.simulator.simulator import create_simulator

CAMPAIGN = """\
version = 1
protocol = "bft-daemon"

[daemon]
arguments = ["-peers=$peers", {arguments}]
lists.peers = {{ item = "$host", nodes = "others" }}
files."/etc/echo.conf" = "node $index of $$5"
environment.ECHO_NAME = "echo$number"
{daemon}

[builds.a]
path = "echo"
runtime = "native"

[builds.b]
path = "echo"
runtime = "native"
daemon.environment.ECHO_NAME = "other$number"
{build}
"""
LOG_PATTERN = r"log.finalized = 'finalized (?P<height>\S+) as (?P<value>\w+)'"


class DescribedCluster:
    """After `run`, `logs` has the lines of each node."""

    def __init__(self, executable: Path, directory: Path) -> None:
        (directory / "echo").symlink_to(executable)
        self.campaign_path = directory / "campaign.toml"

    def write_campaign(self, *arguments: str, daemon: str = LOG_PATTERN, build: str = "") -> Path:
        quoted = ", ".join(f'"{argument}"' for argument in arguments)
        self.campaign_path.write_text(CAMPAIGN.format(arguments=quoted, daemon=daemon, build=build))
        return self.campaign_path

    def run(self, *rules, node_count=2, heights=4, **fields):
        if not self.campaign_path.exists():
            self.write_campaign()
        campaign, builds = load_campaign(self.campaign_path)
        self.simulator = create_simulator(load_protocol(campaign.protocol), builds)
        self.scenario = Scenario(
            version=1,
            protocol=campaign.protocol,
            clients=(("a", "b") * node_count)[:node_count],
            stakes=(1,) * node_count,
            heights=heights,
            rules=rules,
            **{"crash_model": "ext4"} | fields,
        )
        self.logs = {}

        def collect_log(step):
            self.logs.setdefault(step.node, []).extend(step.log.decode().splitlines())

        return self.simulator.run(self.scenario, on_step=collect_log)

    def find_lines(self, node: int, prefix: str) -> list[str]:
        return [line.removeprefix(prefix) for line in self.logs[node] if line.startswith(prefix)]
