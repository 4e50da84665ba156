"""Which requests a leader rejects while its log is behind."""

from unittest import mock

import numpy as np

from cerise.protocol.codes import Kind
from cerise.protocol.records import REQUEST_DTYPE
from cerise.reservations.leader.request_queue import RequestQueue


def encode_requests(kinds):
    requests = np.zeros(len(kinds), REQUEST_DTYPE)
    requests["kind"] = kinds
    return requests.tobytes()


def test_urgent_requests_are_rejected_last():
    queue = RequestQueue(mock.Mock(), max_delay_seconds=0.1)
    urgent_kinds = [Kind.CANCEL, Kind.ACKNOWLEDGE_REVOCATION]
    payload = encode_requests([Kind.RESERVE, *urgent_kinds, Kind.LOOKUP])
    queue.add_requests(0, payload, now=0.0)

    assert queue.split_excess(payload, now=0.05) == (payload, b"")
    assert queue.split_excess(payload, now=0.15) == (
        encode_requests(urgent_kinds),
        encode_requests([Kind.RESERVE, Kind.LOOKUP]),
    )
    queue.add_requests(0, payload * 2**15, now=0.15)
    assert queue.split_excess(payload, now=0.15) == (b"", payload)
