"""The kernel that sends keepalives, and fails the connections whose peer is silent."""

from cerise.jit import compile_subroutine, register_functions
from cerise.native.buffers import view_address
from cerise.transport import liveness
from cerise.transport.engine.endpoints import fail_endpoint
from cerise.transport.engine.layout import TIMEOUT, EngineState
from cerise.transport.engine.sending import add_frame, get_unsent_size
from cerise.transport.frames import KEEPALIVE_KIND

register_functions(liveness)

_INTERVAL_NS = int(liveness.KEEPALIVE_INTERVAL_SECONDS * 1e9)
# A keepalive takes about 15 us, and a replica sends dozens in each round.
_MAX_CHECKS_PER_PASS = 4


@compile_subroutine
def check_liveness(state: EngineState) -> None:
    """Continue the round of checks over all connections, if one is due."""
    control = state.control
    if control.now_ns < control.check_time_ns:
        return
    end = min(control.check_index + _MAX_CHECKS_PER_PASS, control.endpoint_count)
    for index in range(control.check_index, end):
        endpoint = state.endpoints[index]
        if endpoint.session == 0:
            continue
        if liveness.advance_idle_time(endpoint):
            fail_endpoint(state, index, TIMEOUT)
        elif not endpoint.has_sent and get_unsent_size(state, index) == 0:
            add_frame(state, index, KEEPALIVE_KIND, view_address(0, 0))
        endpoint.has_sent = False
    control.check_index = end
    if end == control.endpoint_count:
        control.check_index, control.check_time_ns = 0, control.now_ns + _INTERVAL_NS
