"""The cache of compiled functions, which processes share."""

import os
import subprocess
import sys
from contextlib import ExitStack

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


def test_concurrent_processes_compile_a_function_once(tmp_path):
    script_path = tmp_path / "script.py"
    script_path.write_text(SCRIPT)
    environment = os.environ | {"FORKHUNT_CACHE_DIR": str(tmp_path / "cache"), "NUMBA_DISABLE_JIT": "0"}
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
