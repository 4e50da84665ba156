"""The rule for when an answer is final, which gateways and clients share."""

from cerise.protocol.codes import InvalidField, Reason, Status

# The statuses that are always final, as a deletion table for `bytes.translate`.
DECISIONS = bytes(
    (Status.ACCEPTED, Status.REFUSED, Status.CANCELLED, Status.REVOKED, Status.FORGOTTEN)
)
# Rejections that a later attempt may not get.
TRANSIENT_REASONS = frozenset((Reason.OVERLOADED, Reason.NO_LEADER, Reason.REBUILDING))
# Defects that can disappear while another copy of the request is delayed.
_UNSTABLE_VALIDATION_ERRORS = frozenset(
    (InvalidField.DISTANT_WINDOW, InvalidField.REPLACED_UNKNOWN, InvalidField.SINK)
)


def is_final(status: int, reason: int, validation_error: int, has_other_copy: bool) -> bool:
    """Return whether an answer holds for every copy of its request that was sent.

    `has_other_copy` is true if a copy besides the answered one may be in the log, or may still
    reach it. A rejection is then final only if that copy must get it too.
    """
    if status != Status.REJECTED:
        return status in DECISIONS
    return (
        not has_other_copy
        or reason == Reason.NOT_FOUND
        or (reason == Reason.INVALID and validation_error not in _UNSTABLE_VALIDATION_ERRORS)
    )
