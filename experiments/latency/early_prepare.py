"""Sends a prepare before the entry with its hold commits. UNSAFE; see README.md.

The leader applies each entry as soon as it has proposed it. Prepares leave at once; answers, votes
and outcomes wait for the commit. Every replica applies an entry's requests before its messages, so
that the prepares come first in each outbox.
"""

from collections import deque

from alternation import replace_attribute
from msgspec.structs import replace

from cerise.raft.core.messages import MAX_ENTRY_BYTES
from cerise.raft.driver.member import RaftMember
from cerise.raft.interface import Entry
from cerise.reservations.leader.leader import RegionLeader
from cerise.reservations.leader.peer_channel import PeerChannel
from cerise.reservations.state.state_machine import StateMachine


def _list_next_sequences(machine):
    return machine.streams.outboxes.streams["next_sequence"].tolist()


class _ReleasedStreams:
    """The streams as a PeerChannel may see them: up to the last released message."""

    def __init__(self, streams, next_sequence):
        self._streams = streams
        self.next_sequence = next_sequence
        self.get_epochs, self.read_messages = streams.get_epochs, streams.read_messages
        self.halted_regions = streams.halted_regions

    def get_positions(self, peer):
        acknowledged_sequence, _, received_sequence = self._streams.get_positions(peer)
        return acknowledged_sequence, self.next_sequence, received_sequence


def send_prepares_early() -> None:
    apply_batch, run_step = StateMachine.apply_batch, RaftMember.run_step
    apply_committed_entries, create_channel = (
        RaftMember._apply_committed_entries,
        PeerChannel.__init__,
    )
    send_records = RegionLeader._send_records
    # (log index, sequences after the requests, answers) of each applied, uncommitted entry.
    uncommitted = deque()
    request_sequences, responses = [], None

    def apply_requests_first(machine, batch, time_ms):
        if batch.requests:
            apply_batch(machine, replace(batch, chunks=[], directives=[], changes=[]), time_ms)
        request_sequences[:] = _list_next_sequences(machine)
        if batch.requests and not (batch.chunks or batch.directives or batch.changes):
            return []
        return apply_batch(machine, replace(batch, requests=memoryview(b"")), time_ms)

    def create_limited_channel(channel, machine, *arguments, **options):
        create_channel(channel, machine, *arguments, **options)
        next_sequence = machine.streams.get_positions(channel._peer)[1]
        channel._streams = _ReleasedStreams(machine.streams, next_sequence)

    def defer_records(leader, gateway_index, kind, records):
        if responses is None:
            send_records(leader, gateway_index, kind, records)
        else:
            responses.append((gateway_index, kind, records.copy()))

    def release_messages(leader, sequences):
        now = leader._host.get_monotonic_seconds()
        for peer, channel in leader.channels.items():
            if peer < len(sequences) and sequences[peer] > channel._streams.next_sequence:
                channel._streams.next_sequence = sequences[peer]
                channel.send_new_messages(now)

    def release_committed_entries(member):
        leader = member._application.leader
        if leader is None and uncommitted:
            raise RuntimeError("leadership ended with applied entries that may never commit")
        while uncommitted and uncommitted[0][0] <= member.state.commit_index:
            for response in uncommitted.popleft()[2]:
                send_records(leader, *response)
        apply_committed_entries(member)
        if (leader := member._application.leader) is not None:
            sequences = uncommitted[0][1] if uncommitted else _list_next_sequences(leader._machine)
            release_messages(leader, sequences)

    def run_step_and_apply_proposal(member):
        nonlocal responses
        run_step(member)
        replica = member._application
        while replica.leader is not None and member.applied_index < member._log.last_index:
            member.applied_index += 1
            record = member._log.get_records(member.applied_index, MAX_ENTRY_BYTES)[0][0]
            responses = []
            replica.apply_entries(
                [Entry(member.applied_index, record.term, record.time_ms, record.payload)]
            )
            uncommitted.append((member.applied_index, request_sequences[:], responses))
            responses = None
            release_messages(replica.leader, uncommitted[0][1])

    def update_channels(leader):
        if leader._machine.streams.epochs != leader._epochs:
            leader._update_channels()

    StateMachine.apply_batch = apply_requests_first
    PeerChannel.__init__ = create_limited_channel
    RegionLeader._send_records = defer_records
    RegionLeader.send_stream_messages = update_channels
    RaftMember._apply_committed_entries = release_committed_entries
    replace_attribute(RaftMember, "run_step", run_step_and_apply_proposal)
