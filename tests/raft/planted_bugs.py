"""Deliberate faults in the Raft code. Each shows that a check of the simulator can fail."""

import inspect
import sys
import textwrap
from collections.abc import Callable
from typing import Any

import pytest

from cerise.raft import precompile
from cerise.raft.core import election, fencing, quorum, resumption
from cerise.raft.core.clock import LogClock
from cerise.raft.core.core import RaftCore
from cerise.raft.core.election import Campaign
from cerise.raft.core.follower import Follower
from cerise.raft.core.leader import Leader
from cerise.raft.core.log import RaftLog
from cerise.raft.core.reads import ReadQueue
from cerise.raft.core.state import MemberState
from cerise.raft.kernels import commitment, following, proposing, stages
from cerise.raft.member.member import RaftMember

Bug = Callable[[pytest.MonkeyPatch], None]

# Matches every InvariantError except a lack of progress.
SAFETY_VIOLATION = r"^(?!seed=\d+: no progress)"


def mutate_function(monkeypatch: pytest.MonkeyPatch, function: Any, old: str, new: str) -> None:
    """Replace `old`, which must occur once in the source of `function`, by `new`."""
    source = textwrap.dedent(inspect.getsource(function))
    assert source.count(old) == 1, f"{old!r} must occur once in {function.__qualname__}"
    namespace: dict[str, Any] = {}
    exec(source.replace(old, new), vars(sys.modules[function.__module__]), namespace)
    monkeypatch.setattr(function, "__code__", namespace[function.__name__].__code__)


def mutate_kernel(monkeypatch: pytest.MonkeyPatch, function: Any, old: str, new: str) -> None:
    """Like `mutate_function`. Members that start from now on run their kernels uncompiled."""
    # A kernel that is compiled later would store the mutation in the cache.
    precompile.load_kernels()
    mutate_function(monkeypatch, function, old, new)
    state_by_reference: dict[Any, MemberState] = {}
    load_storage = MemberState.load_storage

    def register_state(state: MemberState, *arguments: Any) -> None:
        state_by_reference[state.reference] = state
        load_storage(state, *arguments)

    def run_uncompiled(kernel: Any) -> Callable[..., int]:
        return lambda reference, *rest: kernel.py_func(state_by_reference[reference].arrays, *rest)

    monkeypatch.setattr(MemberState, "load_storage", register_state)
    monkeypatch.setattr(stages, "create_stages", lambda _reference: (None, None))
    for name in ("handle_frame", "continue_step"):
        monkeypatch.setattr(stages, name, run_uncompiled(getattr(stages, name)))


def acknowledge_before_sync(monkeypatch: pytest.MonkeyPatch) -> None:
    mutate_kernel(monkeypatch, following.get_match_index, "durable_index", "last_index")


def count_unsynced_leader(monkeypatch: pytest.MonkeyPatch) -> None:
    mutate_kernel(monkeypatch, commitment.advance_commit_index, "durable_index", "last_index")


def commit_earlier_term_by_count(monkeypatch: pytest.MonkeyPatch) -> None:
    mutate_kernel(monkeypatch, commitment.advance_commit_index, ">= leader.first_index", ">= 0")


def commit_unverified_entries(monkeypatch: pytest.MonkeyPatch) -> None:
    old = "min(leader_commit_index, follower.verified_index)"
    new = "min(leader_commit_index, raft.log.cursors.last_index)"
    mutate_kernel(monkeypatch, following.verify_entries, old, new)


def skip_previous_term_check(monkeypatch: pytest.MonkeyPatch) -> None:
    old = "log.get_term(log_index) != message.previous_term"
    mutate_function(monkeypatch, Follower.handle_append, old, "log_index > log.last_index")


def vote_for_shorter_log(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(election, "is_log_current", lambda _state, _request: True)


def skip_recovery(monkeypatch: pytest.MonkeyPatch) -> None:
    mutate_function(monkeypatch, Follower.check_recovery, " and self._holds_admission()", "")
    mutate_function(
        monkeypatch,
        MemberState.load_storage,
        "self.hard_state = hard_state",
        "self.hard_state, self.is_recovering = hard_state, hard_state.term == 0",
    )
    mutate_function(
        monkeypatch, quorum.tally_votes, "log.is_admitted(vote.slot, vote.incarnation_id)", "True"
    )


def count_recovering_acknowledgements(monkeypatch: pytest.MonkeyPatch) -> None:
    mutate_function(monkeypatch, Leader._admit_member, "= not message.is_recovering", "= True")


def count_recovering_votes(monkeypatch: pytest.MonkeyPatch) -> None:
    def tally_votes(state: MemberState, votes: Any) -> Any:
        election_result = quorum.tally_votes(state, votes)
        is_majority = 2 * len(votes) > state.member_count and state.log.last_index > 0
        return election_result or (quorum.ElectionResult() if is_majority else None)

    monkeypatch.setattr(election, "tally_votes", tally_votes)


def ignore_candidate_incarnation_id(monkeypatch: pytest.MonkeyPatch) -> None:
    old = "response.candidate_incarnation_id == state.incarnation_id"
    mutate_function(monkeypatch, Campaign.handle_response, old, "True")


def ignore_voter_incarnation_id(monkeypatch: pytest.MonkeyPatch) -> None:
    old = "request.voter_incarnation_id != state.incarnation_id"
    mutate_function(monkeypatch, election.may_grant_vote, old, "False")


def trust_unverified_disks(monkeypatch: pytest.MonkeyPatch) -> None:
    mutate_function(monkeypatch, quorum.tally_votes, "vote.disk_state is DiskState.FORCED", "True")


def read_without_quorum(monkeypatch: pytest.MonkeyPatch) -> None:
    old = "read_sequence > confirmed_sequence or "
    mutate_function(monkeypatch, ReadQueue.serve_reads, old, "")
    mutate_function(monkeypatch, RaftMember._update_awaited_read, "pending[0][0]", "0")


def use_leader_clock(monkeypatch: pytest.MonkeyPatch) -> None:
    old = "get_clock_time_ms(raft.clock, raft.member.now)"
    mutate_kernel(monkeypatch, proposing.get_entry_time_ms, old, "raft.member.wall_time_ms")


def let_log_time_decrease(monkeypatch: pytest.MonkeyPatch) -> None:
    mutate_kernel(monkeypatch, proposing.get_entry_time_ms, "max(last_time_ms", "max(0")


def ignore_term_of_append(monkeypatch: pytest.MonkeyPatch) -> None:
    old = "elif type(message) is Append:\n        if is_current:"
    new = "elif type(message) is Append:\n        if self.leader is None:"
    mutate_function(monkeypatch, RaftCore.handle_message, old, new)


def keep_overwritten_entries_on_replay(monkeypatch: pytest.MonkeyPatch) -> None:
    mutate_function(
        monkeypatch, RaftLog.replay_write, "self.truncate(write.previous_index)", "pass"
    )


def follow_majority_clock_step(monkeypatch: pytest.MonkeyPatch) -> None:
    old = "self.disagreement_offset_ms, self.disagreement_time = majority_ms, now"
    mutate_function(monkeypatch, LogClock.compare_wall_clocks, old, "self._step_clock(majority_ms)")


def trust_clocks_after_restart(monkeypatch: pytest.MonkeyPatch) -> None:
    mutate_function(monkeypatch, LogClock.compare_wall_clocks, "log_time_ms == 0", "True")


def rely_on_uncommitted_fence(monkeypatch: pytest.MonkeyPatch) -> None:
    mutate_function(monkeypatch, fencing.is_fence_committed, "state.commit_index", "log.last_index")


def rely_on_fence_after_restart(monkeypatch: pytest.MonkeyPatch) -> None:
    mutate_function(monkeypatch, fencing.find_fenced_slots, "state.is_recovering or ", "")


def keep_fence_until_rejoin_commits(monkeypatch: pytest.MonkeyPatch) -> None:
    def is_fence_committed(state: MemberState, slot: int) -> bool:
        return (slot, fencing.FENCED_INCARNATION_ID) in state.log.get_position(
            state.commit_index
        ).incarnation_ids

    monkeypatch.setattr(fencing, "is_fence_committed", is_fence_committed)


def end_fence_by_election(monkeypatch: pytest.MonkeyPatch) -> None:
    old = "for slot in vote.fenced_slots"
    mutate_function(monkeypatch, quorum.tally_votes, old, f"{old} if len(votes) < member_count")


def rely_on_fence_after_unfenced_vote(monkeypatch: pytest.MonkeyPatch) -> None:
    mutate_function(monkeypatch, fencing.find_fenced_slots, "state.unfenced_vote_term", "0")


def keep_counting_fenced_member(monkeypatch: pytest.MonkeyPatch) -> None:
    mutate_function(monkeypatch, Leader._advance_fence, "absent.is_voter = False", "pass")


def admit_recovered_member(monkeypatch: pytest.MonkeyPatch) -> None:
    mutate_function(
        monkeypatch, Leader._admit_member, "elif not message.is_recovering", "elif False"
    )


def elect_fenced_candidate(monkeypatch: pytest.MonkeyPatch) -> None:
    old = "log.is_admitted(vote.slot, vote.incarnation_id)"
    mutate_function(monkeypatch, quorum.tally_votes, old, f"(vote.slot == candidate_slot or {old})")


def let_fence_elect_fenced_member(monkeypatch: pytest.MonkeyPatch) -> None:
    mutate_function(monkeypatch, quorum.tally_votes, "candidate_slot not in fenced_slots", "True")


def admit_member_that_lacks_its_fence(monkeypatch: pytest.MonkeyPatch) -> None:
    mutate_function(monkeypatch, Leader._admit_member, "message.match_index >= fence_index", "True")


def resume_without_operator(monkeypatch: pytest.MonkeyPatch) -> None:
    mutate_function(
        monkeypatch,
        quorum.tally_votes,
        "granted_by_slot[slot].incarnation_id in state.attested_incarnation_ids",
        "log.last_index",
    )


def attest_later_incarnations(monkeypatch: pytest.MonkeyPatch) -> None:
    mutate_function(
        monkeypatch,
        quorum.tally_votes,
        "granted_by_slot[slot].incarnation_id in state.attested_incarnation_ids",
        "state.attested_incarnation_ids",
    )


def attest_unverified_disks(monkeypatch: pytest.MonkeyPatch) -> None:
    mutate_function(
        monkeypatch,
        quorum.tally_votes,
        "vote.disk_state is DiskState.ESTABLISHED",
        "vote.incarnation_id",
    )
    mutate_function(
        monkeypatch,
        resumption._list_incarnation_ids,
        "peer.disk_state is disk_state",
        "peer.incarnation_id",
    )


def adopt_attestation_after_later_leader(monkeypatch: pytest.MonkeyPatch) -> None:
    old = "state.log.last_term <= request.attested_term"
    mutate_function(monkeypatch, resumption.adopt_attestation, old, "True")


def fence_without_commit(monkeypatch: pytest.MonkeyPatch) -> None:
    old = "if due_fence is None or due_fence[0] != absent.slot:"
    new = "due_fence = absent.slot, 0\n    if False:"
    mutate_function(monkeypatch, Leader._advance_fence, old, new)


def fence_after_disk_fault(monkeypatch: pytest.MonkeyPatch) -> None:
    """Restore the rule of release 0.2.0: fence at once beside any member that is unfit to lead."""
    old = "for absent in unfenced:"
    new = (
        "if is_bare_majority and not all(each.is_eligible for each in (state, *present)):\n"
        "        return self._advance_fence(unfenced[0], (unfenced[0].slot, 0))\n"
        f"    {old}"
    )
    mutate_function(monkeypatch, Leader._fence_absent_member, old, new)


def obey_older_log(monkeypatch: pytest.MonkeyPatch) -> None:
    old = " and message.term >= state.log.last_term"
    mutate_function(monkeypatch, RaftCore.handle_message, old, "")


def skip_pre_vote(monkeypatch: pytest.MonkeyPatch) -> None:
    old = "is_pre_vote=True"
    new = "is_pre_vote=state.is_recovering"
    mutate_function(monkeypatch, RaftCore._handle_election_timeout, old, new)


def establish_new_disks(monkeypatch: pytest.MonkeyPatch) -> None:
    old = "self.hard_state = hard_state"
    new = (
        "self.hard_state = hard_state if hard_state.disk_state is not DiskState.NEW "
        "else replace(hard_state, disk_state=DiskState.ESTABLISHED)"
    )
    mutate_function(monkeypatch, MemberState.load_storage, old, new)


def accept_transfer_while_recovering(monkeypatch: pytest.MonkeyPatch) -> None:
    mutate_function(monkeypatch, RaftCore._may_accept_transfer, "self.state.is_recovering", "False")
