"""Delays flexible starts on a remote line that fills faster than its hints arrive.

Every source aims at the same earliest room, and its owner gets there first. So, as in a collision
backoff, each refusal in spite of a hint widens a random delay, and each acceptance narrows it.
"""

from typing import Any

import numpy as np

from cerise.jit import compile_subroutine
from cerise.protocol.codes import HORIZON_INTERVAL_COUNT
from cerise.reservations.table.layout import State
from cerise.reservations.table.memory import Record, mix_word
from cerise.reservations.table.shifts import count_hops

_LEVELS_PER_INTERVAL = 32
# An acceptance lowers the level by 1, so it settles where one request in 65 collides.
_LEVELS_PER_COLLISION = 64
# The first collisions cause no delay, and none counts after a quiet period.
_TOLERATED_LEVEL = 4 * _LEVELS_PER_COLLISION
_QUIET_PERIOD_MS = 1000


@compile_subroutine
def _get_level(state: State, direction: int) -> Any:
    backoff = state.routing.backoffs[direction]
    is_recent = state.registers[0].log_time_ms - backoff.collision_time_ms < _QUIET_PERIOD_MS
    return backoff.level if is_recent else 0


@compile_subroutine
def _get_first_hop(state: State) -> int:
    """A collision on an interface counts for the line by which the shift would have used it."""
    return 0 if len(state.routing.weights) > 0 else 1


@compile_subroutine
def record_collision(state: State, direction: int) -> None:
    backoff = state.routing.backoffs[direction]
    level = _get_level(state, direction) + _LEVELS_PER_COLLISION
    backoff.level = min(level, HORIZON_INTERVAL_COUNT * _LEVELS_PER_INTERVAL)
    backoff.collision_time_ms = state.registers[0].log_time_ms


@compile_subroutine
def record_success(state: State, shift: Record) -> None:
    for hop in range(_get_first_hop(state), count_hops(shift.route)):
        backoff = state.routing.backoffs[shift.route[hop]]
        backoff.level = max(backoff.level - 1, 0)


@compile_subroutine
def draw_delay(state: State, shift: Record, route: Any, max_interval_count: int) -> Any:
    """Return how many intervals to skip after the earliest start. The shift's ID is the seed."""
    level = 0
    for hop in range(_get_first_hop(state), count_hops(route)):
        level = max(level, _get_level(state, route[hop] + 0) - _TOLERATED_LEVEL)
    interval_count = min(level // _LEVELS_PER_INTERVAL, max_interval_count)
    draw = np.int64(mix_word(shift.id_high, shift.id_low) >> np.uint64(32))
    return interval_count - draw % (interval_count // 2 + 1)
