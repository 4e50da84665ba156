"""A member whose disk holds only one store deletes its own, once a majority has whole ones."""

import errno
from unittest import mock

import pytest

from cerise.config.layout import NodeDirectory
from cerise.raft.member import download, snapshot_manager
from cerise.raft.storage.directory import MemberDirectory
from cerise.raft.storage.snapshots import CORRUPTION_SUFFIX, READ_ERROR_SUFFIX
from cerise.reservations.node.log_copies import set_log_aside
from tests.raft.ledger import Ledger
from tests.raft.scenario import Scenario
from tests.support.known_bugs import KnownBugError, check_required_behavior

STORE_BYTES = 1 << 20


class LedgerWithStore(Ledger):
    """Its snapshots have a large file that no other member has."""

    def __init__(self, node, *arguments):
        super().__init__(node, *arguments)
        self.store_name, save_snapshot = f"store-{node.slot}", node.raft.save_snapshot

        def save_with_store(snapshot):
            node.files.setdefault(self.store_name, bytes(STORE_BYTES))
            save_snapshot(snapshot._replace(file_names=(*snapshot.file_names, self.store_name)))

        node.raft.save_snapshot = save_with_store
        node.raft.snapshot_store.can_request_offer = True

    def restore_snapshot(self, snapshot):
        self.store_name = snapshot.file_names[-1]
        super().restore_snapshot(snapshot._replace(file_names=snapshot.file_names[:-1]))


def create_scenario(seed=0, member_count=3):
    scenario = Scenario(seed, member_count, snapshot_interval=10, ledger_class=LedgerWithStore)
    scenario.start_load()
    scenario.run_for(0.3)
    return scenario


def limit_disk(node, disk_bytes):
    write_file = node.disk.write_file

    def write_within_limit(name, offset, data):
        other_bytes = sum(len(each) for key, each in node.files.items() if key != name)
        if node.disk.quarantined_bytes + other_bytes + offset + len(data) > disk_bytes:
            raise OSError(errno.ENOSPC, "no space left on device", name)
        write_file(name, offset, data)

    node.disk.write_file = write_within_limit


def outdate_members(scenario, nodes, disk_bytes):
    """Cut them off until they need a snapshot, and then stop the load."""
    scenario.network.isolate([node.name for node in nodes])
    scenario.run_for(3.0)
    scenario.stop_load()
    scenario.run_for(0.1)
    for node in nodes:
        limit_disk(node, disk_bytes)


@pytest.mark.parametrize("store_count", [3, 1.6])
def test_follower_rejoins_on_a_disk_that_holds_one_store(store_count):
    """Case `snapshot_needs_room_for_two_stores`."""
    scenario = create_scenario()
    leader, follower, _ = scenario.list_nodes_leader_first()
    outdate_members(scenario, [follower], store_count * STORE_BYTES)
    applied_index = leader.raft.applied_index

    scenario.network.heal()
    scenario.run_for(5.0)

    assert follower.raft.applied_index >= applied_index
    scenario.check_progress()


def test_follower_that_would_keep_its_store_deletes_it_after_its_other_files():
    scenario = create_scenario()
    _, follower, _ = scenario.list_nodes_leader_first()
    outdate_members(scenario, [follower], 1.6 * STORE_BYTES)
    write_file = follower.disk.write_file

    def combine_snapshots(stored, offered):
        return offered._replace(file_names=(*offered.file_names[:-1], stored.file_names[-1]))

    def write_once_incomplete(name, offset, data):
        if "ledger" in name and follower.raft.has_complete_state:
            raise OSError(errno.ENOSPC, "no space left on device", name)
        write_file(name, offset, data)

    follower.raft.snapshot_store.combine_snapshots = combine_snapshots
    follower.disk.write_file = write_once_incomplete

    scenario.network.heal()
    scenario.run_until(lambda: follower.raft.get_status().installed_snapshot_count)

    assert f"store-{follower.slot}" not in follower.files


def test_follower_deletes_a_quarantined_store_to_rejoin():
    scenario = create_scenario()
    _, follower, _ = scenario.list_nodes_leader_first()
    follower.crash()
    follower.files["raft-manifest"] = b""
    limit_disk(follower, 1.6 * STORE_BYTES)

    follower.start()

    assert follower.disk.quarantined_bytes > STORE_BYTES
    scenario.check_progress()


def restart_with_set_aside_file(suffix, has_leader_store):
    """Return a follower whose disk has no room for a download, and the name of its corrupt file."""
    scenario = create_scenario()
    leader, follower, _ = scenario.list_nodes_leader_first()
    if has_leader_store:
        outdate_members(scenario, [follower], 3 * STORE_BYTES)
        scenario.network.heal()
        scenario.run_for(5.0)
        scenario.start_load()
    follower.crash()
    name = f"store-{(leader if has_leader_store else follower).slot}"
    follower.files[name + suffix] = b"\1" + follower.files.pop(name)[1:]
    limit_disk(follower, 1.6 * STORE_BYTES)

    follower.start()
    scenario.run_for(30)
    return follower, name + suffix


@pytest.mark.parametrize("suffix", [CORRUPTION_SUFFIX, READ_ERROR_SUFFIX])
@pytest.mark.parametrize("has_leader_store", [False, True])
def test_follower_keeps_a_corrupt_file_until_it_has_a_whole_store(suffix, has_leader_store):
    """Case `set_aside_file_is_last_copy`. Its other pages may be corrupt on every peer."""
    follower, name = restart_with_set_aside_file(suffix, has_leader_store)

    assert name in follower.files and not follower.raft.has_complete_state


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="no peer has verified its pages")
def test_follower_with_a_large_corrupt_file_rejoins_on_a_full_disk():
    follower, _ = restart_with_set_aside_file(CORRUPTION_SUFFIX, has_leader_store=False)

    with check_required_behavior():
        assert follower.raft.has_complete_state


def test_deletion_of_quarantined_files_keeps_the_quarantined_log(tmp_path):
    (directory := MemberDirectory(tmp_path)).create()
    directory.delete_quarantined_files()
    directory.write_file("store", 0, b"")
    (segment := directory.log_directory / "segment").touch()
    directory.quarantine_files()
    directory.quarantine_paths([segment])

    directory.delete_quarantined_files()

    assert [path.name for path in directory.quarantine_directory.glob("*/*")] == ["segment"]


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="only an administrator deletes it")
def test_recovery_leaves_no_second_store_on_a_disk(tmp_path):
    """Without its download, the recovered group has no majority."""
    directory = NodeDirectory(tmp_path)
    (member := MemberDirectory(directory.raft_directory)).create()
    member.write_file("store", 0, bytes(STORE_BYTES))
    set_log_aside(member, epoch=1)
    member.create()

    member.delete_quarantined_files()

    with check_required_behavior():
        assert not list(directory.data_directory.rglob("store"))


def test_newer_offer_does_not_restart_the_download_of_a_file(monkeypatch):
    """Case `slow_link_restarts_snapshot_download`."""
    monkeypatch.setattr(snapshot_manager, "_MAX_SAVE_DELAY_SECONDS", 0.1)
    scenario = create_scenario()
    leader, follower, _ = scenario.list_nodes_leader_first()
    leader.application.store_name = "large"
    leader.files["large"] = scenario.simulation.random.randbytes(16 * STORE_BYTES)
    scenario.network.isolate([follower.name])
    scenario.run_for(3.0)
    monkeypatch.setattr(download, "_MAX_REQUESTED_CHUNK_COUNT", 1)
    follower.disk.write_file = write_file = mock.Mock(wraps=follower.disk.write_file)

    scenario.network.heal()
    scenario.run_until(lambda: follower.raft.get_status().installed_snapshot_count)

    writes = [call.args[:2] for call in write_file.call_args_list]
    assert sum("manifest-" in name for name, _ in writes) > 1
    assert writes.count(("raft-download-large", 0)) == 1
    assert follower.files["large"] == leader.files["large"]


@pytest.mark.parametrize("fault", ["down", "incomplete", "no_gain"])
def test_follower_keeps_a_store_that_is_needed_or_frees_too_little(fault):
    scenario = create_scenario()
    leader, follower, other = scenario.list_nodes_leader_first()
    if fault == "no_gain":
        leader.application.store_name = "large"
        leader.files["large"] = bytes(2 * STORE_BYTES)
    outdate_members(scenario, [follower], 1.6 * STORE_BYTES)
    if fault != "no_gain":
        other.crash()
    if fault == "incomplete":
        del other.files[f"store-{other.slot}"]
        limit_disk(other, 0.5 * STORE_BYTES)
        other.start()

    scenario.network.heal()
    scenario.run_for(10.0)

    assert follower.raft._snapshots._download.shortage is not None
    assert f"store-{follower.slot}" in follower.files


@pytest.mark.parametrize("seed", range(4))
def test_majority_has_a_whole_store_while_members_rejoin_and_crash(seed):
    scenario = create_scenario(seed, member_count=5 if seed % 2 else 3)
    random, (_, *followers) = scenario.simulation.random, scenario.list_nodes_leader_first()
    outdated = followers[: len(followers) // 2]
    outdate_members(scenario, outdated, 1.6 * STORE_BYTES)
    scenario.start_load()
    # Others lose a small file, so several followers need the leader's store at once.
    for node in followers[len(outdated) :][: len(outdated)]:
        node.crash()
        del node.files[node.raft.snapshot_store.read_metadata().files[1].name]
        limit_disk(node, 1.6 * STORE_BYTES)
        node.start()
    scenario.run_for(1)
    scenario.network.heal()
    counts = []

    for _ in range(500):
        scenario.run_for(0.01)
        if random.random() < 0.006:
            random.choice(outdated).restart()
        counts.append(sum(any(x[:6] == "store-" for x in node.files) for node in scenario.nodes))

    scenario.check_progress()
    assert len(scenario.nodes) // 2 < min(counts) < len(scenario.nodes)
