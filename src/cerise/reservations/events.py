"""Derives the event feed from stored shifts. A row's two stamps are its two events."""

import numpy as np

from cerise.protocol.codes import NO_DIRECTION, STAMP_COUNTER_BITS, Reason, Status
from cerise.protocol.control import MAX_PAGE_ROW_COUNT, EventPage
from cerise.protocol.records import (
    SHIFT_DTYPE,
    Records,
    view_bytes,
)
from cerise.reservations.kernels.source_times import move_times_to_stamps
from cerise.reservations.records import (
    convert_to_public,
    encode_terms,
    join_rows,
)
from cerise.reservations.store.view import StoreView, select_rows

# A page ends early once it has read this many rows, even if the filter has matched few.
_MAX_SCANNED_ROW_COUNT = 4_000_000


def _get_stamps(events: Records) -> Records:
    stamps: Records = np.maximum(events["decided_stamp"], events["ended_stamp"])
    return stamps


def _expand_events(rows: Records, after_stamp: int, last_stamp: int) -> Records:
    """Return each row as it was at each of its stamps that lie in the range."""

    def select_stamped(field: str) -> Records:
        return rows.take(np.flatnonzero((rows[field] > after_stamp) & (rows[field] <= last_stamp)))

    decisions, endings = select_stamped("decided_stamp"), select_stamped("ended_stamp")
    has_ended = decisions["ended_stamp"] != 0
    original_values = {
        "status": Status.ACCEPTED,
        "reason": Reason.NONE,
        "limiting_direction": NO_DIRECTION,
        "limiting_interval": 0,
        "flags": 0,
        "ended_stamp": 0,
    }
    for field, value in original_values.items():
        decisions[field][has_ended] = value
    # The source's commit is irrevocable, so a shift that is being cancelled will be.
    endings["status"][endings["status"] == Status.CANCELLING] = Status.CANCELLED
    return join_rows([decisions, endings])


def _extract_times(events: Records) -> bytes:
    """Return the source's time of each event, and remove it from `events`."""
    decided_stamps, ended_stamps = events["decided_stamp"].copy(), events["ended_stamp"].copy()
    move_times_to_stamps(events)
    stamps = np.where(ended_stamps != 0, events["ended_stamp"], events["decided_stamp"])
    events["decided_stamp"], events["ended_stamp"] = decided_stamps, ended_stamps
    return (stamps >> STAMP_COUNTER_BITS).tobytes()


def read_events(view: StoreView, latest_stamp: int) -> EventPage:
    """Return the first events after `view.selection.after_stamp`."""
    after_stamp, last_stamp = view.selection.after_stamp, latest_stamp
    events = join_rows([])

    def add_events(rows: Records) -> None:
        nonlocal events, last_stamp
        events = join_rows([events, _expand_events(rows, after_stamp, last_stamp)])
        # Several revisions of a shift repeat its decision.
        stamps, order = np.unique(_get_stamps(events), return_index=True)
        events = events.take(order[:MAX_PAGE_ROW_COUNT])
        if len(stamps) > MAX_PAGE_ROW_COUNT:
            last_stamp = int(stamps[MAX_PAGE_ROW_COUNT - 1])

    scanned_count = 0
    for file in sorted(view.files, key=lambda file: file.info.min_stamp):
        if file.info.min_stamp > last_stamp:
            break
        if scanned_count > _MAX_SCANNED_ROW_COUNT and file.info.min_stamp > after_stamp + 1:
            last_stamp = file.info.min_stamp - 1
            events = events[_get_stamps(events) <= last_stamp]
            break
        scanned_count += file.info.row_count
        for rows in file.iterate_blocks():
            add_events(select_rows(rows, view.selection))
    add_events(view.select_table_rows(view.selection))
    times_ms = _extract_times(events)
    return EventPage(
        bytes(view_bytes(convert_to_public(events, SHIFT_DTYPE))),
        max(last_stamp, after_stamp),
        last_stamp < latest_stamp,
        times_ms,
        encode_terms(events),
    )
