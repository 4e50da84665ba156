"""Other ways to write the log, for `run.py write=NAME`. See journal/raft-fsync-placement.md."""

import asyncio
import fcntl
import mmap
import os

from cerise.raft.driver.member import RaftMember
from cerise.raft.storage import ring_syncer

BLOCK_BYTES = 4096


class DirectSyncer(ring_syncer.RingSyncer):
    """Submits whole blocks with O_DIRECT from the loop's thread."""

    def __init__(self):
        super().__init__()
        self._buffer = memoryview(mmap.mmap(-1, 32 << 20))

    def write_durably(self, descriptor, data, offset, callback):
        if offset == BLOCK_BYTES:
            fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_DIRECT)
            os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
        start = offset % BLOCK_BYTES
        end = start + len(data)
        padded_end = end + -end % BLOCK_BYTES
        self._buffer[start:padded_end] = data.ljust(padded_end - start, b"\0")

        def keep_last_block(error):
            self._buffer[: end % BLOCK_BYTES] = self._buffer[end - end % BLOCK_BYTES : end]
            callback(error)

        super().write_durably(
            descriptor, self._buffer[:padded_end], offset - start, keep_last_block
        )


def select_writes(name):
    if name == "direct":
        ring_syncer._SQE_ASYNC = 0
        ring_syncer.RingSyncer = DirectSyncer
        return
    members = []
    start_member, write_in_background = RaftMember.start, ring_syncer.RingSyncer.write_durably

    def record_member(member, application):
        members.append(member)
        start_member(member, application)

    def write_inline_unless_leader(syncer, descriptor, data, offset, callback):
        if members[0].core.leader is not None:
            write_in_background(syncer, descriptor, data, offset, callback)
        else:
            os.pwritev(descriptor, [data], offset, os.RWF_DSYNC)
            asyncio.get_running_loop().call_soon(callback, None)

    RaftMember.start = record_member
    ring_syncer.RingSyncer.write_durably = write_inline_unless_leader
