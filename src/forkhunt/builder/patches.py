"""Selection of seeded bugs, and patching of a copy of the client sources."""

import re
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Final, NamedTuple

from forkhunt.builder.recipes import CLIENTS_DIRECTORY, ClientRecipe, Recipe, select_clients
from forkhunt.builder.toolchains import ProgressCallback, run_with_toolchain
from forkhunt.model.errors import InputError

ALL_BUGS: Final = "all"
# These bugs are for the native runtime, so `ALL_BUGS` excludes them.
NATIVE_BUG_PREFIX: Final = "native-"
MAX_PATCH_SIZE: Final = 1 << 24

_PATCH_SCRIPT: Final = 'patch -p1 --batch --forward --no-backup-if-mismatch --reject-file=- -i "$PATCH_FILE"'
# These files are read before any patch is applied.
_UNPATCHABLE_PATH: Final = re.compile(rb"/(clients/(?:recipes/\S+|settings\.toml|[^/]+/fetch\.sh))")


class Patch(NamedTuple):
    """`directories` says, for each client that the patch changes, where it applies with -p1."""

    path: Path
    directories: dict[str, str]


def list_bugs(recipe: Recipe) -> dict[str, Path]:
    """Return the patch of each seeded bug in the clients of `recipe`, by bug name."""
    paths = sorted(CLIENTS_DIRECTORY.glob("bugs/*/bug.patch"))
    return {path.parent.name: path for path in paths if _list_mentioned_clients(path, recipe.clients)}


def select_bugs(names: Iterable[str], recipe: Recipe) -> dict[str, Path]:
    """Return the patches of the bugs `names`, in one order however they are listed."""
    available = list_bugs(recipe)
    selected = {name.casefold() for name in names}
    if unknown := selected - {ALL_BUGS, *map(str.casefold, available)}:
        raise InputError(f"unknown bug {min(unknown)!r}; expected {', '.join([*available, ALL_BUGS])}")
    if ALL_BUGS in selected:
        selected |= {name.casefold() for name in available if not name.startswith(NATIVE_BUG_PREFIX)}
    return {name: path for name, path in available.items() if name.casefold() in selected}


def resolve_patch(argument: Path | str, recipe: Recipe) -> Patch:
    """Return where the patch `argument` applies. As text, it can be `CLIENT=FILE`."""
    client_name, separator, file_name = str(argument).partition("=")
    names_client = bool(separator) and not Path(argument).exists()
    path = Path(file_name if names_client else argument)
    clients = select_clients(recipe, [client_name] if names_client else [])
    if not path.is_file() or path.stat().st_size > MAX_PATCH_SIZE:
        raise InputError(f"patch {path} is not a regular file of at most {MAX_PATCH_SIZE} bytes")
    if match := _UNPATCHABLE_PATH.search(b"\n".join(_read_headers(path))):
        raise InputError(
            f"patch {path} changes {match[1].decode(errors='replace')}, which is read before patches apply; "
            "make that change in a checkout, and run or install forkhunt from it"
        )
    if mentioned := _list_mentioned_clients(path, clients):
        return Patch(path, dict.fromkeys(mentioned, "."))
    upstream_directories = {
        name: f"{client.directory}/{client.upstream_directory}"
        for name, client in clients.items()
        if client.upstream_directory
    }
    if not upstream_directories:
        directories = ", ".join(f"b/{client.directory}/" for client in clients.values())
        raise InputError(f"patch {path} changes no client: expected a unified diff of files in {directories}")
    return Patch(path, upstream_directories)


def apply_patch(patch: Patch, root: Path, report_progress: ProgressCallback) -> None:
    """Apply `patch` to `root`, which is laid out like the repository."""
    variables = {"PATCH_FILE": str(patch.path.absolute())}
    for directory in dict.fromkeys(patch.directories.values()):
        result = run_with_toolchain("patch", _PATCH_SCRIPT, root / directory, variables, report_progress)
        if result.returncode != 0:
            location = "the repository root" if directory == "." else directory
            raise InputError(f"patch {patch.path} does not apply at {location} with -p1:\n{result.stdout}")


def _read_headers(path: Path) -> list[bytes]:
    return [line for line in path.read_bytes().splitlines() if line.startswith((b"--- ", b"+++ "))]


def _list_mentioned_clients(path: Path, clients: Mapping[str, ClientRecipe]) -> list[str]:
    headers = _read_headers(path)
    return [
        name
        for name, client in clients.items()
        if any(f"/{client.directory}/".encode() in header for header in headers)
    ]
