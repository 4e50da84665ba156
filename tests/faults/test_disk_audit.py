"""The audit of a disk finds the shifts in every encoding of a log entry."""

import numpy as np
import pytest

from cerise.bench.checker import disks
from cerise.protocol.records import REQUEST_DTYPE, view_bytes
from cerise.reservations.state.batch import FORMAT_VERSION, Batch
from cerise.reservations.state.entry_codec import encode_batch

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
