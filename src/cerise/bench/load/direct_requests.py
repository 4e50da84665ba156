"""The requests that a generator has written to a connection without its site's session.

Thousands of sessions do not fit in the processor's cache, and most requests need none: they get
one decision on a healthy connection. Any other request is handed over to its session.
"""

import heapq
import math
from array import array
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from itertools import pairwise

import numpy as np

from cerise.bench.load.generator import has_options
from cerise.bench.load.record import Rows
from cerise.client.async_client import DEFAULT_TIMEOUT_SECONDS
from cerise.client.link import SentFrame
from cerise.protocol.wire import FRAME_HEADER, PROTOCOL_VERSION, REQUEST_SIZES, SiteFrame

# The site's index, the requests' tags, the frame's kind, and the frame with its header.
Message = tuple[int, range, int, bytes]
_SentMessage = tuple[float, Message]
# Below every session's `attempt_seconds`, after which a request is overdue despite receipts.
_MAX_AGE_SECONDS = 0.5


def encode_messages(rows: Rows, starts: Rows, site_indexes: Iterable[int]) -> list[Message]:
    """Return the messages whose bounds in `rows` are `starts`. The tags must be consecutive.

    As in the client, only a message with an option has the larger records.
    """
    table, first_tag = rows.view(np.uint8).reshape(len(rows), -1), int(rows["tag"][0])
    are_flexible = np.logical_or.reduceat(has_options(rows), starts[:-1]).tolist()
    layouts = {}
    for is_flexible in set(are_flexible):
        kind = (SiteFrame.FLEXIBLE_REQUESTS if is_flexible else SiteFrame.REQUESTS).value
        size = REQUEST_SIZES[kind]
        layouts[is_flexible] = kind, size, table[:, :size].tobytes()
    return [
        (
            site_index,
            range(first_tag + start, first_tag + end),
            kind,
            FRAME_HEADER.pack((end - start) * size, kind, PROTOCOL_VERSION)
            + data[start * size : end * size],
        )
        for site_index, (start, end), (kind, size, data) in zip(
            site_indexes,
            pairwise(starts.tolist()),
            map(layouts.__getitem__, are_flexible),
            strict=True,
        )
    ]


class DirectRequests:
    """`open_flags[tag]` is 1 from `add_message` until the decision, or until it is taken."""

    def __init__(
        self, site_count: int, read_unacknowledged_seconds: Callable[[int], float] = lambda _: 0.0
    ) -> None:
        """`read_unacknowledged_seconds` takes a site's index, and asks its direct connection."""
        self._read_unacknowledged_seconds = read_unacknowledged_seconds
        self.open_flags = bytearray()
        # A session must know of a request by the time that its connection can count as silent.
        self.silence_seconds = math.inf
        # The same if TCP has not acknowledged the request.
        self.acknowledgement_seconds = math.inf
        # By site, when its connection last had a frame that the session did not see.
        self.receive_times = array("d", bytes(8 * site_count))
        # By site, the messages that its session has not counted for its retry budget.
        self.message_counts = [0] * site_count
        # The messages that await their first check, oldest first.
        self._queue: deque[_SentMessage] = deque()
        # A heap of the later checks, by time and first tag.
        self._checks: list[tuple[float, int, _SentMessage]] = []
        self._queues_by_site: dict[int, list[_SentMessage]] = {}

    def add_message(self, message: Message, now: float) -> None:
        entry, tags, flags = (now, message), message[1], self.open_flags
        # Messages are added in the order of their tags.
        flags += b"\0" * (tags.start - len(flags)) + b"\1" * len(tags)
        self.message_counts[message[0]] += 1
        self._queue.append(entry)
        self._queues_by_site.setdefault(message[0], []).append(entry)

    def close_requests(self, tags: Rows) -> bool:
        """Close all of `tags` and return True, or close none if one is not open."""
        flags = np.frombuffer(self.open_flags, np.bool_)
        if not (len(tags) and tags.max() < len(flags) and flags[tags].all()):
            return False
        flags[tags] = False
        return True

    def has_open_request(self, tags: Rows) -> bool:
        flags = np.frombuffer(self.open_flags, np.bool_)
        return bool(flags[tags[tags < len(flags)]].any())

    def get_expiry_time(self) -> float:
        first_time = self._queue[0][0] + self._get_check_seconds() if self._queue else math.inf
        return min(first_time, self._checks[0][0]) if self._checks else first_time

    def take_site_frames(self, site_index: int) -> list[SentFrame]:
        """Remove and return the site's open requests."""
        return [
            self._take_frame(*entry)
            for entry in self._queues_by_site.pop(site_index, ())
            if self.open_flags.find(1, entry[1][1].start, entry[1][1].stop) >= 0
        ]

    def take_expired_frames(self, now: float) -> Iterator[tuple[int, SentFrame]]:
        """Remove and yield the open requests that may be silent or overdue, with their sites."""
        queue, checks, max_send_time = self._queue, self._checks, now - self._get_check_seconds()
        while True:
            if queue and queue[0][0] <= max_send_time:
                entry = queue.popleft()
            elif checks and checks[0][0] <= now:
                entry = heapq.heappop(checks)[2]
            else:
                return
            send_time, (site_index, tags, _, _) = entry
            if is_open := self.open_flags.find(1, tags.start, tags.stop) >= 0:
                start_time = max(self.receive_times[site_index], send_time)
                check_time = min(start_time + self.silence_seconds, send_time + _MAX_AGE_SECONDS)
                if check_time > now and (
                    start_time > send_time
                    or self._read_unacknowledged_seconds(site_index) < now - send_time
                ):
                    heapq.heappush(checks, (check_time, tags.start, entry))
                    continue
            if entry in (site_queue := self._queues_by_site.get(site_index, [])):
                site_queue.remove(entry)
                if not site_queue:
                    del self._queues_by_site[site_index]
            if is_open:
                yield site_index, self._take_frame(*entry)

    def _get_check_seconds(self) -> float:
        return min(self.acknowledgement_seconds, self.silence_seconds)

    def _take_frame(self, send_time: float, message: Message) -> SentFrame:
        _, tags, kind, frame = message
        records, size = frame[FRAME_HEADER.size :], REQUEST_SIZES[kind]
        flags = self.open_flags[tags.start : tags.stop]
        if 0 in flags:
            records = np.frombuffer(records, f"V{size}")[np.frombuffer(flags, np.bool_)].tobytes()
        self.open_flags[tags.start : tags.stop] = bytes(len(tags))
        return SentFrame(kind, records, send_time, send_time + DEFAULT_TIMEOUT_SECONDS)
