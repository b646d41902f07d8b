"""The source files and the grammar of each client."""

from pathlib import Path
from typing import Final, NamedTuple

import tree_sitter_c
import tree_sitter_go
import tree_sitter_rust
from tree_sitter import Language

REPOSITORY_ROOT: Final = Path(__file__).resolve().parents[2]


class ClientLanguage(NamedTuple):
    """`pattern` is a glob in the repository root. `deletion_template` replaces a deleted statement."""

    grammar: Language
    pattern: str
    true_literal: str
    false_literal: str
    deletion_template: str

    def list_sources(self) -> list[Path]:
        """Return the core's files without its tests, relative to the repository root."""
        paths = sorted(REPOSITORY_ROOT.glob(self.pattern))
        return [path.relative_to(REPOSITORY_ROOT) for path in paths if not path.stem.endswith("_test")]


# A deleted statement stays as dead code: Go rejects unused variables, and line numbers must not shift.
LANGUAGES: Final = {
    "c": ClientLanguage(
        Language(tree_sitter_c.language()), "clients/c/core/*.[ch]", "1", "0", "{{ if (0) {} }}"
    ),
    "go": ClientLanguage(
        Language(tree_sitter_go.language()), "clients/go/core/*.go", "true", "false", "if false {{ {} }}"
    ),
    "rust": ClientLanguage(
        Language(tree_sitter_rust.language()),
        "clients/rust/core/src/**/*.rs",
        "true",
        "false",
        "if false {{ {} }}",
    ),
}
