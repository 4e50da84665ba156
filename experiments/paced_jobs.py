"""Runs `cerise` with background jobs that sleep 2 ms after each 0.3 ms (journal/stalls.md).

It runs on commit cac6676: python experiments/paced_jobs.py node run DIRECTORY
"""

import sys
import threading
import time

from cerise.cli.main import main

_THREAD_PREFIXES = ("sealing", "maintenance", "raft-snapshots", "tables")
_SLICE_SECONDS = 0.0003
_PAUSE_SECONDS = 0.002


def start_pacing(*_event: object) -> None:
    """Replace this profile function, which each new thread calls once."""
    end_time = time.monotonic() + _SLICE_SECONDS

    def pause_if_due(*_event: object) -> None:
        nonlocal end_time
        if time.monotonic() > end_time:
            time.sleep(_PAUSE_SECONDS)
            end_time = time.monotonic() + _SLICE_SECONDS

    is_paced = threading.current_thread().name.startswith(_THREAD_PREFIXES)
    sys.setprofile(pause_if_due if is_paced else None)


if __name__ == "__main__":
    threading.setprofile(start_pacing)
    main()
