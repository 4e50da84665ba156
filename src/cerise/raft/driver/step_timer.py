"""Keeps the duration of a member's longest recent step, during which it served nothing else."""

_WINDOW_SECONDS = 30.0


class StepTimer:
    """Covers the current window and the one before, so a scrape every 30 s misses no step."""

    def __init__(self) -> None:
        self._window_end_seconds = float("-inf")
        self._current_seconds = self._previous_seconds = 0.0

    @property
    def longest_seconds(self) -> float:
        return max(self._current_seconds, self._previous_seconds)

    def record_step(self, start_seconds: float, end_seconds: float) -> None:
        if start_seconds >= self._window_end_seconds:
            self._window_end_seconds = start_seconds + _WINDOW_SECONDS
            self._previous_seconds, self._current_seconds = self._current_seconds, 0.0
        if end_seconds - start_seconds > self._current_seconds:
            self._current_seconds = end_seconds - start_seconds
