"""Joins the steps of a scan into pages that depend only on the shifts that the caller may read.

A step reads a bounded amount of all operators' shifts. A page instead has a fixed number of rows,
and ends at its own next row. Only a scan that outlasts _MAX_PAGE_SECONDS ends a page earlier.
"""

from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from cerise.errors import CeriseError
from cerise.protocol import control
from cerise.protocol.records import OVERLAP_DTYPE, SHIFT_DTYPE, TERMS_DTYPE
from cerise.reservations.queries.jobs import ScanStep
from cerise.reservations.queries.redaction import encode_key
from cerise.reservations.queries.scheduler import Reply, Result
from cerise.reservations.queries.sink_settlement import add_sink_totals

_PAGE_ROW_COUNT = control.MAX_PAGE_ROW_COUNT
_PAGE_TOTAL_COUNT = 2048
# No step starts later, so that a page also reaches a client with a short timeout.
_MAX_PAGE_SECONDS = 0.25
# The bytes for each row in the fields of a ShiftPage that are empty if they would be all zeros.
_SIZE_BY_OPTIONAL_FIELD = {
    "terms": TERMS_DTYPE.itemsize,
    "released_ms": 8,
    "attested_ms": 8,
    "overlaps": OVERLAP_DTYPE.itemsize,
}


class PageReader:
    """Reads the page of one call. `run_step(call, reply)` serves a call with a single step."""

    def __init__(
        self,
        call: control.ScanShifts,
        run_step: Callable[[control.ScanShifts, Reply], None],
        get_seconds: Callable[[], float],
        reply: Reply,
    ) -> None:
        self._call, self._run_step, self._reply = call, run_step, reply
        self._get_seconds = get_seconds
        self._end_seconds = get_seconds() + _MAX_PAGE_SECONDS
        self._steps: list[control.ShiftPage] = []
        self._max_row_count = _PAGE_ROW_COUNT
        if isinstance(call, control.ListShifts) and call.limit > 0:
            self._max_row_count = min(call.limit, control.MAX_PAGE_ROW_COUNT)

    def read_page(self) -> None:
        self._start_step(self._call.cursor)

    def _start_step(self, cursor: bytes) -> None:
        call = replace(self._call, cursor=cursor)
        # The row after the page gives its cursor. Any further ones would be read again.
        limit = self._max_row_count + 1 - sum(map(_count_rows, self._steps))
        if isinstance(call, control.ListShifts):
            call = replace(call, limit=limit if call.limit >= 0 else call.limit)
        elif not isinstance(call, control.SettleSinks):
            call = ScanStep(filter=call.filter, cursor=cursor, limit=limit)
        self._run_step(call, self._handle_step)

    def _handle_step(self, result: Result) -> None:
        if isinstance(result, CeriseError):
            # The caller keeps the progress of the earlier steps.
            self._reply(self._join_steps() if self._steps else result)
            return
        assert isinstance(result, control.ShiftPage)
        self._steps.append(result)
        if (
            result.has_more
            and sum(map(_count_rows, self._steps)) <= self._max_row_count
            and sum(len(step.sink_totals) for step in self._steps) <= _PAGE_TOTAL_COUNT
            and self._get_seconds() < self._end_seconds
        ):
            self._start_step(result.next_cursor)
        else:
            self._reply(self._join_steps())

    def _join_steps(self) -> control.ShiftPage:
        steps, max_count = self._steps, self._max_row_count
        rows = _join_field(steps, "rows", SHIFT_DTYPE.itemsize, max_count)
        last_rows = np.frombuffer(steps[-1].rows, SHIFT_DTYPE)
        surplus_count = sum(map(_count_rows, steps)) - max_count
        cursor = (
            encode_key(last_rows[-surplus_count]) if surplus_count > 0 else steps[-1].next_cursor
        )
        fields = {}
        for name, size in _SIZE_BY_OPTIONAL_FIELD.items():
            if any(getattr(step, name) for step in steps):
                content = _join_field(steps, name, size, max_count)
                fields[name] = content if np.frombuffer(content, np.uint8).any() else b""
        return control.ShiftPage(
            rows, cursor, bool(cursor), **fields, sink_totals=_join_sink_totals(steps)
        )


def _count_rows(step: control.ShiftPage) -> int:
    return len(step.rows) // SHIFT_DTYPE.itemsize


def _join_field(steps: list[control.ShiftPage], name: str, size: int, max_count: int) -> bytes:
    """Return the field `name`, which has `size` bytes for each row, of the first rows."""
    parts = []
    for step in steps:
        count = min(_count_rows(step), max_count)
        parts.append(memoryview(getattr(step, name) or bytes(count * size))[: count * size])
        max_count -= count
    return b"".join(parts)


def _join_sink_totals(steps: list[control.ShiftPage]) -> list[control.SinkTotal]:
    """Only the last step can have too many totals for the event loop to add up."""
    totals = [total for step in steps[:-1] for total in step.sink_totals]
    if len(last_totals := steps[-1].sink_totals) > _PAGE_TOTAL_COUNT:
        return add_sink_totals(totals) + last_totals
    return add_sink_totals(totals + last_totals)
