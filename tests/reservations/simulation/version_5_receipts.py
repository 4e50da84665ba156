"""A simulated leader that writes version 5 entries acknowledges line changes as that version did.

Such a log has no receipts, so the product's leader would answer `pending` for ever.
"""

from unittest import mock

from cerise.config.version_rules import stores_line_changes_at_peers
from cerise.protocol import control
from cerise.reservations.node import line_receipts, line_service, stopped_loads


def reply_after_receipts(machine, leader, change, reply, result, *arguments):
    """A restriction awaits its marker at one peer, which can then reveal a rollback."""
    if stores_line_changes_at_peers(machine.entry_version):
        line_receipts.reply_after_receipts(machine, leader, change, reply, result, *arguments)
        return
    if not isinstance(change, control.SetLimit | control.SetClosed | control.SetQuota):
        reply(result)
        return
    peers = leader.peers
    markers = {peer: machine.streams.get_positions(peer)[1] for peer in peers.channel_peers}

    def check_markers():
        receivers = {peer for peer, end in markers.items() if peers.is_acknowledged(peer, end)}
        return receivers, bool(receivers)

    with mock.patch.object(line_receipts, "_create_receipt_check", lambda *_: check_markers):
        line_receipts.reply_after_receipts(machine, leader, change, reply, result, *arguments)


def install_replies():
    """Affects only a state before version 6, in which no real leader has applied a new change."""
    line_service.reply_after_receipts = stopped_loads.reply_after_receipts = reply_after_receipts
