"""`python -m cerise.gateway.precompile` fills Numba's cache."""

import array
import contextlib
import os
import select

from cerise.gateway.dispatcher import Dispatcher
from cerise.gateway.engine import create_state
from cerise.gateway.kernels import stages
from cerise.native.frames import create_frame_queue
from cerise.native.stages import Stage
from cerise.transport.batch.delay import create_delay_probes
from cerise.transport.batch.table import StreamTable


def create_detached_state(dispatcher: Dispatcher) -> stages.GatewayState:
    """Return a state for the stages that has no sockets."""
    with select.epoll() as poller, contextlib.closing(StreamTable(poller)) as table:
        probes = create_delay_probes(poller)
        os.close(probes["descriptor"][0])
        return create_state(dispatcher, table, probes, array.array("d", [0.0]))


def load_kernels() -> None:
    """Compile the gateway's own kernels, or load them from the cache."""
    state = create_detached_state(Dispatcher(0, 1.0, create_frame_queue(1)))
    for kernel in (
        stages.mark_readable,
        stages.receive_responses,
        stages.receive_announcement,
        stages.receive_revocations,
        stages.run_step,
    ):
        Stage(kernel, state)


if __name__ == "__main__":
    load_kernels()
