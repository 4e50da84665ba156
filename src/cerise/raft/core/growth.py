"""Grows a group by two members, from 1 to 3 or from 3 to 5, through a joint configuration.

1. Two learners that have caught up each get an ordinary Rejoin, which ends their recovery.
2. An entry raises the member count. Commits and elections now need a majority of the old members,
   and one of all.
3. Once every old member has that entry, another raises the old member count too.

A count is in force as soon as a log has its entry.
"""

from collections.abc import Callable, Mapping

from cerise.raft.core.messages import MEMBER_COUNT_SLOT, OLD_MEMBER_COUNT_SLOT
from cerise.raft.core.registers import ProgressRegisters
from cerise.raft.core.state import MemberState


class Growth:
    """One leader's part. `append_admission` appends an entry with one slot and its value."""

    def __init__(self, state: MemberState, append_admission: Callable[[int, int], None]) -> None:
        self._state = state
        self._append_admission = append_admission
        # An entry of this term, at or after the one that raised the member count.
        self._joint_index = state.log.last_index + 1

    def advance(self, progress_by_slot: Mapping[int, ProgressRegisters], is_healthy: bool) -> None:
        """Call it at each timer. `is_healthy` is `Leader.has_only_healthy_followers`."""
        state = self._state
        if state.old_member_count < state.member_count:
            if self._is_joint_entry_everywhere(progress_by_slot):
                self._append_admission(OLD_MEMBER_COUNT_SLOT, state.member_count)
        # No member is fenced in a healthy group, and a growing one fences none.
        elif state.member_count < state.target_member_count and is_healthy:
            new_slots = state.member_count, state.member_count + 1
            if sum(self._admit_learner(progress_by_slot.get(slot)) for slot in new_slots) == 2:
                self._append_admission(MEMBER_COUNT_SLOT, state.member_count + 2)
                self._joint_index = state.log.last_index

    def _admit_learner(self, learner: ProgressRegisters | None) -> bool:
        """Take the next step of a learner's Rejoin. Return whether it could vote now."""
        if learner is None or learner.is_catching_up or not learner.incarnation_id:
            return False
        if self._state.log.is_admitted(learner.slot, learner.incarnation_id):
            return not learner.is_recovering
        if learner.is_recovering:
            self._append_admission(learner.slot, learner.incarnation_id)
        else:
            self._state.report_superseded_incarnation_id(learner.slot, learner.incarnation_id)
        return False

    def _is_joint_entry_everywhere(self, progress_by_slot: Mapping[int, ProgressRegisters]) -> bool:
        """Five members tolerate two old disks, which with a third that lacks it would be three."""
        state = self._state
        return min(state.commit_index, state.log.durable_index) >= self._joint_index and all(
            progress.is_voter and progress.match_index >= self._joint_index
            for slot, progress in progress_by_slot.items()
            if slot < state.old_member_count
        )
