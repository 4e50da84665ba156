"""What the sites of one load generator send and receive, with little work for each message."""

from array import array
from pathlib import Path

import numpy as np

from cerise.bench.load.record import ANSWER_DTYPE, REQUEST_DTYPE, Rows, get_row_bytes
from cerise.protocol.wire import REQUEST_SIZES

ANSWER_SIZE = 64
# The origin of a pushed revocation, which answers no request.
PUSHED = 0


class ExchangeLog:
    """A request's tag is its index. `written[kind]` has the payloads that sessions sent."""

    def __init__(self) -> None:
        self.written = {kind: bytearray() for kind in REQUEST_SIZES}
        # For each call of `append_answers`.
        self.origins = bytearray()
        self._times = array("d")
        self._sizes = array("q")
        self._requests = bytearray()
        # For each scheduled message: its first tag, its number of requests and its send lag.
        self.message_tags, self.message_sizes = array("q"), array("q")
        self.lags_seconds = array("f")
        # For each message of `append_sends`, 1 if it was written without its session.
        self._direct_flags = bytearray()
        self._answers = bytearray()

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

    def append_answers(self, records: bytes, now: float, origin: int) -> None:
        self._answers += records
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
        counts = np.array(self._sizes, np.int64) // ANSWER_SIZE
        table = np.zeros((counts.sum(), ANSWER_DTYPE.itemsize), np.uint8)
        table[:, :ANSWER_SIZE] = np.frombuffer(self._answers, np.uint8).reshape(-1, ANSWER_SIZE)
        answers = table.reshape(-1).view(ANSWER_DTYPE)
        answers["time"] = np.repeat(self._times, counts)
        answers["origin"] = np.frombuffer(self.origins, np.uint8).repeat(counts)
        answers["request"] = answers["tag"].clip(max=len(requests))
        answers["request"][answers["origin"] == PUSHED] = -1
        table.tofile(directory / "answers")


def create_answer(request: Rows, **fields: object) -> bytes:
    """Return an answer record about the one row of `request`, for a result that has none."""
    answer = np.zeros(1, ANSWER_DTYPE)
    for name in ("id_high", "number", "marker", "site_key", "source", "tag"):
        answer[name] = request[name]
    for name, value in fields.items():
        answer[name] = value
    return get_row_bytes(answer).tobytes()[:ANSWER_SIZE]
