"""A Bloom filter of a file's keys. The bits of a key share one word, and so one cache miss."""

from typing import Any

import numpy as np

from cerise.jit import compile_kernel, compile_subroutine
from cerise.protocol.records import Records
from cerise.reservations.store.kernels.pages import Words
from cerise.reservations.table.index import hash_key
from cerise.reservations.table.memory import Record, mix_word, prefetch
from cerise.reservations.table.scanning import GATHER_DISTANCE

# With 16 bits for each key, about 0.5% of the absent keys pass.
KEYS_PER_WORD = 4
_BITS_PER_KEY = 5


@compile_subroutine
def compute_key_digest(key: Record) -> Any:
    """Return what the filters of all files derive their positions from."""
    return hash_key(0, key)


@compile_subroutine
def locate_bits(key_digest: Any, file_id: Any, word_count: Any) -> tuple[Any, Any]:
    """Return the index of the key's word in the filter of that file, and its bits in the word."""
    digest, mask = mix_word(mix_word(file_id, key_digest), 0), np.int64(0)
    for index in range(_BITS_PER_KEY):
        mask |= 1 << (np.int64(digest) >> 6 * index & 63)
    return np.int64(digest >> np.uint64(32)) * word_count >> 32, mask


@compile_kernel
def add_keys(words: Words, file_id: int, rows: Records, row_indexes: Words) -> None:
    for position, row_index in enumerate(row_indexes):
        prefetch(rows[row_indexes[min(position + GATHER_DISTANCE, len(row_indexes) - 1)]])
        word_index, mask = locate_bits(compute_key_digest(rows[row_index]), file_id, len(words))
        words[word_index] |= mask
