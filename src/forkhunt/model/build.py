"""Client builds."""

from pathlib import Path
from typing import Literal, NamedTuple

RuntimeName = Literal["wasm", "native"]


class Build(NamedTuple):
    """A build file on this machine. `digest` is the SHA-256 of its content, in hexadecimal."""

    digest: str
    runtime: RuntimeName
    path: Path
