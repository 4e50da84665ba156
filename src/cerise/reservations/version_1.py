"""Refuses data of format version 1 that holds a part of a forced recovery.

Applying an entry again must send the same messages, or the peers' running hashes differ. This
release does so for all other entries of version 1, but rebuilds a region with other messages.
"""

from collections.abc import Iterable

import numpy as np

from cerise.errors import CeriseError
from cerise.protocol.codes import Kind
from cerise.protocol.records import view_operations
from cerise.reservations.batch import Batch

_REBUILD_KINDS = (Kind.RESTORE, Kind.REPORT, Kind.RESEND_FINISHED)
_MESSAGE = (
    "the log has format_version=1 and a forced recovery in progress; run the previous release "
    "until every region has rebuilt its bookings and taken a snapshot, then upgrade"
)


def check_old_messages(parts: Iterable[bytes | memoryview]) -> None:
    for messages in parts:
        if np.isin(view_operations(messages)["kind"], _REBUILD_KINDS).any():
            raise CeriseError(_MESSAGE)


def check_old_batch(batch: Batch, own_epoch: int) -> None:
    check_old_messages(chunk.messages for chunk in batch.chunks)
    if batch.epoch > own_epoch or any(directive.epochs for directive in batch.directives):
        raise CeriseError(_MESSAGE)
