"""Binds the gateway's stages to the engine, and does what their step leaves to Python."""

import array
from collections.abc import Callable
from typing import Any

import numpy as np

from cerise.gateway.dispatcher import Dispatcher
from cerise.gateway.kernels import stages
from cerise.native.reference import create_reference
from cerise.native.stages import Stage
from cerise.protocol.replica_wire import FrameKind
from cerise.transport.batch.server import BatchTlsServer
from cerise.transport.batch.table import StreamTable
from cerise.transport.engine.engine import Engine


def create_state(
    dispatcher: Dispatcher, table: StreamTable, probes: Any, lease_expiry: "array.array[float]"
) -> stages.GatewayState:
    """Return the reference that the stages take. It shares the memory of its arguments."""
    return create_reference(
        stages.GatewayState(
            np.zeros(1, stages.STEP_STATE_DTYPE),
            dispatcher.states,
            table.tables,
            probes,
            table.segments,
            table.writable_words,
            dispatcher.segments,
            dispatcher.output_words,
            np.frombuffer(lease_expiry, np.float64),
            dispatcher.frames,
        )
    )


class GatewayStep:
    """From its construction, the engine reads `server`'s authenticated streams.

    `deliver_revocations` must drop the leader if the time in `lease_expiry` has passed, and set a
    later `revocation_time` if that has.
    """

    def __init__(
        self,
        engine: Engine,
        dispatcher: Dispatcher,
        server: BatchTlsServer,
        lease_expiry: "array.array[float]",
        deliver_revocations: Callable[[], None],
    ) -> None:
        self._engine = engine
        self._dispatcher = dispatcher
        self._server = server
        self._deliver_revocations = deliver_revocations
        state = create_state(dispatcher, server.table, server.delay_probes, lease_expiry)
        self._step_states = state.step_states
        dispatcher.write_segments = server.write_segments
        engine.bind_frame_stage([FrameKind.ANSWERS], Stage(stages.receive_responses, state))
        engine.bind_frame_stage([FrameKind.LEADERSHIP], Stage(stages.receive_announcement, state))
        engine.bind_frame_stage([FrameKind.REVOCATIONS], Stage(stages.receive_revocations, state))
        readable_stage = Stage(stages.mark_readable, state)
        engine.add_descriptor(server.poller.fileno(), readable_stage, is_input=True)
        engine.bind_step(Stage(stages.run_step, state), self._continue_step)

    def stop_reading(self) -> None:
        """Read no more from the sites. Their requests still get answers."""
        self._engine.remove_descriptor(self._server.poller.fileno())
        self._step_states["is_stopping"] = True

    def _continue_step(self) -> None:
        read_count, output_count, is_readable, is_stopping = self._step_states.item()
        self._step_states[0] = 0, 0, is_readable, is_stopping
        if output_count:
            self._server.finish_writes(self._dispatcher.segments, output_count)
            self._dispatcher.deliver_untouched_segments(output_count)
        self._deliver_revocations()
        self._server.finish_reads(read_count)
