"""The receiving side of replication, for one leader in one term."""

import math
from typing import Self

from cerise.raft.core.messages import Append
from cerise.raft.core.registers import FollowerRegisters, reuse_registers
from cerise.raft.core.state import MemberState
from cerise.raft.kernels.following import accept_append, get_match_index, verify_entries


class Follower(FollowerRegisters):
    """Does what `kernels/following.py` leaves: conflicts, admissions and the end of a recovery."""

    def __new__(cls, state: MemberState, _leader_slot: int) -> Self:
        return reuse_registers(cls, state.arrays.follower)

    def __init__(self, state: MemberState, leader_slot: int) -> None:
        self._state = state
        self.leader_slot = leader_slot
        self.start_time = state.now
        self.is_stop_blocked = True
        self.verified_index = state.commit_index
        self.next_response_time = -math.inf
        self.reported_index = -1

    def handle_append(self, message: Append) -> None:
        state, log = self._state, self._state.log
        if not accept_append(state.arrays, message, bool(message.records)):
            return
        log_index = message.previous_index
        # Committed entries equal the leader's, also when compaction has removed their terms.
        if log_index > state.commit_index and log.get_term(log_index) != message.previous_term:
            self.conflict_index = max(
                state.commit_index, log.find_possible_match(log_index, message.previous_term)
            )
            self.conflict_term = log.get_term(self.conflict_index) or 0
            self.has_conflict = self.is_response_due = True
            return
        for record in message.records:
            log_index += 1
            if log_index <= log.last_index:
                if log_index <= state.commit_index or log.get_term(log_index) == record.term:
                    continue
                log.truncate(log_index - 1)
            log.append(record)
        verify_entries(state.arrays, log_index, message.commit_index)

    def handle_snapshot(self) -> None:
        """Report the commit index that an installed snapshot has raised."""
        self.verified_index = max(self.verified_index, self._state.commit_index)
        self.has_conflict, self.is_response_due = False, True

    def check_recovery(self) -> None:
        if self._state.is_recovering and self._holds_admission():
            self._state.finish_recovery()
            self.is_response_due = True

    def _holds_admission(self) -> bool:
        state = self._state
        if not state.log.is_admitted(state.slot, state.incarnation_id):
            return False
        admission = state.log.admission_by_slot[state.slot]
        # A Rejoin that the others have committed follows all that this member may have forgotten.
        return admission.log_index <= get_match_index(state.arrays) and (
            admission.is_unanimous or admission.log_index <= state.commit_index
        )
