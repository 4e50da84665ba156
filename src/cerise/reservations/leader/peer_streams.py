"""The leader's channels to all other regions, and the hints that they exchange."""

import math
from collections.abc import Callable, Mapping

from cerise.config.alliance import Alliance
from cerise.native.reference import create_reference
from cerise.protocol.codes import NO_DIRECTION
from cerise.raft.member.member import RaftMember
from cerise.reservations.host import ReplicaHost
from cerise.reservations.leader.inbox import Inbox
from cerise.reservations.leader.peer_channel import PeerChannel
from cerise.reservations.state.batch import StreamFrame
from cerise.reservations.state.hints import create_hints, encode_hints, load_hints
from cerise.reservations.state.state_machine import StateMachine

_HINT_SECONDS = 0.1


class PeerStreams:
    """Belongs to one term."""

    def __init__(
        self,
        machine: StateMachine,
        raft: RaftMember,
        host: ReplicaHost,
        alliance: Alliance,
        inboxes: Mapping[int, Inbox],
        handle_new_channel: Callable[[int], None],
    ) -> None:
        self._machine = machine
        self._raft = raft
        self._host = host
        self._alliance = alliance
        self._inboxes = inboxes
        self._handle_new_channel = handle_new_channel
        self._term = raft.term
        self._epochs: list[int] = []
        self.channels: dict[int, PeerChannel] = {}
        # One bit for each region that new shifts should not be sent to.
        self.unreachable_mask = 0
        self._hints = create_hints(NO_DIRECTION)
        # The peers' latest hints, which may not be in the log yet.
        self.hints = create_reference(self._hints)
        self._unlogged_hints: dict[int, bytes] = {}
        self._next_hint_seconds = 0.0

    def update_alliance(self, alliance: Alliance) -> None:
        self._alliance = alliance
        self._update_channels()

    def get_max_log_version(self) -> int:
        """Return the highest cluster version that a peer's frame has shown, or 0."""
        return max((inbox.log_version for inbox in self._inboxes.values()), default=0)

    def is_reachable(self, peer: int) -> bool:
        return not self.unreachable_mask >> peer & 1

    def detect_rollback(self) -> bool:
        return any(map(PeerChannel.detect_rollback, self.channels.values()))

    def find_lagging_peers(self, seconds: float) -> dict[int, float]:
        """Return the peers whose messages up to the monotonic time `seconds` may be unapplied.

        The value is the monotonic time before which all of them are applied.
        """
        complete_seconds_by_peer = {}
        for peer in range(len(self._epochs)):
            channel = self.channels.get(peer)
            complete_seconds = -math.inf if channel is None else channel.complete_seconds
            if peer != self._machine.region and complete_seconds < seconds:
                complete_seconds_by_peer[peer] = complete_seconds
        return complete_seconds_by_peer

    def handle_frame(self, frame: StreamFrame, now: float) -> PeerChannel | None:
        """Note a frame that the inbox has taken. Return its channel, if there is one."""
        channel = self.channels.get(frame.chunk.sender)
        if channel is not None:
            channel.handle_frame(frame.chunk, now)
            if frame.hints:
                load_hints(self._hints, frame.hints, frame.log_version)
                self._unlogged_hints |= frame.hints
        return channel

    def take_unlogged_hints(self) -> dict[int, bytes]:
        hints, self._unlogged_hints = self._unlogged_hints, {}
        return hints

    def send_new_messages(self) -> None:
        """Send what the entries that were just applied have put in the outboxes."""
        if self._machine.streams.epochs != self._epochs:
            self._update_channels()
        now = self._host.get_monotonic_seconds()
        for channel in self.channels.values():
            channel.send_new_messages(now)

    def handle_tick(self, now: float) -> None:
        for channel in self.channels.values():
            channel.handle_tick(now)

    def update_reachability(self, now: float) -> int:
        """Update `unreachable_mask`. Return the bits of the peers that have just been lost."""
        mask = 0
        for peer, channel in self.channels.items():
            mask |= (not channel.is_reachable(now)) << peer
        lost_mask = mask & ~self.unreachable_mask
        mask |= -1 << len(self._alliance.topology.regions)
        self.unreachable_mask = mask & ((1 << len(self._epochs)) - 1)
        return lost_mask

    def send_hints_if_due(self, now: float) -> None:
        if now < self._next_hint_seconds:
            return
        self._next_hint_seconds = now + _HINT_SECONDS
        machine, operator_count = self._machine, len(self._alliance.topology.operators)
        hint = encode_hints(machine.arrays, machine.lines.initial_limits_kw, operator_count)
        for channel in self.channels.values():
            channel.send_hint(hint)

    def _update_channels(self) -> None:
        """Have a channel to each region that both the log and the manifest know, for its epochs."""
        machine = self._machine
        self._epochs = list(machine.streams.epochs)
        for peer, region in enumerate(self._alliance.topology.regions[: len(self._epochs)]):
            channel = self.channels.get(peer)
            if peer != machine.region and (
                channel is None or channel.epochs != machine.streams.get_epochs(peer)
            ):
                self._handle_new_channel(peer)
                self.channels[peer] = PeerChannel(
                    machine,
                    self._host,
                    self._inboxes[peer],
                    peer=peer,
                    replica_count=region.replica_count,
                    epoch=self._raft.epoch,
                    term=self._term,
                    settings=self._alliance.topology.reservations,
                )
