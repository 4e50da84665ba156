"""Loads the kernels of this package, or compiles them."""

import numpy as np
from numba import typeof

from cerise.native.frames import create_frame_queue
from cerise.native.reference import create_reference
from cerise.native.registers import view_for_kernels
from cerise.native.stages import NO_DATA, Stage
from cerise.raft.shared import ClockRegisters, SharedArrays, StatusRegisters
from cerise.reservations.peers import channels, receiving, sending
from cerise.reservations.peers.allocation import create_peers
from cerise.reservations.peers.layout import Control, Peers
from cerise.reservations.statistics import create_statistics
from cerise.reservations.table.layout import State


def load_peer_kernels(state: State) -> Peers:
    """Return the empty arrays for which they were loaded."""
    shared = view_for_kernels(SharedArrays(StatusRegisters(), ClockRegisters()))
    frames = create_frame_queue(0, 0)
    peers = create_reference(create_peers(Control(), state, shared, create_statistics(), frames))
    hashes = np.empty(0, np.uint64)
    # Each kernel, with examples of its arguments after `peers`.
    for kernel, *arguments in (
        (receiving.receive_frame, NO_DATA, 0, 0, 0.0),
        (sending.send_new_messages, 0.0),
        (sending.send_hints, NO_DATA, 0.0),
        (sending.send_messages, 0, 0, 0, peers.messages, hashes, 0.0),
        (sending.find_unsent_range, 0, 0, 0.0),
        (sending.send_frame, 0, NO_DATA),
        (channels.count_backlog, 0),
        (channels.detect_rollback,),
        (channels.find_spilled_acknowledgement, 0),
    ):
        kernel.compile(tuple(map(typeof, (peers, *arguments))))  # type: ignore[union-attr]
    Stage(receiving.handle_frame, peers)
    return peers
