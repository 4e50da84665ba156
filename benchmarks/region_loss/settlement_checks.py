"""Exports, summaries and events agree with the final rows, and omit no answered shift."""

import math
from collections import defaultdict

from benchmarks.region_loss.index import RecordIndex, Violations, get_grant, list_directions
from benchmarks.region_loss.record import Export, Row

# Each group of a summary is rounded to 1 Wh.
_ENERGY_TOLERANCE_MWH = 1e-4


def check_record(index: RecordIndex) -> Violations:
    if not index.is_complete:
        return
    rows_by_scope = defaultdict(list)
    for row in index.rows.values():
        rows_by_scope[row.source, row.operator, None].append(row)
        for line, source in list_directions(row):
            rows_by_scope[source, None, line].append(row)
    violations = list(_check_events(index))
    for export in index.record.exports:
        rows = rows_by_scope[export.source, export.operator, export.line]
        violations += _check_export(index, export, rows)
        if export.summary is not None:
            expected = [
                len(rows),
                sum(map(_measure_energy_mwh, rows)),
                sum(row.held_mwh for row in rows),
                sum(row.overlap_mwh for row in rows),
            ]
            if math.dist(export.summary, expected) > _ENERGY_TOLERANCE_MWH:
                scope = export.source, export.operator, export.line
                yield "summary", f"{scope}: {export.summary}, expected {expected}"
    for name, (shift_id, detail) in violations:
        prefix = "_overlap_" if index.is_exempt(index.record.shifts[shift_id]) else ""
        yield prefix + name, f"{shift_id} {detail}"
    replaced_ids = [index.record.shifts[each].request.replaces for each in index.rows]
    replaced_ids = [each for each in replaced_ids if each is not None]
    if len(unique_ids := set(replaced_ids)) < len(replaced_ids):
        yield "replaced_twice", len(replaced_ids) - len(unique_ids)
    for row in index.rows.values():
        if row.reason == "replaced" and row.id not in unique_ids:
            is_exempt = index.is_exempt(index.record.shifts[row.id])
            yield "_overlap_" * is_exempt + "replaced_by_nothing", row


def _measure_energy_mwh(row: Row) -> float:
    duration = min(row.end, row.ended_at or row.end) - max(row.start, row.decided_at)
    return max(duration.total_seconds(), 0) * row.power_kw / 3_600_000


def _check_export(index: RecordIndex, export: Export, final_rows: list[Row]) -> Violations:
    context = f"export of {export.source, export.operator, export.line} at {export.sent:.3f}"
    rows = {row.id: row for row in export.rows}
    if len(rows) < len(export.rows):
        yield "exported_twice", (export.rows[0].id, context)
    for shift_id in rows.keys() - {row.id for row in final_rows}:
        yield "exported_shift_lost", (shift_id, context)
    # A replaced group can serve stale reads until its clients have the manifest.
    is_stale = any(
        loss.region == export.source and loss.start < replaced < export.received < loss.end
        for loss in index.record.losses
        for replaced in index.record.replaced_machines.values()
    )
    for final in final_rows:
        row, history = rows.get(final.id), index.record.shifts[final.id]
        if row is None:
            if history.started < export.sent or export.sent > index.record.drained:
                yield "_stale_export" if is_stale else "export_omits_shift", (final.id, context)
            continue
        if (get_grant(row), row.decided_at) != (get_grant(final), final.decided_at):
            yield "export_changed", (row.id, f"{context}: {row} {final}")
        if abs(row.energy_mwh - _measure_energy_mwh(row)) > 1e-6:
            yield "energy", (row.id, context)
        if row.ended_at is not None:
            if (row.ended_at, row.reason) != (final.ended_at, final.reason):
                yield "exported_ending_changed", (row.id, f"{context}: {row} {final}")
            elif row.released_at is not None and row != final:
                yield "exported_release_changed", (row.id, f"{context}: {row} {final}")
        elif final.ended_at is not None:
            answers = [
                x for x in history.exchanges if x.shift.status in ("cancelling", "cancelled")
            ]
            answered = min((each.received for each in answers), default=math.inf)
            if min(answered, index.record.drained) < export.sent:
                yield "_stale_export" if is_stale else "export_omits_ending", (row.id, context)


def _check_events(index: RecordIndex) -> Violations:
    seen = set()
    for event in index.record.events:
        shift, row = event.shift, index.rows.get(event.shift.id)
        # A shift that is cancelled while undecided has an event, but is not settled.
        if event.attested_line is not None or (row is None and shift.status == "cancelled"):
            continue
        detail = shift.id, f"{shift.status}/{shift.reason} at {event.time}: {row}"
        is_acceptance = shift.status == "accepted"
        moment = row and (row.decided_at if is_acceptance else row.ended_at)
        if moment is not None and abs(moment.timestamp() - event.time) < 0.002:
            seen.add((shift.id, is_acceptance))
        elif shift.reason == "curtailed" and index.is_lost_later(shift.source, event.time):
            yield "_lost_revocation_event", detail
        else:
            yield "event_changed", detail
    for row in index.rows.values():
        if (row.id, True) not in seen or (row.ended_at and (row.id, False) not in seen):
            yield "event_missing", (row.id, f"accepted={(row.id, True) in seen} {row}")
