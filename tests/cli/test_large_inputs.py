"""What keeps commands fast: light imports, batched requests and early refusals."""

import subprocess
import sys

import msgspec
import pytest

from forkhunt.cli.main import COMMANDS, run_command
from forkhunt.cluster import api
from forkhunt.cluster.admin.campaigns import _split_batches
from forkhunt.model.campaign import MAX_BUILD_SIZE


@pytest.mark.parametrize("name", COMMANDS)
def test_help_imports_no_slow_library(name):
    code = (
        f"import sys, forkhunt.cli.main as main; main.run_command([{name!r}, '--help']); print(*sys.modules)"
    )
    words = subprocess.run([sys.executable, "-c", code], capture_output=True, text=True, check=True).stdout
    assert {"aiohttp", "cryptography", "numba", "numpy", "wasmtime"}.isdisjoint(words.split())


@pytest.mark.parametrize(
    ("sizes", "expected_lengths"),
    [([1], [1]), ([1] * 2001, [1000, 1000, 1]), ([7 << 20] * 5, [2, 2, 1]), ([20 << 20, 1], [1, 1])],
)
def test_each_batch_of_scenarios_fits_a_request(sizes, expected_lengths):
    batches = list(_split_batches(map(bytes, sizes)))
    assert [len(batch) for batch in batches] == expected_lengths
    for batch in batches:
        assert len(msgspec.json.encode(api.SubmitRequest(tuple(batch)))) <= api.MAX_BODY_SIZE


def test_oversized_executable_is_not_packed(tmp_path, capsys):
    with (tmp_path / "daemon").open("wb") as file:
        file.truncate(MAX_BUILD_SIZE + 1)
    assert (
        run_command(["clients", "pack", str(tmp_path / "daemon"), "--output", str(tmp_path / "build")]) == 2
    )
    assert f"limit of {MAX_BUILD_SIZE} bytes" in capsys.readouterr().err
    assert not (tmp_path / "build").exists()
