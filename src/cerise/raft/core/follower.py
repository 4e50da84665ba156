"""The receiving side of replication, for one leader in one term."""

from cerise.raft.core.messages import Append, AppendResponse
from cerise.raft.core.state import MemberState

# Check-quorum needs fewer signs of life than the election timer, so most heartbeats get no answer.
_HEARTBEATS_PER_RESPONSE = 2.5


class Follower:
    """Appends the leader's entries and acknowledges them once they are durable."""

    def __init__(self, state: MemberState, leader_slot: int) -> None:
        self._state = state
        self.leader_slot = leader_slot
        self.contact_time = state.now
        self.start_time = state.now
        # Whether a planned stop must wait: for a fence, or until the leader knows of that stop.
        self.is_stop_blocked = True
        # Entries up to here equal the leader's. Later ones may be left over from an older term.
        self._verified_index = state.commit_index
        self._generation = 0
        self._read_sequence = 0
        self._conflict: tuple[int, int] | None = None
        self._is_response_due = False
        self._next_response_time = float("-inf")
        self._reported_index = -1

    def handle_append(self, message: Append) -> None:
        state = self._state
        log = state.log
        # The leader has rewound since it sent this message.
        if message.generation < self._generation:
            return
        if message.read_sequence > self._read_sequence:
            self._read_sequence = message.read_sequence
            # With entries, their acknowledgement confirms the read.
            self._is_response_due |= not message.records
        if message.generation > self._generation or state.now > self._next_response_time:
            self._is_response_due = True
        self._generation = message.generation
        self.is_stop_blocked = message.is_fence_pending or not message.has_stop_notice
        state.replicated_index = message.replicated_index
        state.clock.follow_clock(state.now, message.clock_time_ms, message.clock_step_count)

        log_index = message.previous_index
        # Committed entries equal the leader's, also when compaction has removed their terms.
        if log_index > state.commit_index and log.get_term(log_index) != message.previous_term:
            match_index = max(
                state.commit_index, log.find_possible_match(log_index, message.previous_term)
            )
            self._conflict = match_index, log.get_term(match_index) or 0
            self._is_response_due = True
            return
        self._conflict = None
        for record in message.records:
            log_index += 1
            if log_index <= log.last_index:
                if log_index <= state.commit_index or log.get_term(log_index) == record.term:
                    continue
                log.truncate(log_index - 1)
            log.append(record)
        self._verified_index = max(self._verified_index, log_index)
        state.advance_commit_index(min(message.commit_index, self._verified_index))

    def handle_snapshot(self) -> None:
        """Report the commit index that an installed snapshot has raised."""
        self._verified_index = max(self._verified_index, self._state.commit_index)
        self._conflict = None
        self._is_response_due = True

    def request_response(self) -> None:
        self._is_response_due = True

    def send_response(self) -> None:
        """Send one cumulative acknowledgement if there is something to report."""
        state = self._state
        match_index = self._get_match_index()
        if state.is_recovering and self._holds_admission(match_index):
            state.finish_recovery()
            self._is_response_due = True
        if not (self._is_response_due or match_index > self._reported_index):
            return
        # After a restart with an older term, this member could accept a deposed leader.
        if not state.is_hard_state_durable:
            return
        self._is_response_due = False
        self._next_response_time = (
            state.now + _HEARTBEATS_PER_RESPONSE * state.options.heartbeat_seconds
        )
        self._reported_index = match_index
        state.has_announced_stop = state.is_stopping
        response = AppendResponse(
            *state.get_header(),
            self._generation,
            match_index,
            self._read_sequence,
            state.is_recovering,
            state.wall_time_ms,
            self._conflict,
            state.is_eligible,
            state.is_stopping,
            state.is_slow,
            state.health,
            state.clock.get_saved_time_ms(state.now),
        )
        state.outbox.append((self.leader_slot, response))

    def _get_match_index(self) -> int:
        return min(self._verified_index, self._state.log.durable_index)

    def _holds_admission(self, match_index: int) -> bool:
        state = self._state
        if not state.log.is_admitted(state.slot, state.incarnation_id):
            return False
        admission = state.log.admission_by_slot[state.slot]
        # A Rejoin that the others have committed follows all that this member may have forgotten.
        return admission.log_index <= match_index and (
            admission.is_unanimous or admission.log_index <= state.commit_index
        )
