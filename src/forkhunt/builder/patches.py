"""Selection of seeded bugs, and patching of a copy of the client sources."""

from collections.abc import Iterable
from pathlib import Path
from typing import Final

from forkhunt.builder.recipes import CLIENTS_DIRECTORY, Recipe
from forkhunt.builder.toolchains import ProgressCallback, run_with_toolchain
from forkhunt.model.errors import InputError

ALL_BUGS: Final = "all"
# These bugs are for the native runtime, so `ALL_BUGS` excludes them.
NATIVE_BUG_PREFIX: Final = "native-"
MAX_PATCH_SIZE: Final = 1 << 24

_PATCH_SCRIPT: Final = 'patch -p1 --batch --forward --no-backup-if-mismatch --reject-file=- -i "$PATCH_FILE"'


def list_bugs(recipe: Recipe) -> dict[str, Path]:
    """Return the patch of each seeded bug in the clients of `recipe`, by bug name."""
    paths = sorted(CLIENTS_DIRECTORY.glob("bugs/*/bug.patch"))
    return {path.parent.name: path for path in paths if _mentions_client(path, recipe)}


def select_bugs(names: Iterable[str], recipe: Recipe) -> dict[str, Path]:
    """Return the patches of the bugs `names`, in one order however they are listed."""
    available = list_bugs(recipe)
    selected = {name.casefold() for name in names}
    if unknown := selected - {ALL_BUGS, *map(str.casefold, available)}:
        raise InputError(f"unknown bug {min(unknown)!r}; expected {', '.join([*available, ALL_BUGS])}")
    if ALL_BUGS in selected:
        selected |= {name.casefold() for name in available if not name.startswith(NATIVE_BUG_PREFIX)}
    return {name: path for name, path in available.items() if name.casefold() in selected}


def apply_patch(path: Path, root: Path, recipe: Recipe, report_progress: ProgressCallback) -> None:
    """Apply the patch at `path` to `root`, which is laid out like the repository."""
    if not path.is_file() or path.stat().st_size > MAX_PATCH_SIZE:
        raise InputError(f"patch {path} is not a regular file of at most {MAX_PATCH_SIZE} bytes")
    if not _mentions_client(path, recipe):
        directories = ", ".join(f"b/{client.directory}/" for client in recipe.clients.values())
        raise InputError(f"patch {path} changes no client: expected a unified diff of files in {directories}")
    result = run_with_toolchain(
        "patch", _PATCH_SCRIPT, root, {"PATCH_FILE": str(path.absolute())}, report_progress
    )
    if result.returncode != 0:
        raise InputError(f"patch {path} does not apply at the repository root with -p1:\n{result.stdout}")


def _mentions_client(path: Path, recipe: Recipe) -> bool:
    headers = [line for line in path.read_bytes().splitlines() if line.startswith((b"--- ", b"+++ "))]
    directories = [f"/{client.directory}/".encode() for client in recipe.clients.values()]
    return any(directory in header for header in headers for directory in directories)
