"""Patches of the replica, each of which changes one thing; see journal/latency.md."""

import asyncio
import os
import sys
from concurrent.futures import thread

from alternation import replace_attribute
from early_prepare import send_prepares_early

from cerise.raft.core.leader import Leader
from cerise.raft.driver.member import RaftMember
from cerise.raft.storage import segmented_log
from cerise.reservations.leader import peer_channel
from cerise.reservations.precompile import load_kernels
from cerise.reservations.state import state_machine
from cerise.reservations.state.snapshotter import Snapshotter
from cerise.reservations.store import shift_store

_LAZY_FOLLOWER_SECONDS = 0.008
_PROPOSAL_INTERVAL_SECONDS = 0.0015


def disable_snapshots() -> None:
    """Only for runs of a few seconds: nothing is sealed until the first table is full."""
    shift_store.MIN_TABLE_CAPACITY = 2**19
    Snapshotter.last_start_seconds = property(lambda _self: float("inf"), lambda *_: None)


def preallocate_segments() -> None:
    """Start with full-size segments, so that a short run creates none."""
    segmented_log.MIN_SEGMENT_BYTES = segmented_log.MAX_SEGMENT_BYTES


def disable_follower_copies() -> None:
    replace_attribute(peer_channel, "_MAX_COPY_MESSAGE_COUNT", 0)


def delay_second_follower() -> None:
    """Send to one follower at once, and to the other in batches."""
    has_window = Leader.has_window

    def is_send_due(leader, progress):
        return has_window(leader, progress) and (
            progress is leader._followers[0]
            or leader._state.now - progress.send_time > _LAZY_FOLLOWER_SECONDS
        )

    replace_attribute(Leader, "has_window", is_send_due)
    replace_attribute(Leader, "send_appends", _raise_commit_delay(Leader.send_appends))


def _raise_commit_delay(send_appends):
    def send_without_commit_updates(leader):
        leader._followers[1].sent_commit_index = leader._state.commit_index
        return send_appends(leader)

    return send_without_commit_updates


def propose_after_commit() -> None:
    """Keep one entry in flight, instead of proposing when the leader's own write ends."""
    take_proposal = RaftMember._take_proposal

    def take_proposal_if_committed(member, leader):
        if member.state.commit_index == member._log.last_index:
            take_proposal(member, leader)

    replace_attribute(RaftMember, "_take_proposal", take_proposal_if_committed)


def propose_before_applying() -> None:
    """Start the next entry's replication first, so that it overlaps applying and answering."""
    apply_committed_entries = RaftMember._apply_committed_entries

    def propose_and_apply(member):
        leader = member.core.leader
        if member._is_proposal_requested and member.is_leader and leader is not None:
            member._take_proposal(leader)
            member.core.advance()
            member._perform_io()
        apply_committed_entries(member)

    replace_attribute(RaftMember, "_apply_committed_entries", propose_and_apply)


def lower_background_priority() -> None:
    """Let a thread that wakes never displace an event loop."""
    run_worker = thread._worker

    def run_low_priority_worker(*arguments):
        os.nice(10)
        run_worker(*arguments)

    thread._worker = run_low_priority_worker


def space_proposals() -> None:
    """Make fewer entries, and so fewer frames, on leaders that are not saturated."""
    take_proposal = RaftMember._take_proposal
    next_seconds, is_timer_set = 0.0, False

    def wake_member(member):
        nonlocal is_timer_set
        is_timer_set = False
        member._wake()

    def take_proposal_if_due(member, leader):
        nonlocal next_seconds, is_timer_set
        last_index = member._log.last_index
        if member.state.now >= next_seconds:
            take_proposal(member, leader)
            if member._log.last_index > last_index:
                next_seconds = member.state.now + _PROPOSAL_INTERVAL_SECONDS
        elif not is_timer_set:
            is_timer_set = True
            asyncio.get_running_loop().call_later(0.001, wake_member, member)

    replace_attribute(RaftMember, "_take_proposal", take_proposal_if_due)


def bypass_kernel_dispatch() -> None:
    """Call the compiled code without Numba's type check. A wrong type would corrupt memory."""

    load_kernels()
    for name in ("apply_requests", "apply_messages"):
        (overload,) = getattr(state_machine, name).overloads.values()
        replace_attribute(state_machine, name, overload.entry_point)


PATCH_BY_NAME = {
    "shipped": lambda: None,
    # sitecustomize.py handles these three.
    "alternate": lambda: None,
    "short-slice": lambda: None,
    "split-logs": lambda: None,
    "early-prepare": send_prepares_early,
    "no-snapshots": disable_snapshots,
    "large-segments": preallocate_segments,
    "no-copies": disable_follower_copies,
    "lazy-follower": delay_second_follower,
    "one-entry": propose_after_commit,
    "propose-first": propose_before_applying,
    "short-switch": lambda: sys.setswitchinterval(0.0002),
    "nice-threads": lower_background_priority,
    "spaced-entries": space_proposals,
    "direct-kernels": bypass_kernel_dispatch,
}
