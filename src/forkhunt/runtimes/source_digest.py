"""The cache key of generated code: a digest of every source file from which it can take a constant."""

import ast
import hashlib
import re
import sys
from collections.abc import Iterator
from functools import cache
from importlib.util import find_spec
from pathlib import Path
from typing import Final

# Parsing only the imports is ten times faster than parsing each file, and every command waits for this.
_IMPORT_STATEMENT: Final = re.compile(
    rb"^[ \t]*((?:from[ \t]+\S+[ \t]+)?import\b(?:\((?:#.*|[^)#])*+\)|\\\r?\n|#.*|[^\n(#])*)", re.MULTILINE
)


@cache
def compute_source_digest(directory: Path) -> str:
    """Hash the modules in `directory`, and all that they import, directly or not.

    Of a library other than forkhunt and the package of `directory`, only its installation time counts.
    """
    own_roots = (find_package_root(directory), find_package_root(Path(__file__).parent))
    pending = sorted(directory.glob("*.py"))
    digests: dict[Path, bytes] = {}
    while pending:
        if (path := pending.pop()) in digests:
            continue
        is_installed = not {"site-packages", "dist-packages"}.isdisjoint(path.parts)
        if is_installed and not any(map(path.is_relative_to, own_roots)):
            digests[path] = b"%s %d" % (path.parent.name.encode(), path.stat().st_mtime_ns)
        else:
            digests[path], imported_paths = _scan_module(path)
            pending += imported_paths
    return hashlib.sha256(b"".join(digests[path] for path in sorted(digests))).hexdigest()


def find_package_root(directory: Path) -> Path:
    """Return the directory of the top-level package that contains `directory`."""
    return find_package_root(directory.parent) if (directory.parent / "__init__.py").exists() else directory


@cache
def _scan_module(path: Path) -> tuple[bytes, list[Path]]:
    """Return the digest of the module at `path`, and the files that its import statements load."""
    source = path.read_bytes()
    paths: list[Path] = []
    for text in _IMPORT_STATEMENT.findall(source):
        try:
            statements = ast.parse(text).body
        except SyntaxError:
            continue  # A line of a docstring.
        for statement in statements:
            if isinstance(statement, ast.Import):
                paths += [item for alias in statement.names for item in _resolve_module(alias.name, None)]
            elif isinstance(statement, ast.ImportFrom):
                base = path.parents[statement.level - 1] if statement.level else None
                # An imported name can be a submodule.
                names = [".".join(filter(None, (statement.module, alias.name))) for alias in statement.names]
                paths += [item for name in names for item in _resolve_module(name, base)]
    return hashlib.sha256(source).digest(), paths


def _resolve_module(name: str, base: Path | None) -> Iterator[Path]:
    """Yield the files of module `name` (relative to `base`, if any) and its parents. None is imported."""
    parts = name.split(".")
    for location in _find_locations(parts.pop(0)) if base is None else [base]:
        for length in range(len(parts) + 1):
            if path := _find_source(location, *parts[:length]):
                yield path


@cache
def _find_locations(name: str) -> list[Path]:
    """Return the paths of the top-level module `name`, without a suffix."""
    if name in sys.stdlib_module_names or name == "__main__" or (spec := find_spec(name)) is None:
        return []
    if spec.submodule_search_locations is not None:
        return [Path(location) for location in spec.submodule_search_locations]
    return [Path(spec.origin).with_suffix("")] if spec.origin else []


@cache
def _find_source(location: Path, *parts: str) -> Path | None:
    stem = location.joinpath(*parts)
    return next(filter(Path.is_file, (stem / "__init__.py", stem.with_name(f"{stem.name}.py"))), None)
