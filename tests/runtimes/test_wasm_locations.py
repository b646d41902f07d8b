"""Source locations, from the debug information of the bundled clients and from names alone."""

import difflib
import re
from pathlib import Path

import pytest
from wasm_harness import assemble_client, describe_build, load_file, run_command, write_build

from forkhunt.files.plugins import load_protocol
from forkhunt.model.scenario import SCENARIO_VERSION, Scenario
from forkhunt.runtimes.debug_info.symbols import find_library_files, shorten_go_name, shorten_symbol
from forkhunt.runtimes.wasm.binary import HEADER, Section, encode_sized, iterate_sections
from forkhunt.runtimes.wasm.locations import Location, load_source_map
from forkhunt.runtimes.wasm.probes import Probes, load_probe_sites
from forkhunt.simulator.simulator import Simulator

pytestmark = pytest.mark.slow


REPOSITORY = Path(__file__).parents[2]
# By client: a file, the start of a function in it, its short name, and a statement that fails if it runs.
FUNCTIONS = {
    "c": (
        "core/rewards.c",
        r"^void distribute_rewards\(",
        "distribute_rewards",
        "if (ledger) __builtin_trap();",
    ),
    "go": ("core/ledger.go", r"\) payRewards\(", "ledger.payRewards", "if l != nil { panic(1) }"),
    "rust": (
        "core/src/ledger/rewards.rs",
        r"fn distribute_rewards\(",
        "Ledger::distribute_rewards",
        "assert!(core::hint::black_box(false));",
    ),
}


@pytest.mark.parametrize("client", FUNCTIONS)
def test_sites_are_in_the_files_of_the_client(clean_builds, client):
    build = describe_build(clean_builds / f"{client}.wasm")
    source_map, sites = load_source_map(build), load_probe_sites(build)
    locations = {source_map.find_location(site.offset) for site in sites.comparisons}
    client_locations = [location for location in locations if not location.is_library and location.line]
    assert len(client_locations) > 0.75 * len(locations)
    assert all(location.file for location in locations if not location.is_library)
    for function, file, line, _ in client_locations:
        assert file.startswith(f"clients/{client}/")
        lines = (REPOSITORY / file).read_text().splitlines()
        assert lines[line - 1].strip(), f"{function} at {file}:{line}"
    assert max(len(source_map.list_frames(site.offset)) for site in sites.comparisons) >= 3
    assert str(Path.home()).encode() not in build.path.read_bytes()


@pytest.fixture(scope="module")
def failing_builds(build_clients, tmp_path_factory):
    """Return the directory of the builds, and by client the line of the failing statement."""
    patch, failing_lines = tmp_path_factory.mktemp("patch") / "fail.patch", {}
    with patch.open("w") as output:
        for client, (file, pattern, _, statement) in FUNCTIONS.items():
            name = f"clients/{client}/{file}"
            lines = (REPOSITORY / name).read_text().splitlines(keepends=True)
            start = next(index for index, line in enumerate(lines) if re.search(pattern, line))
            index = next(index for index in range(start, len(lines)) if lines[index].endswith("{\n")) + 1
            patched = [*lines[:index], statement + "\n", *lines[index:]]
            output.writelines(difflib.unified_diff(lines, patched, f"a/{name}", f"b/{name}"))
            failing_lines[client] = index + 1
    return build_clients(patches=[patch]), failing_lines


@pytest.mark.parametrize("probes", [None, Probes.BLOCKS | Probes.COMPARISONS])
@pytest.mark.parametrize("client", FUNCTIONS)
def test_backtrace_has_the_function_file_and_line(failing_builds, client, probes):
    directory, failing_lines = failing_builds
    simulator = Simulator(load_protocol("nerova"), {client: load_file(directory / f"{client}.wasm", probes)})
    scenario = Scenario(
        version=SCENARIO_VERSION, protocol="nerova", heights=12, clients=(client,) * 4, stakes=(100,) * 4
    )
    file, _, function, _ = FUNCTIONS[client]
    backtrace = simulator.run(scenario).failures[0].message.splitlines()
    own_frames = [line for line in backtrace if "(clients/" in line]
    assert own_frames[0] == f"  at {function} (clients/{client}/{file}:{failing_lines[client]})"
    assert len(own_frames) > 3


@pytest.mark.parametrize("debug_section", [b"", b"\0" + encode_sized(b"\x0b.debug_info" + b"malformed" * 9)])
def test_build_without_usable_debug_information_has_names_only(tmp_path, temporary_cache, debug_section):
    build = write_build(
        tmp_path, assemble_client("(if (local.get $input) (then unreachable))") + debug_section
    )
    runtime = load_file(build.path, Probes.COMPARISONS)
    assert runtime.list_frames(runtime.sites.comparisons[0]) == (Location("step", None, None),)
    instance = runtime.start(1)
    assert run_command(instance, 1) is None
    assert instance.get_failure().splitlines()[1] == "  at step"


@pytest.mark.parametrize(
    ("symbol", "expected"),
    [
        ("distribute_rewards", "distribute_rewards"),
        ("clients_go_core.__Node_.HandleMessage", "Node.HandleMessage"),
        ("_ZN11nerova_core4vote7Support8add_vote17h62e3faf077a10158E", "Support::add_vote"),
        ("_ZN11nerova_core4hash4hash28_$u7b$$u7b$closure$u7d$$u7d$17h62e3faf077a10158E", "hash"),
        ("_ZN53_$LT$a..Vote$LT$T$GT$$u20$as$u20$core..fmt..Debug$GT$3fmt17h62e3faf077a10158E", "Vote::fmt"),
        (
            "_RNvMs0_NtCsjS594RgRNR8_8dlmalloc8dlmallocINtB5_8DlmallocNtNtB7_3sys6SystemE6malloc",
            "Dlmalloc::malloc",
        ),
        ("_ZN5chain6Ledger5applyERKNS_5BlockE", "Ledger::apply"),
        ("_Zmalformed", "_Zmalformed"),
    ],
)
def test_symbols_are_shortened(symbol, expected):
    assert shorten_symbol(symbol) == expected


def test_go_closure_counts_as_its_function():
    assert shorten_go_name("go.etcd.io/raft/v3.(*Log[go.shape.int]).apply.func1.2") == "Log.apply"


@pytest.mark.parametrize(
    ("library_paths", "client_paths"),
    [
        (
            ["runtime/proc.go", "runtime/rt0_wasip1_wasm.s"],
            ["go.etcd.io/raft/v3@v3.7.0/raft.go", "clients/go/core/hash.go"],
        ),
        (
            ["/usr/local/go/src/slices/sort.go", "/usr/local/go/src/runtime/rt0_wasip1_wasm.s"],
            ["/home/go-client/src/internal/vote.go", "/home/go-client/src/runtime/proc.go"],
        ),
        (
            ["/rustc/0123/library/core/src/option.rs"],
            ["clients/rust/core/src/lib.rs", "/home/library/core/src/vote.rs"],
        ),
        (
            ["/zig/lib/libc/musl/src/string/memcmp.c", "/zig/lib/c/string.zig"],
            ["/home/lib/c/c.c", "lib/c/c.c"],
        ),
    ],
)
def test_library_files_are_recognized(library_paths, client_paths):
    assert find_library_files([*library_paths, *client_paths]) == set(library_paths)


def replace_sections(content, replace):
    """`replace` maps a section's id and content to its new content, or to None."""
    sections = ((section_id, replace(section_id, data)) for section_id, _, data in iterate_sections(content))
    return HEADER + b"".join(
        bytes([section_id]) + encode_sized(data) for section_id, data in sections if data
    )


def test_go_build_without_names_has_the_same_sites(clean_builds, tmp_path):
    build = describe_build(clean_builds / "go.wasm")
    stripped = replace_sections(build.path.read_bytes(), lambda section_id, data: section_id and data)
    expected, actual = load_probe_sites(build), load_probe_sites(write_build(tmp_path, stripped))
    assert (actual.stores, actual.calls) == (expected.stores, expected.calls)


def test_line_table_of_a_go_build_whose_functions_were_merged_is_ignored(clean_builds, tmp_path):
    def merge_last_functions(section_id, data):
        return data[:-2] + data[-4:-2] if section_id == Section.ELEMENT else data

    content = replace_sections((clean_builds / "go.wasm").read_bytes(), merge_last_functions)
    locations = load_source_map(write_build(tmp_path, content)).locations
    assert Location("ledger.payRewards", None, None) in locations
    assert {location.line for location in locations} == {None}
