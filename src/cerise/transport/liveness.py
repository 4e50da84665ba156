"""When a connection sends a keepalive, and when it times out. Python and the engine both run it."""

from typing import Protocol

KEEPALIVE_INTERVAL_SECONDS = 0.25


class Activity(Protocol):
    # Since the last check.
    has_received: bool
    has_sent: bool
    idle_seconds: float
    idle_timeout_seconds: float


def get_idle_seconds(activity: Activity) -> float:
    return 0.0 if activity.has_received else activity.idle_seconds


def advance_idle_time(activity: Activity) -> bool:
    """Count one interval, and return whether the peer has been silent for too long.

    Counting checks instead of reading a clock excludes this process's own pauses.
    """
    activity.idle_seconds = get_idle_seconds(activity) + KEEPALIVE_INTERVAL_SECONDS
    activity.has_received = False
    return activity.idle_seconds > activity.idle_timeout_seconds
