"""Raw memory access and C calls that behave the same in numba code and in plain Python.

Addresses and values are signed 64-bit integers. Each function's body is the plain form, which runs
under NUMBA_DISABLE_JIT=1; the registration beside it is the compiled form.
"""

import ctypes
from collections.abc import Callable
from functools import cache
from typing import Any, TypeVar

from llvmlite import ir
from numba.core import cgutils, types
from numba.extending import lower_builtin, type_callable

Function = TypeVar("Function", bound=Callable[..., Any])
_INT64 = ir.IntType(64)


def _compile_as(emit: Callable[..., Any]) -> Callable[[Function], Function]:
    """Register `emit(builder, *arguments)` as the compiled form of an all-int64 function."""

    def register(function: Function) -> Function:
        parameters = (types.int64,) * function.__code__.co_argcount
        signature = types.int64(*parameters)

        def infer(*_arguments: Any) -> Any:
            return signature

        infer.__wrapped__ = function  # type: ignore[attr-defined]  # numba reads the parameter list
        type_callable(function)(lambda _context: infer)
        lower_builtin(function, *parameters)(lambda _context, builder, _type, values: emit(builder, *values))
        return function

    return register


def _emit_load(builder: Any, address: Any, bit_count: int) -> Any:
    value = builder.load(builder.inttoptr(address, ir.IntType(bit_count).as_pointer()), align=1)
    return builder.zext(value, _INT64)


def _emit_store(builder: Any, address: Any, value: Any, bit_count: int) -> Any:
    integer = ir.IntType(bit_count)
    builder.store(builder.trunc(value, integer), builder.inttoptr(address, integer.as_pointer()), align=1)
    return value


def _emit_copy(builder: Any, target: Any, source: Any, length: Any) -> Any:
    pointers = [builder.inttoptr(address, cgutils.voidptr_t) for address in (target, source)]
    cgutils.raw_memcpy(builder, pointers[0], pointers[1], length, 1)
    return length


def _emit_clear(builder: Any, address: Any, length: Any) -> Any:
    cgutils.memset(builder, builder.inttoptr(address, cgutils.voidptr_t), length, 0)
    return length


def _emit_call(builder: Any, address: Any, *arguments: Any) -> Any:
    function_type = ir.FunctionType(_INT64, [_INT64] * len(arguments))
    return builder.call(builder.inttoptr(address, function_type.as_pointer()), arguments)


def _emit_call_on_stack(builder: Any, stack_top: Any, *arguments: Any) -> Any:
    """A dynamic allocation of the distance to `stack_top` moves the stack pointer there, on any processor."""
    pointer_type = cgutils.voidptr_t
    save = builder.module.declare_intrinsic("llvm.stacksave", fnty=ir.FunctionType(pointer_type, []))
    restore = builder.module.declare_intrinsic(
        "llvm.stackrestore", fnty=ir.FunctionType(ir.VoidType(), [pointer_type])
    )
    saved = builder.call(save, [])
    distance = builder.sub(builder.ptrtoint(saved, _INT64), stack_top)
    space = builder.alloca(ir.IntType(8), distance)
    # Without a use, the optimizer would remove the allocation.
    builder.asm(ir.FunctionType(ir.VoidType(), [space.type]), "", "r,~{memory}", [space], side_effect=True)
    result = _emit_call(builder, *arguments)
    builder.call(restore, [saved])
    return result


@_compile_as(lambda builder, address: _emit_load(builder, address, 8))
def load_uint8(address: int) -> int:
    """Read one byte."""
    return ctypes.c_uint8.from_address(int(address)).value


@_compile_as(lambda builder, address: _emit_load(builder, address, 32))
def load_uint32(address: int) -> int:
    """Read four bytes, aligned or not."""
    return ctypes.c_uint32.from_address(int(address)).value


@_compile_as(lambda builder, address: _emit_load(builder, address, 64))
def load_int64(address: int) -> int:
    """Read eight bytes, aligned or not."""
    return ctypes.c_int64.from_address(int(address)).value


@_compile_as(lambda builder, address, value: _emit_store(builder, address, value, 32))
def store_uint32(address: int, value: int) -> int:
    """Write the low four bytes of `value`."""
    ctypes.c_uint32.from_address(int(address)).value = int(value)
    return value


@_compile_as(lambda builder, address, value: _emit_store(builder, address, value, 64))
def store_int64(address: int, value: int) -> int:
    """Write eight bytes."""
    ctypes.c_int64.from_address(int(address)).value = int(value)
    return value


@_compile_as(_emit_copy)
def copy_memory(target: int, source: int, length: int) -> int:
    """Copy `length` bytes between ranges that do not overlap."""
    ctypes.memmove(int(target), int(source), int(length))
    return length


@_compile_as(_emit_clear)
def clear_memory(address: int, length: int) -> int:
    """Zero `length` bytes. A loop of stores would compile to scatter instructions, which are far slower."""
    ctypes.memset(int(address), 0, int(length))
    return length


@_compile_as(lambda builder, left, right: builder.mul(left, right))
def multiply_wrapping(left: int, right: int) -> int:
    """Multiply modulo 2**64."""
    return ctypes.c_int64(int(left) * int(right)).value


@_compile_as(lambda builder, value, bit_count: builder.lshr(value, bit_count))
def shift_right_unsigned(value: int, bit_count: int) -> int:
    """Shift in zeros; `bit_count` is from 1 to 63."""
    return ctypes.c_uint64(int(value)).value >> int(bit_count)


@cache
def _bind_function(address: int) -> Callable[..., int]:
    return ctypes.CFUNCTYPE(*[ctypes.c_int64] * 6)(address)


@_compile_as(_emit_call)
def call_function(address: int, first: int, second: int, third: int, fourth: int, fifth: int) -> int:
    """Call a C function of up to five integer or pointer parameters."""
    return _bind_function(int(address))(int(first), int(second), int(third), int(fourth), int(fifth))


@_compile_as(_emit_call_on_stack)
def call_on_stack(
    stack_top: int, address: int, first: int, second: int, third: int, fourth: int, fifth: int
) -> int:
    """As `call_function`, on the stack below `stack_top`. The plain form stays on the thread's stack."""
    return call_function(address, first, second, third, fourth, fifth)
