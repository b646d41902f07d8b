"""Finds substrings without which a regular expression cannot match."""

import re
from functools import lru_cache
from itertools import groupby

# No public interface gives the parse tree. tests/native/test_literals.py checks its use here.
from re import _constants, _parser  # type: ignore[attr-defined]
from typing import Any, Final

# Every line contains the empty substring.
_UNKNOWN: Final = frozenset({b""})
# Of the literals with this size, the first is best: a message precedes the fields that other lines have too.
_SUFFICIENT_SIZE: Final = 8


def _find_alternatives(sequence: Any) -> frozenset[bytes]:
    """Return the most selective of the sets of literals that `sequence` requires."""
    candidates = [_UNKNOWN]
    for operation, items in groupby(sequence, lambda item: item[0]):
        arguments = [argument for _, argument in items]
        if operation is _constants.LITERAL:
            candidates.append(frozenset({bytes(arguments)}))
        elif operation is _constants.BRANCH:
            candidates += [frozenset().union(*map(_find_alternatives, branches)) for _, branches in arguments]
        elif operation is _constants.SUBPATTERN:
            candidates += [
                _find_alternatives(body) for _, added_flags, _, body in arguments if not added_flags
            ]
    return max(candidates, key=lambda literals: min(_SUFFICIENT_SIZE, *map(len, literals)))


@lru_cache(maxsize=1024)
def find_required_literals(pattern: str) -> frozenset[bytes]:
    """Return substrings of which each match of `pattern` contains one."""
    parsed = _parser.parse(pattern.encode())
    return _UNKNOWN if parsed.state.flags & re.IGNORECASE else _find_alternatives(parsed)
