"""A promoted standby commits alone in a new epoch, and then hands the log back to the members.

1. Only the process that a recovery names is promoted, and nothing on its disk records that. So no
   restart and no copy of the disk leads in that epoch.
2. Meanwhile the members are learners on unverified disks, which win no election.
3. One entry admits them all. From that entry on, commits and reads need a majority of them.

Every member that can vote holds that entry, and so all that the standby committed alone.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from cerise.config.raft import STANDBY_SLOT
from cerise.raft.core.registers import ProgressRegisters
from cerise.raft.core.ring import get_slot
from cerise.raft.core.state import MemberState
from cerise.raft.kernels.commitment import raise_commit_index
from cerise.raft.kernels.sending import is_live

# Tells the third step's entry from that of an election which has trusted restarted disks.
HANDBACK_ADMISSION = (STANDBY_SLOT, 1)
# In log time. The group takes no proposal from that entry until a member has written it.
_MAX_LAG_MS = 250


def enter_sole_epoch(state: MemberState, epoch: int, commit_index: int) -> None:
    """Continue after the entries that are known to be committed, at least up to `commit_index`."""
    if state.slot != STANDBY_SLOT or epoch <= state.epoch:
        raise ValueError(f"slot={state.slot} of epoch={state.epoch} cannot found epoch={epoch}")
    raise_commit_index(state, commit_index)
    # A later leader may have replaced the others, and have told its clients the opposite.
    state.log.truncate(state.commit_index)
    state.hard_state = replace(state.hard_state, epoch=epoch, term=state.term + 1, vote=None)
    state.set_sole_voter(True)


def have_members_caught_up(state: MemberState, members: Sequence[ProgressRegisters]) -> bool:
    log = state.log
    return all(
        member.is_eligible
        and not member.is_catching_up
        and is_live(state.arrays, member)
        and member.match_index >= max(log.base_index, state.arrays.leader.first_index)
        and log.last_time_ms - get_slot(log.arrays, member.match_index).time_ms <= _MAX_LAG_MS
        for member in members
    )
