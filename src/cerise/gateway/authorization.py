"""What each token may do. Both protocols pass every request and call through these functions."""

from typing import TypeVar

from msgspec.structs import replace

from cerise.config.topology import Topology
from cerise.errors import AuthorizationError, InputError
from cerise.identity.principal import Principal, TokenRole
from cerise.protocol.changes import MAX_ACTOR_LENGTH, MAX_CHANGE_ID_LENGTH, MAX_REASON_LENGTH
from cerise.protocol.codes import SINK_COUNTER_BASE, SITE_INDEX_BITS
from cerise.protocol.control import (
    AcknowledgeSite,
    AttestStopped,
    Change,
    ChangeRecord,
    DirectionReport,
    SetLimit,
    SetQuota,
    ShiftFilter,
)

_ChangeT = TypeVar("_ChangeT", bound=Change)


def get_site_key(principal: Principal) -> int:
    """Return the site that `principal` acts as, or raise AuthorizationError."""
    if principal.role is not TokenRole.SITE:
        raise AuthorizationError(
            f"a token with role={principal.role} cannot request, look up or cancel a shift; "
            "use the site's token"
        )
    return principal.operator_index << SITE_INDEX_BITS | principal.site_index


def require_staff_role(principal: Principal) -> None:
    """Raise AuthorizationError for a site's token."""
    if principal.role is TokenRole.SITE:
        raise AuthorizationError("a site token cannot read this; use a token with role=viewer")


def _require_ownership(principal: Principal, topology: Topology, direction: int) -> None:
    if not topology.has_counter(direction):
        raise InputError(f"direction={direction} is unknown; see `cerise line list`")
    if not principal.controls_direction(topology, direction):
        line = topology.get_direction(direction)
        subject = f"line {line.line_name} from {topology.regions[line.source].name}"
        if topology.find_interface(direction) is not None:
            subject = f"interface {line.line_name}"
        raise AuthorizationError(
            f"{subject} belongs to operator {topology.operators[line.owner_index].name}; use its "
            "token with role=control"
        )


def authorize_change(principal: Principal, topology: Topology, change: _ChangeT) -> _ChangeT:
    """Return `change` with the authenticated holder in its `actor`, or raise."""
    if change.direction >= SINK_COUNTER_BASE:
        if principal.role is not TokenRole.CONTROL:
            raise AuthorizationError(
                f"a token with role={principal.role} cannot change a sink; use its owner's token "
                "with role=control"
            )
        # The leader knows the owner.
        change = replace(change, caller_index=principal.operator_index)
    elif not isinstance(change, AcknowledgeSite):
        _require_ownership(principal, topology, change.direction)
    elif principal.role is TokenRole.OPERATOR:
        site_index = change.site_key % (1 << SITE_INDEX_BITS)
        change = replace(change, site_key=principal.operator_index << SITE_INDEX_BITS | site_index)
    else:
        raise AuthorizationError(
            f"a token with role={principal.role} cannot acknowledge for a site; use the token "
            "with role=operator of the site's operator, or attest as the line's owner"
        )
    for name, text, max_length in (
        ("actor", change.actor, MAX_ACTOR_LENGTH),
        ("reason", change.reason, MAX_REASON_LENGTH),
        ("change_id", change.change_id, MAX_CHANGE_ID_LENGTH),
    ):
        if len(text) > max_length or not text.isprintable():
            raise InputError(f"{name} is invalid; use at most {max_length} printable characters")
    if not change.change_id:
        raise InputError("change_id is empty; use a new UUID for each change")
    holder = f"{topology.operators[principal.operator_index].name}/{principal.subject}"
    return replace(
        change,
        actor=f"{change.actor} ({holder})" if change.actor else holder,
        # One owner's ID must not make another owner's change look like a repetition.
        change_id=f"{principal.operator_index}:{change.change_id}",
    )


def restrict_filter(
    principal: Principal, topology: Topology, requested: ShiftFilter
) -> ShiftFilter:
    """Return `requested` narrowed to the shifts that `principal` may read, or raise."""
    requested = replace(requested, caller_index=principal.operator_index)
    if (requested.direction or 0) >= SINK_COUNTER_BASE and may_see_sites(principal):
        # The leader narrows it, unless the sink is the operator's own.
        return requested
    if principal.role is TokenRole.CONTROL and requested.direction is not None:
        _require_ownership(principal, topology, requested.direction)
        return requested
    if principal.role not in (TokenRole.SITE, TokenRole.OPERATOR):
        raise AuthorizationError(
            f"a token with role={principal.role} cannot read these shifts; use an operator token "
            "for the operator's own shifts, or a control token together with a line that it owns"
        )
    site_key = get_site_key(principal) if principal.role is TokenRole.SITE else requested.site_key
    if (
        requested.operator_index not in (None, principal.operator_index)
        or requested.site_key not in (None, site_key)
        or (site_key is not None and site_key >> SITE_INDEX_BITS != principal.operator_index)
    ):
        raise AuthorizationError(f"a token with role={principal.role} reads only its own shifts")
    return replace(requested, operator_index=principal.operator_index, site_key=site_key)


def _redact_record(record: ChangeRecord) -> ChangeRecord:
    change = replace(record.change, change_id="", actor="", reason="")
    if isinstance(change, SetLimit) and change.schedule is not None:
        change = replace(change, schedule=replace(change.schedule, document="", revision=0))
    return replace(record, change=change)


def may_see_sites(principal: Principal) -> bool:
    """Return whether `principal` may see other sites than its own, as an operator or an owner."""
    return principal.role in (TokenRole.CONTROL, TokenRole.OPERATOR)


def redact_report(
    principal: Principal, topology: Topology, report: DirectionReport
) -> DirectionReport:
    """Return the totals of `report`, and only those details that concern `principal`."""
    if principal.controls_direction(topology, report.direction):
        return report
    operator_index = principal.operator_index
    return replace(
        report,
        changes=[
            _redact_record(record)
            for record in report.changes
            if record.pending and not isinstance(record.change, SetQuota)
        ],
        attestations=[
            _redact_record(record)
            for record in report.attestations
            if principal.role is TokenRole.OPERATOR
            and isinstance(record.change, AttestStopped)
            and record.change.operator_index == operator_index
        ],
        acknowledgements=[
            record
            for record in report.acknowledgements
            if principal.role is TokenRole.OPERATOR
            and isinstance(record.change, AcknowledgeSite)
            and record.change.site_key >> SITE_INDEX_BITS == operator_index
        ],
        quota_kw_by_operator={
            index: quota_kw
            for index, quota_kw in report.quota_kw_by_operator.items()
            if index == operator_index
        },
        unacknowledged_site_keys=[
            site_key
            for site_key in report.unacknowledged_site_keys
            if principal.role is TokenRole.OPERATOR
            and site_key >> SITE_INDEX_BITS == operator_index
        ],
    )
