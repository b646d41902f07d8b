"""Client builds."""

import hashlib
from pathlib import Path
from typing import Final, Literal, NamedTuple

RuntimeName = Literal["wasm", "native"]
RUNTIMES_BY_MAGIC_NUMBER: Final[dict[bytes, RuntimeName]] = {
    b"\0asm": "wasm",
    b"\x7fELF": "native",
    b"PK\3\4": "native",
}


class Build(NamedTuple):
    """A build file on this machine. `digest` is the SHA-256 of its content, in hexadecimal."""

    digest: str
    runtime: RuntimeName
    path: Path


def compute_file_digest(path: Path) -> str:
    """Return the `digest` of the file at `path`, in constant memory."""
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()
