"""Log segments on a real file system."""

import errno
import fcntl
import itertools
import os
import tempfile
from collections.abc import Iterator
from operator import itemgetter
from pathlib import Path
from types import SimpleNamespace

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from cerise.errors import StorageError
from cerise.raft.core.log import LogWrite
from cerise.raft.core.messages import DiskState, LogPosition, Record
from cerise.raft.interface import Snapshot
from cerise.raft.storage import segment_format, segment_supply, segments
from cerise.raft.storage.backup import create_backup
from cerise.raft.storage.directory import MemberDirectory
from cerise.raft.storage.segment_format import HEADER_BYTES
from cerise.raft.storage.snapshots import SnapshotStore, UnsupportedVersionError
from cerise.raft.storage.startup import load_state
from tests.raft.storage import HARD_STATE, SynchronousLog, create_reader, flip_bit, overwrite_bytes

SEGMENT_BYTES = 2 * HEADER_BYTES
RECORD_COUNT = 30
each_format = pytest.mark.parametrize("uses_parity", [False, True])


@pytest.fixture(autouse=True, scope="module")
def use_small_segments() -> Iterator[None]:
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(segment_supply, "MIN_SEGMENT_BYTES", SEGMENT_BYTES)
        monkeypatch.setattr(segment_supply, "MAX_SEGMENT_BYTES", SEGMENT_BYTES)
        yield


def append_records(log: SynchronousLog, first_index: int, last_index: int) -> None:
    for log_index in range(first_index, last_index + 1):
        previous = log_index - 1, min(1, log_index - 1)
        assert log.write_records(previous, [Record(1, log_index, bytes([log_index % 256]) * 400)])


def create_log(path: Path) -> SynchronousLog:
    log = SynchronousLog(path)
    append_records(log, 1, RECORD_COUNT)
    log.close()
    return log


def test_writes_are_buffered_where_sectors_may_exceed_a_block(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(os, "fstatvfs", lambda _descriptor: SimpleNamespace(f_bsize=16 << 10))
    log = SynchronousLog(tmp_path)
    append_records(log, 1, 3)

    assert not fcntl.fcntl(log.store._writer.segment.descriptor, fcntl.F_GETFL) & os.O_DIRECT
    log.close()


operations = st.lists(
    st.tuples(
        st.sampled_from(["append", "append", "append", "overwrite", "compact", "reopen"]),
        st.floats(0, 1),
        st.lists(st.sampled_from([0, 10, 900, 9000]), min_size=1, max_size=3),
    ),
    max_size=25,
)


@settings(max_examples=60, deadline=None, derandomize=True)
@given(operations, st.sampled_from([1, 3000, 10**6]), st.integers(0, 25))
def test_log_equals_a_list_after_any_operations(
    steps: list[tuple[str, float, list[int]]], max_bytes: int, activation_term: int
) -> None:
    with tempfile.TemporaryDirectory() as name:
        log = SynchronousLog(Path(name))
        expected = [Record(0, 0)]
        compacted_index = 0
        for term, (action, fraction, sizes) in enumerate([*steps, ("reopen", 0, [])], 1):
            log.uses_parity = term >= activation_term
            chosen_index = compacted_index + int(fraction * (len(expected) - 1 - compacted_index))
            if action == "compact":
                compacted_index = chosen_index
                log.store.compact_log(compacted_index)
                log.run_calls()
            elif action == "reopen":
                log.close()
                log = SynchronousLog(Path(name))
                assert log.stored.corruption is None
                if compacted_index < len(expected) - 1:
                    assert log.stored.hard_state == HARD_STATE
                    assert log.stored.log.base.log_index <= compacted_index
                    assert log.stored.log.last_index == len(expected) - 1
            else:
                if action == "overwrite":
                    del expected[chosen_index + 1 :]
                records = [Record(term, term, bytes([term]) * size) for size in sizes]
                assert log.write_records((len(expected) - 1, expected[-1].term), records)
                expected += records
            actual = log.read_records(compacted_index + 1, len(expected) - 1, max_bytes)
            assert actual == expected[compacted_index + 1 :]
        log.close()


@pytest.mark.parametrize(("start", "end"), [(0, 1), (0, 200), (10, 14), (200, 300), (300, 9999)])
def test_torn_last_write_is_dropped_and_is_no_damage(tmp_path: Path, start: int, end: int) -> None:
    log = SynchronousLog(tmp_path)
    append_records(log, 1, RECORD_COUNT - 1)
    # The power fails during this write, so its completion is never processed.
    log.store.write_log(
        LogWrite(HARD_STATE, RECORD_COUNT - 1, 1, [Record(1, RECORD_COUNT, b"x" * 400)]),
        pytest.fail,
    )
    log.close()
    *_, (segment, (*_, previous, last)) = filter(
        itemgetter(1), segments.replay_segments(tmp_path / "log")
    )
    assert last.write.previous_index == RECORD_COUNT - 1
    offset, size = previous.end_offset, last.end_offset - previous.end_offset
    torn_bytes = segment.path.read_bytes()[offset + start : offset + min(end, size)]
    overwrite_bytes(segment.path, offset + start, bytes(byte ^ 255 for byte in torn_bytes))

    log = SynchronousLog(tmp_path)
    assert (log.stored.corruption, log.stored.log.last_index) == (None, RECORD_COUNT - 1)
    append_records(log, RECORD_COUNT, RECORD_COUNT + 1)
    log.close()
    stored = SynchronousLog(tmp_path).stored
    assert (stored.corruption, stored.log.last_index) == (None, RECORD_COUNT + 1)


def load_disk_state(path: Path) -> DiskState:
    directory = MemberDirectory(path)
    return load_state(
        create_reader(directory), SnapshotStore(directory), 1000
    ).hard_state.disk_state


@pytest.mark.parametrize("corruption", ["bit", "block", "file", "all files"])
def test_loss_of_the_last_acknowledged_write_is_detected(tmp_path: Path, corruption: str) -> None:
    log = create_log(tmp_path)
    offset, size = log.get_last_frame()
    assert load_disk_state(tmp_path) == DiskState.ESTABLISHED
    if corruption == "bit":
        flip_bit(log.last_path, offset + size - 1)
    elif corruption == "block":
        overwrite_bytes(log.last_path, HEADER_BYTES, bytes(HEADER_BYTES))
    elif corruption == "file":
        log.last_path.unlink()
    else:
        for path in segments.list_segment_paths(tmp_path / "log"):
            path.unlink()

    # The second start follows one that has written nothing.
    assert [load_disk_state(tmp_path) for _ in range(2)] == [DiskState.UNVERIFIED] * 2
    log = SynchronousLog(tmp_path)
    append_records(log, log.stored.log.last_index + 1, RECORD_COUNT)
    log.close()
    stored = SynchronousLog(tmp_path).stored
    assert (stored.corruption, stored.log.last_index) == (None, RECORD_COUNT)


def test_appended_hard_state_overrides_a_lost_end_of_the_log(tmp_path: Path) -> None:
    create_log(tmp_path)
    for path in segments.list_segment_paths(tmp_path / "log")[1:]:
        path.unlink()

    segments.append_hard_state(tmp_path / "log", HARD_STATE)

    assert load_disk_state(tmp_path) == DiskState.ESTABLISHED


@pytest.mark.parametrize("content", [b"", b"\xff" * 4096])
def test_corrupt_end_marker_is_no_corruption_of_the_log(tmp_path: Path, content: bytes) -> None:
    create_log(tmp_path)
    (tmp_path / "log" / "end-marker").write_bytes(content)

    stored = SynchronousLog(tmp_path).stored

    assert (stored.corruption, stored.log.last_index) == (None, RECORD_COUNT)


def test_any_subset_of_written_sectors_keeps_the_earlier_frames_of_their_block(
    tmp_path: Path,
) -> None:
    log = SynchronousLog(tmp_path)
    append_records(log, 1, 3)
    old_data = log.last_path.read_bytes()
    assert log.write_records((3, 1), [Record(1, 4, b"x" * 1500)])
    log.close()
    new_data = log.last_path.read_bytes()
    header = segment_format.decode_header(new_data)
    frames = segment_format.decode_frames(new_data, header)
    assert len(frames) == 4

    versions = [
        {data[offset : offset + 512] for data in (old_data, new_data)}
        for offset in range(0, len(new_data), 512)
    ]
    for data in map(b"".join, itertools.product(*versions)):
        expected = frames if data == new_data else frames[:3]
        assert segment_format.decode_frames(data, header) == expected


@pytest.mark.parametrize(
    "corruption",
    ["header", "first frame", "last frame", "truncated", "empty", "missing", "replaced"],
)
def test_damage_before_the_tail_is_reported_and_set_aside(tmp_path: Path, corruption: str) -> None:
    create_log(tmp_path)
    first_path, path, *_ = segments.list_segment_paths(tmp_path / "log")
    (_, first_frames), (_, frames), *_ = segments.replay_segments(tmp_path / "log")
    if corruption == "missing":
        path.unlink()
    elif corruption == "replaced":
        path.write_bytes(first_path.read_bytes())
    elif corruption in ("truncated", "empty"):
        path.write_bytes(
            path.read_bytes()[: frames[2].end_offset if corruption == "truncated" else 0]
        )
    else:
        offsets = {"header": 13, "first frame": HEADER_BYTES + 50}
        flip_bit(path, offsets.get(corruption, frames[-1].end_offset - 50))

    log = SynchronousLog(tmp_path)
    last_index = log.stored.log.last_index
    assert log.stored.corruption is not None
    assert len(first_frames) <= last_index < len(first_frames) + len(frames)
    assert list(log.directory.quarantine_directory.glob("*/*.log"))
    log = SynchronousLog(tmp_path)
    assert log.stored.corruption is not None, "a restart before the first write forgets the damage"
    append_records(log, last_index + 1, RECORD_COUNT)
    log.close()
    log.directory.delete_quarantine()
    stored = SynchronousLog(tmp_path).stored
    assert (stored.corruption, stored.log.last_index) == (None, RECORD_COUNT)


def test_damage_that_appears_while_running_fails_the_read(tmp_path: Path) -> None:
    log = create_log(tmp_path)
    flip_bit(segments.list_segment_paths(tmp_path / "log")[0], HEADER_BYTES + 50)
    with pytest.raises(StorageError, match="is damaged"):
        log.read_records(1, 1, 1)


def test_newer_version_is_refused_and_left_alone(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with monkeypatch.context() as patch:
        patch.setattr(segment_supply, "PACKED_VERSION", 4)
        create_log(tmp_path)
    paths = sorted(tmp_path.rglob("*"))
    with pytest.raises(UnsupportedVersionError, match="version=4"):
        SynchronousLog(tmp_path)
    assert sorted(tmp_path.rglob("*")) == paths


def test_recycled_segments_bound_the_files_and_revive_no_entry(tmp_path: Path) -> None:
    log = SynchronousLog(tmp_path)
    inodes = set()
    for first_index in range(1, 400, 20):
        append_records(log, first_index, first_index + 19)
        log.store.compact_log(first_index + 15)
        log.run_calls()
        inodes |= {path.stat().st_ino for path in (tmp_path / "log").iterdir()}
    log.close()

    assert len(inodes) <= 6
    stored = SynchronousLog(tmp_path).stored
    assert (stored.corruption, stored.log.last_index) == (None, 400)


@each_format
def test_failed_sync_is_never_reported_as_durable(tmp_path: Path, uses_parity: bool) -> None:
    log = SynchronousLog(tmp_path, uses_parity)
    log.write_error_number = errno.EIO
    assert not log.write_records((0, 0), [Record(1, 1)])
    assert isinstance(log.failure, StorageError)


@each_format
def test_overwrite_waits_while_a_copy_on_write_disk_is_full(
    tmp_path: Path, uses_parity: bool
) -> None:
    log = SynchronousLog(tmp_path, uses_parity)
    log.write_error_number = errno.ENOSPC
    assert not log.write_records((0, 0), [Record(1, 1)])
    log.timers.pop()()
    log.run_calls()
    assert (log.results, log.failure) == ([], None)

    log.write_error_number = 0
    while log.timers:
        log.timers.pop()()
        log.run_calls()

    assert log.results
    log.close()
    stored = SynchronousLog(tmp_path).stored
    assert (stored.corruption, stored.log.last_index) == (None, 1)


def test_segments_get_parity_frames_only_after_the_activation(tmp_path: Path) -> None:
    def list_versions() -> list[int]:
        return [each.header.version for each, _ in segments.replay_segments(tmp_path / "log")]

    log = SynchronousLog(tmp_path)
    append_records(log, 1, RECORD_COUNT)
    assert (set(list_versions()), log.store.max_write_count) == ({2}, 1)

    log.uses_parity = True
    append_records(log, RECORD_COUNT + 1, 2 * RECORD_COUNT)

    assert (list_versions()[-1], log.store.max_write_count) == (3, 32)
    assert len(log.read_records(1, 2 * RECORD_COUNT, 3000)) == 2 * RECORD_COUNT
    log.close()


def test_frame_above_the_writers_buffers_is_written_and_repaired(tmp_path: Path) -> None:
    log, records = SynchronousLog(tmp_path, uses_parity=True), [Record(1, 1, os.urandom(3 << 20))]
    assert log.write_records((0, 0), records)
    flip_bit(log.last_path, 2 << 20)

    assert log.read_records(1, 1, 1) == records
    log.close()


@pytest.mark.parametrize("snapshot_index", [1, 14, 15, 16, RECORD_COUNT])
def test_backup_omits_the_segments_before_its_snapshot(tmp_path: Path, snapshot_index: int) -> None:
    directory = create_log(tmp_path / "member").directory
    position = LogPosition(snapshot_index, 1, snapshot_index)
    SnapshotStore(directory).save_snapshot(0, position, Snapshot(snapshot_index, b"", ()), None)

    report = create_backup(directory.path, tmp_path / "copy", group="")

    assert (report.storage.snapshot_index, report.storage.last_index) == (snapshot_index, 30)
    source_count, copy_count = (
        len(segments.list_segment_paths(MemberDirectory(path).log_directory))
        for path in (directory.path, tmp_path / "copy")
    )
    assert copy_count <= source_count * (1 - snapshot_index / RECORD_COUNT) + 2


def test_backup_has_a_last_segment_whose_first_block_is_corrupt(tmp_path: Path) -> None:
    log = SynchronousLog(tmp_path / "member", uses_parity=True)
    append_records(log, 1, 2)
    log.close()
    overwrite_bytes(log.last_path, HEADER_BYTES, bytes(HEADER_BYTES))

    assert create_backup(log.directory.path, tmp_path / "copy", group="").storage.last_index == 2


@each_format
def test_write_waits_while_the_disk_is_full(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, uses_parity: bool
) -> None:
    def fail_write(*_arguments: object) -> None:
        raise OSError(errno.ENOSPC, "no space left on device")

    log = SynchronousLog(tmp_path, uses_parity)
    append_records(log, 1, 1)
    log_index = 1
    with monkeypatch.context() as patch:
        patch.setattr(segments, "write_fully", fail_write)
        while log.write_records((log_index, 1), [Record(1, 1, bytes(400))]):
            log_index += 1
    assert log.failure is None

    log.timers.pop()()
    log.run_calls()
    assert log.results
    log.close()
    stored = SynchronousLog(tmp_path).stored
    assert (stored.corruption, stored.log.last_index) == (None, log_index + 1)


def test_segment_of_a_slow_disk_is_only_partly_zero_filled(tmp_path, monkeypatch) -> None:
    """Each write takes 30 ms, so filling all of it would take 2 s."""
    offsets, write_fully, size = [], segments.write_fully, 16 << 20

    def write_slowly(descriptor, data, offset):
        offsets.append(offset)
        write_fully(descriptor, data, offset)

    monkeypatch.setattr(segments, "write_fully", write_slowly)
    monkeypatch.setattr(segments, "time", SimpleNamespace(monotonic=lambda: 0.03 * len(offsets)))

    segment = segments.create_segment(tmp_path, 1, size)

    assert len(offsets) < 10
    assert segment.header.size == segment.path.stat().st_size == size
    assert segment.path.stat().st_blocks * 512 >= size


def test_segment_is_created_where_fallocate_is_emulated(tmp_path, monkeypatch):
    def emulate_fallocate(descriptor, offset, size):
        """Without fallocate(2), glibc reads each existing block before it extends the file."""
        os.pread(descriptor, 1, offset)
        os.ftruncate(descriptor, offset + size)

    monkeypatch.setattr(os, "posix_fallocate", emulate_fallocate)

    segment = segments.create_segment(tmp_path, 1, SEGMENT_BYTES, is_zero_filled=False)

    assert segment.path.stat().st_size == SEGMENT_BYTES
