"""The sets of bugs that are planted together."""

import json
import re
import shutil
import subprocess
import tempfile
from pathlib import Path
from random import Random
from typing import Final, NamedTuple

from benchmarks.mutants.drawing import list_functions
from benchmarks.mutants.languages import REPOSITORY_ROOT
from forkhunt.builder.patches import NATIVE_BUG_PREFIX

_DIRECTORIES: Final = {
    **{path.name: path for path in sorted(REPOSITORY_ROOT.glob("benchmarks/bug_sets/*/"))},
    "seeded": REPOSITORY_ROOT / "clients/bugs",
}
# A real release has a few bugs. Those share the CPU with fewer others, so they get less of it.
_DRAW_SIZES: Final = {f"draw-{size}": size for size in (3, 4, 5, 6)}
_DRAW_SOURCES: Final = ("a", "b", "seeded")
_DRAW_CPU_SHARE: Final = 0.25
SET_NAMES: Final = (*_DIRECTORIES, *_DRAW_SIZES)


class Bug(NamedTuple):
    """`functions` are the short names of the patched functions."""

    name: str
    patch: Path
    functions: frozenset[str]


class BugSet(NamedTuple):
    """`cpu_share` scales the CPU time of its trials."""

    name: str
    protocol: str
    bugs: list[Bug]
    cpu_share: float = 1.0


def get_short_name(function: str) -> str:
    """Return the name of `function` without its type, module or type arguments."""
    return str(re.split(r"::|\.", re.sub(r"(?<=\w)(::)?<.*>$", "", function))[-1])


def _find_patched_functions(patch: Path) -> set[str]:
    functions: set[str] = set()
    for client, file in re.findall(r"^\+\+\+ b/clients/(\w+)/(\S+)", patch.read_text(), re.MULTILINE):
        path = Path("clients", client, file)
        with tempfile.TemporaryDirectory() as root:
            shutil.copytree(REPOSITORY_ROOT / path.parent, root / path.parent)
            # Hunks for files in other directories fail, which is harmless.
            subprocess.run(["patch", "-p1", "-f", "-i", patch], cwd=root, capture_output=True, check=False)
            old, new = (
                set(list_functions(client, version.read_bytes() if version.exists() else b""))
                for version in (REPOSITORY_ROOT / path, root / path)
            )
        functions.update(name for name, _ in new - old)
    return functions


def get_set_directory(name: str) -> Path:
    """Return the directory of the bundled set `name`, or else the path `name`."""
    return _DIRECTORIES.get(name, Path(name).absolute())


def load_bug_set(name: str, seed: int) -> BugSet:
    """Return the set `name`, which is one of SET_NAMES or a directory. `seed` selects the bugs of a draw."""
    if size := _DRAW_SIZES.get(name):
        random = Random(f"{name} {seed}")
        source = load_bug_set(random.choice(_DRAW_SOURCES), seed)
        return BugSet(name, source.protocol, sorted(random.sample(source.bugs, size)), _DRAW_CPU_SHARE)
    directory = get_set_directory(name)
    index_path = directory / "index.json"
    index = json.loads(index_path.read_text()) if index_path.exists() else []
    listed = {entry["name"]: entry["functions"] for entry in index}
    bugs = []
    for patch in sorted(directory.glob("*/bug.patch")):
        if not (bug_name := patch.parent.name).startswith(NATIVE_BUG_PREFIX):
            functions = listed.get(bug_name) or _find_patched_functions(patch)
            bugs.append(Bug(bug_name, patch, frozenset(map(get_short_name, functions))))
    if not bugs:
        raise SystemExit(f"{name!r} is none of {', '.join(SET_NAMES)}, and has no NAME/bug.patch")
    protocol = "tendermint" if "+++ b/clients/tendermint/" in bugs[0].patch.read_text() else "nerova"
    return BugSet(Path(name).name, protocol, bugs)
