"""Checks a line change before it can enter the log, where it would stay for good."""

import re

from cerise.config.topology import MAX_OPERATOR_COUNT
from cerise.errors import InputError, UnavailableError
from cerise.protocol.changes import remove_sender
from cerise.protocol.codes import (
    INTERVAL_MS,
    MAX_POWER_KW,
    SINK_COUNTER_BASE,
    SITE_INDEX_BITS,
    TIMESTAMP_COUNTER_BITS,
)
from cerise.protocol.control import (
    MAX_PRICE,
    AcknowledgeSite,
    AttestStopped,
    ConfirmLimits,
    LimitSetting,
    LineChange,
    OfferSink,
    SetClosed,
    SetLimit,
    SetQuota,
    SetSchedule,
)
from cerise.protocol.sink_names import compute_counter, normalize_name
from cerise.protocol.sinks import CONTRACT_PATTERN
from cerise.reservations.state.audit_trail import VersionedRecord
from cerise.reservations.state.limit_rows import identify_change
from cerise.reservations.state.line_settings import (
    LIMIT_SUBJECT,
    PRICE_SUBJECT,
    SinkTerms,
    convert_to_update,
)
from cerise.reservations.state.lines import MAX_CHANGE_COUNT, OwnedLines
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.state.step_function import NO_VERSION, UNBOUNDED_INTERVAL

MAX_TEXT_LENGTH = 500
# More than a year of 5-minute steps.
MAX_STEP_COUNT = 120_000
# For each operator and region. Every snapshot copies 48 KiB of each sink.
MAX_OWNED_SINK_COUNT = 32
_MAX_INTERVAL = 2**32 - 1


def check_range(name: str, value: int | None, minimum: int, maximum: int) -> None:
    if value is not None and not minimum <= value <= maximum:
        raise InputError(f"{name}={value} is out of range; use {minimum} to {maximum}")


def check_texts(change: LineChange) -> None:
    for name in ("change_id", "actor", "reason"):
        check_range(f"length of {name}", len(getattr(change, name)), 0, MAX_TEXT_LENGTH)


def check_limit_form(change: LimitSetting) -> None:
    """Raise InputError if no entry can hold `change`, even as an invalid one."""
    if isinstance(change, OfferSink):
        for name in ("name", "contract", "operator_indexes"):
            check_range(f"length of {name}", len(getattr(change, name) or ()), 0, MAX_TEXT_LENGTH)
    if change.cap and change.curtail:
        raise InputError("cap and curtail exclude each other; set one of them")
    if isinstance(change, SetSchedule):
        for document, _ in ((change.document, 0), *change.documents):
            check_range("length of document", len(document), 0, MAX_TEXT_LENGTH)
        previous_end = 0
        for start, end, limit_kw in change.steps:
            if not previous_end <= start < end or limit_kw > MAX_POWER_KW:
                raise InputError(
                    f"the step {start, end, limit_kw} is empty, overlaps an earlier one or exceeds "
                    f"{MAX_POWER_KW} kW; send sorted, disjoint steps"
                )
            previous_end = end
    elif change.schedule is not None:
        raise InputError("schedule is only set in the audit trail; omit it")


def check_regions_restored(change: LineChange, machine: StateMachine) -> None:
    """Raise UnavailableError if the unconfirmed direction may lack the shifts of a region.

    Every region that the rebuild has read may have been recovered from before that one's addition.
    """
    lines, known_count = machine.lines, len(machine.streams.epochs)
    if not lines.is_unconfirmed(change.direction):
        return
    if change.region_count > known_count:
        raise UnavailableError(
            f"the recovered region knows {known_count} of the {change.region_count} regions; "
            "give its nodes the latest manifest with `cerise member install`"
        )
    if machine.get_register("added_mask") != 0:
        raise UnavailableError(
            "the region is rebuilding its bookings from an added region; repeat the change"
        )


def check_change(change: LineChange, lines: OwnedLines) -> None:
    """Raise InputError unless `change` can be applied."""
    check_texts(change)
    if change.direction >= SINK_COUNTER_BASE or isinstance(change, OfferSink):
        _check_sink_change(change, lines)
    elif change.direction not in lines.initial_limits_kw:
        raise InputError(
            f"direction={change.direction} is not exported by this region; "
            "send the change to the region at the start of the direction"
        )
    if isinstance(change, AcknowledgeSite | AttestStopped) and not lines.is_line(change.direction):
        raise InputError(
            "only a line takes an attestation or acknowledgement; make it on the shift's line, "
            "which frees that line's interfaces too"
        )
    if isinstance(change, ConfirmLimits) and change.recovery_epoch != lines.get_recovery_epoch():
        raise InputError(
            f"recovery_epoch={change.recovery_epoch} is not the region's latest recovery; check "
            f"the line's limits again, then use recovery_epoch={lines.get_recovery_epoch()}"
        )
    known = lines.records.get(change.change_id)
    if known is not None:
        if identify_change(known.change) != identify_change(change) and not change.preview:
            raise InputError(f"change_id={change.change_id!r} names another change; use a new ID")
        return
    if lines.is_dropped(change):
        raise InputError(
            f"change_id={change.change_id!r} was committed before, and has left the audit trail; "
            "see `cerise line show`, and use a new ID to apply the change again"
        )
    if isinstance(change, SetSchedule):
        _check_schedule(change, lines)
        return
    if isinstance(change, AcknowledgeSite):
        check_range("site_key", change.site_key, 0, (MAX_OPERATOR_COUNT << SITE_INDEX_BITS) - 1)
        return
    if isinstance(change, AttestStopped):
        check_range("operator_index", change.operator_index, 0, MAX_OPERATOR_COUNT - 1)
        check_range("site_index", change.site_index, 0, (1 << SITE_INDEX_BITS) - 1)
        return
    if isinstance(change, SetQuota):
        check_range("operator_index", change.operator_index, 0, MAX_OPERATOR_COUNT - 1)
        check_range("quota_kw", change.quota_kw, 0, MAX_POWER_KW)
    elif not isinstance(change, ConfirmLimits):
        _check_range_change(change, lines.current_interval)
    _check_capacity(change, lines)


def _check_sink_change(change: LineChange, lines: OwnedLines) -> None:
    sink = lines.settings.sinks.get(change.direction)
    if isinstance(change, ConfirmLimits) and sink is not None:
        return
    if not isinstance(change, OfferSink):
        raise InputError("the sink is unknown, or takes no such change; see `cerise sink list`")
    name = change.name
    if normalize_name(name) != name or compute_counter(name) != change.direction:
        raise InputError(f"direction={change.direction} is not that of sink={name!r}")
    check_range("price", change.price, -MAX_PRICE, MAX_PRICE)
    for operator_index in change.operator_indexes or ():
        check_range("operator_index", operator_index, 0, MAX_OPERATOR_COUNT - 1)
    if re.fullmatch(CONTRACT_PATTERN, change.contract or "") is None:
        raise InputError(
            "contract is invalid; use up to 64 ASCII letters, digits, spaces and ._:/#-, starting "
            "with a letter or digit"
        )
    has_bounded_price = change.price is not None and change.end_interval is not None
    if (
        has_bounded_price
        and change.limit_kw > 0
        and lines.settings.count_steps(change.direction, PRICE_SUBJECT) >= MAX_STEP_COUNT
    ):
        raise InputError(
            f"the sink has {MAX_STEP_COUNT} prices; replace the far ones by an offer without an end"
        )
    if sink is not None:
        _check_same_terms(change, sink)
        return
    if change.limit_kw == 0:
        raise InputError(
            f"this region has no sink={name!r} to withdraw; see its name and region in "
            "`cerise sink list`, or offer a power above 0"
        )
    owners = [each.owner_index for each in lines.settings.sinks.values()]
    if change.direction == SINK_COUNTER_BASE:
        raise InputError(f"sink={name!r} would get a reserved number; choose another name")
    if owners.count(change.owner_index) >= MAX_OWNED_SINK_COUNT:
        raise InputError(
            f"the operator has {MAX_OWNED_SINK_COUNT} sinks in this region; offer one of those"
        )


def _check_same_terms(offer: OfferSink, sink: SinkTerms) -> None:
    if (sink.name, sink.owner_index) != (offer.name, offer.owner_index):
        raise InputError(
            f"sink={offer.name!r} or its number is taken in this region; choose another name"
        )
    for field in ("operator_indexes", "contract"):
        if getattr(offer, field) not in (None, getattr(sink, field)):
            raise InputError(
                f"the {field.replace('_indexe', '')} of sink {sink.name} cannot change; repeat or "
                "omit them, or offer a sink with another name"
            )


def _check_schedule(change: SetSchedule, lines: OwnedLines) -> None:
    if change.end_interval <= lines.current_interval:
        raise InputError("every step of the schedule has ended; load a current one")
    revisions = [
        (document, revision)
        for key, revision in change.list_revisions()
        for document in (remove_sender(key), key)
    ]
    highest = lines.settings.trail.find_revisions(change.direction, dict(revisions))
    for document, revision in revisions:
        if highest[document] > revision:
            raise InputError(
                f"revision {revision} of document {document!r} is superseded by "
                f"revision {highest[document]}; load that one or a later one"
            )
    if lines.settings.count_steps(change.direction, LIMIT_SUBJECT) >= MAX_STEP_COUNT:
        raise InputError(
            f"the direction's schedule has {MAX_STEP_COUNT} steps; clear its far end with "
            "`cerise line set-limit --start`"
        )


def _check_range_change(change: SetLimit | SetClosed, current_interval: int) -> None:
    if isinstance(change, SetLimit):
        check_range("limit_kw", change.limit_kw, 0, MAX_POWER_KW)
    check_range("start_interval", change.start_interval, 0, _MAX_INTERVAL)
    first_interval = max(change.start_interval or 0, current_interval)
    if change.end_interval is not None and change.end_interval <= first_interval:
        raise InputError(
            f"the change's end (end_interval={change.end_interval}) is in the past or not after "
            "its start; choose a later end"
        )
    check_range("end_interval", change.end_interval, 0, _MAX_INTERVAL)


def _check_capacity(change: LineChange, lines: OwnedLines) -> None:
    """Raise InputError if `change` would grow a full direction, unless it only restricts it."""
    timestamp = lines.current_interval * INTERVAL_MS << TIMESTAMP_COUNTER_BITS
    update = convert_to_update(VersionedRecord(change, timestamp, version=NO_VERSION))
    ((direction, subject, (step,)),) = update.functions
    if not lines.is_replicated and lines.settings.trail.count_records(change) >= MAX_CHANGE_COUNT:
        message = (
            f"the direction holds {MAX_CHANGE_COUNT} line changes, and takes only those that "
            "restrict it; run `cerise member activate`, then repeat it with a new change_id"
        )
    elif step.end < UNBOUNDED_INTERVAL and (
        lines.settings.count_steps(direction, subject) >= MAX_STEP_COUNT
    ):
        message = (
            f"the direction's schedule has {MAX_STEP_COUNT} steps, and takes only changes that "
            "restrict it or have no end; clear its far end with such a change"
        )
    else:
        return
    if isinstance(change, ConfirmLimits):
        is_needed = lines.is_unconfirmed(direction)
    else:
        is_needed = not lines.is_relaxed(direction, subject, step)
    if not is_needed:
        raise InputError(message)
