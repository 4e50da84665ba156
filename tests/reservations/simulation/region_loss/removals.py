"""Each function removes one rule of a region's recovery, through pytest's `monkeypatch`.

Where a kernel has the rule, a wrapper changes the state that the kernel reads.
"""

import numpy as np

from cerise.protocol.codes import NO_DIRECTION, Kind, Status
from cerise.reservations.node import protected_replies
from cerise.reservations.peers.peer_streams import PeerStreams
from cerise.reservations.records import MESSAGE_DTYPE
from cerise.reservations.recovery import phases
from cerise.reservations.recovery.leases import NO_LEASE_BIT
from cerise.reservations.state import repetitions, state_machine
from cerise.reservations.state.line_replication import LineReplication
from cerise.reservations.state.state_machine import StateMachine
from tests.reservations.protection_bugs import plant_missing_witnesses
from tests.reservations.support import disable_apply_stage


def _call_after(monkeypatch, owner, name, function):
    """Have the method `name` of the class `owner` end by calling `function` with its instance."""
    method = getattr(owner, name)

    def call_both(instance, *arguments):
        result = method(instance, *arguments)
        function(instance)
        return result

    monkeypatch.setattr(owner, name, call_both)


def remove_line_copies(monkeypatch):
    """Peers keep only the first settings of each line, although they send receipts."""
    send_updates = LineReplication.send_updates

    def send_versions(replication):
        updates = replication._lines.unsent_updates
        updates[:] = [type(update)(update.version) for update in updates]
        send_updates(replication)

    monkeypatch.setattr(LineReplication, "send_updates", send_versions)


def remove_line_receipts(monkeypatch):
    monkeypatch.setattr(LineReplication, "is_stored", lambda *_: True)


def remove_hold_times(monkeypatch):
    """The source accepts at the time of the last vote."""

    def clear_times(machine):
        rows = machine.store.live_rows
        is_own = (rows["source"] == machine.region) & (rows["status"] == Status.PENDING)
        rows["acceptance_offset_ms"][is_own & (rows["awaited_mask"] != 0)] = 0

    disable_apply_stage(monkeypatch)
    _call_after(monkeypatch, StateMachine, "apply_batch", clear_times)


def remove_protection_of_exports(monkeypatch):
    monkeypatch.setattr(protected_replies, "create_protection_check", lambda *_, **__: lambda: True)


def remove_witnesses(monkeypatch):
    """No entry names a responsive peer, and the leader asks for no other witness."""
    plant_missing_witnesses(monkeypatch)
    monkeypatch.setattr(PeerStreams, "get_responsive_peers", lambda *_: b"")


def _replace_holders(monkeypatch, get_mask):
    finish_reports = phases.Recovery._finish_reports

    def replace_and_finish(recovery):
        machine = recovery._machine
        for row in machine.store.live_rows:
            if (row["source"], row["status"], row["awaited_mask"]) == (
                machine.region,
                Status.PENDING,
                0,
            ):
                row["tag"] = get_mask(sum(row["route"] != NO_DIRECTION))
        finish_reports(recovery)

    monkeypatch.setattr(phases.Recovery, "_finish_reports", replace_and_finish)


def remove_derived_acceptances(monkeypatch):
    """A recovery refuses every undecided shift."""
    _replace_holders(monkeypatch, lambda _hop_count: 0)


def remove_derived_refusals(monkeypatch):
    """A recovery accepts every undecided shift that any participant holds."""
    _replace_holders(monkeypatch, lambda hop_count: (1 << hop_count) - 1)


def remove_overlap_detection(monkeypatch):
    def clear_mask(recovery):
        recovery._machine.registers["incomplete_mask"] = 0

    _call_after(monkeypatch, phases.Recovery, "restart_stream", clear_mask)


def remove_cold_start(monkeypatch):
    monkeypatch.setattr(phases.Recovery, "begin_cold_start", lambda _: None)


def remove_unverifiable_cold_starts(monkeypatch):
    monkeypatch.setattr(phases.Recovery, "unverifiable_mask", 0)


def remove_admission_floor(monkeypatch):
    monkeypatch.setattr(phases, "ADMISSION_DELAY_MS", -60_000)


def remove_detection_of_repetitions(monkeypatch):
    monkeypatch.setattr(repetitions, "_remove_repetitions", lambda settings, _other: settings)


def remove_record_of_losses(monkeypatch):
    monkeypatch.setattr(phases, "open_loss", lambda *_: None)


def remove_leases(monkeypatch):
    """Every entry is applied as if its leader had a lease."""
    set_peers = state_machine.set_peers

    def set_peers_with_lease(state, unreachable_mask, responsive_peers):
        set_peers(state, unreachable_mask & ~NO_LEASE_BIT, responsive_peers)

    disable_apply_stage(monkeypatch)
    monkeypatch.setattr(state_machine, "set_peers", set_peers_with_lease)


def remove_guard_of_rebuilding_destinations(monkeypatch):
    """A region votes on prepares as if its rebuild had ended."""
    apply_messages = state_machine.apply_received_messages
    apply_chunk, machines = StateMachine._apply_chunk, []

    def apply_as_rebuilt(applier, peer, data, deferrals):
        registers = machines[-1].registers
        rebuilding_mask = registers["rebuilding_mask"].item()
        has_only_prepares = set(data.view(MESSAGE_DTYPE)["kind"]) <= {Kind.PREPARE, Kind.WATERMARK}
        registers["rebuilding_mask"] = 0 if has_only_prepares else rebuilding_mask
        apply_messages(applier, peer, data, deferrals)
        registers["rebuilding_mask"] |= rebuilding_mask * has_only_prepares

    def remember_machine(machine, *arguments):
        machines[:] = [machine]
        apply_chunk(machine, *arguments)

    disable_apply_stage(monkeypatch)
    monkeypatch.setattr(state_machine, "apply_received_messages", apply_as_rebuilt)
    monkeypatch.setattr(StateMachine, "_apply_chunk", remember_machine)


def remove_held_releases_of_interfaces(monkeypatch):
    """While a region votes, its unprotected releases hold their lines but no interface."""
    apply_chunk = StateMachine._apply_chunk

    def apply_without_releases(machine, *arguments):
        ledger = machine.lines.ledger
        cells, rows = ledger.cells, ledger.owned_indexes[ledger.interfaces["counter"]]
        held_kw = np.zeros_like(cells["held_kw"])
        held_kw[rows] = (cells["curtailing_kw"] - cells["revoked_kw"])[rows]
        cells["held_kw"] -= held_kw
        apply_chunk(machine, *arguments)
        cells["held_kw"] += held_kw

    disable_apply_stage(monkeypatch)
    monkeypatch.setattr(StateMachine, "_apply_chunk", apply_without_releases)
