"""Checks of the recorded shifts against docs/shifts.md, docs/control-room.md and the disks."""

from collections.abc import Iterator

import numpy as np

from cerise.bench.faults.disks import compute_booking_digest
from cerise.bench.faults.record import ROUTE_PADDING, Record, Rows, select_rows
from cerise.bench.faults.violations import Violation, report_shifts
from cerise.protocol.codes import Kind, Reason, Status

_REQUEST_FIELDS = ("id_high", "site_key", "source", "power_kw", "start", "interval_count")
_ENDED_STATUSES = (Status.CANCELLING, Status.CANCELLED, Status.REVOKED)
_RECORDED_STATUSES = (Status.ACCEPTED, Status.REFUSED, *_ENDED_STATUSES)
_TEMPORARY_REASONS = (Reason.OVERLOADED, Reason.NO_LEADER, Reason.CLOCK_AHEAD, Reason.NOT_FOUND)


class ShiftHistory:
    """A record, with arrays by shift number. A time is infinite if the event never happened."""

    def __init__(self, record: Record) -> None:
        self.record = record
        requests, answers = record.requests, record.answers
        self.size = int(requests["number"].max(initial=0)) + 1
        marker = record.observations.marker
        # The load also acknowledges revocations that an interrupted run left behind.
        is_own = (answers["marker"] == marker) & (answers["number"] < self.size)
        self.answers = answers if is_own.all() else select_rows(answers, is_own)
        is_sent = (requests["is_sent"] == 1) & (requests["marker"] == marker)
        is_reservation = is_sent & (requests["kind"] == Kind.RESERVE)
        self.reserve_time = self._get_first_times(requests, is_reservation)
        self.cancel_time, self.acknowledge_time = (
            self._get_first_times(requests, is_sent & (requests["kind"] == kind))
            for kind in (Kind.CANCEL, Kind.ACKNOWLEDGE_REVOCATION)
        )
        indexes = np.zeros(self.size, np.int64)
        indexes[requests["number"][is_reservation]] = np.flatnonzero(is_reservation)
        # Each shift's request, which is meaningless if `reserve_time` is infinite.
        self.shifts = select_rows(requests, indexes)
        self.accept_time = self.get_answer_times(Status.ACCEPTED)
        accepted = select_rows(self.answers, self.answers["status"] == Status.ACCEPTED)
        self.routes = np.full((self.size, 10), ROUTE_PADDING, np.uint8)
        self.routes[accepted["number"]] = accepted["route"]
        self.stored = select_rows(record.stored, record.stored["number"] < self.size)
        self.final_status = np.zeros(self.size, np.uint8)
        self.final_status[self.stored["number"]] = self.stored["status"]

    def get_answer_times(self, *statuses: Status) -> Rows:
        """Return when each shift was first reported with one of `statuses`."""
        return self._get_first_times(self.answers, np.isin(self.answers["status"], statuses))

    def _get_first_times(self, rows: Rows, selection: Rows) -> Rows:
        times = np.full(self.size, np.inf)
        np.minimum.at(times, rows["number"][selection], rows["time"][selection])
        return times


def check_answers(history: ShiftHistory) -> Iterator[Violation]:
    """Each request gets at most one answer, which is about its shift and is well-formed."""
    requests, answers = history.record.requests, history.record.answers
    answers = select_rows(answers, answers["request"] >= 0)
    indexes = answers["request"].clip(max=len(requests) - 1)
    is_wrong = (answers["request"] != indexes) | (np.bincount(indexes)[indexes] > 1)
    for field in ("id_high", "number", "marker"):
        is_wrong |= answers[field] != requests[field][indexes]
    yield from report_shifts("answer_identity", answers["number"][is_wrong])
    status = answers["status"]
    is_expected = np.isin(status, (*_RECORDED_STATUSES, Status.UNKNOWN)) | (
        (status == Status.REJECTED) & np.isin(answers["reason"], _TEMPORARY_REASONS)
    )
    yield from report_shifts("answer_status", answers["number"][~is_expected])
    for rows in (history.answers, history.stored):
        rows = select_rows(rows, np.isin(rows["status"], (Status.ACCEPTED, Status.REVOKED)))
        is_wrong = ~_is_route_connected(history, rows)
        for field in (*_REQUEST_FIELDS, "destination"):
            is_wrong |= rows[field] != history.shifts[field][rows["number"]]
        was_accepted = np.isfinite(history.accept_time[rows["number"]])
        is_wrong |= was_accepted & (rows["route"] != history.routes[rows["number"]]).any(axis=1)
        yield from report_shifts("shift_fields", rows["number"][is_wrong])


def _is_route_connected(history: ShiftHistory, rows: Rows) -> Rows:
    ends = np.full((256, 2), -1, np.int8)
    for index, line in enumerate(history.record.observations.topology.lines):
        ends[2 * index], ends[2 * index + 1] = line.region_indexes, line.region_indexes[::-1]
    region = rows["source"].astype(np.int8)
    is_connected = np.ones(len(rows), bool)
    for directions in rows["route"].T:
        is_hop = directions != ROUTE_PADDING
        if is_hop.any():
            is_connected &= ~is_hop | (ends[directions, 0] == region)
            region = np.where(is_hop, ends[directions, 1], region)
    return np.asarray(is_connected & (region == rows["destination"]))


def check_decisions(history: ShiftHistory) -> Iterator[Violation]:
    """An ID has one decision, and no answer is older than one that preceded its request."""
    answers, final_status = history.answers, history.final_status
    was_refused = np.isfinite(history.get_answer_times(Status.REFUSED))
    end_time = history.get_answer_times(*_ENDED_STATUSES)
    was_booked = np.isfinite(history.accept_time) | np.isfinite(end_time)
    yield from report_shifts("one_decision", np.flatnonzero(was_refused & was_booked))
    cancelled_time = history.get_answer_times(Status.CANCELLING, Status.CANCELLED)
    is_cancelled = final_status == Status.CANCELLED
    is_unrequested = (cancelled_time < history.cancel_time) | (
        is_cancelled & np.isinf(history.cancel_time)
    )
    yield from report_shifts("unrequested_cancellation", np.flatnonzero(is_unrequested))

    answers = select_rows(answers, answers["request"] >= 0)
    sent_time = history.record.requests["time"].take(answers["request"], mode="clip")
    numbers, status = answers["number"], answers["status"]
    is_stale = (status == Status.ACCEPTED) & (end_time[numbers] < sent_time)
    is_stale |= (answers["reason"] == Reason.NOT_FOUND) & (
        history.get_answer_times(*_RECORDED_STATUSES)[numbers] < sent_time
    )
    is_stale |= (status == Status.CANCELLING) & (
        history.get_answer_times(Status.CANCELLED)[numbers] < sent_time
    )
    yield from report_shifts("stale_answer", numbers[is_stale])


def check_stored_shifts(history: ShiftHistory) -> Iterator[Violation]:
    """After the run, each source region lists exactly what its answers said."""
    record, final_status = history.record, history.final_status
    is_kept = np.isin(final_status, (Status.ACCEPTED, Status.CANCELLED, Status.REVOKED))
    yield from report_shifts(
        "acceptance_lost", np.flatnonzero(np.isfinite(history.accept_time) & ~is_kept)
    )
    was_refused = np.isfinite(history.get_answer_times(Status.REFUSED))
    yield from report_shifts("refusal_booked", np.flatnonzero(was_refused & is_kept))
    has_ended = np.isfinite(history.get_answer_times(*_ENDED_STATUSES))
    is_booked = final_status == Status.ACCEPTED
    yield from report_shifts("cancellation_lost", np.flatnonzero(has_ended & is_booked))
    is_open = np.isin(final_status, (Status.PENDING, Status.CANCELLING))
    yield from report_shifts("shift_left_open", np.flatnonzero(is_open))
    is_untold = (final_status == Status.REVOKED) & ~has_ended
    yield from report_shifts("revocation_not_delivered", np.flatnonzero(is_untold))

    may_have_effect = (record.requests["is_sent"] == 1) & (record.requests["kind"] != Kind.LOOKUP)
    rejections = record.answers["request"][record.answers["status"] == Status.REJECTED]
    may_have_effect[rejections.clip(max=len(may_have_effect) - 1)] = False
    numbers = record.stored["number"]
    may_exist = np.zeros(history.size + 1, bool)
    may_exist[record.requests["number"][may_have_effect]] = True
    is_wrong = ~may_exist[numbers.clip(max=history.size)]
    yield from report_shifts("rejection_had_effect", numbers[is_wrong])
    yield from report_shifts(
        "listed_twice", np.flatnonzero(np.bincount(history.stored["number"]) > 1)
    )


def check_disks(history: ShiftHistory) -> Iterator[Violation]:
    """Acceptances are on a majority of the disks.

    Each crash covers every region of the route. The final digests cover its two ends.
    """
    record = history.record
    for audit_time, numbers_by_region in record.disk_audits:
        for region, numbers in enumerate(numbers_by_region):
            line_indexes = [
                index
                for index, line in enumerate(record.observations.topology.lines)
                if region in line.region_indexes
            ]
            is_on_route = np.isin(history.routes // 2, line_indexes).any(axis=1)
            is_missing = (history.accept_time < audit_time) & is_on_route
            is_missing[numbers[numbers < history.size]] = False
            yield from report_shifts("not_on_majority", np.flatnonzero(is_missing))
    digests = record.observations.disk_digests
    for index, each in enumerate(record.observations.topology.regions if digests else ()):
        expected = compute_booking_digest(record.stored, index)
        actual = [digests.get(f"{each.name}-replica-{slot}") for slot in range(each.replica_count)]
        if actual.count(expected) <= each.replica_count // 2:
            yield Violation("disks_differ", 1, f"{each.name}: {actual}, expected {expected}")
