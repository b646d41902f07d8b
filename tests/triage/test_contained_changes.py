"""Only builds that contain the change on which a fix was accepted inherit it."""

import difflib
import io
import subprocess
import zipfile
from itertools import count
from pathlib import Path

import pytest

from forkhunt.builder.recipes import CLIENTS_DIRECTORY
from forkhunt.files.loading import load_build, load_campaign
from forkhunt.runtimes.code_features import compare_code
from forkhunt.runtimes.function_differences import FunctionCode, compare_functions
from forkhunt.triage.verification.changes import contains_change, sample_functions

GATE_INPUTS = Path(__file__).parents[1] / "gate" / "inputs"
SOURCE = """
#include <stdio.h>
#define PRINT(n) printf("%d %d\\n", getchar() * (1000 + n), getchar() ^ (2000 + n));
static const int limits[] = {LIMIT, 5, 9};
#ifdef NEW_FUNCTION
__attribute__((noinline)) void greet(int n) { while (n--) printf("hello %d, in a new string\\n", n); }
#endif
__attribute__((noinline)) int apply(int amount, int height) {
#ifdef EDIT_BESIDE_BUG
    printf("height %d\\n", height / 7);
#endif
#ifdef FIX
    if (amount > 77 && height % 3) return -1;
#endif
    printf("amount %d\\n", amount * 3);
#ifdef LONG_FUNCTION
    PRINT(1) PRINT(2) PRINT(3) PRINT(4) PRINT(SCALE) PRINT(SCALE + 1) PRINT(SCALE + 2) PRINT(SCALE + 3)
#endif
    return amount * height + limits[height % 3];
}
__attribute__((noinline)) int pause_ms(int height) { return height > 5 ? PAUSE : height + 41; }
int main(int count, char **arguments) {
#ifdef NEW_FUNCTION
    greet(count);
#endif
    return apply(count, pause_ms(count));
}
"""
# The edits of the accepted release, those of a later build, and whether that contains the former.
HISTORIES = {
    "same code": ("FIX", "FIX", True),
    "shifted addresses": ("FIX", "FIX NEW_FUNCTION", True),
    "fixed function edited again": ("FIX PAUSE=20", "FIX PAUSE=20 EDIT_BESIDE_BUG", True),
    "other constant edited again": ("FIX PAUSE=20", "FIX PAUSE=30", True),
    "branch from the bug": ("FIX", "NEW_FUNCTION", False),
    "branch that edits the faulty function": ("FIX", "EDIT_BESIDE_BUG", False),
    "branch from the commit before the fix": ("FIX PAUSE=20 NEW_FUNCTION", "PAUSE=20 NEW_FUNCTION", False),
    "branch without a fix in data": ("LIMIT=2", "NEW_FUNCTION", False),
    "branch with all but a fix in data": ("LIMIT=2 NEW_FUNCTION", "NEW_FUNCTION", False),
    "fix in data and shifted addresses": ("LIMIT=2", "LIMIT=2 NEW_FUNCTION", True),
}


@pytest.fixture
def create_build(tmp_path):
    numbers = count()

    def write_build(macros, flags=(), files=None):
        path = tmp_path / f"build-{next(numbers)}"
        values = {"LIMIT": "1", "PAUSE": "10", "SCALE": "50"} | dict(
            item.partition("=")[::2] for item in macros.split()
        )
        options = [f"-D{name}={value}" for name, value in values.items()]
        command = ["gcc", "-O2", "-w", *flags, *options, "-x", "c", "-", "-o", path]
        subprocess.run(command, input=SOURCE.encode(), check=True)
        if files:
            path.write_bytes(pack_files({"client": path.read_bytes()} | files))
        return load_build(path)

    return write_build


def pack_files(files):
    output = io.BytesIO()
    with zipfile.ZipFile(output, "w") as archive:
        for name, content in files.items():
            archive.writestr(name, content)
    return output.getvalue()


def is_contained(old, accepted, later):
    return contains_change(compare_code(old, later), sample_functions(compare_code(old, accepted)))


@pytest.mark.parametrize("flag", ["-pie", "-no-pie"])
@pytest.mark.parametrize(("accepted", "later", "expected"), HISTORIES.values(), ids=HISTORIES)
def test_native_build_contains_a_change(create_build, flag, accepted, later, expected):
    assert is_contained(*(create_build(macros, [flag]) for macros in ("", accepted, later))) == expected


@pytest.mark.parametrize(("later", "expected"), [("FIX NEW_FUNCTION", True), ("NEW_FUNCTION", False)])
def test_stripped_build_contains_a_change(create_build, later, expected):
    assert is_contained(*(create_build(macros, ["-s"]) for macros in ("", "FIX", later))) == expected


@pytest.mark.parametrize("flags", [[], ["-s"], ["-s", "-Wl,--export-dynamic-symbol=pause_ms"]], ids=str)
@pytest.mark.parametrize(
    ("later", "expected"), [("FIX PAUSE=20", True), ("", False)], ids=["child", "branch"]
)
def test_small_fix_shows_beside_a_larger_edit(create_build, flags, later, expected):
    edit = "LONG_FUNCTION SCALE=70 NEW_FUNCTION"
    builds = (create_build(macros, flags) for macros in ("LONG_FUNCTION", f"{edit} FIX", f"{edit} {later}"))
    assert is_contained(*builds) == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="data without a symbol is not compared")
def test_stripped_branch_lacks_a_fix_in_data(create_build):
    histories = "", "LIMIT=2 NEW_FUNCTION", "NEW_FUNCTION"
    assert not is_contained(*(create_build(macros, ["-s"]) for macros in histories))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a result stores only the smallest changes")
def test_branch_lacks_a_fix_beside_1024_smaller_changes():
    def list_functions(edit, fix):
        edits = (FunctionCode(f"edit_{index}", [1, edit]) for index in range(1024))
        return [*edits, FunctionCode("fix", range(fix, fix + 40))]

    old = list_functions(2, 100)
    accepted, branch = (compare_functions(old, list_functions(3, fix)) for fix in (200, 100))
    assert not contains_change(branch, sample_functions(accepted))


@pytest.mark.slow
@pytest.mark.parametrize(
    ("client", "path", "line"),
    [
        ("c", "c/core/chain.c", "enum { MAX_BLOCK_INTERVAL_MS = 3600000 };"),
        ("go", "go/core/ledger.go", "const maxTimestampIncrease = 3_600_000"),
    ],
    ids=["c", "go"],
)
def test_webassembly_build_contains_the_fix_of_a_large_constant(build_clients, tmp_path, client, path, line):
    lines = (CLIENTS_DIRECTORY / path).read_text().splitlines(keepends=True)
    fixed = [item.replace(line, line.replace("3", "4")) for item in lines]
    fix, edit = tmp_path / "fix.patch", GATE_INPUTS / "later-timestamp.patch"
    fix.write_text("".join(difflib.unified_diff(lines, fixed, f"a/clients/{path}", f"b/clients/{path}")))
    bugs = {"c": "finalize-on-prevote-quorum", "go": "closed-account-revived"}
    old, accepted, branch, child = (
        load_campaign(build_clients(names, patches=patches) / "campaign.toml")[1][client]
        for names, patches in (([], []), ([], [fix, edit]), ([], [edit]), ([bugs[client]], [fix, edit]))
    )
    assert is_contained(old, accepted, child) and not is_contained(old, accepted, branch)


@pytest.mark.parametrize("is_nested", [False, True], ids=["script", "jar"])
def test_build_contains_a_change_of_its_data_files(create_build, is_nested):
    def create_release(version, condition, message):
        code = f"function vote(n) {{ if (n {condition} quorum) send(n); }} log('{message} a node');"
        if is_nested:
            return create_build("", files={f"lib/node-{version}.jar": pack_files({"Node.class": code})})
        return create_build("", files={"node.js": code})

    old, accepted = create_release("1.0", ">=", "start"), create_release("1.1", ">", "start")
    assert is_contained(old, accepted, create_release("1.2", ">", "starting"))
    assert not is_contained(old, accepted, create_release("1.0.1", ">=", "starting"))


def test_go_module_is_not_taken_for_the_standard_library(create_build):
    old, new = (create_build(macros) for macros in ("", "FIX"))
    for build in (old, new):
        subprocess.run(
            ["objcopy", "--redefine-sym", "apply=go.example.org/node.apply", build.path], check=True
        )
    assert "go.example.org/node.apply" in compare_code(load_build(old.path), load_build(new.path))
