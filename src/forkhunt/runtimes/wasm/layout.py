"""Limits of an instance, and the layout of its control memory.

The rewriter adds a second linear memory to each module. The client's own code cannot address it, so
the host and the injected code keep their state there. Its host address is the instance's `context`.
Fields are int64 values, and the constants below are their byte offsets.
"""

from typing import Final

WASM_PAGE_SIZE: Final = 1 << 16
MEMORY_LIMIT: Final = 1 << 28
# Calls are charged estimated frame sizes, which are equal on every host, against STACK_LIMIT. The native
# limit is a backstop for frames of over 128 times their estimate.
STACK_LIMIT: Final = 2 << 20
NATIVE_STACK_LIMIT: Final = 128 * STACK_LIMIT
GLOBAL_LIMIT: Final = 1024
GLOBAL_SIZE: Final = 16
LINE_SIZE: Final = 64
LOG_CAPACITY: Final = 1 << 14

# Fields of the pooled slot, which outlive an instance. A step touches the first cache lines only.
STORE_CONTEXT: Final = 0
MEMORY_BASE: Final = 8
SET_FUEL_ADDRESS: Final = 16
CALL_ADDRESS: Final = 24
# A wasmtime_func_t and a wasmtime_val_raw_t are 16 bytes each.
STEP_FUNCTION: Final = 32
CALL_VALUE: Final = 48
BOOT_FUNCTION: Final = 64
SAVE_GLOBALS_FUNCTION: Final = 80
LOAD_GLOBALS_FUNCTION: Final = 96
NEW_TRAP_ADDRESS: Final = 112
MPROTECT_ADDRESS: Final = 120
MADVISE_ADDRESS: Final = 128
PREAD_ADDRESS: Final = 136
IMAGE_BASE: Final = 144
IMAGE_SIZE: Final = 152
HOST_PAGE_SIZE: Final = 160
STATE_END: Final = 168
STEP_FUEL: Final = 176
TRAP: Final = 184
ERROR: Final = 192
MAXIMUM_MEMORY_SIZE: Final = 200
SCRATCH: Final = 208
RESET_COUNT: Final = 216
# The setting of the build. With probes, STEP_FUEL is above it.
FUEL_SETTING: Final = 224
STACK_TOP: Final = 232
GET_FUEL_ADDRESS: Final = 240
TICKS_ADDRESS: Final = 248

# Fields of the client, which snapshots hold. They end at the offset in STATE_END, after the globals.
STATE_START: Final = 256
MEMORY_SIZE: Final = 256
FAILURE: Final = 264
MONOTONIC_NS: Final = 272
WALL_NS: Final = 280
HOST_FUEL: Final = 288
LOG_WRITE_COUNT: Final = 296
LOG_STEP_START: Final = 304
LOG_READ_COUNT: Final = 312
RANDOM_KEY: Final = 320
INBOX_OFFSET: Final = 328
EXIT_CODE: Final = 336
GROWTH_WAS_REFUSED: Final = 344
RANDOM_WORD_COUNT: Final = 352
GLOBALS: Final = 384

LOG: Final = 1 << 15
# A field of the slot that no step reads.
INBOX_SIZE: Final = LOG - 8
# The reference content of pages past the image. Host pages are 4 to 64 KiB.
ZERO_PAGE: Final = 1 << 17
_HOST_PAGE_LIMIT: Final = MEMORY_LIMIT // 4096
# A uint32 for each host page: how many consecutive samples found its private copy unchanged.
IDLE_COUNTS: Final = ZERO_PAGE + WASM_PAGE_SIZE
PAGEMAP_ENTRIES: Final = IDLE_COUNTS + 4 * _HOST_PAGE_LIMIT
CONTROL_SIZE: Final = PAGEMAP_ENTRIES + 8 * _HOST_PAGE_LIMIT
# The tables of a probed build follow, aligned for any host page size.
PROBE_TABLES: Final = -(-CONTROL_SIZE // WASM_PAGE_SIZE) * WASM_PAGE_SIZE

# Values of FAILURE; 0 while the client is healthy.
TRAPPED: Final = 1
EXITED: Final = 2
OUT_OF_FUEL: Final = 3
STACK_EXHAUSTED: Final = 4
INVALID_OUTBOX: Final = 5
INVALID_INBOX: Final = 6
HOST_OUT_OF_MEMORY: Final = 7

# The exports of a rewritten module.
MEMORY_EXPORT: Final = "memory"
CONTROL_EXPORT: Final = "control"
GROW_TABLE_EXPORT: Final = "grow"
FUNCTION_EXPORTS: Final = {
    "step": STEP_FUNCTION,
    "boot": BOOT_FUNCTION,
    "save_globals": SAVE_GLOBALS_FUNCTION,
    "load_globals": LOAD_GLOBALS_FUNCTION,
}
