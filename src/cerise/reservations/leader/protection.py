"""Withholds what shows an outcome until a peer has applied it (`transitions/protection.py`).

Nothing here is replicated. After a change of leader, the gateways repeat their requests.
"""

from collections import deque
from collections.abc import Callable, Iterable, Mapping

import numpy as np

from cerise.config.version_rules import protects_outcomes
from cerise.protocol.codes import Kind
from cerise.protocol.overload import split_urgent_records
from cerise.protocol.records import (
    REQUEST_DTYPE,
    RESPONSE_DTYPE,
    Records,
    join_records,
    view_bytes,
    view_records,
)
from cerise.reservations.leader.bulk_work import create_directives
from cerise.reservations.leader.peer_channel import PeerChannel
from cerise.reservations.leader.request_queue import split_by_gateway
from cerise.reservations.records import KEY_DTYPE
from cerise.reservations.state.batch import Chunk, Directive
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.transitions.protection import (
    find_stalled_releases,
    mark_withheld_responses,
)

# Bounds the snapshots and scans of an isolated region's queue, at 10 MiB.
_MAX_RELEASE_COUNT = 2**16
_MAX_STALLED_COUNT = 2048
_NO_RESPONSES = np.empty(0, RESPONSE_DTYPE)


def split_responses(machine: StateMachine, responses: Records) -> tuple[Records, Records]:
    """Return the `responses` that may be sent, and a copy of those that must be withheld."""
    if machine.unprotected.release_count > 0:
        is_withheld = np.empty(len(responses), np.bool_)
        records = view_records(view_bytes(responses), RESPONSE_DTYPE)
        if mark_withheld_responses(machine.arrays, records, is_withheld) > 0:
            return responses.compress(~is_withheld), responses.compress(is_withheld)
    return responses, _NO_RESPONSES


def list_responsive_peers(channels: Mapping[int, PeerChannel], now: float) -> bytes:
    """Return `Batch.responsive_peers`."""
    peers = [peer for peer, channel in channels.items() if channel.is_responsive(now)]
    return bytes(sorted(peers, key=lambda peer: channels[peer].round_trip_seconds))


class Protection:
    """Belongs to one term."""

    def __init__(
        self,
        machine: StateMachine,
        channels: Mapping[int, PeerChannel],
        submit_directive: Callable[[Directive, Callable[[bool], None]], None],
        get_monotonic_seconds: Callable[[], float],
        deadline_seconds: float,
    ) -> None:
        self._machine = machine
        self._channels = channels
        self._submit_directive = submit_directive
        self._get_monotonic_seconds = get_monotonic_seconds
        self._deadline_seconds = deadline_seconds
        # (expiry time, responses). By then, their gateways have answered `unknown`.
        self._withheld: deque[tuple[float, Records]] = deque()
        self._sweep_count = machine.unprotected.sweep_count
        self._directive_count = 0
        self.responsive_peers = b""

    @property
    def delay_seconds(self) -> float:
        """The time that the protection of a timeout adds to its response, or 0 if unknown."""
        if not self.responsive_peers:
            return 0.0
        round_trip_seconds = self._channels[self.responsive_peers[0]].round_trip_seconds
        return round_trip_seconds if round_trip_seconds < self._deadline_seconds else 0.0

    def is_receipt_awaited(self, channel: PeerChannel) -> bool:
        """Return whether an entry with the peer's positions may protect an outcome."""
        return channel.has_unlogged_receipt and not self._machine.unprotected.is_empty

    def take_receipts(self) -> list[Chunk]:
        """Return an empty chunk of each peer whose awaited positions no other chunk has."""
        channels = filter(self.is_receipt_awaited, self._channels.values())
        return [chunk for channel in channels if (chunk := channel.take_empty_chunk()) is not None]

    def split_excess(self, payload: bytes) -> tuple[bytes, bytes]:
        """Return the requests that may enter the log, and the releases that the queue cannot take.

        Those would free no capacity either, until a peer has protected them.
        """
        if self._machine.unprotected.release_count < _MAX_RELEASE_COUNT:
            return payload, b""
        releases, others = split_urgent_records(payload, REQUEST_DTYPE.itemsize)
        return others, releases

    def withhold_responses(self, responses: Records) -> Records:
        """Keep those of `responses` that show an unprotected release, and return the others."""
        responses, withheld = split_responses(self._machine, responses)
        if len(withheld) > 0:
            expiry_seconds = self._get_monotonic_seconds() + self._deadline_seconds
            self._withheld.append((expiry_seconds, withheld))
        return responses

    def take_protected_responses(self) -> Iterable[tuple[int, Records]]:
        """Call after each entry. Return the responses that it has protected, by gateway."""
        sweep_count, self._sweep_count = self._sweep_count, self._machine.unprotected.sweep_count
        if not self._withheld or sweep_count == self._sweep_count:
            return ()
        parts, earlier, self._withheld = [], self._withheld, deque()
        for expiry_seconds, responses in earlier:
            protected, withheld = split_responses(self._machine, responses)
            parts.append(protected)
            if len(withheld) > 0:
                self._withheld.append((expiry_seconds, withheld))
        return split_by_gateway(join_records(parts, RESPONSE_DTYPE))

    def handle_tick(self, now: float) -> None:
        while self._withheld and self._withheld[0][0] < now:
            self._withheld.popleft()
        if protects_outcomes(self._machine.log_version):
            self.responsive_peers = list_responsive_peers(self._channels, now)
        if self._machine.unprotected.release_count > 0 and self._directive_count == 0:
            self._replace_witnesses()

    def _replace_witnesses(self) -> None:
        """Find a witness for each release whose receivers have stopped responding."""
        machine, keys = self._machine, np.empty(_MAX_STALLED_COUNT, KEY_DTYPE)
        responsive_mask = sum(1 << peer for peer in self.responsive_peers)
        count = responsive_mask and find_stalled_releases(machine.arrays, responsive_mask, keys)
        for directive in create_directives(Kind.REPLACE_WITNESS, machine.region, keys[:count]):
            self._directive_count += 1
            self._submit_directive(directive, self._finish_directive)

    def _finish_directive(self, _is_committed: bool) -> None:
        self._directive_count -= 1
