"""A stored file of an unknown newer version is refused, and is neither changed nor set aside."""

import re
import sqlite3
import zlib
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

import pytest

from cerise.cluster import backup as node_backup
from cerise.cluster.joining import decode_request
from cerise.config.alliance import load_revocations
from cerise.errors import CeriseError
from cerise.learning.history.store import DIRECTORY_NAME, HistoryStore
from cerise.learning.privacy.ledger import load_ledger
from cerise.raft.core.log import LogWrite
from cerise.raft.core.messages import Record
from cerise.raft.storage import backup as raft_backup
from cerise.raft.storage import segments
from cerise.raft.storage.directory import MemberDirectory
from cerise.raft.storage.segment_format import encode_frame, seal_frame
from cerise.raft.storage.snapshots import SnapshotStore
from cerise.reservations.store.sealed_file import FORMAT_VERSION, encode_header
from cerise.rounds.operator.signing_record import SigningRecord
from cerise.runtime.lock import check_data_owner
from cerise.site.state import load_state
from tests.compatibility.support import Fixture

VERSION = 99
Editor = Callable[[Path], None]


def replace_text(pattern: str) -> Editor:
    """Return an editor that sets the version that follows `pattern`."""

    def edit_file(path: Path) -> None:
        data, count = re.subn(
            rf"({pattern})\d+".encode(), rb"\g<1>%d" % VERSION, path.read_bytes(), count=1
        )
        assert count == 1
        path.write_bytes(data)

    return edit_file


def replace_header(checksum_offset: int) -> Editor:
    """Return an editor for a header of magic, version and, at `checksum_offset`, their CRC-32."""

    def edit_file(path: Path) -> None:
        data = bytearray(path.read_bytes())
        data[8:12] = VERSION.to_bytes(4, "little")
        checksum = zlib.crc32(data[:checksum_offset])
        data[checksum_offset : checksum_offset + 4] = checksum.to_bytes(4, "little")
        path.write_bytes(data)

    return edit_file


def append_entry(payload: bytes) -> Editor:
    """Return an editor that appends an intact entry to a Raft directory's log."""

    def edit_log(path: Path) -> None:
        replayed = list(segments.replay_segments(path / "log"))
        frames = [frame for _, segment_frames in replayed for frame in segment_frames]
        last = [frame.write for frame in frames if frame.write.records][-1]
        record = Record(last.records[-1].term, last.records[-1].time_ms, payload)
        last_index = last.previous_index + len(last.records)
        frame = encode_frame(LogWrite(last.hard_state, last_index, record.term, [record]))
        segment = segments.create_segment(path / "log", replayed[-1][0].header.sequence + 1, 8192)
        seal_frame(frame, segment.header.salt, frames[-1].number + 1)
        with segment.path.open("r+b") as file:
            file.seek(segments.HEADER_BYTES)
            file.write(frame)

    return edit_log


def replace_snapshot(data: bytes) -> Editor:
    """Return an editor that stores an intact snapshot of `data` in a Raft directory."""

    def edit_snapshot(path: Path) -> None:
        store = SnapshotStore(MemberDirectory(path))
        manifest = store.read_metadata()
        snapshot = store.read_snapshot(manifest)._replace(data=data)
        # Without `previous`, the data file is overwritten, so no obsolete one remains.
        store.save_snapshot(manifest.epoch, manifest.position, snapshot, previous=None)

    return edit_snapshot


def edit_history(path: Path) -> None:
    with closing(sqlite3.connect(path)) as connection:
        connection.execute(f"PRAGMA user_version = {VERSION}")


def read_contents(directory: Path) -> set[bytes]:
    """Return the files by content. A start renames the empty last segment to a spare."""
    paths = (path for path in directory.rglob("*") if "damaged" not in path.parts)
    return {path.read_bytes() for path in paths if path.is_file()}


edit_json = replace_text(r'"format_version": ?')
# A MessagePack array that starts with the version, and has fields that this release cannot decode.
NEWER_ARRAY = bytes([0x92, VERSION, 0xC0])
REPLICA, AGGREGATOR, OPERATOR = "nodes/north-replica-*", "nodes/aggregator-*", "nodes/operator-*"

CASES: dict[str, tuple[str, Editor, Callable[[Fixture], object]]] = {
    "alliance": ("alliance.json", edit_json, lambda stored: stored.alliance),
    "node": (f"{OPERATOR}/node.json", edit_json, lambda stored: stored.operator.load_settings()),
    "owner": (
        f"{OPERATOR}/data/owner",
        replace_text("cerise-data "),
        lambda stored: check_data_owner(stored.operator),
    ),
    "segment": (f"{REPLICA}/data/raft/log/*.log", replace_header(36), Fixture.open_replica),
    "snapshot_manifest": (f"{REPLICA}/**/raft-manifest", replace_header(12), Fixture.open_replica),
    "sealed_file": (f"{REPLICA}/**/accepted-*", replace_header(12), Fixture.open_replica),
    "replica_entry": (f"{REPLICA}/data/raft", append_entry(NEWER_ARRAY), Fixture.open_replica),
    "replica_snapshot": (
        f"{REPLICA}/data/raft",
        replace_snapshot(zlib.compress(NEWER_ARRAY)),
        Fixture.open_replica,
    ),
    "round_entry": (
        f"{AGGREGATOR}/data/raft",
        append_entry(bytes([VERSION, 0xC0])),
        Fixture.open_round_log,
    ),
    "round_snapshot": (
        f"{AGGREGATOR}/data/raft",
        replace_snapshot(bytes([VERSION, 0xC0])),
        Fixture.open_round_log,
    ),
    "history": (
        f"{OPERATOR}/**/history.sqlite3",
        edit_history,
        lambda stored: HistoryStore(stored.operator.data_directory / DIRECTORY_NAME).list_series(),
    ),
    "ledger": (
        f"{OPERATOR}/**/ledger.json",
        edit_json,
        lambda stored: load_ledger(stored.operator.data_directory),
    ),
    "signing_record": (
        f"{OPERATOR}/**/signed.json",
        edit_json,
        lambda stored: SigningRecord(stored.operator.data_directory / "rounds" / "signed.json"),
    ),
    "site_settings": (
        "site/site.toml",
        replace_text("format_version = "),
        lambda stored: stored.site.load_site_settings(),
    ),
    "site_state": (
        "site/data/state.json",
        edit_json,
        lambda stored: load_state(stored.site.data_directory / "state.json"),
    ),
    "site_model": ("site/data/model", replace_text("cerise-site-model "), Fixture.open_site_model),
}


@pytest.mark.parametrize("name", CASES)
def test_newer_version_is_refused_and_kept(stored: Fixture, name: str) -> None:
    pattern, edit, open_file = CASES[name]
    edit(min(stored.path.glob(pattern)))
    contents = read_contents(stored.path)

    with pytest.raises(CeriseError, match=rf"version[ =]{VERSION}\b.*upgrade"):
        open_file(stored)

    # A replica converts the sealed files of an earlier release into new ones as it starts.
    changed = read_contents(stored.path) ^ contents
    assert all(each.startswith(encode_header(FORMAT_VERSION)) for each in changed)
    assert changed.isdisjoint(contents)


@pytest.mark.parametrize(
    ("file_name", "open_directory"),
    [
        ("revocations.json", load_revocations),
        ("backup.json", node_backup.verify_backup),
        ("backup.json", raft_backup.verify_backup),
        ("request.json", lambda path: decode_request((path / "request.json").read_bytes(), path)),
    ],
    ids=["revocations", "node_backup", "raft_backup", "join_request"],
)
def test_newer_document_outside_the_archive_is_refused(
    tmp_path: Path, file_name: str, open_directory: Callable[[Path], object]
) -> None:
    (tmp_path / file_name).write_text(f'{{"format_version": {VERSION}}}')

    with pytest.raises(CeriseError, match=f"version={VERSION}.*upgrade"):
        open_directory(tmp_path)

    assert (tmp_path / file_name).exists()
