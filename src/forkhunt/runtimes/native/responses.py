"""Selects a value in a daemon's JSON response, in a canonical form."""

import re
from decimal import MAX_PREC, Context, Decimal, Inexact
from typing import Any, Final

import msgspec

from forkhunt.model.revision import Revision
from forkhunt.model.segment import NON_STRING, STRING, UNTYPED
from forkhunt.runtimes.native.errors import ClientError

# Enough for any double. It bounds how much an exponent can expand a response.
_MAX_INTEGER_DIGITS: Final = 309
_EXACT_CONTEXT: Final = Context(prec=MAX_PREC, traps=[Inexact])


def _decode_number(text: str) -> float | msgspec.Raw:
    """Return the JSON number `text` in a form that is equal exactly for equal numbers."""
    number = _EXACT_CONTEXT.create_decimal(text)
    if number == number.to_integral_value() and (not number or number.adjusted() < _MAX_INTEGER_DIGITS):
        return int(number)
    if Decimal(repr(float(text))) == number:
        return float(text)
    return msgspec.Raw(str(number.normalize(_EXACT_CONTEXT)).encode())


_JSON_DECODER: Final = msgspec.json.Decoder(float_hook=_decode_number)


def select_value(body: bytes, field: str | None, revision: Revision) -> tuple[bytes | None, int]:
    """Return the `field` of the JSON `body` in a canonical form, or None if absent or null, and its type."""
    if field is None:
        return body, UNTYPED
    try:
        decoder = _JSON_DECODER if revision >= Revision.NORMALIZED_NUMBERS else msgspec.json
        value: Any = decoder.decode(body)
        for key in field.split(".") if field else ():
            value = value[int(key) if isinstance(value, list) else key]
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError, Inexact):
        raise ClientError("malformed report: the response to the query is not JSON") from None
    except (LookupError, TypeError, ValueError):
        return None, UNTYPED
    if value is None:
        return None, UNTYPED
    if isinstance(value, str):
        return value.encode(), STRING
    return msgspec.json.encode(value, order="sorted"), NON_STRING


def select_capture(body: bytes, field: str | None, pattern: str | None) -> bytes | None:
    """Return the group `value` of `pattern` in the `field` of `body`, or None if either is absent."""
    try:
        value, _ = select_value(body, field, Revision.NORMALIZED_NUMBERS)
    except ClientError:
        return None
    if value is None or pattern is None:
        return value
    return match["value"] if (match := re.search(pattern.encode(), value)) else None
