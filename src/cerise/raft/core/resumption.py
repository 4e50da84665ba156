"""Lets an operator resume a group whose running members have restarted while others are down.

The members cannot tell whether their disks are old copies. The operator vouches that they are not,
and that the absent members are stopped. Their votes then count as in plain Raft.
"""

from cerise.errors import UnavailableError
from cerise.raft.core.messages import DiskState, VoteRequest
from cerise.raft.core.state import MemberState

VOUCHING_LIFETIME_SECONDS = 10.0


def list_resumable_nonces(state: MemberState) -> list[int]:
    """Return the nonces of the members in contact whose disks are established, if a majority."""
    # Leaderless members exchange pre-votes at least this often.
    max_silence_seconds = 2 * state.options.max_election_timeout_seconds
    nonces = [
        peer.nonce
        for peer in state.contact_by_slot.values()
        if peer.disk_state is DiskState.ESTABLISHED
        and peer.contact_time > max(peer.reset_time, state.now - max_silence_seconds)
    ]
    if state.hard_state.disk_state is DiskState.ESTABLISHED:
        nonces.append(state.nonce)
    return nonces if 2 * len(nonces) > state.member_count else []


def vouch_for_members(state: MemberState) -> None:
    """Vouch for the incarnations in contact. The next pre-vote tells them."""
    nonces = list_resumable_nonces(state)
    if not nonces:
        raise UnavailableError(
            f"no majority of the {state.member_count} members is running with a disk that is not "
            "new, wiped, damaged or restored; start more members, or see "
            "`cerise node force-recover`"
        )
    state.vouched_nonces, state.vouched_term = tuple(nonces), state.hard_state.term
    state.vouching_time = state.now


def adopt_vouching(state: MemberState, request: VoteRequest) -> None:
    """Adopt the vouching in a pre-vote request, with its original start time."""
    # After a later leader, the members that the operator saw stopped may be running.
    if (
        state.nonce in request.vouched_nonces
        and request.vouched_nonces != state.vouched_nonces
        and state.log.last_term <= request.vouched_term
    ):
        state.vouched_nonces, state.vouched_term = request.vouched_nonces, request.vouched_term
        state.vouching_time = state.now - request.vouching_age_ms / 1000
        expire_vouching(state)


def expire_vouching(state: MemberState) -> None:
    """End a vouching that has elected nobody, since the absent members may return."""
    if state.now - state.vouching_time > VOUCHING_LIFETIME_SECONDS:
        state.vouched_nonces = ()
