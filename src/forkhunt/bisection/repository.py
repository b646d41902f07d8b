"""Builds commits of a client's git repository, in a clone, so that the user's work tree stays as it is."""

import os
import subprocess
from collections.abc import Collection
from pathlib import Path
from typing import Final

from forkhunt.files.host import HostError
from forkhunt.model.errors import InputError

_SHOWN_LINE_COUNT: Final = 15


class BuildError(Exception):
    """A commit has no usable build. The message says why."""


def _run_git(directory: Path, *arguments: str) -> str:
    # A hook or `git bisect run` sets these, and they would lead git back to the user's repository.
    names = "GIT_DIR", "GIT_WORK_TREE", "GIT_INDEX_FILE"
    environment = {name: value for name, value in os.environ.items() if name not in names}
    try:
        process = subprocess.run(
            ["git", "-C", directory, *arguments],
            capture_output=True,
            text=True,
            errors="replace",
            env=environment,
        )
    except FileNotFoundError:
        raise HostError("forkhunt bisect needs git") from None
    if process.returncode:
        raise InputError(f"git {arguments[0]} failed in {directory}: {process.stderr.strip()}")
    return process.stdout.strip()


class Repository:
    """The repository that contains `source`. Its clone and the builds are in the empty `directory`."""

    def __init__(self, source: Path, directory: Path, command: str) -> None:
        self._source, self._directory, self._command = source, directory, command
        self._clone = directory / "checkout"
        root = _run_git(source, "rev-parse", "--path-format=absolute", "--git-common-dir")
        # The command runs in the same subdirectory as the user's shell.
        self._subdirectory = _run_git(source, "rev-parse", "--show-prefix")
        _run_git(directory, "clone", "--quiet", "--shared", "--no-checkout", "--", root, self._clone.name)

    def resolve_revision(self, revision: str) -> str:
        """Return the commit that `revision` names in the user's repository."""
        try:
            return _run_git(
                self._source, "rev-parse", "--verify", "--end-of-options", f"{revision}^{{commit}}"
            )
        except InputError:
            raise InputError(f"{revision!r} names no commit in {self._source}") from None

    def describe_commit(self, commit: str) -> str:
        """Return the short hash and the subject of `commit`."""
        return _run_git(self._source, "show", "--no-patch", "--no-show-signature", "--format=%h %s", commit)

    def is_ancestor(self, ancestor: str, commit: str) -> bool:
        """Test whether `commit` is `ancestor`, or descends from it."""
        return not _run_git(self._source, "rev-list", "--max-count=1", ancestor, f"^{commit}")

    def list_candidates(self, bad: str, good_commits: Collection[str]) -> list[str]:
        """Return the ancestors of `bad` that no good commit has, those that halve them best first."""
        excluded = (f"^{commit}" for commit in good_commits)
        lines = _run_git(self._source, "rev-list", "--bisect-all", bad, *excluded).splitlines()
        return [line.split()[0] for line in lines]

    def list_parents(self, commit: str) -> list[str]:
        """Return the parents of `commit`."""
        return _run_git(self._source, "rev-parse", f"{commit}^@").split()

    def build_commit(self, commit: str) -> Path:
        """Return what the command writes to `$OUTPUT` at `commit`. Ignored files stay, as a cache."""
        _run_git(self._clone, "checkout", "--quiet", "--force", "--detach", commit)
        _run_git(self._clone, "clean", "--quiet", "--force", "-d")
        output, directory = self._directory / commit, self._clone / self._subdirectory
        if not directory.is_dir():
            raise BuildError(f"it has no directory {self._subdirectory}")
        process = subprocess.run(
            self._command,
            shell=True,
            cwd=directory,
            env=os.environ | {"OUTPUT": str(output)},
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            errors="replace",
        )
        if process.returncode:
            lines = process.stdout.splitlines()[-_SHOWN_LINE_COUNT:]
            raise BuildError("\n".join([f"the command exited with status {process.returncode}", *lines]))
        if not output.is_file():
            raise BuildError("the command wrote no file to $OUTPUT")
        return output
