"""A Go daemon's log filter, and the extended sleeps of its monitor thread."""

import pytest
from described_programs import LOG_PATTERN
from program_builds import PROGRAMS, build_program

from forkhunt.files.loading import load_campaign
from forkhunt.files.native.archive import pack_executable
from forkhunt.files.plugins import load_protocol
from forkhunt.model.errors import InputError
from forkhunt.model.scenario import Observe
from forkhunt.model.scenario_factory import create_scenario
from forkhunt.runtimes.native import process
from forkhunt.runtimes.native.linux.clocks import Clocks
from forkhunt.simulator.simulator import create_simulator

CAMPAIGN = """\
version = 1
protocol = "daemon"
builds.a = {{ path = "{path}", runtime = "native" }}
builds.b = {{ path = "{path}", runtime = "native", daemon.environment.BUILD = "b" }}
[daemon]
arguments = ["{mode}"]
{pattern}
{settings}
"""
FILTER = 'log.filter = {{ function = "{}", dropped = {} }}'


@pytest.fixture
def run_case(tmp_path):
    """Return a function that returns the log of one node for each of `seed_count` seeds."""
    script = 'go build -C "$SOURCE" -trimpath -buildvcs=false -ldflags="-s -w" -o "$OUTPUT" .'
    path = build_program(PROGRAMS / "go_runtime", script, "go")

    def run(mode: str, settings: str = "", seed_count: int = 1, rules=(), is_packed=False) -> list[list[str]]:
        campaign_path, packed_path = tmp_path / "campaign.toml", tmp_path / "packed"
        if is_packed:
            packed_path.write_bytes(pack_executable(path, data=[(PROGRAMS / "go_runtime", "/sources")]))
        campaign_path.write_text(
            CAMPAIGN.format(
                path=packed_path if is_packed else path, mode=mode, pattern=LOG_PATTERN, settings=settings
            )
        )
        simulator = create_simulator(load_protocol("daemon"), load_campaign(campaign_path)[1])
        logs: list[list[str]] = []
        for seed in range(seed_count):
            logs.append([])
            scenario = create_scenario(simulator.protocol, ("a",), heights=2, rules=rules, seed=seed)
            result = simulator.run(
                scenario, on_step=lambda step: logs[-1].extend(step.log.decode().splitlines())
            )
            assert (result.ending, result.failures) == ("finished", ())
        return logs

    return run


def test_filter_drops_exactly_the_messages_with_its_prefixes(run_case):
    (all_lines,) = run_case("log")
    (lines,) = run_case("log", FILTER.format("main.(*logger).Debug", '["gossip", "vote sent"]'))
    dropped = ["debug gossip [6]", "debug gossip: 1 [9]", "debug vote sent [9]"]
    assert [line for line in all_lines if line not in lines] == dropped
    # These include the hash of the executable, as the program reads it.
    assert lines == [line for line in all_lines if line not in dropped]


@pytest.mark.parametrize(
    ("function", "dropped", "message"),
    [
        ("main.(*logger).Debugg", '["gossip"]', r"no function .* similar are 'main\.\(\*logger\)\.Debug'"),
        ("runtime.memmove", '["gossip"]', "expected a Go function with a stack check"),
        ("main.(*logger).Debug", '["go"]', r"log\.filter\.dropped"),
        ("main.(*logger).Debug", '["gossip"], caller_package = "ain"', "has no package 'ain'"),
        ("main.(*logger).Debug", "[]", r"log\.filter\.dropped"),
    ],
)
def test_invalid_filter_is_refused(run_case, function, dropped, message):
    with pytest.raises(InputError, match=message):
        run_case("log", FILTER.format(function, dropped))


@pytest.mark.parametrize(("package", "dropped_count"), [("main", 2), ("fmt", 0)])
def test_filter_applies_only_to_the_calls_from_its_package(run_case, package, dropped_count):
    settings = FILTER.format("main.(*logger).Debug", f'["gossip"], caller_package = "{package}"')
    assert len(run_case("log")[0]) - len(run_case("log", settings)[0]) == dropped_count


def test_hook_at_the_entry_of_the_filtered_function_keeps_the_filter(run_case):
    settings = FILTER.format("main.(*logger).Debug", '["gossip"]')
    rules = (Observe(nodes=(0,), subject="functions"),)
    assert run_case("late_log", settings, rules=rules) == run_case("late_log", settings)


def test_largest_filter_fits(run_case):
    dropped = str([f"{index:032}" for index in range(16)]) + ', caller_package = "runtime"'
    assert run_case("log", FILTER.format("main.(*logger).Debug", dropped)) == run_case("log")


@pytest.mark.parametrize("mode", ["read", "epoll", "futex", "spin", "poll_clock"])
def test_monitor_takes_the_processor_of_a_thread_that_keeps_it(run_case, mode):
    waits_ms = [int(lines[0].removeprefix("waited ")) for lines in run_case(mode, seed_count=6)]
    # Go preempts after 10 ms, and its monitor sleeps for up to 10 ms more.
    assert max(waits_ms) <= 40


@pytest.mark.parametrize("is_packed", [False, True])
def test_monitor_sleeps_through_short_steps(run_case, monkeypatch, is_packed):
    sleeps, sleep = [], Clocks.sys_nanosleep
    monkeypatch.setattr(Clocks, "sys_nanosleep", lambda *arguments: sleeps.append(0) or sleep(*arguments))
    counts = []
    for period in 1, 1 << 64:
        monkeypatch.setattr(process, "_AWAKE_MONITOR_PERIOD", period)
        run_case("tick", is_packed=is_packed)
        counts.append(len(sleeps) - sum(counts))
    assert counts[0] > 4 * counts[1]
