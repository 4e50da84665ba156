"""The zero fill of a new segment follows the progress of the log in the current one."""

import pytest

from cerise.raft.storage import segments
from cerise.raft.storage.directory import write_fully

SEGMENT_BYTES = 2 << 20
STEP_BYTES = 256 << 10


class SlowDisk:
    """Replaces `time`, `select` and the writes of `segments`. Each write takes 0.125 s."""

    def __init__(self):
        self.now = 0.0
        self.pause_count = 0
        self.filled_bytes = 0

    def monotonic(self):
        return self.now

    def select(self, _readers, _writers, _exceptions, seconds):
        self.now += seconds
        self.pause_count += 1

    def write_fully(self, descriptor, data, offset):
        write_fully(descriptor, data, offset)
        self.now += 0.125
        self.filled_bytes = max(self.filled_bytes, offset + len(data))


@pytest.mark.parametrize(
    ("used_share", "expected_filled_bytes", "expected_pause_count"),
    [
        pytest.param(0.0, SEGMENT_BYTES, 7, id="ahead_of_the_log"),
        pytest.param(0.3, SEGMENT_BYTES, 4, id="pauses_once_it_is_ahead"),
        pytest.param(0.7, SEGMENT_BYTES, 0, id="behind_the_log"),
        pytest.param(1.0, 2 * STEP_BYTES, 0, id="awaited_by_a_write"),
    ],
)
def test_zero_fill_pauses_while_ahead_and_ends_early_only_when_needed(
    tmp_path, monkeypatch, used_share, expected_filled_bytes, expected_pause_count
):
    disk = SlowDisk()
    monkeypatch.setattr(segments, "time", disk)
    monkeypatch.setattr(segments, "select", disk)
    monkeypatch.setattr(segments, "write_fully", disk.write_fully)

    segment = segments.create_segment(tmp_path, 1, SEGMENT_BYTES, get_used_share=lambda: used_share)

    assert (disk.filled_bytes, disk.pause_count) == (expected_filled_bytes, expected_pause_count)
    assert segment.path.stat().st_size == SEGMENT_BYTES
