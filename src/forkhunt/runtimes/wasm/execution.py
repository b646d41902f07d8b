"""Call into a client. Every function here takes the `context` of a slot."""

from typing import Final

from forkhunt.model.abi import OUTBOX_CAPACITY
from forkhunt.model.scenario import EPOCH_MS
from forkhunt.runtimes.compilation import compile_entry, compile_function
from forkhunt.runtimes.interface import STEP_FAILED
from forkhunt.runtimes.pointers import call_function, call_on_stack, load_int64, load_uint32, store_int64
from forkhunt.runtimes.wasm import layout
from forkhunt.runtimes.wasm.callbacks import register_callback

# The clocks during `_initialize`. Go aborts on a monotonic time of 0.
_BOOT_MONOTONIC_NS: Final = 1
_BOOT_WALL_NS: Final = EPOCH_MS * 1_000_000
# The cost of one call into a client, with the cache misses that follow.
_STEP_TICKS: Final = 7_000


@compile_function
def call_export(context: int, function_field: int) -> bool:
    """Call an export with fresh fuel, and return whether it succeeded. CALL_VALUE is its input and output."""
    store = load_int64(context + layout.STORE_CONTEXT)
    fuel = load_int64(context + layout.STEP_FUEL)
    call_function(load_int64(context + layout.SET_FUEL_ADDRESS), store, fuel, 0, 0, 0)
    call_address = load_int64(context + layout.CALL_ADDRESS)
    value = context + layout.CALL_VALUE
    stack_top, function = load_int64(context + layout.STACK_TOP), context + function_field
    error = call_on_stack(stack_top, call_address, store, function, value, 1, context + layout.TRAP)
    if error == 0 and load_int64(context + layout.TRAP) == 0:
        return True
    store_int64(context + layout.ERROR, error)
    if load_int64(context + layout.FAILURE) == 0:
        store_int64(context + layout.FAILURE, layout.TRAPPED)
    return False


@compile_function
def _enter_client(context: int, function_field: int, monotonic_ns: int, wall_ns: int) -> bool:
    # A sleep may have advanced the monotonic clock past `monotonic_ns`, and it must not go back.
    store_int64(context + layout.MONOTONIC_NS, max(monotonic_ns, load_int64(context + layout.MONOTONIC_NS)))
    store_int64(context + layout.WALL_NS, wall_ns)
    store_int64(context + layout.HOST_FUEL, load_int64(context + layout.FUEL_SETTING))
    store_int64(context + layout.GROWTH_WAS_REFUSED, 0)
    store_int64(context + layout.LOG_STEP_START, load_int64(context + layout.LOG_WRITE_COUNT))
    return call_export(context, function_field)


@compile_entry()
def boot_client(context: int) -> None:
    """Run the client's initialization, and record its inbox."""
    if _enter_client(context, layout.BOOT_FUNCTION, _BOOT_MONOTONIC_NS, _BOOT_WALL_NS):
        inbox_offset = load_uint32(context + layout.CALL_VALUE)
        store_int64(context + layout.INBOX_OFFSET, inbox_offset)
        if inbox_offset + load_int64(context + layout.INBOX_SIZE) > load_int64(context + layout.MEMORY_SIZE):
            store_int64(context + layout.FAILURE, layout.INVALID_INBOX)


@compile_function
def _charge_step(context: int) -> None:
    """Advance the work clock by the fuel of the last step. Boots are cached, so they are free."""
    get_fuel_address = load_int64(context + layout.GET_FUEL_ADDRESS)
    store = load_int64(context + layout.STORE_CONTEXT)
    call_function(get_fuel_address, store, context + layout.SCRATCH, 0, 0, 0)
    client_fuel = load_int64(context + layout.STEP_FUEL) - load_int64(context + layout.SCRATCH)
    host_fuel = load_int64(context + layout.FUEL_SETTING) - max(0, load_int64(context + layout.HOST_FUEL))
    ticks_address = load_int64(context + layout.TICKS_ADDRESS)
    store_int64(ticks_address, load_int64(ticks_address) + _STEP_TICKS + client_fuel + host_fuel)


@register_callback
def run_step(context: int, inbox_length: int, monotonic_ns: int, wall_ns: int, outbox: int) -> int:
    """Implement the function at `Instance.step_address`."""
    if load_int64(context + layout.FAILURE) != 0:
        return STEP_FAILED
    store_int64(context + layout.CALL_VALUE, inbox_length)
    has_succeeded = _enter_client(context, layout.STEP_FUNCTION, monotonic_ns, wall_ns)
    _charge_step(context)
    if not has_succeeded:
        return STEP_FAILED
    length = load_uint32(context + layout.CALL_VALUE)
    offset = load_uint32(context + layout.CALL_VALUE + 4)
    if length > OUTBOX_CAPACITY or offset + length > load_int64(context + layout.MEMORY_SIZE):
        store_int64(context + layout.FAILURE, layout.INVALID_OUTBOX)
        return STEP_FAILED
    store_int64(outbox, load_int64(context + layout.MEMORY_BASE) + offset)
    return length
