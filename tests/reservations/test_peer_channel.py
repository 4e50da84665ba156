"""Which of a peer region's replicas get stream frames, and when."""

import pytest

from cerise.reservations.leader.inbox import Inbox
from cerise.reservations.leader.peer_channel import PeerChannel
from cerise.reservations.records import MESSAGE_DTYPE
from cerise.reservations.state.batch import StreamFrame, decode_stream_frame
from tests.reservations.scripted import ScriptedGrid
from tests.reservations.support import CENTRAL, NORTH


class RecordingHost:
    def __init__(self):
        self.frames = []
        self.max_frame_bytes = 1 << 20

    def get_monotonic_seconds(self):
        return 0.0

    def get_max_frame_bytes(self, _region, _slot):
        return self.max_frame_bytes

    def send_to_peer(self, _region, slot, payload):
        chunk = decode_stream_frame(payload).chunk
        self.frames.append((slot, chunk.first_sequence, chunk.end_sequence))
        return True


def create_channel(grid, host, epoch=0):
    """Return north's channel to central, whose leader has slot 1."""
    north, inbox = grid.regions[NORTH], Inbox()
    inbox.add_frame(1, StreamFrame(1, grid.regions[CENTRAL].create_chunk(north), None), 0.0)
    settings = grid.alliance.topology.reservations
    return PeerChannel(
        north.machine,
        host,
        inbox,
        peer=CENTRAL,
        replica_count=3,
        epoch=epoch,
        term=1,
        settings=settings,
    )


@pytest.mark.parametrize(
    ("silence_seconds", "expected_copies"), [(0.0, []), (0.1, [(0, 0, 3), (2, 0, 3)])]
)
def test_followers_get_a_frame_each_tick_only_if_their_leader_is_silent(
    silence_seconds, expected_copies
):
    grid, host = ScriptedGrid(), RecordingHost()
    north, channel = grid.regions[NORTH], create_channel(grid, host)

    for _ in range(3):
        north.submit(grid.create_request(CENTRAL, 1))
        channel.send_new_messages(silence_seconds)
    channel.handle_tick(silence_seconds)

    assert host.frames == [(1, 0, 1), (1, 1, 2), (1, 2, 3), *expected_copies]


def test_nothing_is_sent_until_the_log_has_the_epoch_of_a_forced_recovery():
    grid, host = ScriptedGrid(), RecordingHost()
    grid.regions[NORTH].submit(grid.create_request(CENTRAL, 1))

    create_channel(grid, host, epoch=1).handle_tick(1.0)

    assert host.frames == []


def test_acknowledgement_that_only_the_log_has_seen_ends_the_backlog():
    grid, host = ScriptedGrid(), RecordingHost()
    grid.regions[NORTH].submit(grid.create_request(CENTRAL, 1))
    channel = create_channel(grid, host)

    grid.exchange_messages()
    channel.send_new_messages(0.0)
    channel.handle_tick(0.0)

    assert (channel.backlog_count, host.frames) == (0, [(1, 2, 2)])


def test_heartbeats_continue_while_messages_are_read_from_a_file(monkeypatch):
    grid, host = ScriptedGrid(), RecordingHost()
    north = grid.regions[NORTH]
    north.submit(grid.create_request(CENTRAL, 1))
    monkeypatch.setattr(north.machine.streams, "load_messages", lambda *_: False)

    create_channel(grid, host).handle_tick(0.0)

    assert host.frames == [(1, 0, 0)]


def test_commit_message_waits_for_the_next_heartbeat():
    grid, host = ScriptedGrid(), RecordingHost()
    north, central, channel = grid.regions[NORTH], grid.regions[CENTRAL], create_channel(grid, host)
    north.submit(grid.create_request(CENTRAL, 1))
    channel.send_new_messages(0.0)
    north.send_to(central)
    central.send_to(north)

    channel.send_new_messages(0.001)
    channel.handle_tick(0.01)
    assert host.frames == [(1, 0, 1)]

    channel.handle_tick(0.02)
    assert host.frames == [(1, 0, 1), (1, 1, 2)]


def test_messages_are_split_to_the_frame_size_of_a_lossy_link():
    grid, host = ScriptedGrid(), RecordingHost()
    host.max_frame_bytes = 100 + 2 * MESSAGE_DTYPE.itemsize
    channel = create_channel(grid, host)
    for _ in range(3):
        grid.regions[NORTH].submit(grid.create_request(CENTRAL, 1))
    channel.send_new_messages(0.0)

    assert host.frames == [(1, 0, 2), (1, 2, 3)]
