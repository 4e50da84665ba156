"""What `cerise shift export` would show for the shifts that one state machine stores."""

from typing import NamedTuple

from cerise.client.export import ExportQuery
from cerise.protocol.codes import STAMP_COUNTER_BITS, Reason, Status
from cerise.reservations import control_service


class ExportRow(NamedTuple):
    source: int
    status: Status
    reason: Reason
    decided_ms: int
    ended_ms: int
    energy_mwh: float


def read_export(machine):
    """Return the export's rows by `id_low`, for the region's own shifts and those of its peers."""
    view = machine.store.create_view(machine.select_retained())
    export, cursor, has_more = {}, b"", True
    while has_more:
        page = control_service._read_shift_page(view, control_service._decode_cursor(cursor))
        cursor, has_more = page.next_cursor, page.has_more
        for row, energy_mwh in zip(*ExportQuery().select_rows(page.rows), strict=True):
            export[int(row["id_low"])] = ExportRow(
                int(row["source"]),
                Status(row["status"]),
                Reason(row["reason"]),
                int(row["decided_stamp"]) >> STAMP_COUNTER_BITS,
                int(row["ended_stamp"]) >> STAMP_COUNTER_BITS,
                float(energy_mwh),
            )
    return export
