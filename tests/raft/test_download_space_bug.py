"""Open bug `snapshot_needs_room_for_two_stores`."""

import errno

import pytest

from tests.raft.scenario import Scenario
from tests.support.known_bugs import KnownBugError, check_required_behavior

STORE_BYTES = 1 << 20


def add_store(node):
    """Give the node's snapshots a large file that no other member has."""
    name, save_snapshot = f"store-{node.slot}", node.raft.save_snapshot
    restore_snapshot = node.application.restore_snapshot

    def save_with_store(snapshot):
        node.files.setdefault(name, bytes(STORE_BYTES))
        save_snapshot(snapshot._replace(file_names=(*snapshot.file_names, name)))

    def restore_without_store(snapshot):
        node.raft.save_snapshot = save_snapshot
        restore_snapshot(snapshot._replace(file_names=snapshot.file_names[:-1]))

    node.raft.save_snapshot = save_with_store
    node.application.restore_snapshot = restore_without_store


def is_rejoining(disk_bytes):
    """Return whether a follower that needs a snapshot catches up on a disk of that size."""
    scenario = Scenario(snapshot_interval=10)
    leader, follower, _ = scenario.list_nodes_leader_first()
    for node in scenario.nodes:
        add_store(node)
    scenario.start_load()
    scenario.run_for(0.3)
    scenario.network.isolate([follower.name])
    scenario.run_for(3.0)
    scenario.stop_load()
    scenario.run_for(0.1)
    write_file = follower.disk.write_file

    def write_within_limit(name, offset, data):
        other_bytes = sum(len(each) for key, each in follower.files.items() if key != name)
        if other_bytes + offset + len(data) > disk_bytes:
            raise OSError(errno.ENOSPC, "no space left on device", name)
        write_file(name, offset, data)

    follower.disk.write_file = write_within_limit
    applied_index = leader.raft.applied_index
    scenario.network.heal()
    scenario.run_for(5.0)
    return follower.raft.applied_index >= applied_index


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="a download keeps the obsolete store")
def test_follower_rejoins_on_a_disk_that_holds_one_store():
    assert is_rejoining(3 * STORE_BYTES)

    has_rejoined = is_rejoining(1.6 * STORE_BYTES)

    with check_required_behavior():
        assert has_rejoined
