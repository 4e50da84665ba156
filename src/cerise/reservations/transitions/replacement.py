"""Finds the shift that a replacement names, and makes the two paired shifts."""

from typing import Any

import numpy as np

from cerise.config.version_rules import (
    maintains_pairs,
    refuses_missing_replaced_shifts,
    refuses_preempted_replacements,
)
from cerise.jit import compile_cold_subroutine, compile_loop_kernel, compile_subroutine
from cerise.protocol.codes import InvalidField, Reason, Status
from cerise.protocol.records import Records
from cerise.reservations.capacity.counters import holds_any_counter, holds_counter_of
from cerise.reservations.capacity.ledger import load_paired_shift, set_booking, set_paired_shift
from cerise.reservations.table.index import find_live_row, load_row
from cerise.reservations.table.layout import Key, State
from cerise.reservations.table.memory import Record
from cerise.reservations.table.shifts import (
    get_end_interval,
    get_id_time_ms,
    is_paired,
    is_replacement,
    was_accepted,
)

# Until its ID is this old, a replacement is rejected if its replaced shift is not recorded.
_MISSING_SHIFT_TIMEOUT_MS = 2000

# Each refused replacement adds 2 to its replaced shift's 16-bit `revision`, which orders the row's
# copies.
_MAX_REPLACED_REVISION = 60_000


@compile_subroutine
def load_replaced_shift(state: State, replacement: Record, source: int) -> Any:
    """Return the row index of the shift that `replacement` names, or -1."""
    if not is_replacement(replacement):
        return -1
    key = Key(replacement.replaced_id_high, replacement.replaced_id_low, replacement.site_key)
    return load_row(state, key, np.int64(source))


@compile_subroutine
def _find_missing_shift_error(state: State, request: Record) -> int:
    """REPLACED_UNKNOWN does not settle other copies of `request`, so a repetition must not get it.

    NONE means that the replaced shift may still arrive, and the request is refused.
    """
    registers = state.registers[0]
    if (
        not refuses_missing_replaced_shifts(registers.entry_version)
        or get_id_time_ms(request) >= registers.log_time_ms - _MISSING_SHIFT_TIMEOUT_MS
    ):
        return InvalidField.REPLACED_UNKNOWN.value
    if np.int64(request.replaced_id_high >> np.uint64(16)) < registers.admission_floor_ms:
        return InvalidField.REPLACED_NOT_ACCEPTED.value
    return InvalidField.NONE.value


@compile_subroutine
def find_replacement_error(state: State, request: Record, replaced_index: int) -> int:
    if replaced_index < 0:
        return _find_missing_shift_error(state, request)
    replaced = state.table.rows[replaced_index]
    # A site cannot know of such a revocation in time, so its request is refused, not invalid.
    is_preempted = (
        replaced.status == Status.REVOKED
        and replaced.reason != Reason.REPLACED
        and refuses_preempted_replacements(state.registers[0].entry_version)
    )
    if (
        replaced.status != Status.ACCEPTED
        and replaced.status != Status.PENDING
        and not is_preempted
    ):
        return InvalidField.REPLACED_NOT_ACCEPTED.value
    if get_end_interval(replaced) <= state.registers[0].current_interval:
        return InvalidField.REPLACED_FINISHED.value
    return InvalidField.NONE.value


@compile_subroutine
def is_replaceable(state: State, replaced: Record) -> Any:
    """Return whether `replaced` can share its capacity, as it does with one shift at a time."""
    version = state.registers[0].entry_version
    may_wrap = replaced.revision >= _MAX_REPLACED_REVISION and maintains_pairs(version)
    return replaced.status == Status.ACCEPTED and not (is_paired(replaced) or may_wrap)


@compile_subroutine
def pair_shifts(state: State, replaced: Record, replacement: Record) -> None:
    """Pair `replaced` and `replacement`, of which one must hold no capacity."""
    set_paired_shift(state, replaced, replacement.id_high, replacement.id_low)
    set_paired_shift(state, replacement, replaced.id_high, replaced.id_low)


@compile_subroutine
def _is_pairable(state: State, shift: Record, other: Record) -> Any:
    # An `id_high` of 0 would read as having no paired shift.
    return shift.id_high != 0 and holds_counter_of(state, shift, other)


@compile_subroutine
def _is_pair_obsolete(state: State, replaced: Record, replacement: Record) -> Any:
    """Return whether the acceptance of `replacement` shows that the pair of `replaced` had ended.

    The source accepts a replacement only after it has released the shift that `replaced` had
    replaced and refused every earlier replacement. A rebuild, which follows ID order, can restore
    those terminations later.
    """
    is_paired_with_replaced = (
        replaced.paired_id_high == replaced.replaced_id_high
        and replaced.paired_id_low == replaced.replaced_id_low
    )
    return was_accepted(replacement) and (
        is_paired_with_replaced or not was_accepted(load_paired_shift(state, replaced))
    )


@compile_cold_subroutine
def restore_pair(state: State, message: Record, source: int) -> None:
    """Pair the shift that `message` restored with the one it replaces, if both hold a counter."""
    row_index = find_live_row(state.table, message, source)
    if row_index < 0 or not maintains_pairs(state.registers[0].entry_version):
        return
    shift = state.table.rows[row_index]
    may_pair = not is_paired(shift) and shift.id_high != 0 and holds_any_counter(state, shift)
    replaced_index = load_replaced_shift(state, shift, source) if may_pair else -1
    if replaced_index < 0 or replaced_index == row_index:
        return
    replaced = state.table.rows[replaced_index]
    is_pairable = _is_pairable(state, shift, replaced) and _is_pairable(state, replaced, shift)
    if is_pairable and (not is_paired(replaced) or _is_pair_obsolete(state, replaced, shift)):
        status, flags, power_kw = replaced.status + 0, replaced.flags + 0, replaced.power_kw + 0
        set_booking(state, replaced, status, flags, np.int64(0))
        if is_paired(replaced):
            set_paired_shift(state, load_paired_shift(state, replaced), np.uint64(0), np.uint64(0))
        pair_shifts(state, replaced, shift)
        set_booking(state, replaced, status, flags, power_kw)


@compile_loop_kernel
def pair_replacements(state: State, keys: Records, source: int) -> None:
    """Call `restore_pair` for the second of every two `keys`. The first is its replaced shift's."""
    for index in range(1, len(keys), 2):
        if load_row(state, keys[index], source) >= 0:
            restore_pair(state, keys[index], source)
