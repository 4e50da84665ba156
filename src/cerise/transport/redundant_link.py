"""A link that sends each frame twice, over further connections, while its path loses packets.

On one connection, a lost packet delays every later frame by a round trip, and congestion control
limits the rate: to 0.45 MB/s at 1% loss and 30 ms (journal/packet-loss.md).
"""

import asyncio
import math
from collections import deque
from collections.abc import Callable

from cerise.transport.connection import Connection
from cerise.transport.frames import DEFAULT_MAX_PAYLOAD_BYTES
from cerise.transport.link import Link

CHECK_SECONDS = 0.05
# Two losses this close together open the spare connections. This long without one closes them.
_LOSS_WINDOW_SECONDS = 10.0
_COPY_COUNT = 2
# Few enough to fit a congestion window that losses keep small.
_PACKETS_PER_CONNECTION_SECOND = 100
_MAX_CONNECTION_COUNT = 32
_MIN_WINDOW_PACKET_COUNT = 2
# The headers of a frame and of its TLS record.
_FRAME_OVERHEAD_BYTES = 30
# A handshake blocks the loop for about a millisecond.
_MAX_NEW_CONNECTIONS_PER_CHECK = 4


class RedundantLink:
    """For a receiver that accepts duplicated and reordered frames.

    While there are no `spares`, frames may bypass `send` and go straight to `primary`. The owner
    calls `adapt_connections` every CHECK_SECONDS.
    """

    def __init__(self, create_link: Callable[[], Link]) -> None:
        self._create_link = create_link
        self.primary = create_link()
        self.spares: deque[Link] = deque()
        self._loop = asyncio.get_running_loop()
        # The confirmed count of each connection, and its latest.
        self._loss_counts: dict[Connection, tuple[int, int]] = {}
        self._loss_times = deque([-math.inf] * 2, maxlen=2)
        self._segment_bytes = 1400
        self._packet_count = 0

    def get_max_payload_bytes(self) -> int:
        """Return the size to which the caller should split its frames. A larger one may wait."""
        if not self.spares:
            return DEFAULT_MAX_PAYLOAD_BYTES
        return _MIN_WINDOW_PACKET_COUNT * self._segment_bytes - _FRAME_OVERHEAD_BYTES

    def send(self, kind: int, payload: bytes) -> bool:
        """Send a frame whose delay matters. Return False if it was dropped."""
        self._packet_count += len(payload) // self._segment_bytes + 1
        sent_count = 0
        for _ in range(len(self.spares)):
            self.spares.rotate()
            connection = self.spares[0].connection
            if connection and connection.read_path_statistics().free_bytes >= len(payload):
                sent_count += connection.send(kind, payload)
            if sent_count == _COPY_COUNT:
                return True
        return self.primary.send(kind, payload) or sent_count > 0

    def close(self) -> None:
        for link in (self.primary, *self.spares):
            link.close()

    def adapt_connections(self) -> None:
        """Open spare connections after recent losses, and close them after a time without any."""
        now = self._loop.time()
        self._loss_times += [now] * min(self._count_new_losses(), 2)
        packet_rate, self._packet_count = _COPY_COUNT * self._packet_count / CHECK_SECONDS, 0
        if now - self._loss_times[0] < _LOSS_WINDOW_SECONDS:
            # Frames that bypassed `send` are not counted, so the first check assumes a low rate.
            count = math.ceil(packet_rate / _PACKETS_PER_CONNECTION_SECOND)
            count = min(max(count, _COPY_COUNT), _MAX_CONNECTION_COUNT)
            for _ in range(min(count - len(self.spares), _MAX_NEW_CONNECTIONS_PER_CHECK)):
                self.spares.append(self._create_link())
        elif now - self._loss_times[1] > _LOSS_WINDOW_SECONDS:
            while self.spares:
                # What it has already taken is delivered first.
                self._loop.call_later(1.0, self.spares.pop().close)

    def _count_new_losses(self) -> int:
        previous, self._loss_counts = self._loss_counts, {}
        new_count = 0
        for link in (self.primary, *self.spares):
            if (connection := link.connection) is not None:
                self._segment_bytes, count, _ = connection.read_path_statistics()
                # A needless retransmission counts as a loss until the peer reports the duplicate.
                old_confirmed_count, old_count = previous.get(connection, (0, 0))
                confirmed_count = max(old_confirmed_count, min(old_count, count))
                self._loss_counts[connection] = confirmed_count, count
                new_count += confirmed_count - old_confirmed_count
        return new_count
