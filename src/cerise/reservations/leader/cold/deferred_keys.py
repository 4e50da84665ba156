"""Counts the deferred messages of each shift of one stream, in a hash table with linear probing.

Two shifts with the same 64-bit digest would only wait for each other.
"""

from typing import Any

import numpy as np

from cerise.jit import compile_subroutine
from cerise.protocol.records import Records
from cerise.reservations.table.memory import clear_record


@compile_subroutine
def find_key_slot(keys: Records, digest: Any) -> Any:
    """Return the slot of `digest`, or else an empty one."""
    slot = digest & (len(keys) - 1)
    while keys[slot].unit_count != 0 and keys[slot].digest != digest:
        slot = (slot + 1) & (len(keys) - 1)
    return np.int64(slot)


@compile_subroutine
def add_key(keys: Records, digest: Any) -> None:
    key = keys[find_key_slot(keys, digest)]
    key.digest = digest
    key.unit_count += 1


@compile_subroutine
def remove_key(keys: Records, digest: Any) -> None:
    mask, empty_slot = len(keys) - 1, find_key_slot(keys, digest)
    keys[empty_slot].unit_count -= 1
    if keys[empty_slot].unit_count > 0:
        return
    # A later key moves back if the empty slot is between its home slot and itself.
    slot = (empty_slot + 1) & mask
    while keys[slot].unit_count != 0:
        if (slot - keys[slot].digest) & mask >= (slot - empty_slot) & mask:
            keys[empty_slot], empty_slot = keys[slot], slot
        slot = (slot + 1) & mask
    clear_record(keys[empty_slot])
