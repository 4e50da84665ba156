"""Sites that repeat after `overloaded` with no pause and no budget, as clients up to 0.2.0 do."""

from cerise.client.throttle import Throttle

# The delay before the first repeat, which grows by the factor up to the maximum.
MIN_DELAY_SECONDS = 0.01
DELAY_FACTOR = 4.0
MAX_DELAY_SECONDS = 0.5


class CarelessThrottle(Throttle):
    """Lets a session repeat every rejected request until its timeout."""

    __slots__ = ()

    def start_pause(self, rejection: bytes, kinds: bytes, now: float) -> None:
        pass

    def can_wait(self, request_count: int) -> bool:
        return True

    def charge_retry(self) -> float:
        return MIN_DELAY_SECONDS
