"""Time of every command and coordinator endpoint, on small and large inputs.

Usage: python benchmarks/commands.py [GROUP]... [--repeats 3] [--findings 100000] [--build-mb 500]

The groups are start, local, fixing, large-fixing, large-build, checks, cluster, large-cluster and cold.
Commands that change state run once. Peak memory is that of the command's largest process.
The last column is the longest time without a line on stderr, which is not a terminal.
"""

import argparse
import itertools
import random
import secrets
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path

import msgspec
from large_hits import WIDE_BUG, write_wide_hit
from measurement import Measurement, format_range, measure_command

from forkhunt.builder.build import build_clients
from forkhunt.builder.recipes import CLIENTS_DIRECTORY
from forkhunt.cli.main import COMMANDS
from forkhunt.cluster import api, records, tasks
from forkhunt.cluster.admin.campaigns import load_spec
from forkhunt.cluster.config import Cluster
from forkhunt.cluster.entries import encode_entry
from forkhunt.cluster.storage.log_store import DATABASE_NAME, LogStore
from forkhunt.cluster.streams import Entry
from forkhunt.cluster.transport.pool import ConnectionPool
from forkhunt.files.bundle import read_bundle
from forkhunt.model.behavior import Behavior
from forkhunt.model.finding import Cause, Report, Reproduction
from forkhunt.model.triggers import Trigger
from forkhunt.model.work import ExploreResult, Statistics
from forkhunt.runtimes.wasm.binary import encode_sized

BUG = "lock-round-zero"
WITNESS = CLIENTS_DIRECTORY / "bugs" / BUG / "witness.toml"
FREQUENT_PATCH = Path(__file__).parent / "patches" / "frequent.patch"
REQUEST_COUNT = 50
EXIT_BLOCKED, EXIT_BAD_INPUT = 1, 2


class Benchmark:
    def __init__(self, directory: Path, arguments: argparse.Namespace):
        self.directory = directory
        self.arguments = arguments
        self.campaign_path = build_clients(directory / "builds", bugs=[BUG]).campaign_path
        self.bundle_path = directory / "witness.bundle"
        run_forkhunt("simulate", self.campaign_path, WITNESS, "--output", self.bundle_path)

    def time_command(self, label: str, *arguments: object, exit_code: int = 0) -> None:
        runs = [run_forkhunt(*arguments, exit_code=exit_code) for _ in range(self.arguments.repeats)]
        print_runs(label, runs)

    def measure_start(self) -> None:
        self.time_command("--help", "--help")
        for name in COMMANDS:
            run_forkhunt(name, "--help")  # Writes the bytecode.
            self.time_command(f"{name} --help", name, "--help")

    def measure_local(self) -> None:
        directory, bundle = self.directory, self.bundle_path
        self.time_command("clients build, cached", "clients", "build", "--output-dir", directory / "clean")
        self.time_command("clients check", "clients", "check", directory / "clean" / "go.wasm")
        self.time_command("clients pack", "clients", "pack", "/bin/sh", "--output", directory / "packed")
        self.time_command("simulate", "simulate", self.campaign_path, WITNESS)
        self.time_command("replay", "replay", bundle)
        self.time_command("replay --repeat 100", "replay", bundle, "--repeat", 100)
        self.time_command("minimize", "minimize", bundle, "--output", directory / "minimized.bundle")
        self.time_command("explain", "explain", bundle)
        path = directory / "many-rules.toml"
        rule = '[[rules]]\naction = "delay"\nat = {{ height = {} }}\ndelay_ms = 1\n'
        path.write_text("\n".join([WITNESS.read_text(), *map(rule.format, range(1, 60_001))]))
        bundle = directory / "many-rules.bundle"
        self.time_command("simulate, 60,000 rules", "simulate", self.campaign_path, path, "--output", bundle)
        self.time_command("replay, 60,000 rules", "replay", bundle)
        self.time_command("explain, 60,000 rules", "explain", bundle)
        clean_path = directory / "clean" / "campaign.toml"
        options = ("--data-dir", directory / "run", "--jobs", 2)
        time_once("run --scenarios 100", "run", clean_path, *options, "--scenarios", 100)
        time_once("run --duration 1m", "run", clean_path, *options, "--duration", "1m")
        self.time_command("coverage", "coverage", directory / "run")
        time_once("demo --jobs 4", "demo", "--data-dir", directory / "demo", "--jobs", 4)

    def measure_fixing(self, bug: str, campaign_path: Path, scenario_path: Path) -> None:
        """The steps from a finding to its fix. `bug` is in the Go client."""
        directory = self.directory / bug
        clean, faulty_path = build_clients(directory / "clean"), load_spec(campaign_path)[1]["go"].path
        native_path = build_clients(directory / "native", bugs=[bug], runtime="native").builds["go"].path
        clean_path, bundle, test = clean.builds["go"].path, directory / "hit.bundle", directory / "test"
        time_once("simulate", "simulate", campaign_path, scenario_path, "--output", bundle)
        time_once("replay", "replay", bundle)
        time_once("explain", "explain", bundle)
        time_once("minimize", "minimize", bundle, "--output", directory / "minimized.bundle")
        bundle = directory / "minimized.bundle"
        time_debug_start("debug, until it listens", bundle, "--build", f"go={native_path}")
        time_once("replay --builds", "replay", bundle, "--builds", clean.campaign_path)
        options = "--output-dir", test, "--build", f"go={clean_path}"
        time_once("regression-test export", "regression-test", "export", bundle, *options)
        time_once("regression-test run", "regression-test", "run", test, "--build", clean_path)
        repository = create_repository(directory / "repository", clean_path, faulty_path)
        options = "--client", "go", "--good", "HEAD~29", "--bad", "HEAD", "--repository", repository
        time_once("bisect, 30 commits", "bisect", bundle, *options, "--command", 'cp build "$OUTPUT"')

    def measure_large_build(self) -> None:
        for runtime in ("wasm", "native"):
            directory = self.directory / f"large-{runtime}"
            result = build_clients(directory, bugs=[BUG], runtime=runtime)
            campaign_path, build_path = result.campaign_path, result.builds["go"].path
            append_debug_section(build_path, self.arguments.build_mb * 10**6)
            bundle = directory / "large.bundle"
            time_once(f"{runtime}: simulate, first", "simulate", campaign_path, WITNESS)
            self.time_command(f"{runtime}: simulate", "simulate", campaign_path, WITNESS)
            time_once(f"{runtime}: simulate --output", "simulate", campaign_path, WITNESS, "--output", bundle)
            time_once(f"{runtime}: replay, first", "replay", bundle)
            self.time_command(f"{runtime}: replay", "replay", bundle)
            time_once(f"{runtime}: clients check", "clients", "check", build_path)
            with start_cluster(directory / "cluster") as options:
                time_once(f"{runtime}: campaign start", "campaign", "start", campaign_path, *options)
                self.time_command(f"{runtime}: gate FILE", "gate", campaign_path, *options, exit_code=3)
                digest = load_spec(campaign_path)[1]["go"].digest
                time_endpoint(
                    connect_coordinator(directory / "cluster"), "GET", f"/v1/builds/{digest}", count=3
                )
            with build_path.open("ab") as file:
                file.truncate(1 << 31)
            self.time_command(
                f"{runtime}: refusal of 2 GiB", "campaign", "start", campaign_path, exit_code=EXIT_BAD_INPUT
            )
            for build in read_bundle(bundle).builds.values():
                if build.digest == digest:
                    build.path.unlink()
            shutil.rmtree(directory)

    def measure_checks(self) -> None:
        """Checks of the Go client against a clean base. Each starts and stops the cluster of that base."""
        directory = self.directory / "checks"
        clean, options = build_clients(directory / "clean"), ("--data-dir", directory / "data", "--jobs", 2)
        run = run_forkhunt("run", clean.campaign_path, *options, "--scenarios", 100, "--json")
        base = msgspec.json.decode(run.stdout)["campaign"]
        options += "--base", base, "--budget", "10s", "--fail-fast"
        for label, size in ("a rebuilt client", 100), ("a large build", self.arguments.build_mb * 10**6):
            append_debug_section(path := Path(shutil.copy(clean.builds["go"].path, directory / "go")), size)
            time_once(f"check, {label}", "check", *options, "--build", f"go={path}")
        faulty = build_clients(directory / "faulty", patches=[FREQUENT_PATCH]).builds["c"].path
        run = run_forkhunt("check", *options, "--build", f"c={faulty}", exit_code=EXIT_BLOCKED)
        print_runs("check, a frequent bug", [run])

    def measure_cold(self) -> None:
        variables = {"FORKHUNT_CACHE_DIR": str(self.directory / "cold")}
        print_runs("replay, empty cache", [run_forkhunt("replay", self.bundle_path, variables=variables)])
        command = ("clients", "build", "--output-dir", self.directory / "cold-builds")
        print_runs("clients build, no toolchains", [run_forkhunt(*command, variables=variables)])

    def measure_cluster(self, finding_count: int) -> None:
        directory = self.directory / f"cluster-{finding_count}"
        spec, builds = load_spec(self.campaign_path)
        campaign = spec.get_id()
        reproduction = read_bundle(self.bundle_path).original
        time_once("cluster init", "cluster", "init", "--cluster", directory)
        fill_storage(directory, generate_history(spec, reproduction, finding_count))
        findings = [api.compute_id("finding", index) for index in range(finding_count)]
        with start_cluster(directory) as options:
            time_once("campaign start", "campaign", "start", self.campaign_path, *options)
            self.time_command("gate ID", "gate", campaign, *options, exit_code=EXIT_BLOCKED)
            self.time_command("gate FILE", "gate", self.campaign_path, *options, exit_code=EXIT_BLOCKED)
            for label, *arguments in [
                ("cluster status",),
                ("campaign list",),
                ("campaign status", campaign),
                ("events",),
                ("findings link", findings[-1], "https://example.org/1"),
                ("findings list",),
                ("findings list --json",),
                ("findings list --campaign", campaign),
                ("findings show", findings[-1]),
                ("findings export", findings[-1], "--output", directory / "exported.bundle"),
            ]:
                self.time_command(label, *label.split(), *arguments, *options)
            paths = [directory / f"scenario-{seed}.json" for seed in range(1000)]
            for seed, path in enumerate(paths):
                path.write_bytes(
                    msgspec.json.encode(msgspec.json.decode(reproduction.scenario) | {"seed": seed})
                )
            time_once("campaign submit, 1,000 files", "campaign", "submit", campaign, *paths, *options)
            reason = ("--reason", "benchmark", *options)
            merge = time_once("findings merge", "findings", "merge", *findings[:2], *reason)
            time_once("findings split", "findings", "split", merge.stdout.partition(":")[0], *reason)
            report = api.compute_id("report", 0)
            time_once("findings waive", "findings", "waive", report, "--campaign", campaign, *reason)
            measure_endpoints(directory, spec, builds["go"].path, reproduction, findings)
            time_once("campaign stop", "campaign", "stop", campaign, *options)
            time_once("cluster certificate", "cluster", "certificate", "reviewer", *options)
            time_once("cluster prune", "cluster", "prune", "--older-than", "1s", *options)
            backup = directory / "backup"
            time_once("cluster backup", "cluster", "backup", backup, *options)
            time_once(
                "cluster restore", "cluster", "restore", backup, "--storage-dir", directory / "restored"
            )
            time_once("cluster replace", "cluster", "replace", 2, *options)


def run_forkhunt(
    *arguments: object, exit_code: int = 0, variables: dict[str, str] | None = None
) -> Measurement:
    return measure_command([sys.executable, "-m", "forkhunt", *arguments], exit_code, variables)


def time_once(label: str, *arguments: object) -> Measurement:
    measurement = run_forkhunt(*arguments)
    print_runs(label, [measurement])
    return measurement


def print_runs(label: str, runs: list[Measurement]) -> None:
    wall, cpu = format_range([run.wall_seconds for run in runs]), max(run.cpu_seconds for run in runs)
    print(
        f"{label:<46}{wall + ' s':<28}{cpu:7.2f} CPU s{max(run.peak_mib for run in runs):7.0f} MiB"
        f"{max(run.silence_seconds for run in runs):6.1f} s silent",
        flush=True,
    )


def time_debug_start(label: str, *arguments: object) -> None:
    """Detach at once, as a debugger that has nothing to do."""
    with socket.create_server(("127.0.0.1", 0)) as reservation:
        address = reservation.getsockname()

    def connect_once() -> None:
        while True:
            with suppress(ConnectionRefusedError), socket.create_connection(address):
                return
            time.sleep(0.1)

    threading.Thread(target=connect_once, daemon=True).start()
    time_once(label, "debug", *arguments, "--listen", f"127.0.0.1:{address[1]}")


def create_repository(directory: Path, correct: Path, faulty: Path) -> Path:
    """Create 30 commits with the file `build`, which is faulty from the 20th on."""
    directory.mkdir()
    git = ["git", "-C", str(directory), "-c", "user.name=benchmark", "-c", "user.email=benchmark@example.org"]
    subprocess.run([*git, "init", "--quiet"], check=True)
    for index in range(30):
        content = (faulty if index >= 19 else correct).read_bytes()
        (directory / "build").write_bytes(content + b"\0" + encode_sized(encode_sized(b"commit%d" % index)))
        subprocess.run([*git, "add", "build"], check=True)
        subprocess.run([*git, "commit", "--quiet", "--message", str(index)], check=True)
    return directory


def append_debug_section(path: Path, size: int) -> None:
    """Append a WebAssembly custom section, which ELF ignores too. It is machine code, so it compresses."""
    content = path.read_bytes()
    section = bytearray(encode_sized(b".debug_info") + secrets.token_bytes(16))
    while len(content) + len(section) < size:
        offset = random.randrange(len(content))
        section += content[offset : offset + (1 << 16)]
    path.write_bytes(content + b"\0" + encode_sized(section))


@contextmanager
def start_cluster(directory: Path) -> Iterator[tuple[object, ...]]:
    """Run the servers without workers, and yield the options that select them."""
    options = ("--cluster", directory)
    try:
        time_once("cluster up", "cluster", "up", "--jobs", 0, *options)
        yield options
    finally:
        time_once("cluster down", "cluster", "down", *options)


def generate_history(
    spec: api.CampaignSpec, reproduction: Reproduction, finding_count: int
) -> Iterator[records.LogRecord]:
    """Yield a campaign with `finding_count` findings and a tenth as many reports, for stream 1."""
    build_set = spec.build_set.get_id()
    report = Report(
        "self_contradiction", "key", "go", "a message of about this length " * 3, reproduction.scenario
    )
    yield records.Payload(msgspec.msgpack.encode(reproduction))
    yield records.Payload(msgspec.msgpack.encode(report))
    yield records.CampaignStarted(spec.get_id(), build_set, spec, "admin", 0.0)
    for index in range(finding_count):
        cause = Cause(
            f"signature-{index}",
            "a summary of about this length " * 3,
            ("go",),
            Behavior("different_value", "vote"),
            Trigger(rules=(("drop",),)),
        )
        finding = api.compute_id("finding", index)
        occurrence = records.Occurrence(finding, finding, build_set, cause, (1, 0), (1, 0), 1, 9, 2, "worker")
        yield records.OccurrenceAdded(occurrence)
        yield records.OccurrenceSaved(occurrence, ("worker",), 0)
    for index in range(finding_count // 10):
        report_id = api.compute_id("report", index)
        yield records.ReportAdded(
            report_id, build_set, report.kind, str(index), "go", report.message, (1, 1), report.is_blocking
        )


def fill_storage(directory: Path, history: Iterator[records.LogRecord]) -> None:
    for index in range(3):
        (directory / f"storage-{index}").mkdir()
    with closing(LogStore(directory / "storage-0")) as store:
        store.append_entries([Entry(1, index, encode_entry(item, {})) for index, item in enumerate(history)])
        store.set_disk_state("complete")
    for index in (1, 2):
        shutil.copy(directory / "storage-0" / DATABASE_NAME, directory / f"storage-{index}")


def connect_coordinator(directory: Path, identity: str = "admin") -> ConnectionPool:
    cluster = Cluster(directory)
    return ConnectionPool(cluster.create_tls_context(identity), cluster.coordinators[0], "coordinator")


def time_endpoint(
    pool: ConnectionPool,
    method: str,
    path: str,
    create_body: Callable[[int], object] = lambda _: None,
    count: int = REQUEST_COUNT,
) -> None:
    latencies = []
    for index in range(count):
        body = create_body(index)
        data = body if isinstance(body, bytes | None) else msgspec.json.encode(body)
        started_at = time.perf_counter()
        reply = pool.send_request(method, path, data, 150)
        latencies.append(1000 * (time.perf_counter() - started_at))
    label = f"{method} " + "/".join(part if len(part) < 20 else f"{part[:9]}..." for part in path.split("/"))
    print(f"{label:<46}{format_range(latencies, 1) + ' ms':<28}{len(reply):>12,} bytes", flush=True)


def measure_endpoints(
    directory: Path, spec: api.CampaignSpec, build_path: Path, reproduction: Reproduction, findings: list[str]
) -> None:
    admin, worker = connect_coordinator(directory), connect_coordinator(directory, "worker")
    campaign, build_url = spec.get_id(), f"/v1/builds/{spec.build_set.builds['go'].digest}"
    for path in (
        "/v1/health",
        f"/v1/gate/{campaign}",
        "/v1/campaigns",
        f"/v1/campaigns/{campaign}",
        f"/v1/campaigns/{campaign}/reports",
        f"/v1/reports/{api.compute_id('report', 0)}",
        "/v1/events",
        "/v1/findings",
        f"/v1/findings?campaign={campaign}",
        f"/v1/findings/{findings[-1]}",
        build_url,
    ):
        time_endpoint(admin, "GET", path)
    time_endpoint(admin, "PUT", build_url, lambda _: build_path.read_bytes())
    time_endpoint(
        admin,
        "POST",
        f"/v1/campaigns/{campaign}/scenarios",
        lambda index: api.SubmitRequest((reproduction.scenario + b" " * index,)),
    )

    def create_decision(index: int) -> api.DecisionRequest:
        if index % 2:
            return api.DecisionRequest(
                f"decision-{index}", "split", f"decision-{index - 1}", "benchmark", None
            )
        return api.DecisionRequest(f"decision-{index}", "merge", findings[0], "benchmark", findings[1])

    time_endpoint(admin, "POST", "/v1/decisions", create_decision)
    poll = tasks.PollRequest("machine/0", REQUEST_COUNT, REQUEST_COUNT, [])
    reply = worker.send_request("POST", "/v1/work/poll", msgspec.json.encode(poll), 150)
    assignments = msgspec.json.decode(reply, type=tasks.PollReply).assignments
    feed = tasks.FeedSnapshot(spec.build_set.get_id(), {1: len(findings)})
    task_id = next(item.task.id for item in assignments if item.task.build_set == feed.feed)
    time_endpoint(worker, "POST", "/v1/work/feeds", lambda _: tasks.FeedRequest(feed, {}, feed.feed, task_id))
    submissions = (
        tasks.Submission(
            poll.worker, str(index), assignment.task, tasks.Explored(ExploreResult(Statistics()))
        )
        for index, assignment in enumerate(itertools.cycle(assignments))
    )
    time_endpoint(worker, "POST", "/v1/work/results", lambda _: next(submissions))
    time_endpoint(worker, "POST", "/v1/work/poll", lambda _: msgspec.structs.replace(poll, free_count=1))
    specs = [msgspec.structs.replace(spec, seed=seed + 1) for seed in range(REQUEST_COUNT)]
    time_endpoint(admin, "POST", "/v1/campaigns", specs.__getitem__)
    time_endpoint(admin, "POST", f"/v1/campaigns/{specs[0].get_id()}/stop")
    print(f"with {REQUEST_COUNT + 1} campaigns:")
    time_endpoint(admin, "GET", "/v1/campaigns")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("groups", nargs="*")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--findings", type=int, default=100_000)
    parser.add_argument("--build-mb", type=int, default=500)
    arguments = parser.parse_args()
    groups: dict[str, Callable[[Benchmark], None]] = {
        "start": Benchmark.measure_start,
        "local": Benchmark.measure_local,
        "fixing": lambda benchmark: benchmark.measure_fixing(BUG, benchmark.campaign_path, WITNESS),
        "large-fixing": lambda benchmark: benchmark.measure_fixing(
            WIDE_BUG, *write_wide_hit(benchmark.directory)
        ),
        "large-build": Benchmark.measure_large_build,
        "checks": Benchmark.measure_checks,
        "cluster": lambda benchmark: benchmark.measure_cluster(10),
        "large-cluster": lambda benchmark: benchmark.measure_cluster(arguments.findings),
        "cold": Benchmark.measure_cold,
    }
    if unknown := set(arguments.groups) - set(groups):
        parser.error(f"unknown groups {sorted(unknown)}; expected some of {list(groups)}")
    with tempfile.TemporaryDirectory() as directory:
        benchmark = Benchmark(Path(directory), arguments)
        for name in arguments.groups or groups:
            print(f"== {name}")
            groups[name](benchmark)


if __name__ == "__main__":
    main()
