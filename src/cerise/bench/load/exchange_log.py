"""What the sites of one load generator send and receive, with little work for each message."""

from array import array
from pathlib import Path

import numpy as np

from cerise.bench.load.record import REQUEST_DTYPE, RESPONSE_DTYPE, Rows, get_row_bytes
from cerise.native.buffers import create_sparse_array
from cerise.protocol.wire import REQUEST_SIZES

RESPONSE_SIZE = 64
# The origin of a pushed revocation, which answers no request.
PUSHED = 0
_MIN_CAPACITY = 1 << 16
# One growing buffer would be copied, which took 0.2 s at 30 MB (journal/stalls.md).
_BLOCK_BYTES = 1 << 16


class _ResponseBlock:
    """Consecutive responses, with the time and size of each call that logged some."""

    def __init__(self) -> None:
        self.records = bytearray()
        self.times = array("d")
        self.byte_counts = array("q")


class ExchangeLog:
    """A request's tag is its index. `written[kind]` has the payloads that sessions sent."""

    def __init__(self, request_count: int = 0) -> None:
        """Logging up to twice `request_count` requests copies no array."""
        self.written = {kind: bytearray() for kind in REQUEST_SIZES}
        # For each call of `append_responses`.
        self.origins = bytearray()
        self._blocks = [_ResponseBlock()]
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
        block = self._blocks[-1]
        start = len(block.records)
        block.records += records
        block.times.append(now)
        block.byte_counts.append(len(block.records) - start)
        self.origins.append(origin)
        if len(block.records) >= _BLOCK_BYTES:
            self._blocks.append(_ResponseBlock())

    def save(self, directory: Path) -> None:
        """Write the files that `record.read_exchanges` reads."""
        requests = self.get_requests()
        for kind, data in self.written.items():
            tags = np.frombuffer(data, "<u4")[4 :: REQUEST_SIZES[kind] // 4]
            requests["copy_count"] += np.bincount(tags, minlength=len(requests)).astype(np.uint16)
        get_row_bytes(requests).tofile(directory / "requests")
        counts = np.concatenate([block.byte_counts for block in self._blocks]) // RESPONSE_SIZE
        table = np.zeros((counts.sum(), RESPONSE_DTYPE.itemsize), np.uint8)
        records = [np.frombuffer(block.records, np.uint8) for block in self._blocks]
        np.concatenate(
            [each.reshape(-1, RESPONSE_SIZE) for each in records], out=table[:, :RESPONSE_SIZE]
        )
        responses = table.reshape(-1).view(RESPONSE_DTYPE)
        responses["time"] = np.concatenate([block.times for block in self._blocks]).repeat(counts)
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
