"""Tests whether builds contain the change on which a fix was accepted (journal/decisions/closures.md).

A branch that lacks a fix can have exactly the runs of a release with it, so only its code tells them apart.
"""

import zlib
from collections.abc import Mapping, Sequence
from functools import cache
from typing import Final, NamedTuple

import msgspec
import numpy as np

from forkhunt.model.fixes import CodeChange, FixTarget, FunctionChange, Succession
from forkhunt.model.identity import hash_keys
from forkhunt.model.work import VerifyRequest
from forkhunt.runtimes.code_features import compare_code
from forkhunt.runtimes.function_differences import FunctionDifference
from forkhunt.runtimes.work_clock import exclude_work
from forkhunt.triage.verification.build_comparison import BuildComparison
from forkhunt.triage.verification.culprits import Roles
from forkhunt.triage.verification.forms import Form
from forkhunt.triage.verification.idle_functions import list_idle_functions

# Every result stores its change. These bound one successor's to about 75 kB.
_MAX_FUNCTION_COUNT: Final = 1024
_MAX_FEATURE_COUNT: Final = 8192
_MAX_SAMPLE_LENGTH: Final = 32
_MAX_HUNK_COUNT: Final = 1024
_HUNK_SAMPLE_LENGTH: Final = 5

# By the name of a function.
Differences = Mapping[str, FunctionDifference]


class Inheritance(NamedTuple):
    """The `key` of one form, as in `FixResult`. It has a `change` of its own unless it `is_accepted`.

    `lacking_builds` do not contain the change on which the form was accepted.
    """

    key: str
    is_accepted: bool
    change: CodeChange | None = None
    equivalent_keys: tuple[str, ...] = ()
    lacking_builds: tuple[str, ...] = ()


class _Pair(NamedTuple):
    """The `differences` of the build `name` from `old_name`, whose file has the digest prefix `culprit`.

    `located` are those at the bug's location.
    """

    culprit: str
    old_name: str
    name: str
    differences: Differences
    located: Differences


class ChangeChecker:
    """Compares the code of each culprit of one form with that of each build that must be free of its bug."""

    def __init__(self, comparison: BuildComparison, form: Form, roles: Roles, target: FixTarget) -> None:
        self._hash_idle_functions = cache(
            lambda old, new: set(map(_hash_name, list_idle_functions(comparison, form, old, new)))
        )
        cause = target.report.cause if target.report else target.cause
        locations = [item for item in (cause.locations if cause else ()) if item.confidence == "high"]
        self._pairs = []
        for old_name, name in roles.list_successions():
            old = comparison.old_simulator.builds[old_name]
            with exclude_work():
                differences = compare_code(old, comparison.simulator.builds[name])
            # A daemon's locations are seldom the function that a fix changes.
            functions = {
                item.function for item in locations if item.client == old_name and old.runtime == "wasm"
            }
            located = {
                key: differences[key] for key in differences.keys() & functions if differences[key].is_change
            }
            culprit = comparison.lineage.old[old_name].file_digest[:16]
            self._pairs.append(_Pair(culprit, old_name, name, differences, located))

    def find_inheritance(self, form_key: str, request: VerifyRequest) -> Inheritance:
        """Return whether the new builds inherit what `request` accepts for the form with `form_key`."""
        lacking = {
            f"{form_key}-{item.id}": self._list_lacking_builds(item) for item in request.earlier_changes
        }
        contained = tuple(key for key, names in lacking.items() if not names)
        accepted = [key for key in lacking if key in request.accepted_keys]
        if key := next((key for key in accepted if key in contained), None):
            return Inheritance(key, True)
        change, names = self._create_change(), min((lacking[key] for key in accepted), key=len, default=())
        return Inheritance(f"{form_key}-{change.id}", False, change, contained, names)

    def _create_change(self) -> CodeChange:
        successions = {
            Succession(item.culprit, sample_functions(item.located or item.differences))
            for item in self._pairs
        }
        ordered = tuple(sorted(successions, key=msgspec.msgpack.encode))
        return CodeChange(hash_keys(msgspec.msgpack.encode(ordered).hex()), ordered)

    def _list_lacking_builds(self, change: CodeChange) -> tuple[str, ...]:
        """Return the new builds that contain none of the changes of their culprit in `change`."""
        return tuple(sorted({pair.name for pair in self._pairs if not self._has_change(pair, change)}))

    def _has_change(self, pair: _Pair, change: CodeChange) -> bool:
        samples = [item.functions for item in change.successions if item.culprit == pair.culprit]
        if any(contains_change(pair.differences, functions) for functions in samples):
            return True
        # A release may revert a change that the run of the bug never reaches.
        idle = self._hash_idle_functions(pair.old_name, pair.name) if samples else set()
        relevant = (tuple(item for item in functions if item.name_hash not in idle) for functions in samples)
        return any(functions and contains_change(pair.differences, functions) for functions in relevant)


def sample_functions(differences: Differences) -> tuple[FunctionChange, ...]:
    """Return the smallest `differences` and hunks, as a fix is mostly small, each with its lowest hashes."""
    names = [name for name, item in differences.items() if item.removed or item.added]
    names = sorted(names, key=lambda key: (*_rank_difference(differences[key]), key))[:_MAX_FUNCTION_COUNT]
    length = min(_MAX_SAMPLE_LENGTH, _MAX_FEATURE_COUNT // (2 * len(names) or 1))
    hunks = sorted(
        (len(hunk), name, sorted(hunk)) for name in differences for hunk in differences[name].hunks
    )
    samples = [
        *((name, differences[name].removed[:length], differences[name].added[:length]) for name in names),
        *((name, hunk[:_HUNK_SAMPLE_LENGTH], ()) for _, name, hunk in hunks[:_MAX_HUNK_COUNT]),
    ]
    return tuple(
        FunctionChange(
            _hash_name(name), _pack_sample(removed), _pack_sample(added), differences[name].is_in_both
        )
        for name, removed, added in samples
    )


def _hash_name(name: str) -> int:
    return zlib.crc32(name.encode())


def _pack_sample(features: Sequence[int]) -> bytes:
    return np.array(features, "<u4").tobytes()


def _rank_difference(difference: FunctionDifference) -> tuple[bool, int]:
    return not difference.is_in_both, len(difference.removed) + len(difference.added)


def contains_change(differences: Differences, functions: tuple[FunctionChange, ...]) -> bool:
    """Test whether the build with `differences` has more new code of `functions` than old code.

    One function or hunk that is closer to its old form refutes that, because it can be the faulty one.
    """
    balance, by_hash = 0.0, {_hash_name(name): item for name, item in differences.items()}
    for function in functions:
        difference = by_hash.get(function.name_hash, FunctionDifference((), (), True))
        removed_share = _measure_share(function.removed, difference.removed + difference.lost)
        added_share = _measure_share(function.added, difference.added)
        # A pure insertion or deletion has only one side.
        new_share = added_share if function.added else removed_share
        old_share = 1 - (removed_share if function.removed else added_share)
        if function.is_in_both and old_share > max(new_share, 0.5):
            return False
        balance += new_share - old_share
    return balance > 0 or not functions


def _measure_share(sample: bytes, features: tuple[int, ...]) -> float:
    return float(np.isin(np.frombuffer(sample, "<u4"), features).mean()) if sample else 0.0
