"""Bit-packs records of any dtype into checksummed 4 KiB pages, and reads such pages from a file.

A page is a little-endian bit stream: the record count, then each column as its width, a flag, its
base and one difference from that base for each record. With the flag, a difference of 0 stands for
the value 0, so that a field that is either unset or large stays narrow. The last word is the
checksum.
"""

import os
from collections.abc import Mapping
from itertools import pairwise
from typing import Any

import numpy as np
from numba import types
from numpy.typing import NDArray

from cerise.jit import compile_kernel, compile_subroutine
from cerise.protocol.records import Records
from cerise.reservations.table.memory import mix_word

Words = NDArray[np.int64]

PAGE_SIZE = 4096
PAGE_WORD_COUNT = PAGE_SIZE // 8
MAX_PAGE_RECORD_COUNT = 1024
# A page grows by at most this many records at a time.
_STEP_RECORD_COUNT = 64
_COUNT_BITS = 16
FIRST_COLUMN_POSITION = _COUNT_BITS
_WIDTH_BITS = 6
# A write of the log waits behind the reads that the disk already has (journal/aged-store.md).
_READ_STEP_PAGE_COUNT = 64
_OPEN_FLAGS = os.O_RDONLY | os.O_CLOEXEC

_open = types.ExternalFunction("open", types.intc(types.intp, types.intc))
_pread = types.ExternalFunction("pread", types.intp(types.intc, types.intp, types.intp, types.intp))
_advise = types.ExternalFunction(
    "posix_fadvise", types.intc(types.intc, types.intp, types.intp, types.intc)
)
close_file = types.ExternalFunction("close", types.intc(types.intc))


def create_columns(dtype: np.dtype[Any], split_bits: Mapping[str, int]) -> Words:
    """Return the (word index, shift, bit count) of each column of `dtype`.

    Each integer is one column, or two if `split_bits` names its field or it has 64 bits.
    """
    boundaries = set(range(0, 8 * dtype.itemsize + 1, 64))
    for name, (field, offset, *_) in (dtype.fields or {}).items():
        for start in range(8 * offset, 8 * (offset + field.itemsize), 8 * field.base.itemsize):
            default_split = 32 if field.base.itemsize == 8 else 0
            boundaries.update((start, start + split_bits.get(name, default_split)))
    bounds = pairwise(sorted(boundaries))
    return np.array([(start // 64, start % 64, end - start) for start, end in bounds], np.int64)


def find_column_index(columns: Words, dtype: np.dtype[Any], name: str) -> int:
    """Return the index of the column with the lowest bits of the field `name`."""
    first_bits = (64 * columns[:, 0] + columns[:, 1]).tolist()
    return int(first_bits.index(8 * dtype.fields[name][1]))  # type: ignore[index]


@compile_subroutine
def _write_bits(page: Words, position: int, value: Any) -> None:
    word_index, shift = position >> 6, position & 63
    page[word_index] |= value << shift
    page[word_index + 1] |= value >> 1 >> (63 - shift)


@compile_subroutine
def _read_bits(page: Words, position: int, bit_count: int) -> Any:
    word_index, shift = position >> 6, position & 63
    low = np.int64(np.uint64(page[word_index]) >> np.uint64(shift))
    return (low | page[word_index + 1] << 1 << (63 - shift)) & (1 << bit_count) - 1


@compile_subroutine
def get_record_count(page: Words) -> Any:
    return _read_bits(page, 0, _COUNT_BITS)


@compile_subroutine
def _transpose_records(records: Words, start: int, end: int, block: Words) -> None:
    for word_index in range(records.shape[1]):
        source, target = records[start:end, word_index], block[word_index, start:end]
        for index in range(len(target)):
            target[index] = source[index]


@compile_subroutine
def _find_changed_bits(values: Words, first_value: Any) -> Any:
    changed_bits = 0
    for index in range(len(values)):
        changed_bits |= values[index] ^ first_value
    return changed_bits


@compile_subroutine
def _extend_range(values: Words, shift: Any, mask: Any, bounds: Words) -> None:
    """Extend (lowest value but 0, less 1; lowest value; highest value; width)."""
    low, lowest, high = bounds[0], bounds[1], bounds[2]
    for index in range(len(values)):
        value = values[index] >> shift & mask
        low, lowest, high = min(low, value - 1 & mask), min(lowest, value), max(high, value)
    bounds[0], bounds[1], bounds[2] = low, lowest, high
    while (high - _get_replaced_shift(bounds)) >> bounds[3] != 0:
        bounds[3] += 1


@compile_subroutine
def _get_replaced_shift(bounds: Words) -> Any:
    return bounds[0] + (bounds[1] != 0) if bounds[2] != 0 else 0


@compile_subroutine
def _measure_records(block: Words, start: int, end: int, columns: Words, ranges: Words) -> Any:
    """Extend each column's range over the records from `start` to `end`. Sum up the widths."""
    record_bits = changed_bits = 0
    for index in range(len(columns)):
        word_index, shift, mask = columns[index, 0], columns[index, 1], (1 << columns[index, 2]) - 1
        values = block[word_index, start:end]
        if shift == 0:
            changed_bits = _find_changed_bits(values, block[word_index, 0])
        if start == 0:
            bounds, value = ranges[index], values[0] >> shift & mask
            bounds[0], bounds[1], bounds[2], bounds[3] = value - 1 & mask, value, value, 0
        if changed_bits >> shift & mask:
            _extend_range(values, shift, mask, ranges[index])
        record_bits += ranges[index, 3]
    return record_bits


@compile_subroutine
def _copy_ranges(source: Words, target: Words) -> None:
    for index in range(len(source)):
        for field_index in range(source.shape[1]):
            target[index, field_index] = source[index, field_index]


@compile_subroutine
def _pack_page(block: Words, record_count: int, columns: Words, ranges: Words, page: Words) -> None:
    for index in range(PAGE_WORD_COUNT):
        page[index] = 0
    _write_bits(page, 0, record_count)
    position = _COUNT_BITS
    for index in range(len(columns)):
        values, shift = block[columns[index, 0], :record_count], columns[index, 1]
        mask, base, width = (
            (1 << columns[index, 2]) - 1,
            _get_replaced_shift(ranges[index]),
            ranges[index, 3],
        )
        _write_bits(page, position, width << 1 | (ranges[index, 1] == 0))
        _write_bits(page, position + _WIDTH_BITS + 1, base)
        position += _WIDTH_BITS + 1 + columns[index, 2]
        # The incomplete word stays in a register, so no store waits for the one before.
        word = page[position >> 6]
        for record_index in range(record_count if width > 0 else 0):
            difference, offset = (
                max((values[record_index] >> shift & mask) - base, 0),
                position & 63,
            )
            word |= difference << offset
            page[np.uint64(position) >> np.uint64(6)] = word
            word = difference >> 1 >> (63 - offset) if offset + width >= 64 else word
            position += width
        page[position >> 6] = word


@compile_kernel
def encode_pages(words: Words, columns: Words) -> Words:
    """Return the pages, without checksums, of the records that `words` is a view of."""
    records = words.reshape(-1, columns[-1, 0] + 1)
    # The checksum, and one word that `_write_bits` and `_read_bits` may touch, are not available.
    free_bits = 64 * (PAGE_WORD_COUNT - 2 - records.shape[1]) - _COUNT_BITS
    free_bits -= (_WIDTH_BITS + 1) * len(columns)
    min_count = free_bits // (64 * records.shape[1])
    pages = np.empty((len(records) // min_count + 1, PAGE_WORD_COUNT), np.int64)
    # One page's records by word, for vector instructions. The padding avoids cache conflicts.
    block = np.empty((records.shape[1], MAX_PAGE_RECORD_COUNT + 8), np.int64)
    ranges = np.empty((len(columns), 4), np.int64)
    fitting_ranges = np.empty_like(ranges)
    page_count = 0
    while len(records) > 0:
        count, max_count = 0, min(len(records), MAX_PAGE_RECORD_COUNT)
        while count < max_count:
            end = min(count + _STEP_RECORD_COUNT, max_count)
            _transpose_records(records, count, end, block)
            record_bits = _measure_records(block, count, end, columns, ranges)
            max_count = min(free_bits // max(record_bits, 1), max_count)
            if max_count > count:
                count = min(end, max_count)
                _copy_ranges(ranges, fitting_ranges)
        _pack_page(block, count, columns, fitting_ranges, pages[page_count])
        records, page_count = records[count:], page_count + 1
    return pages[:page_count]


@compile_subroutine
def locate_column(page: Words, position: Any, bit_count: Any) -> Any:
    """Return (position of the values, width, flag, base, end) of the column at `position`."""
    header = _read_bits(page, position, _WIDTH_BITS + 1)
    base = _read_bits(page, position + _WIDTH_BITS + 1, bit_count)
    start = position + _WIDTH_BITS + 1 + bit_count
    return start, header >> 1, header & 1, base, start + get_record_count(page) * (header >> 1)


@compile_subroutine
def seek_column(page: Words, columns: Words, column_index: int) -> Any:
    """Like `locate_column`, by the column's index."""
    column = locate_column(page, FIRST_COLUMN_POSITION, columns[0, 2])
    for index in range(1, column_index + 1):
        column = locate_column(page, column[4], columns[index, 2])
    return column


@compile_subroutine
def read_value(page: Words, column: Any, record_index: Any) -> Any:
    """`column` is a result of `locate_column`."""
    start, width, has_zero, base, _ = column
    difference = _read_bits(page, start + record_index * width, width)
    return difference + base if difference >= has_zero else 0


@compile_kernel
def unpack_records(page: Words, columns: Words, first_index: int, output: Words) -> None:
    """Fill the records that `output` is a view of with those of `page` from `first_index`."""
    word_count = columns[-1, 0] + 1
    record_count, position = len(output) // word_count, FIRST_COLUMN_POSITION
    for index in range(len(output)):
        output[index] = 0
    for index in range(len(columns)):
        word_index, shift = columns[index, 0], columns[index, 1]
        column = locate_column(page, position, columns[index, 2])
        for record_index in range(record_count if column[1] > 0 or column[3] != 0 else 0):
            value = read_value(page, column, first_index + record_index)
            output[record_index * word_count + word_index] |= value << shift
        position = column[4]


@compile_subroutine
def decode_page(page: Words, columns: Words, output: Records) -> Any:
    """Put the records of `page` at the front of `output`, and return their count."""
    count = get_record_count(page)
    unpack_records(page, columns, np.int64(0), output[:count].view(np.int64))  # type: ignore[arg-type]
    return count


@compile_subroutine
def _compute_checksum(page: Words, file_id: Any, page_index: int) -> Any:
    """Covers the page's position too. Four digests keep the multiplier busy."""
    first = second = third = fourth = mix_word(file_id, page_index)
    for index in range(0, PAGE_WORD_COUNT - 4, 4):
        first, second = mix_word(first, page[index]), mix_word(second, page[index + 1])
        third, fourth = mix_word(third, page[index + 2]), mix_word(fourth, page[index + 3])
    digest = mix_word(mix_word(mix_word(mix_word(first, 0), second), third), fourth)
    for index in range(PAGE_WORD_COUNT - 4, PAGE_WORD_COUNT - 1):
        digest = mix_word(digest, page[index])
    return np.int64(digest)


@compile_subroutine
def is_page_intact(page: Words, file_id: Any, page_index: int) -> Any:
    return page[-1] == _compute_checksum(page, file_id, page_index)


@compile_kernel
def write_checksums(pages: Words, file_id: int, first_page_index: int) -> None:
    for index in range(len(pages)):
        pages[index, -1] = _compute_checksum(pages[index], file_id, first_page_index + index)


@compile_subroutine
def open_file(path_address: int) -> Any:
    """Return a descriptor, or -1, with which every read fails.

    It has no readahead, by which a miss would read up to `read_ahead_kb` at once.
    """
    descriptor = _open(path_address, _OPEN_FLAGS)
    _advise(descriptor, 0, 0, os.POSIX_FADV_RANDOM)
    return descriptor


@compile_subroutine
def request_pages(descriptor: int, first_page_index: int, page_count: int) -> None:
    """Start reading pages into the page cache, so that several reads overlap."""
    _advise(
        descriptor, first_page_index * PAGE_SIZE, page_count * PAGE_SIZE, os.POSIX_FADV_WILLNEED
    )


@compile_kernel
def read_pages(descriptor: int, file_id: int, first_page_index: int, pages: Words) -> bool:
    """Fill `pages`. Return False after a read error, a short read or a wrong checksum."""
    for index in range(len(pages)):
        if index % _READ_STEP_PAGE_COUNT == 0:
            size = min(len(pages) - index, _READ_STEP_PAGE_COUNT) * PAGE_SIZE
            offset = (first_page_index + index) * PAGE_SIZE
            if _pread(descriptor, pages[index].ctypes.data, size, offset) != size:
                return False
        if not is_page_intact(pages[index], file_id, first_page_index + index):
            return False
    return True


@compile_kernel
def read_records(
    path_address: int, file_id: int, page_range: tuple[int, int], columns: Words, output: Words
) -> bool:
    """Verify the pages and, unless `output` is empty, decode all their records into it."""
    pages = np.empty((page_range[1] - page_range[0], PAGE_WORD_COUNT), np.int64)
    descriptor = open_file(path_address)
    is_intact = read_pages(descriptor, file_id, page_range[0], pages)
    close_file(descriptor)
    start = 0
    for index in range(len(pages) if is_intact and len(output) > 0 else 0):
        end = start + get_record_count(pages[index]) * (columns[-1, 0] + 1)
        unpack_records(pages[index], columns, np.int64(0), output[start:end])  # type: ignore[arg-type]
        start = end
    return is_intact
