"""epoll with timeouts below one millisecond."""

import select

_MAX_EVENT_COUNT = 64


class PrecisePoller:
    """Create it before opening many files: `select` needs a descriptor below 1024."""

    def __init__(self) -> None:
        self.epoll = select.epoll()
        self._descriptors = [self.epoll.fileno()]

    def poll_events(self, timeout_seconds: float) -> list[tuple[int, int]]:
        """Return `(descriptor, event mask)` pairs, waiting at most `timeout_seconds`."""
        # epoll rounds its timeout up to a millisecond, which would add to every measured latency.
        if timeout_seconds > 0 and not select.select(self._descriptors, (), (), timeout_seconds)[0]:
            return []
        return self.epoll.poll(0, _MAX_EVENT_COUNT)
