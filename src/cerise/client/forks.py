"""Suspends the blocking clients' event loops during `os.fork`.

A child inherits the locks that other threads hold, such as OpenSSL's or an import's, and nothing
releases them there.
"""

import contextlib
import os
import selectors
import threading
from collections.abc import Iterator

# A fork waits until no other thread holds it.
fork_lock = threading.RLock()
_fork_depth = 0
_selectors: set["ForkSelector"] = set()


class ForkSelector(selectors.DefaultSelector):
    """Within `exclude_forks`, the process can fork only while the event loop waits for events."""

    def __init__(self) -> None:
        super().__init__()
        self.lock = threading.RLock()

    @contextlib.contextmanager
    def exclude_forks(self) -> Iterator[None]:
        """Enclose the run of the event loop, on its thread."""
        with fork_lock:
            _selectors.add(self)
        try:
            with self.lock:
                yield
        finally:
            with fork_lock:
                _selectors.remove(self)

    def select(self, timeout: float | None = None) -> list[tuple[selectors.SelectorKey, int]]:
        self.lock.release()
        try:
            return super().select(timeout)
        finally:
            self.lock.acquire()


def get_fork_depth() -> int:
    """Return the number of forks between the process that imported this module and this one."""
    return _fork_depth


def _suspend_loops() -> None:
    fork_lock.acquire()
    for selector in _selectors:
        selector.lock.acquire()


def _resume_loops() -> None:
    for selector in _selectors:
        # A signal handler's exception may have interrupted `_suspend_loops`.
        with contextlib.suppress(RuntimeError):
            selector.lock.release()
    fork_lock.release()


def _initialize_child() -> None:
    global _fork_depth
    _fork_depth += 1
    _selectors.clear()
    fork_lock.release()


os.register_at_fork(
    before=_suspend_loops, after_in_parent=_resume_loops, after_in_child=_initialize_child
)
