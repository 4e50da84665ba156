"""Keeps a member's clock offset file current, without blocking its event loop."""

import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import structlog

from cerise.raft.driver.scheduler import LoopScheduler
from cerise.raft.storage.clock_offset import read_clock_offset_ms, write_clock_offset

_MIN_CHANGE_MS = 500
_RETRY_SECONDS = 1.0

_logger = structlog.get_logger(__name__)


class ClockOffsetSaver:
    """Implements the clock offset methods of `Host`. A failed write is retried."""

    def __init__(self, directory: Path, scheduler: LoopScheduler) -> None:
        self._directory = directory
        self._scheduler = scheduler
        self._offset_ms: float | None = read_clock_offset_ms(directory)
        self._retry_time: float | None = None
        self._has_logged_error = False

    def get_offset_ms(self) -> float | None:
        return self._offset_ms

    def save_offset(self, offset_ms: float) -> None:
        if (
            self._offset_ms is None
            or abs(offset_ms - self._offset_ms) >= _MIN_CHANGE_MS
            or (self._retry_time is not None and time.monotonic() >= self._retry_time)
        ):
            self._offset_ms, self._retry_time = offset_ms, None
            function = partial(write_clock_offset, self._directory, offset_ms)
            self._scheduler.run_in_background(function, self._finish_write)

    def _finish_write(self, get_result: Callable[[], None]) -> None:
        try:
            get_result()
        except OSError as error:
            self._retry_time = time.monotonic() + _RETRY_SECONDS
            if not self._has_logged_error:
                self._has_logged_error = True
                _logger.warning("cannot save the clock offset", reason=str(error))
