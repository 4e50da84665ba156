"""Lines keep their settings, and the loads that sites run fit them."""

import math
from collections import defaultdict

from benchmarks.region_loss.deployment import LIMIT_KW, OPERATORS
from benchmarks.region_loss.index import (
    RecordIndex,
    Violations,
    get_acceptance,
    list_directions,
    list_intervals,
)
from benchmarks.region_loss.record import Change, Direction, LineReading


def _select_changes(
    index: RecordIndex, direction: Direction, kind: str, interval: int = 0, subject: str = ""
) -> list[Change]:
    return [
        each
        for each in index.changes[direction]
        if (each.kind, each.subject) == (kind, subject)
        and each.intervals[0] <= interval < each.intervals[1]
        and each.status != "refused"
    ]


def _list_values(changes: list[Change], initial: int | None, start: float, end: float) -> list:
    """Return each value that may have been in force at some time from `start` to `end`."""
    values = [initial]
    for change in changes:
        if change.received <= start:
            values = [change.value]
        elif change.sent <= end:
            values.append(change.value)
    return values


def check_record(index: RecordIndex) -> Violations:
    for reading in index.record.readings:
        yield from _check_reading(index, reading)
    yield from _check_loads(index)
    yield from _check_admissions(index)


def _check_reading(index: RecordIndex, reading: LineReading) -> Violations:
    direction, times = reading.direction, (reading.sent, reading.received)
    prefix = "_overlap_" if index.is_in_overlap(0, reading.received) else ""
    context = f"{direction} at {reading.sent:.3f}"
    if reading.is_unconfirmed and not index.is_in_overlap(*times):
        yield "unconfirmed", context
    for operator in OPERATORS:
        changes = _select_changes(index, direction, "quota", subject=operator)
        if reading.quotas_kw.get(operator) not in _list_values(changes, None, *times):
            yield prefix + "quota_lost", f"{context}: {reading.quotas_kw}"
    for interval, (limit_kw, is_closed, booked_kw, held_kw) in reading.cells.items():
        detail = f"{context}, interval {interval}: {reading.cells[interval]}"
        for kind, initial, value in ("limit", LIMIT_KW, limit_kw), ("closure", 0, is_closed):
            changes = _select_changes(index, direction, kind, interval)
            if value not in _list_values(changes, initial, *times):
                yield f"{prefix}{kind}_lost", detail
        if booked_kw + held_kw > limit_kw:
            yield prefix + "applied_limit_exceeded", detail
        if reading.sent > index.record.drained and index.is_complete:
            expected_kw = sum(
                row.power_kw
                for row in index.rows.values()
                if row.status == "accepted"
                and interval in list_intervals(row)
                and direction in list_directions(row)
            )
            if (booked_kw, held_kw) != (expected_kw, 0):
                yield "line_total", f"{detail}, expected {expected_kw}"


def _check_loads(index: RecordIndex) -> Violations:
    """A load runs from the site's `accepted` until it stops, or an owner attests that it has."""
    steps = defaultdict(list)
    for history in index.record.shifts.values():
        if (acceptance := get_acceptance(history)) is None:
            continue
        for direction in list_directions(acceptance.shift):
            attestations = _select_changes(index, direction, "attestation", subject=history.site)
            stopped = min(
                [history.stopped]
                + [each.sent for each in attestations if each.received > history.exchanges[0].sent]
            )
            for interval in list_intervals(acceptance.shift) if history.started < stopped else ():
                power_kw = acceptance.shift.power_kw
                steps[direction, interval] += [(history.started, power_kw), (stopped, -power_kw)]
    for (direction, interval), changes_kw in steps.items():
        limits, load_kw = _select_changes(index, direction, "limit", interval), 0
        for time, change_kw in sorted(changes_kw + [(each.received, 0) for each in limits]):
            load_kw += change_kw
            limit_kw = max(_list_values(limits, LIMIT_KW, time, time))
            # Until its site has looked it up, a shift that its whole route lost is not counted.
            if load_kw > limit_kw and time < math.inf and not index.is_in_overlap(time, time):
                yield "overload", f"{direction} {interval} at {time:.3f}: {load_kw} > {limit_kw}"
                break


def _check_admissions(index: RecordIndex) -> Violations:
    """No new shift passes a closure, or exceeds a quota together with the operator's others."""
    running = defaultdict(list)
    histories = [x for x in index.record.shifts.values() if x.started < math.inf]
    for history in sorted(histories, key=lambda each: each.started):
        shift, operator = get_acceptance(history).shift, history.site.split("/")[0]
        times = min(each.sent for each in history.exchanges), history.started
        for direction in list_directions(shift):
            quotas = _select_changes(index, direction, "quota", subject=operator)
            quotas_kw = _list_values(quotas, None, *times)
            for interval in list_intervals(shift):
                others = running[direction, interval, operator]
                others[:] = [each for each in others if each[1] > times[0]]
                load_kw = sum(kw for start, end, kw in others if start < times[0] < times[1] < end)
                if not _select_changes(index, direction, "attestation", subject=history.site):
                    others.append((history.started, history.stopped, shift.power_kw))
                if history.request.replaces is not None:
                    continue
                closures = _select_changes(index, direction, "closure", interval)
                if all(_list_values(closures, 0, *times)):
                    yield "closure_ignored", f"{shift.id} {direction} {interval}"
                if None not in quotas_kw and load_kw + shift.power_kw > max(quotas_kw):
                    yield "quota_exceeded", f"{shift.id} {direction} {interval}"
