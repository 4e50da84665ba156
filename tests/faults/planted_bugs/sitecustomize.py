"""Plants two bugs in the nodes of a test: lost log writes, and limits above the requested ones."""

import fcntl
import itertools
import os
import sys

from cerise.bench.faults.hooks import install_hooks
from cerise.raft.storage import ring_syncer
from cerise.raft.storage.syncer import ThreadSyncer


def _acknowledge_before_writing():
    """After start-up, keep each log write in memory until 100 more have been acknowledged."""
    write_numbers = itertools.count()
    write_buffers, queued_writes = os.pwritev, []

    def queue_write(descriptor, buffers, offset, flags=0):
        is_log = os.path.realpath(f"/proc/self/fd/{descriptor}").endswith(".log")
        if not is_log or next(write_numbers) < 50:
            return write_buffers(descriptor, buffers, offset, flags)
        # The copy is not aligned for O_DIRECT.
        fcntl.fcntl(descriptor, fcntl.F_SETFL, 0)
        data = b"".join(buffers)
        queued_writes.append((os.dup(descriptor), data, offset))
        if len(queued_writes) > 100:
            oldest = queued_writes.pop(0)
            os.pwrite(*oldest)
            os.close(oldest[0])
        return len(data)

    os.pwritev = queue_write
    ring_syncer.RingSyncer = ThreadSyncer


def _export_without_votes():
    """Lost writes also lose votes for good, and an export would wait for those."""
    from cerise.reservations.leader.early_responses import EarlyResponses

    EarlyResponses.has_inherited_holds = lambda _: False


def _inflate_limits():
    from msgspec.structs import replace

    from cerise.gateway import authorization

    authorize_change = authorization.authorize_change
    authorization.authorize_change = lambda principal, topology, change: authorize_change(
        principal,
        topology,
        replace(change, limit_kw=change.limit_kw * 20) if hasattr(change, "limit_kw") else change,
    )


install_hooks()
if any("-replica-" in argument for argument in sys.orig_argv):
    _acknowledge_before_writing()
    _export_without_votes()
if any("-gateway-" in argument for argument in sys.orig_argv):
    _inflate_limits()
