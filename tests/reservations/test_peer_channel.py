"""Which of a peer region's replicas get stream frames, and when."""

import pytest

from cerise.reservations.leader.peer_channel import PeerChannel
from cerise.reservations.node.inbox import Inbox
from cerise.reservations.state.batch import StreamFrame, decode_stream_frame
from tests.reservations.scripted import ScriptedGrid
from tests.reservations.support import CENTRAL, NORTH


class RecordingHost:
    def __init__(self):
        self.frames = []

    def get_monotonic_seconds(self):
        return 0.0

    def send_to_peer(self, _region, slot, payload):
        chunk = decode_stream_frame(payload).chunk
        self.frames.append((slot, chunk.first_sequence, chunk.end_sequence))
        return True


@pytest.mark.parametrize(
    ("silence_seconds", "expected_copies"), [(0.0, []), (0.1, [(0, 0, 3), (2, 0, 3)])]
)
def test_followers_get_a_frame_each_tick_only_if_their_leader_is_silent(
    silence_seconds, expected_copies
):
    grid, host, inbox = ScriptedGrid(), RecordingHost(), Inbox()
    north = grid.regions[NORTH]
    inbox.add_frame(1, StreamFrame(1, grid.regions[CENTRAL].create_chunk(north), None), 0.0)
    channel = PeerChannel(
        north.machine,
        host,
        inbox,
        peer=CENTRAL,
        replica_count=3,
        term=1,
        settings=grid.alliance.topology.reservations,
    )

    for _ in range(3):
        north.submit(grid.create_request(CENTRAL, 1))
        channel.send_new_messages(silence_seconds)
    channel.handle_tick(silence_seconds)

    assert host.frames == [(1, 0, 1), (1, 1, 2), (1, 2, 3), *expected_copies]
