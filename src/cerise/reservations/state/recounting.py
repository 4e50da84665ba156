"""Counts the stored shifts toward a new site share or counter, with blocking reads."""

import contextlib
from collections.abc import Iterator
from typing import TYPE_CHECKING

import numpy as np

from cerise.protocol.records import Records
from cerise.reservations.capacity.counter_recount import add_counter_outcomes, add_counter_usage
from cerise.reservations.capacity.site_recount import add_site_usage, subtract_site_overlaps
from cerise.reservations.capacity.site_usage import load_site_rows
from cerise.reservations.records import join_rows
from cerise.reservations.store.sealed_file import UnreadableFileError
from cerise.reservations.store.shift_store import ShiftStore
from cerise.reservations.store.view import select_rows
from cerise.reservations.table.scanning import REFUSED_MASK, Selection

if TYPE_CHECKING:
    from cerise.reservations.state.state_machine import StateMachine


@contextlib.contextmanager
def _discard_unreadable_file() -> Iterator[None]:
    try:
        yield
    except UnreadableFileError as error:
        error.file.discard_corrupt()


@_discard_unreadable_file()
def recount_site_usage(machine: "StateMachine") -> None:
    """Make `site_kw` exact from `first_shared_interval` on."""
    lines, paired_parts = machine.lines, []
    lines.ledger = load_site_rows(lines.ledger, (b"", b""))
    machine.refresh_arrays()
    selection = Selection(start_interval=machine.get_register("first_shared_interval"))
    for rows in _iterate_holding_rows(machine.store, selection):
        site_count = len(np.unique(rows["site_key"]))
        if lines.reserve_site_rows(min(len(rows), site_count * len(lines.initial_limits_kw))):
            machine.refresh_arrays()
        add_site_usage(machine.arrays, rows)
        paired_parts.append(rows.compress(rows["paired_id_high"] != 0))
    subtract_site_overlaps(machine.arrays, _split_pairs(join_rows(paired_parts))[0])


@_discard_unreadable_file()
def recount_counters(machine: "StateMachine", selected_counter: int, counters: list[int]) -> None:
    """Give the empty `counters` their unfinished shifts, all of which use `selected_counter`."""
    lines, paired_parts = machine.lines, []
    start_interval = min(lines.current_interval, lines.first_unfinished_interval)
    selection = machine.select_counter(selected_counter)._replace(start_interval=start_interval)

    def add_rows(rows: Records, are_pairs: bool) -> None:
        for counter in counters:
            add_counter_usage(machine.arrays, counter, rows, are_pairs)

    for rows in _iterate_holding_rows(machine.store, selection):
        is_paired = rows["paired_id_high"] != 0
        add_rows(rows.compress(~is_paired), are_pairs=False)
        paired_parts.append(rows.compress(is_paired))
    pairs, others = _split_pairs(join_rows(paired_parts))
    add_rows(pairs, are_pairs=True)
    add_rows(others, are_pairs=False)
    for counter in counters:
        add_counter_outcomes(machine.arrays, counter, machine.unprotected.list_outcomes())


def _iterate_holding_rows(store: ShiftStore, selection: Selection) -> Iterator[Records]:
    """Yield the shifts of `selection` that hold capacity."""
    selection = selection._replace(status_mask=~REFUSED_MASK, include_released=False)
    id_times_ms: list[int] = []
    for rows in store.create_view(selection).iterate_pages():
        was_accepted = rows["decided_timestamp"] != 0
        id_times_ms += (rows["id_high"][~was_accepted] >> 16).tolist()
        yield rows.compress(was_accepted)
    if id_times_ms:
        # The newest copy of an unaccepted shift may be refused or have another window. `selection`
        # would then return an outdated copy, which only some replicas have.
        by_id = Selection(min(id_times_ms), max(id_times_ms) + 1, include_settled=False)
        for rows in store.create_view(by_id).iterate_pages():
            yield select_rows(rows.compress(rows["decided_timestamp"] == 0), selection)


def _split_pairs(rows: Records) -> tuple[Records, Records]:
    """Return the `rows` whose paired shift is among them, side by side, and the other rows."""
    names = ["source", "site_key", "id_high", "id_low", "paired_id_high", "paired_id_low"]
    index_by_key: dict[tuple[int, ...], int] = {}
    indexes: list[int] = []
    for index, fields in enumerate(rows[names].tolist()):
        if (paired_index := index_by_key.get(fields[:2] + fields[4:])) is not None:
            indexes += [paired_index, index]
        index_by_key[fields[:4]] = index
    return rows.take(indexes), np.delete(rows, indexes)
