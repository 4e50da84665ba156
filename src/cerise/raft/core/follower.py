"""The receiving side of replication, for one leader in one term."""

import math
from typing import Self

from cerise.config.raft import STANDBY_SLOT
from cerise.errors import StorageError
from cerise.raft.core.messages import Append
from cerise.raft.core.registers import FollowerRegisters, reuse_registers
from cerise.raft.core.ring import get_slot
from cerise.raft.core.state import MemberState
from cerise.raft.kernels.following import accept_append, get_match_index, verify_entries


class ForkedLogError(StorageError):
    """A standby has committed entries that its group, whose disks were rolled back, has not."""


class Follower(FollowerRegisters):
    """Does what `kernels/following.py` leaves: conflicts, admissions and the end of a recovery."""

    def __new__(cls, state: MemberState, *_arguments: int) -> Self:
        return reuse_registers(cls, state.arrays.follower)

    def __init__(self, state: MemberState, leader_slot: int, leader_incarnation_id: int) -> None:
        self._state = state
        self.leader_slot, self._leader_incarnation_id = leader_slot, leader_incarnation_id
        self.start_time = state.now
        self.is_stop_blocked = True
        self.verified_index = state.commit_index
        self.next_response_time = -math.inf
        self.reported_index = -1

    def handle_append(self, message: Append) -> None:
        state, log = self._state, self._state.log
        if not accept_append(state.arrays, message, bool(message.records)):
            return
        if state.slot == STANDBY_SLOT:
            self._compare_committed_entries(message)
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

    def check_leader_admission(self) -> None:
        """On a standby: find a fork that has the same terms as this log, by its missing Rejoin."""
        state, log = self._state, self._state.log
        if (
            state.slot == STANDBY_SLOT
            and log.get_term(self.verified_index) == state.term
            and not log.is_admitted(self.leader_slot, self._leader_incarnation_id)
        ):
            raise ForkedLogError(f"this log does not admit the leader of term={state.term}")

    def _compare_committed_entries(self, message: Append) -> None:
        """A member's vote would have prevented a leader without them, but a standby has none."""
        log, index = self._state.log, message.previous_index
        committed_indexes = range(log.base_index, self._state.commit_index + 1)
        if (index in committed_indexes and log.get_term(index) != message.previous_term) or any(
            get_slot(log.arrays, log_index).time_ms != record.time_ms
            for log_index, record in enumerate(message.records, index + 1)
            if log_index in committed_indexes
        ):
            raise ForkedLogError(f"the leader has other entries than this log near index={index}")

    def _holds_admission(self) -> bool:
        state = self._state
        if not state.log.is_admitted(state.slot, state.incarnation_id):
            return False
        admission = state.log.admission_by_slot[state.slot]
        # A Rejoin that the others have committed follows all that this member may have forgotten.
        return admission.log_index <= get_match_index(state.arrays) and (
            admission.is_unanimous or admission.log_index <= state.commit_index
        )
