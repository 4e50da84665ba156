"""What the sites of one load generator send and receive, with little work for each message."""

from array import array
from pathlib import Path

import numpy as np

from cerise.bench.load.record import REQUEST_DTYPE, RESPONSE_DTYPE, Rows, get_row_bytes
from cerise.protocol.wire import REQUEST_SIZES

RESPONSE_SIZE = 64
# The origin of a pushed revocation, which answers no request.
PUSHED = 0


class ExchangeLog:
    """A request's tag is its index. `written[kind]` has the payloads that sessions sent."""

    def __init__(self) -> None:
        self.written = {kind: bytearray() for kind in REQUEST_SIZES}
        # For each call of `append_responses`.
        self.origins = bytearray()
        self._times = array("d")
        self._sizes = array("q")
        self._requests = bytearray()
        # For each scheduled message: its first tag, its number of requests and its send lag.
        self.message_tags, self.message_sizes = array("q"), array("q")
        self.lags_seconds = array("f")
        # For each message of `append_sends`, 1 if it was written without its session.
        self._direct_flags = bytearray()
        self._responses = bytearray()

    def append_requests(self, rows: Rows) -> None:
        """Assign the tags of `rows`, and keep a copy."""
        rows["tag"] = len(self._requests) // rows.itemsize + np.arange(len(rows))
        self._requests += rows.view(np.uint8).data

    def append_messages(self, rows: Rows, starts: Rows) -> None:
        """Log `rows`, of which each of `starts` begins a message. Senders append the lags."""
        self.append_requests(rows)
        self.message_tags.frombytes(rows["tag"][starts[:-1]].astype(np.int64).tobytes())
        self.message_sizes.frombytes(np.diff(starts).tobytes())

    def append_sends(self, lags: memoryview, direct_count: int) -> None:
        """Log the next messages' float32 lags. The first `direct_count` were written directly."""
        self.lags_seconds.frombytes(lags)
        self._direct_flags += (b"\1" * direct_count).ljust(len(lags) // 4, b"\0")

    def copy_requests(self, first_tag: int = 0, count: int = 2**32) -> Rows:
        size = REQUEST_DTYPE.itemsize
        data = self._requests[first_tag * size : (first_tag + count) * size]
        return np.frombuffer(data, REQUEST_DTYPE)

    def append_responses(self, records: bytes, now: float, origin: int) -> None:
        self._responses += records
        self._times.append(now)
        self._sizes.append(len(records))
        self.origins.append(origin)

    def save(self, directory: Path) -> None:
        """Write the files that `record.read_exchanges` reads."""
        requests = np.frombuffer(self._requests, REQUEST_DTYPE)
        for kind, data in self.written.items():
            tags = np.frombuffer(data, "<u4")[4 :: REQUEST_SIZES[kind] // 4]
            requests["copy_count"] += np.bincount(tags, minlength=len(requests)).astype(np.uint16)
        sizes = np.array(self.message_sizes[: len(self.lags_seconds)], np.int64)
        offsets = np.array(self.message_tags[: len(sizes)], np.int64) - (sizes.cumsum() - sizes)
        sent_tags = offsets.repeat(sizes) + np.arange(sizes.sum())
        requests["lag_seconds"][sent_tags] = np.repeat(self.lags_seconds, sizes)
        are_direct = np.frombuffer(self._direct_flags.ljust(len(sizes), b"\0"), np.uint8)
        requests["copy_count"][sent_tags] += are_direct.repeat(sizes)
        get_row_bytes(requests).tofile(directory / "requests")
        counts = np.array(self._sizes, np.int64) // RESPONSE_SIZE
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


def create_response(request: Rows, **fields: object) -> bytes:
    """Return an answer record about the one row of `request`, for a result that has none."""
    response = np.zeros(1, RESPONSE_DTYPE)
    for name in ("id_high", "number", "marker", "site_key", "source", "tag"):
        response[name] = request[name]
    for name, value in fields.items():
        response[name] = value
    return get_row_bytes(response).tobytes()[:RESPONSE_SIZE]
