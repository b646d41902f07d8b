"""Shows where a fleet's time goes during one campaign, from the metrics of its nodes.

Usage: python benchmarks/fleet_timeline.py record CLUSTER CAMPAIGN.toml SAMPLES WORKER:PORT...
       python benchmarks/fleet_timeline.py report SAMPLES

`record` starts the campaign, and scrapes every node until the campaign has settled. Each worker needs
`--metrics-listen`, and the machines' clocks must agree. `report` prints the tables as Markdown.
"""

import argparse
import asyncio
import gzip
import math
import statistics
import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from itertools import pairwise
from pathlib import Path

import msgspec
import uvloop
from prometheus_client.parser import text_string_to_metric_families

from forkhunt.cluster.admin.campaigns import load_spec
from forkhunt.cluster.admin.client import ClusterClient
from forkhunt.cluster.api import CampaignSpec, CampaignStatus
from forkhunt.cluster.config import Cluster, parse_address
from forkhunt.cluster.host.processes import raise_open_file_limit
from forkhunt.cluster.transport import peers
from forkhunt.cluster.transport.errors import REQUEST_ERRORS
from forkhunt.model.build import Build

SCRAPE_TIMEOUT_S = 20
TAIL_WORKER_COUNT = 8
PHASES = ("first_lease", "builds_ready", "first_result", "last_result")
SENDING_CAUSES = ("build_download", "feed", "payload", "result_upload")
EXECUTOR_SECONDS = "forkhunt_worker_executor_seconds_total"
EVENT_TIMES = "forkhunt_worker_event_timestamp_seconds"

# By the name of a series, followed by the values of its labels in the order of their names.
Values = dict[tuple[str, ...], float]


class Scrape(msgspec.Struct, tag=True):
    node: str
    time: float
    text: str


class Query(msgspec.Struct, tag=True):
    """`status` is None if the cluster refused the query."""

    time: float
    latency_s: float
    status: CampaignStatus | None


class Start(msgspec.Struct, tag=True):
    """The builds were uploaded from `time` on."""

    time: float


async def record_campaign(
    arguments: argparse.Namespace, spec: CampaignSpec, builds: Mapping[str, Build]
) -> None:
    cluster = Cluster(arguments.cluster)
    client = ClusterClient(cluster, "admin")

    def write_sample(sample: Scrape | Query | Start) -> None:
        file.write(msgspec.json.encode(sample) + b"\n")

    async def scrape_node(name: str) -> None:
        with suppress(*REQUEST_ERRORS):
            async with nodes[name].open_request("GET", "/metrics", None, SCRAPE_TIMEOUT_S) as response:
                lines = (await response.text()).splitlines(keepends=True)
            text = "".join(line for line in lines if not line.startswith("#") and "_created" not in line)
            write_sample(Scrape(name, time.time(), text))

    async def scrape_periodically(name: str, offset_s: float) -> None:
        await asyncio.sleep(offset_s)
        while True:
            await asyncio.gather(scrape_node(name), asyncio.sleep(arguments.interval_s))

    async def wait_until_settled(campaign: str) -> None:
        status, deadline = None, time.monotonic() + arguments.timeout_s
        while not (status and status.is_settled) and time.monotonic() < deadline:
            await asyncio.sleep(0.2)
            status, started_at = None, time.time()
            with suppress(*REQUEST_ERRORS):
                status = await asyncio.to_thread(client.get_campaign, campaign)
            write_sample(Query(time.time(), time.time() - started_at, status))

    async with peers.create_session(cluster, "admin") as session:
        nodes = {f"storage-{n}": peer for n, peer in enumerate(peers.connect_storage(session, cluster))}
        nodes |= {f"coordinator-{n}": p for n, p in enumerate(peers.connect_coordinators(session, cluster))}
        for address in arguments.workers:
            nodes[address] = peers.Peer(session, parse_address(address), "worker", msgspec.json)
        with gzip.open(arguments.samples, "wb", compresslevel=3) as file:
            await asyncio.gather(*map(scrape_node, nodes))
            write_sample(Start(time.time()))
            scrapers = [
                asyncio.create_task(scrape_periodically(name, arguments.interval_s * index / len(nodes)))
                for index, name in enumerate(nodes)
            ]
            try:
                campaign = (await asyncio.to_thread(client.start_campaign, spec, builds)).id
                print(campaign, flush=True)
                await wait_until_settled(campaign)
            finally:
                peers.cancel_futures(scrapers)
            await asyncio.gather(*map(scrape_node, nodes))


class Node:
    """The scrapes of one node. Its counters are interpolated between them."""

    def __init__(self, scrapes: Sequence[Scrape]):
        self.name, self._scrapes = scrapes[0].node, scrapes
        self.last_values, self.last_time = parse_values(scrapes[-1].text), scrapes[-1].time

    def compute_increase(self, start: float, end: float) -> Values:
        """Return what each counter gained from `start` to `end`. A restart counts from zero again."""
        scrapes = self._scrapes
        # Parsing is slow, so only the scrapes beside a boundary or a restart are used.
        marks = [(item.time < start, item.time < end, find_start_time(item.text)) for item in scrapes]
        kept = [
            (item.time, parse_values(item.text), marks[index])
            for index, item in enumerate(scrapes)
            if marks[max(0, index - 1) : index + 2] != [marks[index]] * 3
        ]
        increase: Values = defaultdict(float)
        for (first_time, first, first_mark), (last_time, last, last_mark) in pairwise(kept):
            share = max(0.0, min(end, last_time) - max(start, first_time)) / (last_time - first_time)
            for key, value in last.items():
                increase[key] += share * (value - first.get(key, 0) * (first_mark[2] == last_mark[2]))
        return increase


def find_start_time(text: str) -> str:
    return text.partition("process_start_time_seconds ")[2].partition("\n")[0]


def parse_values(text: str) -> Values:
    samples = (sample for family in text_string_to_metric_families(text) for sample in family.samples)
    return {(item.name, *(value for _, value in sorted(item.labels.items()))): item.value for item in samples}


def select_series(all_values: Iterable[Values], name: str) -> Counter[tuple[str, ...]]:
    """Return the sum of the series `name`, by its label values."""
    total: Counter[tuple[str, ...]] = Counter()
    for values in all_values:
        total.update({key[1:]: value for key, value in values.items() if key[0] == name})
    return total


def get_quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(share * len(ordered)) - 1] if ordered else math.nan


def format_table(title: str, header: Sequence[str], rows: Iterable[Sequence[object]]) -> str:
    lines = [header, ["---"] * len(header), *rows]
    return f"## {title}\n\n" + "".join(f"| {' | '.join(map(str, line))} |\n" for line in lines)


def format_shares(seconds: Counter[tuple[str, ...]], limit: int) -> str:
    largest = ((key, value) for key, value in seconds.most_common(limit) if value > 0)
    return ", ".join(f"{' '.join(key)} {value / seconds.total():.0%}" for key, value in largest)


def compute_cpu_share(values: Values) -> float:
    """Return the CPU time for each second of computing. A starved or blocked executor has less than 1."""
    seconds = select_series([values], EXECUTOR_SECONDS).items()
    busy_s = sum(value for key, value in seconds if key[1] == "computing" or key[0] == "compilation")
    return values["forkhunt_worker_cpu_seconds_total",] / busy_s if busy_s else math.nan


class Timeline:
    def __init__(self, path: Path):
        samples = msgspec.json.Decoder(Scrape | Query | Start).decode_lines(
            gzip.decompress(path.read_bytes())
        )
        [self.start] = (item.time for item in samples if isinstance(item, Start))
        self.queries = [item for item in samples if isinstance(item, Query)]
        self.answers = [(item.time, item.status) for item in self.queries if item.status]
        self.end, self.status = self.answers[-1]
        scrapes = defaultdict(list)
        for item in samples:
            if isinstance(item, Scrape):
                scrapes[item.node].append(item)
        nodes = [Node(items) for _, items in sorted(scrapes.items())]
        self.workers = [node for node in nodes if ("forkhunt_worker_executors",) in node.last_values]
        self.servers = [node for node in nodes if node not in self.workers]
        build_set = self.status.spec.build_set.get_id()
        # By phase and worker: the seconds from `start`.
        self.phases: dict[str, dict[Node, float]] = {phase: {} for phase in PHASES}
        for node in self.workers:
            for phase, times in self.phases.items():
                if value := node.last_values.get((EVENT_TIMES, build_set, phase)):
                    times[node] = value - self.start
        self.tail_start = self.start + get_quantile(self.phases["last_result"].values(), 0.9)
        self.totals = {node: node.compute_increase(self.start, self.end) for node in nodes}

    def format_summary(self) -> str:
        status, executor_count = (
            self.status,
            sum(node.last_values["forkhunt_worker_executors",] for node in self.workers),
        )
        # `status.cpu_seconds` also has earlier campaigns on these builds, and the start of each executor.
        seconds = select_series((self.totals[node] for node in self.workers), EXECUTOR_SECONDS)
        computing_s = sum(value for key, value in seconds.items() if key[1] == "computing")
        closed_s = min((when for when, item in self.answers if item.close_reason), default=math.nan)
        limit_s = computing_s / executor_count
        latencies = [query.latency_s for query in self.queries]
        rows = {
            "Workers; executors": f"{len(self.workers)}; {executor_count:.0f}",
            "Verdict": f"{status.verdict.verdict}{'' if status.is_settled else ', not settled'}",
            "Builds saved and campaign started": f"{status.started_at - self.start:.1f} s",
            "Campaign closed": f"{closed_s - self.start:.1f} s",
            "Total": f"{self.end - self.start:.1f} s",
            "Limit: the executors' time of computing, divided by their number": f"{limit_s:.1f} s",
            "The same for the search alone": f"{seconds['explore', 'computing'] / executor_count:.1f} s",
            "Total over limit": f"{(self.end - self.start) / limit_s:.2f}" if limit_s else "",
            "Unique scenarios; findings": f"{status.statistics.unique_scenario_count}; "
            f"{status.verdict.finding_count}",
            "CPU seconds of the builds; `explore` is without its stages": ", ".join(
                f"{k} {v:.0f}" for k, v in Counter(status.cpu_seconds).most_common()
            ),
            "Status query at the client: p50; p99; refused": f"{1000 * get_quantile(latencies, 0.5):.0f} ms; "
            f"{1000 * get_quantile(latencies, 0.99):.0f} ms; {len(self.queries) - len(self.answers)}",
        }
        return format_table("Duration", ["Measure", "Value"], rows.items())

    def format_phases(self) -> str:
        rows = []
        for phase, times in self.phases.items():
            median, p90, last = (get_quantile(times.values(), share) for share in (0.5, 0.9, 1))
            rows.append([phase, len(times), *(f"{value:.1f}" for value in (median, p90, last, last - p90))])
        header = ["Phase", "Workers", "50%", "90%", "Last", "Tail"]
        return format_table("Phases, in seconds from the start of the upload", header, rows)

    def format_activities(self) -> str:
        windows = (self.start, self.tail_start), (self.tail_start, self.end)
        increases = [[node.compute_increase(*window) for node in self.workers] for window in windows]
        columns = [select_series(values, EXECUTOR_SECONDS) for values in increases]

        def format_row(name: str, keys: Iterable[tuple[str, ...]]) -> list[str]:
            return [
                name,
                *(f"{sum(item[key] for key in keys) / (item.total() or 1):.1%}" for item in columns),
            ]

        groups: dict[str, list[tuple[str, ...]]] = {"computing": [], "sending": [], "waiting": []}
        for key in sorted(columns[0], key=lambda key: -columns[0][key]):
            groups["sending" if key[0] in SENDING_CAUSES else key[1]].append(key)
        rows = []
        for group, keys in groups.items():
            rows.append(format_row(f"**{group}**", keys))
            rows += [format_row(key[0], [key]) for key in keys if any(item[key] > 0 for item in columns)]
        hosts = [select_series(values, "forkhunt_host_cpu_seconds_total") for values in increases]
        for name, mode in ("**disk** (iowait of the machines)", "iowait"), ("steal of the machines", "steal"):
            rows.append([name, *(f"{item[mode,] / (item.total() or 1):.1%}" for item in hosts)])
        header = ["Executor time", "Until 90% had sent their last result", "Afterward"]
        return format_table("Where the time went", header, rows)

    def list_last_workers(self, phase: str) -> Iterator[list[object]]:
        times = self.phases[phase]
        median_s = get_quantile(times.values(), 0.5)
        for node in sorted(times, key=times.__getitem__, reverse=True)[:TAIL_WORKER_COUNT]:
            # Before its first result, all of a worker's time counts. Before its last, that after the median.
            start = self.start + (median_s if phase == "last_result" else 0)
            window = node.compute_increase(start, self.start + times[node])
            total = self.totals[node]
            seconds = select_series([total], EXECUTOR_SECONDS)
            results = select_series([total], "forkhunt_worker_tasks_total")
            yield [
                node.name,
                phase,
                f"{times[node]:.1f}",
                format_shares(select_series([window], EXECUTOR_SECONDS), 3),
                f"{compute_cpu_share(total):.2f}",
                f"{sum(value for key, value in seconds.items() if key[1] == 'computing'):.0f}",
                f"{sum(count for key, count in results.items() if key[1] == 'failed'):.0f}",
                f"{seconds['no_coordinator', 'waiting']:.1f}",
            ]

    def format_tail(self) -> str:
        header = ["Worker", "Phase", "At", "Its executors until then", "CPU per busy second"]
        header += ["Computing s", "Failed tasks", "Executor s without coordinator"]
        totals = [self.totals[node] for node in self.workers]
        cpu_shares = [share for share in map(compute_cpu_share, totals) if not math.isnan(share)]
        computing_s = statistics.median(
            sum(value for key, value in values.items() if key[::2] == (EXECUTOR_SECONDS, "computing"))
            for values in totals
        )
        median = ["median", "", "", "", f"{get_quantile(cpu_shares, 0.5):.2f}", f"{computing_s:.0f}", "", ""]
        rows = [*self.list_last_workers("first_result"), *self.list_last_workers("last_result"), median]
        silent = [node.name for node in self.workers if node.last_time < self.end]
        return format_table("Why the last were last", header, rows) + f"\nSilent at the end: {silent}\n"

    def format_servers(self) -> str:
        rows = []
        for node in self.servers:
            values, span_s = self.totals[node], self.end - self.start
            pass_seconds = values["forkhunt_scheduling_seconds_total",]
            pass_count = values["forkhunt_scheduling_passes_total",]
            host = select_series([values], "forkhunt_host_cpu_seconds_total")
            rows.append([
                node.name,
                f"{values['process_cpu_seconds_total',] / span_s:.2f}",
                f"{node.last_values['process_resident_memory_bytes',] / (1 << 20):.0f}",
                f"{host['iowait',] / (host.total() or 1):.1%}",
                f"{1000 * pass_seconds / pass_count:.1f}" if pass_count else "",
            ])  # fmt: skip
        return format_table("Servers", ["Node", "Cores", "MiB", "iowait", "Mean scheduling pass, ms"], rows)

    def format_requests(self) -> str:
        rows = []
        for name, nodes in [*((node.name, [node]) for node in self.servers), ("workers", self.workers)]:
            totals = [self.totals[node] for node in nodes]
            buckets = select_series(totals, "forkhunt_request_seconds_bucket")
            sizes = [select_series(totals, f"forkhunt_{key}_bytes_total") for key in ("sent", "received")]
            for (route,), count in select_series(totals, "forkhunt_request_seconds_count").most_common():
                if count >= 1 and route != "GET /metrics":
                    bounds = [(float(key[0]), value) for key, value in buckets.items() if key[1] == route]
                    limits = (
                        min(bound for bound, value in bounds if value >= share * count)
                        for share in (0.5, 0.99)
                    )
                    figures = [f"{1000 * limit:g}" for limit in limits]
                    figures += [f"{item[route,] / 1e6:.1f}" for item in sizes]
                    rows.append([name, f"`{route}`", f"{count:.0f}", *figures])
        header = ["Node", "Route", "Requests", "p50 at most, ms", "p99 at most, ms", "Sent MB", "Received MB"]
        return format_table("Requests. Polls for work and for sources include their wait.", header, rows)

    def format_report(self) -> str:
        sections = self.format_summary(), self.format_phases(), self.format_activities(), self.format_tail()
        return "\n".join([*sections, self.format_servers(), self.format_requests()])


def parse_arguments(arguments: Sequence[str] | None = None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    record = commands.add_parser("record")
    for name in ("cluster", "campaign", "samples"):
        record.add_argument(name, type=Path)
    record.add_argument("workers", nargs="+", metavar="WORKER:PORT")
    record.add_argument("--duration", help="replaces the limit in CAMPAIGN.toml")
    record.add_argument("--seed", type=int, help="replaces that in CAMPAIGN.toml")
    record.add_argument("--interval-s", type=float, default=2, help="between the scrapes of a node")
    record.add_argument("--timeout-s", type=float, default=math.inf, help="stop recording after this long")
    commands.add_parser("report").add_argument("samples", type=Path)
    return parser.parse_args(arguments)


if __name__ == "__main__":
    options = parse_arguments()
    if options.command == "record":
        raise_open_file_limit()
        uvloop.run(
            record_campaign(options, *load_spec(options.campaign, options.duration, seed=options.seed))
        )
    print(Timeline(options.samples).format_report())
