"""A leader's rare decisions, for one term: admissions, fences, check-quorum and the handover.

`kernels/` sends the entries, takes the ordinary acknowledgements and commits.
"""

import math
import zlib
from collections.abc import Collection, Mapping, Sequence
from typing import Any, Self

from cerise.native.buffers import copy_to_array
from cerise.native.stages import NO_DATA
from cerise.raft.core import fencing, promotion
from cerise.raft.core.growth import Growth
from cerise.raft.core.health import Health, count_faults, is_healthier
from cerise.raft.core.log import take_records
from cerise.raft.core.messages import (
    FENCED_INCARNATION_ID,
    MEMBER_COUNT_SLOT,
    AppendResponse,
    Record,
    TimeoutNow,
    VoteResponse,
)
from cerise.raft.core.quorum import ElectionResult
from cerise.raft.core.records import encode_records
from cerise.raft.core.registers import (
    SLOT_COUNT,
    LeaderRegisters,
    ProgressRegisters,
    reuse_registers,
)
from cerise.raft.core.ring import get_slot
from cerise.raft.core.state import MemberState
from cerise.raft.core.wire import encode_health
from cerise.raft.kernels import commitment, responses, sending
from cerise.raft.kernels.proposing import get_entry_time_ms
from cerise.raft.kernels.sending import MAX_MISSED_HEARTBEAT_COUNT, rewind_follower

_CLOCK_CHECK_SECONDS = 0.1
_FENCE_ABSENCE_SECONDS = 1.0
# Members notice a common outage, and its end, up to a connection timeout apart. The delay is drawn
# from this range, so that the leaders at both ends of a failed link rarely hand over together.
_CONNECTION_HANDOVER_SECONDS = (2.0, 3.0)
# A follower beyond the majority gets its entries up to one heartbeat late.
_MAX_SUCCESSOR_LAG_HEARTBEATS = 2


class Progress(ProgressRegisters):
    # When this leader first heard the follower's incarnation.
    incarnation_time = 0.0
    # If its Rejoin is overdue, the `read_sequence` whose confirmation replaces the commit.
    rejoin_read_sequence: int | None = None
    health: Health | None = None


class Leader(LeaderRegisters):
    """Created by a won election. Appends the term's first entry."""

    def __new__(cls, state: MemberState, *_arguments: Any) -> Self:
        return reuse_registers(cls, state.arrays.leader)

    def __init__(
        self, state: MemberState, election_result: ElectionResult, votes: Mapping[int, VoteResponse]
    ) -> None:
        self._state = state
        self.first_index = state.log.last_index + 1
        self.progress_by_slot: dict[int, Progress] = {}
        self.update_followers()
        self._growth = Growth(state, lambda *admission: self.append_entry(b"", (admission,)))
        for vote in votes.values():
            # A voter is often a few entries behind, and a probe would cost two round trips.
            is_cached = state.log.first_cached_index <= vote.last_index < self.first_index
            if is_cached and vote.slot != state.slot:
                self.progress_by_slot[vote.slot].next_index = vote.last_index + 1
            state.clock.record_wall_time(
                state.now, vote.slot, vote.wall_time_ms, vote.saved_time_ms
            )
            if state.clock.get_time_ms(state.now) == 0:
                state.clock.follow_clock(state.now, vote.clock_time_ms, 0)
        self._check_clock()
        self.is_fence_pending = any(
            state.log.is_admitted(slot, FENCED_INCARNATION_ID) for slot in state.peer_slots
        )
        # While a fence is due: its slot, and the index of the entry that must commit before it.
        self._due_fence: tuple[int, int] | None = None
        # Check-quorum waits for these voters even while they catch up.
        self._initial_incarnation_ids = {
            incarnation_id for _, incarnation_id in election_result.admitted_incarnation_ids
        }.union(election_result.awaited_incarnation_ids)
        self.start_time = self._quorum_time = state.now
        # The first `read_sequence` after this leader learned of the latest planned stop.
        self._stop_read_sequence = 0
        self.read_deadline = self._resignation_deadline = math.inf
        # The followers that were told to campaign, and when to tell another one. From then on, a
        # further entry would make this member refuse them its vote.
        self._named_slots: set[int] = set()
        self._next_transfer_time = -math.inf
        self.is_application_started = False
        self.update_extension()
        # While a follower has connections that this leader lacks: when to hand over.
        self._handover_time = math.inf
        # The followers that the application has found to serve better.
        self._preferred_slots: set[int] = set()
        admissions = election_result.admitted_incarnation_ids
        is_unanimous = bool(admissions)
        logged_count, _ = state.log.count_members(state.log.last_index)
        if state.member_count > max(logged_count, state.founding_member_count):
            # A recovery has taken the count from the manifest.
            admissions += ((MEMBER_COUNT_SLOT, state.member_count),)
        self.append_entry(b"", admissions, is_unanimous)

    def update_followers(self) -> None:
        """Serve the current members and learners."""
        state, previous = self._state, self.progress_by_slot
        slots = state.peer_slots + [x for x in state.learner_slots if x >= state.member_count]
        self.progress_by_slot = {}
        for slot in range(SLOT_COUNT):
            if slot in slots:
                progress = previous[slot] if slot in previous else self._create_progress(slot)
                progress.is_learner = slot >= state.member_count or state.is_sole_voter
                self.progress_by_slot[slot] = progress
            else:
                reuse_registers(Progress, state.arrays.progress[slot])
        # Every rule of this class concerns only the members.
        self._followers = [self.progress_by_slot[slot] for slot in state.peer_slots]
        state.set_follower_slots(slots)
        self.next_send_time = 0.0

    def append_entry(
        self,
        payload: bytes,
        incarnation_ids: tuple[tuple[int, int], ...] = (),
        is_unanimous: bool = False,
    ) -> None:
        state = self._state
        time_ms = get_entry_time_ms(state.arrays)
        state.log.append(Record(state.term, time_ms, payload, incarnation_ids, is_unanimous))
        sending.schedule_entry(state.arrays)

    def handle_response(self, message: AppendResponse) -> None:
        state = self._state
        log = state.log
        if (progress := self.progress_by_slot.get(message.slot)) is None:
            return
        # A new process may have an older disk, so its predecessor's acknowledgements end here.
        if message.incarnation_id != progress.incarnation_id:
            if progress.incarnation_id:
                rewind_follower(progress, log.last_index + 1)
            progress.incarnation_id = message.incarnation_id
            progress.incarnation_time, progress.rejoin_read_sequence = state.now, None
            progress.match_index = progress.read_sequence = 0
            progress.is_voter = False
        if not (progress.is_voter or progress.is_learner):
            self._admit_member(progress, message)
        if message.is_stopping and not (progress.is_stopping or progress.is_learner):
            self.begin_stop()
            state.stopping_member = message.slot, message.incarnation_id
        progress.is_stopping, progress.health = message.is_stopping, message.health
        progress.health_checksum = zlib.crc32(encode_health(message.health))
        responses.record_response(state.arrays, progress, message)
        if message.conflict is None:
            responses.finish_probe(state.arrays, progress, message.generation)
        # A rejection from before the last rewind would rewind again.
        elif message.generation == progress.generation and not progress.needs_snapshot:
            match_index = max(progress.match_index, log.find_possible_match(*message.conflict))
            rewind_follower(progress, max(0, match_index) + 1)
            progress.send_time, self.next_send_time = -1.0, 0.0

    def handle_disconnect(self, slot: int) -> None:
        """Stop sending entries to `slot` until it answers again."""
        if slot in self.progress_by_slot:
            rewind_follower(self.progress_by_slot[slot], self._state.log.last_index + 1)

    def get_confirmed_read_sequence(self) -> int:
        return commitment.get_confirmed_read_sequence(self._state.arrays)

    def request_confirmation(self) -> None:
        """Have the next `read_sequence` confirmed: at once, or while entries flow by the next one.

        Messages of its own would cost each member about as much as an entry.
        """
        now, wait_seconds = self._state.now, 2 * self._state.step.entry_interval_seconds
        self.read_sequence += 1
        self.read_deadline = now + wait_seconds if now < self.entry_time + wait_seconds else now
        self.next_send_time = min(self.next_send_time, self.read_deadline)

    def send_stored_records(
        self, progress: Progress, first_index: int, records: Sequence[Record]
    ) -> None:
        """Send entries that were read back from storage, unless they are no longer next."""
        state, self.next_send_time = self._state, 0.0
        window_bytes = sending.get_window_bytes(state.arrays, progress)
        if first_index == progress.next_index > state.log.base_index and window_bytes:
            records, _ = take_records(records, window_bytes)
            data = copy_to_array(encode_records(records))
            sending.send_append(state.arrays, progress, data, first_index + len(records) - 1)

    def may_continue(self) -> bool:
        """Check-quorum: whether a majority of non-recovering members has answered recently."""
        state = self._state
        if state.is_sole_voter:
            self._quorum_time = state.now
            return True
        if state.now > self._resignation_deadline:
            return False
        contacts = [(state.now, state.slot)] + [
            (p.contact_time, p.slot)
            for p in self._followers
            if p.is_voter or p.incarnation_id in self._initial_incarnation_ids
        ]
        slots = []
        for contact_time, slot in sorted(contacts, reverse=True):
            slots.append(slot)
            if state.is_quorum(slots):
                self._quorum_time = max(self._quorum_time, contact_time)
                break
        return state.now - self._quorum_time < self._get_quorum_timeout_seconds()

    def has_only_healthy_followers(self) -> bool:
        """Whether each is a live voter that is up to date, and no fence or stop is under way."""
        return not self.is_fence_pending and all(
            progress.is_voter
            and not (progress.is_catching_up or progress.is_stopping)
            and sending.is_live(self._state.arrays, progress)
            for progress in self._followers
        )

    def check_members(self) -> None:
        """Compare the members' clocks, fence an absent member, and grow. Call it at each timer."""
        if self._state.now >= self._clock_check_time:
            self._check_clock()
        if fencing.uses_fences(self._state):
            # Also after a successor was named, since only this ends `is_fence_pending`.
            self._fence_absent_member()
            for progress in () if self._named_slots else self._followers:
                if not progress.is_voter and self._is_rejoin_overdue(progress):
                    self._bypass_hung_disk(progress)
        if self._state.is_sole_voter:
            self._hand_back_log()
        elif not self.is_resigning:
            self._growth.advance(self.progress_by_slot, self.has_only_healthy_followers())

    def update_extension(self) -> None:
        """Set what the next messages ask the followers to add to their election timeouts."""
        detector = self._state.detector
        # A standby's heartbeats cross regions.
        if not self.is_application_started or self._state.is_learner:
            self.timeout_extension_ms = detector.get_startup_extension_ms()
        elif self.is_resigning:
            self.timeout_extension_ms = 0
        else:
            self.timeout_extension_ms = detector.get_extension_ms(self._state.now)

    def extend_deadlines(self, duration_seconds: float) -> None:
        """Discount a time in which this process did not run and could not receive."""
        self._quorum_time = min(self._state.now, self._quorum_time + duration_seconds)

    def begin_stop(self) -> None:
        """At any member's planned stop: ask for responses, which show whether a fence is due."""
        if fencing.uses_fences(self._state):
            self.is_fence_pending = True
            self.request_confirmation()
            self._stop_read_sequence = self.read_sequence
            self.read_deadline = self.next_send_time = self._state.now

    def resign(self) -> None:
        """Stop taking proposals, and hand over to a follower or else step down after a timeout."""
        self.next_send_time = 0.0
        # A sole voter has no successor.
        if not (self.is_resigning or self._state.is_sole_voter):
            self.is_resigning = True
            self._resignation_deadline = self._state.now + self._get_quorum_timeout_seconds()
            self.update_extension()

    def has_better_successor(self) -> bool:
        """Whether a follower would serve better. If all have the same fault, none would.

        Call it at each timer.
        """
        state = self._state
        if not state.is_eligible:
            return bool(self._list_eligible_successors())
        own_faults = count_faults(state.health, state.dependencies)
        if healthier := self._list_healthier_successors() if any(own_faults) else []:
            if state.health.is_degraded and not all(
                self._get_health(p).is_degraded for p in healthier
            ):
                return True
            if self._handover_time == math.inf:
                delay_seconds = state.random_source.uniform(*_CONNECTION_HANDOVER_SECONDS)
                self._handover_time = state.now + delay_seconds
        else:
            self._handover_time = math.inf
        return state.now >= self._handover_time or (
            state.is_slow and bool(self._list_sound_successors())
        )

    def is_replaceable(self, stall_seconds: float) -> bool:
        """After a stall: whether the followers could elect one of them that does not stall."""
        state = self._state
        min_time = state.now - stall_seconds - state.options.get_absence_seconds()
        voters = [p for p in self._followers if p.is_voter and p.contact_time > min_time]
        has_successor = any(p.is_eligible and not p.is_slow for p in voters)
        return has_successor and state.is_quorum([p.slot for p in voters])

    def resign_in_favor_of(self, slots: Collection[int]) -> bool:
        """Hand over to one of `slots`. Return False, and stay, if each is worse in another way."""
        self._preferred_slots = {p.slot for p in self._list_sound_successors() if p.slot in slots}
        if self._preferred_slots:
            self.resign()
        return bool(self._preferred_slots)

    def continue_transfer(self) -> None:
        """After `resign`: name a successor that has every entry, and another if that one stalls."""
        state = self._state
        if not self.is_resigning or state.now < self._next_transfer_time:
            return
        # A successor would measure the absent member's silence from its own election.
        if state.commit_index < state.log.last_index or self._due_fence is not None:
            return
        # A leader that resigns must go, so without an eligible follower any current one will do.
        eligible = self._list_eligible_successors()
        preferred = [each for each in eligible if each.slot in self._preferred_slots]
        if self._named_slots:
            if not (eligible := [each for each in eligible if each.slot not in self._named_slots]):
                return
        else:
            eligible = preferred or self._list_healthier_successors() or eligible
        min_faults = min(map(self._count_faults, eligible), default=None)
        eligible = [each for each in eligible if self._count_faults(each) == min_faults]
        successors = [
            progress
            for progress in [each for each in eligible if not each.is_slow]
            or eligible
            or self._followers
            if progress.is_voter
            and not progress.is_probing
            and progress.match_index == state.log.last_index
        ]
        if successors:
            successor = max(successors, key=lambda progress: progress.contact_time)
            self._named_slots.add(successor.slot)
            self._next_transfer_time = state.now + state.options.election_timeout_seconds
            # It can rely on a fence only if it knows that the fence is committed.
            sending.send_append(state.arrays, successor, NO_DATA, successor.next_index - 1)
            state.outbox.append((successor.slot, TimeoutNow(*state.get_header())))

    def _create_progress(self, slot: int) -> Progress:
        state = self._state
        progress = reuse_registers(Progress, state.arrays.progress[slot])
        progress.slot, progress.send_time = slot, -1.0
        progress.next_index = state.log.last_index + 1
        progress.contact_time = progress.match_time = state.now
        return progress

    def _get_health(self, progress: Progress) -> Health:
        """A follower that reports nothing is assumed to have this leader's connections."""
        return progress.health or Health(False, self._state.health.unreachable_names)

    def _count_faults(self, progress: Progress) -> tuple[int, bool]:
        return count_faults(self._get_health(progress), self._state.dependencies)

    def _list_sound_successors(self) -> list[Progress]:
        """Return the eligible followers that are neither slow nor have more faults."""
        own_faults = count_faults(self._state.health, self._state.dependencies)
        return [
            progress
            for progress in self._list_eligible_successors()
            if not (progress.is_slow or self._has_slow_disk(progress))
            and self._count_faults(progress) <= own_faults
        ]

    def _has_slow_disk(self, progress: Progress) -> bool:
        """Whether it writes so long after a majority that a handover would stop the group."""
        state, log = self._state, self._state.log
        if progress.match_index >= state.commit_index:
            return False
        if progress.match_index < log.base_index:
            return True
        unwritten = get_slot(log.arrays, progress.match_index + 1)
        lag_ms = int(get_slot(log.arrays, state.commit_index).time_ms - unwritten.time_ms)
        return lag_ms > 1000 * _MAX_SUCCESSOR_LAG_HEARTBEATS * state.options.heartbeat_seconds

    def _list_healthier_successors(self) -> list[Progress]:
        state = self._state
        return [
            progress
            for progress in self._list_eligible_successors()
            if is_healthier(self._get_health(progress), state.health, state.dependencies)
        ]

    def _list_eligible_successors(self) -> list[Progress]:
        """Return the live followers that are up to date and could serve as leader."""
        state = self._state
        return [
            progress
            for progress in self._followers
            if progress.is_voter
            and progress.is_eligible
            and not progress.is_probing
            and (progress.is_delayed or progress.next_index > state.commit_index)
            and sending.is_live(state.arrays, progress)
        ]

    def _get_quorum_timeout_seconds(self) -> float:
        state = self._state
        return state.options.get_absence_seconds(state.detector.get_timeout_seconds())

    def _get_fence_absence_seconds(self) -> float:
        """Return the least silence before a fence. Long timers must not postpone it by seconds."""
        options = self._state.options
        live_seconds = MAX_MISSED_HEARTBEAT_COUNT * options.heartbeat_seconds
        return min(options.get_absence_seconds(), max(live_seconds, _FENCE_ABSENCE_SECONDS))

    def _check_clock(self) -> None:
        state, clock = self._state, self._state.clock
        self._clock_check_time = state.now + _CLOCK_CHECK_SECONDS
        saved_time_ms = clock.get_saved_time_ms(state.now)
        clock.record_wall_time(state.now, state.slot, state.wall_time_ms, saved_time_ms)
        clock.compare_wall_clocks(state.now, state.log.last_time_ms)
        if state.options.confirms_own_clock:
            clock.confirm_by_majority(state.now, state.log.last_time_ms)

    def _hand_back_log(self) -> None:
        """On a promoted standby: admit the members once all have caught up, and resign."""
        state = self._state
        if promotion.have_members_caught_up(state, self._followers):
            state.set_sole_voter(False)
            self.update_followers()
            admissions = [(each.slot, each.incarnation_id) for each in self._followers]
            self.append_entry(b"", (*admissions, promotion.HANDBACK_ADMISSION), is_unanimous=True)
            self.resign()

    def _admit_member(self, progress: Progress, message: AppendResponse) -> None:
        """Take the next step by which a follower becomes a voter."""
        state = self._state
        if state.log.is_admitted(message.slot, message.incarnation_id):
            progress.is_voter = not message.is_recovering
            if message.incarnation_id not in self._initial_incarnation_ids and all(
                p.incarnation_id for p in self._followers
            ):
                # If nobody can commit its Rejoin, a unanimous election admits it sooner.
                self._initial_incarnation_ids.clear()
        elif not message.is_recovering:
            # It would count before its Rejoin is committed, and so could bypass a fence.
            state.report_superseded_incarnation_id(message.slot, message.incarnation_id)
        elif not self._named_slots:
            # A member that holds its fence can no longer recover by an earlier Rejoin. The fence
            # also stays while another member depends on it, or will not stay to commit its end.
            fence_index = state.log.fence_index_by_slot.get(message.slot)
            slots = [p.slot for p in self._followers if p.is_voter and not p.is_stopping]
            if fence_index is None or (
                message.match_index >= fence_index and state.is_quorum([state.slot, *slots])
            ):
                self.append_entry(b"", ((message.slot, message.incarnation_id),))

    def _is_rejoin_overdue(self, progress: Progress) -> bool:
        """Whether the follower holds its Rejoin, and no majority of the others writes it."""
        state, log, slot = self._state, self._state.log, progress.slot
        if not (progress.incarnation_id and log.is_admitted(slot, progress.incarnation_id)):
            return False
        admission = log.admission_by_slot[slot]
        return (
            not admission.is_unanimous
            and state.commit_index < admission.log_index <= progress.match_index
            and state.now - progress.incarnation_time > state.options.disk_stall_seconds
        )

    def _bypass_hung_disk(self, progress: Progress) -> None:
        state = self._state
        if state.member_count == 3 and not fencing.may_rely_on_fence(state, progress.slot):
            self._confirm_rejoin(progress)
        elif all(sending.is_live(state.arrays, each) for each in self._followers):
            # A unanimous election admits the follower, since a hung member votes in memory.
            self._resignation_deadline = -math.inf

    def _confirm_rejoin(self, progress: Progress) -> None:
        """Admit the follower once the third member has confirmed this term, which needs no write.

        The follower's earlier incarnations had ended by then, so they voted in no later term that
        the third member could win. Of five members, another one could hold such a vote.
        """
        if progress.rejoin_read_sequence is None:
            self.request_confirmation()
            progress.rejoin_read_sequence = self.read_sequence
        elif self.get_confirmed_read_sequence() >= progress.rejoin_read_sequence:
            self.append_entry(b"", ((progress.slot, progress.incarnation_id),), is_unanimous=True)

    def _fence_absent_member(self) -> None:
        state, spare_count = self._state, self._state.member_count // 2
        due_fence, self._due_fence = self._due_fence, None
        followers = sorted(self._followers, key=lambda progress: progress.contact_time)
        # Commits need `present` and this leader, once the others are fenced.
        others, present = followers[:spare_count], followers[spare_count:]
        unfenced = [p for p in others if not state.log.is_admitted(p.slot, FENCED_INCARNATION_ID)]
        if not unfenced:
            self.is_fence_pending = not all(
                fencing.is_fence_committed(state, p.slot) for p in others
            )
            return
        absence_time = state.now - self._get_fence_absence_seconds()
        # A new leader does not know before the first response whether a follower is a voter.
        has_voters = all(p.is_voter or p.incarnation_id == 0 for p in present)
        if is_bare_majority := unfenced[-1].contact_time < absence_time:
            self.is_fence_pending = has_voters
        else:
            self.is_fence_pending = self._awaits_stop_responses(present)
        # After a stall of this process, all followers seem silent until their responses are read.
        if self._named_slots or not has_voters or present[0].contact_time <= absence_time:
            return
        is_stop_planned = state.is_stopping or any(p.is_stopping for p in present)
        silence_time = state.now - fencing.get_max_silence_seconds(state, is_stop_planned)
        for absent in unfenced:
            is_silent = is_bare_majority and absent.contact_time <= silence_time
            if absent.contact_time < absence_time and (
                is_silent or fencing.has_process_ended(state, absent.slot)
            ):
                self._advance_fence(absent, due_fence)
                return

    def _awaits_stop_responses(self, present: Sequence[Progress]) -> bool:
        """A silence may just have begun, so a single planned stop awaits more than a majority.

        The time of arrival does not show that a response was sent after the stop.
        """
        state = self._state
        if state.is_stopping and any(progress.is_stopping for progress in present):
            return False
        response_count = sum(p.read_sequence >= self._stop_read_sequence for p in self._followers)
        return response_count <= state.member_count // 2

    def _advance_fence(self, absent: Progress, due_fence: tuple[int, int] | None) -> None:
        """A fence that cannot commit would only disable the absent member.

        An empty entry first shows that this leader is not deposed, and that most disks write.
        """
        if due_fence is None or due_fence[0] != absent.slot:
            self.append_entry(b"")
            self._due_fence = absent.slot, self._state.log.last_index
        elif self._state.commit_index < due_fence[1]:
            self._due_fence = due_fence
        else:
            absent.is_voter = False
            self.append_entry(b"", ((absent.slot, FENCED_INCARNATION_ID),))
