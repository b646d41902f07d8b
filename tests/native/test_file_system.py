"""The native file system: its calls against the host's kernel, and what each kind of crash leaves."""

import subprocess

import pytest
from probe_harness import LineDaemon
from program_builds import PROGRAMS, build_program, compile_c, find_tool

from forkhunt.files.native.archive import pack_executable
from forkhunt.model import abi
from forkhunt.model.scenario import Crash, Match
from forkhunt.simulator.disk import EMPTY_DISK, crash_disk

pytestmark = pytest.mark.slow


INITIAL_FILES = {"/data/config/state": b"old"}
INITIAL_TREE = {"config/", "config/state 3 old"}


def crash(records, fault, disk=EMPTY_DISK, seed=0):
    operations = [record for record in records if abi.WRITE <= record[0] <= abi.SYNC]
    return crash_disk(disk, operations, Crash(at=Match(), nodes=(0,), disk=fault), seed, lambda: 1 << 20)


@pytest.fixture
def run(start_probe):
    """Return a function that runs commands of files.c on a disk."""
    path = compile_c(PROGRAMS / "files.c")

    def run_commands(commands, disk=EMPTY_DISK):
        probe = start_probe(commands, path, files=disk.files.items(), initial_files=INITIAL_FILES)
        assert probe.failure is None
        probe.instance.stop()
        return probe

    return run_commands


def read_tree(run, disk):
    return set(run("print_tree", disk).read_lines())


@pytest.mark.parametrize("command", ["check_paths", "check_contents", "check_locks", "check_mappings"])
def test_calls_behave_as_on_the_host_kernel(run, tmp_path, command):
    subprocess.run([compile_c(PROGRAMS / "files.c"), command], cwd=tmp_path, check=True)
    run(command)


@pytest.mark.parametrize(
    ("commands", "expected"),
    [
        ("write a 1", set()),
        ("mkdir d", set()),
        ("write a 1 sync .", {"a 0 "}),
        ("touch a sync a", {"a 0 "}),
        ("touch 0 sync 0 sync .", {"0 0 "}),
        ("touch 0 sync .", {"0 0 "}),
        ("write 0 1 sync 0 touch 0 sync 0", {"0 0 "}),
        ("write 0 1 sync 0 rename 0 a write 0 2 sync 0", {"a 1 1", "0 1 2"}),
        ("write 0 1 sync 0 remove 0 sync .", set()),
        ("mkdir d mkdir d/e write d/e/a 1 sync d/e/a write d/b 2", {"d/", "d/e/", "d/e/a 1 1"}),
        ("write a 1 sync a remove a", {"a 1 1"}),
        ("write a 1 sync a remove a sync .", set()),
        ("write a 1 sync a write b 2 sync b rename b a", {"a 1 1", "b 1 2"}),
        ("write a 1 sync a write b 2 sync b rename b a sync .", {"a 1 2"}),
        ("write a 1 sync a write b 2 rename b a sync .", {"a 0 "}),
        ("write a 1 sync a rename a b write c 2 sync c sync config", {"a 1 1", "c 1 2"}),
        ("write a 1 sync a rename a b write a 2 sync a", {"a 1 2", "b 1 1"}),
        ("mkdir d write d/a 1 sync d/a rename d e", {"d/", "d/a 1 1"}),
        ("mkdir d write d/a 1 sync d/a rename d e sync .", {"e/", "e/a 1 1"}),
        ("mkdir d mkdir e write d/a 1 sync d/a rename d/a e/b sync d", {"d/", "e/", "e/b 1 1"}),
        ("mkdir d mkdir e write d/a 1 sync d/a rename d/a e/b sync e", {"d/", "e/", "e/b 1 1"}),
        ("write a 1 link a b symlink b c remove a sync b sync .", {"b 1 1", "c 1 1"}),
        ("write a 123 sync a store a 4", {"a 3 123"}),
        ("write a 123 store a 4 sync a", {"a 3 423"}),
        ("write a 1 sync a allocate a 99", {"a 1 1"}),
        ("write a 1 allocate a 99 sync a", {"a 99 1"}),
        ("write config/state new", set()),
    ],
)
def test_power_loss_keeps_only_what_was_synced(run, commands, expected):
    probe = run(f"{commands} print_tree")
    assert read_tree(run, crash(probe.records, "lose")) == INITIAL_TREE | expected
    live_tree, cached_disk = set(probe.read_lines()), crash(probe.records, "cache")
    assert read_tree(run, cached_disk) == live_tree
    # A restart does not make the cached changes durable.
    assert read_tree(run, crash(run("", cached_disk).records, "lose", cached_disk)) == INITIAL_TREE | expected


@pytest.mark.parametrize(
    ("commands", "expected"),
    [
        ("write config/state new sync config/state", {"config/", "config/state 3 new"}),
        ("store config/state c sync config/state", {"config/", "config/state 3 cld"}),
        ("remove config/state sync config", {"config/"}),
        ("remove config/state remove config sync .", set()),
        ("rename config other sync .", {"other/", "other/state 3 old"}),
    ],
)
def test_initial_files_are_writable(run, commands, expected):
    assert read_tree(run, crash(run(commands).records, "lose")) == expected


@pytest.mark.parametrize(("last_command", "expected"), [("", {"old", "new"}), ("sync config", {"new"})])
def test_rename_is_atomic_and_durable_only_after_a_directory_sync(run, last_command, expected):
    records = run(f"write config/t new sync config/t rename config/t config/state {last_command}").records

    def list_contents(record_count):
        disks = [crash(records[:record_count], "tear", seed=seed) for seed in range(100)]
        unique_disks = {tuple(disk.files.items()): disk for disk in disks}.values()
        trees = [
            dict(line.split(" 3 ") for line in read_tree(run, disk) if " 3 " in line) for disk in unique_disks
        ]
        return {tree["config/state"] for tree in trees}

    assert list_contents(len(records)) == expected
    assert set().union(*map(list_contents, range(len(records)))) <= {"old", "new"}


def test_directory_sync_after_a_process_crash_makes_the_earlier_rename_durable(run):
    disk = crash(run("write a 1 sync a rename a b").records, "cache")
    assert read_tree(run, crash(run("sync .", disk).records, "lose", disk)) == INITIAL_TREE | {"b 1 1"}


def test_torn_directory_record_does_not_damage_later_entries(run):
    *records, (kind, number, payload) = run(f"mkdir d mkdir {'e' * 100}").records
    disk = crash([*records, (kind, number, payload[:-1])], "keep")
    disk = crash(run("mkdir f sync .", disk).records, "lose", disk)
    assert read_tree(run, disk) == INITIAL_TREE | {"d/", "f/"}


def test_implied_files_exist_on_any_disk_that_is_not_empty(run, monkeypatch):
    monkeypatch.setattr(LineDaemon, "implied_files", (0, 1))
    records = run("touch 0 touch 1 sync . write 1 x sync 1").records
    assert {number for _, number, _ in records} == {1}
    assert read_tree(run, crash(records, "lose")) == INITIAL_TREE | {"0 0 ", "1 1 x"}


def test_permissions_survive_a_restart(run):
    disk = crash(run("touch a chmod a 600 sync .").records, "lose")
    assert run("print_mode a", disk).read_lines() == ["100600"]


def test_store_to_a_mapping_precedes_a_later_output(run):
    records = run("write a 123 store a 4 report").records
    assert records[-1][0] == abi.STATE
    assert "a 3 423" in read_tree(run, crash(records, "cache"))


def test_preallocated_zeros_take_no_space(run):
    records = run(" ".join(f"write {name} 1 allocate {name} 64000000 sync {name}" for name in "ab")).records
    disk = crash(records, "lose")
    assert disk.size < 1000
    assert read_tree(run, disk) == INITIAL_TREE | {"a 64000000 1", "b 64000000 1"}


@pytest.fixture(scope="module")
def sqlite_build(tmp_path_factory):
    find_tool("/usr/include/sqlite3.h")
    script = f'{find_tool("gcc")} "$SOURCE" -lsqlite3 -o "$OUTPUT"'
    path = tmp_path_factory.mktemp("sqlite") / "build"
    path.write_bytes(pack_executable(build_program(PROGRAMS / "sqlite.c", script)))
    return path


def list_row_counts(records):
    return [int(payload) for kind, _, payload in records if kind == abi.STATE]


def list_recovery_errors(start_probe, path, options, faults):
    """Crash after each record of three commits. Return the recovered minus the reported row counts."""
    records = start_probe(f"{options} 3", path).records
    assert list_row_counts(records) == [0, 1, 2, 3]
    differences, recovered_counts = set(), {}
    # From the first report: bolt does not survive a torn write of its first pages, on any file system.
    for end in range([kind for kind, _, _ in records].index(abi.STATE) + 1, len(records) + 1):
        for fault in faults:
            files = tuple(crash(records[:end], fault, seed=end).files.items())
            if files not in recovered_counts:
                probe = start_probe(f"{options} 1", path, files=files)
                probe.instance.stop()
                assert probe.failure is None
                recovered_counts[files], next_count = list_row_counts(probe.records)
                assert next_count == recovered_counts[files] + 1
            differences.add(recovered_counts[files] - list_row_counts(records[:end])[-1])
    return differences


@pytest.mark.parametrize("options", ["wal full", "delete extra"])
def test_sqlite_recovers_every_commit(start_probe, sqlite_build, options):
    assert list_recovery_errors(start_probe, sqlite_build, options, ("lose", "tear", "cache")) == {0, 1}


def test_sqlite_loses_the_last_commit_without_a_directory_sync(start_probe, sqlite_build):
    # SQLite documents this for synchronous = FULL: the journal's deletion is not synced.
    assert min(list_recovery_errors(start_probe, sqlite_build, "delete full", ("lose",))) == -1


def test_bolt_recovers_every_commit(start_probe):
    path = build_program(PROGRAMS / "bolt", 'go build -C "$SOURCE" -buildvcs=false -o "$OUTPUT"', "go")
    assert list_recovery_errors(start_probe, path, "", ("lose", "tear", "cache")) == {0, 1}
