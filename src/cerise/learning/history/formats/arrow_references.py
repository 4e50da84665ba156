"""Delays the interpreter's exit until Arrow has released the Python objects of a reader.

After an error, Arrow releases them on its own threads. If the interpreter is already finalizing,
such a thread cannot take the GIL and aborts the process, which replaces its exit code.
"""

import atexit
import gc
import time
import weakref

_TIMEOUT_SECONDS = 2.0
_POLL_SECONDS = 0.01
_references: weakref.WeakSet[object] = weakref.WeakSet()


def track_references(*objects: object) -> None:
    """Record `objects`, which the caller is about to pass to an Arrow reader."""
    _references.update(objects)


@atexit.register
def _wait_for_release() -> None:
    deadline = time.monotonic() + _TIMEOUT_SECONDS
    while _references and time.monotonic() < deadline:
        gc.collect()
        time.sleep(_POLL_SECONDS)
