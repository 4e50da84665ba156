"""When the leader opens, seals and expires rounds."""

from typing import NamedTuple

from cerise.config.training import TrainingSettings
from cerise.rounds.log import commands
from cerise.rounds.log.state import ActiveRound, LogState
from cerise.rounds.schedule import RoundSchedule
from cerise.rounds.signing import THRESHOLD

# Time that operators get to join a round that opens just before the end of its period.
_MIN_JOIN_SECONDS = 1.0


class Deadline(NamedTuple):
    """The leader proposes `command` at the Unix time `due_seconds` unless the state changes."""

    due_seconds: float
    command: commands.OpenRound | commands.SealRound | commands.ExpireRound


def find_next_deadline(
    state: LogState, schedule: RoundSchedule, settings: TrainingSettings, now_seconds: float
) -> Deadline | None:
    """Return the next timed transition, or None before the first key exists.

    One round is active at a time. A round that outlasts its period delays the next, and periods
    that pass entirely in the meantime have no round.
    """
    active = state.active
    if active is None:
        if not state.epochs:
            return None
        round_number = max(
            schedule.get_round_number(now_seconds),
            state.last_opened_round + 1,
            min(item.summary.first_round for item in state.epochs),
        )
        command = commands.OpenRound(round_number, settings.layout)
        return Deadline(schedule.get_start_seconds(round_number), command)
    round_number = active.summary.round_number
    if active.resumed_ms is not None:
        due_seconds = active.resumed_ms / 1000 + settings.completion_timeout_seconds
        return Deadline(due_seconds, commands.ExpireRound(round_number))
    holder_count = len(state.get_active_epoch().summary.holder_indexes)
    return Deadline(
        _compute_seal_seconds(active, schedule, settings, holder_count),
        commands.SealRound(round_number),
    )


def _compute_seal_seconds(
    active: ActiveRound, schedule: RoundSchedule, settings: TrainingSettings, holder_count: int
) -> float:
    opened_seconds = active.summary.opened_ms / 1000
    due_seconds = opened_seconds + settings.collection_timeout_seconds
    if len(active.headers.keys() | active.summary.refusals.keys()) >= holder_count:
        return 0.0
    if active.quorum_ms is not None:
        return min(due_seconds, active.quorum_ms / 1000 + settings.grace_seconds)
    if len(active.joined_indexes) < THRESHOLD:
        # Too few operators are training, as after a restart: do not hold up the next round.
        period_end_seconds = schedule.get_start_seconds(active.summary.round_number + 1)
        return min(due_seconds, max(period_end_seconds, opened_seconds + _MIN_JOIN_SECONDS))
    return due_seconds
