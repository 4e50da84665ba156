"""Measures how long a readable socket waits until an epoll loop returns it."""

import os
import select

# A poll with fewer events shows that no queue exists.
_MIN_EVENT_COUNT = 8


class SocketDelayProbe:
    """An always readable descriptor that queues behind the ready sockets, and is timed.

    Linux returns ready descriptors in FIFO order, also across calls with too small a `maxevents`.
    """

    def __init__(self, poller: select.epoll) -> None:
        self._poller = poller
        self._descriptor = os.eventfd(1)
        self._event = (self._descriptor, select.EPOLLIN)
        # When the probe entered the queue, or None if it is not in it.
        self._start_time: float | None = None
        self._delay_seconds = 0.0
        poller.register(self._descriptor, 0)

    def measure_delay(self, events: list[tuple[int, int]], event_count: int, now: float) -> float:
        """Return the current delay in seconds. Call it after every poll.

        `events` may omit those of the `event_count` that belong to sockets.
        """
        if self._start_time is not None:
            elapsed_seconds = now - self._start_time
            if self._event not in events:
                return max(self._delay_seconds, elapsed_seconds)
            self._start_time, self._delay_seconds = None, elapsed_seconds
        if event_count < _MIN_EVENT_COUNT:
            self._delay_seconds = 0.0
        else:
            self._start_time = now
            self._poller.modify(self._descriptor, select.EPOLLIN | select.EPOLLONESHOT)
        return self._delay_seconds

    def close(self) -> None:
        os.close(self._descriptor)
