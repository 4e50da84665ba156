"""Counts the stored shifts toward a new site share or counter.

The entry that adds one counts a small store with blocking reads. Otherwise the ledger starts with
an estimate, which the leader corrects (`usage_counts.py`).
"""

import contextlib
import math
from collections.abc import Iterator
from dataclasses import replace
from typing import TYPE_CHECKING

import numpy as np

from cerise.config.topology import FULL_WEIGHT
from cerise.config.version_rules import applies_version_7_rules
from cerise.protocol.codes import Flag, Status
from cerise.protocol.records import Records
from cerise.reservations.capacity.counter_recount import add_counter_outcomes, add_counter_usage
from cerise.reservations.capacity.site_recount import add_site_usage, subtract_site_overlaps
from cerise.reservations.capacity.site_usage import load_site_rows
from cerise.reservations.records import join_rows
from cerise.reservations.state.usage_corrections import list_counter_rows
from cerise.reservations.store.sealed_file import UnreadableFileError
from cerise.reservations.store.view import StoreView, select_rows
from cerise.reservations.table.scanning import REFUSED_MASK, Selection

if TYPE_CHECKING:
    from cerise.reservations.state.state_machine import StateMachine

_FILTER_BITS = 24
_HASH_FACTOR = np.uint64(0x9E3779B97F4A7C15)


@contextlib.contextmanager
def _discard_unreadable_file() -> Iterator[None]:
    try:
        yield
    except UnreadableFileError as error:
        error.file.discard_corrupt()


@_discard_unreadable_file()
def recount_site_usage(machine: "StateMachine") -> None:
    """Make `site_kw` exact from `first_shared_interval` on, or leave that to the leader."""
    machine.lines.ledger = load_site_rows(machine.lines.ledger, (b"", b""))
    machine.refresh_arrays()
    if machine.get_register("defers_recounts"):
        machine.registers["site_recount_number"] = machine.configuration.revision + 1
        return
    for _ in count_site_usage(machine, machine.store.create_view(Selection())):
        pass


@_discard_unreadable_file()
def recount_counters(machine: "StateMachine", selected_counter: int, counters: list[int]) -> None:
    """Give the empty `counters` their shifts, all of which use `selected_counter`.

    The leader completes them if the store is large, or if some of their shifts must be paired.
    """
    if machine.get_register("defers_recounts"):
        if machine.get_attested_flag(selected_counter) == Flag.ATTESTED:
            _add_member_usage(machine, selected_counter)
    else:
        view, outcomes = machine.store.create_view(Selection()), machine.unprotected.list_outcomes()
        unpaired = UnpairedReplacements()
        for rows in count_counter_usage(machine, view, outcomes, selected_counter, counters):
            unpaired.add_rows(rows)
        if not (applies_version_7_rules(machine.entry_version) and len(unpaired.list_rows())):
            return
    for counter in counters:
        machine.lines.set_uncounted(counter, True)


def _add_member_usage(machine: "StateMachine", counter: int) -> None:
    """Give an export interface an upper bound of its usage, so that it need not close."""
    interface = machine.configuration.list_interfaces(machine.region)[counter]
    rows = list_counter_rows(machine, counter)
    for direction, weight in zip(interface.directions, interface.weights, strict=True):
        for row_kw, line_kw in zip(rows, list_counter_rows(machine, direction), strict=True):
            # Each shift's charge is rounded up, and a shift may have 1 kW.
            row_kw += line_kw * math.ceil(weight / FULL_WEIGHT)


def count_site_usage(machine: "StateMachine", view: StoreView) -> Iterator[Records]:
    """Add the shifts of `view`, which has all rows, to `site_kw`. Yield each counted page."""
    lines, paired_parts = machine.lines, []
    selection = Selection(start_interval=machine.get_register("first_shared_interval"))
    for rows in iterate_holding_rows(view, selection):
        site_count = len(np.unique(rows["site_key"]))
        if lines.reserve_site_rows(min(len(rows), site_count * len(lines.initial_limits_kw))):
            machine.refresh_arrays()
        add_site_usage(machine.arrays, rows)
        paired_parts.append(rows.compress(rows["paired_id_high"] != 0))
        yield rows
    subtract_site_overlaps(machine.arrays, _split_pairs(join_rows(paired_parts))[0])


def count_counter_usage(
    machine: "StateMachine",
    view: StoreView,
    outcomes: Records,
    selected_counter: int,
    counters: list[int],
) -> Iterator[Records]:
    """Like `count_site_usage`, for `counters`. The unprotected `outcomes` count too."""
    lines, paired_parts = machine.lines, []
    start_interval = min(lines.current_interval, lines.first_unfinished_interval)
    selection = machine.select_counter(selected_counter)._replace(start_interval=start_interval)

    def add_rows(rows: Records, are_pairs: bool) -> None:
        for counter in counters:
            add_counter_usage(machine.arrays, counter, rows, are_pairs)

    for rows in iterate_holding_rows(view, selection):
        is_paired = rows["paired_id_high"] != 0
        add_rows(rows.compress(~is_paired), are_pairs=False)
        paired_parts.append(rows.compress(is_paired))
        yield rows
    pairs, others = _split_pairs(join_rows(paired_parts))
    add_rows(pairs, are_pairs=True)
    add_rows(others, are_pairs=False)
    for counter in counters:
        add_counter_outcomes(machine.arrays, counter, outcomes)


class UnpairedReplacements:
    """Finds the replacements that share only the new counter with the shifts that they replace.

    While both hold capacity, the replaced shift has ended or the replacement is undecided. The
    result may have further replacements, but does not depend on the bounds of the pages.
    """

    def __init__(self) -> None:
        self._has_ended = np.zeros(1 << _FILTER_BITS, np.bool_)
        self._parts: list[Records] = []

    def add_rows(self, rows: Records) -> None:
        """Take the next page of the holding shifts. The accepted ones come in key order."""
        is_unpaired = rows["paired_id_high"] == 0
        is_ended = is_unpaired & (rows["status"] != Status.ACCEPTED)
        self._has_ended[_hash_ids(rows.compress(is_ended), "id")] = True
        rows = rows.compress(is_unpaired & (rows["replaced_id_high"] != 0))
        precedes_replaced = rows["id_high"] <= rows["replaced_id_high"]
        self._parts.append(rows.compress(self._mark_candidates(rows) | precedes_replaced))

    def list_rows(self) -> Records:
        rows = join_rows(self._parts)
        return rows.compress(self._mark_candidates(rows))

    def _mark_candidates(self, rows: Records) -> Records:
        has_ended = self._has_ended[_hash_ids(rows, "replaced_id")]
        return np.asarray(has_ended | (rows["status"] == Status.PENDING))


def _hash_ids(rows: Records, name: str) -> Records:
    words = rows[f"{name}_high"] * _HASH_FACTOR + rows[f"{name}_low"]
    return np.asarray(words * _HASH_FACTOR >> np.uint64(64 - _FILTER_BITS))


def iterate_holding_rows(view: StoreView, selection: Selection) -> Iterator[Records]:
    """Yield the shifts of `selection` that hold capacity."""
    selection = selection._replace(status_mask=~REFUSED_MASK, include_released=False)
    id_times_ms: list[int] = []
    for rows in replace(view, selection=selection).iterate_pages():
        was_accepted = rows["decided_timestamp"] != 0
        id_times_ms += (rows["id_high"][~was_accepted] >> 16).tolist()
        yield rows.compress(was_accepted)
    if id_times_ms:
        # The newest copy of an unaccepted shift may be refused or have another window. `selection`
        # would then return an outdated copy, which only some replicas have.
        by_id = Selection(min(id_times_ms), max(id_times_ms) + 1, include_settled=False)
        for rows in replace(view, selection=by_id).iterate_pages():
            yield select_rows(rows.compress(rows["decided_timestamp"] == 0), selection)


def _split_pairs(rows: Records) -> tuple[Records, Records]:
    """Return the `rows` whose paired shift is among them, side by side, and the other rows."""
    if len(rows) == 0:
        return rows, rows
    keys, paired_keys = (
        np.column_stack(
            [rows[name] for name in ("source", "site_key", f"{prefix}_high", f"{prefix}_low")]
        )
        .view("S32")
        .ravel()
        for prefix in ("id", "paired_id")
    )
    order = np.argsort(keys)
    paired_indexes = order[np.searchsorted(keys[order], paired_keys).clip(max=len(rows) - 1)]
    is_second = (keys[paired_indexes] == paired_keys) & (paired_indexes < np.arange(len(rows)))
    indexes = np.column_stack([paired_indexes[is_second], np.flatnonzero(is_second)]).ravel()
    return rows.take(indexes), np.delete(rows, indexes)
