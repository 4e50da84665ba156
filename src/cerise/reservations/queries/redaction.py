"""Removes from a page what its reader may not see of other operators' shifts."""

from typing import TypeVar

import numpy as np
from msgspec.structs import replace

from cerise.protocol import control
from cerise.protocol.codes import SITE_INDEX_BITS, Flag, Reason
from cerise.protocol.records import OVERLAP_DTYPE, SHIFT_DTYPE, TERMS_DTYPE, Records
from cerise.reservations.store.kernels.totals import ESTIMATE_FLAG, OVERLAP_REASON
from cerise.reservations.store.shift_store import CURSOR_STEP_MS

# A cursor starts with the 48 bits of an ID's time.
_MAX_ROUNDING = CURSOR_STEP_MS << 8 * control.SCAN_CURSOR.size - 48

_Page = TypeVar("_Page", control.ShiftPage, control.EventPage)


def encode_key(row: Records) -> bytes:
    """Return the cursor that starts at `row`."""
    return control.SCAN_CURSOR.pack(*row[["id_high", "id_low", "site_key", "source"]].item())


def round_cursor(start_cursor: bytes, rows: Records, end_cursor: bytes) -> bytes:
    """Return a cursor that names no shift, in place of `end_cursor`, which may be anyone's key.

    It has the most trailing zeros of those that follow `rows` and keep most of the scan's progress.
    """
    if not end_cursor:
        return end_cursor
    start, end = int.from_bytes(start_cursor), int.from_bytes(end_cursor)
    last = int.from_bytes(encode_key(rows[-1])) if len(rows) > 0 else 0
    lower_bound = max(last, (start + end) // 2, end - _MAX_ROUNDING)
    zero_count = (lower_bound ^ end).bit_length() - 1
    return (end >> zero_count << zero_count).to_bytes(len(end_cursor))


def redact_jobs(page: _Page, operator_index: int) -> _Page:
    """Return a sink's `page` without anything that describes the jobs of other operators."""
    rows = np.frombuffer(bytearray(page.rows), SHIFT_DTYPE)
    is_foreign = rows["site_key"] >> SITE_INDEX_BITS != operator_index

    def redact_field(content: bytes, dtype: np.dtype[np.void]) -> bytes:
        if not content:
            return content
        table = np.frombuffer(content, np.uint8).reshape(-1, dtype.itemsize) * ~is_foreign[:, None]
        return table.tobytes() if table.any() else b""

    # Both differ for a flexible request.
    rows["revision"][is_foreign] = 0
    rows["flags"][is_foreign] &= 0xFF ^ Flag.HINTED_START.value
    # A replaced row stores its overlap with the replacement in `tag` and `limiting_interval`.
    rows["tag"][is_foreign] = rows["gateway_index"][is_foreign] = 0
    rows["limiting_interval"][is_foreign & (rows["reason"] == Reason.REPLACED)] = 0
    page = replace(page, rows=rows.tobytes(), terms=redact_field(page.terms, TERMS_DTYPE))
    if isinstance(page, control.ShiftPage):
        return replace(page, overlaps=redact_field(page.overlaps, OVERLAP_DTYPE))
    return page


def redact_overlap_totals(totals: Records, operator_index: int) -> Records:
    """Return a sink's `totals` without those that describe other operators' replacements."""
    is_overlap = totals["reason"] | ESTIMATE_FLAG == OVERLAP_REASON | ESTIMATE_FLAG
    return totals.compress(~is_overlap | (totals["operator_index"] == operator_index))
