"""The cache of compiled functions, which processes share."""

import os
import subprocess
import sys
from contextlib import ExitStack

import pytest

pytestmark = pytest.mark.slow


PROCESS_COUNT = 3
SCRIPT = """
import sys
import time

from numba.extending import overload

from forkhunt.runtimes.compilation import compile_function


def get_one():
    return 1


@overload(get_one)
def compile_get_one():
    # Without a lock, the other processes miss the cache during this delay.
    time.sleep(1)
    return get_one


@compile_function
def add_one(value):
    return value + get_one()


print("ready", flush=True)
sys.stdin.read()
print(add_one(1), sum(add_one.stats.cache_misses.values()))
"""


# Each kind of wrapper that the package uses. It prints the results, and then the number of compilations.
WRAPPERS_SCRIPT = """
import sys

import numba

from forkhunt.runtimes.compilation import compile_exclusively, compile_function
from settings.derived import OFFSET


@compile_function
def add_lazily(value):
    return value + OFFSET


def add_eagerly(value):
    return value + OFFSET


def add_in_callback(value):
    return value + OFFSET


eager = compile_exclusively(add_eagerly, numba.njit((numba.int64,), cache=True), add_eagerly)
callback = compile_exclusively(add_in_callback, numba.cfunc("int64(int64)", cache=True), add_in_callback)
if "reversed" in sys.argv:
    add_lazily(0.5)
print(add_lazily(1), add_lazily(0.5), eager(1), callback.ctypes(1), end=" ")
print(sum(sum(item.stats.cache_misses.values()) for item in (add_lazily, eager)) + 1 - callback.cache_hits)
"""
DAMAGES = {
    "empty": lambda content: b"",
    "truncated": lambda content: content[: len(content) // 2],
    "garbled": lambda content: content[:200] + bytes([content[200] ^ 1]) + content[201:],
}


def create_environment(directory):
    return os.environ | {"FORKHUNT_CACHE_DIR": str(directory / "cache"), "NUMBA_DISABLE_JIT": "0"}


@pytest.fixture
def run_wrappers(tmp_path):
    """Return a function that runs `WRAPPERS_SCRIPT`, whose cache is already filled."""
    (tmp_path / "script.py").write_text(WRAPPERS_SCRIPT)
    (tmp_path / "settings").mkdir()
    (tmp_path / "settings/__init__.py").touch()
    (tmp_path / "settings/derived.py").write_text(
        "from . import (  # A (comment).\n base\n)\nOFFSET = base.BASE"
    )
    (tmp_path / "settings/base.py").write_text("BASE = 1")

    def run_wrappers_script():
        command = [sys.executable, "-B", tmp_path / "script.py"]
        return subprocess.check_output(command, env=create_environment(tmp_path), text=True).strip()

    assert run_wrappers_script() == "2 1.5 2 2 4"
    return run_wrappers_script


@pytest.mark.parametrize("suffix", ["nbi", "nbc"])
def test_damaged_cache_files_are_compiled_again(tmp_path, run_wrappers, suffix):
    for damage in DAMAGES.values():
        for path in tmp_path.glob(f"cache/**/*.{suffix}"):
            path.write_bytes(damage(path.read_bytes()))
        assert run_wrappers() == "2 1.5 2 2 4"
    assert run_wrappers() == "2 1.5 2 2 0"


def test_old_data_file_is_not_loaded_for_another_signature(tmp_path, run_wrappers):
    """A power loss can keep a new index, and the data files that an earlier index named."""
    old_files = {path: path.read_bytes() for path in tmp_path.glob("cache/**/*add_lazily*.nbc")}
    [index_path] = tmp_path.glob("cache/**/*add_lazily*.nbi")
    index_path.write_bytes(b"")
    # These calls compile the signatures in the opposite order.
    command = [sys.executable, "-B", tmp_path / "script.py", "reversed"]
    subprocess.check_output(command, env=create_environment(tmp_path))
    for path, content in old_files.items():
        path.write_bytes(content)
    assert run_wrappers() == "2 1.5 2 2 2"


def test_constant_from_an_indirect_import_is_not_stale(tmp_path, run_wrappers):
    (tmp_path / "settings/unused.py").write_text("BASE = 3")
    assert run_wrappers() == "2 1.5 2 2 0"
    (tmp_path / "settings/base.py").write_text("BASE = 2")
    assert run_wrappers() == "3 2.5 3 3 4"


def test_concurrent_processes_compile_a_function_once(tmp_path):
    script_path = tmp_path / "script.py"
    script_path.write_text(SCRIPT)
    environment = create_environment(tmp_path)
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "env": environment, "text": True}
    with ExitStack() as stack:
        processes = [
            stack.enter_context(subprocess.Popen([sys.executable, script_path], **options))
            for _ in range(PROCESS_COUNT)
        ]
        # All processes finish their imports before any of them calls the function.
        assert [process.stdout.readline() for process in processes] == ["ready\n"] * PROCESS_COUNT
        for process in processes:
            process.stdin.close()
        outputs = sorted(process.stdout.read() for process in processes)

    assert outputs == ["2 0\n"] * (PROCESS_COUNT - 1) + ["2 1\n"]


LINKING_SCRIPT = """
import numba
from numba.core import event

from forkhunt.runtimes.compilation import compile_entry, compile_function


@compile_function
def add_values(left, right):
    return left + right


@compile_entry(numba.uint64)
def shift_value(value):
    return value >> numba.uint64(62)


@compile_function
def add_constants(value):
    return add_values(value, 1) + add_values(2, right=value) + numba.int64(shift_value(-1))


with event.install_recorder("numba:compile") as recorder:
    print(add_constants(1), len(add_values.signatures), end=" ")
names = [item.data["dispatcher"].__name__ for _, item in recorder.buffer if item.is_start]
print(names.count("add_values"), add_values(0.5, 1), shift_value(1 << 62), shift_value(1 << 63))
"""
ENTRY_MODULE = """
from forkhunt.runtimes.compilation import compile_entry


@compile_entry()
def add_offset(value):
    return value + {offset}
"""
PRECOMPILATION_SCRIPT = """
import os

from package import first

first.add_offset(0)
os.wait()
from package import second

print(second.add_offset(1), sum(second.add_offset.stats.cache_misses.values()))
"""


def run_script(directory, source):
    (directory / "script.py").write_text(source)
    command = [sys.executable, directory / "script.py"]
    return subprocess.check_output(command, env=create_environment(directory), text=True).strip()


def test_callee_is_translated_once_and_gets_no_machine_code(tmp_path):
    assert run_script(tmp_path, LINKING_SCRIPT) == "8 0 1 1.5 1 2"


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="precompilation needs a spare core")
def test_first_miss_compiles_the_entry_points_of_the_whole_package(tmp_path):
    (tmp_path / "package").mkdir()
    (tmp_path / "package/__init__.py").touch()
    for offset, name in enumerate(["first", "second"]):
        (tmp_path / f"package/{name}.py").write_text(ENTRY_MODULE.format(offset=offset))
    assert run_script(tmp_path, PRECOMPILATION_SCRIPT) == "2 0"


RECORD_MODULE = """
from forkhunt.runtimes.compilation import compile_entry, compile_function


class Short:
    value: int


class Long:
    padding: int
    value: int


@compile_function
def get_value(record: Short):
    return record.value


@compile_function
def add_values(short_records, long_records):
    return get_value(short_records[0]) + get_value(long_records[0])


@compile_entry()
def get_zero():
    return 0
"""
RECORD_SCRIPT = """
import numba
import numpy as np

from forkhunt.runtimes.precompilation import compile_package
from forkhunt.runtimes.record_types import create_record_type
from package.records import *

short, long = np.array([(1,)], create_record_type(Short)), np.array([(10, 100)], create_record_type(Long))
"""
PRINT_SUM = "print(add_values(short, long), sum(get_value.get_callee().stats.cache_hits.values()))"


@pytest.fixture
def record_package(tmp_path):
    (tmp_path / "package").mkdir()
    (tmp_path / "package/__init__.py").touch()
    (tmp_path / "package/records.py").write_text(RECORD_MODULE)
    return tmp_path / "package"


def test_precompilation_caches_a_callee_for_its_annotated_types(tmp_path, record_package):
    run_script(tmp_path, f"{RECORD_SCRIPT}compile_package({str(record_package)!r}, 1)")
    assert run_script(tmp_path, RECORD_SCRIPT + PRINT_SUM).split() == ["101", "1"]


def test_signatures_that_two_processes_translated_stay_distinct(tmp_path, record_package):
    for name in ("Short", "Long"):
        signature = f"(numba.from_dtype(create_record_type({name})),)"
        run_script(tmp_path, f"{RECORD_SCRIPT}get_value.get_callee().compile({signature})")
    assert run_script(tmp_path, RECORD_SCRIPT + PRINT_SUM).split() == ["101", "2"]
