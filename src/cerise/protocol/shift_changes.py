"""Tells a site daemon that another program has changed its shifts.

A leader reports its answers to the gateways that have subscribed, and they tell the connections
that have sent WATCH. An event names no shift: the site then looks up or lists its shifts.
"""

import numpy as np

from cerise.protocol.codes import Kind, Status
from cerise.protocol.records import Records
from cerise.protocol.shifts import DAEMON_ID_MARK
from cerise.protocol.wire import ShiftChange

CHANGE_DTYPE = np.dtype([("site_key", "<u4"), ("change", "u1")])
_IS_ENDED = np.isin(np.arange(256), [Status.CANCELLING, Status.CANCELLED, Status.REVOKED])


def list_changes(responses: Records) -> Records:
    """Return a CHANGE_DTYPE record for each of `responses` that a site daemon must know of."""
    # The mark precedes the last 16 bits of an ID.
    is_marked = (responses["id_low"] >> 16).astype(np.uint32) == int(DAEMON_ID_MARK, 16)
    statuses = responses["status"]
    is_change = _IS_ENDED[statuses] | ((statuses == Status.ACCEPTED.value) & ~is_marked)
    is_change &= responses["kind"] != Kind.LOOKUP.value
    changes = np.empty(len(responses), CHANGE_DTYPE)
    changes["site_key"] = responses["site_key"]
    changes["change"] = np.where(
        is_marked, ShiftChange.MARKED_ENDED.value, ShiftChange.UNMARKED_CHANGED.value
    )
    return changes.compress(is_change)
