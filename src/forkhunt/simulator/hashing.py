"""Non-cryptographic hashes for jitter, features and the trace digest."""

from forkhunt.runtimes.compilation import compile_function
from forkhunt.runtimes.pointers import load_int64, load_uint8, multiply_wrapping, shift_right_unsigned

_FIRST_MULTIPLIER = 0x2545F4914F6CDD1D
_SECOND_MULTIPLIER = 0x5851F42D4C957F2D


@compile_function
def mix(accumulator: int, value: int) -> int:
    """Fold `value` into `accumulator`."""
    mixed = multiply_wrapping(accumulator, _FIRST_MULTIPLIER) ^ value
    mixed = multiply_wrapping(mixed ^ shift_right_unsigned(mixed, 32), _SECOND_MULTIPLIER)
    mixed = multiply_wrapping(mixed ^ shift_right_unsigned(mixed, 29), _FIRST_MULTIPLIER)
    return mixed ^ shift_right_unsigned(mixed, 32)


@compile_function
def scale_hash(value: int, limit: int) -> int:
    """Map a hash to the range from 0 to `limit`, which is below 2**31."""
    return shift_right_unsigned(value, 32) * (limit + 1) >> 32


@compile_function
def hash_memory(address: int, length: int) -> int:
    """Hash a byte range. Words are hashed independently, so that the loop vectorizes."""
    result = length
    for index in range(length >> 3):
        result ^= mix(index + 1, load_int64(address + 8 * index))
    for offset in range(length & ~7, length):
        result = mix(result, load_uint8(address + offset))
    return result
