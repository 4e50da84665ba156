"""Lets an administrator resume a group whose running members have restarted while others are down.

The members cannot tell whether their disks are old copies. The administrator attests that they
are not, and that the absent members are stopped. Their votes then count as in plain Raft.
"""

from cerise.errors import UnavailableError
from cerise.raft.core.messages import DiskState, VoteRequest
from cerise.raft.core.state import MemberState

ATTESTATION_LIFETIME_SECONDS = 10.0


def _list_incarnation_ids(state: MemberState, disk_state: DiskState) -> list[int]:
    """Return the incarnation IDs of the members in contact whose disks have `disk_state`."""
    # Leaderless members exchange pre-votes at least this often.
    max_silence_seconds = 2 * state.options.max_election_timeout_seconds
    incarnation_ids = [
        peer.incarnation_id
        for peer in map(state.contact_by_slot.__getitem__, state.peer_slots)
        if peer.disk_state is disk_state
        and peer.contact_time > max(peer.reset_time, state.now - max_silence_seconds)
    ]
    if state.hard_state.disk_state is disk_state:
        incarnation_ids.append(state.incarnation_id)
    return incarnation_ids


def has_lost_most_disks(state: MemberState) -> bool:
    """Whether the disks in contact show that no election can succeed without a recovery."""
    lost_count = len(_list_incarnation_ids(state, DiskState.UNVERIFIED))
    is_recovery_under_way = bool(_list_incarnation_ids(state, DiskState.FORCED))
    member_count = state.member_count
    if state.hard_state.disk_state is DiskState.UNVERIFIED:
        # This log may lack the entries of a growth.
        member_count = max(member_count, state.target_member_count)
    return 2 * lost_count >= member_count and not is_recovery_under_way


def awaits_absent_member(state: MemberState) -> bool:
    """Whether most members are in contact, but only together with disks that are not filled yet."""
    established_count = len(_list_incarnation_ids(state, DiskState.ESTABLISHED))
    lost_count = len(_list_incarnation_ids(state, DiskState.UNVERIFIED))
    return 2 * established_count <= state.member_count < 2 * (established_count + lost_count)


def list_resumable_incarnation_ids(state: MemberState) -> list[int]:
    """Return the incarnation IDs of the members in contact with established disks, if most are."""
    incarnation_ids = _list_incarnation_ids(state, DiskState.ESTABLISHED)
    return incarnation_ids if 2 * len(incarnation_ids) > state.member_count else []


def needs_attestation(state: MemberState) -> bool:
    """Whether the members in contact are a majority only together with ones that have restarted."""
    incarnation_ids = list_resumable_incarnation_ids(state)
    members = {slot: state.contact_by_slot[slot] for slot in state.peer_slots}
    voter_slots = [
        slot
        for slot, member in (*members.items(), (state.slot, state))
        if member.incarnation_id in incarnation_ids
        and not member.is_recovering
        and state.log.is_admitted(slot, member.incarnation_id)
    ]
    return bool(incarnation_ids) and not state.is_quorum(voter_slots)


def attest_members(state: MemberState) -> None:
    """Attest the incarnations in contact. The next pre-vote tells them."""
    incarnation_ids = list_resumable_incarnation_ids(state)
    if not incarnation_ids:
        raise UnavailableError(
            f"no majority of the {state.member_count} members is running with a disk that is not "
            "new, wiped, damaged or restored; start more members, or see `cerise region recover` "
            "for a region, and `cerise node force-recover` for the aggregators"
        )
    state.attested_incarnation_ids = tuple(incarnation_ids)
    state.attested_term, state.attestation_time = state.hard_state.term, state.now


def adopt_attestation(state: MemberState, request: VoteRequest) -> None:
    """Adopt the attestation in a pre-vote request, with its original start time."""
    # After a later leader, the members that the administrator saw stopped may be running.
    if (
        state.incarnation_id in request.attested_incarnation_ids
        and request.attested_incarnation_ids != state.attested_incarnation_ids
        and state.log.last_term <= request.attested_term
    ):
        state.attested_incarnation_ids = request.attested_incarnation_ids
        state.attested_term = request.attested_term
        state.attestation_time = state.now - request.attestation_age_ms / 1000
        expire_attestation(state)


def expire_attestation(state: MemberState) -> None:
    """End an attestation that has elected nobody, since the absent members may return."""
    if state.now - state.attestation_time > ATTESTATION_LIFETIME_SECONDS:
        state.attested_incarnation_ids = ()
