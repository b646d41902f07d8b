"""The settings that a campaign file gives a build. They are appended to it, so its digest covers them."""

import re
from typing import Annotated, Final

import msgspec
from msgspec import Meta

from forkhunt.model import abi
from forkhunt.model.description import Description, validate_description
from forkhunt.model.errors import InputError
from forkhunt.model.scenario import Record

DEFAULT_FUEL: Final = 200_000_000
MAX_MESSAGE_SIZE: Final = 1 << 23

# The trailer is a WebAssembly custom section of this name, which ELF loaders ignore too.
TRAILER_NAME: Final = b"forkhunt-settings"
_SECTION_HEADER_SIZE: Final = 7 + len(TRAILER_NAME)
_LENGTH_SIZE: Final = 4

RELEASE_PATTERN: Final = re.compile(r"\A[0-9]{1,18}(\.[0-9]{1,18}){0,7}\Z")


class ExecutionOptions(Record):
    """The `[execution]` table (docs/campaigns.md)."""

    time_scale: Annotated[int, Meta(ge=1, le=1000)] = 1
    timer_slack_ms: Annotated[int, Meta(ge=1, le=1000)] = 1
    fuel: Annotated[int, Meta(ge=1_000_000, le=1 << 40)] = DEFAULT_FUEL
    message_size: Annotated[int, Meta(ge=abi.PAYLOAD_CAPACITY, le=MAX_MESSAGE_SIZE)] = abi.PAYLOAD_CAPACITY

    @property
    def clock(self) -> tuple[int, int]:
        """The settings of which a run has one value for all its builds, and which change its timing."""
        return self.time_scale, self.timer_slack_ms


class BuildSettings(Record):
    """`daemon` replaces the plug-in's daemon interface. `release_of` names another build of the client.

    `upgrades_from` names the builds whose nodes may restart into this one. `client` and `release` are as in
    the campaign file.
    """

    execution: ExecutionOptions = ExecutionOptions()
    daemon: Description | None = None
    release_of: str | None = None
    upgrades_from: tuple[str, ...] = ()
    client: str | None = None
    release: Annotated[str, Meta(pattern=RELEASE_PATTERN.pattern)] | None = None


def parse_release(release: str) -> tuple[int, ...]:
    """Return the numbers of `release`, by which the releases of one client are ordered."""
    return tuple(map(int, release.split(".")))


def encode_trailer(settings: BuildSettings) -> bytes:
    """Return the bytes to append to a build. Default settings have none."""
    if settings == BuildSettings():
        return b""
    document = msgspec.json.encode(settings, order="deterministic")
    section = (
        bytes([len(TRAILER_NAME)])
        + TRAILER_NAME
        + document
        + len(document).to_bytes(_LENGTH_SIZE, "little")
        + TRAILER_NAME
    )
    # The section's size is a LEB128 number, padded to five bytes.
    size = bytes(len(section) >> shift & 0x7F | (0x80 if shift < 28 else 0) for shift in range(0, 35, 7))
    return b"\0" + size + section


def split_trailer(content: bytes, name: str) -> tuple[bytes, BuildSettings]:
    """Return the build `content` without its trailer, and the settings in that. `name` labels errors."""
    if not content.endswith(TRAILER_NAME):
        return content, BuildSettings()
    end = len(content) - len(TRAILER_NAME) - _LENGTH_SIZE
    start = max(_SECTION_HEADER_SIZE, end - int.from_bytes(content[end : end + _LENGTH_SIZE], "little"))
    try:
        settings = msgspec.json.decode(content[start:end], type=BuildSettings)
        if settings.daemon is not None:
            validate_description(settings.daemon, ("daemon",))
    except (msgspec.DecodeError, InputError) as error:
        raise InputError(f"{name} has invalid settings: {error}") from None
    return content[: start - _SECTION_HEADER_SIZE], settings
