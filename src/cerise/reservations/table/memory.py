"""Raw access to records, which Numba does not offer. None of it is bounds-checked."""

from typing import Any

import numpy as np
from llvmlite import ir
from numba import from_dtype, types
from numba.core import cgutils
from numba.extending import intrinsic as untyped_intrinsic

from cerise.jit import compile_subroutine

intrinsic: Any = untyped_intrinsic

# One element of a structured array, which Numba passes by reference.
Record = Any
_CACHE_LINE_SIZE = 64


def _type_copy_prefix(_typing_context: Any, target: Any, source: Any) -> Any:
    size = ir.Constant(ir.IntType(64), min(target.size, source.size))

    def generate(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        cgutils.raw_memcpy(builder, arguments[0], arguments[1], size, 1)
        return context.get_dummy_value()

    return types.none(target, source), generate


def _type_load_word(_typing_context: Any, record: Any, word_index: Any) -> Any:
    def generate(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        words = builder.bitcast(arguments[0], ir.IntType(64).as_pointer())
        return builder.load(builder.gep(words, [arguments[1]]), align=1)

    return types.uint64(record, types.int64), generate


def _type_get_record_at(_typing_context: Any, like: Any, address: Any, index: Any) -> Any:
    def generate(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        records = builder.inttoptr(arguments[1], context.get_value_type(like.dtype))
        return builder.gep(records, [arguments[2]])

    return like.dtype(like, types.int64, types.int64), generate


def _type_prefetch_address(_typing_context: Any, address: Any) -> Any:
    def generate(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        pointer = builder.inttoptr(arguments[0], cgutils.voidptr_t)
        # For writing, into every cache level, as data.
        hints = [cgutils.int32_t(value) for value in (1, 3, 1)]
        signature = ir.FunctionType(ir.VoidType(), [pointer.type, *[cgutils.int32_t] * 3])
        function = cgutils.get_or_insert_function(builder.module, signature, "llvm.prefetch.p0")
        builder.call(function, [pointer, *hints])
        return context.get_dummy_value()

    return types.none(types.int64), generate


def _type_get_size(_typing_context: Any, record: Any) -> Any:
    def generate(_context: Any, _builder: Any, _signature: Any, _arguments: Any) -> Any:
        return ir.Constant(ir.IntType(64), record.size)

    return types.int64(record), generate


def _type_clear_record(_typing_context: Any, record: Any) -> Any:
    size = ir.Constant(ir.IntType(64), record.size)

    def generate(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        cgutils.memset(builder, builder.bitcast(arguments[0], cgutils.voidptr_t), size, 0)
        return context.get_dummy_value()

    return types.none(record), generate


def _type_get_address(_typing_context: Any, record: Any) -> Any:
    def generate(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        return builder.ptrtoint(arguments[0], ir.IntType(64))

    return types.int64(record), generate


def _type_load_uint32(_typing_context: Any, address: Any) -> Any:
    def generate(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        return builder.load(builder.inttoptr(arguments[0], ir.IntType(32).as_pointer()))

    return types.uint32(types.int64), generate


def _type_call_address(_typing_context: Any, address: Any, first: Any, second: Any) -> Any:
    def generate(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        signature = ir.FunctionType(ir.IntType(64), [ir.IntType(64)] * 2)
        return builder.call(builder.inttoptr(arguments[0], signature.as_pointer()), arguments[1:])

    return types.int64(types.int64, types.int64, types.int64), generate


def create_record_cast(dtype: np.dtype[Any]) -> Any:
    """Return a function with which kernels view the leading bytes of any record as `dtype`."""
    target = from_dtype(dtype)

    def type_cast(_typing_context: Any, record: Any) -> Any:
        def generate(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
            return builder.bitcast(arguments[0], context.get_value_type(target))

        return target(record), generate

    return intrinsic(type_cast)


# get_address(record): return the address of a record.
get_address = intrinsic(_type_get_address)
# load_uint32(address): read 4 bytes.
load_uint32 = intrinsic(_type_load_uint32)
# call_address(address, first, second): call a C function of two 64-bit integers.
call_address = intrinsic(_type_call_address)
# clear_record(record): set every byte to 0.
clear_record = intrinsic(_type_clear_record)
# prefetch_address(address): start loading one cache line.
prefetch_address = intrinsic(_type_prefetch_address)
_get_size = intrinsic(_type_get_size)
# copy_prefix(target, source): copy the leading fields that two record types have in common.
copy_prefix = intrinsic(_type_copy_prefix)
# load_word(record, word_index): read 8 bytes of a record.
load_word = intrinsic(_type_load_word)
# get_record_at(like, address, index): index the array at `address`, whose dtype is `like.dtype`.
get_record_at = intrinsic(_type_get_record_at)


@compile_subroutine
def prefetch(record: Record) -> None:
    """Start loading the first cache line of `record`."""
    prefetch_address(get_address(record))


@compile_subroutine
def prefetch_record(record: Record) -> None:
    for offset in range(0, _get_size(record) - 1, _CACHE_LINE_SIZE):
        prefetch_address(get_address(record) + offset)
    prefetch_address(get_address(record) + _get_size(record) - 1)


@compile_subroutine
def mix_word(digest: Any, word: Any) -> Any:
    """Fold `word` into `digest`. A bijection in each argument, so no single change is missed."""
    product = (np.uint64(digest) ^ np.uint64(word)) * np.uint64(0x9E3779B97F4A7C15)
    return product ^ (product >> np.uint64(32))


@compile_subroutine
def fill_slice(values: Any, value: Any) -> None:
    for index in range(len(values)):
        values[index] = value


@compile_subroutine
def find_maximum(values_kw: Any) -> Any:
    """Return the largest of the int32 `values_kw`, or 0 if none is positive."""
    max_kw = np.int32(0)
    for index in range(len(values_kw)):
        max_kw = max(max_kw, values_kw[index])
    return max_kw
