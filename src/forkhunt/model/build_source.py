"""Where a campaign file says that a build comes from (docs/build-sources.md)."""

import re
from typing import Annotated, Final

from msgspec import Meta

from forkhunt.model.documents import FieldError, KeyPath
from forkhunt.model.scenario import Record

# A tag before the digest is only a label.
REGISTRY_REFERENCE: Final = re.compile(
    r"(?P<host>(?:localhost|[A-Za-z0-9-]+(?:\.[A-Za-z0-9-]+)+|\[[0-9a-f:]+\])(?::\d{1,5})?|[A-Za-z0-9-]+:\d{1,5})"
    r"/(?P<name>[a-z0-9]+(?:[._/-]+[a-z0-9]+)*)(?::[\w.-]+)?@(?P<digest>sha256:[0-9a-f]{64})"
)
_SHA256: Final = re.compile(r"(?:sha256:)?(?P<digits>[0-9a-f]{64})")

Text = Annotated[str, Meta(min_length=1, max_length=4096, pattern=r"^[^\x00]*$")]


class BuildSource(Record):
    """One of a file at `path`, a container `image`, and a `url`, whose download has the digest `sha256`.

    `entrypoint` and `include` select files in an image or a tar archive.
    """

    path: Text | None = None
    image: Text | None = None
    url: Text | None = None
    sha256: str | None = None
    entrypoint: Text | None = None
    include: Annotated[tuple[Text, ...], Meta(max_length=256)] = ()


def validate_source(source: BuildSource, path: KeyPath) -> str | None:
    """Raise `FieldError` unless `source` is one kind of source. Return its `sha256` in the canonical form."""
    if (source.path, source.image, source.url).count(None) != 2:
        raise FieldError(path, "set exactly one of path, image and url")
    if source.path is not None and (source.entrypoint or source.include):
        raise FieldError(path, "entrypoint and include need an image or a url; for a tar archive, use image")
    if source.url is not None and not re.match(r"https?://[^/@\s]+(/\S*)?\Z", source.url, re.IGNORECASE):
        raise FieldError((*path, "url"), "expected http:// or https://, a host without a user, and no space")
    if source.url is not None and source.sha256 is None:
        raise FieldError(path, "a url needs the key sha256, as `sha256sum` prints it")
    if source.image is not None and source.sha256 is not None and REGISTRY_REFERENCE.fullmatch(source.image):
        raise FieldError((*path, "sha256"), "a registry reference has its digest after the @")
    for item in source.include:
        if not item.startswith("/") or ".." in item.split("/"):
            raise FieldError((*path, "include"), f"expected an absolute path without .., got {item!r}")
    if source.sha256 is None:
        return None
    if (match := _SHA256.fullmatch(source.sha256.strip().lower())) is None:
        raise FieldError((*path, "sha256"), f"expected 64 hexadecimal digits, got {source.sha256!a}")
    return match["digits"]
