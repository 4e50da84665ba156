"""The part of the leader's tick that works on its queues."""

from cerise.jit import compile_loop_kernel
from cerise.reservations.leader.stages.frames import finish_frame
from cerise.reservations.leader.stages.queues import count_items
from cerise.reservations.leader.stages.repeats import release_old_copies
from cerise.reservations.leader.stages.responses import drop_expired_responses
from cerise.reservations.leader.stages.searches import reject_expired_searches
from cerise.reservations.leader.stages.state import LeaderState

# Even an idle region commits this often, to advance log time and record acknowledgements.
_PERIODIC_ENTRY_SECONDS = 0.5


@compile_loop_kernel
def run_timers(leader: LeaderState, now: float) -> None:
    """Expire what has waited too long, and request an entry if a timer needs one."""
    registers = leader.registers
    drop_expired_responses(leader, now)
    release_old_copies(leader, now)
    reject_expired_searches(leader, now)
    finish_frame(leader)
    registers.is_periodic_entry_due |= now >= registers.commit_record_deadline_seconds
    if now >= registers.periodic_entry_seconds:
        registers.periodic_entry_seconds = now + _PERIODIC_ENTRY_SECONDS
        registers.is_periodic_entry_due = True
    if registers.is_periodic_entry_due or count_items(leader.searches.queue) > 0:
        leader.raft.status.is_proposal_requested = True
