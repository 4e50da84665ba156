"""What `cerise shift export` would show for the shifts that one state machine stores."""

from collections import Counter, defaultdict
from typing import NamedTuple

import numpy as np

from cerise.client.export import ExportQuery
from cerise.protocol.codes import (
    INTERVAL_MS,
    NO_DIRECTION,
    SITE_INDEX_BITS,
    TIMESTAMP_COUNTER_BITS,
    Reason,
    Status,
)
from cerise.protocol.control import ReadEvents, ReadTotals, ShiftFilter
from cerise.protocol.records import OVERLAP_DTYPE, SHIFT_DTYPE
from cerise.reservations.queries.jobs import create_job
from cerise.reservations.records import convert_to_public
from cerise.reservations.store.kernels.totals import ESTIMATE_FLAG, OVERLAP_REASON
from cerise.reservations.store.totals import resolve_imports
from cerise.reservations.table.overlaps import encode_overlaps
from cerise.reservations.table.scanning import REFUSED_MASK, Selection
from cerise.reservations.table.source_times import encode_release_times, move_times_to_timestamps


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
        rows = rows.compress(_mark_shifts_on_route(machine, rows))
        move_times_to_timestamps(rows)
        page = convert_to_public(rows, SHIFT_DTYPE).tobytes()
        for row, energy_mwh in zip(*ExportQuery().select_rows(page), strict=True):
            export[int(row["id_low"])] = ExportRow(
                int(row["source"]),
                Status(row["status"]),
                Reason(row["reason"]),
                int(row["decided_timestamp"]) >> TIMESTAMP_COUNTER_BITS,
                int(row["ended_timestamp"]) >> TIMESTAMP_COUNTER_BITS,
                float(energy_mwh),
            )
    return export


def _list_release_times(rows):
    return np.frombuffer(encode_release_times(rows), "<i8").tolist() or [0] * len(rows)


def _list_overlaps(rows):
    return np.frombuffer(encode_overlaps(rows), OVERLAP_DTYPE).tolist() or [(0, 0, 0)] * len(rows)


def read_release_times(machine):
    """Return `ShiftPage.released_ms` of the accepted and revoked shifts, by `id_low`."""
    return {
        int(row["id_low"]): released_ms
        for rows in machine.store.create_view(machine.select_retained()).iterate_pages()
        for row, released_ms in zip(rows, _list_release_times(rows), strict=True)
        if released_ms and row["decided_timestamp"]
    }


def read_overlaps(machine):
    """Return the (power_kw, start_interval, interval_count) of each overlap, by `id_low`."""
    return {
        int(row["id_low"]): overlap
        for rows in machine.store.create_view(machine.select_retained()).iterate_pages()
        for row, overlap in zip(rows, _list_overlaps(rows), strict=True)
        if any(overlap) and row["status"] == Status.REVOKED
    }


def check_overlaps(machine):
    """Compare each overlap with the one that the rows of the shift and its replacement give."""
    pages = machine.store.create_view(machine.select_retained()).iterate_pages()
    rows = {
        int(row["id_low"]): row
        for page in pages
        for row in page[_mark_shifts_on_route(machine, page)]
        if row["decided_timestamp"] and row["status"] != Status.REFUSED
    }
    expected = {}
    for row in rows.values():
        base = rows.get(int(row["replaced_id_low"]))
        if base is not None and set(base["route"]) <= {*row["route"], NO_DIRECTION}:
            windows = [each[["start_interval", "interval_count"]].item() for each in (row, base)]
            common = set.intersection(
                *(set(range(start, start + count)) for start, count in windows)
            )
            if common and base["reason"] == Reason.REPLACED:
                power_kw = min(row["power_kw"], base["power_kw"])
                expected[int(base["id_low"])] = (power_kw, min(common), len(common))
    actual = {id_low: each for id_low, each in read_overlaps(machine).items() if id_low in rows}
    assert actual == expected, f"the overlaps of region {machine.region} differ from its shifts"


def read_attestations(machine, direction=None):
    """Return (id_high, id_low, direction, time_ms) of each attestation in the event feed."""
    events, cursor, has_more = [], 0, True
    while has_more:
        call = ReadEvents(filter=ShiftFilter(direction=direction), cursor=cursor)
        page = create_job(machine, call)()
        rows, times_ms = np.frombuffer(page.rows, SHIFT_DTYPE), np.frombuffer(page.times_ms, "<u8")
        events += [
            (*rows[["id_high", "id_low"]][index].item(), attested_direction, int(times_ms[index]))
            for index, attested_direction in page.attested_directions.items()
        ]
        cursor, has_more = page.next_cursor, page.has_more
    return events


def read_totals(machine, names=("shift_count", "energy_mwh", "cancelled_mwh"), **conditions):
    """Return the sums of the fields `names` by (operator, route), through ReadTotals."""
    sums, cursor = defaultdict(lambda: np.zeros(len(names))), None
    while True:
        page = create_job(machine, ReadTotals(filter=ShiftFilter(**conditions), cursor=cursor))()
        for total in page.totals:
            values = [getattr(total, name) for name in names]
            sums[total.operator_index, total.directions] += values
        if (cursor := page.next_interval) is None:
            return {key: tuple(values.round(9).tolist()) for key, values in sums.items()}


def _mark_shifts_on_route(machine, rows):
    """Return False for the rows that the region stores only as a witness."""
    directions = enumerate(machine.configuration.directions)
    own_directions = [index for index, ends in directions if machine.region in ends[:2]]
    is_on_route = np.isin(rows["route"], own_directions).any(axis=1)
    return is_on_route | (rows["source"] == machine.region)


def check_totals(machine):
    """Compare the region's totals with those of its rows, added up interval by interval."""
    expected = defaultdict(Counter)
    for rows in machine.store.create_view(Selection(status_mask=~REFUSED_MASK)).iterate_pages():
        move_times_to_timestamps(rows)
        rows = rows[(rows["decided_timestamp"] != 0) & _mark_shifts_on_route(machine, rows)]
        columns = rows, _list_release_times(rows), _list_overlaps(rows)
        for row, released_ms, overlap in zip(*columns, strict=True):
            overlap_kw, overlap_start, overlap_count = overlap
            decided_ms = int(row["decided_timestamp"]) >> TIMESTAMP_COUNTER_BITS
            ended_ms = int(row["ended_timestamp"]) >> TIMESTAMP_COUNTER_BITS or 2**62
            first, power_kw = int(row["start_interval"]), int(row["power_kw"])
            for interval in range(first, first + int(row["interval_count"])):
                start_ms = max(interval * INTERVAL_MS, decided_ms)
                end_ms = (interval + 1) * INTERVAL_MS
                unused_ms = max(end_ms - max(start_ms, ended_ms), 0)
                key = row["site_key"] >> SITE_INDEX_BITS, bytes(row["route"]), interval
                if released_ms:
                    held_ms = max(min(end_ms, released_ms) - max(start_ms, ended_ms), 0)
                    kw_by_reason = {row["reason"]: power_kw}
                    if overlap_start <= interval < overlap_start + overlap_count:
                        kw_by_reason[OVERLAP_REASON] = overlap_kw
                    for reason, held_kw in kw_by_reason.items():
                        expected[*key, reason].update(
                            shift_count=0,
                            start_count=0,
                            energy_kw_ms=held_kw * held_ms,
                            cancelled_kw_ms=held_kw * unused_ms,
                        )
                expected[*key, Reason.NONE].update(
                    shift_count=1,
                    start_count=interval == first,
                    energy_kw_ms=power_kw * max(min(end_ms, ended_ms) - start_ms, 0),
                    cancelled_kw_ms=power_kw * unused_ms * int(row["status"] != Status.REVOKED),
                )
    names = ("shift_count", "start_count", "energy_kw_ms", "cancelled_kw_ms")
    actual = {
        (total["operator_index"], bytes(total["route"]), total["interval"], total["reason"]): {
            name: total[name] for name in names
        }
        for total in resolve_imports(machine.store.create_totals_view(Selection()).read_totals())
        # An earlier termination with another reason leaves an empty total.
        if any(total[name] for name in ("event_count", *names)) and total["reason"] < ESTIMATE_FLAG
    }
    assert actual == expected, f"the totals of region {machine.region} differ from its shifts"
