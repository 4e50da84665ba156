"""Entries of release 0.1.0, forced recoveries included, have the effects that they had then."""

import lzma
from pathlib import Path

import msgspec

from cerise.protocol.codes import Flag
from cerise.raft.interface import Snapshot
from cerise.reservations.records import join_rows
from cerise.reservations.state.batch import decode_batch
from cerise.reservations.state.snapshots import restore_machine
from cerise.reservations.state.state_machine import StateMachine
from tests.reservations.exports import read_export
from tests.reservations.support import MemoryStorage

RECORDING_PATH = Path(__file__).with_name("transitions-0.1.0.msgpack.xz")


def sum_revoked_kw(machine):
    """Return the unacknowledged power of all intervals, which must be that of the rows."""
    rows = join_rows(list(machine.store.create_view(machine.select_retained()).iterate_pages()))
    rows = rows[
        (rows["flags"] & Flag.UNACKNOWLEDGED != 0) & (rows["destination"] != machine.region)
    ]
    revoked_kw = machine.lines.ledger.cells["revoked_kw"].sum()
    assert revoked_kw == rows["power_kw"] @ rows["interval_count"]
    return revoked_kw


def test_replay_sends_the_same_messages_and_gives_the_same_settlement():
    steps, expected_exports = msgspec.msgpack.decode(lzma.decompress(RECORDING_PATH.read_bytes()))
    machines, restored_revoked_kw = list(map(StateMachine, range(3))), 0

    for step in steps:
        region = step["region"]
        if "snapshot" in step:
            snapshot = Snapshot(0, step["snapshot"], tuple(step["files"]))
            machines[region] = restore_machine(region, snapshot, MemoryStorage(step["files"]))
            restored_revoked_kw += sum_revoked_kw(machines[region])
        else:
            machines[region].apply_batch(decode_batch(step["entry"]), step["time_ms"])
            streams = machines[region].streams.outboxes.streams.tolist()
            assert streams == list(map(tuple, step["streams"]))

    assert restored_revoked_kw > 0 < sum(map(sum_revoked_kw, machines))
    for machine, expected in zip(machines, expected_exports, strict=True):
        assert {key: list(row) for key, row in read_export(machine).items()} == expected
