"""Only builds that contain the change on which a fix was accepted inherit it."""

import io
import subprocess
import zipfile
from itertools import count

import pytest

from forkhunt.files.loading import load_build
from forkhunt.runtimes.code_features import compare_code
from forkhunt.triage.verification.changes import contains_change, sample_functions

SOURCE = """
#include <stdio.h>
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
}
HIDDEN_IN_DATA = pytest.param(
    "LIMIT=2 NEW_FUNCTION",
    "NEW_FUNCTION",
    False,
    marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="only code is compared"),
)


@pytest.fixture
def create_build(tmp_path):
    numbers = count()

    def write_build(macros, flags=(), files=None):
        path = tmp_path / f"build-{next(numbers)}"
        values = {"LIMIT": "1", "PAUSE": "10"} | dict(item.partition("=")[::2] for item in macros.split())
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
@pytest.mark.parametrize(
    ("accepted", "later", "expected"),
    [*HISTORIES.values(), HIDDEN_IN_DATA],
    ids=[*HISTORIES, "data and code"],
)
def test_native_build_contains_a_change(create_build, flag, accepted, later, expected):
    assert is_contained(*(create_build(macros, [flag]) for macros in ("", accepted, later))) == expected


@pytest.mark.parametrize(("later", "expected"), [("FIX NEW_FUNCTION", True), ("NEW_FUNCTION", False)])
def test_stripped_build_contains_a_change(create_build, later, expected):
    assert is_contained(*(create_build(macros, ["-s"]) for macros in ("", "FIX", later))) == expected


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
