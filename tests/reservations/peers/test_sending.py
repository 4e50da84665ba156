"""Which of a peer region's replicas get stream frames, and when."""

import pytest

from cerise.native.buffers import copy_to_array
from cerise.native.stages import NEEDS_PYTHON, NO_DATA, OK
from cerise.reservations.apply.chunks import receive_chunk
from cerise.reservations.destinations import get_peer_destination
from cerise.reservations.peers.chunks import take_chunk
from cerise.reservations.peers.frame import HEADER_SIZE, MESSAGE_SIZE, get_header
from cerise.reservations.state import streams
from cerise.reservations.state.batch import FORMAT_VERSION, Batch
from tests.reservations.peers.support import SPARE, Endpoint, create_frame
from tests.reservations.scripted import ALL_ROUTES, ScriptedGrid
from tests.reservations.support import CENTRAL, NORTH, change_fields


@pytest.fixture
def grid():
    return ScriptedGrid()


def create_leader(grid, epoch=0):
    """Return north's leader. It has heard of central's, in slot 1, and has nothing to send."""
    endpoint = Endpoint(grid.regions[NORTH].machine, grid.alliance, is_leading=False)
    endpoint.receive(create_frame())
    endpoint.peers.start_term(epoch, 1, lambda _peer: None)
    return endpoint


def create_routed_request(grid):
    return change_fields(grid.create_request(CENTRAL, 1), route_mask=ALL_ROUTES)


def submit_requests(grid, count=1):
    grid.regions[NORTH].commit([create_routed_request(grid) for _ in range(count)])


def spill_outbox(grid, monkeypatch):
    monkeypatch.setattr(streams, "MAX_RING_BACKLOG_COUNT", 0)
    grid.regions[NORTH].machine.streams.spill_outboxes()


@pytest.mark.parametrize(
    ("silence_seconds", "expected_copies"), [(0.0, []), (0.1, [(0, 0, 3), (2, 0, 3)])]
)
def test_followers_get_a_frame_each_tick_if_their_leader_is_silent(
    grid, silence_seconds, expected_copies
):
    leader = create_leader(grid)
    leader.now = silence_seconds

    for _ in range(3):
        submit_requests(grid)
        leader.peers.send_new_messages()
    leader.run_tick(silence_seconds)

    assert leader.take_ranges() == [(1, 0, 1), (1, 1, 2), (1, 2, 3), *expected_copies]


@pytest.mark.parametrize(
    ("message_count", "acknowledged_count", "expected_copies"),
    [(3, 3, []), (3, 1, [(0, 1, 3), (2, 1, 3)]), (5000, 1, [])],
)
def test_followers_get_the_overdue_messages_unless_the_backlog_is_long(
    grid, message_count, acknowledged_count, expected_copies
):
    leader, copies_by_tick = create_leader(grid), []
    submit_requests(grid, message_count)
    leader.peers.send_new_messages()

    for tick_index in range(6):
        leader.receive(create_frame(received_sequence=acknowledged_count))
        leader.run_tick(tick_index / 100)
        copies_by_tick.append([each for each in leader.take_ranges() if each[0] != 1])

    assert copies_by_tick == [[], [], [], [], expected_copies, []]


@pytest.mark.parametrize("is_blocked", [False, True])
def test_spare_connection_carries_the_frames_while_the_echo_is_old(grid, is_blocked):
    leader, spare_ranges = create_leader(grid), []

    for now_ms in range(100, 300, 10):
        leader.now = now_ms / 1000
        echoed_ms = min(now_ms - 30, 140) if is_blocked else now_ms - 30
        leader.receive(create_frame(known_epoch=0, known_term=1, has_echo=1, echoed_ms=echoed_ms))
        if now_ms == 150:
            submit_requests(grid)
            leader.peers.send_new_messages()
        leader.run_tick(leader.now)
        spare_ranges += [(now_ms, *each[1:]) for each in leader.take_ranges() if each[0] == SPARE]

    assert spare_ranges[:1] == ([(210, 0, 1)] if is_blocked else [])


def test_new_leader_of_the_peer_gets_the_unacknowledged_messages_at_once(grid):
    leader = create_leader(grid)
    submit_requests(grid, 3)
    leader.peers.send_new_messages()

    leader.receive(create_frame(term=2, received_sequence=1), slot=2)

    assert leader.take_ranges() == [(1, 0, 3), (2, 1, 3)]


def test_nothing_is_sent_until_the_log_has_the_epoch_of_a_forced_recovery(grid):
    submit_requests(grid)
    leader = create_leader(grid, epoch=1)

    leader.run_tick(1.0)

    assert leader.take_payloads() == []


def test_acknowledgement_that_only_the_log_has_seen_ends_the_backlog(grid):
    submit_requests(grid)
    leader = create_leader(grid)

    grid.exchange_messages()
    leader.peers.send_new_messages()
    leader.run_tick(0.0)

    assert (leader.peers.count_backlog(CENTRAL), leader.take_ranges()) == (0, [(1, 2, 2)])


def test_heartbeats_continue_while_messages_are_read_from_a_file(grid, monkeypatch):
    submit_requests(grid)
    spill_outbox(grid, monkeypatch)
    monkeypatch.setattr(streams.Streams, "load_messages", lambda *_: False)
    leader = create_leader(grid)

    leader.run_tick(0.0)

    assert leader.take_ranges() == [(1, 0, 0)]


def test_messages_of_the_ring_follow_the_spilled_ones(grid, monkeypatch):
    submit_requests(grid, 2)
    spill_outbox(grid, monkeypatch)
    submit_requests(grid)
    leader = create_leader(grid)

    leader.run_tick(0.0)
    leader.run_tick(0.01)

    # The first frame is a heartbeat, which the kernel sends before Python reads the file.
    assert leader.take_ranges() == [(1, 0, 0), (1, 0, 2), (1, 2, 3)]


def test_python_needs_every_tick_only_until_the_spilled_messages_are_acknowledged(
    grid, monkeypatch
):
    submit_requests(grid, 2)
    spill_outbox(grid, monkeypatch)
    leader = create_leader(grid)
    assert leader.peers.finish_tick(0.0) == 0.0

    grid.regions[NORTH].machine.streams.outboxes.streams["acknowledged_sequence"][CENTRAL] = 2

    assert leader.peers.finish_tick(0.0) > 0.01


@pytest.mark.parametrize("is_spilled", [False, True])
@pytest.mark.parametrize("hash_error", [0, 1])
def test_acknowledgement_with_another_hash_shows_a_rollback(
    grid, monkeypatch, is_spilled, hash_error
):
    submit_requests(grid, 2)
    _, hashes = grid.regions[NORTH].machine.streams.read_messages(CENTRAL, 0, 1)
    frame = create_frame(received_sequence=1, received_hash=hashes.item() ^ hash_error)
    if is_spilled:
        spill_outbox(grid, monkeypatch)
    leader = create_leader(grid)

    status = leader.call_stage(frame)
    if status == NEEDS_PYTHON:
        leader.receive(frame)

    assert status == (NEEDS_PYTHON if is_spilled else OK)
    assert leader.peers.detect_rollback() == bool(hash_error)


@pytest.mark.parametrize("hash_error", [0, 1])
def test_acknowledgement_counts_only_once_its_hash_has_been_read(grid, monkeypatch, hash_error):
    submit_requests(grid, 2)
    spill_outbox(grid, monkeypatch)
    north_streams, leader = grid.regions[NORTH].machine.streams, create_leader(grid)
    (segment,) = north_streams.spill_outboxes()[CENTRAL]
    content, segment.content = segment.content, None

    leader.receive(create_frame(received_sequence=2, received_hash=content[1].item(1) ^ hash_error))
    # The log records the acknowledgement, and drops the segment, before the read ends.
    north_streams.outboxes.streams["acknowledged_sequence"][CENTRAL] = 2
    north_streams.spill_outboxes()
    assert not leader.peers.is_acknowledged(CENTRAL, 1)
    segment.content = content
    leader.peers.finish_tick(0.0)

    assert leader.peers.is_acknowledged(CENTRAL, 1) != bool(hash_error)
    assert leader.peers.detect_rollback() == bool(hash_error)


@pytest.mark.parametrize("hash_error", [0, 1])
def test_next_leader_compares_the_hash_that_its_predecessor_was_reading(
    grid, monkeypatch, hash_error
):
    submit_requests(grid, 2)
    spill_outbox(grid, monkeypatch)
    north_streams, leader = grid.regions[NORTH].machine.streams, create_leader(grid)
    (segment,) = north_streams.spill_outboxes()[CENTRAL]
    content, segment.content = segment.content, None
    frame = create_frame(received_sequence=2, received_hash=content[1].item(1) ^ hash_error)

    def apply_chunk(endpoint):
        arrays, state = endpoint.peers.arrays, grid.regions[NORTH].machine.arrays
        assert take_chunk(arrays, CENTRAL, 1, 1, True) == 0
        assert receive_chunk(state, CENTRAL, arrays.chunk[0], NO_DATA) == 0
        north_streams.spill_outboxes()

    leader.receive(frame)
    apply_chunk(leader)
    leader.peers.end_term()
    segment.content = content
    successor = create_leader(grid)
    successor.receive(frame)
    apply_chunk(successor)

    assert successor.peers.detect_rollback() == bool(hash_error)
    assert north_streams.get_positions(CENTRAL)[0] == (0 if hash_error else 2)


@pytest.mark.parametrize(
    "fields",
    [
        {"received_sequence": 1},
        {"trimmed_sequence": 1},
        {"known_epoch": 0, "known_term": 2},
        {"known_epoch": 1, "known_term": 0},
    ],
)
def test_peer_that_has_seen_more_shows_a_rollback(grid, fields):
    leader = create_leader(grid)
    assert not leader.peers.detect_rollback()

    leader.receive(create_frame(**fields))

    assert leader.peers.detect_rollback()


def test_commit_message_waits_for_the_next_heartbeat(grid):
    north, central, leader = grid.regions[NORTH], grid.regions[CENTRAL], create_leader(grid)
    submit_requests(grid)
    leader.peers.send_new_messages()
    north.send_to(central)
    central.send_to(north)

    leader.peers.send_new_messages()
    leader.run_tick(0.01)
    assert leader.take_ranges() == [(1, 0, 1)]

    leader.run_tick(0.02)
    assert leader.take_ranges() == [(1, 1, 2)]


def test_messages_are_split_to_the_frame_size_of_a_lossy_link(grid):
    leader = create_leader(grid)
    max_sizes = leader.frames.destinations["max_payload_size"]
    max_sizes[get_peer_destination(CENTRAL, 1)] = HEADER_SIZE + 2 * MESSAGE_SIZE
    submit_requests(grid, 3)

    leader.peers.send_new_messages()

    assert leader.take_ranges() == [(1, 0, 2), (1, 2, 3)]


@pytest.mark.parametrize(("name", "value"), [("is_connected", False), ("backlog_size", 4 << 20)])
def test_messages_wait_for_a_connection_that_is_down_or_congested(grid, name, value):
    leader, destination = create_leader(grid), get_peer_destination(CENTRAL, 1)
    values = leader.frames.destinations[name]
    previous, values[destination] = values[destination], value
    submit_requests(grid)
    leader.peers.send_new_messages()
    assert leader.take_ranges() == []

    values[destination] = previous
    leader.run_tick(0.01)

    assert leader.take_ranges() == [(1, 0, 1)]


def test_long_frame_is_packed_and_arrives_unchanged(grid):
    leader, receiver = create_leader(grid), Endpoint(grid.regions[CENTRAL].machine, grid.alliance)
    submit_requests(grid, 100)
    leader.peers.send_new_messages()

    ((_, payload),) = leader.take_payloads()
    receiver.peers.handle_frame(NORTH, 0, payload)

    expected, _ = grid.regions[NORTH].machine.streams.read_messages(CENTRAL, 0, 100)
    assert take_chunk(receiver.peers.arrays, NORTH, 4096, 4096, False) == 100
    assert receiver.peers.arrays.messages[:100].tobytes() == expected.tobytes()
    assert len(payload) < 0.6 * expected.nbytes


def test_receipt_in_a_frame_ends_before_a_deferred_message(grid):
    north, central, _ = grid.regions
    request = change_fields(grid.create_request(NORTH, 1), route_mask=ALL_ROUTES)
    central.commit([request])
    chunk = central.create_chunk(north)
    deferrals = {CENTRAL: [chunk.end_sequence - 1]}
    batch = Batch(FORMAT_VERSION, 0, None, 0, [chunk], [], [], b"", deferred_sequences=deferrals)
    north.machine.apply_batch(batch, grid.time_ms)
    leader = create_leader(grid)

    leader.run_tick(0.1)

    headers = [get_header(copy_to_array(payload)) for _, payload in leader.take_payloads()]
    positions = {(int(each.received_sequence), int(each.applied_sequence)) for each in headers}
    assert positions == {(chunk.end_sequence, chunk.end_sequence - 1)}
