"""Each function removes one rule of `transitions/protection.py`, through pytest's `monkeypatch`."""

import numpy as np
from msgspec.structs import replace

from cerise.protocol.codes import SITE_INDEX_BITS
from cerise.reservations.leader import background_scans
from cerise.reservations.leader.request_path import RequestPath
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.state.streams import Streams
from cerise.reservations.table.layout import RING_MASK
from tests.reservations import scripted
from tests.reservations.support import disable_apply_stage


def plant_unprotected_responses(monkeypatch):
    """Hide the unprotected releases from a leader while it sends responses."""

    def hide_releases(send):
        def send_all(path, *arguments):
            header = path._machine.unprotected.queue.header
            release_count, header["release_count"] = header["release_count"].item(), 0
            send(path, *arguments)
            header["release_count"] = release_count

        return send_all

    for name in ("deliver_entry", "deliver_outputs", "send_responses"):
        monkeypatch.setattr(RequestPath, name, hide_releases(getattr(RequestPath, name)))
    # What the tests without a leader call.
    monkeypatch.setattr(scripted, "shows_unprotected_release", lambda *_: False)


def plant_receipts_of_deferred_messages(monkeypatch):
    monkeypatch.setattr(
        Streams, "get_applied_sequence", lambda streams, peer: streams.get_positions(peer)[2]
    )


def plant_missing_witnesses(monkeypatch):
    apply_batch = StateMachine.apply_batch

    def apply_without_peers(machine, batch, time_ms):
        return apply_batch(machine, replace(batch, responsive_peers=b""), time_ms)

    disable_apply_stage(monkeypatch)
    monkeypatch.setattr(StateMachine, "apply_batch", apply_without_peers)


def plant_unrestored_witnesses(monkeypatch):
    monkeypatch.setattr(
        background_scans, "mark_witnessed_rows", lambda rows, *_: np.zeros(len(rows), np.bool_)
    )


def plant_unheld_releases(monkeypatch):
    """Free the capacity of each release at the end of its own entry."""
    apply_batch = StateMachine.apply_batch

    def apply_and_free(machine, *arguments):
        results = apply_batch(machine, *arguments)
        queue = machine.unprotected.queue
        first_index, end_index = queue.header[["first_index", "end_index"]].item()
        for outcome in queue.outcomes[first_index:end_index]:
            if outcome["status"] and outcome["held_kw"]:
                _free_capacity(machine.lines.ledger, outcome)
        return results

    disable_apply_stage(monkeypatch)
    monkeypatch.setattr(StateMachine, "apply_batch", apply_and_free)


def _free_capacity(ledger, outcome):
    owned_index, start = ledger.owned_indexes[outcome["route"][0]], int(outcome["start_interval"])
    for interval in range(start, start + int(outcome["interval_count"])):
        is_overlap = outcome["overlap_start_interval"] <= interval < outcome["overlap_end_interval"]
        is_overlap &= outcome["paired_direction"] == outcome["route"][0]
        power_kw = max(int(outcome["held_kw"]) - int(outcome["paired_kw"]) * is_overlap, 0)
        for field in ("held_kw", "curtailing_kw"):
            ledger.cells[field][owned_index, interval & RING_MASK] -= power_kw
        operator_index = outcome["site_key"] >> SITE_INDEX_BITS
        ledger.operator_kw[owned_index, operator_index, interval & RING_MASK] -= power_kw
    outcome["held_kw"] = 0
