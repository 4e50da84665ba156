"""epoll with timeouts below one millisecond."""

import select


class PrecisePoller:
    """Create it before opening many files: `select` needs a descriptor below 1024."""

    def __init__(self, max_event_count: int = 64) -> None:
        self._max_event_count = max_event_count
        self.epoll = select.epoll()
        self._descriptors = [self.epoll.fileno()]

    def poll_events(self, timeout_seconds: float) -> list[tuple[int, int]]:
        """Return `(descriptor, event mask)` pairs, waiting at most `timeout_seconds`."""
        # epoll rounds its timeout up to a millisecond, which would add to every measured latency.
        if timeout_seconds > 0 and not select.select(self._descriptors, (), (), timeout_seconds)[0]:
            return []
        return self.epoll.poll(0, self._max_event_count)
