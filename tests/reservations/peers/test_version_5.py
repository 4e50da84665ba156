"""Release 0.5.0 sends MessagePack frames until its log has an entry of cluster version 6."""

import msgspec
import pytest

from cerise.native.stages import NEEDS_PYTHON
from cerise.raft.core.clock import ClockReading
from cerise.reservations.legacy.stream_frames import convert_from_version_5
from cerise.transport import ProtocolError
from tests.reservations.old_formats import convert_to_version_5
from tests.reservations.peers.support import Endpoint, create_frame
from tests.reservations.scripted import ScriptedGrid
from tests.reservations.support import CENTRAL, NORTH

MESSAGE = bytes(range(48))
CHUNK = [CENTRAL, [2, 3], 4, 5, 6, 2**63, MESSAGE]
FIELDS = {
    "term": 9,
    "sender_epoch": 2,
    "receiver_epoch": 3,
    "received_sequence": 4,
    "trimmed_sequence": 5,
    "first_sequence": 6,
    "running_hash": 2**63,
    "log_version": 5,
    "received_hash": 10,
    "known_epoch": 11,
    "known_term": 12,
    "next_sequence": 13,
    "sent_ms": 14,
    "has_echo": 1,
    "echoed_ms": 15,
}


def create_leader(version):
    grid = ScriptedGrid()
    machine = grid.regions[NORTH].machine
    machine.registers["entry_version"] = version
    return Endpoint(machine, grid.alliance)


def test_every_field_is_converted():
    progress, hints = [13, 14, 15], {2: b"runs", 3: b""}
    old_frame = [9, CHUNK, hints, None, 5, [10, [11, 12]], progress, 0]
    frame = create_frame(MESSAGE, hints, applied_sequence=7, region_count=8, **FIELDS)

    assert convert_from_version_5(msgspec.msgpack.encode(old_frame)) == create_frame(
        MESSAGE, hints, **FIELDS
    )
    assert msgspec.msgpack.decode(convert_to_version_5(frame, 9)) == (
        [9, [*CHUNK, 7], hints, None, 5, [10, [11, 12], 8], progress, 0]
    )


@pytest.mark.parametrize(("version", "is_converted"), [(5, True), (5, False), (6, False)])
@pytest.mark.parametrize("reading", [ClockReading(1, 2), ClockReading(-3, 4)])
def test_frames_have_fixed_headers_and_are_read_in_either_format(version, is_converted, reading):
    leader, receiver = create_leader(version), ScriptedGrid().regions[CENTRAL]
    receiver = Endpoint(receiver.machine, receiver.grid.alliance)
    leader.run_tick(0.0)
    leader.peers.send_reading(reading)

    payloads = [payload for slot, payload in leader.take_payloads() if slot == 0]
    for payload in payloads:
        received = convert_to_version_5(payload, 1) if is_converted else payload
        receiver.peers.handle_frame(NORTH, 2, received)

    assert [payload[0] == 0xC1 for payload in payloads] == [True] * 2
    assert (receiver.peers.get_leader_slot(NORTH), receiver.peers.get_reading(NORTH)[0]) == (
        2,
        reading,
    )


def test_first_frame_of_a_later_version_goes_to_python():
    assert create_leader(5).call_stage(create_frame()) == NEEDS_PYTHON


@pytest.mark.parametrize(
    "fields",
    [
        [9, CHUNK],
        [9, [*CHUNK[:5], -1, MESSAGE], None, None, 5, [10, [11, 12]], [13, 14, None]],
        [9, CHUNK, {-1: b""}, None, 5, [10, [11, 12]], [13, 14, None]],
        "text",
    ],
)
def test_malformed_frame_is_refused(fields):
    with pytest.raises(ProtocolError, match="invalid stream frame"):
        create_leader(5).receive(msgspec.msgpack.encode(fields))
