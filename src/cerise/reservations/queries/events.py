"""Derives the event feed from stored shifts. A row's two stamps are its two events."""

import numpy as np

from cerise.protocol.codes import NO_DIRECTION, STAMP_COUNTER_BITS, Reason, Status
from cerise.protocol.control import EventPage
from cerise.protocol.records import (
    SHIFT_DTYPE,
    Records,
    view_bytes,
)
from cerise.reservations.kernels.attestation import convert_records_to_revocations
from cerise.reservations.kernels.scanning import MAX_INTEGER
from cerise.reservations.kernels.source_times import move_times_to_stamps
from cerise.reservations.records import (
    convert_to_public,
    encode_terms,
    join_rows,
)
from cerise.reservations.store.view import MAX_READ_PAGE_COUNT, GroupReader, StoreView

_MAX_AHEAD_COUNT = 8192


def _get_stamps(events: Records) -> Records:
    stamps: Records = np.maximum(events["decided_stamp"], events["ended_stamp"])
    return stamps


def _expand_events(rows: Records, after_stamp: int, last_stamp: int) -> Records:
    """Return each row as it was at each of its stamps that lie in the range."""

    def select_stamped(field: str) -> Records:
        return rows.take(np.flatnonzero((rows[field] > after_stamp) & (rows[field] <= last_stamp)))

    decisions, endings = select_stamped("decided_stamp"), select_stamped("ended_stamp")
    # An inherited hold's ending gets a new stamp, after any acceptance, once no vote is missing.
    endings = endings.compress(endings["missing_vote_mask"] == 0)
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


def read_events(view: StoreView, latest_stamp: int, limit: int) -> EventPage:
    """Return the first events after `view.selection.after_stamp`, at most `limit`."""
    after_stamp = view.selection.after_stamp
    last_stamp = min(view.selection.last_stamp, latest_stamp)
    parts: list[Records] = []
    unmerged_count, events = 0, join_rows([])

    def merge_events() -> None:
        nonlocal events, parts, unmerged_count, last_stamp
        events = join_rows([events, _expand_events(join_rows(parts), after_stamp, last_stamp)])
        # Several copies of a shift repeat its decision.
        stamps, order = np.unique(_get_stamps(events), return_index=True)
        if len(stamps) > limit:
            last_stamp = min(last_stamp, int(stamps[limit - 1]))
        events, parts, unmerged_count = events.take(order[stamps <= last_stamp]), [], 0

    def get_first_stamps(zones: Records) -> Records:
        decided, ended = (
            np.where(zones[f"max_{name}"] > after_stamp, zones[f"min_{name}"], MAX_INTEGER)
            for name in ("decided_stamp", "ended_stamp")
        )
        stamps: Records = np.minimum(decided, ended)
        return stamps

    reader, selection, page_budget = GroupReader(), view.selection, MAX_READ_PAGE_COUNT
    for first_stamp, file, index in view.catalog.iterate_groups(view.selection, get_first_stamps):
        if page_budget <= 0 and first_stamp > after_stamp + 1:
            last_stamp = min(last_stamp, first_stamp - 1)
        if first_stamp > last_stamp:
            break
        read, page_count = reader.read_rows(file, index, selection, min(limit, _MAX_AHEAD_COUNT))
        page_budget -= page_count if first_stamp > after_stamp else 0
        parts += read
        unmerged_count += sum(map(len, read))
        if unmerged_count > limit:
            merge_events()
            selection = selection._replace(last_stamp=last_stamp)
    parts.append(view.select_table_rows(view.selection))
    merge_events()
    times_ms = _extract_times(events)
    indexes, directions = convert_records_to_revocations(events)
    return EventPage(
        bytes(view_bytes(convert_to_public(events, SHIFT_DTYPE))),
        max(last_stamp, after_stamp),
        last_stamp < latest_stamp,
        times_ms,
        encode_terms(events),
        dict(zip(indexes.tolist(), directions.tolist(), strict=True)),
    )
