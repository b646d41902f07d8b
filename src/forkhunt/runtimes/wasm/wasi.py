"""Answer a client's WASI calls from its control memory. No call reaches a clock or file of the host."""

from typing import Final

from wasmtime import TrapCode

from forkhunt.runtimes.compilation import compile_function
from forkhunt.runtimes.pointers import (
    call_function,
    clear_memory,
    copy_memory,
    load_int64,
    load_uint8,
    load_uint32,
    multiply_wrapping,
    shift_right_unsigned,
    store_int64,
    store_uint32,
)
from forkhunt.runtimes.wasm import layout
from forkhunt.runtimes.wasm.binary import I32, I64, FunctionType
from forkhunt.runtimes.wasm.callbacks import register_callback
from forkhunt.runtimes.wasm.memory import resize_memory

MODULE_NAME: Final = "wasi_snapshot_preview1"

# A host function's environment points to the context, which is page-aligned, plus one of these handlers.
_HANDLER_MASK: Final = 0xFF
GROW_MEMORY: Final = 0
_SUCCEED: Final = 1
_GET_SIZES: Final = 2
_GET_RESOLUTION: Final = 3
_GET_TIME: Final = 4
_GET_RANDOM: Final = 5
_WRITE: Final = 6
_POLL: Final = 7
_EXIT: Final = 8
_REFUSE_DESCRIPTOR: Final = 9
_REFUSE: Final = 10

_CALLS: Final = {
    "args_get": (_SUCCEED, (I32, I32)),
    "args_sizes_get": (_GET_SIZES, (I32, I32)),
    "environ_get": (_SUCCEED, (I32, I32)),
    "environ_sizes_get": (_GET_SIZES, (I32, I32)),
    "sched_yield": (_SUCCEED, ()),
    "clock_res_get": (_GET_RESOLUTION, (I32, I32)),
    "clock_time_get": (_GET_TIME, (I32, I64, I32)),
    "random_get": (_GET_RANDOM, (I32, I32)),
    "fd_write": (_WRITE, (I32, I32, I32, I32)),
    "poll_oneoff": (_POLL, (I32, I32, I32, I32)),
    "proc_exit": (_EXIT, (I32,)),
}

_SUCCESS: Final = 0
_EBADF: Final = 8
_EFAULT: Final = 21
_EINVAL: Final = 28
_ENOSYS: Final = 52

_REALTIME_CLOCK: Final = 0
_CLOCK_COUNT: Final = 4
_CLOCK_EVENT: Final = 0
_SUBSCRIPTION_SIZE: Final = 48
_EVENT_SIZE: Final = 32
_IOVEC_SIZE: Final = 8
_VALUE_SIZE: Final = 16
_INT64_MAX: Final = (1 << 63) - 1
# Host calls have a fuel budget of their own: this much for each call, and one unit for each byte.
_CALL_FUEL: Final = 100
_TRAP_CODE: Final = TrapCode.UNREACHABLE.value

# SplitMix64's constants, as signed integers.
_GAMMA: Final = 0x9E3779B97F4A7C15 - (1 << 64)
_FIRST_MULTIPLIER: Final = 0xBF58476D1CE4E5B9 - (1 << 64)
_SECOND_MULTIPLIER: Final = 0x94D049BB133111EB - (1 << 64)


def get_handler(name: str) -> int:
    """Return the handler of the import `name`."""
    if name in _CALLS:
        return _CALLS[name][0]
    # libc and Go end their search for preopened directories on EBADF, and abort on other errors.
    return _REFUSE_DESCRIPTOR if name.startswith(("fd_", "path_", "sock_")) else _REFUSE


def get_expected_type(name: str, declared_type: FunctionType) -> FunctionType:
    """Return the type that the import `name` must have. A refused call can have any parameters."""
    parameters = bytes(_CALLS[name][1]) if name in _CALLS else declared_type.parameters
    return FunctionType(parameters, b"" if get_handler(name) == _EXIT else bytes([I32]))


@compile_function
def _mix_bits(value: int) -> int:
    """Return the SplitMix64 output of the state `value`."""
    value = multiply_wrapping(value, _GAMMA)
    value = multiply_wrapping(value ^ shift_right_unsigned(value, 30), _FIRST_MULTIPLIER)
    value = multiply_wrapping(value ^ shift_right_unsigned(value, 27), _SECOND_MULTIPLIER)
    return value ^ shift_right_unsigned(value, 31)


@compile_function
def _get_argument(values: int, index: int) -> int:
    return load_uint32(values + index * _VALUE_SIZE)


@compile_function
def _charge_fuel(context: int, amount: int) -> bool:
    remaining = load_int64(context + layout.HOST_FUEL) - amount
    store_int64(context + layout.HOST_FUEL, remaining)
    return remaining >= 0


@compile_function
def _translate_range(context: int, offset: int, length: int) -> int:
    """Charge for a guest range and return its host address, or 0 if it is out of bounds or fuel."""
    if offset + length > load_int64(context + layout.MEMORY_SIZE) or not _charge_fuel(context, length):
        return 0
    return load_int64(context + layout.MEMORY_BASE) + offset


@compile_function
def _store_result(context: int, offset: int, value: int, size: int) -> int:
    address = _translate_range(context, offset, size)
    if address == 0:
        return _EFAULT
    if size == 8:
        store_int64(address, value)
    else:
        store_uint32(address, value)
    return _SUCCESS


@compile_function
def _read_clock(context: int, clock_id: int) -> int:
    return load_int64(context + (layout.WALL_NS if clock_id == _REALTIME_CLOCK else layout.MONOTONIC_NS))


@compile_function
def _fill_random(context: int, offset: int, length: int) -> int:
    address = _translate_range(context, offset, length)
    if address == 0:
        return _EFAULT
    key = load_int64(context + layout.RANDOM_KEY)
    word_count = load_int64(context + layout.RANDOM_WORD_COUNT)
    for start in range(0, length, 8):
        word_count += 1
        store_int64(context + layout.SCRATCH, _mix_bits(key ^ _mix_bits(word_count)))
        copy_memory(address + start, context + layout.SCRATCH, min(8, length - start))
    store_int64(context + layout.RANDOM_WORD_COUNT, word_count)
    return _SUCCESS


@compile_function
def _append_log(context: int, address: int, length: int) -> None:
    """Append to the ring buffer, which keeps the last LOG_CAPACITY bytes."""
    write_count = load_int64(context + layout.LOG_WRITE_COUNT)
    store_int64(context + layout.LOG_WRITE_COUNT, write_count + length)
    start = max(0, length - layout.LOG_CAPACITY)
    while start < length:
        ring_offset = (write_count + start) % layout.LOG_CAPACITY
        chunk_length = min(length - start, layout.LOG_CAPACITY - ring_offset)
        copy_memory(context + layout.LOG + ring_offset, address + start, chunk_length)
        start += chunk_length


@compile_function
def _write_vectors(context: int, values: int) -> int:
    if _get_argument(values, 0) not in (1, 2):
        return _EBADF
    vectors_size = _get_argument(values, 2) * _IOVEC_SIZE
    vectors = _translate_range(context, _get_argument(values, 1), vectors_size)
    if vectors == 0:
        return _EFAULT
    total_length = 0
    for vector in range(vectors, vectors + vectors_size, _IOVEC_SIZE):
        length = load_uint32(vector + 4)
        address = _translate_range(context, load_uint32(vector), length)
        if address == 0:
            return _EFAULT
        _append_log(context, address, length)
        total_length += length
    return _store_result(context, _get_argument(values, 3), total_length, 4)


@compile_function
def _get_delay(context: int, subscription: int) -> int:
    """Return the nanoseconds until `subscription` is ready. A descriptor is ready at once, with an error."""
    if load_uint8(subscription + 8) != _CLOCK_EVENT:
        return 0
    timeout = load_int64(subscription + 24)
    if timeout < 0:
        return _INT64_MAX
    is_absolute = load_uint8(subscription + 40) & 1
    if is_absolute:
        return max(0, timeout - max(0, _read_clock(context, load_uint32(subscription + 16))))
    return timeout


@compile_function
def _poll_subscriptions(context: int, values: int) -> int:
    count = _get_argument(values, 2)
    if count == 0:
        return _EINVAL
    first = _translate_range(context, _get_argument(values, 0), count * _SUBSCRIPTION_SIZE)
    events = _translate_range(context, _get_argument(values, 1), count * _EVENT_SIZE)
    if first == 0 or events == 0:
        return _EFAULT
    delay = _INT64_MAX
    for index in range(count):
        delay = min(delay, _get_delay(context, first + index * _SUBSCRIPTION_SIZE))
    event_count = 0
    for index in range(count):
        subscription = first + index * _SUBSCRIPTION_SIZE
        if _get_delay(context, subscription) == delay:
            user_data, event_type = load_int64(subscription), load_uint8(subscription + 8)
            event = events + event_count * _EVENT_SIZE
            clear_memory(event, _EVENT_SIZE)
            store_int64(event, user_data)
            store_int64(event + 8, (_SUCCESS if event_type == _CLOCK_EVENT else _EBADF) | event_type << 16)
            event_count += 1
    for clock_field in (layout.MONOTONIC_NS, layout.WALL_NS):
        store_int64(context + clock_field, min(load_int64(context + clock_field), _INT64_MAX - delay) + delay)
    return _store_result(context, _get_argument(values, 3), event_count, 4)


@compile_function
def _grow_memory(context: int, page_count: int) -> int:
    size = load_int64(context + layout.MEMORY_SIZE)
    new_size = size + page_count * layout.WASM_PAGE_SIZE
    if new_size > load_int64(context + layout.MAXIMUM_MEMORY_SIZE):
        store_int64(context + layout.GROWTH_WAS_REFUSED, 1)
        return -1
    resize_memory(context, new_size)
    return size // layout.WASM_PAGE_SIZE


@compile_function
def _dispatch_call(context: int, handler: int, values: int) -> int:
    if handler in (_GET_TIME, _GET_RESOLUTION):
        clock_id = _get_argument(values, 0)
        if clock_id >= _CLOCK_COUNT:
            return _EINVAL
        if handler == _GET_RESOLUTION:
            return _store_result(context, _get_argument(values, 1), 1, 8)
        return _store_result(context, _get_argument(values, 2), _read_clock(context, clock_id), 8)
    if handler == GROW_MEMORY:
        return _grow_memory(context, _get_argument(values, 0))
    if handler == _GET_RANDOM:
        return _fill_random(context, _get_argument(values, 0), _get_argument(values, 1))
    if handler == _WRITE:
        return _write_vectors(context, values)
    if handler == _POLL:
        return _poll_subscriptions(context, values)
    if handler == _GET_SIZES:
        error = _store_result(context, _get_argument(values, 0), 0, 4)
        return error or _store_result(context, _get_argument(values, 1), 0, 4)
    if handler == _EXIT:
        store_int64(context + layout.EXIT_CODE, _get_argument(values, 0))
        store_int64(context + layout.FAILURE, layout.EXITED)
    elif handler != _SUCCEED:
        return _EBADF if handler == _REFUSE_DESCRIPTOR else _ENOSYS
    return _SUCCESS


@register_callback
def answer_call(environment: int, _caller: int, values: int, _value_count: int) -> int:
    """Implement wasmtime_func_unchecked_callback_t: return 0, or a trap that ends the step."""
    handler = load_int64(environment) & _HANDLER_MASK
    context = load_int64(environment) - handler
    store_uint32(values, _dispatch_call(context, handler, values))
    if not _charge_fuel(context, _CALL_FUEL) and load_int64(context + layout.FAILURE) == 0:
        store_int64(context + layout.FAILURE, layout.OUT_OF_FUEL)
    if load_int64(context + layout.FAILURE) == 0:
        return 0
    # FAILURE holds the cause. Only a trap with a code comes back to the caller as a trap, with its frames.
    return call_function(load_int64(context + layout.NEW_TRAP_ADDRESS), _TRAP_CODE, 0, 0, 0, 0)
