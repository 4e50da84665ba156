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


def load_kernels() -> None:
    """Compile every kernel of a gateway, or load it from the cache."""
    dispatcher = Dispatcher(0, 1.0, create_frame_queue(1))
    with select.epoll() as poller, contextlib.closing(StreamTable(poller)) as table:
        probes = create_delay_probes(poller)
        os.close(probes["descriptor"][0])
        state = create_state(dispatcher, table, probes, array.array("d", [0.0]))
    for kernel in (stages.mark_readable, stages.receive_responses, stages.run_step):
        Stage(kernel, state)


if __name__ == "__main__":
    load_kernels()
