"""The region's time, by which a gateway checks tokens whatever its own clock shows."""

import time


class RegionClock:
    """Runs on from the last time that a replica announced. Until then it is the wall clock."""

    def __init__(self) -> None:
        self._offset_seconds: float | None = None

    @property
    def is_known(self) -> bool:
        return self._offset_seconds is not None

    def record_time(self, time_ms: int) -> None:
        """Adopt `time_ms`, unless it is 0 because the replica does not know the time either."""
        if time_ms:
            self._offset_seconds = time_ms / 1000 - time.monotonic()

    def get_time_seconds(self) -> float:
        if self._offset_seconds is None:
            return time.time()
        return self._offset_seconds + time.monotonic()
