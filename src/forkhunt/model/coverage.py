"""Sets of source lines and functions. They name the source, so they do not depend on how code is probed."""

from collections.abc import Container, Iterable, Mapping
from typing import Final, TypeVar

import zstandard
from msgspec import msgpack, structs

from forkhunt.model.scenario import Record

Item = TypeVar("Item")

# The file of a function that has no debug information.
UNKNOWN_FILE: Final = ""
# Raise it if runtimes/function_hashes.py gives equal code another hash. Earlier tables are then not compared.
FUNCTION_HASH_VERSION: Final = 1

# By source file and function, as in `CodeSet`: a hash of its code.
FunctionHashes = dict[str, dict[str, int]]


class CodeSet(Record):
    """Line numbers and function names, by source file. No file has an empty set."""

    lines: dict[str, frozenset[int]] = {}
    functions: dict[str, frozenset[str]] = {}

    def __bool__(self) -> bool:
        return bool(self.lines or self.functions)

    def __or__(self, other: "CodeSet") -> "CodeSet":
        return CodeSet(_unite(self.lines, other.lines), _unite(self.functions, other.functions))

    def __sub__(self, other: "CodeSet") -> "CodeSet":
        return CodeSet(_subtract(self.lines, other.lines), _subtract(self.functions, other.functions))

    def select_files(self, files: Container[str]) -> "CodeSet":
        return CodeSet(
            {file: lines for file, lines in self.lines.items() if file in files},
            {file: names for file, names in self.functions.items() if file in files},
        )

    def count_lines(self) -> int:
        return sum(map(len, self.lines.values()))

    def count_functions(self) -> int:
        return sum(map(len, self.functions.values()))


class BuildCoverage(Record):
    """The `executed` code of a build that has `line_count` lines and `function_count` functions.

    `unavailable_reason` says why a build cannot be measured.
    """

    executed: CodeSet
    line_count: int
    function_count: int
    unavailable_reason: str = ""


# By client name.
Coverage = dict[str, BuildCoverage]


def encode_function_hashes(hashes: FunctionHashes) -> bytes:
    """Return the compressed form, in which a coordinator keeps the table of each build."""
    return zstandard.compress(msgpack.encode(hashes, order="sorted"))


def decode_function_hashes(data: bytes) -> FunctionHashes:
    """Invert `encode_function_hashes`."""
    return msgpack.decode(zstandard.decompress(data), type=FunctionHashes)


def _unite(left: dict[str, frozenset[Item]], right: dict[str, frozenset[Item]]) -> dict[str, frozenset[Item]]:
    return left | {file: items.union(left.get(file, ())) for file, items in right.items()}


def _subtract(
    left: dict[str, frozenset[Item]], right: dict[str, frozenset[Item]]
) -> dict[str, frozenset[Item]]:
    return {file: rest for file, items in left.items() if (rest := items.difference(right.get(file, ())))}


def merge_coverage(parts: Iterable[Mapping[str, BuildCoverage]]) -> Coverage:
    """Return the union of `parts`, which are for the same builds."""
    merged: Coverage = {}
    for part in parts:
        for client, item in part.items():
            previous = merged.get(client, item)
            merged[client] = structs.replace(item, executed=previous.executed | item.executed)
    return merged


def subtract_coverage(coverage: Mapping[str, BuildCoverage], known: Mapping[str, BuildCoverage]) -> Coverage:
    """Return what `known` lacks. A client with nothing new is left out."""
    return {
        client: structs.replace(item, executed=executed)
        for client, item in coverage.items()
        if (executed := item.executed - known[client].executed if client in known else item.executed)
        or (item.unavailable_reason and client not in known)
    }
