"""Tells a site daemon that another program has changed its shifts.

A leader reports new statuses to the gateways that have subscribed, and they tell the connections
that have sent WATCH. An event names no shift: the site then looks up or lists its shifts.
"""

import msgspec
import numpy as np

from cerise.protocol.codes import Status
from cerise.protocol.records import Records
from cerise.protocol.shifts import DAEMON_ID_MARK
from cerise.protocol.wire import ShiftChange

CHANGE_DTYPE = np.dtype([("site_key", "<u4"), ("change", "u1")])
_IS_ENDED = np.isin(np.arange(256), [Status.CANCELLING, Status.CANCELLED, Status.REVOKED])


class ChangePosition(msgspec.Struct, frozen=True, array_like=True):
    """The leader of `epoch` and `term` has reported every change up to `timestamp`."""

    epoch: int
    term: int
    timestamp: int


class Subscription(msgspec.Struct, frozen=True):
    """A leader's reply to the MessagePack of a gateway's last ChangePosition, or of None.

    In release 0.5.0, the request and the reply are empty.
    """

    position: ChangePosition
    # The CHANGE_DTYPE records between the two positions, or None if some are unknown.
    missed_changes: bytes | None


def list_changes(shifts: Records) -> Records:
    """Return a CHANGE_DTYPE record for each new status of `shifts` that a daemon must know of."""
    # The mark precedes the last 16 bits of an ID.
    is_marked = (shifts["id_low"] >> 16).astype(np.uint32) == int(DAEMON_ID_MARK, 16)
    statuses = shifts["status"]
    is_change = _IS_ENDED[statuses] | ((statuses == Status.ACCEPTED.value) & ~is_marked)
    changes = np.empty(len(shifts), CHANGE_DTYPE)
    changes["site_key"] = shifts["site_key"]
    changes["change"] = np.where(
        is_marked, ShiftChange.MARKED_ENDED.value, ShiftChange.UNMARKED_CHANGED.value
    )
    return changes.compress(is_change)
