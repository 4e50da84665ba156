"""Stores each region's line settings in every other region, from cluster version 6.

An owner sends all its settings once in each stream, and then every change. The peer returns a
receipt, and reports its copy as the first message after the owner's recovery.

From cluster version 7, a peer also forwards each new offer of a sink to the others. The offer
precedes its owner's votes, so any region that a source tells of an acceptance has that price.
"""

import math
from collections import defaultdict
from collections.abc import Callable

import msgspec
import numpy as np
from msgspec.structs import astuple

from cerise.config.topology import MAX_REGION_COUNT
from cerise.config.version_rules import applies_version_7_rules
from cerise.native.buffers import create_sparse_array
from cerise.protocol.codes import MAX_SINK_NUMBER, SINK_COUNTER_BASE
from cerise.protocol.records import Records
from cerise.protocol.sink_names import compute_check
from cerise.reservations.state.audit_trail import get_interval
from cerise.reservations.state.batch import Configuration
from cerise.reservations.state.line_fragments import join_fragments, split_payload
from cerise.reservations.state.line_settings import LineSettings, LineUpdate
from cerise.reservations.state.lines import OwnedLines
from cerise.reservations.state.step_function import NO_VERSION, Version

# For each group of an audit trail. A copy has all steps, but only this many records.
MAX_COPIED_RECORD_COUNT = 1000


class _Payload(msgspec.Struct, frozen=True, array_like=True):
    """The content of consecutive fragments. One field is set."""

    # Of the sender's lines.
    update: LineUpdate | None = None
    # The sender's copy of the receiver's lines.
    report: LineUpdate | None = None
    # The version of the latest update that the sender has stored.
    receipt: Version | None = None
    # A third region, and offers of its sinks.
    offers: tuple[int, LineUpdate] | None = None


class LineImage(msgspec.Struct, frozen=True, array_like=True):
    """A region's own settings and the fields of LineReplication, in a snapshot."""

    settings: LineUpdate
    is_replicated: bool
    copies: dict[int, LineUpdate]
    receipts: dict[int, Version]
    due_receipts: dict[int, Version]
    stored_version: Version
    prefixes: dict[int, bytes]


_decode_payload = msgspec.msgpack.Decoder(_Payload).decode


def _encode_payload(payload: _Payload) -> bytes:
    """Replicas hash these bytes, so they have no empty field that cluster version 6 lacks."""
    fields = [
        astuple(each)[:-1] if isinstance(each, LineUpdate) and not each.tombstones else each
        for each in astuple(payload)
    ]
    return msgspec.msgpack.encode(fields if payload.offers else fields[:-1])


class LineReplication:
    """Replicated state. `send_messages` appends to the stream to a peer."""

    def __init__(
        self, region: int, lines: OwnedLines, send_messages: Callable[[int, Records], None]
    ) -> None:
        self._region = region
        self._lines = lines
        self._send_messages = send_messages
        # By owner.
        self.copies: dict[int, LineSettings] = defaultdict(LineSettings)
        # The `Routing.sink_checks` of those copies.
        shape = MAX_REGION_COUNT, MAX_SINK_NUMBER + 1
        self.sink_checks = create_sparse_array(math.prod(shape), np.uint16).reshape(shape)
        # The latest receipt of each peer whose present stream has carried all own settings.
        self.receipts: dict[int, Version] = {}
        self._due_receipts: dict[int, Version] = {}
        # Half of the peers, rounded up, have stored the own changes up to this one.
        self._stored_version = NO_VERSION
        self._prefixes: dict[int, bytearray] = defaultdict(bytearray)

    def _send_payload(self, peers: list[int], payload: _Payload) -> None:
        messages = split_payload(_encode_payload(payload))
        for peer in peers:
            self._send_messages(peer, messages)

    def _merge_copy(self, owner: int, update: LineUpdate) -> None:
        self.copies[owner].merge_update(update)
        for counter in update.sinks:
            name = self.copies[owner].sinks[counter].name
            self.sink_checks[owner, counter - SINK_COUNTER_BASE] = compute_check(name)

    def _forward_offers(self, owner: int, update: LineUpdate, region_count: int) -> None:
        """Call before merging `update`. Send the sinks that it changes to every third region."""
        known_sinks = self.copies[owner].sinks
        sinks = {
            counter: terms
            for counter, terms in update.sinks.items()
            if counter not in known_sinks or terms.version > known_sinks[counter].version
        }
        if not (sinks and applies_version_7_rules(self._lines.entry_version)):
            return
        # No later shift can use a past interval.
        first_interval = self._lines.current_interval
        functions = [
            (counter, subject, [step for step in steps if step.end > first_interval])
            for counter, subject, steps in update.functions
            if counter in sinks
        ]
        offers = owner, LineUpdate(NO_VERSION, functions, sinks=sinks)
        peers = [peer for peer in range(region_count) if peer not in (owner, self._region)]
        self._send_payload(peers, _Payload(offers=offers))

    def is_stored(self, version: Version) -> bool:
        """Return whether enough peers have the change of `version`, and its interval has begun."""
        # A recovery can restore a change of a log whose clock was ahead.
        has_begun = get_interval(version[1]) <= self._lines.current_interval
        return has_begun and NO_VERSION < version <= self._stored_version

    def start_rebuild(self) -> None:
        """Call in the first entry of the region's own recovery."""
        self._stored_version = NO_VERSION
        self._lines.derive_ledger()

    def resend_settings(self) -> None:
        """Have `send_settings` include every peer again."""
        self.receipts.clear()

    def send_initial_limits(self, counters: list[int]) -> None:
        """Send the initial limits of new `counters` to the peers that have the other settings."""
        if self.receipts:
            update = self._lines.record_initial_limits(counters)
            self._send_payload(sorted(self.receipts), _Payload(update))

    def confirm_new_counters(
        self, counters: list[int], previous: Configuration, configuration: Configuration
    ) -> None:
        """Confirm those `counters` of `configuration` that no recovery can have affected.

        A recovery's revision has every counter of the lost log, so a later one's are new. But an
        interface may lack shifts for as long as one of its lines does.
        """
        lines, region = self._lines, self._region
        epoch = previous.epochs[region] if previous.epochs else 0
        if not 0 < lines.settings.unconfirmed_epoch <= epoch == configuration.epochs[region]:
            return

        # Until then, a peer that was recovered at the same time may not have updated its copy here.
        are_own_confirmed = not any(
            map(lines.is_unconfirmed, {*lines.initial_limits_kw} - {*counters})
        )

        def is_confirmed(direction: int) -> bool:
            if direction >= len(previous.directions):
                return True
            if (owner := previous.directions[direction][0]) == region:
                return not lines.is_unconfirmed(direction)
            copy = self.copies.get(owner) if are_own_confirmed else None
            return copy is not None and copy.is_confirmed(direction, copy.unconfirmed_epoch)

        interfaces = configuration.list_interfaces(region)
        confirmed = [
            counter
            for counter in counters
            if counter not in interfaces or all(map(is_confirmed, interfaces[counter].directions))
        ]
        if confirmed:
            lines.record_confirmations(confirmed)

    def restart_stream(self, peer: int) -> None:
        """Call right after a reset, so that a limit precedes the shifts that it has admitted."""
        for values in (self.receipts, self._due_receipts, self._prefixes):
            values.pop(peer, None)
        if peer in self.copies:
            self._send_payload([peer], _Payload(report=self.copies[peer].create_update()))

    def receive_messages(
        self, peer: int, messages: memoryview, region_count: int, restoring_mask: int
    ) -> bool:
        """Apply the fragments among the next `messages` of `peer`. Return False if one is invalid.

        Only the peers in `restoring_mask` may report this region's own settings.
        """
        for data in join_fragments(messages, self._prefixes[peer]):
            try:
                payload = _decode_payload(data)
            except (msgspec.DecodeError, UnicodeDecodeError):
                return False
            if payload.offers is not None:
                owner, update = payload.offers
                if owner != self._region and 0 <= owner < region_count:
                    self._forward_offers(owner, update, region_count)
                    self._merge_copy(owner, update)
            if payload.update is not None:
                self._forward_offers(peer, payload.update, region_count)
                self._merge_copy(peer, payload.update)
                self.copies[peer].trim_trail(MAX_COPIED_RECORD_COUNT, self._lines.entry_version)
                self._due_receipts[peer] = payload.update.version
            if payload.report is not None and restoring_mask >> peer & 1:
                self._lines.restore_settings(payload.report)
                self.resend_settings()
            if payload.receipt is not None and peer in self.receipts:
                self.receipts[peer] = payload.receipt
                versions = sorted(self.receipts.values(), reverse=True)
                # `region_count // 2` is half of the peers, rounded up.
                if len(versions) >= region_count // 2:
                    self._stored_version = max(
                        self._stored_version, versions[region_count // 2 - 1]
                    )
        return True

    def send_receipts(self) -> None:
        """Send each receipt whose change is not from an interval that has yet to begin here.

        A change does not cover the intervals before its own, in which shifts may still be running.
        """
        for peer, version in sorted(self._due_receipts.items()):
            if get_interval(version[1]) <= self._lines.current_interval:
                self._send_payload([peer], _Payload(receipt=self._due_receipts.pop(peer)))

    def send_updates(self) -> None:
        """Send the own lines' new changes to the peers that were sent all earlier ones."""
        updates, self._lines.unsent_updates = self._lines.unsent_updates, []
        for update in updates:
            self._send_payload(sorted(self.receipts), _Payload(update))

    def send_settings(self, region_count: int) -> None:
        """Send all own settings to the other peers. In a rebuild, first await every report."""
        if len(self.receipts) < region_count - 1:
            peers = sorted({*range(region_count)} - {self._region, *self.receipts})
            self._lines.complete_settings()
            update = self._lines.settings.create_trimmed_update(
                MAX_COPIED_RECORD_COUNT, self._lines.entry_version
            )
            self._send_payload(peers, _Payload(update))
            self.receipts |= dict.fromkeys(peers, NO_VERSION)

    def drop_history(self, floor_interval: int) -> None:
        for settings in self.copies.values():
            # This region's clock may be ahead of the owner's.
            interval = min(floor_interval, get_interval(settings.version[1]))
            settings.drop_history(interval, self._lines.entry_version)

    def create_image(self) -> LineImage:
        return LineImage(
            self._lines.settings.create_update(),
            self._lines.is_replicated,
            {owner: settings.create_update() for owner, settings in sorted(self.copies.items())},
            dict(sorted(self.receipts.items())),
            dict(sorted(self._due_receipts.items())),
            self._stored_version,
            {peer: bytes(prefix) for peer, prefix in sorted(self._prefixes.items()) if prefix},
        )

    def load_image(self, image: LineImage) -> None:
        self._lines.settings.merge_update(image.settings)
        self._lines.is_replicated = image.is_replicated
        for owner, update in image.copies.items():
            self._merge_copy(owner, update)
        self.receipts, self._due_receipts = image.receipts, image.due_receipts
        self._stored_version = image.stored_version
        self._prefixes.update({peer: bytearray(data) for peer, data in image.prefixes.items()})
