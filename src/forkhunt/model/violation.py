"""An honest node's breach of one of its protocol's safety rules."""

from typing import Final

from msgspec import Struct

EQUIVOCATION: Final = "equivocation"


class Violation(Struct, frozen=True):
    """In step `step_index` of a run, `node` voted for or finalized `value` against `rule`.

    `variant` is a coarse label of the circumstances, and `context` has all of them as (name, value) pairs.
    Neither names a node, height, round or value, so they can be equal in different scenarios. `detail` is
    for people. `previous_client` is set if the node ran that other build before a restart at `height`:
    then the fault can be in either build.
    """

    node: int
    client: str
    rule: str
    height: int
    round: int
    step_index: int
    time_ms: int
    value: bytes = b""
    variant: str = ""
    context: tuple[tuple[str, str], ...] = ()
    detail: str = ""
    previous_client: str | None = None
