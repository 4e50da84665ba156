"""Finds the most that each site holds on a direction."""

from typing import Any

from cerise.jit import compile_loop_kernel
from cerise.reservations.capacity.site_usage import unpack_entry
from cerise.reservations.table.layout import State
from cerise.reservations.table.memory import find_maximum


@compile_loop_kernel
def measure_row_peaks(
    state: State, direction: int, recent_kw: Any, peaks_kw: Any, site_keys: Any
) -> None:
    """Set `peaks_kw` and `site_keys` at the rows of `direction`. Both cover all used site rows.

    The first rows are not read, because `recent_kw` has their peaks.
    """
    ledger = state.ledger
    for entry in ledger.site_entries[: len(peaks_kw)]:
        site_key, site_direction, row = unpack_entry(entry)
        if site_direction == direction:
            is_known = row < len(recent_kw)
            peaks_kw[row] = recent_kw[row] if is_known else find_maximum(ledger.site_kw[row])
            site_keys[row] = site_key
