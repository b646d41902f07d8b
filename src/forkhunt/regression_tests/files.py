"""The files of a regression test. Apart from the scenario, they are JSON that a team's own tools can read."""

from collections.abc import Sequence
from pathlib import Path
from typing import Annotated, Final, Literal

import msgspec
from msgspec import Meta

from forkhunt.files.atomic_file import PRIVATE_MODE, write_atomically
from forkhunt.files.documents import open_document
from forkhunt.model import abi
from forkhunt.model.campaign import MAX_SEED
from forkhunt.model.description import validate_description
from forkhunt.model.documents import FieldError, convert_value, validate_version
from forkhunt.model.errors import InputError
from forkhunt.model.scenario import Record
from forkhunt.model.settings import BuildSettings

TEST_VERSION: Final = 1
TEST_NAME, SCENARIO_NAME, OWN_SCENARIO_NAME = "test.json", "scenario.toml", "own-scenario.toml"
_MAX_TEST_SIZE: Final = 1 << 28

Expectation = Literal["agreement", "completion"]
Hexadecimal = Annotated[str, Meta(pattern=r"\A[0-9a-f]*\Z")]
Nanoseconds = Annotated[int, Meta(ge=0, le=MAX_SEED)]


class Input(Record):
    """A record of the client ABI."""

    kind: Literal["file", "start", "message", "timer", "submit"]
    argument: Annotated[int, Meta(ge=0, le=0xFFFF)]
    payload: Hexadecimal


class Output(Record, order=True):
    """A vote's message, or a FINALIZE payload without its detail."""

    kind: Literal["vote", "finalize"]
    payload: Hexadecimal


class Step(Record):
    """`expected` has the outputs that the node has not had in an earlier step, in sorted order."""

    monotonic_ns: Nanoseconds
    wall_ns: Nanoseconds
    inputs: tuple[Input, ...]
    expected: tuple[Output, ...] = ()


class RegressionTest(Record, kw_only=True):
    """A build with `settings` must meet `expect` in its own scenario, and give the outputs of `steps`.

    Either part can be absent. The steps start an instance with `seed`, and the bug showed in the last.
    """

    version: int
    protocol: str
    client: str
    settings: BuildSettings = BuildSettings()
    expect: Expectation | None = None
    seed: Annotated[int, Meta(ge=0, le=MAX_SEED)] = 0
    steps: Sequence[Step] = ()


def write_test(directory: Path, test: RegressionTest) -> None:
    """Write `test`, with one line for each step."""
    header = msgspec.json.encode(msgspec.structs.replace(test, steps=()))
    steps = b",\n".join(map(msgspec.json.encode, test.steps))
    content = header.removesuffix(b"}") + b',"steps":[\n%b\n]}\n' % steps
    if len(content) > _MAX_TEST_SIZE:
        raise InputError(f"the test would have {len(content)} bytes, expected at most {_MAX_TEST_SIZE}")
    write_atomically(directory / TEST_NAME, content, PRIVATE_MODE)


def read_test(directory: Path) -> RegressionTest:
    """Return the validated test in `directory`."""
    with open_document(directory / TEST_NAME, _MAX_TEST_SIZE) as document:
        validate_version(document.get("version", TEST_VERSION), TEST_VERSION)
        test: RegressionTest = convert_value(document, RegressionTest)
        if test.settings.daemon is not None:
            validate_description(test.settings.daemon, ("settings", "daemon"))
        if test.expect is None and not test.steps:
            raise FieldError((), "expected the key expect, or at least one of steps")
        for index, step in enumerate(test.steps):
            size = sum(15 + len(item.payload) // 2 & -8 for item in step.inputs)
            if any(len(item.payload) % 2 for item in step.inputs):
                raise FieldError(("steps", index, "inputs"), "a payload has an odd number of digits")
            for item in step.expected:
                if item.kind == "finalize" and (
                    len(item.payload) % 2 or len(item.payload) < 2 * abi.FINALIZE_HEADER.size
                ):
                    raise FieldError(("steps", index, "expected"), "a payload is no finalize record")
            if size > (limit := 2 * test.settings.execution.message_size):
                raise FieldError(
                    ("steps", index, "inputs"), f"they have {size} bytes, expected at most {limit}"
                )
        return test
