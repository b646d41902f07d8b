"""A client's memory of the log that its replies came from (docs/promises.md, "Old copies").

Old copies of all directories are a valid earlier state of a cluster, so only a client can show the loss.
A token is opaque. A reply's token stands for all those that its request carried.
"""

import fcntl
import hashlib
import logging
import os
import re
from collections.abc import Collection, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Final

from platformdirs import user_state_path

from forkhunt.cluster.config import Cluster
from forkhunt.files.atomic_file import PRIVATE_MODE, write_atomically
from forkhunt.model.errors import InputError

TOKEN_HEADER: Final = "Forkhunt-Token"
PATH_VARIABLE: Final = "FORKHUNT_TOKEN_FILE"
# Each concurrent request can leave a token. Beyond this many, the oldest are dropped.
MAX_TOKEN_COUNT: Final = 16
_TOKEN_PATTERN: Final = re.compile(r"[\w=-]+\.[0-9a-f]+", re.ASCII)

_logger = logging.getLogger(__name__)


class TokenStore:
    """Thread-safe. With a `path`, the tokens outlast the process, and other processes share them."""

    def __init__(self, path: Path | None = None):
        # A rename would replace a symbolic link, and its target would keep the old tokens.
        self._path = path = Path(os.path.realpath(path)) if path else None
        # Oldest first. Each operation on it is atomic, so the threads of a busy client queue at no lock.
        self._tokens = dict.fromkeys(_read_tokens(path) if path else ())

    def get_tokens(self) -> list[str]:
        """Return what the next request must carry."""
        stored = _read_tokens(path) if (path := self._path) else ()
        return list(dict.fromkeys([*list(self._tokens), *stored]))

    def replace_tokens(self, sent: Collection[str], received: str) -> None:
        """Keep the token of a reply instead of the `sent` ones."""
        _replace_tokens(self._tokens, sent, received)
        if (path := self._path) is None or list(sent) == [received]:
            return
        try:
            with _lock_directory(path.parent):
                _replace_tokens(stored := dict.fromkeys(_read_tokens(path)), sent, received)
                write_atomically(path, "".join(f"{token}\n" for token in stored).encode(), PRIVATE_MODE)
        except OSError as error:
            _logger.warning("cannot write %s; set %s to a writable file: %s", path, PATH_VARIABLE, error)
            self._path = None


def _replace_tokens(tokens: dict[str, None], sent: Collection[str], received: str) -> None:
    tokens[received] = None
    for token in {*sent} - {received}:
        tokens.pop(token, None)
    for token in list(tokens)[:-MAX_TOKEN_COUNT]:
        tokens.pop(token, None)


def get_token_path(cluster: Cluster) -> Path | None:
    """Return the user's file for `cluster`, if any. An old copy of that directory does not replace it."""
    if text := os.environ.get(PATH_VARIABLE):
        return Path(text)
    authority = b""
    with suppress(OSError):  # The TLS context reports it.
        # Revocations follow the first certificate.
        authority = cluster.get_identity_path("ca").read_bytes().partition(b"-----END")[0]
    # A copy of a local cluster in another directory is a cluster of its own.
    location = os.fsencode(cluster.directory.resolve()) if cluster.automatic_ports else b""
    digest = hashlib.sha256(b"".join(authority.split()) + location).hexdigest()
    try:
        return user_state_path("forkhunt") / "tokens" / digest[:32]
    except RuntimeError as error:  # The user has no home directory.
        _logger.warning("cannot store tokens; set %s to a writable file: %s", PATH_VARIABLE, error)
        return None


def _read_tokens(path: Path) -> list[str]:
    # This also holds in an inaccessible directory, in which the user can have stored nothing.
    if not os.path.exists(path):  # noqa: PTH110
        return []
    if not path.is_file():
        raise InputError(f"{path} is not a regular file; set {PATH_VARIABLE} to another file")
    try:
        tokens = path.read_text(encoding="utf-8-sig", errors="replace").split()
    except OSError as error:
        raise InputError(
            f"cannot read {path}: {error.strerror}; set {PATH_VARIABLE} to another file"
        ) from None
    if not all(map(_TOKEN_PATTERN.fullmatch, tokens)):
        raise InputError(f"{path} is not a file of forkhunt tokens; delete it, or set {PATH_VARIABLE}")
    return tokens


@contextmanager
def _lock_directory(directory: Path) -> Iterator[None]:
    directory.mkdir(parents=True, exist_ok=True)
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield
    finally:
        os.close(descriptor)
