"""Plants two bugs in the nodes of a test: lost log writes, and limits above the requested ones."""

import os
import sys
from functools import partial
from pathlib import Path

from cerise.bench.faults.hooks import install_hooks

MARKER_PATH = Path(os.environ["MARKER_DIRECTORY"], "drop-writes")


def _acknowledge_without_writing():
    """From the creation of MARKER_PATH until the process ends, save no log entry or snapshot."""
    from cerise.native.buffers import view_address
    from cerise.raft.storage import write_queue
    from cerise.reservations.state.snapshotter import Snapshotter

    start_snapshot = Snapshotter.start_snapshot_if_due

    def serve_requests(queue):
        while index := os.read(queue.pipes.request_reader, 1):
            request = queue.requests[index[0]]
            # End markers are dropped too, or the replica would detect the loss by itself.
            if not MARKER_PATH.exists():
                data = view_address(request.address, request.size)
                os.pwritev(request.descriptor, [data], request.offset)
            os.write(queue.pipes.completion_writer, index)

    class DroppingQueue(write_queue.WriteQueue):
        def _create_worker(self):
            return partial(serve_requests, self)

    install_hooks()
    write_queue.WriteQueue = lambda **_: DroppingQueue(uses_ring=False, thread_count=1)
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


if any("-replica-" in argument for argument in sys.orig_argv) and not MARKER_PATH.exists():
    _acknowledge_without_writing()
else:
    install_hooks()
if any("-gateway-" in argument for argument in sys.orig_argv):
    _inflate_limits()
