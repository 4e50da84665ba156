"""Checks of the recorded shifts against docs/shifts.md, docs/control-room.md and the disks."""

from collections import Counter
from collections.abc import Iterator

import numpy as np
from msgspec.structs import replace

from cerise.bench.checker.disks import compute_booking_digest
from cerise.bench.checker.history import (
    ENDED_STATUSES,
    RECORDED_STATUSES,
    ShiftHistory,
    is_any,
    overlaps_recovery,
)
from cerise.bench.checker.violations import Violation, report_shifts
from cerise.bench.load.record import NO_GATEWAY, ROUTE_PADDING, Origin, Rows, select_rows
from cerise.config.version_rules import applies_version_7_rules, confirms_cold_start
from cerise.protocol.codes import InvalidField, Kind, Reason, Status

_TEMPORARY_REASONS = (
    *(Reason.OVERLOADED, Reason.NO_LEADER, Reason.CLOCK_AHEAD, Reason.NOT_FOUND, NO_GATEWAY),
)
_MIN_RESTART_SECONDS = 0.3
# A replica that a fault has restarted is ready within this time after the fault's end.
_MAX_RESTART_SECONDS = 60.0
# A busy generator can read one site's rejection after another's later acceptance.
_MAX_DELIVERY_SECONDS = 1.0


def check_responses(history: ShiftHistory) -> Iterator[Violation]:
    """Each copy of a request gets at most one answer, which is about its shift and well-formed."""
    requests, responses = history.record.requests, history.record.responses
    responses = select_rows(responses, responses["request"] >= 0)
    indexes = responses["request"].clip(max=len(requests) - 1)
    is_wrong = responses["request"] != indexes
    for origin, max_counts in ((Origin.GATEWAY, requests["copy_count"]), (Origin.RESULT, 1)):
        counts = np.bincount(
            indexes[responses["origin"] & origin.value > 0], minlength=len(requests)
        )
        is_wrong |= (counts > max_counts)[indexes]
    for field in ("id_high", "number", "marker"):
        is_wrong |= responses[field] != requests[field][indexes]
    yield from report_shifts("answer_identity", responses["number"][is_wrong])

    is_invalid = (responses["reason"] == Reason.INVALID) & (
        responses["validation_error"] != InvalidField.ID_CONFLICT
    )
    is_invalid &= history.observations.is_trace | (requests["replaced_marker"][indexes] > 0)
    is_expected = is_any(responses["status"], *RECORDED_STATUSES, Status.UNKNOWN) | (
        (responses["status"] == Status.REJECTED)
        & (is_invalid | is_any(responses["reason"], *_TEMPORARY_REASONS))
    )
    for fault in history.recoveries:
        is_expected |= (
            (responses["reason"] == Reason.REBUILDING)
            & (requests["source"][indexes] == fault.regions[0])
            & overlaps_recovery(fault, requests["time"][indexes], responses["time"])
        )
    rows = select_rows(responses, ~is_expected)
    is_cold = (rows["status"] == Status.REJECTED) & (rows["reason"] == Reason.REBUILDING)
    is_cold &= _may_follow_restart(history, rows)
    is_isolated = rows["status"] == Status.REJECTED
    is_isolated &= (rows["reason"] == Reason.REGION_UNREACHABLE) & _may_be_isolated(history, rows)
    rows = select_rows(rows, ~(is_cold | is_isolated))
    for violation in report_shifts("answer_status", rows["number"]):
        yield replace(violation, detail=f"{violation.detail}; {_format_status_counts(rows)}")


def _format_status_counts(rows: Rows) -> str:
    """Count the responses by status, reason and invalid field, which may be undefined codes."""
    code_types = {"status": Status, "reason": Reason, "validation_error": InvalidField}
    names = [{x.value: x.name.lower() for x in code_type} for code_type in code_types.values()]
    counts = Counter(zip(*(rows[field].tolist() for field in code_types), strict=True))
    return ", ".join(
        f"{count} " + "/".join(x.get(code, str(code)) for x, code in zip(names, codes, strict=True))
        for codes, count in counts.most_common()
    )


def _may_be_isolated(history: ShiftHistory, rows: Rows) -> Rows:
    """Return which responses may come from a source that reaches no region, under version 7.

    A starved region is isolated without a fault, so the evidence is the source's acceptances. One
    that was requested and answered just before an exchange proves that a peer had voted within
    `prepare_timeout_ms`, however late the responses were read.
    """
    observations = history.observations
    requests = history.record.requests.take(rows["request"], mode="clip")
    may_be_isolated = rows["time"] > observations.details.get("activation_start_time", -np.inf)
    may_be_isolated &= applies_version_7_rules(observations.active_version)
    # The other half is a margin for the leader's timers.
    silence_seconds = observations.topology.reservations.prepare_timeout_ms / 1000 / 2
    has_peer = np.zeros(len(rows), bool)
    for region in np.unique(requests["source"]).tolist():
        is_accepted = (history.shifts["source"] == region) & np.isfinite(history.accept_time)
        numbers = np.flatnonzero(is_accepted)
        numbers = numbers[np.argsort(history.accept_time[numbers])]
        # By the number of acceptances so far, the latest time at which one was requested.
        reserve_times = np.maximum.accumulate(np.append(-np.inf, history.reserve_time[numbers]))
        counts = np.searchsorted(history.accept_time[numbers], requests["time"])
        is_recent = reserve_times[counts] > rows["time"] - silence_seconds
        has_peer |= (requests["source"] == region) & is_recent
    for fault in history.recoveries:
        # A replaced group is isolated while its successor accepts.
        has_peer &= (requests["source"] != fault.regions[0]) | (rows["time"] < fault.start)
    return np.asarray(may_be_isolated & ~has_peer)


def _may_follow_restart(history: ShiftHistory, rows: Rows) -> Rows:
    """Return which responses may come from a cold start, which ends an outage of their source.

    That outage follows a fault of the region. In a record without faults, it may be the cluster's
    start, or any outage if `has_unrecorded_faults`.
    """
    observations, may_follow = history.observations, np.zeros(len(rows), bool)
    if not confirms_cold_start(observations.active_version):
        return may_follow
    sources = history.record.requests["source"].take(rows["request"], mode="clip")
    for region in np.unique(sources).tolist():
        faults = [x for x in observations.faults if region in (x.regions or (region,))]
        times = history.accept_time[history.shifts["source"] == region]
        times = np.sort([observations.start, *times[np.isfinite(times)], np.inf])
        for index in np.flatnonzero(np.diff(times) > _MIN_RESTART_SECONDS):
            starts = [x.start for x in faults if times[index] < x.end + _MAX_RESTART_SECONDS]
            is_startup = index == 0 and np.isfinite(times[1])
            if not observations.faults and (is_startup or observations.has_unrecorded_faults):
                starts = [-np.inf]
            start = max(times[index] + _MIN_RESTART_SECONDS, min(starts, default=np.inf))
            end = times[index + 1] + _MAX_DELIVERY_SECONDS
            may_follow |= (sources == region) & (start < rows["time"]) & (rows["time"] < end)
    return may_follow


def check_grants(history: ShiftHistory) -> Iterator[Violation]:
    """A shift gets one of the choices that its request permits, and every report names that one."""
    for rows in (history.responses, history.stored)[: 1 + (history.record.stored is not None)]:
        rows = select_rows(rows, is_any(rows["status"], Status.ACCEPTED, Status.REVOKED))
        shifts = select_rows(history.shifts, rows["number"])
        is_wrong = ~_is_route_connected(history, rows)
        for field in ("id_high", "site_key", "source", "interval_count"):
            is_wrong |= rows[field] != shifts[field]
        min_kw = np.where(shifts["min_power_kw"], shifts["min_power_kw"], shifts["power_kw"])
        is_wrong |= (rows["power_kw"] < min_kw) | (rows["power_kw"] > shifts["power_kw"])
        delays = rows["start"] - shifts["start"]
        is_wrong |= (delays < 0) | (delays > shifts["max_delay"])
        is_offered = rows["destination"] == shifts["destination"]
        has_sink = history.has_sink[rows["number"]]
        alternative_counts = shifts["alternative_count"] * ~has_sink
        for index, regions in enumerate(shifts["alternatives"].T):
            is_offered |= (rows["destination"] == regions) & (index < alternative_counts)
        if history.observations.sink_name:
            numbers = shifts["alternatives"][:, :2] @ [1, 256]
            is_wrong |= rows["sink_number"] != numbers * has_sink
        grants = select_rows(history.grants, rows["number"])
        is_changed = (rows["route"] != grants["route"]).any(axis=1)
        for field in ("power_kw", "start"):
            is_changed |= rows[field] != grants[field]
        is_wrong |= ~is_offered | (is_changed & (grants["status"] == Status.ACCEPTED))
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
    responses, final_status = history.responses, history.final_status
    was_refused = np.isfinite(history.get_response_times(Status.REFUSED))
    end_time = history.end_time
    was_booked = np.isfinite(history.accept_time) | np.isfinite(end_time)
    was_granted = np.isfinite(history.accept_time)
    was_granted |= np.isfinite(history.get_response_times(Status.REVOKED))
    has_two_decisions = (was_refused & was_booked) | (history.was_expired & was_granted)
    yield from report_shifts("one_decision", np.flatnonzero(has_two_decisions))
    cancelled_time = history.get_response_times(Status.CANCELLING, Status.CANCELLED)
    is_cancelled = final_status == Status.CANCELLED
    is_unrequested = (cancelled_time < history.cancel_time) | (
        is_cancelled & np.isinf(history.cancel_time)
    )
    yield from report_shifts("unrequested_cancellation", np.flatnonzero(is_unrequested))

    responses = select_rows(responses, responses["request"] >= 0)
    sent_time = history.record.requests["time"].take(responses["request"], mode="clip")
    numbers, status = responses["number"], responses["status"]
    is_stale = (status == Status.ACCEPTED) & (history.durable_end_time[numbers] < sent_time)
    # The client library must not return an acceptance after it has reported the revocation.
    is_library = responses["origin"] & Origin.LIBRARY.value > 0
    was_stopped = history.acknowledge_time[numbers] < responses["time"]
    is_stale |= (status == Status.ACCEPTED) & is_library & was_stopped
    is_stale |= is_any(responses["reason"], Reason.NOT_FOUND, Reason.INVALID) & (
        history.get_response_times(*RECORDED_STATUSES)[numbers] < sent_time
    )
    # A source that has lost a cancellation asks the other regions to release the shift again.
    final_times = history.get_response_times(Status.CANCELLED, is_included=~history.may_be_lost)
    is_stale |= (status == Status.CANCELLING) & (final_times[numbers] < sent_time)
    kinds = history.record.requests["kind"].take(responses["request"], mode="clip")
    if history.keeps_final_answers:
        is_acknowledgement = (kinds == Kind.ACKNOWLEDGE_REVOCATION) & (
            end_time[numbers] < sent_time
        )
        is_stale |= is_acknowledgement & (status == Status.ACCEPTED)
    yield from report_shifts("stale_answer", numbers[is_stale])
    is_cancellation = kinds == Kind.CANCEL
    is_ignored = (
        is_cancellation & (status == Status.ACCEPTED) & (responses["reason"] != Reason.EXPIRED)
    )
    yield from report_shifts("ignored_cancellation", numbers[is_ignored])


def check_stored_shifts(history: ShiftHistory) -> Iterator[Violation]:
    """After the run, each source region lists exactly what its answers said."""
    record, final_status = history.record, history.final_status
    is_kept = is_any(final_status, Status.ACCEPTED, *ENDED_STATUSES)
    yield from report_shifts(
        "acceptance_lost", np.flatnonzero(np.isfinite(history.accept_time) & ~is_kept)
    )
    was_refused = np.isfinite(history.get_response_times(Status.REFUSED))
    has_power = np.zeros(history.size, bool)
    has_power[history.stored["number"]] = history.stored["power_kw"] > 0
    was_refused |= history.was_expired & has_power
    yield from report_shifts("refusal_booked", np.flatnonzero(was_refused & is_kept))
    has_ended = np.isfinite(history.end_time)
    is_booked = final_status == Status.ACCEPTED
    yield from report_shifts(
        "cancellation_lost", np.flatnonzero(is_booked & np.isfinite(history.durable_end_time))
    )
    is_open = np.isin(final_status, (Status.PENDING, Status.CANCELLING)) & (
        record.stored is not None
    )
    yield from report_shifts("shift_left_open", np.flatnonzero(is_open))
    is_untold = (final_status == Status.REVOKED) & ~has_ended
    yield from report_shifts("revocation_not_delivered", np.flatnonzero(is_untold))

    requests = record.requests
    is_rejected = history.get_response_field("status", history.result_indexes) == Status.REJECTED
    rows = history.stored if record.stored is None else record.stored
    has_cause = np.zeros(len(rows), bool)
    for kind, is_possible in (
        (Kind.RESERVE, True),
        (Kind.CANCEL, rows["status"] == Status.CANCELLED),
    ):
        was_sent = np.zeros(history.size + 1, bool)
        may_have_effect = (requests["kind"] == kind) & (requests["copy_count"] > 0) & ~is_rejected
        was_sent[requests["number"][may_have_effect]] = True
        has_cause |= is_possible & was_sent.take(rows["number"], mode="clip")
    yield from report_shifts("rejection_had_effect", rows["number"][~has_cause])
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
            is_on_route = history.is_on_route(history.grants, region)
            is_missing = (history.accept_time < audit_time) & is_on_route
            is_missing[numbers[numbers < history.size]] = False
            yield from report_shifts("not_on_majority", np.flatnonzero(is_missing))
    digests = record.observations.disk_digests
    for index, each in enumerate(record.observations.topology.regions if digests else ()):
        expected = compute_booking_digest(history.stored, index)
        actual = [digests.get(f"{each.name}-replica-{slot}") for slot in range(each.replica_count)]
        if actual.count(expected) <= each.replica_count // 2:
            yield Violation("disks_differ", 1, f"{each.name}: {actual}, expected {expected}")
