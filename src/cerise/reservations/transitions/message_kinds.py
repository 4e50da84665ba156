"""The two messages that share the code of another kind, and that only their reason tells apart.

Stored logs and running hashes contain those bytes, so the codes cannot change.
"""

from typing import Any

from cerise.jit import compile_subroutine
from cerise.protocol.codes import Kind, Reason
from cerise.reservations.table.memory import Record

# These lie beyond the byte of a Kind.
# Asks a participant to repeat its vote on an inherited hold (`legacy/inheritance.py`).
REPEAT_VOTE = 256
# To every region: cancel the shift, whose booking its source has lost, and report it if known.
CANCEL_LOST_BOOKING = 257


@compile_subroutine
def get_message_kind(message: Record) -> Any:
    """Return the Kind of `message`, or one of this module's."""
    if message.kind == Kind.PREPARE and message.reason == Reason.REGION_RECOVERED:
        return REPEAT_VOTE
    if message.kind == Kind.REPLACED and message.reason == Reason.NONE:
        return CANCEL_LOST_BOOKING
    return message.kind + 0


@compile_subroutine
def set_message_kind(message: Record, kind: int) -> None:
    """Set the `kind` and `reason` of a REPEAT_VOTE, CANCEL_LOST_BOOKING or Kind.REPLACED."""
    if kind == REPEAT_VOTE:
        message.kind, message.reason = Kind.PREPARE.value, Reason.REGION_RECOVERED.value
    elif kind == CANCEL_LOST_BOOKING:
        message.kind, message.reason = Kind.REPLACED.value, Reason.NONE.value
    else:
        message.kind, message.reason = Kind.REPLACED.value, Reason.REPLACED.value
