"""A session's reaction to overload: a retry budget and a pause (journal/overload.md)."""

import math
from random import Random

from cerise.protocol.codes import Kind
from cerise.protocol.overload import PAUSE_FIELD, PAUSE_OFFSET, copy_response

# A token bucket of retries, in frames. Each new frame adds the share.
_MAX_RETRY_BUDGET = 5.0
_RETRY_BUDGET_SHARE = 0.1
# A new request waits for the end of a pause only up to this long, or its decision would be late.
MAX_WAIT_SECONDS = 0.05
# The pause if `overloaded` names none, and the range of the pause or delay without a budget.
_MIN_PAUSE_SECONDS = 0.01
_EXHAUSTED_DELAY_RANGE_SECONDS = (0.1, 0.5)
# Sites that were paused together must not resume together.
_MAX_JITTER_FACTOR = 2.0
_MAX_PAUSE_SECONDS = 1.0
_MAX_WAITING_COUNT = 500
_LOOKUP = bytes([Kind.LOOKUP])


class Throttle:
    """During a pause, the session sends only new cancellations and acknowledgements.

    A rejected lookup pauses only lookups, because gateways reject them first. A `kinds` parameter
    has the kind byte of each request.
    """

    __slots__ = (
        "_budget",
        "_deferred_end_time",
        "_random",
        "lookup_pause_end_time",
        "pause_end_time",
        "rejection",
    )

    def __init__(self, random: Random) -> None:
        # `lookup_pause_end_time` is never the earlier one.
        self.pause_end_time = self.lookup_pause_end_time = -math.inf
        # The end of the pause that `resume_pause` starts, or None.
        self._deferred_end_time: float | None = None
        self._random = random
        self._budget = _MAX_RETRY_BUDGET
        # The last `overloaded` answer.
        self.rejection = b""

    def record_frames(self, frame_count: int) -> None:
        """Add the share of `frame_count` new frames to the retry budget."""
        self._budget = min(self._budget + frame_count * _RETRY_BUDGET_SHARE, _MAX_RETRY_BUDGET)

    def get_pause_end_time(self, kinds: bytes) -> float:
        return self.pause_end_time if kinds.strip(_LOOKUP) else self.lookup_pause_end_time

    def start_pause(self, rejection: bytes, kinds: bytes, now: float) -> None:
        """Pause for as long as `rejection` demands, which is one of the `overloaded` answers."""
        seconds = PAUSE_FIELD.unpack_from(rejection, PAUSE_OFFSET)[0] / 1000
        if not seconds and now >= self.get_pause_end_time(kinds):
            seconds = _MIN_PAUSE_SECONDS if self._budget >= 1 else self._draw_delay_seconds()
        seconds *= self._random.uniform(1, _MAX_JITTER_FACTOR)
        end_time = now + min(seconds, _MAX_PAUSE_SECONDS)
        self.rejection = rejection
        if self._deferred_end_time is not None:
            self._deferred_end_time = max(self._deferred_end_time, end_time)
        else:
            self._extend_pause(end_time, covers_all=bool(kinds.strip(_LOOKUP)))

    def defer_pause(self, end_time: float) -> None:
        """Shorten the pause to `end_time`, for which requests wait, until `resume_pause`."""
        self._deferred_end_time = max(self.pause_end_time, self._deferred_end_time or 0.0)
        self.pause_end_time = self.lookup_pause_end_time = end_time

    def resume_pause(self) -> None:
        """Let a deferred pause have its full length."""
        if self._deferred_end_time is not None:
            self._extend_pause(self._deferred_end_time, covers_all=True)
            self._deferred_end_time = None

    def cancel_pause(self) -> None:
        self._deferred_end_time = None
        self.pause_end_time = self.lookup_pause_end_time = -math.inf

    def is_pause_short(self, kinds: bytes, now: float) -> bool:
        """Return whether requests can wait for the end of their pause and still be timely."""
        return self.get_pause_end_time(kinds) - now <= MAX_WAIT_SECONDS

    def can_wait(self, request_count: int) -> bool:
        """Return whether `request_count` requests may be repeated until their timeout.

        A rejection without a pause is the leader's, which also has other causes than load, such
        as a full disk or a file under repair.
        """
        has_pause = PAUSE_FIELD.unpack_from(self.rejection, PAUSE_OFFSET)[0]
        return not has_pause and request_count <= _MAX_WAITING_COUNT

    def can_retry(self, kinds: bytes, now: float) -> bool:
        """Return whether reservations or lookups that were just rejected may be repeated."""
        return self._budget >= 1 and self.is_pause_short(kinds, now)

    def charge_retry(self) -> float:
        """Return the minimum delay of a retry in seconds, which is 0 while the budget lasts."""
        if self._budget < 1:
            return self._draw_delay_seconds()
        self._budget -= 1
        return 0.0

    def create_rejections(self, records: bytes, record_size: int) -> bytes:
        """Return `overloaded` answers to requests that are not sent because of the pause."""
        return copy_response(self.rejection, records, record_size)

    def _extend_pause(self, end_time: float, covers_all: bool) -> None:
        self.lookup_pause_end_time = max(self.lookup_pause_end_time, end_time)
        if covers_all:
            self.pause_end_time = max(self.pause_end_time, end_time)

    def _draw_delay_seconds(self) -> float:
        return self._random.uniform(*_EXHAUSTED_DELAY_RANGE_SECONDS)
