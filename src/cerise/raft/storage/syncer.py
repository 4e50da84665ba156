"""Makes log writes durable without blocking the event loop."""

import asyncio
import os
import queue
import threading
from collections.abc import Callable
from typing import Protocol

from cerise.raft.storage.directory import write_fully

SyncCallback = Callable[[OSError | None], None]

# Python builds for an old C library, such as conda-forge's, have no pwritev2.
_WRITE_FLAGS: int = getattr(os, "RWF_DSYNC", 0)


class Syncer(Protocol):
    """Performs one durable write at a time."""

    def write_durably(
        self, descriptor: int, data: memoryview, offset: int, callback: SyncCallback
    ) -> None:
        """Call back later on the event loop, with None once `data` is durable or with the error."""

    def close(self) -> None:
        """Wait for the outstanding write. Its callback may never run."""


class ThreadSyncer:
    """Writes on a thread of its own, with one system call for each write if it can."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._requests: queue.SimpleQueue[tuple[int, memoryview, int, SyncCallback] | None] = (
            queue.SimpleQueue()
        )
        self._thread = threading.Thread(target=self._serve_requests, name="raft-log", daemon=True)
        self._thread.start()

    def write_durably(
        self, descriptor: int, data: memoryview, offset: int, callback: SyncCallback
    ) -> None:
        self._requests.put((descriptor, data, offset, callback))

    def close(self) -> None:
        self._requests.put(None)
        self._thread.join()

    def _serve_requests(self) -> None:
        while (request := self._requests.get()) is not None:
            descriptor, data, offset, callback = request
            try:
                write_fully(descriptor, data, offset, _WRITE_FLAGS)
                if not _WRITE_FLAGS:
                    os.fdatasync(descriptor)
            except OSError as error:
                self._loop.call_soon_threadsafe(callback, error)
            else:
                self._loop.call_soon_threadsafe(callback, None)
