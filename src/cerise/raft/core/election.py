"""Pre-vote and voting, as a voter and as a candidate."""

from msgspec.structs import replace

from cerise.raft.core.absence import tally_votes_during_absence
from cerise.raft.core.fencing import find_fenced_slots
from cerise.raft.core.messages import VoteRequest, VoteResponse
from cerise.raft.core.quorum import ElectionResult, tally_votes
from cerise.raft.core.state import MemberState


def create_vote_response(
    state: MemberState, is_pre_vote: bool, is_granted: bool, candidate_incarnation_id: int
) -> VoteResponse:
    # An administrator may resume the group with a fenced member, and one must replace a hung disk.
    is_fence_waived = state.attested_incarnation_ids or state.is_disk_stalled
    fenced_slots = [] if is_fence_waived else find_fenced_slots(state)
    # The winner may end the fence by an entry that never reaches this member.
    if not fenced_slots and not is_pre_vote:
        state.unfenced_vote_term = state.hard_state.term
    return VoteResponse(
        *state.get_header(),
        is_pre_vote,
        is_granted,
        candidate_incarnation_id,
        state.is_recovering,
        state.hard_state.disk_state,
        state.wall_time_ms,
        state.clock.get_time_ms(state.now),
        fenced_slots[0] if fenced_slots else None,
        state.log.last_index,
        saved_time_ms=state.clock.get_saved_time_ms(state.now),
        second_fenced_slot=fenced_slots[1] if len(fenced_slots) > 1 else None,
    )


def convert_to_in_memory_vote(response: VoteResponse) -> VoteResponse:
    return replace(response, is_granted=False, is_granted_in_memory=response.is_granted)


def is_log_current(state: MemberState, request: VoteRequest) -> bool:
    """Whether the candidate's log is at least as up to date as this member's."""
    log = state.log
    # A stalled member cannot campaign with its unwritten entries, and has not acknowledged them.
    index = max(log.durable_index, state.commit_index) if state.is_disk_stalled else log.last_index
    return (request.last_term, request.last_index) >= (log.get_term(index) or 0, index)


def outranks_candidate(state: MemberState, request: VoteRequest) -> bool:
    """Order simultaneous pre-candidates totally, so that only one of them starts an election."""
    own_rank = state.log.last_term, state.log.last_index, not state.is_recovering, -state.slot
    return own_rank > (
        request.last_term,
        request.last_index,
        not request.is_recovering,
        -request.slot,
    )


def may_grant_vote(state: MemberState, request: VoteRequest) -> bool:
    """Whether this member may vote for `request`, whose term must be the current one."""
    if state.hard_state.vote is not None:
        if state.hard_state.vote != (request.slot, request.incarnation_id):
            return False
    elif state.recovery_term == request.term:
        # An earlier incarnation may have voted in this term, and its disk may have lost that vote.
        return False
    # A request that names the current incarnation ID was sent after this member's last restart.
    if state.is_recovering and request.voter_incarnation_id != state.incarnation_id:
        return False
    return is_log_current(state, request)


class Campaign:
    """One pre-vote or one election of this member. Construction sends the requests.

    A pre-vote leaves the term unchanged, so the election that it follows can still be won.
    """

    def __init__(
        self,
        state: MemberState,
        is_pre_vote: bool,
        incarnation_id_by_slot: dict[int, int],
        previous: "Campaign | None" = None,
    ):
        self._state = state
        # The election of the current term that has timed out before this pre-vote, if any.
        self.overdue_election: Campaign | None = (
            previous.overdue_election if previous and previous.is_pre_vote else previous
        )
        self.is_pre_vote: bool = is_pre_vote
        self._incarnation_id_by_slot = incarnation_id_by_slot
        if not is_pre_vote:
            state.hard_state = replace(state.hard_state, term=state.hard_state.term + 1)
            state.record_vote(state.slot, state.incarnation_id, state.log.last_index)
        self.granted_by_slot = {
            state.slot: create_vote_response(state, is_pre_vote, True, state.incarnation_id)
        }
        self._in_memory_vote_by_slot: dict[int, VoteResponse] = {}
        for slot in state.peer_slots:
            self.send_request(slot)

    def send_request(self, slot: int) -> None:
        state = self._state
        request = VoteRequest(
            *state.get_header(),
            self.is_pre_vote,
            state.is_recovering,
            state.log.last_index,
            state.log.last_term,
            self._incarnation_id_by_slot.get(slot, 0),
            state.attested_incarnation_ids,
            state.attested_term,
            int(1000 * (state.now - state.attestation_time))
            if state.attested_incarnation_ids
            else 0,
        )
        state.outbox.append((slot, request))

    def handle_response(self, response: VoteResponse) -> None:
        state = self._state
        if self.overdue_election is not None:
            self.overdue_election.handle_response(response)
        # A vote for an earlier incarnation compared a log that this disk may no longer hold.
        if (
            response.is_pre_vote == self.is_pre_vote
            and response.candidate_incarnation_id == state.incarnation_id
            and (self.is_pre_vote or response.term == state.hard_state.term)
        ):
            if response.is_granted:
                self.granted_by_slot[response.slot] = response
            elif response.is_granted_in_memory:
                # Like a recovering member, the voter is no part of an ordinary majority.
                self._in_memory_vote_by_slot[response.slot] = replace(response, is_recovering=True)

    def get_votes(self) -> dict[int, VoteResponse]:
        """Return by slot the votes that count, which includes in-memory ones only if all vote.

        Every running process then remembers the term, and as in any election most disks have it.
        """
        votes = self._in_memory_vote_by_slot | self.granted_by_slot
        if len(votes) == self._state.member_count and self._state.is_quorum(self.granted_by_slot):
            return votes
        return self.granted_by_slot

    def get_election_result(self) -> ElectionResult | None:
        state = self._state
        # The requests leave before the candidate's own vote is durable; the win must wait for it.
        if not self.is_pre_vote and not state.is_hard_state_durable:
            return None
        return tally_votes(state, self.get_votes()) or tally_votes_during_absence(
            state, self.granted_by_slot
        )
