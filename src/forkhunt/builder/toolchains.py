"""Installation of pinned toolchains into the cache, and commands that run with them."""

import asyncio
import fcntl
import hashlib
import os
import re
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Callable, Mapping
from importlib import metadata
from pathlib import Path
from string import Template
from typing import Final

import msgspec
from filelock import FileLock

from forkhunt.builder.recipes import Toolchain, load_settings
from forkhunt.files.atomic_file import write_atomically
from forkhunt.files.cache import get_cache_directory
from forkhunt.model.errors import InputError

ProgressCallback = Callable[[str], None]

BOOT_ID_PATH: Final = Path("/proc/sys/kernel/random/boot_id")

# Variables such as CFLAGS or RUSTFLAGS would change a build, so only these reach a compiler.
_INHERITED_VARIABLE: Final = re.compile(
    r"HOME|TMPDIR|LD_LIBRARY_PATH|\w*_?PROXY|SSL_CERT_\w+|CARGO_HTTP_\w+|NODE_EXTRA_CA_CERTS", re.IGNORECASE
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
    cache_directory = get_cache_directory("compilers", name)
    locations = {"TOOLCHAIN": prefix, "CACHE": cache_directory}
    search_path = [str(prefix / "bin"), str(Path(sys.executable).parent), *os.get_exec_path()]
    environment = {
        **{key: value for key, value in os.environ.items() if _INHERITED_VARIABLE.fullmatch(key)},
        **{key: Template(value).substitute(locations) for key, value in toolchain.environment.items()},
        **variables,
        "PATH": os.pathsep.join(search_path),
        "PYTHON": sys.executable,
    }
    boot_path, boot_id = cache_directory.with_name(f"{name}.boot"), BOOT_ID_PATH.read_bytes()
    with cache_directory.with_name(f"{name}.lock").open("a") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_SH)
        if not boot_path.exists():
            write_atomically(boot_path, boot_id)
        is_from_earlier_boot = boot_path.read_bytes() != boot_id
        result = _run_script(script, directory, environment)
        if result.returncode == 0 or not is_from_earlier_boot:
            return result
        # Compilers do not sync their caches, so a power loss can have left files that fail every build.
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if boot_path.read_bytes() != boot_id:
            report_progress(f"clearing the cache of toolchain {name!r}, and building again")
            _delete_tree(cache_directory)
            cache_directory.mkdir()
            write_atomically(boot_path, boot_id)
        fcntl.flock(lock_file, fcntl.LOCK_SH)
        return _run_script(script, directory, environment)


def _delete_tree(directory: Path) -> None:
    # Go makes the directories of its module cache read-only.
    for path, _, _ in os.walk(directory):
        Path(path).chmod(0o700)
    shutil.rmtree(directory)


def _run_script(
    script: str, directory: Path, environment: Mapping[str, str]
) -> subprocess.CompletedProcess[str]:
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
                # Downloads are not reused: a power loss can have damaged those of an earlier attempt.
                with tempfile.TemporaryDirectory(dir=get_cache_directory("conda")) as download_directory:
                    asyncio.run(_install_packages(toolchain, prefix, Path(download_directory)))
            except Exception as error:
                # The exceptions of py-rattler have no common base class.
                raise InputError(f"cannot install toolchain {name!r} from conda-forge: {error}") from error
            os.sync()  # The marker must not reach the disk before the files.
            marker.touch()
    return prefix


async def _install_packages(toolchain: Toolchain, prefix: Path, download_directory: Path) -> None:
    # Imported here because it is slow to load and only a first build needs it.
    import rattler

    records = await rattler.solve(
        ["conda-forge"],
        toolchain.packages,
        gateway=rattler.Gateway(cache_dir=download_directory / "repodata"),
        virtual_packages=rattler.VirtualPackage.detect(),
        constraints=toolchain.constraints,
    )
    await rattler.install(records, prefix, cache_dir=download_directory / "packages", show_progress=False)
