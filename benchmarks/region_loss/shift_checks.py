"""The answers about one shift agree with each other, and with its final row."""

import math

from benchmarks.region_loss.index import (
    BOOKED_STATUSES,
    RecordIndex,
    Violations,
    get_acceptance,
    get_grant,
)
from benchmarks.region_loss.record import Exchange, ShiftHistory
from cerise.protocol.shifts import parse_id_time_seconds

# The log time of an entry is that of its leader's last pass.
_TIME_TOLERANCE_SECONDS = 0.25
_LATER_STATUSES = {
    "accepted": BOOKED_STATUSES,
    "cancelling": ("cancelling", "cancelled"),
    "cancelled": ("cancelled",),
    "revoked": ("revoked",),
    "refused": ("refused",),
}


def check_record(index: RecordIndex) -> Violations:
    for history in index.record.shifts.values():
        violations = list(_check_answers(index, history))
        if index.is_complete:
            violations += _check_row(index, history)
        for name, detail in violations:
            prefix = "_overlap_" if index.is_exempt(history) else ""
            yield prefix + name, f"{history.request.id} {detail}"
    for loss in index.record.losses if index.is_complete else ():
        yield from (("unfounded_listing", x) for x in loss.listed_ids if x not in index.rows)


def _describe(exchange: Exchange) -> str:
    shift = exchange.shift
    return f"{exchange.kind}@{exchange.sent:.3f}={shift.status}/{shift.reason}"


def _name_change(
    index: RecordIndex, history: ShiftHistory, first: Exchange, second: Exchange
) -> str:
    """Return the name of the check that `second` fails by contradicting `first`."""
    source, status, reason = history.request.source, first.shift.status, first.shift.reason
    lost_regions = {
        loss.region
        for loss in index.record.losses
        if first.sent < loss.end and loss.start < second.received
    }
    is_released = first.kind in ("cancel", "acknowledge")
    is_denial = second.shift.status == "refused" or second.shift.reason == "not_found"
    if index.is_from_replaced_group(second) and not (is_denial and status in BOOKED_STATUSES):
        return "_stale_answer"
    is_unrecorded = (status, reason) == ("refused", "expired") and not first.shift.route
    id_time = parse_id_time_seconds(history.request.id)
    if is_unrecorded and is_denial and index.has_loss(source, id_time, first.received):
        return "_unrecorded_refusal"
    if first.sent < index.record.activated and source in lost_regions and not first.shift.route:
        return "_lost_answer_of_version_5"
    # A peer stores a timeout.
    is_stored = reason == "timeout" and source in lost_regions
    may_be_lost = source in lost_regions or index.is_from_replaced_group(first)
    if status == "refused" and may_be_lost and not is_stored and is_denial:
        return "_lost_refusal"
    if (
        status == "revoked"
        and reason == "curtailed"
        and not is_released
        and second.kind != "acknowledge"
    ):
        return "_lost_revocation" if index.is_lost_later(source, first.sent) else "revocation_lost"
    return f"{status}_became_{second.shift.status}"


def _check_answers(index: RecordIndex, history: ShiftHistory) -> Violations:
    answers = [
        each
        for each in history.exchanges
        if each.shift.status not in ("unknown", "rejected") or each.shift.reason == "not_found"
    ]
    changes = {}
    for position, first in enumerate(answers):
        for second in answers[position + 1 :] if first.shift.status in _LATER_STATUSES else ():
            # A gateway can repeat the notice of a revocation that has been released.
            if second.sent < first.received or second.kind == "notice":
                continue
            is_permitted = second.shift.status in _LATER_STATUSES[first.shift.status]
            if not is_permitted or (
                first.shift.status == "accepted"
                and get_grant(first.shift) != get_grant(second.shift)
            ):
                name = _name_change(index, history, first, second)
                changes.setdefault(name, f"{_describe(first)} {_describe(second)}")
    yield from changes.items()
    # The acknowledgement of a lost curtailment restores it as `region_recovered`.
    curtailed_time = min(
        (each.sent for each in answers if each.shift.reason == "curtailed"), default=math.inf
    )
    for each in answers:
        may_be_restored = curtailed_time < each.received and index.has_loss(
            history.request.source, curtailed_time, each.received
        )
        is_unexpected = each.shift.reason == "line_unconfirmed" or (
            each.shift.reason == "region_recovered" and not may_be_restored
        )
        if is_unexpected and not index.is_in_overlap(history.exchanges[0].sent, each.received):
            yield each.shift.reason, _describe(each)
        if each.shift.status == "forgotten":
            yield "forgotten", _describe(each)


def _check_row(index: RecordIndex, history: ShiftHistory) -> Violations:
    request, exchanges = history.request, history.exchanges
    row, acceptance = index.rows.get(request.id), get_acceptance(history)
    if row is None:
        if acceptance is not None:
            yield "acceptance_not_settled", _describe(acceptance)
        return
    attempts = [each for each in exchanges if each.kind == "request"]
    if all(each.shift.status == "rejected" for each in attempts):
        yield "rejection_had_effect", row
    if refusals := [each for each in exchanges if each.shift.status == "refused"]:
        yield "refusal_settled", _describe(refusals[0])
    if row.status != exchanges[-1].shift.status and exchanges[-1].kind == "lookup":
        yield "final_status", f"{row.status} {_describe(exchanges[-1])}"
    if not (request.min_power_kw or request.power_kw) <= row.power_kw <= request.power_kw or not (
        request.start <= row.start <= (request.latest_start or request.start)
    ):
        yield "grant_outside_terms", row
    if acceptance is not None and get_grant(acceptance.shift) != get_grant(row):
        yield "grant_changed", row
    answers = [each for each in exchanges if each.shift.status in BOOKED_STATUSES]
    answered = min((each.received for each in answers), default=math.inf)
    if not _is_between(row.decided_at.timestamp(), attempts[0].sent, answered):
        yield "acceptance_time", f"{row.decided_at.timestamp()} {attempts[0].sent} {answered}"
    yield from _check_ending(index, history)


def _is_between(time: float, start: float, end: float) -> bool:
    return start - _TIME_TOLERANCE_SECONDS <= time <= end + _TIME_TOLERANCE_SECONDS


def _check_ending(index: RecordIndex, history: ShiftHistory) -> Violations:
    row, exchanges = index.rows[history.request.id], history.exchanges
    if row.status == "cancelling" or (row.status == "revoked" and row.released_at is None):
        yield "left_open", row
    if row.status == "cancelled":
        answers = [x.received for x in exchanges if x.shift.status in ("cancelling", "cancelled")]
        if not _is_between(row.ended_at.timestamp(), history.stopped, min(answers, default=2e9)):
            yield "cancellation_time", f"{row.ended_at.timestamp()} {history.stopped} {answers}"
    if row.released_at is not None:
        answers = [
            each.received
            for each in exchanges
            if each.kind == "acknowledge" and each.shift.status == "revoked"
        ]
        if row.released_at.timestamp() > min(answers, default=2e9) + _TIME_TOLERANCE_SECONDS:
            yield "acknowledgement_lost", f"{row.released_at.timestamp()} {answers}"
    if history.request.replaces is not None:
        base = index.rows.get(history.request.replaces)
        if base is None or base.ended_at is None:
            yield "base_kept", base
        elif base.reason == "replaced" and base.ended_at != row.decided_at:
            yield "replacement_time", f"{base.ended_at} {row.decided_at}"
        elif base.ended_at > row.decided_at:
            yield "base_settled_beside_replacement", f"{base} {row.decided_at}"
