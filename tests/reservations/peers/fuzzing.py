"""`python -m tests.reservations.peers.fuzzing COUNT` prints how many mutated frames were valid.

Run it with NUMBA_BOUNDSCHECK=1. An invalid frame must change nothing, and raise only ProtocolError.
"""

import random
import sys

import numpy as np

from cerise.native.stages import OK
from cerise.protocol.hints import RUN_DTYPE
from cerise.reservations.capacity.received_hints import SEPARATOR
from cerise.reservations.peers.frame import (
    CLOCK_FRAME_DTYPE,
    FRAME_MARKER,
    HEADER_DTYPE,
    HEADER_SIZE,
    MESSAGE_SIZE,
    FrameType,
)
from cerise.reservations.peers.layout import INBOX_CAPACITY
from cerise.reservations.peers.timers import handle_tick
from cerise.reservations.state.batch import FORMAT_VERSION, create_configuration
from cerise.reservations.state.packing import pack_records
from cerise.reservations.state.state_machine import StateMachine
from cerise.transport import ProtocolError
from tests.reservations.old_formats import convert_to_version_5
from tests.reservations.peers.support import Endpoint, create_frame, create_numbered_frame
from tests.reservations.support import CENTRAL, CENTRAL_TO_SOUTH, NORTH, create_alliance

_VALUES = (0, 1, 2, 5, 47, 255, 8192, INBOX_CAPACITY - 1, INBOX_CAPACITY, 2**60, 2**63 - 1, -1)


def create_valid_frames():
    runs = np.array([(0, 7), (5, 9), (1030, 2)], RUN_DTYPE).tobytes()
    packed = pack_records(memoryview(create_numbered_frame(0, 200)[HEADER_SIZE:]), MESSAGE_SIZE)
    frames = [
        create_frame(known_epoch=0, known_term=1, has_echo=1, received_sequence=3),
        create_numbered_frame(0, 3),
        create_frame(bytes(packed)),
        create_frame(hints={CENTRAL_TO_SOUTH: runs + SEPARATOR + bytes(32), 200: runs}),
        np.array([(FRAME_MARKER, FrameType.CLOCK, CENTRAL, 1, 2)], CLOCK_FRAME_DTYPE).tobytes(),
    ]
    return [*frames, *(convert_to_version_5(x, 1) for x in frames), create_frame(keys=bytes(40))]


def mutate_frame(frame, generator):
    data = bytearray(frame)
    for _ in range(generator.randint(1, 3)):
        index, choice = generator.randrange(len(data) + 1), generator.random()
        if choice < 0.4 and len(data) >= HEADER_SIZE and data[0] == FRAME_MARKER:
            dtype, offset = generator.choice(list(HEADER_DTYPE.fields.values()))
            value = generator.choice(_VALUES) % 256**dtype.itemsize
            data[offset : offset + dtype.itemsize] = value.to_bytes(dtype.itemsize, "little")
        elif choice < 0.85:
            data[index : index + 1] = generator.randbytes(1)
        elif choice < 0.93:
            del data[index:]
        else:
            data[index:index] = generator.randbytes(generator.choice([1, 6, 48]))
    return bytes(data)


def dump_state(peers):
    arrays = peers.inboxes, peers.headers, peers.channels, peers.unlogged_sizes
    return b"".join(array.tobytes() for array in (peers.control, *arrays))


def count_valid_frames(frame_count):
    alliance, machine = create_alliance(), StateMachine(NORTH)
    machine.apply_configuration(create_configuration(alliance, NORTH))
    machine.registers["entry_version"] = FORMAT_VERSION
    machine.streams.outboxes.streams["next_sequence"] = 10
    generator, frames, valid_count = random.Random(0), create_valid_frames(), 0
    for index in range(frame_count):
        if index % 20 == 0:
            machine.registers["rebuilding_mask"] = generator.getrandbits(1) << CENTRAL
            endpoint = Endpoint(machine, alliance, is_leading=generator.random() < 0.8)
        frame, arrays = mutate_frame(generator.choice(frames), generator), endpoint.peers.arrays
        previous_state = dump_state(arrays)
        try:
            if endpoint.call_stage(frame) != OK:
                endpoint.receive(frame)
        except ProtocolError:
            assert dump_state(arrays) == previous_state, frame
            continue
        valid_count += 1
        if endpoint.peers.control.is_leading:
            endpoint.now += 0.01
            handle_tick(arrays, endpoint.now)
            endpoint.peers.detect_rollback()
            endpoint.take_numbers()
    return valid_count


if __name__ == "__main__":
    print(count_valid_frames(int(sys.argv[1])))
