"""Quantities: `u64` values written as an integer, or as an expression such as "balance/2+1"."""

import re
from collections.abc import Callable
from functools import lru_cache
from typing import Final, NamedTuple

from forkhunt.model.errors import InputError
from forkhunt.model.scenario import MAX_UINT64

Quantity = int | str

_NUMBER: Final = r"max|2\^[0-9]{1,2}|[0-9]{1,20}"
_EXPRESSION: Final = re.compile(
    rf"(?:(?P<constant>{_NUMBER})|(?P<base>[a-z]+))(?:\*(?P<factor>[0-9]{{1,20}}))?"
    rf"(?:/(?P<divisor>[1-9][0-9]{{0,19}}))?(?:(?P<sign>[+-])(?P<offset>{_NUMBER}))?"
)


class Expression(NamedTuple):
    """Stands for `base * factor // divisor + offset`. A constant has an empty `base`."""

    base: str
    factor: int
    divisor: int
    offset: int


def _parse_number(text: str) -> int:
    if text == "max":
        return MAX_UINT64
    return 1 << int(text[2:]) if text.startswith("2^") else int(text)


@lru_cache(maxsize=4096)
def parse_expression(text: str) -> Expression:
    """Parse `BASE[*N][/N][+N|-N]`, in any letter case and spacing."""
    match = _EXPRESSION.fullmatch(text.replace(" ", "").lower())
    if match is None:
        raise InputError(f"invalid quantity {text!r}: expected an integer or BASE[*N][/N][+N|-N]")
    factor, divisor = int(match["factor"] or 1), int(match["divisor"] or 1)
    offset = _parse_number(match["offset"] or "0") * (-1 if match["sign"] == "-" else 1)
    if match["constant"]:
        return Expression("", 1, 1, _parse_number(match["constant"]) * factor // divisor + offset)
    return Expression(match["base"], factor, divisor, offset)


def get_base(quantity: Quantity) -> str:
    """Return the name that `quantity` is relative to, or "" for a constant."""
    return "" if isinstance(quantity, int) else parse_expression(quantity).base


def evaluate_quantity(
    quantity: Quantity, field: str, look_up_base: Callable[[str], int | None] | None = None
) -> int:
    """Return the value of `field`. A relative value is clamped to a `u64`, and a constant must be one."""
    if isinstance(quantity, int):
        value = quantity
    else:
        base, factor, divisor, value = parse_expression(quantity)
        if base:
            base_value = look_up_base(base) if look_up_base else None
            if base_value is None:
                raise InputError(f"invalid {field} {quantity!r}: it cannot be relative to {base!r}")
            return clamp_uint64(base_value * factor // divisor + value)
    if not 0 <= value <= MAX_UINT64:
        raise InputError(f"invalid {field} {quantity!r}: expected a value from 0 to 2^64-1")
    return value


def clamp_uint64(value: int) -> int:
    """Return the `u64` nearest to `value`."""
    return 0 if value < 0 else MAX_UINT64 if value > MAX_UINT64 else value


def format_expression(base: str, offset: int) -> str:
    """Return the expression for `base` plus `offset`."""
    return f"{base}{offset:+}" if offset else base


def format_constant(value: int) -> Quantity:
    """Write a large value that is near a power of two as an expression, which is easier to read."""
    if value >= 1 << 28:
        for exponent in (value.bit_length() - 1, value.bit_length()):
            base, base_value = ("max", MAX_UINT64) if exponent == 64 else (f"2^{exponent}", 1 << exponent)
            if abs(value - base_value) <= 1 << 20:
                return format_expression(base, value - base_value)
    return value


def shift_quantity(quantity: Quantity, offset: int) -> Quantity:
    """Return `quantity` plus `offset`, still relative to the same base."""
    if not get_base(quantity):
        return format_constant(clamp_uint64(evaluate_quantity(quantity, "quantity") + offset))
    base, factor, divisor, old_offset = parse_expression(str(quantity))
    scale = (f"*{factor}" if factor != 1 else "") + (f"/{divisor}" if divisor != 1 else "")
    return format_expression(base + scale, old_offset + offset)
