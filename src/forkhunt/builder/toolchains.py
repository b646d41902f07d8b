"""Installation of pinned toolchains into the cache, and commands that run with them."""

import asyncio
import hashlib
import os
import re
import shutil
import subprocess
import sys
from collections.abc import Callable, Mapping
from importlib import metadata
from pathlib import Path
from string import Template
from typing import Final

import msgspec
from filelock import FileLock

from forkhunt.builder.recipes import Toolchain, load_settings
from forkhunt.model.errors import InputError
from forkhunt.runtimes.cache import get_cache_directory

ProgressCallback = Callable[[str], None]

# Variables such as CFLAGS or RUSTFLAGS would change a build, so only these reach a compiler.
_INHERITED_VARIABLE: Final = re.compile(
    r"HOME|TMPDIR|LD_LIBRARY_PATH|\w*_?PROXY|SSL_CERT_\w+|CARGO_HTTP_\w+", re.IGNORECASE
)


def compute_toolchain_digest(name: str) -> str:
    """Return a digest that changes whenever toolchain `name` does."""
    toolchain = load_settings().toolchains[name]
    versions = [metadata.version(package) for package in toolchain.python_packages]
    return hashlib.sha256(msgspec.json.encode([toolchain, versions])).hexdigest()


def run_with_toolchain(
    name: str, script: str, directory: Path, variables: Mapping[str, str], report_progress: ProgressCallback
) -> subprocess.CompletedProcess[str]:
    """Run the shell `script` in `directory`, installing toolchain `name` first if needed.

    The result's `stdout` includes the standard error stream.
    """
    toolchain = load_settings().toolchains[name]
    prefix = _install_toolchain(name, toolchain, report_progress)
    locations = {"TOOLCHAIN": prefix, "CACHE": get_cache_directory("compilers", name)}
    search_path = [str(prefix / "bin"), str(Path(sys.executable).parent), *os.get_exec_path()]
    environment = {
        **{key: value for key, value in os.environ.items() if _INHERITED_VARIABLE.fullmatch(key)},
        **{key: Template(value).substitute(locations) for key, value in toolchain.environment.items()},
        **variables,
        "PATH": os.pathsep.join(search_path),
        "PYTHON": sys.executable,
    }
    return subprocess.run(
        ["sh", "-ec", script],
        cwd=directory,
        env=environment,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        errors="replace",
        text=True,
    )


def _install_toolchain(name: str, toolchain: Toolchain, report_progress: ProgressCallback) -> Path:
    digest = hashlib.sha256(msgspec.json.encode([toolchain.packages, toolchain.constraints])).hexdigest()
    prefix = get_cache_directory("toolchains") / f"{name}-{digest[:12]}"
    # Packages embed their prefix, so they cannot be installed elsewhere and then renamed.
    marker = prefix / ".complete"
    with FileLock(f"{prefix}.lock"):
        if toolchain.packages and not marker.exists():
            report_progress(f"installing {', '.join(toolchain.packages)} from conda-forge")
            shutil.rmtree(prefix, ignore_errors=True)
            try:
                asyncio.run(_install_packages(toolchain, prefix))
            except Exception as error:
                # The exceptions of py-rattler have no common base class.
                raise InputError(f"cannot install toolchain {name!r} from conda-forge: {error}") from error
            marker.touch()
    return prefix


async def _install_packages(toolchain: Toolchain, prefix: Path) -> None:
    # Imported here because it is slow to load and only a first build needs it.
    import rattler

    records = await rattler.solve(
        ["conda-forge"],
        toolchain.packages,
        gateway=rattler.Gateway(cache_dir=get_cache_directory("conda", "repodata")),
        virtual_packages=rattler.VirtualPackage.detect(),
        constraints=toolchain.constraints,
    )
    await rattler.install(
        records, prefix, cache_dir=get_cache_directory("conda", "packages"), show_progress=False
    )
