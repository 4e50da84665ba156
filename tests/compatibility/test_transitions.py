"""Entries of each release, forced recoveries included, have the effects that they had then."""

import lzma
from pathlib import Path

import msgspec
import pytest

from cerise.protocol.codes import Flag
from cerise.raft.interface import Snapshot
from cerise.reservations.records import join_rows
from cerise.reservations.state import entry_codec
from cerise.reservations.state.entry_codec import decode_batch
from cerise.reservations.state.snapshots import restore_machine
from cerise.reservations.state.state_machine import StateMachine
from tests.compatibility.generate_transitions import LINES, RESPONSE_FIELDS
from tests.reservations.exports import read_export
from tests.reservations.support import MemoryStorage

RECORDING_PATHS = sorted(Path(__file__).parent.glob("transitions-*.msgpack.xz"))
DIRECTION_COUNT = 2 * len(LINES)


def sum_revoked_kw(machine):
    """Return the unacknowledged power of all intervals, which must be that of the rows."""
    rows = join_rows(list(machine.store.create_view(machine.select_retained()).iterate_pages()))
    is_holding = rows["flags"] & (Flag.UNACKNOWLEDGED | Flag.ATTESTED) == Flag.UNACKNOWLEDGED
    rows = rows[is_holding & (rows["destination"] != machine.region)]
    ledger = machine.lines.ledger
    # Interfaces and sinks count the same shifts again.
    directions = [each for each in machine.lines.initial_limits_kw if each < DIRECTION_COUNT]
    revoked_kw = ledger.cells["revoked_kw"][ledger.owned_indexes[directions]].sum()
    # A replaced shift shares its capacity with its replacement.
    if not rows["paired_id_high"].any():
        assert revoked_kw == rows["power_kw"] @ rows["interval_count"]
    return revoked_kw


def apply_with_python(machine, batch, time_ms):
    machine.apply_batch(batch, time_ms)
    return False


def apply_with_stage(machine, batch, time_ms):
    """Convert `batch` to sections, although its version had none. Return whether that worked."""
    payload = entry_codec.encode_batch(batch)
    machine.schedule_check(time_ms + 1)
    is_applied = machine.try_entry(payload, 0, time_ms)
    return is_applied or apply_with_python(machine, decode_batch(payload), time_ms)


@pytest.mark.parametrize("path", RECORDING_PATHS, ids=lambda path: path.name)
def test_replay_gives_the_same_messages_answers_and_settlement(path):
    replay_recording(path, apply_with_python)


@pytest.mark.parametrize("release", ["0.4.0", "0.5.0", "0.6.0"])
def test_apply_stage_gives_the_results_of_the_release(release):
    path = Path(__file__).with_name(f"transitions-{release}.msgpack.xz")

    assert replay_recording(path, apply_with_stage) > 1000


def replay_recording(path, apply_entry):
    """Return the number of entries for which `apply_entry` has returned True."""
    steps, expected_exports = msgspec.msgpack.decode(lzma.decompress(path.read_bytes()))
    machines, restored_revoked_kw = list(map(StateMachine, range(len(expected_exports)))), 0
    count = 0

    for step in steps:
        region = step["region"]
        if "snapshot" in step:
            snapshot = Snapshot(0, step["snapshot"], tuple(step["files"]))
            machines[region] = restore_machine(region, snapshot, MemoryStorage(step["files"]))
            restored_revoked_kw += sum_revoked_kw(machines[region])
        else:
            machines[region].set_gateway_count(1)
            count += apply_entry(machines[region], decode_batch(step["entry"]), step["time_ms"])
            streams = machines[region].streams.outboxes.streams.tolist()
            assert streams == list(map(tuple, step["streams"]))
            # The recording of 0.1.0 has no answers.
            if "answers" in step:
                outputs = machines[region].outputs
                responses = outputs.responses[0, : outputs.response_counts[0]]
                assert responses[RESPONSE_FIELDS].tolist() == list(map(tuple, step["answers"]))

    assert restored_revoked_kw > 0 < sum(map(sum_revoked_kw, machines))
    for machine, expected in zip(machines, expected_exports, strict=True):
        assert {key: list(row) for key, row in read_export(machine).items()} == expected
    return count
