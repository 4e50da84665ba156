"""The state that a member's follower, election and leader logic share."""

import math
import random
from collections.abc import Sequence

from msgspec.structs import replace

from cerise.raft.core.clock import LogClock
from cerise.raft.core.health import Dependency, Health
from cerise.raft.core.log import HardState, RaftLog
from cerise.raft.core.messages import DiskState, IncarnationSuperseded, Message
from cerise.raft.core.peers import PeerContact
from cerise.raft.core.timing import FailureDetector, RaftOptions


class MemberState:
    """One incarnation of a slot. Its owner sets `now` and `wall_time_ms` before every step."""

    def __init__(
        self,
        slot: int,
        member_count: int,
        options: RaftOptions,
        hard_state: HardState,
        log: RaftLog,
        clock: LogClock,
        random_source: random.Random,
        now: float,
    ) -> None:
        self.slot = slot
        self.member_count = member_count
        self.peer_slots = [other for other in range(member_count) if other != slot]
        self.options = options
        self.log = log
        self.random_source = random_source
        self.detector = FailureDetector(options)
        self.clock = clock
        self.contact_by_slot = {other: PeerContact() for other in self.peer_slots}
        # The last term in which this member's vote named no fenced slot.
        self.unfenced_vote_term = 0
        # After a leader was told of this member's planned stop, the member relies on no fence.
        self.has_announced_stop = False
        # The slot and incarnation ID of a follower that told this member so. It is reset as soon
        # as another leader could have admitted that slot's next incarnation.
        self.stopping_member: tuple[int, int] | None = None
        # Set by `cerise node resume`, until there is a leader.
        self.attested_incarnation_ids: tuple[int, ...] = ()
        self.attested_term = 0
        self.attestation_time = 0.0
        self.now = now
        self.wall_time_ms = 0
        self.hard_state = hard_state
        self.durable_hard_state = hard_state
        self.commit_index = log.base.log_index
        self.is_eligible = True
        self.is_disk_stalled = False
        self.is_stopping = False
        self.stop_time = -math.inf
        # Whether the machine is too slow to keep the leadership, or to take it from a slow one.
        self.is_slow = False
        self.health = Health()
        self.dependencies: Sequence[Dependency] = ()
        # The last entry that every member is known to hold.
        self.replicated_index = 0
        # (destination slot, message) pairs that may be sent at once.
        self.outbox: list[tuple[int, Message]] = []
        self.begin_recovery()

    @property
    def is_hard_state_durable(self) -> bool:
        return self.hard_state is self.durable_hard_state

    def get_header(self) -> tuple[int, int, int, int]:
        """Return the fields with which every message starts."""
        return self.hard_state.epoch, self.hard_state.term, self.slot, self.incarnation_id

    def report_superseded_incarnation_id(self, slot: int, incarnation_id: int) -> None:
        """Tell the process with `incarnation_id` that this member's log does not admit it."""
        header = self.hard_state.epoch, self.log.last_term, self.slot, self.incarnation_id
        self.outbox.append((slot, IncarnationSuperseded(*header, incarnation_id)))

    def record_vote(self, slot: int, incarnation_id: int, candidate_last_index: int) -> None:
        self.hard_state = replace(self.hard_state, vote=(slot, incarnation_id))
        if slot != self.slot:
            self.stopping_member = None
        # A candidate with an empty log has won a pre-vote, so the group has committed nothing yet.
        if candidate_last_index == 0 and self.hard_state.disk_state is DiskState.NEW:
            self.hard_state = replace(self.hard_state, disk_state=DiskState.ESTABLISHED)

    def get_clock_error_ms(self) -> int:
        """Return how far the wall clock is ahead of the time that the next entry would get."""
        log_time_ms = max(self.clock.get_time_ms(self.now), self.log.last_time_ms)
        return self.wall_time_ms - log_time_ms if log_time_ms else 0

    def begin_recovery(self) -> None:
        """Become a new incarnation, which assumes that the disk may be an old copy."""
        self.incarnation_id = self.random_source.randrange(1, 2**63)
        self.is_recovering = True
        self.recovery_term = -1

    def finish_recovery(self) -> None:
        self.is_recovering = False
        # An earlier incarnation may have voted in this term.
        self.recovery_term = self.hard_state.term
        if self.hard_state.disk_state in (DiskState.UNVERIFIED, DiskState.NEW):
            self.hard_state = replace(self.hard_state, disk_state=DiskState.ESTABLISHED)

    def advance_commit_index(self, commit_index: int) -> None:
        if commit_index > self.commit_index:
            self.commit_index = commit_index
            if self.hard_state.disk_state is DiskState.FORCED and not self.is_recovering:
                self.hard_state = replace(self.hard_state, disk_state=DiskState.ESTABLISHED)
