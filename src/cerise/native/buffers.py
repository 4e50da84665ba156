"""Views, copies and checksums of byte buffers, for kernels and for Python.

A view or copy beyond its buffer raises IndexError, also in a kernel without bounds checks. A view
does not keep its buffer alive in a kernel, so a kernel must not return one to Python.
"""

import ctypes
import mmap
import zlib
from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils, errors

from cerise.jit import define_primitive
from cerise.native.libc import declare_function

BYTES_TYPE = types.Array(types.uint8, 1, "C")
_INT64 = ir.IntType(64)
_RANGE_ERROR = "a view or copy exceeds its buffer"
_CRC32 = declare_function(
    "crc32_z", types.int64(types.int64, types.int64, types.int64), ctypes.CDLL("libz.so.1")
)


def create_sparse_array(count: int, dtype: Any) -> Any:
    """Return zeros that take memory only where they are written. Not for kernels.

    NumPy would ask for huge pages, each of which stalls the event loop when it is first touched.
    """
    size = count * np.dtype(dtype).itemsize
    return np.frombuffer(mmap.mmap(-1, size, mmap.MAP_PRIVATE), dtype)


def copy_to_array(payload: bytes | memoryview) -> Any:
    """Return `payload` as the writable uint8 array that kernels take. Not for kernels."""
    return np.frombuffer(bytearray(payload), np.uint8)


def _require_contiguous(result_type: Any, *array_types: Any) -> Any:
    for array_type in array_types:
        if not isinstance(array_type, types.Array) or array_type.layout != "C":
            raise errors.TypingError(f"expected a contiguous array, not {array_type}")
    return result_type


class _CodeWriter:
    """Generates the IR of one call of a primitive."""

    def __init__(self, context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        self._context, self._builder = context, builder
        self._signature, self._arguments = signature, arguments

    def get_integer(self, index: int, integer_type: Any = types.int64) -> Any:
        value, value_type = self._arguments[index], self._signature.args[index]
        return self._context.cast(self._builder, value, value_type, integer_type)

    def get_array(self, index: int) -> Any:
        array_class = self._context.make_array(self._signature.args[index])
        return array_class(self._context, self._builder, self._arguments[index])

    def get_item_size(self, item_type: Any) -> Any:
        return _INT64(self._context.get_abi_sizeof(self._context.get_data_type(item_type)))

    def get_extent(self, index: int) -> tuple[Any, Any]:
        """Return the address and the size in bytes of an array argument."""
        array, item_size = (
            self.get_array(index),
            self.get_item_size(self._signature.args[index].dtype),
        )
        return self._builder.ptrtoint(array.data, _INT64), self._builder.mul(
            array.nitems, item_size
        )

    def locate_items(self, count: Any, item_size: Any) -> Any:
        """Return the address of `count` items in argument 0, at the offset in argument 1."""
        builder, offset = self._builder, self.get_integer(1)
        address, size = self.get_extent(0)
        # Unsigned comparisons also reject negative values, and the division cannot overflow.
        max_count = builder.udiv(builder.sub(size, offset), item_size)
        is_outside = builder.or_(
            builder.icmp_unsigned(">", offset, size), builder.icmp_unsigned(">", count, max_count)
        )
        with cgutils.if_unlikely(builder, is_outside):
            self._context.call_conv.return_user_exc(builder, IndexError, (_RANGE_ERROR,))
        return builder.add(address, offset)

    def create_view(self, address: Any, count: Any) -> Any:
        """Return an array of the result's type."""
        array_type = self._signature.return_type
        array = self._context.make_array(array_type)(self._context, self._builder)
        data = self._builder.inttoptr(address, array.data.type)
        item_size = self.get_item_size(array_type.dtype)
        self._context.populate_array(
            array, data=data, shape=[count], strides=[item_size], itemsize=item_size, meminfo=None
        )
        return array._getvalue()


def _generate_view_record(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    writer = _CodeWriter(context, builder, signature, arguments)
    address = writer.locate_items(_INT64(1), writer.get_item_size(signature.return_type))
    return builder.inttoptr(address, context.get_value_type(signature.return_type))


@define_primitive(
    lambda data, _offset, dtype: _require_contiguous(dtype.dtype, data), _generate_view_record
)
def view_record(data: Any, offset: int, dtype: Any) -> Any:
    """Return the record of the structured `dtype` at byte `offset` of `data`."""
    return view_records(data, offset, 1, dtype)[0]


def _generate_view_records(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    writer = _CodeWriter(context, builder, signature, arguments)
    count, item_size = writer.get_integer(2), writer.get_item_size(signature.return_type.dtype)
    return writer.create_view(writer.locate_items(count, item_size), count)


@define_primitive(
    lambda data, _offset, _count, dtype: _require_contiguous(dtype.dtype[::1], data),
    _generate_view_records,
)
def view_records(data: Any, offset: int, count: int, dtype: Any) -> Any:
    """Return an array of `count` items of `dtype`, from byte `offset` of `data`."""
    if offset < 0 or count < 0 or offset + count * dtype.itemsize > data.nbytes:
        raise IndexError(_RANGE_ERROR)
    return np.ndarray(count, (np.record, dtype) if dtype.names else dtype, data, offset)


def _generate_view_bytes(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    writer = _CodeWriter(context, builder, signature, arguments)
    return writer.create_view(*writer.get_extent(0))


@define_primitive(lambda array: _require_contiguous(BYTES_TYPE, array), _generate_view_bytes)
def view_bytes(array: Any) -> Any:
    """Return the bytes of a contiguous array."""
    return np.ndarray(array.nbytes, np.uint8, array)


def _generate_view_address(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    writer = _CodeWriter(context, builder, signature, arguments)
    return writer.create_view(writer.get_integer(0), writer.get_integer(1))


@define_primitive(lambda _address, _size: BYTES_TYPE, _generate_view_address)
def view_address(address: int, size: int) -> Any:
    """Return the `size` bytes at `address`. The caller guarantees that they exist."""
    memory: Any = (ctypes.c_char * size).from_address(address) if size else bytearray()
    return np.frombuffer(memory, np.uint8)


def _generate_copy_bytes(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    writer = _CodeWriter(context, builder, signature, arguments)
    source_address, size = writer.get_extent(2)
    addresses = writer.locate_items(size, _INT64(1)), source_address
    target, source = (builder.inttoptr(address, cgutils.voidptr_t) for address in addresses)
    cgutils.raw_memmove(builder, target, source, size, 1)
    return builder.add(writer.get_integer(1), size)


@define_primitive(
    lambda target, _offset, source: _require_contiguous(types.int64, target, source),
    _generate_copy_bytes,
)
def copy_bytes(target: Any, offset: int, source: Any) -> int:
    """Copy the array `source` to byte `offset` of `target`, and return the offset of its end.

    The two may overlap.
    """
    view_records(target, offset, source.nbytes, np.dtype(np.uint8))[:] = view_bytes(source)
    return int(offset + source.nbytes)


def _generate_crc32(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    writer = _CodeWriter(context, builder, signature, arguments)
    function_type = ir.FunctionType(_INT64, [_INT64] * 3)
    function = cgutils.get_or_insert_function(builder.module, function_type, _CRC32.symbol)
    initial, (address, size) = writer.get_integer(1), writer.get_extent(0)
    # zlib returns 0 for a null pointer, which an empty view may have.
    is_empty = builder.icmp_signed("==", size, _INT64(0))
    return builder.select(is_empty, initial, builder.call(function, [initial, address, size]))


@define_primitive(lambda data, _initial: _require_contiguous(types.int64, data), _generate_crc32)
def compute_crc32(data: Any, initial: int) -> int:
    """Return `zlib.crc32` of a contiguous array. `initial` is 0, or that of the earlier bytes."""
    return zlib.crc32(view_bytes(data), initial)


def _locate_element(writer: _CodeWriter, builder: Any) -> Any:
    return builder.gep(writer.get_array(0).data, [writer.get_integer(1)])


def _generate_load_acquire(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    pointer = _locate_element(_CodeWriter(context, builder, signature, arguments), builder)
    return builder.load_atomic(pointer, "acquire", signature.return_type.bitwidth // 8)


@define_primitive(
    lambda array, _index: _require_contiguous(array.dtype, array), _generate_load_acquire
)
def load_acquire(array: Any, index: int) -> int:
    """Read an aligned integer. A kernel then sees the writes that preceded its `store_release`."""
    return int(array[index])


def _generate_store_release(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    writer, item_type = _CodeWriter(context, builder, signature, arguments), signature.args[0].dtype
    value, pointer = writer.get_integer(2, item_type), _locate_element(writer, builder)
    builder.store_atomic(value, pointer, "release", item_type.bitwidth // 8)
    return context.get_dummy_value()


@define_primitive(
    lambda array, _index, _value: _require_contiguous(types.none, array), _generate_store_release
)
def store_release(array: Any, index: int, value: int) -> None:
    """Write an aligned integer; in a kernel, after all of this thread's earlier writes."""
    array[index] = value
