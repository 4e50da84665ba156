"""Derives the event feed from stored shifts. A row's two timestamps are its two events."""

import numpy as np

from cerise.protocol.codes import NO_DIRECTION, TIMESTAMP_COUNTER_BITS, Reason, Status
from cerise.protocol.control import EventPage
from cerise.protocol.records import (
    SHIFT_DTYPE,
    Records,
    view_bytes,
)
from cerise.reservations.records import (
    convert_to_public,
    encode_terms,
    join_rows,
)
from cerise.reservations.store.view import MAX_READ_PAGE_COUNT, GroupReader, StoreView, select_rows
from cerise.reservations.table.scanning import MAX_INTEGER, Selection
from cerise.reservations.table.source_times import move_times_to_timestamps
from cerise.reservations.transitions.attestation import convert_records_to_revocations

_MAX_AHEAD_COUNT = 8192


def _get_timestamps(events: Records) -> Records:
    timestamps: Records = np.maximum(events["decided_timestamp"], events["ended_timestamp"])
    return timestamps


def _expand_events(rows: Records, after_timestamp: int, last_timestamp: int) -> Records:
    """Return each row as it was at each of its timestamps that lie in the range."""

    # A tombstone's request never arrived, and may have been accepted in another source region.
    if (is_tombstone := (rows["power_kw"] == 0) & (rows["status"] == Status.CANCELLED)).any():
        rows = rows.compress(~is_tombstone)

    def select_by_timestamp(field: str) -> Records:
        return rows.take(
            np.flatnonzero((rows[field] > after_timestamp) & (rows[field] <= last_timestamp))
        )

    decisions, terminations = (
        select_by_timestamp("decided_timestamp"),
        select_by_timestamp("ended_timestamp"),
    )
    # An inherited hold's termination gets a new timestamp once no vote is missing, unless it
    # already follows the acceptance.
    is_final = (terminations["missing_vote_mask"] == 0) | (terminations["decided_timestamp"] != 0)
    terminations = terminations.compress(is_final)
    has_ended = decisions["ended_timestamp"] != 0
    original_values = {
        "status": Status.ACCEPTED,
        "reason": Reason.NONE,
        "limiting_direction": NO_DIRECTION,
        "limiting_interval": 0,
        "flags": 0,
        "ended_timestamp": 0,
    }
    for field, value in original_values.items():
        decisions[field][has_ended] = value
    # The source's commit is irrevocable, so a shift that is being cancelled will be.
    terminations["status"][terminations["status"] == Status.CANCELLING] = Status.CANCELLED
    return join_rows([decisions, terminations])


def _extract_times(events: Records) -> bytes:
    """Return the source's time of each event, and remove it from `events`."""
    decided_timestamps, ended_timestamps = (
        events["decided_timestamp"].copy(),
        events["ended_timestamp"].copy(),
    )
    move_times_to_timestamps(events)
    timestamps = np.where(
        ended_timestamps != 0, events["ended_timestamp"], events["decided_timestamp"]
    )
    events["decided_timestamp"], events["ended_timestamp"] = decided_timestamps, ended_timestamps
    return (timestamps >> TIMESTAMP_COUNTER_BITS).tobytes()


def _drop_deleted_shifts(rows: Records, selection: Selection, deleted_timestamp: int) -> Records:
    """Return `rows` without those that `selection` forgets and that have no later event."""
    is_old = _get_timestamps(rows) <= deleted_timestamp
    if not is_old.any():
        return rows
    return join_rows([rows.compress(~is_old), select_rows(rows.compress(is_old), selection)])


def read_events(
    view: StoreView, latest_timestamp: int, limit: int, deleted_timestamp: int = 0
) -> EventPage:
    """Return the first events after `view.selection.after_timestamp`, at most `limit`.

    The selection's retention floors apply only to rows with no event after `deleted_timestamp`.
    """
    after_timestamp = view.selection.after_timestamp
    last_timestamp = min(view.selection.last_timestamp, latest_timestamp)
    parts: list[Records] = []
    unmerged_count, events = 0, join_rows([])

    def merge_events() -> None:
        nonlocal events, parts, unmerged_count, last_timestamp
        rows = _drop_deleted_shifts(join_rows(parts), view.selection, deleted_timestamp)
        events = join_rows([events, _expand_events(rows, after_timestamp, last_timestamp)])
        # Several copies of a shift repeat its decision.
        timestamps, order = np.unique(_get_timestamps(events), return_index=True)
        if len(timestamps) > limit:
            last_timestamp = min(last_timestamp, int(timestamps[limit - 1]))
        events, parts, unmerged_count = events.take(order[timestamps <= last_timestamp]), [], 0

    def get_first_timestamps(zones: Records) -> Records:
        decided, ended = (
            np.where(zones[f"max_{name}"] > after_timestamp, zones[f"min_{name}"], MAX_INTEGER)
            for name in ("decided_timestamp", "ended_timestamp")
        )
        timestamps: Records = np.minimum(decided, ended)
        return timestamps

    stored = view.selection._replace(refusal_floor_ms=0, retention_floor_interval=0)
    reader, selection, page_budget = GroupReader(), stored, MAX_READ_PAGE_COUNT
    for first_timestamp, file, index in view.catalog.iterate_groups(stored, get_first_timestamps):
        if page_budget <= 0 and first_timestamp > after_timestamp + 1:
            last_timestamp = min(last_timestamp, first_timestamp - 1)
        if first_timestamp > last_timestamp:
            break
        ahead_count = min(limit, _MAX_AHEAD_COUNT)
        row_count, page_count = reader.append_rows(parts, file, index, selection, ahead_count)
        page_budget -= page_count if first_timestamp > after_timestamp else 0
        unmerged_count += row_count
        if unmerged_count > limit:
            merge_events()
            selection = selection._replace(last_timestamp=last_timestamp)
    parts.append(view.select_table_rows(stored))
    merge_events()
    times_ms = _extract_times(events)
    indexes, directions = convert_records_to_revocations(events)
    return EventPage(
        bytes(view_bytes(convert_to_public(events, SHIFT_DTYPE))),
        max(last_timestamp, after_timestamp),
        last_timestamp < latest_timestamp,
        times_ms,
        encode_terms(events),
        dict(zip(indexes.tolist(), directions.tolist(), strict=True)),
    )
