"""What the sites of one load generator send and receive, with little work for each message."""

from array import array
from pathlib import Path

import numpy as np

from cerise.bench.load.record import REQUEST_DTYPE, RESPONSE_DTYPE, Rows, get_row_bytes
from cerise.protocol.wire import REQUEST_SIZES
from cerise.transport.batch.segments import create_sparse_array

RESPONSE_SIZE = 64
# The origin of a pushed revocation, which answers no request.
PUSHED = 0
_MIN_CAPACITY = 1 << 16


class ExchangeLog:
    """A request's tag is its index. `written[kind]` has the payloads that sessions sent."""

    def __init__(self, request_count: int = 0) -> None:
        """Logging up to twice `request_count` requests copies no array."""
        self.written = {kind: bytearray() for kind in REQUEST_SIZES}
        # For each call of `append_responses`.
        self.origins = bytearray()
        self._times = array("d")
        self._end_offsets = array("q")
        self._responses = bytearray()
        self._request_count = 0
        # The requests and free rows. A sender sets `lag_seconds`, and adds the copies that are not
        # in `written` to `copy_count`.
        self.requests: Rows = np.zeros(0, REQUEST_DTYPE)
        self._grow_requests(request_count)

    def append_requests(self, rows: Rows) -> None:
        """Assign the tags of `rows`, and keep a copy."""
        start, end = self._request_count, self._request_count + len(rows)
        if end > len(self.requests):
            self._grow_requests(end)
        rows["tag"], rows["lag_seconds"], rows["copy_count"] = np.arange(start, end), 0, 0
        get_row_bytes(self.requests)[start:end] = get_row_bytes(rows)
        self._request_count = end

    def get_requests(self) -> Rows:
        return self.requests[: self._request_count]

    def append_responses(self, records: bytes | memoryview, now: float, origin: int) -> None:
        self._responses += records
        self._times.append(now)
        self._end_offsets.append(len(self._responses))
        self.origins.append(origin)

    def save(self, directory: Path) -> None:
        """Write the files that `record.read_exchanges` reads."""
        requests = self.get_requests()
        for kind, data in self.written.items():
            tags = np.frombuffer(data, "<u4")[4 :: REQUEST_SIZES[kind] // 4]
            requests["copy_count"] += np.bincount(tags, minlength=len(requests)).astype(np.uint16)
        get_row_bytes(requests).tofile(directory / "requests")
        counts: Rows = np.diff(np.array(self._end_offsets, np.int64), prepend=0) // RESPONSE_SIZE
        table = np.zeros((counts.sum(), RESPONSE_DTYPE.itemsize), np.uint8)
        table[:, :RESPONSE_SIZE] = np.frombuffer(self._responses, np.uint8).reshape(
            -1, RESPONSE_SIZE
        )
        responses = table.reshape(-1).view(RESPONSE_DTYPE)
        responses["time"] = np.repeat(self._times, counts)
        responses["origin"] = np.frombuffer(self.origins, np.uint8).repeat(counts)
        responses["request"] = responses["tag"].clip(max=len(requests))
        responses["request"][responses["origin"] == PUSHED] = -1
        table.tofile(directory / "answers")

    def _grow_requests(self, request_count: int) -> None:
        requests = create_sparse_array(2 * request_count + _MIN_CAPACITY, REQUEST_DTYPE)
        get_row_bytes(requests)[: self._request_count] = get_row_bytes(self.get_requests())
        self.requests = requests
        self.request_words = requests.view(np.uint32).reshape(len(requests), -1)


def create_response(request: Rows, **fields: object) -> bytes:
    """Return an answer record about the one row of `request`, for a result that has none."""
    response = np.zeros(1, RESPONSE_DTYPE)
    for name in ("id_high", "number", "marker", "site_key", "source", "tag"):
        response[name] = request[name]
    for name, value in fields.items():
        response[name] = value
    return get_row_bytes(response).tobytes()[:RESPONSE_SIZE]
