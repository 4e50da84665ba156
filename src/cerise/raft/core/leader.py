"""The sending side of replication, for one term: pipelining, commitment, reads and transfer."""

import math
from collections import deque
from collections.abc import Mapping, Sequence

from cerise.raft.core import fencing
from cerise.raft.core.health import Health, count_faults, is_healthier
from cerise.raft.core.log import take_records
from cerise.raft.core.messages import (
    FENCED_INCARNATION_ID,
    Append,
    AppendResponse,
    Record,
    TimeoutNow,
    VoteResponse,
)
from cerise.raft.core.quorum import ElectionResult, compute_majority_value
from cerise.raft.core.state import MemberState

# An idle follower answers every third heartbeat. It is live until it has missed this many.
_MAX_MISSED_HEARTBEAT_COUNT = 8
# Whatever its window, a follower may catch up this many times as fast as the log grows.
_CATCH_UP_RATE_FACTOR = 2
_CLOCK_CHECK_SECONDS = 0.1
_FENCE_ABSENCE_SECONDS = 1.0
# Members notice a common outage, and its end, up to a connection timeout apart. The delay is drawn
# from this range, so that the leaders at both ends of a failed link rarely hand over together.
_CONNECTION_HANDOVER_SECONDS = (2.0, 3.0)


class Progress:
    """What the leader knows about one follower."""

    def __init__(self, slot: int, next_index: int, now: float) -> None:
        self.slot = slot
        self.incarnation_id = 0
        # When this leader first heard that incarnation.
        self.incarnation_time = now
        # If its Rejoin is overdue, the `read_sequence` whose confirmation replaces the commit.
        self.rejoin_read_sequence: int | None = None
        # Whether this incarnation has finished recovery and the log admits its incarnation ID.
        self.is_voter = False
        self.is_eligible = False
        self.is_stopping = False
        self.is_slow = False
        self.health: Health | None = None
        self.match_index = 0
        self.next_index = next_index
        self.generation = 0
        # Until a probe succeeds, only empty appends are sent.
        self.is_probing = False
        self.needs_snapshot = False
        # From a probe until the last entry has been sent.
        self.is_catching_up = False
        # New entries wait, because followers that acknowledge sooner make a majority.
        self.is_delayed = False
        # What may be sent beyond `catch_up_window_bytes`, because the log has grown meanwhile.
        self.credit_bytes = 0
        # (last index, size) of each message whose entries are not yet acknowledged.
        self.inflight: deque[tuple[int, int]] = deque()
        self.inflight_bytes = 0
        self.send_time = -1.0
        self.sent_commit_index = 0
        self.sent_read_sequence = 0
        self.read_sequence = 0
        self.contact_time = now
        # When `match_index` last grew. A follower whose disk hangs keeps responding.
        self.match_time = now

    def rewind(self, next_index: int) -> None:
        """Abandon what is in flight and probe at `next_index`."""
        self.next_index = next_index
        self.generation += 1
        self.is_probing = self.is_catching_up = True
        self.needs_snapshot = False
        self.inflight.clear()
        self.inflight_bytes = self.credit_bytes = 0


class Leader:
    """Created by a won election. Appends the term's first entry."""

    def __init__(
        self, state: MemberState, election_result: ElectionResult, votes: Mapping[int, VoteResponse]
    ) -> None:
        self._state = state
        self.first_index = state.log.last_index + 1
        self.progress_by_slot = {
            slot: Progress(slot, self.first_index, state.now) for slot in state.peer_slots
        }
        # The one that was last the first to acknowledge an entry comes first.
        self._followers = list(self.progress_by_slot.values())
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
        self.read_sequence = 0
        # The first `read_sequence` after this leader learned of the latest planned stop.
        self._stop_read_sequence = 0
        # Until a majority has confirmed `read_sequence`: when to send it to every follower.
        self._read_deadline = math.inf
        self._resignation_deadline: float | None = None
        self._is_transfer_sent = False
        # While a follower has connections that this leader lacks: when to hand over.
        self._handover_time = math.inf
        # `send_appends` has nothing to do before this time. Any input that changes that resets it.
        self.next_send_time = 0.0
        # Whether `send_appends` has left a follower whose next entry is only on disk.
        self.needs_stored_records = False
        self.append_entry(
            b"",
            election_result.admitted_incarnation_ids,
            bool(election_result.admitted_incarnation_ids),
        )

    def append_entry(
        self,
        payload: bytes,
        incarnation_ids: tuple[tuple[int, int], ...] = (),
        is_unanimous: bool = False,
    ) -> None:
        state = self._state
        time_ms = max(state.log.last_time_ms, state.clock.get_time_ms(state.now))
        record = Record(state.hard_state.term, time_ms, payload, incarnation_ids, is_unanimous)
        self._select_delayed_followers(bool(payload))
        state.log.append(record)
        self.next_send_time = 0.0
        for progress in self._followers:
            if progress.is_catching_up and not progress.is_probing:
                progress.credit_bytes += _CATCH_UP_RATE_FACTOR * state.log.count_bytes_after(
                    state.log.last_index - 1
                )

    def handle_response(self, message: AppendResponse) -> None:
        state = self._state
        log = state.log
        progress = self.progress_by_slot[message.slot]
        # An ordinary acknowledgement unblocks nothing, since every entry has been sent.
        if (
            progress.is_catching_up
            or message.conflict
            or not (progress.is_delayed or progress.next_index > log.last_index)
        ):
            self.next_send_time = 0.0
        # A new process may have an older disk, so its predecessor's acknowledgements end here.
        if message.incarnation_id != progress.incarnation_id:
            if progress.incarnation_id:
                progress.rewind(log.last_index + 1)
            progress.incarnation_id = message.incarnation_id
            progress.incarnation_time, progress.rejoin_read_sequence = state.now, None
            progress.match_index = progress.read_sequence = 0
            progress.is_voter = False
        if not progress.is_voter:
            self._admit_member(progress, message)
        progress.contact_time = state.now
        if message.is_stopping and not progress.is_stopping:
            self.begin_stop()
            state.stopping_member = message.slot, message.incarnation_id
        progress.is_eligible, progress.is_stopping = message.is_eligible, message.is_stopping
        progress.is_slow, progress.health = message.is_slow, message.health
        state.clock.record_wall_time(
            state.now, message.slot, message.wall_time_ms, message.saved_time_ms
        )
        if message.read_sequence > progress.read_sequence:
            progress.read_sequence = message.read_sequence
        if progress.match_index < message.match_index <= log.last_index:
            # The first follower to acknowledge an entry gets the next one at once.
            if message.match_index > self._followers[0].match_index:
                self._followers.remove(progress)
                self._followers.insert(0, progress)
            progress.match_index, progress.match_time = message.match_index, state.now
            progress.next_index = max(progress.next_index, message.match_index + 1)
            while progress.inflight and progress.inflight[0][0] <= message.match_index:
                progress.inflight_bytes -= progress.inflight.popleft()[1]
        self.advance_commit_index()
        # A rejection from before the last rewind would rewind again.
        if message.generation != progress.generation:
            return
        if message.conflict is None:
            if not progress.needs_snapshot or progress.match_index >= log.base.log_index:
                progress.is_probing = progress.needs_snapshot = False
        elif not progress.needs_snapshot:
            match_index = max(progress.match_index, log.find_possible_match(*message.conflict))
            progress.rewind(max(0, match_index) + 1)
            progress.send_time = -1.0

    def handle_disconnect(self, slot: int) -> None:
        """Stop sending entries to `slot` until it answers again."""
        self.progress_by_slot[slot].rewind(self._state.log.last_index + 1)

    def advance_commit_index(self) -> None:
        """Call it after each acknowledgement, and after each write of this member."""
        state = self._state
        match_indexes = [state.log.durable_index]
        for progress in self._followers:
            match_indexes.append(progress.match_index if progress.is_voter else 0)
        majority_index = compute_majority_value(match_indexes)
        state.replicated_index = min(match_indexes)
        # Entries of earlier terms commit only together with one of this term.
        if state.commit_index < majority_index >= self.first_index:
            state.advance_commit_index(majority_index)
            if not state.options.entry_interval_seconds:
                self.next_send_time = 0.0
        if self._resignation_deadline is not None:
            self.next_send_time = 0.0

    def get_confirmed_read_sequence(self) -> int:
        """Return the latest `read_sequence` after which a majority still followed this leader."""
        sequences = [p.read_sequence if p.is_voter else 0 for p in self._followers]
        return compute_majority_value([*sequences, self.read_sequence])

    def request_confirmation(self) -> None:
        """Have the next `read_sequence` confirmed: at once, or while entries flow by the next one.

        Messages of its own would cost each member about as much as an entry.
        """
        now, wait_seconds = self._state.now, 2 * self._state.options.entry_interval_seconds
        self.read_sequence += 1
        self._read_deadline = now + wait_seconds if now < self._entry_time + wait_seconds else now
        self.next_send_time = min(self.next_send_time, self._read_deadline)

    def send_appends(self) -> None:
        """Send new entries and due heartbeats. Call it from `next_send_time` on."""
        state = self._state
        log = state.log
        options = state.options
        deadline = state.now + options.heartbeat_seconds
        self.needs_stored_records = False
        if self._read_deadline < math.inf:
            if self.get_confirmed_read_sequence() == self.read_sequence:
                self._read_deadline = math.inf
            elif state.now < self._read_deadline:
                deadline = min(deadline, self._read_deadline)
        for progress in self._followers:
            if progress.is_delayed:
                if state.now < (due_time := self._get_due_time(progress)):
                    deadline = min(deadline, due_time)
                    continue
                progress.is_delayed = False
            if progress.next_index <= log.base.log_index:
                progress.rewind(log.base.log_index + 1)
                progress.needs_snapshot = True
            while log.first_cached_index <= progress.next_index <= log.last_index and (
                self.has_window(progress)
            ):
                max_bytes = self.get_max_message_bytes(progress)
                self._send_append(progress, *log.get_records(progress.next_index, max_bytes))
            self.needs_stored_records |= progress.next_index < log.first_cached_index
            if progress.next_index > log.last_index and not progress.is_probing:
                progress.is_catching_up = False
            if (
                state.now >= progress.send_time + options.heartbeat_seconds
                or self._is_read_due(progress)
                # Where entries follow each other closely, the next one carries the commit index.
                or (
                    progress.sent_commit_index < state.commit_index
                    and not (options.entry_interval_seconds or progress.is_probing)
                )
            ):
                self._send_append(progress, [], 0)
            deadline = min(deadline, progress.send_time + options.heartbeat_seconds)
        if self._resignation_deadline is not None and not self._is_transfer_sent:
            self._continue_transfer()
        self.next_send_time = deadline

    def has_capacity(self) -> bool:
        """Whether every entry so far is on its way to a majority, so that another can follow."""
        last_index = self._state.log.last_index
        current_count = 1
        for progress in self._followers:
            if progress.next_index > last_index and progress.is_voter and not progress.is_probing:
                current_count += 1
        return self._resignation_deadline is None and 2 * current_count > self._state.member_count

    def has_window(self, progress: Progress) -> bool:
        options = self._state.options
        if progress.is_probing or progress.inflight_bytes >= options.max_inflight_bytes:
            return False
        return (
            not (progress.inflight and self._is_throttled(progress))
            or progress.credit_bytes >= options.catch_up_window_bytes
        )

    def get_max_message_bytes(self, progress: Progress) -> int:
        options = self._state.options
        if self._is_throttled(progress):
            window_bytes = max(options.catch_up_window_bytes, progress.credit_bytes)
            return min(options.max_message_bytes, window_bytes)
        return options.max_message_bytes

    def send_stored_records(
        self, progress: Progress, first_index: int, records: Sequence[Record]
    ) -> None:
        """Send entries that were read back from storage, unless they are no longer next."""
        self.next_send_time = 0.0
        if first_index == progress.next_index > self._state.log.base.log_index and self.has_window(
            progress
        ):
            self._send_append(
                progress, *take_records(records, self.get_max_message_bytes(progress))
            )

    def may_continue(self) -> bool:
        """Check-quorum: whether a majority of non-recovering members has answered recently."""
        state = self._state
        if self._resignation_deadline is not None and state.now > self._resignation_deadline:
            return False
        contact_times = sorted(
            (
                p.contact_time
                for p in self._followers
                if p.is_voter or p.incarnation_id in self._initial_incarnation_ids
            ),
            reverse=True,
        )
        required_count = state.member_count // 2
        if required_count == 0:
            return True
        if len(contact_times) >= required_count:
            self._quorum_time = max(self._quorum_time, contact_times[required_count - 1])
        return state.now - self._quorum_time < self._get_quorum_timeout_seconds()

    def check_members(self) -> None:
        """Compare the members' clocks and fence an absent member. Call it at each timer."""
        if self._state.now >= self._clock_check_time:
            self._check_clock()
        if self._state.member_count == fencing.FENCING_MEMBER_COUNT:
            self._fence_absent_member()
            for progress in self._followers:
                if not progress.is_voter and self._is_rejoin_overdue(progress):
                    self._confirm_rejoin(progress)

    def extend_deadlines(self, duration_seconds: float) -> None:
        """Discount a time in which this process did not run and could not receive."""
        self._quorum_time = min(self._state.now, self._quorum_time + duration_seconds)

    def begin_stop(self) -> None:
        """At any member's planned stop: ask for responses, which show whether a fence is due."""
        if self._state.member_count == fencing.FENCING_MEMBER_COUNT:
            self.is_fence_pending = True
            self.request_confirmation()
            self._stop_read_sequence = self.read_sequence
            self._read_deadline = self.next_send_time = self._state.now

    def resign(self) -> None:
        """Stop taking proposals, and hand over to a follower or else step down after a timeout."""
        self.next_send_time = 0.0
        if self._resignation_deadline is None:
            self._resignation_deadline = self._state.now + self._get_quorum_timeout_seconds()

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
            state.is_slow
            and any(
                not p.is_slow and self._count_faults(p) <= own_faults
                for p in self._list_eligible_successors()
            )
        )

    def _get_health(self, progress: Progress) -> Health:
        """A follower that reports nothing is assumed to have this leader's connections."""
        return progress.health or Health(False, self._state.health.unreachable_names)

    def _count_faults(self, progress: Progress) -> tuple[int, bool]:
        return count_faults(self._get_health(progress), self._state.dependencies)

    def _list_healthier_successors(self) -> list[Progress]:
        state = self._state
        return [
            progress
            for progress in self._list_eligible_successors()
            if is_healthier(self._get_health(progress), state.health, state.dependencies)
        ]

    def _is_live(self, progress: Progress) -> bool:
        silence_seconds = self._state.now - progress.contact_time
        return silence_seconds < _MAX_MISSED_HEARTBEAT_COUNT * self._state.options.heartbeat_seconds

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
            and self._is_live(progress)
        ]

    def _select_delayed_followers(self, may_delay: bool) -> None:
        """Before an append: have the followers beyond a majority write several entries at once."""
        state, options = self._state, self._state.options
        self._entry_time = state.now
        # While commits are slower than entries, every follower may be the one that completes them.
        may_delay &= state.commit_index == state.log.durable_index == state.log.last_index
        min_send_time = state.now + options.entry_interval_seconds - options.heartbeat_seconds
        for rank, progress in enumerate(self._followers):
            may_delay &= progress.is_voter and not progress.is_catching_up
            progress.is_delayed = (
                may_delay and rank >= state.member_count // 2 and progress.send_time > min_send_time
            )

    def _is_read_due(self, progress: Progress) -> bool:
        is_unsent = progress.sent_read_sequence < self.read_sequence
        return is_unsent and self._state.now >= self._read_deadline

    def _get_due_time(self, progress: Progress) -> float:
        """Return when a delayed follower gets its entries: soon, unless they commit without it."""
        state = self._state
        if self._is_read_due(progress) or self._resignation_deadline:
            return state.now
        heartbeat_time = progress.send_time + state.options.heartbeat_seconds
        if state.commit_index == state.log.last_index:
            return heartbeat_time
        return min(heartbeat_time, self._entry_time + state.options.entry_interval_seconds)

    def _is_throttled(self, progress: Progress) -> bool:
        """Whether the follower is catching up while a majority commits without it."""
        if not progress.is_catching_up:
            return False
        state = self._state
        current_count = sum(
            other.is_voter and not other.is_catching_up and self._is_live(other)
            for other in self._followers
        )
        return current_count >= state.member_count // 2

    def _continue_transfer(self) -> None:
        state = self._state
        # A successor would measure the absent member's silence from its own election.
        if state.commit_index < state.log.last_index or self._due_fence is not None:
            return
        # A leader that resigns must go, so without an eligible follower any current one will do.
        eligible = self._list_healthier_successors() or self._list_eligible_successors()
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
            self._is_transfer_sent = True
            successor = max(successors, key=lambda progress: progress.contact_time)
            state.outbox.append((successor.slot, TimeoutNow(*state.get_header())))

    def _get_quorum_timeout_seconds(self) -> float:
        state = self._state
        return state.options.get_absence_seconds(state.detector.get_timeout_seconds(state.now))

    def _get_fence_absence_seconds(self) -> float:
        """Return the least silence before a fence. Long timers must not postpone it by seconds."""
        options = self._state.options
        live_seconds = _MAX_MISSED_HEARTBEAT_COUNT * options.heartbeat_seconds
        return min(options.get_absence_seconds(), max(live_seconds, _FENCE_ABSENCE_SECONDS))

    def _check_clock(self) -> None:
        state, clock = self._state, self._state.clock
        self._clock_check_time = state.now + _CLOCK_CHECK_SECONDS
        saved_time_ms = clock.get_saved_time_ms(state.now)
        clock.record_wall_time(state.now, state.slot, state.wall_time_ms, saved_time_ms)
        clock.compare_wall_clocks(state.now, state.log.last_time_ms)
        if state.options.confirms_own_clock:
            clock.confirm_by_majority(state.now, state.log.last_time_ms)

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
        else:
            # A member that holds its fence can no longer recover by an earlier Rejoin. The fence
            # also stays while the third member depends on it, or will not stay to commit its end.
            fence_index = state.log.fence_index_by_slot.get(message.slot)
            if fence_index is None or (
                message.match_index >= fence_index
                and any(p.is_voter and not p.is_stopping for p in self._followers)
            ):
                self.append_entry(b"", ((message.slot, message.incarnation_id),))

    def _is_rejoin_overdue(self, progress: Progress) -> bool:
        """Whether the follower holds its Rejoin, and the third member does not write it."""
        state, log, slot = self._state, self._state.log, progress.slot
        if not (progress.incarnation_id and log.is_admitted(slot, progress.incarnation_id)):
            return False
        admission = log.admission_by_slot[slot]
        return (
            not admission.is_unanimous
            and state.commit_index < admission.log_index <= progress.match_index
            and state.now - progress.incarnation_time > state.options.disk_stall_seconds
            and not fencing.may_rely_on_fence(state, slot)
        )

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
        state = self._state
        due_fence, self._due_fence = self._due_fence, None
        absent, present = self._followers
        if absent.contact_time > present.contact_time:
            absent, present = present, absent
        absence_time = state.now - self._get_fence_absence_seconds()
        if state.log.is_admitted(absent.slot, FENCED_INCARNATION_ID):
            self.is_fence_pending = not fencing.is_fence_committed(state, absent.slot)
            return
        if absent.contact_time >= absence_time:
            # Its silence may just have begun, so a single planned stop awaits a response of each
            # follower. The time of arrival does not show that one was sent after the stop.
            self.is_fence_pending = not (state.is_stopping and present.is_stopping) and (
                min(absent.read_sequence, present.read_sequence) < self._stop_read_sequence
            )
            return
        # A new leader does not know before the first response whether a follower is a voter.
        self.is_fence_pending = present.is_voter or present.incarnation_id == 0
        # After a stall of this process, both followers seem silent until their responses are read.
        if present.contact_time <= absence_time:
            return
        if not self.is_fence_pending or not fencing.is_fence_due(
            state,
            absent.slot,
            state.now - absent.contact_time,
            state.is_stopping or present.is_stopping,
        ):
            return
        # A fence that cannot commit would only disable the absent member. An empty entry first
        # shows that this leader is not deposed, and that both remaining disks complete writes.
        if due_fence is None or due_fence[0] != absent.slot:
            self.append_entry(b"")
            self._due_fence = absent.slot, state.log.last_index
        elif state.commit_index < due_fence[1]:
            self._due_fence = due_fence
        else:
            absent.is_voter = False
            self.append_entry(b"", ((absent.slot, FENCED_INCARNATION_ID),))

    def _send_append(self, progress: Progress, records: list[Record], size: int) -> None:
        state = self._state
        previous_index = progress.next_index - 1
        message = Append(
            *state.get_header(),
            progress.generation,
            previous_index,
            state.log.get_term(previous_index) or 0,
            state.commit_index,
            self.read_sequence,
            records,
            state.replicated_index,
            state.clock.get_time_ms(state.now),
            state.clock.step_count,
            self.is_fence_pending,
            progress.is_stopping,
        )
        state.outbox.append((progress.slot, message))
        progress.send_time = state.now
        progress.sent_commit_index = state.commit_index
        progress.sent_read_sequence = self.read_sequence
        if records:
            progress.next_index += len(records)
            progress.inflight.append((progress.next_index - 1, size))
            progress.inflight_bytes += size
            progress.credit_bytes = max(0, progress.credit_bytes - size)
