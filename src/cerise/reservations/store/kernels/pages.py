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
from cerise.reservations.kernels.memory import mix_word

Words = NDArray[np.int64]

PAGE_SIZE = 4096
PAGE_WORD_COUNT = PAGE_SIZE // 8
MAX_PAGE_RECORD_COUNT = 1024
# A page grows by this many records at a time, and holds at least as many unless it is the last.
MIN_PAGE_RECORD_COUNT = 8
_COUNT_BITS = 16
_WIDTH_BITS = 6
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
def _extend_range(words: Words, column: Words, bounds: Words) -> Any:
    """Extend (lowest value but 0, highest value, whether one is 0). Return the top difference."""
    word_index, shift, mask = column[0], column[1], (1 << column[2]) - 1
    low, high, has_zero = bounds[0], bounds[1], bounds[2]
    for index in range(len(words)):
        value = words[index, word_index] >> shift & mask
        low = min(low, value if value != 0 else low)
        high = max(high, value)
        has_zero |= value == 0
    bounds[0], bounds[1], bounds[2] = low, high, has_zero
    return high - low + has_zero if high != 0 else 0


@compile_subroutine
def _count_bits(value: Any, known_count: Any) -> Any:
    while value >> known_count != 0:
        known_count += 1
    return known_count


@compile_subroutine
def _count_fitting_records(words: Words, columns: Words, ranges: Words) -> Any:
    """`ranges` is scratch space for each column's bounds and width."""
    # The checksum, and one word that `_write_bits` and `_read_bits` may touch, are not available.
    free_bits = 64 * (PAGE_WORD_COUNT - 2) - _COUNT_BITS
    for index in range(len(columns)):
        free_bits -= _WIDTH_BITS + 1 + columns[index, 2]
        ranges[index, 0], ranges[index, 1], ranges[index, 2], ranges[index, 3] = 1 << 62, 0, 0, 0
        _extend_range(words[:1], columns[index], ranges[index])
    count = 0
    while count < min(len(words), MAX_PAGE_RECORD_COUNT):
        added = words[count : count + MIN_PAGE_RECORD_COUNT]
        record_bits = changed_bits = 0
        for index in range(len(columns)):
            word_index, shift, bit_count = columns[index, 0], columns[index, 1], columns[index, 2]
            if shift == 0:
                changed_bits = 0
                for record_index in range(len(added)):
                    changed_bits |= added[record_index, word_index] ^ words[0, word_index]
            if changed_bits >> shift & (1 << bit_count) - 1:
                difference = _extend_range(added, columns[index], ranges[index])
                ranges[index, 3] = _count_bits(difference, ranges[index, 3])
            record_bits += ranges[index, 3]
        if (count + len(added)) * record_bits > free_bits:
            break
        count += len(added)
    return count


@compile_subroutine
def _pack_page(words: Words, columns: Words, ranges: Words, page: Words) -> None:
    for index in range(PAGE_WORD_COUNT):
        page[index] = 0
    _write_bits(page, 0, len(words))
    position = _COUNT_BITS
    for index in range(len(columns)):
        word_index, shift, bit_count = columns[index, 0], columns[index, 1], columns[index, 2]
        bounds = ranges[index]
        bounds[0], bounds[1], bounds[2] = 1 << 62, 0, 0
        measured_count = len(words) if bounds[3] > 0 else 1
        width = _count_bits(_extend_range(words[:measured_count], columns[index], bounds), 0)
        base = bounds[0] - bounds[2] if bounds[1] != 0 else 0
        _write_bits(page, position, width << 1 | bounds[2])
        _write_bits(page, position + _WIDTH_BITS + 1, base)
        position += _WIDTH_BITS + 1 + bit_count
        for record_index in range(len(words) if width > 0 else 0):
            value = words[record_index, word_index] >> shift & (1 << bit_count) - 1
            _write_bits(page, position, max(value - base, 0))
            position += width


@compile_kernel
def encode_pages(words: Words, columns: Words) -> Words:
    """Return the pages, without checksums, of the records that `words` is a view of."""
    records = words.reshape(-1, columns[-1, 0] + 1)
    # The checksum, bases and widths take less room than five records.
    min_count = PAGE_WORD_COUNT // records.shape[1] - 5 - MIN_PAGE_RECORD_COUNT
    pages = np.empty(
        (len(records) // max(min_count, MIN_PAGE_RECORD_COUNT) + 1, PAGE_WORD_COUNT), np.int64
    )
    ranges = np.empty((len(columns), 4), np.int64)
    start = page_count = 0
    while start < len(records):
        end = start + _count_fitting_records(records[start:], columns, ranges)
        _pack_page(records[start:end], columns, ranges, pages[page_count])
        start, page_count = end, page_count + 1
    return pages[:page_count]


@compile_kernel
def unpack_records(page: Words, columns: Words, first_index: int, output: Words) -> None:
    """Fill the records that `output` is a view of with those of `page` from `first_index`."""
    word_count = columns[-1, 0] + 1
    for index in range(len(output)):
        output[index] = 0
    record_count, position = get_record_count(page), _COUNT_BITS
    for index in range(len(columns)):
        word_index, shift, bit_count = columns[index, 0], columns[index, 1], columns[index, 2]
        header = _read_bits(page, position, _WIDTH_BITS + 1)
        width, has_zero = header >> 1, header & 1
        base = _read_bits(page, position + _WIDTH_BITS + 1, bit_count)
        position += _WIDTH_BITS + 1 + bit_count
        for record_index in range(len(output) // word_count if width > 0 or base != 0 else 0):
            difference = _read_bits(page, position + (first_index + record_index) * width, width)
            value = difference + base if difference >= has_zero else 0
            output[record_index * word_count + word_index] |= value << shift
        position += record_count * width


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
    """Return a descriptor, or -1, with which every read fails."""
    return _open(path_address, _OPEN_FLAGS)


@compile_subroutine
def request_pages(descriptor: int, first_page_index: int, page_count: int) -> None:
    """Start reading pages into the page cache, so that several reads overlap."""
    _advise(
        descriptor, first_page_index * PAGE_SIZE, page_count * PAGE_SIZE, os.POSIX_FADV_WILLNEED
    )


@compile_kernel
def read_pages(descriptor: int, file_id: int, first_page_index: int, pages: Words) -> bool:
    """Fill `pages`. Return False after a read error, a short read or a wrong checksum."""
    size = len(pages) * PAGE_SIZE
    if _pread(descriptor, pages.ctypes.data, size, first_page_index * PAGE_SIZE) != size:
        return False
    for index in range(len(pages)):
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
