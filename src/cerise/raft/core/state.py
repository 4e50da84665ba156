"""The state that a member's follower, election and leader logic share."""

import ctypes
import math
import random
from collections.abc import Callable, Collection, Sequence

from msgspec.structs import replace

from cerise.native.buffers import copy_to_array
from cerise.native.frames import FrameQueue, create_frame_queue
from cerise.native.reference import create_reference, update_reference
from cerise.native.registers import view_for_kernels
from cerise.native.stages import StageTable
from cerise.raft.core import registers
from cerise.raft.core.clock import LogClock
from cerise.raft.core.health import Dependency, Health
from cerise.raft.core.log import HardState, RaftLog
from cerise.raft.core.messages import DiskState, IncarnationSuperseded, Message
from cerise.raft.core.peers import PeerContact
from cerise.raft.core.registers import SLOT_COUNT, MemberRegisters, OptionRegisters, RaftArrays
from cerise.raft.core.timing import FailureDetector, RaftOptions
from cerise.raft.core.wire import encode_health


class MemberState(MemberRegisters):
    """One incarnation of a slot. Its owner sets `now` and `wall_time_ms` before every step.

    `arrays` is replaced when one of them grows. `reference` gives kernels the current ones.
    """

    def __init__(
        self,
        slot: int,
        member_count: int,
        options: RaftOptions,
        random_source: random.Random,
        now: float,
    ) -> None:
        self.slot, self.now = slot, now
        # The log decides the two counts. It starts from the first, and grows toward the second.
        self.member_count = self.old_member_count = member_count
        self.founding_member_count = self.target_member_count = member_count
        # Called after one of the two has changed.
        self.handle_member_count: Callable[[], None] = lambda: None
        # This member serves those of them that are no members as learners, while it leads.
        self.learner_slots: Sequence[int] = ()
        self.random_source = random_source
        self.detector = FailureDetector(options)
        self.clock = LogClock(member_count, now)
        self.log = RaftLog()
        self.step = registers.StepRegisters()
        self._health = Health()
        self.arrays = RaftArrays(
            OptionRegisters(),
            self,
            self.step,
            self.log.arrays,
            self.clock,
            registers.FollowerRegisters(),
            registers.LeaderRegisters(),
            self.clock.wall_samples,
            (registers.ContactRegisters * SLOT_COUNT)(),
            (registers.ProgressRegisters * SLOT_COUNT)(),
            (ctypes.c_int64 * (member_count - 1))(),
            (ctypes.c_int64 * SLOT_COUNT)(),
            copy_to_array(encode_health(self._health)),
            create_frame_queue(SLOT_COUNT),
            StageTable(len(registers.STAGE_NAMES)),
        )
        # The log's arrays change most often, and a small reference is updated sooner.
        self._log_reference = create_reference(view_for_kernels(self.log.arrays))
        self.reference = create_reference(self._view_arrays())
        self.options = options
        self.contact_by_slot = {
            each: PeerContact.from_buffer(self.arrays.contacts[each]) for each in range(SLOT_COUNT)
        }
        for contact in self.contact_by_slot.values():
            contact.contact_time = -math.inf
        # The last term in which this member's vote named no fenced slot.
        self.unfenced_vote_term = 0
        # The slot and incarnation ID of a follower that told this member of its planned stop. It is
        # reset as soon as another leader could have admitted that slot's next incarnation.
        self.stopping_member: tuple[int, int] | None = None
        # Set by `cerise node resume`, until there is a leader.
        self.attested_incarnation_ids: tuple[int, ...] = ()
        self.attested_term = 0
        self.attestation_time = 0.0
        self.is_eligible = True
        self.is_disk_stalled = False
        # `SlowdownDetector.stall_share`, as of the last tick.
        self.stall_share = 0.0
        self.stop_time = -math.inf
        self.dependencies: Sequence[Dependency] = ()
        # (destination slot, message) pairs that may be sent at once. Kernels use `arrays.frames`.
        self.outbox: list[tuple[int, Message]] = []
        self.deadline = math.inf
        self.step.entry_interval_seconds = options.entry_interval_seconds
        self.begin_recovery()

    def load_storage(
        self, hard_state: HardState, is_hard_state_durable: bool, log: RaftLog
    ) -> None:
        """Start from what is on disk. No log write may have begun."""
        self.hard_state = hard_state
        if is_hard_state_durable:
            self.submitted_revision = self.durable_revision = self.hard_state_revision
        self.log, self.commit_index = log, log.base_index
        log.handle_growth = self._update_log_arrays
        log.handle_admissions = self.update_member_count
        self._update_log_arrays()
        self.update_member_count()

    @property
    def is_learner(self) -> bool:
        """A learner follows the leader, but counts toward nothing and never campaigns."""
        return self.slot >= self.member_count

    @property
    def peer_slots(self) -> list[int]:
        """The other members, without learners."""
        return [slot for slot in range(self.member_count) if slot != self.slot]

    def update_member_count(self) -> None:
        counts = self.log.count_members(self.log.last_index)
        member_count, old_count = (max(self.founding_member_count, each) for each in counts)
        # A recovery may start from a log that precedes a growth, on the disk of a later member.
        if self.hard_state.disk_state is DiskState.FORCED or self.is_sole_voter:
            member_count = max(member_count, self.target_member_count)
        if (member_count, old_count) != (self.member_count, self.old_member_count):
            self.member_count, self.old_member_count = member_count, old_count
            self.handle_member_count()
        self.clock.member_count = 1 if self.is_sole_voter else member_count

    def set_sole_voter(self, is_sole_voter: bool) -> None:
        self.is_sole_voter = is_sole_voter
        self.update_member_count()

    def is_quorum(self, slots: Collection[int]) -> bool:
        """Whether the members in `slots` are a majority, during a growth also of the old ones."""
        old_count = sum(slot < self.old_member_count for slot in slots)
        return 2 * len(slots) > self.member_count and 2 * old_count > self.old_member_count

    @property
    def options(self) -> RaftOptions:
        return self._options

    @options.setter
    def options(self, options: RaftOptions) -> None:
        self._options = options
        for name in OptionRegisters.__annotations__:
            setattr(self.arrays.options, name, getattr(options, name))

    @property
    def hard_state(self) -> HardState:
        return self._hard_state

    @hard_state.setter
    def hard_state(self, hard_state: HardState) -> None:
        self._hard_state, self.epoch, self.term = hard_state, hard_state.epoch, hard_state.term
        self.hard_state_revision += 1

    @property
    def is_hard_state_durable(self) -> bool:
        return self.durable_revision == self.hard_state_revision

    @property
    def health(self) -> Health:
        return self._health

    @health.setter
    def health(self, health: Health) -> None:
        if health != self._health:
            self._health = health
            self.arrays = self.arrays._replace(health=copy_to_array(encode_health(health)))
            update_reference(self.reference, self._view_arrays())

    def set_frame_queue(self, frames: FrameQueue) -> None:
        """Have the kernels send through `frames`, whose first destinations are the slots."""
        self.arrays = self.arrays._replace(frames=frames)
        update_reference(self.reference, self._view_arrays())

    def set_follower_slots(self, slots: Sequence[int]) -> None:
        if len(slots) != len(self.arrays.follower_slots):
            self.arrays = self.arrays._replace(follower_slots=(ctypes.c_int64 * len(slots))())
            update_reference(self.reference, self._view_arrays())
        self.arrays.follower_slots[:] = slots

    def get_header(self) -> tuple[int, int, int, int]:
        """Return the fields with which every message starts."""
        return self.epoch, self.term, self.slot, self.incarnation_id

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
        self.has_committed = False
        self.recovery_term = -1

    def finish_recovery(self) -> None:
        self.is_recovering = False
        # An earlier incarnation may have voted in this term.
        self.recovery_term = self.hard_state.term
        if self.hard_state.disk_state in (DiskState.UNVERIFIED, DiskState.NEW):
            self.hard_state = replace(self.hard_state, disk_state=DiskState.ESTABLISHED)

    def finish_forced_recovery(self) -> None:
        """End the disk's authority at the new epoch's first commit."""
        if self.has_committed and self.hard_state.disk_state is DiskState.FORCED:
            self.hard_state = replace(self.hard_state, disk_state=DiskState.ESTABLISHED)
            self.update_member_count()

    def _view_arrays(self) -> RaftArrays:
        views: RaftArrays = view_for_kernels(self.arrays._replace(log=self._log_reference))
        return views

    def _update_log_arrays(self) -> None:
        self.arrays = self.arrays._replace(log=self.log.arrays)
        update_reference(self._log_reference, view_for_kernels(self.log.arrays))
