"""Changes to a line direction as users state them. The HTTP API takes the same fields."""

import time
from datetime import datetime
from itertools import pairwise
from typing import Annotated, Any, Literal, get_args

import msgspec

from cerise.config.topology import MAX_OPERATOR_COUNT, Topology
from cerise.config.units import format_time
from cerise.errors import InputError
from cerise.protocol import control
from cerise.protocol.codes import INTERVAL_SECONDS, MAX_POWER_KW, SITE_INDEX_BITS
from cerise.protocol.shifts import MAX_INTERVAL, create_shift_id, get_unix_seconds

MAX_ACTOR_LENGTH = 128
MAX_REASON_LENGTH = 500
MAX_CHANGE_ID_LENGTH = 64
MAX_DOCUMENT_LENGTH = 128
MAX_REVISION = _MAX_EPOCH = 2**32 - 1
# A schedule with this end is invalid in every release, and so sets no limit. From cluster version
# 7, the direction remembers its document's revision for ever.
WITHDRAWAL_END_INTERVAL = 1
_SENDER_SEPARATOR = " of sender "

# What a limit does where more is reserved: keep those shifts, revoke some, or change nothing.
OnExcess = Literal["cap", "curtail", "refuse"]

_PowerKw = Annotated[int, msgspec.Meta(ge=0, le=MAX_POWER_KW)]
_SiteIndex = Annotated[int, msgspec.Meta(ge=0, lt=1 << SITE_INDEX_BITS)]
_Document = Annotated[str, msgspec.Meta(max_length=MAX_DOCUMENT_LENGTH)]
_Revision = Annotated[int, msgspec.Meta(ge=0, le=MAX_REVISION)]
_Time = Annotated[datetime, msgspec.Meta(tz=True)]


class _Change(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    reason: Annotated[str, msgspec.Meta(max_length=MAX_REASON_LENGTH)] = ""
    # The gateway appends the holder of the token.
    actor: Annotated[str, msgspec.Meta(max_length=MAX_ACTOR_LENGTH)] = ""
    preview: bool = False
    # Repeating a change with the same ID does not apply it again. The default is a version 7 UUID,
    # whose time shows a restarted region that the change is new.
    change_id: Annotated[str, msgspec.Meta(min_length=1, max_length=MAX_CHANGE_ID_LENGTH)] = (
        msgspec.field(default_factory=create_shift_id)
    )


class LimitChange(_Change, frozen=True, kw_only=True, tag_field="action", tag="set-limit"):
    """Set the limit from `start` (default: now) until `end` (default: for ever).

    A limit below what is reserved is refused, unless `on_excess` is `cap` or `curtail`.
    `curtail=True` means the latter.
    """

    limit_kw: _PowerKw
    start: _Time | None = None
    end: _Time | None = None
    curtail: bool = False
    on_excess: OnExcess | None = None


class SinkOffer(_Change, frozen=True, kw_only=True, tag_field="action", tag="offer"):
    """Offer to host `power_kw` from `start` (default: now) until `end` (default: for ever).

    The first offer creates the sink, and fixes `operators` (default: all) and `contract`. `price`
    is for each MWh. Without it, offered intervals keep theirs, and others get the latest one. An
    interval's price cannot rise in its last 64 hours.
    `curtail` and `on_excess` are those of a LimitChange.
    """

    power_kw: _PowerKw
    start: _Time | None = None
    end: _Time | None = None
    operators: Annotated[list[str], msgspec.Meta(max_length=MAX_OPERATOR_COUNT)] | None = None
    price: float | None = None
    contract: Annotated[str, msgspec.Meta(max_length=64)] | None = None
    curtail: bool = False
    on_excess: OnExcess | None = None


class LimitStep(msgspec.Struct, frozen=True, forbid_unknown_fields=True, gc=False):
    """The limit from `start` until `end`, which are multiples of 5 minutes."""

    start: _Time
    end: _Time
    limit_kw: _PowerKw


class ScheduleChange(_Change, frozen=True, kw_only=True, tag_field="action", tag="set-schedule"):
    """Set all of the limits in `steps`, or none. Other intervals keep theirs.

    It is invalid after a higher `revision` of the same `document`. If the steps come from several,
    `documents` has the revision of each.
    """

    steps: Annotated[
        list[LimitStep], msgspec.Meta(min_length=1, max_length=control.MAX_SCHEDULE_STEP_COUNT)
    ]
    on_excess: OnExcess = "cap"
    document: _Document = ""
    revision: _Revision = 0
    documents: Annotated[
        dict[_Document, _Revision], msgspec.Meta(max_length=control.MAX_SCHEDULE_DOCUMENT_COUNT)
    ] = {}


class ClosureChange(_Change, frozen=True, kw_only=True, tag_field="action", tag="set-closed"):
    """Close or open the direction to new shifts. Accepted shifts stay."""

    closed: bool
    start: _Time | None = None
    end: _Time | None = None


class QuotaChange(_Change, frozen=True, kw_only=True, tag_field="action", tag="set-quota"):
    """Cap what one operator may reserve in each interval. None removes the cap."""

    operator: str
    quota_kw: _PowerKw | None


class LimitConfirmation(_Change, frozen=True, kw_only=True, tag_field="action", tag="confirm"):
    """Take new shifts again after a forced recovery. Repeat every lost change first.

    `recovery_epoch` is that of the line's status, so a repetition cannot confirm a later recovery.
    """

    recovery_epoch: Annotated[int, msgspec.Meta(ge=0, le=_MAX_EPOCH)]


class SiteAcknowledgement(
    _Change, frozen=True, kw_only=True, tag_field="action", tag="acknowledge"
):
    """Declare, with its operator's token, that a site has stopped its revoked shifts on the line.

    It releases those whose route starts with this direction. Repeat it while it is `pending`.
    """

    site_index: _SiteIndex


class SiteAttestation(_Change, frozen=True, kw_only=True, tag_field="action", tag="attest"):
    """Declare, as the line's owner, that a site has stopped its revoked and replaced shifts.

    It frees only this direction. `site_index=None` covers every site of `operator`. Repeat it while
    it is `pending`.
    """

    operator: str
    site_index: _SiteIndex | None


LineChange = (
    LimitChange
    | ScheduleChange
    | ClosureChange
    | QuotaChange
    | LimitConfirmation
    | SiteAcknowledgement
    | SiteAttestation
)


def add_sender(document: str, sender: str) -> str:
    """Return the key of a withdrawal of `document` that applies to no other sender's."""
    key = f"{document}{_SENDER_SEPARATOR}{sender}"
    return key if document and sender and len(key) <= MAX_DOCUMENT_LENGTH else document


def remove_sender(key: str) -> str:
    """Return the key of the loaded revisions, which release 0.5.0 has stored without a sender."""
    return key.partition(_SENDER_SEPARATOR)[0]


def convert_to_interval(name: str, moment: datetime | None, *, round_up: bool) -> int | None:
    """Return the interval boundary at or beside the parameter `name`."""
    if moment is None:
        return None
    return round_to_interval(get_unix_seconds(name, moment), round_up=round_up)


def round_to_interval(unix_seconds: float, *, round_up: bool) -> int:
    quotient, remainder = divmod(unix_seconds, INTERVAL_SECONDS)
    return min(max(int(quotient) + (round_up and remainder > 0), 0), MAX_INTERVAL)


def _encode_steps(steps: list[LimitStep]) -> tuple[tuple[int, int, int], ...]:
    if not 1 <= len(steps) <= control.MAX_SCHEDULE_STEP_COUNT:
        raise InputError(
            f"the schedule has {len(steps)} steps; use 1 to {control.MAX_SCHEDULE_STEP_COUNT}"
        )
    rows = []
    for step in steps:
        start, start_offset = divmod(get_unix_seconds("start", step.start), INTERVAL_SECONDS)
        end, end_offset = divmod(get_unix_seconds("end", step.end), INTERVAL_SECONDS)
        if start_offset or end_offset or not 0 <= start < end <= MAX_INTERVAL:
            raise InputError(
                f"the step from {step.start} to {step.end} is invalid; use multiples of 5 minutes, "
                "and an end after the start"
            )
        rows.append((int(start), int(end), step.limit_kw))
    rows.sort()
    for earlier, later in pairwise(rows):
        if later[0] < earlier[1]:
            raise InputError(
                f"two steps overlap at {format_time(later[0] * INTERVAL_SECONDS)}; remove one"
            )
    return tuple(rows)


def _encode_excess_rule(change: LimitChange | ScheduleChange) -> dict[str, Any]:
    curtails = isinstance(change, LimitChange) and change.curtail
    rule = change.on_excess or ("curtail" if curtails else "refuse")
    if rule not in get_args(OnExcess):
        raise InputError(f"on_excess={rule!r} is unknown; use cap, curtail or refuse")
    if curtails and rule != "curtail":
        raise InputError(f"curtail contradicts on_excess={rule}; omit one of them")
    return {
        "curtail": rule == "curtail",
        "cap": rule == "cap",
        "caller_time_ms": time.time_ns() // 1_000_000,
    }


def encode_change(topology: Topology, direction: int, change: LineChange) -> control.LineChange:
    """Return the call for `change`. Its range has every interval that `change` touches."""
    fields: dict[str, Any] = {name: getattr(change, name) for name in _Change.__struct_fields__}
    fields["direction"], fields["region_count"] = direction, len(topology.regions)
    if (
        isinstance(change, SiteAcknowledgement | SiteAttestation)
        and (change.site_index or 0) >> SITE_INDEX_BITS != 0
    ):
        raise InputError(
            f"site_index={change.site_index} is out of range; use 0 to {2**SITE_INDEX_BITS - 1}"
        )
    if isinstance(change, SiteAcknowledgement):
        return control.AcknowledgeSite(**fields, site_key=change.site_index)
    if isinstance(change, SiteAttestation):
        fields["operator_index"] = topology.get_operator_index(change.operator)
        return control.AttestStopped(**fields, site_index=change.site_index)
    if isinstance(change, LimitConfirmation):
        return control.ConfirmLimits(**fields, recovery_epoch=change.recovery_epoch)
    if isinstance(change, QuotaChange):
        operator_index = topology.get_operator_index(change.operator)
        return control.SetQuota(**fields, operator_index=operator_index, quota_kw=change.quota_kw)
    if isinstance(change, ScheduleChange):
        fields |= _encode_excess_rule(change) | {"steps": _encode_steps(change.steps)}
        fields["documents"] = tuple(sorted(change.documents.items()))
        return control.SetSchedule(**fields, document=change.document, revision=change.revision)
    fields["start_interval"] = convert_to_interval("start", change.start, round_up=False)
    fields["end_interval"] = convert_to_interval("end", change.end, round_up=True)
    if change.start and change.end and change.end.timestamp() <= change.start.timestamp():
        raise InputError(f"end={change.end} is not after start={change.start}; choose a later end")
    if change.start is not None:
        offset_seconds = get_unix_seconds("start", change.start) % INTERVAL_SECONDS
        fields["start_offset_ms"] = int(1000 * offset_seconds)
    if change.end is not None:
        fields["has_partial_end"] = get_unix_seconds("end", change.end) % INTERVAL_SECONDS > 0
    if isinstance(change, ClosureChange):
        return control.SetClosed(**fields, closed=change.closed)
    return control.SetLimit(**fields, **_encode_excess_rule(change), limit_kw=change.limit_kw)
