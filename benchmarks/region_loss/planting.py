"""Plants one wrong answer at a time in a correct record, to show that the checks can fail."""

from collections.abc import Iterator
from datetime import timedelta

import msgspec
from msgspec.structs import replace

from benchmarks.region_loss.checks import find_violations
from benchmarks.region_loss.index import RecordIndex, get_acceptance, list_directions
from benchmarks.region_loss.record import Change, Record, ShiftHistory


def _find_shift(record: Record, status: str, reason: str | None = None) -> ShiftHistory:
    return next(
        each
        for each in record.shifts.values()
        if get_acceptance(each)
        and each.request.replaces is None
        and each.started < each.stopped
        and (each.exchanges[-1].shift.status, each.exchanges[-1].shift.reason) == (status, reason)
    )


def _plant_errors(record: Record) -> Iterator[str]:
    """Plant a further error in `record`, and yield the check that must find it."""
    export = next(x for x in record.exports if x.summary and x.line and x.rows)
    export.rows.pop()
    yield "export_omits_shift"
    export.summary[1] += 0.001
    yield "summary"
    export.rows[0] = replace(export.rows[0], power_kw=1)
    yield "export_changed"
    rows = RecordIndex(record).rows
    cancelled = _find_shift(record, "cancelled")
    last, acceptance = cancelled.exchanges[-1], get_acceptance(cancelled)
    last.shift = acceptance.shift
    yield "cancelled_became_accepted"
    rows[cancelled.request.id].decided_at -= timedelta(seconds=1)
    yield "acceptance_time"
    rows[cancelled.request.id].ended_at += timedelta(seconds=30)
    yield "cancellation_time"
    rows[_find_shift(record, "revoked", "replaced").request.id].ended_at += timedelta(seconds=1)
    yield "replacement_time"
    refused = next(x for x in record.shifts.values() if x.exchanges[0].shift.status == "refused")
    refused.exchanges[0].shift = acceptance.shift
    yield "acceptance_not_settled"
    direction = list_directions(acceptance.shift)[0]
    record.changes.append(Change(direction, "closure", 0, 1, status="applied", received=0))
    yield "closure_ignored"
    operator = cancelled.site.split("/")[0]
    record.changes.append(Change(direction, "quota", 0, 1, (0, 2**31), operator, "applied", 0))
    yield "quota_exceeded"
    for history in record.shifts.values():
        history.stopped += 5
    yield "overload"
    record.changes = [each for each in record.changes if each.kind != "limit"]
    yield "limit_lost"
    record.events = [each for each in record.events if each.shift.status != "cancelled"]
    yield "event_missing"


def check_planted_errors(record: Record) -> bool:
    """Return whether each error adds a violation of its check."""
    record = msgspec.msgpack.decode(msgspec.msgpack.encode(record), type=Record)
    previous, is_each_found = find_violations(record), True
    for name in _plant_errors(record):
        violations = find_violations(record)
        is_found = len(violations[name]) > len(previous[name])
        print(f"planted {name}: {'found' if is_found else 'NOT FOUND'}")
        previous, is_each_found = violations, is_each_found and is_found
    return is_each_found
