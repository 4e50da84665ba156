"""The Raft state machine of one member: roles, terms and timers. It performs no I/O."""

from msgspec.structs import replace

from cerise.config.raft import STANDBY_SLOT
from cerise.errors import StorageError
from cerise.raft.core import election
from cerise.raft.core.election import Campaign
from cerise.raft.core.fencing import uses_fences
from cerise.raft.core.follower import Follower
from cerise.raft.core.leader import Leader
from cerise.raft.core.log import HardState
from cerise.raft.core.messages import (
    Append,
    AppendResponse,
    ChunkResponse,
    DiskState,
    IncarnationSuperseded,
    Message,
    SnapshotOffer,
    TimeoutNow,
    VoteRequest,
    VoteResponse,
)
from cerise.raft.core.promotion import enter_sole_epoch
from cerise.raft.core.quorum import ElectionResult
from cerise.raft.core.registers import NO_SLOT
from cerise.raft.core.resumption import adopt_attestation, expire_attestation, needs_attestation
from cerise.raft.core.state import MemberState
from cerise.raft.core.succession import Incarnation, inherit_incarnation
from cerise.raft.core.timing import LEADER_LEASE_FRACTION
from cerise.raft.kernels.following import record_leader_contact
from cerise.raft.kernels.step import get_failover_time

_FIRST_ATTEMPT_JITTER = 0.2
_RETRY_JITTER = 1.0
# As a share of the election timeout.
_MAX_CAMPAIGN_DELAY = 0.5
_RESUMPTION_ATTEMPT_COUNT = 10
# A standby has no leader after it has missed this many of its heartbeats.
_STANDBY_HEARTBEAT_COUNT = 5
# A stopping follower awaits a message that its leader sent at least this long after the stop.
_STOP_NOTICE_HEARTBEAT_COUNT = 4
_RESPONSE_TYPES = (VoteResponse, AppendResponse)


class RaftCore:
    """Consumes messages and time, and fills `state.outbox` and `state.log`.

    It gets the messages that the kernels have declined. A step must call `advance` after each, and
    while `is_settled` returns False also after every other frame and finished write.
    """

    def __init__(self, state: MemberState) -> None:
        self.state = state
        self.leader: Leader | None = None
        self.follower: Follower | None = None
        self.campaign: Campaign | None = None
        self.leader_slot = None
        # False while stopping or while the disk is stalled.
        self.may_campaign = True
        self.election_count = 0
        # When this member began to campaign, after a leader was last heard.
        state.leader_contact_time = self.campaign_start_time = state.now
        self._pending_vote: tuple[int, VoteResponse] | None = None
        # A later request of that candidate, which is answered after the vote.
        self._deferred_pre_vote: VoteRequest | None = None
        # Pre-votes started since a leader was last heard.
        self._attempt_count = 0
        # Whether this process has seen the current term begin.
        self._has_entered_term = False
        state.handle_member_count = self.update_followers
        self._restart_election_timer()

    @property
    def leader_slot(self) -> int | None:
        return None if self.state.leader_slot == NO_SLOT else self.state.leader_slot

    @leader_slot.setter
    def leader_slot(self, slot: int | None) -> None:
        self.state.leader_slot = NO_SLOT if slot is None else slot
        self.state.step.needs_control = True

    def handle_message(self, message: Message) -> bool:
        """Process a validated message. Return False if it is obsolete and must be ignored."""
        state = self.state
        if message.epoch != state.hard_state.epoch and not self._adopt_epoch(message.epoch):
            return False
        if type(message) is IncarnationSuperseded:
            # An older log, such as a deposed leader's, may hold a fence that never committed.
            if (
                message.superseded_incarnation_id == state.incarnation_id
                and message.term >= state.log.last_term
            ):
                self._abandon_role()
                self._pending_vote = None
                state.begin_recovery()
            return False
        # A superseded process's votes and acknowledgements are discarded. Its requests are not,
        # since it may have the newer log, which only its election and its entries can show.
        if (
            message.incarnation_id in state.log.superseded_incarnation_ids
            and type(message) in _RESPONSE_TYPES
        ):
            state.report_superseded_incarnation_id(message.slot, message.incarnation_id)
            return False
        contact = state.contact_by_slot[message.slot]
        if message.incarnation_id != contact.incarnation_id:
            contact.disk_state = None
        contact.contact_time, contact.incarnation_id = state.now, message.incarnation_id
        if message.term > state.hard_state.term:
            self._abandon_role()
            self._end_term()
            state.hard_state = replace(state.hard_state, term=message.term, vote=None)
        is_current = message.term == state.hard_state.term

        if type(message) is AppendResponse:
            if is_current and self.leader is not None:
                self.leader.handle_response(message)
        elif type(message) is Append:
            if is_current:
                self._follow_leader(message).handle_append(message)
            else:
                # Any message with the newer term makes the deposed leader step down.
                self._refuse_vote(message.slot, message.incarnation_id)
        elif type(message) is VoteRequest:
            if not is_current:
                self._refuse_vote(message.slot, message.incarnation_id)
            elif message.is_pre_vote:
                self._handle_pre_vote_request(message)
            else:
                self._handle_vote_request(message)
        elif type(message) is VoteResponse:
            contact.disk_state, contact.is_recovering = message.disk_state, message.is_recovering
            if self.campaign is not None:
                self.campaign.handle_response(message)
        elif type(message) is SnapshotOffer:
            if is_current:
                self._follow_leader(message)
        elif type(message) is TimeoutNow and is_current and self._may_accept_transfer():
            self._start_campaign(is_pre_vote=False, incarnation_id_by_slot={})
        # A snapshot has only committed entries, so its chunks are valid in any term.
        return is_current or type(message) is ChunkResponse

    def handle_disconnect(self, slot: int, idle_seconds: float) -> None:
        """React to a closed connection. Unless it was idle, its peer has usually ended."""
        self.state.contact_by_slot[slot].record_disconnect(self.state.now, idle_seconds)
        if self.leader is not None:
            self.leader.handle_disconnect(slot)
        elif slot == self.leader_slot:
            self.leader_slot = None
            self.state.election_deadline = self.state.now + self._get_campaign_delay_seconds()

    def handle_local_stall(self, duration_seconds: float) -> None:
        """Discount a time in which this process did not run, so its peers only seemed silent."""
        state = self.state
        if self.leader is not None:
            self.leader.extend_deadlines(duration_seconds)
        else:
            # The leader's messages may be waiting in the socket.
            grace_seconds = min(duration_seconds, state.options.election_timeout_seconds)
            state.election_deadline = max(state.election_deadline, state.now + grace_seconds)

    def advance(self) -> None:
        """Vote, win, recover and hand over, as far as inputs and finished writes permit."""
        state = self.state
        state.finish_forced_recovery()
        if self.leader is not None:
            self.leader.continue_transfer()
            return
        if self._pending_vote is not None and state.is_hard_state_durable:
            state.outbox.append(self._pending_vote)
            self._pending_vote = None
            # If the candidate has won without this vote, its messages have set the timer.
            if self.leader_slot is None:
                self._restart_election_timer()
        if (request := self._deferred_pre_vote) is not None:
            self._deferred_pre_vote = None
            self._handle_pre_vote_request(request)
        if state.now >= state.election_deadline:
            self._handle_election_timeout()
        overdue_election = self.campaign and self.campaign.overdue_election
        if overdue_election and overdue_election.get_election_result():
            self.campaign = overdue_election
        while self.campaign is not None and (
            election_result := self.campaign.get_election_result()
        ):
            self._finish_campaign(self.campaign, election_result)
        if self.follower is not None:
            self.follower.check_recovery()

    def is_settled(self) -> bool:
        """Whether `advance` has nothing to do before the next message, tick or election timeout."""
        return not (
            self.campaign is not None
            or self._pending_vote is not None
            or self._awaits_rejoin()
            or self.state.hard_state.disk_state is DiskState.FORCED
            or (self.leader is not None and self.leader.is_resigning)
        )

    def is_failing_over(self, now: float) -> bool:
        """Whether this member hears no leader and could vote for one, or has just won."""
        return now > get_failover_time(self.state.arrays)

    def measure_takeover_ms(self, now: float) -> dict[str, float]:
        """Return the stages by which this member came to serve at `now`, if it leads."""
        if self.leader is None:
            return {}
        seconds_by_stage = {
            "silence_ms": self.campaign_start_time - self.state.leader_contact_time,
            "election_ms": self.leader.start_time - self.campaign_start_time,
            "first_commit_ms": self.state.now - self.leader.start_time,
            "application_ms": now - self.state.now,
        }
        return {stage: round(1000 * seconds, 1) for stage, seconds in seconds_by_stage.items()}

    def begin_stop(self) -> None:
        """Announce a planned stop. It may proceed once `is_stop_pending` returns False."""
        state = self.state
        state.is_stopping, state.stop_time = True, state.now
        if self.leader is not None:
            self.leader.begin_stop()
        elif self.follower is not None:
            self.follower.is_response_due = True

    def is_stop_pending(self) -> bool:
        """Whether a stopping member should stay until an absent member is fenced."""
        if self.leader is not None:
            return self.leader.is_fence_pending
        state, follower = self.state, self.follower
        if not uses_fences(state):
            return False
        options = state.options
        if follower is None or self.leader_slot is None:
            # The next leader needs this member for its election, and to fence its predecessor.
            election_seconds = max(options.get_absence_seconds(), options.fence_before_stop_seconds)
            deadline = max(state.stop_time, state.leader_contact_time) + election_seconds
            return not state.is_recovering and state.now < deadline
        notice_seconds = _STOP_NOTICE_HEARTBEAT_COUNT * options.heartbeat_seconds
        response_time = max(state.stop_time, follower.start_time) + notice_seconds
        # A stalled disk writes no fence, and may keep the notice from being sent.
        is_blocked = follower.is_stop_blocked and not state.is_disk_stalled
        return is_blocked or state.leader_contact_time < response_time

    def needs_resumption(self) -> bool:
        """Whether elections keep failing although `attest_members` would let one succeed."""
        return self._attempt_count >= _RESUMPTION_ATTEMPT_COUNT and needs_attestation(self.state)

    def end_backoff(self) -> None:
        """Restore the election timeout if the current term has committed an entry."""
        state = self.state
        if state.log.get_term(state.commit_index) == state.hard_state.term:
            state.detector.failed_election_count = 0

    def draw_timeout(self) -> None:
        """Choose the election timeout that the next message of a leader starts."""
        state = self.state
        # Ranks order the first attempt, so it needs little jitter, which would delay a failover.
        jitter = _RETRY_JITTER if self._attempt_count else _FIRST_ATTEMPT_JITTER
        timeout_seconds = state.detector.get_timeout_seconds()
        if state.slot == STANDBY_SLOT:
            timeout_seconds += _STANDBY_HEARTBEAT_COUNT * state.options.standby_heartbeat_seconds
        state.timeout_seconds = timeout_seconds * (1 + jitter * state.random_source.random())
        state.timeout_seconds += self._get_campaign_delay_seconds()

    def update_followers(self) -> None:
        """Call it after a change of the members or the learners."""
        if self.leader is not None:
            self.leader.update_followers()

    def take_slot(self, slot: int, predecessor: Incarnation | None) -> None:
        """Turn this learner into the member `slot`. Without `predecessor`, it then rejoins.

        As for any restart, every earlier process of `slot` must have ended for good.
        """
        if not self.state.is_learner:
            raise ValueError(f"slot={self.state.slot} is no learner, and cannot take slot={slot}")
        self.state.slot = slot
        self.state.begin_recovery()
        if predecessor is not None:
            inherit_incarnation(self.state, predecessor)
        self.step_down()

    def promote_standby(self, epoch: int, commit_index: int) -> None:
        """Found `epoch` as its sole voter (`promotion.py`)."""
        state = self.state
        self._abandon_role()
        self.campaign_start_time = state.now
        enter_sole_epoch(state, epoch, commit_index)
        self.leader = Leader(state, ElectionResult(), {})
        self.leader_slot, state.has_leader_role = state.slot, True

    def step_down(self) -> None:
        self._abandon_role()
        self._restart_election_timer()

    def _awaits_rejoin(self) -> bool:
        """Whether only a write or a commit, which the kernels take, delays the recovery's end."""
        state = self.state
        return state.is_recovering and state.log.is_admitted(state.slot, state.incarnation_id)

    def _get_campaign_delay_seconds(self) -> float:
        """Of two members with equal logs, the one whose machine stalls less campaigns first."""
        state = self.state
        return min(state.stall_share, _MAX_CAMPAIGN_DELAY) * state.options.election_timeout_seconds

    def _handle_election_timeout(self) -> None:
        state = self.state
        expire_attestation(state)
        # Another attempt cannot succeed before the previous vote is on disk.
        may_campaign = self.may_campaign or self._is_stop_overdue()
        if may_campaign and state.is_hard_state_durable and not state.is_learner:
            self._start_campaign(is_pre_vote=True, incarnation_id_by_slot={})
        else:
            self.leader_slot = None
            self._restart_election_timer()

    def _is_stop_overdue(self) -> bool:
        """Whether this stopping member must lead until the fence, since no other has won."""
        state = self.state
        wait_seconds = state.now - max(state.stop_time, state.leader_contact_time)
        return (
            state.is_stopping
            and not state.is_disk_stalled
            and wait_seconds > state.options.get_absence_seconds()
            and self.is_stop_pending()
        )

    def _adopt_epoch(self, epoch: int) -> bool:
        state = self.state
        if epoch < state.hard_state.epoch:
            return False
        # This log may hold entries that the recovery gave up, so only an administrator discards it.
        if state.log.last_index > 0:
            raise StorageError(
                f"this log is from epoch={state.hard_state.epoch}, but a forced recovery moved the "
                f"group to epoch={epoch}; move the data directory aside and restart to rejoin"
            )
        self._abandon_role()
        self._pending_vote = None
        state.hard_state = HardState(epoch=epoch)
        # The new epoch's log may begin with a Rejoin of this process, which proves nothing there.
        state.begin_recovery()
        return True

    def _end_term(self) -> None:
        self.state.detector.failed_election_count += self._has_entered_term
        self._has_entered_term = True
        self.end_backoff()

    def _may_accept_transfer(self) -> bool:
        # A recovering member was not chosen, and a vote without a pre-vote establishes a new disk.
        return self.may_campaign and not self.state.is_recovering

    def _abandon_role(self) -> None:
        if self.leader is not None:
            self._restart_election_timer()
        self.leader = self.follower = self.campaign = self.leader_slot = None
        self._deferred_pre_vote = None
        self.state.has_leader_role = self.state.has_follower_role = False
        if self.state.is_sole_voter:
            self.state.set_sole_voter(False)

    def _follow_leader(self, message: Append | SnapshotOffer) -> Follower:
        state = self.state
        follower = self.follower
        if follower is None:
            if self.leader is not None:
                raise RuntimeError(
                    f"slots {state.slot} and {message.slot} lead term {message.term}"
                )
            follower = self.follower = Follower(state, message.slot, message.incarnation_id)
            state.has_follower_role = True
            state.stopping_member = None
            state.attested_incarnation_ids = ()
        if self.leader_slot is None:
            self.leader_slot, self.campaign, self._attempt_count = message.slot, None, 0
            self.draw_timeout()
        record_leader_contact(state)
        return follower

    def _has_live_leader(self) -> bool:
        if self.leader is not None:
            return True
        state = self.state
        lease_seconds = LEADER_LEASE_FRACTION * state.options.election_timeout_seconds
        return (
            self.follower is not None
            and self.leader_slot is not None
            and state.now - state.leader_contact_time < lease_seconds
        )

    def _is_vote_pending(self, slot: int) -> bool:
        is_pending = self._pending_vote is not None and self._pending_vote[0] == slot
        return is_pending and not self.state.is_disk_stalled

    def _handle_pre_vote_request(self, request: VoteRequest) -> None:
        state = self.state
        if self._is_vote_pending(request.slot):
            # An answer that overtook the vote would make the candidate abandon that term.
            self._deferred_pre_vote = request
            return
        # A member that alone cannot hear the leader must not depose it.
        is_granted = not self._has_live_leader()
        if is_granted:
            adopt_attestation(state, request)
            is_granted = election.is_log_current(state, request)
            campaign = self.campaign
            if not is_granted and state.is_stopping and self.is_stop_pending():
                # Without the third member, only this log can win, so it leads until the fence.
                if state.is_hard_state_durable:
                    self._start_campaign(is_pre_vote=True, incarnation_id_by_slot={})
            # Ranks apply only to the first attempt: in a partial partition the best-ranked member
            # may be unable to win, and must not block the others for ever.
            elif campaign is not None and campaign.is_pre_vote and self._attempt_count == 1:
                if election.outranks_candidate(state, request):
                    is_granted = False
                    campaign.send_request(request.slot)
                else:
                    self.campaign = None
            elif not is_granted and self._attempt_count == 0 and campaign is None:
                # The leader is silent and this log is newer, so waiting only delays its win.
                state.election_deadline = state.now
        response = election.create_vote_response(state, True, is_granted, request.incarnation_id)
        if state.is_disk_stalled:
            response = election.convert_to_in_memory_vote(response)
        state.outbox.append((request.slot, response))

    def _handle_vote_request(self, request: VoteRequest) -> None:
        state = self.state
        if not election.may_grant_vote(state, request):
            return
        if state.hard_state.vote is None:
            state.record_vote(request.slot, request.incarnation_id, request.last_index)
        self.campaign = None
        self._restart_election_timer()
        response = election.create_vote_response(state, False, True, request.incarnation_id)
        # It is sent once the vote is on disk.
        self._pending_vote = request.slot, response
        if state.is_disk_stalled:
            state.outbox.append((request.slot, election.convert_to_in_memory_vote(response)))

    def _refuse_vote(self, slot: int, incarnation_id: int) -> None:
        response = election.create_vote_response(self.state, True, False, incarnation_id)
        self.state.outbox.append((slot, response))

    def _start_campaign(self, is_pre_vote: bool, incarnation_id_by_slot: dict[int, int]) -> None:
        if self.campaign_start_time <= self.state.leader_contact_time:
            self.campaign_start_time = self.state.now
        if is_pre_vote:
            if self._attempt_count == 0:
                # Answers from before the last leader do not show who is still in contact.
                for contact in self.state.contact_by_slot.values():
                    contact.disk_state = None
            self._attempt_count += 1
            self.leader_slot = None
        else:
            self._abandon_role()
            self._end_term()
            self.election_count += 1
        self.campaign = Campaign(self.state, is_pre_vote, incarnation_id_by_slot, self.campaign)
        self._restart_election_timer()

    def _finish_campaign(self, campaign: Campaign, election_result: ElectionResult) -> None:
        state = self.state
        votes = campaign.get_votes()
        if campaign.is_pre_vote:
            # A recovering voter grants only a request that names its incarnation ID.
            self._start_campaign(False, {slot: vote.incarnation_id for slot, vote in votes.items()})
            return
        if state.is_recovering:
            state.finish_recovery()
        self.campaign = None
        state.attested_incarnation_ids = ()
        self.leader = Leader(state, election_result, votes)
        self.leader_slot, state.has_leader_role = state.slot, True
        self._attempt_count = 0
        if state.is_stopping:
            self.begin_stop()

    def _restart_election_timer(self) -> None:
        self.draw_timeout()
        self.state.election_deadline = self.state.now + self.state.timeout_seconds
