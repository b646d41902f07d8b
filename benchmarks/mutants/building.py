"""Builds mutants into a cache directory.

Each subdirectory is named after a mutant, and has its patch, the builds and a campaign file.
"""

import hashlib
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Final, NamedTuple

import msgspec

from benchmarks.mutants import product
from benchmarks.mutants.drawing import Mutant

BASELINE_NAME: Final = "baseline"
PATCH_NAME: Final = "mutant.patch"


class BuildRecord(msgspec.Struct):
    """`code_digest` is None if the mutant does not compile."""

    baseline_digest: str
    code_digest: str | None


class Selection(NamedTuple):
    """The mutants with distinct builds, and the counts of those that were skipped."""

    mutants: list[Mutant]
    uncompilable_count: int
    identical_count: int


class BuildCache:
    """An entry is rebuilt when any unpatched build changes, as it does with a recipe or a toolchain."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._baseline_paths = product.write_builds(directory / BASELINE_NAME, [])
        contents = b"".join(path.read_bytes() for path in self._baseline_paths.values())
        self._baseline_digest = hashlib.sha256(contents).hexdigest()

    def build_mutant(self, mutant: Mutant) -> str | None:
        """Return the code digest of `mutant`'s build, or None if it does not compile."""
        directory = self.directory / mutant.name
        record_path = directory / "build.json"
        if record_path.exists():
            record = msgspec.json.decode(record_path.read_bytes(), type=BuildRecord)
            if record.baseline_digest == self._baseline_digest:
                return record.code_digest
        directory.mkdir(exist_ok=True)
        (directory / PATCH_NAME).write_text(mutant.format_patch())
        try:
            paths = product.write_builds(directory, [directory / PATCH_NAME])
        except product.InputError as error:
            if "does not build" not in str(error):
                raise
            (directory / "compiler.log").write_text(str(error))
            code_digest = None
        else:
            code_digest = product.compute_code_digest(paths[mutant.client])
            for client, path in paths.items():
                # A link saves megabytes for each mutant.
                if client != mutant.client:
                    path.unlink()
                    path.hardlink_to(self._baseline_paths[client])
        write_json(record_path, BuildRecord(self._baseline_digest, code_digest))
        return code_digest

    def select_mutants(self, candidates: Sequence[Mutant], count: int, job_count: int) -> Selection:
        """Return the first `count` of `candidates` that compile to new code, or all if there are fewer."""
        digests = set(map(product.compute_code_digest, self._baseline_paths.values()))
        mutants: list[Mutant] = []
        uncompilable_count = identical_count = 0
        with ThreadPoolExecutor(job_count) as executor:
            while batch := candidates[: count - len(mutants)]:
                candidates = candidates[len(batch) :]
                for mutant, digest in zip(batch, executor.map(self.build_mutant, batch), strict=True):
                    if digest is None:
                        uncompilable_count += 1
                    elif digest in digests:
                        identical_count += 1
                    else:
                        digests.add(digest)
                        mutants.append(mutant)
        return Selection(mutants, uncompilable_count, identical_count)


def write_json(path: Path, value: object) -> None:
    """Replace `path` atomically, so that an interrupted run leaves no partial cache entry."""
    temporary_path = path.with_suffix(".partial")
    temporary_path.write_bytes(msgspec.json.format(msgspec.json.encode(value)))
    temporary_path.replace(path)
