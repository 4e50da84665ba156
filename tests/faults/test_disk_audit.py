"""The audit of a disk finds the shifts in every encoding of a log entry."""

import numpy as np
import pytest

from cerise.bench.checker import disks
from cerise.protocol.records import REQUEST_DTYPE, view_bytes
from cerise.raft.core.messages import Record
from cerise.reservations.state.batch import FORMAT_VERSION, Batch
from cerise.reservations.state.entry_codec import encode_batch
from tests.raft.storage import SynchronousLog, flip_bit

MARKER = 0x9E3779B9


@pytest.mark.parametrize(("request_count", "is_packed"), [(3, False), (500, True)])
def test_audit_finds_each_request_of_an_entry(tmp_path, monkeypatch, request_count, is_packed):
    requests = np.zeros(request_count, REQUEST_DTYPE)
    ids = requests.view("<u4").reshape(request_count, -1)
    ids[:, 2], ids[:, 3] = np.arange(request_count), MARKER
    payload = encode_batch(Batch(FORMAT_VERSION, 0, None, 0, [], [], [], view_bytes(requests)))
    assert (len(payload) < requests.nbytes) == is_packed
    monkeypatch.setattr(disks, "_read_log_payloads", lambda _directory: [b"", payload])
    (tmp_path / "files").mkdir()

    actual = disks.read_shift_numbers(tmp_path, MARKER)

    assert actual.tolist() == list(range(request_count))


@pytest.mark.parametrize("corrupt_block_index", [None, 1, 2, 3])
def test_audit_reads_both_frame_formats_and_repairs_a_block(tmp_path, corrupt_block_index):
    payloads = [b"packed", b"x" * 5001, b"", b"last"]
    log = SynchronousLog(tmp_path)
    assert log.write_records((0, 0), [Record(1, 1, payloads[0]), Record(1, 1, b"replaced")])
    log.close()
    log = SynchronousLog(tmp_path, uses_parity=True)
    assert log.write_records((1, 1), [Record(2, 1, payloads[1]), Record(2, 1, b"", ((0, 7),))])
    assert log.write_records((3, 2), [Record(2, 1, payloads[3])])
    log.close()
    if corrupt_block_index:
        flip_bit(log.last_path, 4096 * corrupt_block_index + 3)

    assert disks._read_log_payloads(tmp_path) == payloads
