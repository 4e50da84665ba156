"""One planted bug for each rule that the early answers of release 0.3.0 depend on.

Kernels are compiled, so a bug in one is planted by changing its input.
"""

import numpy as np

from cerise.protocol.codes import Kind, Status
from cerise.protocol.records import REQUEST_DTYPE, view_records
from cerise.reservations.leader.leader import RegionLeader
from cerise.reservations.records import (
    KEY_DTYPE,
    MESSAGE_DTYPE,
    OUTCOME_MESSAGE_DTYPE,
)
from cerise.reservations.state import state_machine
from cerise.reservations.state.state_machine import StateMachine


def _wrap_function(monkeypatch, owner, name, wrapper):
    original = getattr(owner, name)
    monkeypatch.setattr(owner, name, lambda *arguments: wrapper(original, *arguments))


def _clear_inheritance(machine, is_selected):
    rows = machine.store.live_rows
    is_selected = is_selected & (rows["missing_vote_mask"] != 0)
    is_closed = (rows["status"] != Status.PENDING) & (rows["status"] != Status.CANCELLING)
    is_closed &= (rows["flags"] == 0) & (rows["paired_id_high"] == 0)
    machine.registers["open_count"] -= np.count_nonzero(is_selected & is_closed)
    is_own = rows["source"] == machine.region
    machine.registers["inherited_count"] -= np.count_nonzero(is_selected & is_own)
    rows["missing_vote_mask"][is_selected] = 0


def _ignore_inheritance_in(monkeypatch, kind):
    def apply_command(original, machine, command):
        if command.kind == kind:
            rows = machine.store.live_rows
            is_named = np.isin(rows["id_low"], view_records(command.keys, KEY_DTYPE)["id_low"])
            _clear_inheritance(machine, is_named & (rows["status"] == Status.PENDING))
        original(machine, command)

    _wrap_function(monkeypatch, StateMachine, "_apply_command", apply_command)


def _change_applied_rows(monkeypatch, change_rows):
    def apply_batch(original, machine, *arguments):
        results = original(machine, *arguments)
        change_rows(machine, machine.store.live_rows)
        return results

    _wrap_function(monkeypatch, StateMachine, "apply_batch", apply_batch)


def plant_timeout_by_later_term(monkeypatch):
    _ignore_inheritance_in(monkeypatch, Kind.TIME_OUT)


def plant_refusal_by_curtailment(monkeypatch):
    _ignore_inheritance_in(monkeypatch, Kind.CURTAIL)


def plant_repeated_prepare(monkeypatch):
    _ignore_inheritance_in(monkeypatch, Kind.RESEND_AS_SOURCE)


def plant_votes_ignored_after_cancellation(monkeypatch):
    statuses = [Status.CANCELLING, Status.CANCELLED]
    _change_applied_rows(
        monkeypatch,
        lambda machine, rows: _clear_inheritance(machine, np.isin(rows["status"], statuses)),
    )


def plant_votes_ignored_after_revocation(monkeypatch):
    _change_applied_rows(
        monkeypatch,
        lambda machine, rows: _clear_inheritance(machine, rows["status"] == Status.REVOKED),
    )


def plant_late_acceptance_time(monkeypatch):
    def clear_times(_machine, rows):
        is_pending = (rows["missing_vote_mask"] != 0) & (rows["status"] == Status.PENDING)
        rows["acceptance_offset_ms"][is_pending] = 0

    _change_applied_rows(monkeypatch, clear_times)


def plant_unrestored_hold(monkeypatch):
    def apply_chunk(original, machine, *arguments):
        def apply_messages(apply, applier, peer, data, deferrals):
            messages = data.view(MESSAGE_DTYPE)
            outcomes, changed = messages.view(OUTCOME_MESSAGE_DTYPE), messages.copy()
            is_undecided = (outcomes["kind"] == Kind.RESTORE) & ~outcomes[
                "acceptance_offset_ms"
            ].astype(bool)
            if machine.get_register("rebuilding_mask") != 0:
                changed["kind"][is_undecided] = 0
            apply(applier, peer, changed.view(np.uint8), deferrals)

        with monkeypatch.context() as context:
            _wrap_function(context, state_machine, "apply_received_messages", apply_messages)
            original(machine, *arguments)

    _wrap_function(monkeypatch, StateMachine, "_apply_chunk", apply_chunk)


def plant_refused_replacement(monkeypatch):
    def apply_batch(original, machine, batch, time_ms):
        rows = machine.store.live_rows
        base_ids = view_records(batch.requests, REQUEST_DTYPE)["replaced_id_low"]
        _clear_inheritance(machine, np.isin(rows["id_low"], base_ids))
        return original(machine, batch, time_ms)

    _wrap_function(monkeypatch, StateMachine, "apply_batch", apply_batch)


def plant_export_before_votes(monkeypatch):
    monkeypatch.setattr(RegionLeader, "has_inherited_holds", lambda _: False)


def plant_inheritance_by_own_version(monkeypatch):
    def apply_batch(original, machine, batch, time_ms):
        machine.registers["entry_version"] = batch.format_version
        return original(machine, batch, time_ms)

    _wrap_function(monkeypatch, StateMachine, "apply_batch", apply_batch)
