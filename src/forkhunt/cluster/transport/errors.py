"""Errors that cross the network."""

from typing import Final

import msgspec

from forkhunt.model.errors import InputError, UnavailableError


class RequestError(InputError):
    """A server rejected a request with the HTTP `status`. Sending it again cannot succeed."""

    def __init__(self, status: int, message: str):
        super().__init__(message)
        self.status = status


class WriteRefusedError(UnavailableError):
    """A server's disk is full or failing. Reads can still succeed."""


# All that a request to another node raises. A background task must survive each of them.
REQUEST_ERRORS: Final = (UnavailableError, RequestError)


class ErrorReply(msgspec.Struct):
    """The body of every reply with an error status."""

    error: str


def create_error(status: int, body: bytes, source: object) -> Exception:
    """Return the exception for a reply from `source` with an error `status`."""
    try:
        message = msgspec.json.decode(body, type=ErrorReply).error
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        message = f"HTTP status {status}"
    if status == 507:
        return WriteRefusedError(f"{source}: {message}")
    if status >= 500 or status == 429:
        return UnavailableError(f"{source}: {message}")
    return RequestError(status, message)
