"""Connections that are read together, so that their frames need not wake the process one by one."""

import asyncio
import select
from collections.abc import Callable

from cerise.errors import UnavailableError


class ConnectionGroup:
    """While it is paused, frames wait in the kernel until `read_connections`."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._poller = select.epoll()
        self._readers: dict[int, Callable[[], None]] = {}
        self.set_paused(False)

    def add_reader(self, descriptor: int, reader: Callable[[], None]) -> None:
        if self._poller.closed:
            raise UnavailableError("this node is stopping")
        self._readers[descriptor] = reader
        self._poller.register(descriptor, select.EPOLLIN)

    def remove_reader(self, descriptor: int) -> None:
        if self._readers.pop(descriptor, None) is not None:
            self._poller.unregister(descriptor)

    def set_paused(self, is_paused: bool) -> None:
        if is_paused:
            self._loop.remove_reader(self._poller.fileno())
        else:
            self._loop.add_reader(self._poller.fileno(), self.read_connections)

    def read_connections(self) -> None:
        """Read once from each connection that has data, and call its frame handlers."""
        readers = self._readers
        for descriptor, _ in self._poller.poll(0, len(readers) + 1):
            # A handler may have closed another connection.
            if descriptor in readers:
                readers[descriptor]()

    def close(self) -> None:
        self.set_paused(True)
        self._readers.clear()
        self._poller.close()
