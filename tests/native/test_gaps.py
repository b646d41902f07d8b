"""What the simulator lacks either works, or gives an error that blames no client."""

import subprocess

import pytest
from described_programs import LOG_PATTERN, DescribedRun, format_crash
from program_builds import PROGRAMS, compile_c

from forkhunt.cli.main import run_command
from forkhunt.files.native.archive import pack_executable
from forkhunt.model.errors import InputError
from forkhunt.runtimes.interface import ClockSkewError, StepError
from forkhunt.runtimes.native import sandbox

SOURCE = PROGRAMS / "gaps.c"
# More than the default limit of one step.
SLOW_CALL_COUNT = 400_000


@pytest.fixture
def run_daemon(tmp_path):
    def run(arguments: str, keys: str = "", scenario: str = "") -> DescribedRun:
        return DescribedRun(tmp_path, arguments, scenario, f"{LOG_PATTERN}\n{keys}", SOURCE)

    return run


def get_failure(run: DescribedRun) -> str:
    return run.result.failures[0].message


def test_netlink_lists_the_interfaces_and_the_route(run_daemon):
    assert run_daemon("interfaces").logs[1][:3] == [
        "lo 127.0.0.1 255.0.0.0 up=1 loopback=1",
        "eth0 10.0.0.2 255.255.255.0 up=1 loopback=0",
        "route 10.0.0.0/24",
    ]


def test_gettimeofday_of_glibc_reads_the_clock_without_a_system_call(start_probe, tmp_path):
    (path := tmp_path / "build").write_bytes(pack_executable(compile_c(SOURCE, "x86_64-linux-gnu.2.28")))
    seconds, microseconds, elapsed_us = map(
        int, start_probe("read_time_of_day", path).read_lines()[0].split()
    )
    assert (seconds, microseconds in (0, 1)) == (0, True)
    # 10,000 system calls would take 2,000.
    assert 500 <= elapsed_us < 600


def test_inotify_gives_the_events_of_linux(run_daemon, tmp_path):
    (directory := tmp_path / "host").mkdir()
    expected = subprocess.check_output([compile_c(SOURCE), "watch", directory], text=True).splitlines()
    assert "1 0x80 a_name_of_16_char paired=1" in expected
    assert run_daemon("watch /data").logs[0][: len(expected)] == expected


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        ("need ipv6", "exited with status 1, after the simulator refused socket with EAFNOSUPPORT"),
        ("need raw_socket", "refused socket with EPROTONOSUPPORT"),
        ("need uevents", "refused socket with EPROTONOSUPPORT"),
        ("need io_uring", "refused io_uring_setup with ENOSYS"),
        ("need xattr", "refused setxattr with E"),
        ("need descriptors", "refused dup with EMFILE"),
        ("need fork", "unsupported system call: fork"),
        ("need close_events", r"unsupported system call: inotify_add_watch \(mask 0x8\)"),
        ("need threads", "1024 threads, which is a limit of the simulator"),
        ("need file_size", "bytes, which is a limit of the simulator"),
        ("need memory", "the limit is 2147483648 bytes; raise daemon.limits.memory_mib"),
        ("need_and_report ipv6", "refused socket with EAFNOSUPPORT\nlog: ipv6: Address family"),
        ("need_and_report /proc/meminfo", "the simulator lacks /proc/meminfo; add it to daemon.files"),
        ("read_resident_size", "the simulator lacks /proc/self/stat; add it to daemon.files"),
        ("assert /sys/devices/system/cpu/possible", "the simulator lacked /sys/devices/system/cpu/possible"),
        ("need_and_report /etc/passwd", "the simulator lacks /etc/passwd"),
        ("look_up peer.example", "the simulator has no DNS; add /etc/hosts to daemon.files"),
        (f"start_slowly {SLOW_CALL_COUNT}", "start-up exceeded daemon.limits.startup_seconds = 5"),
    ],
)
def test_a_gap_blames_no_client(run_daemon, arguments, expected):
    with pytest.raises(StepError, match=expected):
        run_daemon(arguments)


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="many daemons tolerate that gap, and no log line names it",
)
@pytest.mark.parametrize("arguments", ["need_and_wait ipv6", "need /proc/meminfo"])
def test_a_gap_that_ends_in_a_halt_or_a_silent_exit_blames_no_client(run_daemon, arguments):
    with pytest.raises(StepError, match="the simulator"):
        run_daemon(arguments)


def test_a_start_that_exceeds_its_cpu_time_blames_no_client(run_daemon, monkeypatch):
    monkeypatch.setattr(sandbox, "STEP_CPU_SECONDS", 0.1)
    with pytest.raises(StepError, match=r"start-up exceeded daemon\.limits\.startup_seconds = 10") as raised:
        run_daemon("compute", "limits.startup_seconds = 10")
    assert not raised.value.is_portable


def test_a_setup_command_that_meets_a_gap_blames_no_client(run_daemon):
    with pytest.raises(
        StepError, match=r"daemon\.setup\[0\] exited with status 1, after the simulator refused"
    ):
        run_daemon("print x", 'setup = [["/bin/tool", "need", "ipv6"]]')


def test_a_process_beside_the_daemon_that_keeps_meeting_a_gap_blames_no_client(run_daemon):
    processes, crash = 'processes = [{ command = ["/bin/tool", "need", "ipv6"] }]', format_crash(down_ms=4000)
    with pytest.raises(StepError, match="keeps exiting with status 1, after the simulator refused socket"):
        run_daemon("print x", processes, crash)


@pytest.mark.parametrize("arguments", ["fall_back_and_fail", "tolerate_and_fail io_uring", "need /data/lost"])
def test_a_failure_after_a_tolerated_gap_is_the_clients(run_daemon, arguments):
    assert get_failure(run_daemon(arguments)) == "exited with status 1"


@pytest.mark.parametrize(
    "arguments",
    [
        "assert /data/lost",
        "assert /proc/self/maps",
        "assert_late /proc/stat",
        "assert_after_restart /proc/stat",
        "assert_after_input $index /proc/stat",
    ],
)
def test_an_abort_that_no_system_file_explains_is_the_clients(run_daemon, arguments):
    scenario = format_crash() if "restart" in arguments else ""
    assert get_failure(run_daemon(arguments, scenario=scenario)) == "terminated by SIGABRT"


@pytest.mark.parametrize(
    ("arguments", "keys", "expected"),
    [
        ("tolerate fork", 'failing_calls = ["fork"]', "Resource temporarily unavailable"),
        ("tolerate ptrace", 'failing_calls = ["ptrace"]', "Function not implemented"),
        ("tolerate clone_file", "", "Not supported"),
        ("tolerate landlock", "", "Function not implemented"),
        ("tolerate memory", "limits.memory_mib = 4096", "ok"),
        ("tolerate /proc/meminfo", 'files."/proc/meminfo" = ""', "ok"),
        (f"start_slowly {SLOW_CALL_COUNT}", "limits.startup_seconds = 20", "height=1 value=same"),
        (f"step_slowly {SLOW_CALL_COUNT}", "limits.step_seconds = 20", "height=1 value=same"),
        ("look_up peer.example", 'files."/etc/hosts" = "10.0.0.1 peer.example\\n"', "height=1 value=same"),
        ("read_resident_size", 'files."/proc/self/stat" = ""', "height=1 value=same"),
        ("print $start_time", "", "1800000000 at 1800000000"),
        (
            "print $key/$keys",
            'node_variables.key = ["x", "y"]\nlists.keys.item = "$key"',
            "y/x,y at 1800000000",
        ),
    ],
)
def test_a_description_lets_the_daemon_run(run_daemon, arguments, keys, expected):
    run = run_daemon(arguments, keys)
    assert (run.logs[1][0], run.result.ending, run.result.failures) == (expected, "finished", ())


def test_a_daemon_that_needs_its_failing_call_is_not_blamed(run_daemon):
    with pytest.raises(StepError, match="refused fork with EAGAIN"):
        run_daemon("need fork", 'failing_calls = ["fork"]')


@pytest.mark.parametrize(
    ("arguments", "keys", "scenario", "expected"),
    [
        (
            "need memory",
            "limits.memory_mib = 64",
            "",
            "the limit is 67108864 bytes (daemon.limits.memory_mib)",
        ),
        (f"step_slowly {SLOW_CALL_COUNT}", "limits.startup_seconds = 20", "", "limits.step_seconds = 5"),
        (f"restart_slowly {SLOW_CALL_COUNT}", "", format_crash(), "limits.startup_seconds = 5"),
    ],
)
def test_a_failure_names_its_limit(run_daemon, arguments, keys, scenario, expected):
    assert get_failure(run_daemon(arguments, keys, scenario)).endswith(expected)


def test_catching_up_with_a_skewed_clock_is_no_busy_loop(run_daemon):
    skew = 'rules = [{ action = "skew", at = { time_ms = 1200 }, nodes = [0], offset_ms = 3_600_000 }]'
    with pytest.raises(ClockSkewError, match=r"step_seconds = 5 with a clock that is \d+ ms ahead"):
        run_daemon("catch_up", scenario=skew)


@pytest.mark.parametrize(
    ("keys", "expected"),
    [
        ('failing_calls = ["frok"]', "daemon.failing_calls: 'frok' is not a system call"),
        ('node_variables.key = ["x"]', "node_variables.key: node 1 has no value"),
        ("limits.memory_mib = 1", "memory_mib"),
    ],
)
def test_an_invalid_key_is_named(run_daemon, keys, expected):
    with pytest.raises(InputError, match=expected):
        run_daemon("print x", keys)


def test_simulate_prints_its_result_if_another_build_has_an_error(run_daemon, tmp_path, capsys):
    run = run_daemon("fall_back_and_fail")
    campaign = run.campaign_path.read_text().replace('"fall_back_and_fail"', '"step_slowly", "0"')
    campaign = campaign.replace('daemon.environment.BUILD = "b"', 'daemon.arguments = ["need", "fork"]')
    # Build a never reports a value. To attribute that stall, triage also runs build b.
    run.campaign_path.write_text(campaign.replace("height=(", "absent=("))
    run.scenario_path.write_text(run.scenario_path.read_text().replace('"b"', '"a"'))
    bundle_path = tmp_path / "stall.bundle"
    code = run_command(
        ["simulate", str(run.campaign_path), str(run.scenario_path), "--output", str(bundle_path)]
    )
    output = capsys.readouterr()
    assert (code, bundle_path.exists()) == (0, True)
    assert "Stall" in output.out
    assert "unsupported system call: fork" in output.out
    assert run_command(["replay", str(bundle_path)]) == 0
