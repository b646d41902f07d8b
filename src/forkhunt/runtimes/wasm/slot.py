"""A wasmtime instance that hosts one client after another."""

import ctypes
import mmap
from typing import Any

import wasmtime
from wasmtime import _ffi as ffi

from forkhunt.model.errors import InputError
from forkhunt.model.settings import ExecutionOptions
from forkhunt.runtimes.wasm import layout, wasi
from forkhunt.runtimes.wasm.callbacks import get_address, get_callback_address
from forkhunt.runtimes.wasm.compiler import CompiledModule, describe_error
from forkhunt.runtimes.wasm.mapping import LIBC, Image, protect_range
from forkhunt.runtimes.wasm.stack import get_stack_top
from forkhunt.runtimes.work_clock import TICKS_ADDRESS


class Slot:
    """A new slot holds the module's initial state. `fields` views the control memory as int64 values."""

    def __init__(self, compiled: CompiledModule, execution: ExecutionOptions) -> None:
        self._store = store = wasmtime.Store(compiled.engine)
        store.set_fuel(execution.fuel)
        imports = compiled.module.imports
        handlers = [wasi.GROW_MEMORY, *(wasi.get_handler(item.name or "") for item in imports)]
        # Host functions are created before the control memory, so they find it through this array.
        self._environments = (ctypes.c_int64 * len(handlers))()
        i32 = wasmtime.ValType.i32()
        function_types = [wasmtime.FuncType([i32], [i32]), *(item.type for item in imports)]
        grow, *functions = (self._create_host_function(*item) for item in enumerate(function_types))
        try:
            exports: Any = wasmtime.Instance(store, compiled.module, functions).exports(store)
        except wasmtime.Trap as trap:
            raise InputError(f"an element segment is out of bounds: {describe_error(trap)}") from None
        exports[layout.GROW_TABLE_EXPORT].set(store, 0, grow)
        self.context = get_address(exports[layout.CONTROL_EXPORT].data_ptr(store))
        self.memory_base = get_address(exports[layout.MEMORY_EXPORT].data_ptr(store))
        self._environments[:] = [self.context + handler for handler in handlers]
        self.control = memoryview((ctypes.c_char * layout.ZERO_PAGE).from_address(self.context)).cast("B")
        self.fields = self.control.cast("q")

        for name, offset in layout.FUNCTION_EXPORTS.items():
            handle = bytes(exports[name]._func)
            self.control[offset : offset + len(handle)] = handle
        info = compiled.info
        for offset, value in {
            layout.STORE_CONTEXT: get_address(store._context()),
            layout.MEMORY_BASE: self.memory_base,
            layout.SET_FUEL_ADDRESS: get_address(ffi.dll.wasmtime_context_set_fuel),
            layout.GET_FUEL_ADDRESS: get_address(ffi.dll.wasmtime_context_get_fuel),
            layout.STACK_TOP: get_stack_top(),
            layout.TICKS_ADDRESS: TICKS_ADDRESS,
            layout.CALL_ADDRESS: get_address(ffi.dll.wasmtime_func_call_unchecked),
            layout.NEW_TRAP_ADDRESS: get_address(ffi.dll.wasmtime_trap_new_code),
            layout.MPROTECT_ADDRESS: get_address(LIBC.mprotect),
            layout.MADVISE_ADDRESS: get_address(LIBC.madvise),
            layout.PREAD_ADDRESS: get_address(LIBC.pread),
            layout.HOST_PAGE_SIZE: mmap.PAGESIZE,
            layout.STATE_END: layout.GLOBALS + info.mutable_global_count * layout.GLOBAL_SIZE,
            layout.STEP_FUEL: execution.fuel,
            layout.FUEL_SETTING: execution.fuel,
            layout.INBOX_SIZE: 2 * execution.message_size,
            layout.MAXIMUM_MEMORY_SIZE: info.maximum_memory_size,
            layout.MEMORY_SIZE: info.initial_memory_size,
        }.items():
            self.set_field(offset, value)
        protect_range(
            self.memory_base + info.initial_memory_size, info.maximum_memory_size - info.initial_memory_size
        )

    def _create_host_function(self, index: int, function_type: Any) -> wasmtime.Func:
        handle = ffi.wasmtime_func_t()
        ffi.wasmtime_func_new_unchecked(
            self._store._context(),
            function_type.ptr(),
            ffi.wasmtime_func_unchecked_callback_t(get_callback_address(wasi.answer_call)),
            ctypes.addressof(self._environments) + 8 * index,
            ctypes.CFUNCTYPE(None, ctypes.c_void_p)(),
            ctypes.byref(handle),
        )
        return wasmtime.Func._from_raw(handle)

    def get_field(self, offset: int) -> int:
        """Read a field of `layout`."""
        return self.fields[offset >> 3]

    def set_field(self, offset: int, value: int) -> None:
        """Write a field of `layout`."""
        self.fields[offset >> 3] = value

    def set_reference(self, image: Image) -> None:
        """Make `image` the content that patches are relative to."""
        self._image = image
        self.set_field(layout.IMAGE_BASE, image.address)
        self.set_field(layout.IMAGE_SIZE, image.size)

    def map_image(self, image: Image) -> None:
        """Replace the linear memory with `image`, which resets require."""
        image.map_over(self.memory_base, self.get_field(layout.MAXIMUM_MEMORY_SIZE))
        self.set_reference(image)
        self.set_field(layout.MEMORY_SIZE, image.size)

    def read_log(self, start: int) -> bytes:
        """Return what the ring buffer still holds of the log from the byte count `start` on."""
        end = self.get_field(layout.LOG_WRITE_COUNT)
        if start == end:
            return b""
        ring = bytes(self.control[layout.LOG : layout.LOG + layout.LOG_CAPACITY])
        split = end % layout.LOG_CAPACITY
        return (ring[split:] + ring[:split])[start - end :]
