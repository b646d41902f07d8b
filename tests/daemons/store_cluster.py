"""Runs the store daemon from a campaign file with request templates."""

from pathlib import Path

from forkhunt.files.loading import load_campaign
from forkhunt.files.plugins import load_protocol
from forkhunt.model.requests import Request
from forkhunt.model.scenario import Match, Scenario, Submit
from forkhunt.simulator.simulator import create_simulator

CAMPAIGN = """\
version = 1
protocol = "daemon"
scenarios = 1
builds.a = { path = "store", runtime = "native" }
builds.b = { path = "store", runtime = "native", daemon.environment.RELEASE = "b" }
search = { node_counts = [3], node_count_weights = [1] }

[daemon]
arguments = [ARGUMENTS]
directories = ["/data"]
log.finalized = 'finalized (?P<height>\\d+) as (?P<value>\\w+)'

[daemon.variables]
key = { prefix = "k", count = 4 }
value = { unique = true, sizes = [12, 50] }
options = { choices = [""] }
past = { offset_from = "revision", min = -3, max = 0 }

[daemon.requests.put]
port = 80
method = "PUT"
path = "/$key?$options"
body = "$value"
timeout_ms = 200
keys = ["$key"]
rejected = "not the leader"
captures.revision = { field = "header.revision" }
check = { request = "get", expected = '^$value$$', missing = "no such key", skip = "expired" }

[daemon.requests.create]
port = 80
method = "PUT"
path = "/$value"
body = "$value"
keys = ["$value"]
check = { request = "get_created", expected = '^$value$$', missing = "no such key" }

[daemon.requests]
get = { weight = 0, port = 80, path = "/$key" }
get_created = { weight = 0, port = 80, path = "/$value" }
delete = { port = 80, method = "PUT", path = "/$key", keys = ["$key"] }
clear = { port = 80, method = "PUT", path = "/k0", keys = ["k*"] }
"""


def send_request(name, time_ms=100, node=0, **variables):
    return Submit(at=Match(time_ms=time_ms), node=node, transaction=Request(name, variables))


def list_events(result, prefix):
    return [(event.name, event.detail) for event in result.events if event.name.startswith(prefix)]


class StoreCluster:
    """After `run`, `log` has the lines of all nodes."""

    def __init__(self, executable: Path, directory: Path) -> None:
        (directory / "store").symlink_to(executable)
        self.campaign_path = directory / "campaign.toml"
        self.write_campaign()

    def write_campaign(self, *arguments: str, requests: str = "", replace=("", "")) -> Path:
        text = CAMPAIGN.replace("ARGUMENTS", ", ".join(f'"{argument}"' for argument in arguments))
        self.campaign_path.write_text(text.replace(*replace) + requests)
        return self.campaign_path

    def load_simulator(self):
        campaign, builds = load_campaign(self.campaign_path)
        return create_simulator(load_protocol(campaign.protocol), builds)

    def run(self, *rules, node_count=1, heights=8, genesis=None):
        self.scenario = Scenario(
            version=1,
            protocol="daemon",
            clients=("a",) * node_count,
            stakes=(1,) * node_count,
            heights=heights,
            rules=rules,
            genesis=genesis,
            crash_model="ext4",
        )
        self.log = []
        return self.load_simulator().run(
            self.scenario, on_step=lambda step: self.log.extend(step.log.decode().splitlines())
        )
