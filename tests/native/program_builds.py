"""Builds the programs in programs/, once for each content."""

import hashlib
import os
import shutil
from pathlib import Path

import pytest
from filelock import FileLock

from forkhunt.builder.toolchains import run_with_toolchain
from forkhunt.files.cache import get_cache_directory

PROGRAMS = Path(__file__).with_name("programs")


def build_program(source: Path, script: str, toolchain: str = "zig") -> Path:
    """Return the file `$OUTPUT` that `script` makes from `$SOURCE`."""
    paths = sorted(source.iterdir()) if source.is_dir() else [source]
    digest = hashlib.sha256(b"".join([script.encode(), *map(Path.read_bytes, paths)])).hexdigest()
    directory = get_cache_directory("tests", digest)
    output, partial_output = directory / source.stem, directory / "partial"
    with FileLock(directory / "lock"):
        if not output.exists():
            variables = {"SOURCE": str(source), "OUTPUT": str(partial_output)}
            result = run_with_toolchain(toolchain, script, directory, variables, print)
            assert result.returncode == 0, result.stdout
            partial_output.rename(output)
    return output


def compile_c(source: Path, target: str = "x86_64-linux-musl") -> Path:
    return build_program(source, f'"$PYTHON" -m ziglang cc -target {target} -O1 -s "$SOURCE" -o "$OUTPUT"')


def find_tool(name: str) -> Path:
    """Return an executable or a file of the host. Without it the test is skipped, except in CI."""
    path = Path(shutil.which(name) or name)
    if not path.is_absolute() or not path.exists():
        (pytest.fail if os.environ.get("CI") else pytest.skip)(f"{name} is not installed")
    return path.resolve()
