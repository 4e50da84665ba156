"""Other ways to write the log, for `run.py write=NAME`. See journal/raft-fsync-placement.md."""

import asyncio
import os

from cerise.raft.driver.member import RaftMember
from cerise.raft.storage import ring_syncer


def select_writes(name):
    if name == "buffered":
        os.O_DIRECT = 0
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
