"""A model of power losses and corruption, under the real writer and reader of parity frames.

At a power loss each block of each write in flight keeps its old bytes, has its new ones, or has
neither. Afterwards any one block may be corrupt, or any one file missing.
"""

import itertools
import os
import random
import shutil

import msgspec
import pytest

from cerise.errors import StorageError
from cerise.native.buffers import copy_to_array
from cerise.native.stages import NEEDS_PYTHON
from cerise.raft.core.log import LogWrite
from cerise.raft.core.messages import LogPosition, Record
from cerise.raft.core.records import encode_records
from cerise.raft.storage import segment_supply, segmented_log, segments
from cerise.raft.storage.block_buffer import BLOCK_BYTES
from cerise.raft.storage.directory import MemberDirectory
from cerise.raft.storage.end_marker import END_MARKER_NAME
from cerise.raft.storage.log_writer import MARKER_REQUEST
from cerise.raft.storage.startup import check_continuity
from tests.raft.storage import HARD_STATE, SynchronousLog, create_reader

SEGMENT_BLOCK_COUNT = 10
SMALL, LARGE = 100, 5000
OLD, NEW, GARBAGE = range(3)
GARBAGE_BLOCK = random.Random(0).randbytes(BLOCK_BYTES)
NEVER_NS = 2**62


@pytest.fixture(autouse=True)
def _use_small_segments_without_syncs(monkeypatch):
    monkeypatch.setattr(segment_supply, "MIN_SEGMENT_BYTES", SEGMENT_BLOCK_COUNT * BLOCK_BYTES)
    monkeypatch.setattr(segment_supply, "MAX_SEGMENT_BYTES", SEGMENT_BLOCK_COUNT * BLOCK_BYTES)
    monkeypatch.setattr(segmented_log, "MARKER_INTERVAL_NS", NEVER_NS)
    monkeypatch.setattr(os, "fsync", lambda _descriptor: None)
    monkeypatch.setattr(os, "fdatasync", lambda _descriptor: None)
    monkeypatch.setattr(os, "O_DSYNC", 0)
    monkeypatch.setattr(os, "O_DIRECT", 0)


class Member:
    """Writes one entry in each frame, as Raft does: through the stages unless they need Python."""

    def __init__(self, path, records=()):
        self.log = SynchronousLog(path, uses_parity=True)
        self.records = list(records)
        self.confirmed_count = len(self.records)
        self._written_blocks = set()

    def submit_entry(self, size):
        index, store = len(self.records), self.log.store
        record = Record(1, index, random.Random(index).randbytes(size))
        self.records.append(record)
        data = copy_to_array(encode_records([record]))
        if store.write_stage(data, index, min(index, 1), 1) == NEEDS_PYTHON:
            store.write_log(LogWrite(HARD_STATE, index, min(index, 1), [record]), self._confirm)
        self.log.run_background_calls()

    def complete_request(self, index):
        for name, offset, _ in self.list_blocks([index]):
            assert name == END_MARKER_NAME or (name, offset) not in self._written_blocks
            self._written_blocks.add((name, offset))
        self.log.queue.complete_request(index)
        self.reap_writes()

    def reap_writes(self):
        if (count := self.log.store.reap_stage()) == NEEDS_PYTHON:
            self.log.store.finish_writes()
        else:
            self.confirmed_count += count
        self.log.run_background_calls()

    def confirm_entries(self, *sizes):
        for size in sizes:
            self.submit_entry(size)
        while indexes := self.log.queue.list_pending_indexes():
            self.complete_request(indexes[0])
        assert self.confirmed_count == len(self.records)

    def let_marker_interval_pass(self):
        self.log.store._writer.marker.submission_time_ns = -NEVER_NS
        self.reap_writes()

    def list_blocks(self, indexes=None):
        """Return the file name, offset and new bytes of each block in flight."""
        queue = self.log.queue
        requests = map(queue.describe_request, indexes or queue.list_pending_indexes())
        return [
            (path.name, offset + start, bytes(data[start : start + BLOCK_BYTES]))
            for path, offset, data in requests
            for start in range(0, len(data), BLOCK_BYTES)
        ]

    def create_image(self, outcomes):
        """Return the files after a power loss with these outcomes of the blocks in flight."""
        image = {
            p.name: bytearray(p.read_bytes()) for p in self.log.directory.log_directory.iterdir()
        }
        for (name, offset, block), outcome in zip(self.list_blocks(), outcomes, strict=True):
            if outcome != OLD:
                image[name][offset : offset + BLOCK_BYTES] = (
                    block if outcome == NEW else GARBAGE_BLOCK
                )
        return image

    def list_images(self, outcomes):
        return map(self.create_image, itertools.product(outcomes, repeat=len(self.list_blocks())))

    def _confirm(self):
        self.confirmed_count += 1


def load_image(path, image):
    """Return the entries that a start finds, and the corruption that it reports."""
    shutil.rmtree(path, ignore_errors=True)
    directory = MemberDirectory(path)
    directory.create()
    for name, data in image.items():
        (directory.log_directory / name).write_bytes(data)
    stored = create_reader(directory).load_log(max_cached_bytes=1000)
    try:
        check_continuity(stored.log, LogPosition())
    except StorageError as error:
        return [], str(error)
    frames = [f for _, frames in segments.replay_segments(directory.log_directory) for f in frames]
    assert stored.log.last_index == len(frames)
    return [frame.write.records[0] for frame in frames], stored.corruption


def has_confirmed_entries(member, records):
    assert records == member.records[: len(records)]
    return len(records) >= member.confirmed_count


def list_faults(image):
    """Yield each image with one more fault, and whether that is in the block of a frame."""
    for name, data in image.items():
        yield {other: image[other] for other in image if other != name}, False
        for offset in range(0, len(data), BLOCK_BYTES):
            if any(data[offset : offset + BLOCK_BYTES]):
                for block in (GARBAGE_BLOCK, bytes(BLOCK_BYTES)):
                    corrupt_data = data[:offset] + block + data[offset + BLOCK_BYTES :]
                    yield image | {name: corrupt_data}, name != END_MARKER_NAME and offset > 0


def start_first_frames(member):
    member.submit_entry(SMALL)
    member.submit_entry(SMALL)


def start_frames_and_marker(member):
    member.confirm_entries(SMALL, SMALL)
    member.let_marker_interval_pass()
    member.submit_entry(LARGE)
    member.submit_entry(SMALL)


def start_frames_in_two_segments(member):
    member.confirm_entries(SMALL, LARGE, SMALL)
    member.submit_entry(SMALL)
    member.submit_entry(SMALL)


def complete_frames_before_their_segment_is_marked(member):
    start_frames_in_two_segments(member)
    for index in member.log.queue.list_pending_indexes():
        if index != MARKER_REQUEST:
            member.complete_request(index)


def complete_later_frames_first(member):
    member.confirm_entries(LARGE, SMALL)
    for size in (SMALL, SMALL, LARGE):
        member.submit_entry(size)
    for index in member.log.queue.list_pending_indexes()[:0:-1]:
        member.complete_request(index)
    assert member.confirmed_count == 2


def confirm_frames_after_the_marker(member):
    member.confirm_entries(LARGE, LARGE, LARGE, SMALL, LARGE)


def fill_a_segment_with_frames_in_flight(member):
    member.confirm_entries(LARGE, LARGE, LARGE)
    for size in (7 * BLOCK_BYTES, SMALL):
        member.submit_entry(size)
    while indexes := member.log.queue.list_pending_indexes():
        member.complete_request(indexes[-1])


@pytest.fixture(
    params=[
        start_first_frames,
        start_frames_and_marker,
        start_frames_in_two_segments,
        complete_frames_before_their_segment_is_marked,
        complete_later_frames_first,
        confirm_frames_after_the_marker,
        fill_a_segment_with_frames_in_flight,
    ]
)
def member(request, tmp_path):
    member = Member(tmp_path / "running")
    request.param(member)
    yield member
    member.log.close()


def test_power_loss_keeps_confirmed_entries_and_is_no_corruption(member, tmp_path):
    for image in member.list_images([OLD, NEW, GARBAGE]):
        records, corruption = load_image(tmp_path / "crashed", image)

        assert corruption is None and has_confirmed_entries(member, records)


def test_log_continues_after_any_power_loss(member, tmp_path):
    for image in member.list_images([OLD, NEW]):
        records, _ = load_image(tmp_path / "crashed", image)
        restarted = Member(tmp_path / "crashed", records)
        assert restarted.log.stored.corruption is None
        restarted.confirm_entries(SMALL + 1)
        restarted.log.store.compact_log(len(records))
        restarted.log.run_background_calls()
        restarted.log.close()

        stored = create_reader(restarted.log.directory).load_log(max_cached_bytes=1000)

        assert (stored.corruption, stored.log.last_index) == (None, len(records) + 1)


def test_fault_after_a_power_loss_never_hides_a_confirmed_entry(member, tmp_path):
    images = list(member.list_images([OLD, NEW]))
    for image in images[:: 1 + len(images) // 12] + images[-1:]:
        for corrupt_image, is_in_frame in list_faults(image):
            records, corruption = load_image(tmp_path / "crashed", corrupt_image)

            if is_in_frame:
                assert corruption is None and has_confirmed_entries(member, records)
            elif corruption is None:
                assert has_confirmed_entries(member, records)


@pytest.mark.parametrize("witness", ["marker", "stop", "later frame", "marker before a torn one"])
def test_loss_of_a_whole_frame_is_reported_once_anything_follows_it(tmp_path, witness):
    member = Member(tmp_path / "running")
    member.confirm_entries(SMALL, LARGE)
    offset, size = member.log.get_last_frame()
    if witness == "later frame":
        member.confirm_entries(SMALL)
    elif witness != "stop":
        member.let_marker_interval_pass()
        member.confirm_entries()
    if witness == "marker before a torn one":
        member.confirm_entries(SMALL)
        member.let_marker_interval_pass()
        size = 5 * BLOCK_BYTES
    image = member.create_image([GARBAGE] * len(member.list_blocks()))
    member.log.close()
    if witness == "stop":
        image[END_MARKER_NAME] = (tmp_path / "running/log" / END_MARKER_NAME).read_bytes()
    image[min(image)][offset : offset + size] = bytes(size)

    assert load_image(tmp_path / "crashed", image)[1] is not None


@pytest.mark.parametrize("seed", range(30))
def test_random_completion_orders_and_repeated_power_losses(tmp_path, seed):
    generator = random.Random(seed)
    path, records = tmp_path / "member", []
    for _ in range(4):
        member = Member(path, records)
        for _ in range(generator.randrange(40)):
            indexes, draw = member.log.queue.list_pending_indexes(), generator.random()
            if draw < 0.1:
                member.let_marker_interval_pass()
            elif draw < 0.5 or not indexes:
                member.submit_entry(generator.choice([0, SMALL, LARGE, 20_000]))
            else:
                member.complete_request(generator.choice(indexes))
        image = member.create_image(
            generator.choices([OLD, NEW, GARBAGE], [1, 5, 1], k=len(member.list_blocks()))
        )
        member.log.close()

        records, corruption = load_image(path, image)

        assert corruption is None and has_confirmed_entries(member, records)


def test_reported_loss_outlasts_a_start_whose_first_frame_is_torn(tmp_path):
    member = Member(tmp_path / "member")
    member.confirm_entries(LARGE, LARGE, LARGE, SMALL)
    image = member.create_image([])
    member.log.close()
    del image[sorted(image)[1]]
    for _ in range(3):
        records, corruption = load_image(tmp_path / "member", image)
        assert (len(records), corruption is None) == (3, False)
        member = Member(tmp_path / "member", records)
        member.submit_entry(SMALL)
        member.complete_request(member.log.queue.list_pending_indexes()[-1])
        image = member.create_image([OLD, OLD])
        member.log.close()


def test_parser_takes_any_header_that_passes_its_checksum(tmp_path):
    """Fields of the writer's state stand in for a forged or misdirected frame."""
    generator, member = random.Random(0), Member(tmp_path)
    member.confirm_entries(SMALL)
    writer, store = member.log.store._writer, member.log.store
    header, error_count = store._current.header, 0
    for _ in range(500):
        fields = writer.next_header.view("<i8")
        fields[:] = generator.choices([0, 1, 3, -1, -(2**63), 2**63 - 1], [9, 9, 3, 1, 1, 1], k=12)
        body = generator.choice([encode_records([Record(1, 1, b"x")]), generator.randbytes(40)])
        offset = writer.segment.offset = BLOCK_BYTES
        assert store.write_stage(copy_to_array(body), generator.choice([0, -1]), 0, 1) == 0
        (index,) = member.log.queue.list_pending_indexes()
        data = bytes(member.log.queue.describe_request(index)[2])
        member.log.queue.complete_request(index)
        member.reap_writes()
        try:
            write = segments.decode_any_frame(data, header, offset).write
        except StorageError:
            error_count += 1
        else:
            assert msgspec.msgpack.decode(msgspec.msgpack.encode(write), type=LogWrite).records
    member.log.close()

    assert 0 < error_count < 500
