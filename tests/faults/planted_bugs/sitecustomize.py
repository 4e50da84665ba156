"""Plants two bugs in the nodes of a test: lost log writes, and limits above the requested ones."""

import os
import sys
from pathlib import Path

from cerise.bench.faults.hooks import install_hooks
from cerise.raft.storage import ring_syncer
from cerise.raft.storage.end_marker import END_MARKER_NAME
from cerise.raft.storage.syncer import ThreadSyncer

MARKER_PATH = Path(os.environ["MARKER_DIRECTORY"], "drop-writes")


def _acknowledge_without_writing():
    """From the creation of MARKER_PATH until the process ends, save no log entry or snapshot."""
    from cerise.reservations.state.snapshotter import Snapshotter

    write_buffers, start_snapshot = os.pwritev, Snapshotter.start_snapshot_if_due

    def drop_log_write(descriptor, buffers, offset, flags=0):
        # An end marker beyond the log's end would let the replica detect the loss by itself.
        is_log = os.path.realpath(f"/proc/self/fd/{descriptor}").endswith((".log", END_MARKER_NAME))
        if MARKER_PATH.exists() and is_log:
            return sum(map(len, buffers))
        return write_buffers(descriptor, buffers, offset, flags)

    os.pwritev = drop_log_write
    ring_syncer.RingSyncer = ThreadSyncer
    Snapshotter.start_snapshot_if_due = lambda *arguments: (
        MARKER_PATH.exists() or start_snapshot(*arguments)
    )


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
if any("-replica-" in argument for argument in sys.orig_argv) and not MARKER_PATH.exists():
    _acknowledge_without_writing()
if any("-gateway-" in argument for argument in sys.orig_argv):
    _inflate_limits()
