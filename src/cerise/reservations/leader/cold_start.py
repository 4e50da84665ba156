"""Confirms a region's log after an election that had to trust the disks of restarted members.

Those disks may all be old copies. So the leader appends a marker to each stream. A peer that
acknowledges it with the same running hash has received nothing that this log lacks. Half of the
peers store a line change before it is `applied`, so more than half include one that would object.
"""

from collections.abc import Callable, Collection, Mapping

import numpy as np

from cerise.protocol.codes import Kind
from cerise.reservations.leader.bulk_work import create_directives
from cerise.reservations.leader.inbox import Inbox
from cerise.reservations.leader.peer_channel import PeerChannel
from cerise.reservations.records import KEY_DTYPE
from cerise.reservations.state.batch import Directive
from cerise.reservations.state.state_machine import StateMachine


def has_quorum(peers: Collection[int], region_counts: range) -> bool:
    """Return whether `peers` are most of a region's peers in an alliance of each of those sizes."""
    return all(
        count == 1 or 2 * sum(peer < count for peer in peers) > count - 1 for count in region_counts
    )


class ColdStart:
    """Belongs to one term. The next leader sends its own markers."""

    def __init__(
        self,
        machine: StateMachine,
        channels: Mapping[int, PeerChannel],
        inboxes: Mapping[int, Inbox],
        submit_directive: Callable[[Directive, Callable[[bool], None]], None],
    ) -> None:
        self._machine = machine
        self._channels = channels
        self._inboxes = inboxes
        self._submit_directive = submit_directive
        self._is_probing = self._is_confirming = False
        # The regions' epochs when the markers were sent. A new epoch or region needs new ones.
        self._probed_epochs: list[int] = []
        # By region, the sequence after its marker.
        self._end_sequences: list[int] = []

    def handle_tick(self, region_count: int) -> None:
        """Call while the log is unconfirmed, with the manifest's `region_count`."""
        if self._is_probing or self._is_confirming:
            return
        if self._probed_epochs != self._machine.streams.epochs:
            self._is_probing = True
            self._submit(Kind.PROBE_STREAMS, self._record_markers)
        else:
            # If a peer's hash differs, the entry that ends the cold start also halts the region.
            peers = self._list_confirming_peers()
            # The lost entries, and the manifest on an old disk, may lack regions that were added.
            for peer in peers:
                if state := self._inboxes[peer].receiver_state:
                    region_count = max(region_count, state.region_count)
            first_count = self._machine.recovery.cold_region_count
            if has_quorum(peers, range(first_count, max(first_count, region_count) + 1)):
                self.confirm_log()

    def confirm_log(self) -> None:
        """End the cold start with the next entry."""
        if not self._is_confirming:
            self._is_confirming = True
            self._submit(Kind.CONFIRM_LOG, lambda _is_committed: None)

    def _submit(self, kind: Kind, callback: Callable[[bool], None]) -> None:
        (directive,) = create_directives(kind, self._machine.region, np.zeros(1, KEY_DTYPE))
        self._submit_directive(directive, callback)

    def _record_markers(self, is_committed: bool) -> None:
        if is_committed:
            streams = self._machine.streams
            self._is_probing, self._probed_epochs = False, list(streams.epochs)
            self._end_sequences = [streams.get_positions(x)[1] for x in range(len(streams.epochs))]

    def _list_confirming_peers(self) -> list[int]:
        return [
            peer
            for peer, channel in self._channels.items()
            if channel.is_acknowledged(self._end_sequences[peer])
        ]
