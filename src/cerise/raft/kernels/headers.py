"""What the frames of both directions have in common."""

from typing import Any

import numpy as np

from cerise.native.buffers import view_records
from cerise.native.frames import commit_frame
from cerise.raft.core.registers import RaftArrays
from cerise.raft.core.wire import FLAG_BYTES

# A connection with this much unsent data gets no more. Raft repeats what is lost.
MAX_BACKLOG_BYTES = 32 << 20
_INTEGER_DTYPE = np.dtype("<i8")


def has_valid_header(data: Any, header_bytes: int) -> bool:
    """Whether `data` holds a whole header, in which no integer is negative."""
    if len(data) < header_bytes:
        return False
    for value in view_records(data, 0, (header_bytes - FLAG_BYTES) // 8, _INTEGER_DTYPE):
        if value < 0:
            return False
    return True


def is_from_known_process(raft: RaftArrays, header: Any, slot: int) -> bool:
    """Whether a frame has the current epoch and term, and is from the last process of `slot`."""
    member = raft.member
    return bool(
        0 <= slot < len(raft.contacts)
        and header.slot == slot
        and header.epoch == member.epoch
        and header.term == member.term
        and header.incarnation_id == raft.contacts[slot].incarnation_id
    )


def write_sender(raft: RaftArrays, header: Any) -> None:
    member = raft.member
    header.epoch = member.epoch
    header.term = member.term
    header.slot = member.slot
    header.incarnation_id = member.incarnation_id


def send_frame(raft: RaftArrays, slot: int, kind: int, byte_count: int) -> None:
    """Send the reserved frame, unless the connection to `slot` is congested."""
    if raft.frames.destinations[slot]["backlog_size"] < MAX_BACKLOG_BYTES:
        commit_frame(raft.frames, slot, kind, byte_count)
