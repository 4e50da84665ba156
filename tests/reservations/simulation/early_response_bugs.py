"""One planted bug for each rule that early answers depend on.

Kernels are compiled, so a bug in one is planted by changing its input.
"""

import numpy as np
from msgspec.structs import replace

from cerise.protocol.codes import Kind, Reason, Status
from cerise.protocol.records import REQUEST_DTYPE, view_records
from cerise.reservations.leader import early_responses
from cerise.reservations.leader.early_responses import EarlyResponses
from cerise.reservations.leader.leader import RegionLeader
from cerise.reservations.records import (
    KEY_DTYPE,
    MESSAGE_DTYPE,
    OUTCOME_MESSAGE_DTYPE,
    REPLY_MESSAGE_DTYPE,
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
    def apply_directive(original, machine, directive):
        if directive.kind == kind:
            rows = machine.store.live_rows
            is_named = np.isin(rows["id_low"], view_records(directive.keys, KEY_DTYPE)["id_low"])
            _clear_inheritance(machine, is_named & (rows["status"] == Status.PENDING))
        original(machine, directive)

    _wrap_function(monkeypatch, StateMachine, "_apply_directive", apply_directive)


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
        def apply_messages(apply, arrays, peer, messages):
            outcomes, changed = messages.view(OUTCOME_MESSAGE_DTYPE), messages.copy()
            is_undecided = (outcomes["kind"] == Kind.RESTORE) & ~outcomes[
                "acceptance_offset_ms"
            ].astype(bool)
            if machine.get_register("rebuilding_mask") != 0:
                changed["kind"][is_undecided] = 0
            apply(arrays, peer, view_records(changed.tobytes(), MESSAGE_DTYPE))

        with monkeypatch.context() as context:
            _wrap_function(context, state_machine, "apply_messages", apply_messages)
            original(machine, *arguments)

    _wrap_function(monkeypatch, StateMachine, "_apply_chunk", apply_chunk)


def plant_refused_replacement(monkeypatch):
    def apply_batch(original, machine, batch, time_ms):
        rows = machine.store.live_rows
        base_ids = view_records(batch.requests, REQUEST_DTYPE)["replaced_id_low"]
        _clear_inheritance(machine, np.isin(rows["id_low"], base_ids))
        return original(machine, batch, time_ms)

    _wrap_function(monkeypatch, StateMachine, "apply_batch", apply_batch)


def plant_response_before_first_entry(monkeypatch):
    def initialize(original, responses, machine):
        original(responses, machine)
        responses._suspending_number = 0

    _wrap_function(monkeypatch, EarlyResponses, "__init__", initialize)


def plant_export_before_votes(monkeypatch):
    monkeypatch.setattr(EarlyResponses, "has_inherited_holds", lambda _: False)


def plant_export_before_apply(monkeypatch):
    monkeypatch.setattr(EarlyResponses, "wait_until_applied", lambda _, callback: callback(True))


def _change_batch(monkeypatch, **fields):
    def add_batch(original, responses, batch):
        return original(responses, replace(batch, **fields))

    _wrap_function(monkeypatch, EarlyResponses, "add_batch", add_batch)


def plant_ignored_cancellation(monkeypatch):
    _change_batch(monkeypatch, requests=memoryview(b""))


def plant_ignored_directive(monkeypatch):
    _change_batch(monkeypatch, directives=[])


def plant_ignored_deferral(monkeypatch):
    monkeypatch.setattr(EarlyResponses, "block_unit", lambda _responses, _unit: None)


def plant_ignored_stream_positions(monkeypatch):
    monkeypatch.setattr(early_responses, "_continues_stream", lambda _streams, _chunk: True)


def _change_messages(monkeypatch, change_messages):
    """Give the leader's kernel changed messages, with the hashes that it expects for them."""

    def join_chunks(original, responses, batch):
        headers, messages = (records.copy() for records in original(responses, batch))
        change_messages(messages.view(REPLY_MESSAGE_DTYPE))
        words = iter(messages.view("<u8").tolist())
        for header in headers:
            stream = responses._machine.streams.outboxes.streams[header["sender"]]
            is_next = header["first_sequence"] == stream["received_sequence"]
            digest = int(stream["received_hash"] if is_next else header["previous_hash"])
            word_count = (header["end_sequence"] - header["first_sequence"]) * 6
            for _ in range(word_count):
                digest = (digest ^ next(words)) * 0x9E3779B97F4A7C15 % 2**64
                digest ^= digest >> 32
            header["running_hash"] = digest
        return tuple(view_records(each.tobytes(), each.dtype) for each in (headers, messages))

    _wrap_function(monkeypatch, EarlyResponses, "_join_chunks", join_chunks)


def plant_ignored_hash(monkeypatch):
    _change_messages(monkeypatch, lambda _messages: None)


def plant_ignored_revocation_request(monkeypatch):
    _change_messages(monkeypatch, lambda x: np.putmask(x["kind"], x["kind"] == Kind.REVOKE, 0))


def plant_ignored_no_vote(monkeypatch):
    _change_messages(monkeypatch, lambda messages: messages["reason"].fill(Reason.NONE))


def plant_ignored_grant(monkeypatch):
    _change_messages(monkeypatch, lambda messages: messages["granted_kw"].fill(0))


def _change_rows_for_batch(monkeypatch, change_rows):
    def add_batch(original, responses, batch):
        rows = responses._machine.store.live_rows
        saved = rows.copy()
        change_rows(rows)
        result = original(responses, batch)
        rows[:] = saved
        return result

    _wrap_function(monkeypatch, EarlyResponses, "add_batch", add_batch)


def plant_early_replacement(monkeypatch):
    def hide_bases(rows):
        rows["replaced_id_high"] = rows["replaced_id_low"] = 0

    _change_rows_for_batch(monkeypatch, hide_bases)


def plant_response_to_uncommitted_request(monkeypatch):
    waiters = {}

    def record_waiters(original, leader, gateway_index, payload):
        for id_low, kind, tag in view_records(payload, REQUEST_DTYPE)[
            ["id_low", "kind", "tag"]
        ].tolist():
            waiters[id_low] = kind, tag, gateway_index
        original(leader, gateway_index, payload)

    def replace_waiters(rows):
        for row in rows:
            if row["status"] == Status.PENDING and row["id_low"] in waiters:
                row["kind"], row["tag"], row["gateway_index"] = waiters[row["id_low"]]

    _wrap_function(monkeypatch, RegionLeader, "add_requests", record_waiters)
    _change_rows_for_batch(monkeypatch, replace_waiters)
