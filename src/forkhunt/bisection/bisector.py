"""Bisects with a test that errs on one side: a hit proves the bug, but a miss can be another timing.

So a commit counts as good only provisionally. At the end, the commits just before the first bad one get
as many variants as gave that one several hits. If one shows the bug, the bisection goes on from there.
"""

from collections.abc import Callable, Mapping
from typing import Final, NamedTuple

from forkhunt.bisection.repository import BuildError, Repository
from forkhunt.bisection.symptom_search import SymptomSearch
from forkhunt.files.loading import load_build
from forkhunt.files.replacements import replace_builds
from forkhunt.model.build import Build
from forkhunt.model.errors import InputError

# A parent that has the bug as often as its child misses this many hits once in 1,024 cases.
_HIT_COUNT: Final = 10
_MIN_CONCLUSIVE_HIT_COUNT: Final = 5
# The provisional test has this share of the final one's variants.
_PROVISIONAL_DIVISOR: Final = 3
# A bug of every timing at one commit can need a rare one at its parent.
_MIN_FINAL_VARIANT_COUNT: Final = 60


class Bisection(NamedTuple):
    """`commit` has the bug, and `unbuilt_commits` are the earlier ones that can have brought it instead.

    It showed the bug in `hit_count` of `run_count` variants, and its parents in none of `good_run_count`.
    """

    commit: str
    unbuilt_commits: list[str]
    hit_count: int
    run_count: int
    good_run_count: int
    build_count: int

    @property
    def has_strong_evidence(self) -> bool:
        """Whether the commits before are unlikely to have the bug behind another timing."""
        return self.hit_count >= _MIN_CONCLUSIVE_HIT_COUNT


class Bisector:
    """Each commit's build replaces those named `clients` among `builds`. A sample ends after `timeout_s`."""

    def __init__(
        self,
        repository: Repository,
        search: SymptomSearch,
        builds: Mapping[str, Build],
        clients: list[str],
        timeout_s: float,
        report_progress: Callable[[str], None],
    ) -> None:
        self._repository, self._search, self._builds, self._clients = repository, search, builds, clients
        self._timeout_s, self._report_progress = timeout_s, report_progress
        self._commit_builds: dict[str, dict[str, Build] | str] = {}
        self._bad_commits: set[str] = set()

    def _report_commit(self, commit: str, text: str) -> None:
        self._report_progress(f"{self._repository.describe_commit(commit)}: {text}")

    def _build_commit(self, commit: str) -> dict[str, Build] | str:
        """Return the builds with that of `commit`, or why it has none."""
        if commit not in self._commit_builds:
            self._report_commit(commit, "building")
            try:
                build = load_build(self._repository.build_commit(commit))
                builds = replace_builds(self._builds, dict.fromkeys(self._clients, build))
                self._search.validate_builds(builds)
                self._commit_builds[commit] = builds
            except (BuildError, InputError) as error:
                self._commit_builds[commit] = str(error)
                self._report_commit(commit, f"skipped: {str(error).splitlines()[0]}")
        return self._commit_builds[commit]

    def _require_builds(self, commit: str, option: str) -> dict[str, Build]:
        if isinstance(builds := self._build_commit(commit), str):
            raise InputError(
                f"{option} {self._repository.describe_commit(commit)} has no usable build: {builds}"
            )
        return builds

    def _test_commit(self, commit: str, variant_count: int) -> bool | None:
        """Return whether `commit` shows the bug, or None if it has no build."""
        if commit in self._bad_commits:
            return True
        if isinstance(builds := self._build_commit(commit), str):
            return None
        if self._search.find_hit(builds, variant_count) is None:
            self._report_commit(commit, f"no bug in {variant_count:,} variants")
            return False
        self._bad_commits.add(commit)
        self._report_commit(commit, "has the bug")
        return True

    def _narrow_range(self, good: str, bad: str, variant_count: int) -> tuple[list[str], list[str]]:
        """Return the first bad commit with the unbuilt ones before it, and the commits that passed."""
        good_commits, unbuilt = [good], set[str]()
        while True:
            candidates = [item for item in self._repository.list_candidates(bad, good_commits) if item != bad]
            if (commit := next((item for item in candidates if item not in unbuilt), None)) is None:
                return [bad, *candidates], good_commits
            match self._test_commit(commit, variant_count):
                case None:
                    unbuilt.add(commit)
                case True:
                    bad = commit
                case False:
                    good_commits.append(commit)

    def _list_boundary(self, suspects: list[str], good_commits: list[str]) -> list[str]:
        """Return the parents of `suspects`. For one without a build, return its good descendants."""
        repository, boundary = self._repository, list[str]()
        for parent in (item for commit in suspects for item in repository.list_parents(commit)):
            if parent not in suspects and isinstance(self._build_commit(parent), str):
                boundary += [commit for commit in good_commits if repository.is_ancestor(parent, commit)]
            elif parent not in suspects:
                boundary.append(parent)
        return list(dict.fromkeys(boundary))

    def find_first_bad_commit(self, good: str, bad: str) -> Bisection:
        """Bisect between two commits. InputError means that `good` has the bug, or that `bad` lacks it."""
        repository, search = self._repository, self._search
        if good == bad or not repository.is_ancestor(good, bad):
            raise InputError("--good must be an ancestor of --bad; `git merge-base` gives one")
        good_builds, bad_builds = self._require_builds(good, "--good"), self._require_builds(bad, "--bad")
        sample = search.sample_variants(bad_builds, _HIT_COUNT, self._timeout_s)
        if not (sample.hits or search.find_hit(bad_builds, 0)):
            raise InputError(
                f"--bad {repository.describe_commit(bad)} does not show the bug, in the scenario or in "
                f"{sample.run_count:,} variants; check --client and --command, or raise --timeout"
            )
        self._bad_commits.add(bad)
        self._report_commit(bad, f"has the bug, in {len(sample.hits)} of {sample.run_count:,} variants")
        commit: str | None = good if search.find_hit(good_builds, sample.run_count) else bad
        while commit is not None:
            if repository.is_ancestor(commit, good):
                raise InputError(
                    f"{repository.describe_commit(commit)} shows the bug too; choose an earlier --good. If "
                    "another build of the bundle has a bug with the same symptom, replace it with --build"
                )
            suspects, good_commits = self._narrow_range(
                good, commit, sample.run_count // _PROVISIONAL_DIVISOR
            )
            sample = search.sample_variants(
                self._require_builds(suspects[0], "--bad"), _HIT_COUNT, self._timeout_s
            )
            variant_count = max(sample.run_count, _MIN_FINAL_VARIANT_COUNT)
            boundary = self._list_boundary(suspects, good_commits)
            commit = next((item for item in boundary if self._test_commit(item, variant_count)), None)
        counts = len(sample.hits), sample.run_count, variant_count, len(self._commit_builds)
        return Bisection(suspects[0], suspects[1:], *counts)
