"""When the leader opens, seals and expires rounds."""

import math
from typing import NamedTuple

from cerise.config.alliance import Alliance
from cerise.config.training import TrainingSettings
from cerise.learning.privacy.site_rounds import DAY_SECONDS
from cerise.raft.core.clock import MAX_TIME_ERROR_MS
from cerise.rounds.log import commands
from cerise.rounds.log.state import ActiveRound, LogState
from cerise.rounds.schedule import RoundSchedule, create_schedule
from cerise.rounds.signing import MAX_DISHONEST_COUNT, THRESHOLD, decode_statement
from cerise.rounds.statements import Attestation

# Time that operators get to join a round that opens just before the end of its period.
_MIN_JOIN_SECONDS = 1.0
# How far a leader follows a wall clock that is ahead of the log clock.
MAX_WALL_LEAD_SECONDS = 1.0


class Deadline(NamedTuple):
    """The leader proposes `command` at the Unix time `due_seconds` unless the state changes."""

    due_seconds: float
    command: commands.Command


def find_next_deadline(
    state: LogState, schedule: RoundSchedule, settings: TrainingSettings, now_seconds: float
) -> Deadline | None:
    """Return the next timed transition, or None before the first key exists.

    One round is active at a time. A round that outlasts its period delays the next, and periods
    that pass entirely in the meantime have no round.
    """
    if (correction := _find_clock_correction(state, schedule, now_seconds)) is not None:
        return Deadline(0.0, correction)
    active = state.active
    if active is None:
        if not state.epochs:
            return None
        clock_round = schedule.get_round_number(now_seconds)
        round_number = max(
            clock_round + _is_start_round(state, clock_round),
            state.last_opened_round + 1,
            min(item.summary.first_round for item in state.epochs),
        )
        command = commands.OpenRound(round_number, settings.layout)
        return Deadline(schedule.get_start_seconds(round_number), command)
    round_number = active.summary.round_number
    if active.resumed_ms is not None:
        due_seconds = active.resumed_ms / 1000 + settings.completion_timeout_seconds
        endorsers = _list_trainers(active) | active.endorsements.keys()
        if len(endorsers) < state.get_active_epoch().endorsement_quorum:
            due_seconds = min(due_seconds, _get_period_end(active, schedule, active.resumed_ms))
        return Deadline(due_seconds, commands.ExpireRound(round_number))
    member_count = len(state.get_active_epoch().summary.member_indexes)
    return Deadline(
        _compute_seal_seconds(active, schedule, settings, member_count),
        commands.SealRound(round_number),
    )


def describe_future_round(alliance: Alliance, round_number: int, now_seconds: float) -> str | None:
    """Return the action if training awaits the time of a round that has contributions."""
    schedule = create_schedule(alliance)
    # One round of tolerance covers the differences between clocks.
    wait_seconds = schedule.get_start_seconds(round_number - 1) - now_seconds
    if wait_seconds <= MAX_TIME_ERROR_MS / 1000:
        return None
    added_days = math.ceil((wait_seconds + 2 * schedule.period_seconds) / DAY_SECONDS)
    offset_days = alliance.topology.training.round_offset_days + added_days
    return (
        f"round {round_number} got contributions before its time, so their operators wait; if this "
        f"machine's clock is right, set round_offset_days = {offset_days} in [training], and run "
        "`cerise member apply`"
    )


def _find_clock_correction(
    state: LogState, schedule: RoundSchedule, now_seconds: float
) -> commands.DiscardRounds | commands.RetryRound | None:
    """Return the command that undoes a round number or a deadline from a clock that was ahead."""
    clock_round, last_round = schedule.get_round_number(now_seconds), state.last_opened_round
    # One round of tolerance covers the difference between two leaders' log clocks.
    max_round = schedule.get_round_number(now_seconds + MAX_WALL_LEAD_SECONDS) + 1
    if last_round > max_round and last_round > state.get_last_sealed_round():
        return commands.DiscardRounds(clock_round)
    if (active := state.active) is not None:
        start_ms = active.resumed_ms or active.collection_retried_ms or active.summary.opened_ms
        if start_ms > 1000 * now_seconds + MAX_TIME_ERROR_MS:
            return commands.RetryRound(active.summary.round_number)
    return None


def _compute_seal_seconds(
    active: ActiveRound, schedule: RoundSchedule, settings: TrainingSettings, member_count: int
) -> float:
    retried_ms = active.collection_retried_ms
    start_ms = active.summary.opened_ms if retried_ms is None else retried_ms
    due_seconds = start_ms / 1000 + settings.collection_timeout_seconds
    if len(active.headers.keys() | active.summary.refusals.keys()) >= member_count:
        return 0.0
    if active.quorum_ms is not None:
        return min(due_seconds, active.quorum_ms / 1000 + settings.grace_seconds)
    if retried_ms is None and len(_list_trainers(active) | active.headers.keys()) < THRESHOLD:
        # Too few operators are training, as after a restart: do not hold up the next round.
        return min(due_seconds, _get_period_end(active, schedule, active.summary.opened_ms))
    return due_seconds


def _list_trainers(active: ActiveRound) -> set[int]:
    """Return the operators that joined the round and have not restarted since."""
    return {*active.joined_indexes, *active.headers} - {*active.restarted_indexes}


def _get_period_end(active: ActiveRound, schedule: RoundSchedule, phase_start_ms: int) -> float:
    end_seconds = schedule.get_start_seconds(active.summary.round_number + 1)
    return max(end_seconds, phase_start_ms / 1000 + _MIN_JOIN_SECONDS)


def _is_start_round(state: LogState, round_number: int) -> bool:
    """Return whether the operators of a new alliance started in that round, and so must skip it."""
    if state.last_opened_round >= 0:
        return False
    statements = (
        decode_statement(each.payload, Attestation) for each in state.attestations.values()
    )
    return sum(each.latest_round == round_number for each in statements) > MAX_DISHONEST_COUNT
