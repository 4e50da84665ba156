"""Selects what a resend must contain for a peer that has everything up to a timestamp.

`recovery/watermarks.py` determines that timestamp. It is 0 for a full resend.
"""

import bisect
from collections.abc import Callable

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


def create_totals_check(machine: StateMachine, timestamp: int) -> Callable[[], bool]:
    """Return a job that tells whether either end may forget a shift changed after `timestamp`.

    Only then does the peer need the totals. Half the retention allows for its different floors.
    """
    margin_ms = 1000 * machine.configuration.retention_seconds // 2
    end_interval = (machine.get_register("log_time_ms") - margin_ms) // INTERVAL_MS + 1
    if timestamp >> TIMESTAMP_COUNTER_BITS < end_interval * INTERVAL_MS:
        return lambda: True
    view = machine.store.create_view(
        Selection(after_timestamp=timestamp, end_interval=end_interval, status_mask=~REFUSED_MASK)
    )
    # A cancellation that overtook its request has no window and no power.
    return lambda: any(rows["power_kw"].any() for rows in view.iterate_pages())
