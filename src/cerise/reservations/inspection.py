"""Reads the shifts in the snapshot of a stopped replica."""

from collections.abc import Iterator
from pathlib import Path

from cerise.protocol.records import SHIFT_DTYPE
from cerise.raft.storage.directory import MemberDirectory
from cerise.raft.storage.snapshots import SnapshotStore
from cerise.reservations.records import convert_to_public
from cerise.reservations.state.snapshots import decode_image, restore_machine
from cerise.reservations.store.directory import DirectoryStorage
from cerise.reservations.table.scanning import Selection


def iterate_stored_shifts(raft_directory: Path) -> Iterator[bytes]:
    """Yield pages of SHIFT_DTYPE records, with the newest copy of each shift."""
    directory = MemberDirectory(raft_directory)
    store = SnapshotStore(directory)
    if (metadata := store.read_metadata()) is not None:
        storage = DirectoryStorage(directory.files_directory)
        snapshot = store.read_snapshot(metadata)
        region, *_ = decode_image(snapshot.data).registers
        machine = restore_machine(region, snapshot, storage)
        for rows in machine.store.create_view(Selection()).iterate_pages():
            yield convert_to_public(rows, SHIFT_DTYPE).tobytes()
