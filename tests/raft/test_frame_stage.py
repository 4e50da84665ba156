"""The frame stage takes only valid frames, changes what Python would, and stays in its buffers."""

import os
import random
import subprocess
import sys
from collections import Counter

import numba
import pytest

from cerise.native.buffers import copy_to_array
from cerise.native.stages import OK
from cerise.raft.core.messages import Append, AppendResponse, Record
from cerise.raft.core.wire import APPEND_KIND, RESPONSE_KIND, decode_frame, encode_frame
from tests.raft.scenario import Scenario

EXTREME_WORDS = [0, 1, 2**31, 2**32 - 1, 2**62, 2**63 - 1, 2**63, 2**64 - 1]


def read_state(node):
    """Return all that a frame may change."""
    arrays, log = node.raft.state.arrays, node.raft.state.log
    names = "member clock follower leader wall_samples contacts progress follower_slots"
    registers = [bytes(getattr(arrays, name)) for name in names.split()]
    return registers, bytes(log), log.read_records(log.first_cached_index, log.last_index)


def create_append(generator, leader, follower):
    state, log = follower.raft.state, follower.raft.state.log
    records = [
        Record(state.term, log.last_time_ms, generator.randbytes(generator.choice([0, 5, 64])))
        for _ in range(generator.randrange(3))
    ]
    position = follower.raft.core.follower.generation, log.last_index, log.last_term
    return Append(*leader.raft.state.get_header(), *position, log.last_index, 0, records)


def create_response(generator, leader, follower):
    progress = leader.raft.core.leader.progress_by_slot[follower.slot]
    fields = progress.generation, progress.match_index + generator.randrange(2), 0, False, 1, None
    return AppendResponse(*follower.raft.state.get_header(), *fields, health=progress.health)


def mutate_frame(generator, payload):
    data = bytearray(payload)
    for _ in range(generator.choice([0, 1, 1, 2])):
        offset = generator.randrange(len(data) + 1)
        match generator.randrange(4):
            case 0:
                del data[offset:]
            case 1:
                data += generator.randbytes(generator.choice([1, 8, 24]))
            case 2:
                data[offset : offset + 1] = generator.randbytes(1)
            case 3:
                offset -= offset % 8
                data[offset : offset + 8] = generator.choice(EXTREME_WORDS).to_bytes(8, "little")
    return bytes(data)


def compare_with_python(seed):
    """Give one of two equal groups each frame by the stage, and the other one by Python."""
    generator, counts = random.Random(seed), Counter()
    groups = [Scenario(seed).list_nodes_leader_first()[:2] for _ in range(2)]
    for _ in range(300):
        is_append = generator.random() < 0.5
        if not is_append and generator.random() < 0.3:
            for leader, _ in groups:
                leader.raft.core.leader.append_entry(b"entry")
        message = (create_append if is_append else create_response)(generator, *groups[0])
        kind, payload = encode_frame(message)
        if generator.random() < 0.05:
            kind = generator.choice([APPEND_KIND, RESPONSE_KIND])
        payload = mutate_frame(generator, payload)
        compiled, uncompiled = (nodes[is_append] for nodes in groups)
        # A payload need not be aligned.
        data = copy_to_array(b"." + payload)[1:]
        is_taken = compiled._raft_loop.frame_stage(data, message.slot, kind) == OK
        if is_taken:
            uncompiled.raft.handle_message(decode_frame(kind, payload))
        assert read_state(compiled) == read_state(uncompiled), f"seed={seed}: {payload.hex()}"
        counts[is_append, is_taken] += 1
    return counts


@pytest.mark.parametrize("has_bounds_checks", [False, True])
def test_stage_agrees_with_python_on_mutated_frames(has_bounds_checks, pytestconfig):
    environment = {**os.environ, "NUMBA_BOUNDSCHECK": str(int(has_bounds_checks))}
    command = [sys.executable, "-m", __name__, "20"]

    output = subprocess.check_output(command, cwd=pytestconfig.rootpath, env=environment, text=True)

    is_checked, min_count = output.split()[-2:]
    assert is_checked == str(has_bounds_checks)
    assert int(min_count) > 300


if __name__ == "__main__":
    total_counts = sum(map(compare_with_python, range(int(sys.argv[1]))), Counter())
    outcomes = [(is_append, is_taken) for is_append in (False, True) for is_taken in (False, True)]
    print(bool(numba.config.BOUNDSCHECK), min(total_counts[each] for each in outcomes))
