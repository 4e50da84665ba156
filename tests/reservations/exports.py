"""What `cerise shift export` would show for the shifts that one state machine stores."""

from typing import NamedTuple

from cerise.client.export import ExportQuery
from cerise.protocol.codes import STAMP_COUNTER_BITS, Reason, Status
from cerise.protocol.records import SHIFT_DTYPE
from cerise.reservations.kernels.source_times import move_times_to_stamps
from cerise.reservations.records import convert_to_public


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
