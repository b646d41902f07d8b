"""Enumerates a client's mutants, and orders them by a seed."""

import difflib
import hashlib
from collections.abc import Iterator
from typing import Final

from msgspec import Struct
from tree_sitter import Node, Parser

from .languages import LANGUAGES, REPOSITORY_ROOT
from .operators import OPERATORS, get_text

_FUNCTION_TYPES: Final = (
    "function_definition",
    "function_declaration",
    "method_declaration",
    "function_item",
)


class Mutant(Struct, frozen=True):
    """One edit. `file` is relative to the repository root, and `function` is None outside a function."""

    name: str
    client: str
    operator: str
    file: str
    function: str | None
    line: int
    start_byte: int
    original: str
    replacement: str

    def format_patch(self) -> str:
        """Return the edit as a unified diff for `forkhunt clients build --patch`."""
        source = (REPOSITORY_ROOT / self.file).read_bytes()
        end_byte = self.start_byte + len(self.original.encode())
        mutated = source[: self.start_byte] + self.replacement.encode() + source[end_byte:]
        old_lines, new_lines = (text.decode().splitlines(keepends=True) for text in (source, mutated))
        return "".join(difflib.unified_diff(old_lines, new_lines, f"a/{self.file}", f"b/{self.file}"))


def _get_function_name(node: Node) -> str:
    while child := node.child_by_field_name("name") or node.child_by_field_name("declarator"):
        node = child
    return get_text(node)


def _walk_tree(node: Node, function: str | None) -> Iterator[tuple[Node, str | None]]:
    """Yield `node` and its descendants, each with the name of the enclosing function."""
    if node.type in _FUNCTION_TYPES:
        function = _get_function_name(node)
    yield node, function
    for child in node.children:
        yield from _walk_tree(child, function)


def list_functions(client: str, source: bytes) -> Iterator[tuple[str, str]]:
    """Yield the name and the text of each function in `source`."""
    for node, _ in _walk_tree(Parser(LANGUAGES[client].grammar).parse(source).root_node, None):
        if node.type in _FUNCTION_TYPES:
            yield _get_function_name(node), get_text(node)


def list_mutants(client: str, file: str, source: bytes) -> Iterator[Mutant]:
    """Yield every mutant of `source`, which is the content of `file`."""
    language = LANGUAGES[client]
    source_digest = hashlib.sha256(source).hexdigest()
    for node, function in _walk_tree(Parser(language.grammar).parse(source).root_node, None):
        for operator, list_edits in OPERATORS.items():
            for target, replacement in list_edits(node, language):
                identity = f"{file} {source_digest} {target.start_byte} {target.end_byte} {replacement}"
                yield Mutant(
                    name=f"{client}-{hashlib.sha256(identity.encode()).hexdigest()[:10]}",
                    client=client,
                    operator=operator,
                    file=file,
                    function=function,
                    line=source.count(b"\n", 0, target.start_byte) + 1,
                    start_byte=target.start_byte,
                    original=get_text(target),
                    replacement=replacement,
                )


def draw_mutants(client: str, seed: int) -> list[Mutant]:
    """Return all mutants of `client` in the order of `seed`. Any prefix is a uniform sample."""
    mutants = [
        mutant
        for path in LANGUAGES[client].list_sources()
        for mutant in list_mutants(client, path.as_posix(), (REPOSITORY_ROOT / path).read_bytes())
    ]
    return sorted(mutants, key=lambda mutant: hashlib.sha256(f"{seed} {mutant.name}".encode()).digest())
