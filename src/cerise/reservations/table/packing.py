"""Lossless packing of fixed-width records, whose size is a multiple of GROUP_SIZE.

Each 32-bit word is XORed with the same word of the previous record. The result is stored in its
0, 1, 2 or 4 low bytes, and a 2-bit code says which. The codes come first, one byte for each group
of four words, so that no load waits for the one before it. That about halves what replicas write
and send (journal/leader-cost.md). A group takes one vector shuffle (journal/batch-roofline.md).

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
from cerise.reservations.table.memory import get_address, intrinsic

Bytes = NDArray[np.uint8]

GROUP_SIZE = 16
_PADDING_SIZE = 4
# A shorter array would rarely shrink.
MIN_PACKED_SIZE = 256
_HEADER_DTYPE = np.dtype([("unpacked_size", "<u4")])
_HEADER_SIZE = _HEADER_DTYPE.itemsize
_BYTE, _WORD = ir.IntType(8), ir.IntType(32)
_GROUP_BYTES, _GROUP_WORDS = ir.VectorType(_BYTE, GROUP_SIZE), ir.VectorType(_WORD, 4)


def _create_group_layouts() -> Any:
    """Return, for each byte of codes, the shuffles between a group and its stored bytes."""
    fields = [(name, "u1", (GROUP_SIZE,)) for name in ("kept_indexes", "offsets", "masks")]
    layouts = np.zeros(256, [*fields, ("stored_size", "<i8"), ("padding", "<i8")])
    for codes, layout in enumerate(layouts):
        sizes = [(0, 1, 2, 4)[codes >> 2 * word_index & 3] for word_index in range(4)]
        indexes = [index for index in range(GROUP_SIZE) if index % 4 < sizes[index // 4]]
        layout["stored_size"], layout["kept_indexes"][: len(indexes)] = len(indexes), indexes
        layout["offsets"][indexes], layout["masks"][indexes] = range(len(indexes)), 0xFF
    return layouts


_LAYOUTS = _create_group_layouts()
_OFFSETS_OFFSET, _MASKS_OFFSET = GROUP_SIZE, 2 * GROUP_SIZE


def _load_group(builder: Any, address: Any, offset: int = 0) -> Any:
    address = builder.add(address, address.type(offset))
    return builder.load(builder.inttoptr(address, _GROUP_BYTES.as_pointer()), align=1)


def _store_group(builder: Any, address: Any, group: Any) -> None:
    builder.store(group, builder.inttoptr(address, _GROUP_BYTES.as_pointer()), align=1)


def _shuffle_group(builder: Any, group: Any, indexes: Any) -> Any:
    """LLVM makes this one instruction on x86-64 and AArch64, for which it has no common name."""
    indexes = builder.and_(indexes, _GROUP_BYTES([GROUP_SIZE - 1] * GROUP_SIZE))
    result = _GROUP_BYTES(None)
    for position in map(_WORD, range(GROUP_SIZE)):
        byte = builder.extract_element(group, builder.extract_element(indexes, position))
        result = builder.insert_element(result, byte, position)
    return result


def _type_pack_group(_context: Any, source: Any, previous: Any, target: Any, layouts: Any) -> Any:
    def generate(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        source, previous, target, layouts = arguments
        group = builder.xor(_load_group(builder, source), _load_group(builder, previous))
        words = builder.bitcast(group, _GROUP_WORDS)
        has_one, has_two, has_four = (
            builder.icmp_unsigned(">", words, _GROUP_WORDS([limit] * 4))
            for limit in (0, 0xFF, 0xFFFF)
        )
        low_bits = builder.xor(builder.xor(has_one, has_two), has_four)
        order = ir.VectorType(_WORD, 8)([0, 4, 1, 5, 2, 6, 3, 7])
        bits = builder.shuffle_vector(low_bits, has_two, order)
        codes = builder.zext(builder.bitcast(bits, _BYTE), source.type)
        layout = builder.add(layouts, builder.mul(codes, codes.type(_LAYOUTS.itemsize)))
        _store_group(builder, target, _shuffle_group(builder, group, _load_group(builder, layout)))
        return codes

    return types.int64(*[types.int64] * 4), generate


def _type_unpack_group(
    _context: Any, source: Any, skip_count: Any, previous: Any, target: Any, layout: Any
) -> Any:
    def generate(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        source, skip_count, previous, target, layout = arguments
        skip = builder.insert_element(
            _GROUP_BYTES(None), builder.trunc(skip_count, _BYTE), _WORD(0)
        )
        skips = builder.shuffle_vector(skip, skip, ir.VectorType(_WORD, GROUP_SIZE)(None))
        offsets = builder.add(_load_group(builder, layout, _OFFSETS_OFFSET), skips)
        group = _shuffle_group(builder, _load_group(builder, source), offsets)
        group = builder.and_(group, _load_group(builder, layout, _MASKS_OFFSET))
        _store_group(builder, target, builder.xor(group, _load_group(builder, previous)))
        return context.get_dummy_value()

    return types.none(*[types.int64] * 5), generate


# Both take addresses, and access GROUP_SIZE bytes at each. `previous` is the group to XOR with.
# _pack_group(source, previous, target, layouts): return the byte of codes.
_pack_group = intrinsic(_type_pack_group)
# _unpack_group(source, skip_count, previous, target, layout): the bytes follow `skip_count` others.
_unpack_group = intrinsic(_type_unpack_group)


@compile_subroutine
def _pack_words(records: Bytes, record_size: int, output: Bytes) -> int:
    """Pack `records` into `output`, which holds the worst case, and return the bytes used."""
    group_count, start = len(records) // GROUP_SIZE, np.int64(output.ctypes.data)
    source, target = np.int64(records.ctypes.data), start + group_count
    # The first layout is all zeros.
    layouts = zeros = get_address(_LAYOUTS[0])
    for group_index in range(group_count):
        previous = zeros if group_index * GROUP_SIZE < record_size else source - record_size
        output[group_index] = codes = _pack_group(source, previous, target, layouts)
        source, target = source + GROUP_SIZE, target + _LAYOUTS[codes].stored_size
    return int(target - start)


@compile_subroutine
def _unpack_words(packed: Bytes, record_size: int, records: Bytes) -> int:
    """Fill `records`. Return the bytes that the codes call for, or -1 if `packed` is too short."""
    group_count = size = len(records) // GROUP_SIZE
    if max(group_count, GROUP_SIZE) > len(packed):
        return -1
    start, target = np.int64(packed.ctypes.data), np.int64(records.ctypes.data)
    zeros = get_address(_LAYOUTS[0])
    for group_index in range(group_count):
        previous = zeros if group_index * GROUP_SIZE < record_size else target - record_size
        # No load passes the end of `packed`, even if the codes do.
        layout, offset = _LAYOUTS[packed[group_index]], min(size, len(packed) - GROUP_SIZE)
        _unpack_group(start + offset, size - offset, previous, target, get_address(layout))
        size, target = size + layout.stored_size, target + GROUP_SIZE
    return size


@compile_subroutine
def _get_padded_size(word_byte_count: int) -> int:
    return _HEADER_SIZE + word_byte_count + _PADDING_SIZE | 1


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
