"""`webhooks.toml` in the cluster directory (docs/events.md). No message quotes a URL or a secret."""

import base64
import stat
import tomllib
from pathlib import Path
from typing import Annotated, Final

import msgspec
from msgspec import Meta, Struct

from forkhunt.cluster.api import is_http_url
from forkhunt.cluster.event_api import EventKind
from forkhunt.model.campaign import CLIENT_NAME
from forkhunt.model.errors import InputError

WEBHOOK_FILE_NAME: Final = "webhooks.toml"
MAX_WEBHOOK_COUNT: Final = 100
MIN_KEY_SIZE: Final = 24


class Webhook(Struct, frozen=True, forbid_unknown_fields=True):
    """The log knows it only by its `name`. It gets the events of `client` and `kinds`, or else of all."""

    name: Annotated[str, Meta(pattern=r"^[0-9A-Za-z_-]{1,64}\Z")]
    url: str
    secret: str
    client: str | None = None
    kinds: Annotated[tuple[EventKind, ...], Meta(min_length=1)] | None = None

    def __post_init__(self) -> None:
        if not is_http_url(self.url):
            raise ValueError("`url` must begin with https:// or http://, and be ASCII without spaces")
        if len(self.decode_secret()) < MIN_KEY_SIZE:
            raise ValueError(f"`secret` must be at least {MIN_KEY_SIZE} bytes in base64")
        if self.client is not None:
            msgspec.structs.force_setattr(self, "client", self.client.lower())
            if not CLIENT_NAME.fullmatch(self.client):
                raise ValueError("`client` is not a valid client name")

    def __repr__(self) -> str:
        return f"Webhook({self.name!r})"

    def decode_secret(self) -> bytes:
        """Return the key of the signatures, or nothing if `secret` is not base64."""
        try:
            return base64.b64decode(self.secret.strip().removeprefix("whsec_"), validate=True)
        except ValueError:
            return b""


class _WebhookFile(Struct, forbid_unknown_fields=True):
    webhooks: Annotated[list[Webhook], Meta(max_length=MAX_WEBHOOK_COUNT)] = []


def read_webhooks(path: Path) -> list[Webhook]:
    """Return the webhooks in the file at `path`, if it exists. `open_document` would quote a faulty line."""
    try:
        if path.stat().st_mode & stat.S_IRWXO:
            raise InputError(f"{path} has secrets, but other users can access it; run `chmod o= {path}`")
        webhooks = msgspec.convert(tomllib.loads(path.read_text("utf-8-sig")), _WebhookFile).webhooks
    except FileNotFoundError:
        return []
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from None
    except (tomllib.TOMLDecodeError, msgspec.ValidationError, UnicodeDecodeError, RecursionError) as error:
        raise InputError(f"{path}: {error}") from None
    names = [webhook.name for webhook in webhooks]
    if repeated := [name for name in names if names.count(name) > 1]:
        raise InputError(f"{path}: several webhooks have the name {repeated[0]!r}")
    return webhooks
