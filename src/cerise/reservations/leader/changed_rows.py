"""Selects what a resend must contain for a peer that has everything up to a timestamp.

`recovery/watermarks.py` determines that timestamp. It is 0 for a full resend.
"""

import bisect
import dataclasses
from collections.abc import Callable, Iterator

from cerise.protocol.codes import INTERVAL_MS, TIMESTAMP_COUNTER_BITS
from cerise.protocol.records import Records
from cerise.reservations.leader.curtailment import create_current_open_view
from cerise.reservations.records import join_rows
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.store.sealed_file import Key, get_key
from cerise.reservations.store.view import sort_current_rows
from cerise.reservations.table.scanning import REFUSED_MASK, Selection

PageReader = Callable[[Key], tuple[Records, Key | None]]


def create_page_reader(machine: StateMachine, selection: Selection, timestamp: int) -> PageReader:
    """Return a `read_page` for the rows of `selection` that are open or follow `timestamp`."""
    if timestamp == 0:
        return machine.store.create_view(selection).read_page
    views = (
        machine.store.create_view(selection._replace(after_timestamp=timestamp)),
        create_current_open_view(machine, selection._replace(include_settled=False)),
    )

    def read_page(start_key: Key) -> tuple[Records, Key | None]:
        pages = [view.read_page(start_key) for view in views]
        rows = sort_current_rows(join_rows([rows for rows, _ in pages]))
        next_key = min((key for _, key in pages if key is not None), default=None)
        end = len(rows) if next_key is None else bisect.bisect_left(rows, next_key, key=get_key)
        return rows[:end], next_key

    return read_page


def create_totals_search(machine: StateMachine, timestamp: int) -> Callable[[], int | None]:
    """Return a job that finds the first interval whose totals the peer may need, if there is one.

    It needs those of each shift that changed after `timestamp`, and that either end may forget.
    The peer's retention is not known, and may change, so that is any shift that has started.
    """
    changed_interval = (timestamp >> TIMESTAMP_COUNTER_BITS) // INTERVAL_MS
    if changed_interval <= machine.get_register("retention_floor_interval"):
        return lambda: 0
    end_interval = machine.get_register("current_interval") + 1
    view = machine.store.create_view(
        Selection(after_timestamp=timestamp, end_interval=end_interval, status_mask=~REFUSED_MASK)
    )

    def list_starts(end_interval: int) -> Iterator[int]:
        selection = view.selection._replace(end_interval=end_interval)
        for rows in dataclasses.replace(view, selection=selection).iterate_pages():
            # A cancellation that overtook its request has no window and no power.
            if len(starts := rows["start_interval"][rows["power_kw"] != 0]) > 0:
                yield int(starts.min())

    def find_first_interval() -> int | None:
        if next(list_starts(end_interval), None) is None:
            return None
        return min(list_starts(changed_interval), default=changed_interval)

    return find_first_interval
