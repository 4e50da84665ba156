"""One replica's `PeerStreams` without Raft, and the frames that it exchanges."""

import math

import numpy as np

from cerise.native.buffers import copy_to_array
from cerise.native.frames import create_frame_queue, take_frames
from cerise.native.registers import view_for_kernels
from cerise.raft.shared import ClockRegisters, SharedArrays, StatusRegisters
from cerise.reservations.destinations import (
    DESTINATION_COUNT,
    MAX_SLOT_COUNT,
    get_peer_destination,
    get_peer_source,
    get_spare_destination,
)
from cerise.reservations.peers.chunks import NO_CHUNK, take_chunk
from cerise.reservations.peers.frame import (
    FRAME_MARKER,
    HEADER_DTYPE,
    HEADER_SIZE,
    MESSAGE_SIZE,
    get_header,
    join_hints,
)
from cerise.reservations.peers.peer_streams import PeerStreams
from cerise.reservations.peers.timers import handle_tick
from cerise.reservations.records import MESSAGE_DTYPE
from cerise.reservations.state.batch import FORMAT_VERSION
from cerise.reservations.statistics import create_statistics
from tests.reservations.support import CENTRAL

SPARE = "spare"


def create_frame(messages=b"", hints=None, keys=b"", **fields):
    """Return a frame of central's leader in term 1, which has heard of no other leader."""
    header, hint_bytes = np.zeros(1, HEADER_DTYPE), join_hints(hints or {})
    defaults = {
        "marker": FRAME_MARKER,
        "sender": CENTRAL,
        "log_version": FORMAT_VERSION,
        "term": 1,
        "known_epoch": -1,
        "message_size": len(messages),
        "key_size": len(keys),
        "hint_size": len(hint_bytes),
    }
    for name, value in (defaults | fields).items():
        header[name] = value
    return header.tobytes() + messages + keys + hint_bytes


def create_numbered_frame(start, end, **fields):
    """Return a frame whose messages have their sequence as `id_low`, and `end` as their hash."""
    messages = np.zeros(end - start, MESSAGE_DTYPE)
    messages["id_low"] = np.arange(start, end)
    return create_frame(messages.tobytes(), first_sequence=start, running_hash=end, **fields)


class Endpoint:
    """It is also its own host."""

    def __init__(self, machine, alliance, epoch=0, is_leading=True):
        self.now = 0.0
        self.frames = create_frame_queue(DESTINATION_COUNT)
        self.statistics = create_statistics()
        self.status = StatusRegisters(failover_time=math.inf)
        shared = view_for_kernels(SharedArrays(self.status, ClockRegisters()))
        self.peers = PeerStreams(machine, shared, self, alliance)
        if is_leading:
            self.peers.start_term(epoch, 1, lambda _peer: None)

    def get_monotonic_seconds(self):
        return self.now

    def flush_frames(self):
        pass

    def run_job(self, _queue, job, handle_result):
        handle_result(job())

    def receive(self, frame, slot=1):
        self.peers.handle_frame(CENTRAL, slot, frame)

    def call_stage(self, frame, peer=CENTRAL, slot=1):
        source, now_ns = get_peer_source(peer, slot), round(self.now * 1e9)
        return self.peers.frame_stage(copy_to_array(frame), source, 0, now_ns)

    def run_tick(self, now):
        self.now = now
        lost_mask = handle_tick(self.peers.arrays, now)
        self.peers.finish_tick(now)
        return lost_mask

    def take_payloads(self):
        """Return the slot, or SPARE, and the payload of each frame for central."""
        slots = {get_peer_destination(CENTRAL, slot): slot for slot in range(MAX_SLOT_COUNT)}
        slots |= {get_spare_destination(CENTRAL, slot): SPARE for slot in range(MAX_SLOT_COUNT)}
        return [(slots[key], data) for key, _, data in take_frames(self.frames) if key in slots]

    def take_ranges(self):
        """Return the slot and the range of sequences of each such frame, except those of hints."""
        ranges = []
        for slot, payload in self.take_payloads():
            header = get_header(np.frombuffer(payload, np.uint8))
            if header.hint_size == 0:
                data, start = payload[HEADER_SIZE:], int(header.first_sequence)
                size = int.from_bytes(data[:4], "little") if len(data) & 1 else len(data)
                ranges.append((slot, start, start + size // MESSAGE_SIZE))
        return ranges

    def take_numbers(self, max_count=4096):
        """Return the `id_low` values and the hash of central's next chunk, or None."""
        arrays = self.peers.arrays
        if (count := take_chunk(arrays, CENTRAL, max_count, max_count, False)) == NO_CHUNK:
            return None
        return arrays.messages["id_low"][:count].tolist(), arrays.chunk["running_hash"].item()
