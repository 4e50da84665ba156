"""Recounts each site's usage from the store, when a site share starts to cover more intervals."""

from collections.abc import Iterator
from typing import TYPE_CHECKING

import numpy as np

from cerise.protocol.records import Records
from cerise.reservations.capacity.site_recount import add_site_usage, subtract_site_overlaps
from cerise.reservations.capacity.site_usage import load_site_rows
from cerise.reservations.records import join_rows
from cerise.reservations.store.shift_store import ShiftStore
from cerise.reservations.store.view import select_rows
from cerise.reservations.table.scanning import REFUSED_MASK, Selection

if TYPE_CHECKING:
    from cerise.reservations.state.state_machine import StateMachine


def recount_site_usage(machine: "StateMachine") -> None:
    """Make `site_kw` exact from `first_shared_interval` on. It blocks on reads of sealed files."""
    lines, paired_parts = machine.lines, []
    lines.ledger = load_site_rows(lines.ledger, (b"", b""))
    machine.refresh_arrays()
    for rows in _iterate_holding_rows(machine.store, machine.get_register("first_shared_interval")):
        site_count = len(np.unique(rows["site_key"]))
        if lines.reserve_site_rows(min(len(rows), site_count * len(lines.initial_limits_kw))):
            machine.refresh_arrays()
        add_site_usage(machine.arrays, rows)
        paired_parts.append(rows.compress(rows["paired_id_high"] != 0))
    subtract_site_overlaps(machine.arrays, _select_pairs(join_rows(paired_parts)))


def _iterate_holding_rows(store: ShiftStore, start_interval: int) -> Iterator[Records]:
    """Yield the shifts that hold capacity in `start_interval` or later."""
    selection = Selection(
        start_interval=start_interval, status_mask=~REFUSED_MASK, include_released=False
    )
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


def _select_pairs(rows: Records) -> Records:
    """Return those `rows` whose paired shift is among them, with the two of a pair adjacent."""
    names = ["source", "site_key", "id_high", "id_low", "paired_id_high", "paired_id_low"]
    index_by_key: dict[tuple[int, ...], int] = {}
    indexes: list[int] = []
    for index, fields in enumerate(rows[names].tolist()):
        if (paired_index := index_by_key.get(fields[:2] + fields[4:])) is not None:
            indexes += [paired_index, index]
        index_by_key[fields[:4]] = index
    return rows.take(indexes)
