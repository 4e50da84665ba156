"""What `cerise shift export` would show for the shifts that one state machine stores."""

from collections import Counter, defaultdict
from typing import NamedTuple

import numpy as np

from cerise.client.export import ExportQuery
from cerise.protocol.codes import INTERVAL_MS, SITE_INDEX_BITS, STAMP_COUNTER_BITS, Reason, Status
from cerise.protocol.control import ReadTotals, ShiftFilter
from cerise.protocol.records import SHIFT_DTYPE
from cerise.reservations.kernels.scanning import REFUSED_MASK, Selection
from cerise.reservations.kernels.source_times import move_times_to_stamps
from cerise.reservations.queries.jobs import create_job
from cerise.reservations.records import convert_to_public
from cerise.reservations.store.totals import resolve_imports


class ExportRow(NamedTuple):
    source: int
    status: Status
    reason: Reason
    decided_ms: int
    ended_ms: int
    energy_mwh: float


def read_export(machine):
    """Return the export's rows by `id_low`, for the region's own shifts and those of its peers."""
    export = {}
    for rows in machine.store.create_view(machine.select_retained()).iterate_pages():
        move_times_to_stamps(rows)
        page = convert_to_public(rows, SHIFT_DTYPE).tobytes()
        for row, energy_mwh in zip(*ExportQuery().select_rows(page), strict=True):
            export[int(row["id_low"])] = ExportRow(
                int(row["source"]),
                Status(row["status"]),
                Reason(row["reason"]),
                int(row["decided_stamp"]) >> STAMP_COUNTER_BITS,
                int(row["ended_stamp"]) >> STAMP_COUNTER_BITS,
                float(energy_mwh),
            )
    return export


def read_totals(machine, **conditions):
    """Return (shift_count, energy_mwh, cancelled_mwh) by (operator, route), through ReadTotals."""
    sums, cursor = defaultdict(lambda: np.zeros(3)), None
    while True:
        page = create_job(machine, ReadTotals(filter=ShiftFilter(**conditions), cursor=cursor))()
        for total in page.totals:
            values = (total.shift_count, total.energy_mwh, total.cancelled_mwh)
            sums[total.operator_index, total.directions] += values
        if (cursor := page.next_interval) is None:
            return {key: tuple(values.round(9).tolist()) for key, values in sums.items()}


def check_totals(machine):
    """Compare the region's totals with those of its rows, added up interval by interval."""
    expected = defaultdict(Counter)
    for rows in machine.store.create_view(Selection(status_mask=~REFUSED_MASK)).iterate_pages():
        move_times_to_stamps(rows)
        for row in rows[rows["decided_stamp"] != 0]:
            decided_ms = int(row["decided_stamp"]) >> STAMP_COUNTER_BITS
            ended_ms = int(row["ended_stamp"]) >> STAMP_COUNTER_BITS or 2**62
            first, power_kw = int(row["start_interval"]), int(row["power_kw"])
            for interval in range(first, first + int(row["interval_count"])):
                start_ms = max(interval * INTERVAL_MS, decided_ms)
                end_ms = (interval + 1) * INTERVAL_MS
                unused_ms = max(end_ms - max(start_ms, ended_ms), 0)
                expected[row["site_key"] >> SITE_INDEX_BITS, bytes(row["route"]), interval].update(
                    shift_count=1,
                    start_count=interval == first,
                    energy_kw_ms=power_kw * max(min(end_ms, ended_ms) - start_ms, 0),
                    cancelled_kw_ms=power_kw * unused_ms * int(row["status"] != Status.REVOKED),
                )
    names = ("shift_count", "start_count", "energy_kw_ms", "cancelled_kw_ms")
    actual = {
        (total["operator_index"], bytes(total["route"]), total["interval"]): {
            name: total[name] for name in names
        }
        for total in resolve_imports(machine.store.create_totals_view(Selection()).read_totals())
    }
    assert actual == expected, f"the totals of region {machine.region} differ from its shifts"
