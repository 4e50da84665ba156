"""The limits that one SetLimit or SetSchedule sets, and a schedule's form in the audit trail."""

import hashlib
from bisect import bisect_left

import msgspec
import numpy as np
from numpy.typing import NDArray

from cerise.config.version_rules import applies_version_7_rules
from cerise.protocol.codes import MAX_POWER_KW
from cerise.protocol.control import (
    ChangeRecord,
    LimitSetting,
    LineChange,
    ScheduleSummary,
    SetLimit,
    SetSchedule,
)
from cerise.reservations.state.audit_trail import get_range
from cerise.reservations.state.step_function import Count

NO_LIMIT_KW = 2**62

# The (start, end, value, tolerated_kw) of a Step.
LimitRow = tuple[Count, Count, Count, Count]


def get_any_load_kw(entry_version: int) -> int:
    """Return the `Step.tolerated_kw` of a cap that keeps every shift."""
    # The weighted sum of an interface's lines can exceed MAX_POWER_KW.
    return NO_LIMIT_KW - 1 if applies_version_7_rules(entry_version) else MAX_POWER_KW


def is_cap(change: LineChange) -> bool:
    return isinstance(change, LimitSetting) and change.cap


def is_refusable(change: LineChange) -> bool:
    """Return whether `change` is refused if the load exceeds it."""
    return isinstance(change, LimitSetting) and not (change.cap or change.curtail)


def summarize_change(change: LineChange) -> LineChange:
    """Return `change` or, for a schedule, a small change that only its copies have in common."""
    if not isinstance(change, SetSchedule):
        return change
    digest = hashlib.blake2b(msgspec.msgpack.encode(change.steps), digest_size=8).digest()
    return SetLimit(
        change_id=change.change_id,
        direction=change.direction,
        actor=change.actor,
        reason=change.reason,
        preview=change.preview,
        limit_kw=min(limit_kw for _, _, limit_kw in change.steps),
        start_interval=change.start_interval,
        end_interval=change.end_interval,
        curtail=change.curtail,
        cap=change.cap,
        schedule=ScheduleSummary(len(change.steps), digest, change.document, change.revision),
    )


def identify_change(change: LineChange) -> LineChange:
    """Return what all repetitions of `change` have in common, whichever token sends them."""
    return msgspec.structs.replace(summarize_change(change), actor="")


def list_limit_rows(change: LimitSetting, timestamp: int, tolerated_kw: int = 0) -> list[LimitRow]:
    """Return the limits of `change`, without the intervals that had passed at `timestamp`."""
    first, last_end = get_range(ChangeRecord(change, timestamp))
    steps = change.steps if isinstance(change, SetSchedule) else [(0, last_end, change.limit_kw)]
    return [
        (start if start > first else first, end, limit_kw, tolerated_kw)
        for start, end, limit_kw in steps
        if end > first
    ]


def keep_curtailments(
    rows: list[LimitRow], intervals: list[int], thresholds_kw: list[int]
) -> list[LimitRow]:
    """Return a cap's `rows`, in which each of the sorted `intervals` keeps its threshold.

    Otherwise a routine schedule would stop an unfinished curtailment.
    """
    if not intervals:
        return rows
    parts = []
    for start, end, limit_kw, tolerated_kw in rows:
        for index in range(bisect_left(intervals, start), bisect_left(intervals, end)):
            interval = intervals[index]
            if start < interval:
                parts.append((start, interval, limit_kw, tolerated_kw))
            parts.append((interval, interval + 1, limit_kw, thresholds_kw[index]))
            start = interval + 1
        if start < end:
            parts.append((start, end, limit_kw, tolerated_kw))
    return parts


def expand_rows(rows: list[LimitRow], first_interval: int, count: int) -> NDArray[np.int64]:
    """Return the limits and tolerated loads of `count` intervals, with NO_LIMIT_KW in gaps."""
    table = np.array([(0, 0, 0, 0), *rows[: bisect_left(rows, (first_interval + count,))]])
    intervals = np.arange(first_interval, first_interval + count)
    _, ends, *values = table[np.searchsorted(table[:, 0], intervals, "right") - 1].T
    return np.where(intervals < ends, values, NO_LIMIT_KW)
