"""A Dispatcher without an engine: a test calls each part of the step, and plays the leader."""

import math
from unittest import mock

import numpy as np

from cerise.gateway.dispatcher import Dispatcher
from cerise.gateway.kernels import forwarding, requests
from cerise.gateway.replicas import DESTINATION_COUNT
from cerise.gateway.services import GatewayServices
from cerise.native.frames import create_frame_queue, take_frames

LEADER_SLOT = 0


def create_services(context):
    """Return GatewayServices whose step never runs."""
    engine = mock.Mock(frames=create_frame_queue(DESTINATION_COUNT), request_pass=lambda: None)
    return GatewayServices(context, engine)


class ScriptedDispatcher(Dispatcher):
    def __init__(self, region_index=0, deadline_seconds=0.2):
        super().__init__(region_index, deadline_seconds, create_frame_queue(1))

    def connect_leader(self, receive_requests, now=-math.inf):
        """Announce a leader, to which `receive_requests(payload)` delivers each frame."""
        self._receive_requests = receive_requests
        self.set_leader(LEADER_SLOT)
        self.record_failover(now)
        self._finish_step()

    def submit_segments(self, segments, data, now):
        """Return the number of reads that the kernel leaves to Python."""
        words = np.frombuffer(bytearray(data + bytes(-len(data) % 4)), np.uint32)
        other_count = requests.submit_segments(self.states, segments, words, len(segments), now)
        self._finish_step()
        return other_count

    def receive_responses(self, payload, now):
        self.handle_responses(payload, LEADER_SLOT, now)

    def flush_requests(self):
        forwarding.forward_requests(self.states, self.frames)
        self._finish_step()

    def handle_tick(self, now):
        forwarding.handle_tick(self.states, self.frames, now)
        self._finish_step()

    def advance_time(self, now):
        """Do what is due, and return the time of the next step."""
        deadline = forwarding.advance_time(self.states, self.frames, now)
        self._finish_step()
        return deadline

    def _finish_step(self):
        self.deliver_outputs()
        for _, _, payload in take_frames(self.frames):
            self._receive_requests(payload)
