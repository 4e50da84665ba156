"""Lossless packing of fixed-width records, whose size is a multiple of GROUP_SIZE.

Each 32-bit word is XORed with the same word of the previous record. The result is stored in its
0, 1, 2 or 4 low bytes, and a 2-bit code says which. The codes come first, one byte for each group
of four words, so that no load waits for the one before it. That about halves what replicas write
and send, at the same CPU time (journal/leader-cost.md).

A packed array is the u32 size of its records, the codes, the words, and 4 or 5 zeros that make its
length odd. The length of a plain array is even.
"""

from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numpy.typing import NDArray

from cerise.jit import compile_loop_kernel, compile_subroutine
from cerise.native.buffers import copy_bytes, view_record
from cerise.reservations.table.memory import intrinsic

Bytes = NDArray[np.uint8]

GROUP_SIZE = 16
# The kernels read and write whole words, up to this far beyond the packed bytes.
PADDING_SIZE = 4
# A shorter array would rarely shrink.
MIN_PACKED_SIZE = 256
_HEADER_DTYPE = np.dtype([("unpacked_size", "<u4")])
_HEADER_SIZE = _HEADER_DTYPE.itemsize
_WORD_TYPE = ir.IntType(32)


def _type_load_word(_typing_context: Any, address: Any) -> Any:
    def generate(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        word = builder.load(builder.inttoptr(arguments[0], _WORD_TYPE.as_pointer()), align=1)
        return builder.zext(word, ir.IntType(64))

    return types.int64(types.int64), generate


def _type_store_word(_typing_context: Any, address: Any, value: Any) -> Any:
    def generate(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        pointer = builder.inttoptr(arguments[0], _WORD_TYPE.as_pointer())
        builder.store(builder.trunc(arguments[1], _WORD_TYPE), pointer, align=1)
        return context.get_dummy_value()

    return types.none(types.int64, types.int64), generate


# Neither needs an aligned address.
_load_word = intrinsic(_type_load_word)
_store_word = intrinsic(_type_store_word)


@compile_subroutine
def _get_word_size(code: Any) -> Any:
    return 1 << code >> 1


@compile_subroutine
def _pack_words(records: Bytes, record_size: int, output: Bytes) -> int:
    """Pack `records` into `output`, which holds the worst case, and return the bytes used."""
    group_count, start = len(records) // GROUP_SIZE, np.int64(output.ctypes.data)
    source, target = np.int64(records.ctypes.data), start + group_count
    for group_index in range(group_count):
        is_first = group_index * GROUP_SIZE < record_size
        distance, previous_mask = (0, 0) if is_first else (record_size, -1)
        codes = 0
        for word_index in range(4):
            word = _load_word(source) ^ _load_word(source - distance) & previous_mask
            code = int(word > 0) + int(word > 0xFF) + int(word > 0xFFFF)
            _store_word(target, word)
            source, target = source + 4, target + _get_word_size(code)
            codes |= code << 2 * word_index
        output[group_index] = codes
    return int(target - start)


@compile_subroutine
def _unpack_words(packed: Bytes, record_size: int, records: Bytes) -> int:
    """Fill `records`. Return the bytes used, or -1 if `packed` is too short for them."""
    group_count = size = len(records) // GROUP_SIZE
    if group_count > len(packed):
        return -1
    for group_index in range(group_count):
        for word_index in range(4):
            size += _get_word_size(np.int64(packed[group_index]) >> 2 * word_index & 3)
    if size + PADDING_SIZE > len(packed):
        return -1
    source, target = np.int64(packed.ctypes.data) + group_count, np.int64(records.ctypes.data)
    for group_index in range(group_count):
        is_first = group_index * GROUP_SIZE < record_size
        distance, previous_mask = (0, 0) if is_first else (record_size, -1)
        codes = np.int64(packed[group_index])
        for word_index in range(4):
            word_size = _get_word_size(codes >> 2 * word_index & 3)
            word = _load_word(source) & (1 << 8 * word_size) - 1
            _store_word(target, word ^ _load_word(target - distance) & previous_mask)
            source, target = source + word_size, target + 4
    return size


@compile_subroutine
def _get_padded_size(word_byte_count: int) -> int:
    return _HEADER_SIZE + word_byte_count + PADDING_SIZE | 1


@compile_loop_kernel
def get_packing_capacity(size: int) -> int:
    """Return the length of the `output` that `pack_into` needs for `size` bytes."""
    return _get_padded_size(size + size // GROUP_SIZE)


@compile_loop_kernel
def get_unpacked_size(data: Bytes) -> int:
    """Return the size of the records in `data`, which is plain or packed."""
    if len(data) & 1 and len(data) > _HEADER_SIZE:
        return int(view_record(data, 0, _HEADER_DTYPE).unpacked_size)
    return len(data)


@compile_loop_kernel
def pack_into(data: Bytes, record_size: int, output: Bytes) -> int:
    """Write `data` to `output`, packed if it is plain and that saves space. Return the size."""
    size = len(data)
    is_packable = size >= MIN_PACKED_SIZE and size % record_size == 0
    if is_packable and len(output) >= get_packing_capacity(size):
        view_record(output, 0, _HEADER_DTYPE).unpacked_size = size
        count = _pack_words(data, record_size, output[_HEADER_SIZE:])
        packed_size = _get_padded_size(count)
        if packed_size < size:
            for index in range(_HEADER_SIZE + count, packed_size):
                output[index] = 0
            return packed_size
    return copy_bytes(output, 0, data)


@compile_loop_kernel
def unpack_into(data: Bytes, record_size: int, output: Bytes) -> int:
    """Write the records in `data` to `output`, and return their size.

    Return -1 if `data` is malformed or ends within a record, or if `output` is too short.
    """
    size = get_unpacked_size(data)
    if size % record_size != 0 or size > len(output):
        return -1
    if not len(data) & 1:
        return copy_bytes(output, 0, data)
    count = _unpack_words(data[_HEADER_SIZE:], record_size, output[:size])
    return size if count >= 0 and _get_padded_size(count) == len(data) else -1
