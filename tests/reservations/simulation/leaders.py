"""Stands between a simulated leader and its gateways."""

import numpy as np

from cerise.protocol.records import RESPONSE_DTYPE
from cerise.protocol.replica_wire import FrameKind
from tests.reservations.support import NORTH, change_fields


class LeaderProbe:
    """Sends frames straight to the region's leader, and keeps its answers from the gateways."""

    def __init__(self, grid, region=NORTH):
        self.grid = grid
        self.node = grid.groups[region].get_leader()
        self.replica = self.node.application
        self.responses = []
        self.replica.host.send_to_gateway = self._record_frame

    def _record_frame(self, gateway_index, kind, payload):
        if kind == FrameKind.ANSWERS:
            responses = np.frombuffer(bytes(payload), RESPONSE_DTYPE)
            assert (responses["gateway_index"] == gateway_index).all()
            self.responses.extend(responses)

    def send_request(self, gateway_index, request, **fields):
        self.replica.handle_requests(gateway_index, change_fields(request, **fields).tobytes())

    def list_answers(self, *names):
        return [response[["tag", *names]].item() for response in self.responses]

    def count_logged_requests(self):
        """Return how many requests the leader has proposed and not yet applied."""
        return self.replica.leader.path.registers.proposed_request_count

    def set_sync_seconds(self, seconds):
        for node in self.grid.groups[self.replica.machine.region].nodes:
            node._draw_sync_seconds = lambda: seconds
