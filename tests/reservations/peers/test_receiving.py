"""How a replica checks and buffers the frames of another region."""

import os
import random
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from cerise.native.stages import NEEDS_PYTHON, OK
from cerise.protocol.codes import NO_DIRECTION, Kind
from cerise.protocol.hints import RUN_DTYPE
from cerise.reservations.peers.layout import INBOX_CAPACITY
from cerise.reservations.records import MESSAGE_DTYPE
from cerise.transport import ProtocolError
from tests.reservations.peers.support import Endpoint, create_frame, create_numbered_frame
from tests.reservations.scripted import ScriptedGrid
from tests.reservations.support import CENTRAL, CENTRAL_TO_SOUTH, NORTH, NORTH_TO_CENTRAL, SOUTH

HINT = np.array([(0, 7)], RUN_DTYPE).tobytes()


@pytest.fixture
def machine():
    return ScriptedGrid().regions[NORTH].machine


@pytest.fixture
def leader(machine):
    return Endpoint(machine, ScriptedGrid().alliance)


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("start", [0, INBOX_CAPACITY - 100])
def test_reordered_and_overlapping_frames_give_each_message_once(machine, seed, start):
    machine.streams.outboxes.streams["received_sequence"][CENTRAL] = start
    leader, generator = Endpoint(machine, ScriptedGrid().alliance), random.Random(seed)
    frames, numbers, end = [], [], start + 300
    for _ in range(3):
        bounds = sorted({max(start - 5, 0), end, *generator.sample(range(start + 1, end), 20)})
        frames += map(create_numbered_frame, bounds, bounds[1:])
    generator.shuffle(frames)

    for frame in frames:
        assert leader.call_stage(frame) == OK
        while generator.random() < 0.5 and (chunk := leader.take_numbers(30)):
            numbers += chunk[0]
            assert chunk[1] == numbers[-1] + 1
    while chunk := leader.take_numbers():
        numbers += chunk[0]

    assert numbers == list(range(start, end))


def test_chunk_has_the_whole_frames_that_fit_but_at_least_one(leader):
    for start in range(0, 12, 3):
        leader.receive(create_numbered_frame(start, start + 3))

    assert leader.take_numbers(0) is None
    assert [leader.take_numbers(count)[1] for count in (8, 1, 100)] == [6, 9, 12]


def test_frame_beyond_the_ring_overwrites_no_message(leader):
    leader.receive(create_numbered_frame(0, 2))
    leader.receive(create_numbered_frame(INBOX_CAPACITY, INBOX_CAPACITY + 2))

    assert leader.take_numbers() == ([0, 1], 2)


def test_new_leader_of_the_peer_replaces_the_buffered_messages(leader):
    leader.receive(create_numbered_frame(0, 3))
    leader.receive(create_numbered_frame(0, 1, term=2), slot=2)
    leader.receive(create_numbered_frame(1, 3))

    assert (leader.take_numbers(), leader.peers.get_leader_slot(CENTRAL)) == (([0], 1), 2)


@pytest.mark.parametrize("name", ["sender_epoch", "receiver_epoch"])
def test_messages_of_other_epochs_enter_no_chunk(leader, name):
    leader.receive(create_numbered_frame(0, 3, **{name: 1}))

    assert leader.take_numbers() is None


def test_follower_buffers_messages_for_its_own_term(machine):
    follower = Endpoint(machine, ScriptedGrid().alliance, is_leading=False)
    assert follower.call_stage(create_numbered_frame(0, 2)) == OK
    assert not follower.status.is_proposal_requested

    follower.peers.start_term(0, 2, lambda _peer: None)

    assert follower.take_numbers() == ([0, 1], 2)


@pytest.mark.parametrize(("failover_time", "expected"), [(1.0, []), (-1.0, [(1, b"")])])
def test_follower_without_a_leader_sends_one_notice_for_each_tick(machine, failover_time, expected):
    follower = Endpoint(machine, ScriptedGrid().alliance, is_leading=False)
    follower.status.failover_time = failover_time

    for _ in range(2):
        follower.receive(create_frame())

    assert follower.take_payloads() == expected


@pytest.mark.parametrize(("kind", "is_awaited"), [(Kind.COMMIT, False), (Kind.PREPARE, True)])
def test_only_an_awaited_message_requests_an_entry_before_the_tick(leader, kind, is_awaited):
    message = np.zeros(1, MESSAGE_DTYPE)
    message["kind"] = kind

    leader.receive(create_frame(message.tobytes()))
    assert leader.status.is_proposal_requested == is_awaited

    leader.run_tick(0.01)
    assert leader.status.is_proposal_requested


@pytest.mark.parametrize("is_rebuilding", [False, True])
def test_rebuild_takes_no_record_of_a_line_beyond_the_manifest(machine, leader, is_rebuilding):
    machine.registers["rebuilding_mask"] = is_rebuilding << CENTRAL
    message = np.zeros(1, MESSAGE_DTYPE)
    message["kind"], message["route"] = Kind.REPORT, [100] + [NO_DIRECTION] * 9

    leader.receive(create_frame(message.tobytes()))

    assert (leader.take_numbers() is None) == is_rebuilding


def test_hint_reaches_the_leader(leader):
    leader.receive(create_frame(hints={CENTRAL_TO_SOUTH: HINT}))

    assert set(leader.peers.arrays.hints.free_kw[CENTRAL_TO_SOUTH]) == {7}


@pytest.mark.parametrize(
    ("frame", "expected_error"),
    [
        (create_frame()[:-1], "layout"),
        (create_frame() + b"\0", "layout"),
        (create_frame(frame_type=2), "layout"),
        (create_frame(keys=bytes(21)), "layout"),
        (create_frame(keys=bytes(20 * 257)), "layout"),
        (create_frame(sender=SOUTH), "sender"),
        (create_frame(log_version=3), "log_version=3"),
        (create_frame(log_version=200), "log_version=200"),
        (create_frame(first_sequence=-1), "positions"),
        (create_frame(first_sequence=2**63 - 1), "positions"),
        (create_frame(sender_epoch=-1), "positions"),
        (create_frame(bytes(50)), "messages"),
        (create_frame(bytes(49)), "messages"),
        (create_frame(bytes(48 * 8193)), "messages"),
        (create_frame(hints={NORTH_TO_CENTRAL: HINT}), "hint"),
        (create_frame(hints={NO_DIRECTION: HINT}), "hint"),
        (create_frame(hints={CENTRAL_TO_SOUTH: HINT[:-1]}), "hint"),
        (create_frame(hints={CENTRAL_TO_SOUTH: HINT * 2}), "hint"),
        (create_frame(hint_size=3) + bytes(3), "hint"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_malformed_frame_changes_nothing(leader, frame, expected_error):
    assert leader.call_stage(frame) == NEEDS_PYTHON
    with pytest.raises(ProtocolError, match=f"invalid {expected_error}"):
        leader.receive(frame)

    assert leader.peers.get_leader_slot(CENTRAL) == -1


def test_replica_of_the_same_region_sends_no_stream_frame(leader):
    with pytest.raises(ProtocolError, match="invalid sender"):
        leader.peers.handle_frame(NORTH, 1, create_frame(sender=NORTH))


def test_mutated_frames_stay_within_bounds():
    result = subprocess.run(
        [sys.executable, "-m", "tests.reservations.peers.fuzzing", "20000"],
        cwd=Path(__file__).parents[3],
        env=os.environ | {"NUMBA_BOUNDSCHECK": "1"},
        capture_output=True,
        text=True,
    )

    assert result.returncode == 0, result.stderr[-2000:]
    assert 2000 < int(result.stdout) < 18_000
