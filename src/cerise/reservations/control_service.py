"""Serves the calls of `cerise.protocol.control` on one replica."""

import struct
from collections.abc import Callable

import msgspec
import numpy as np

from cerise.errors import CeriseError, InputError, UnavailableError
from cerise.protocol import control
from cerise.protocol.codes import HORIZON_INTERVAL_COUNT, Flag
from cerise.protocol.records import (
    SHIFT_DTYPE,
    view_bytes,
)
from cerise.reservations.events import read_events
from cerise.reservations.kernels.layout import CLOSED_BIT, NO_QUOTA_KW, PAST_INTERVAL_COUNT
from cerise.reservations.kernels.scanning import ANY, MAX_INTEGER, REFUSED_MASK, Selection
from cerise.reservations.kernels.source_times import move_times_to_stamps
from cerise.reservations.lines import FUTURE_INTERVAL_COUNT
from cerise.reservations.records import (
    convert_to_public,
    encode_terms,
)
from cerise.reservations.replica import Replica
from cerise.reservations.state_machine import StateMachine
from cerise.reservations.store.sealed_file import MIN_KEY, Key
from cerise.reservations.store.view import StoreView, select_rows
from cerise.reservations.validation import check_change, check_range

Reply = Callable[[msgspec.Struct | CeriseError], None]

_CURSOR = struct.Struct(">QQIB")
_REPORTED_CHANGE_COUNT = 100


def handle_call(replica: Replica, call: control.ControlCall, reply: Reply) -> None:
    """Call `reply` once, with the result of `call` or an error."""
    if isinstance(call, control.GetStatus):
        reply(get_status(replica))
        return

    def handle_read_index(is_current: bool) -> None:
        try:
            if (
                not is_current
                or replica.leader is None
                or replica.machine.configuration.revision < 0
                # Until its first batch, a recovered region's state does not show the recovery.
                or replica.machine.streams.get_own_epoch() < replica.raft.epoch
            ):
                raise UnavailableError("this replica is not the leader; repeat the call")
            _serve_call(replica, call, reply)
        except (InputError, UnavailableError) as error:
            reply(error)

    replica.raft.request_read(handle_read_index)


def get_status(replica: Replica) -> control.ReplicaStatus:
    machine = replica.machine
    now = replica.host.get_monotonic_seconds()
    channels = {} if replica.leader is None else replica.leader.channels
    topology = replica.alliance.topology
    return control.ReplicaStatus(
        is_leader=replica.leader is not None,
        is_recovering=replica.raft.is_recovering,
        term=replica.raft.term,
        applied_index=replica.applied_index,
        log_time_ms=machine.get_register("log_time_ms"),
        accepted_count=machine.get_register("accepted_count"),
        refused_count=machine.get_register("refused_count"),
        open_count=machine.get_register("open_count"),
        streams=[
            control.StreamStatus(
                peer,
                channel.backlog_count,
                channel.is_reachable(now),
                peer in machine.streams.halted_regions,
            )
            for peer, channel in channels.items()
        ],
        unconfirmed_lines=[
            topology.get_direction(direction).line_name
            for direction in machine.lines.initial_limits_kw
            if direction < topology.direction_count and machine.lines.is_unconfirmed(direction)
        ],
    )


def _serve_call(replica: Replica, call: control.ControlCall, reply: Reply) -> None:
    machine = replica.machine
    stamp = machine.get_register("stamp")
    if isinstance(call, control.ListLines):
        reply(_report_lines(machine, call))
    elif isinstance(call, control.ScanShifts):
        _check_rebuilt(machine, "export")
        start_key = _decode_cursor(call.cursor)
        selection = _create_selection(machine, call.filter)._replace(
            min_id_time_ms=start_key[0] >> 16
        )
        if isinstance(call, control.ListShifts):
            start_interval = max(selection.start_interval, machine.lines.current_interval)
            selection = selection._replace(include_released=False, start_interval=start_interval)
        view = machine.store.create_view(selection)
        replica.host.run_job("queries", lambda: _read_shift_page(view, start_key), reply)
    elif isinstance(call, control.ReadEvents):
        check_range("cursor", call.cursor, 0, MAX_INTEGER)
        _check_rebuilt(machine, "call")
        after_stamp = stamp if call.cursor is None else call.cursor
        view = machine.store.create_view(
            _create_selection(machine, call.filter)._replace(after_stamp=after_stamp)
        )
        replica.host.run_job("queries", lambda: read_events(view, stamp), reply)
    elif isinstance(call, control.LineChange) and replica.leader is not None:
        check_change(call, machine.lines)
        # A limit would be reported as in force although bookings yet to be restored exceed it.
        _check_rebuilt(machine, "change")
        if call.preview:
            reply(machine.lines.evaluate_change(call, stamp))
        else:
            lost = UnavailableError("the leader changed; repeat the call with the same change_id")
            replica.leader.submit_change(call, lambda result: reply(result or lost))


def _check_rebuilt(machine: StateMachine, action: str) -> None:
    if machine.get_register("rebuilding_mask") != 0:
        raise UnavailableError(
            f"the region is rebuilding its bookings from the other regions; repeat the {action}"
        )


def _create_selection(machine: StateMachine, shift_filter: control.ShiftFilter) -> Selection:
    conditions = {}
    for name in ("operator_index", "site_key", "direction", "start_interval", "end_interval"):
        value = getattr(shift_filter, name)
        check_range(name, value, 0, 2**32)
        if value is not None:
            conditions[name] = value
    return machine.select_retained()._replace(
        source=machine.region if shift_filter.direction is None else ANY,
        status_mask=ANY if shift_filter.include_refused else ~REFUSED_MASK,
        **conditions,
    )


def _decode_cursor(cursor: bytes) -> Key:
    if len(cursor) not in (0, _CURSOR.size):
        raise InputError(f"cursor has {len(cursor)} bytes; pass the next_cursor of the last page")
    return _CURSOR.unpack(cursor) if cursor else MIN_KEY


def _read_shift_page(view: StoreView, start_key: Key) -> control.ShiftPage:
    rows, next_key = view.read_page(start_key)
    move_times_to_stamps(rows)
    cursor = b"" if next_key is None else _CURSOR.pack(*next_key)
    shifts = bytes(view_bytes(convert_to_public(rows, SHIFT_DTYPE)))
    return control.ShiftPage(shifts, cursor, next_key is not None, encode_terms(rows))


def _report_lines(machine: StateMachine, call: control.ListLines) -> control.LineReport:
    current = machine.lines.current_interval
    start = current if call.start_interval is None else call.start_interval
    last = current + FUTURE_INTERVAL_COUNT
    check_range(
        "start_interval", start, current - PAST_INTERVAL_COUNT, current + HORIZON_INTERVAL_COUNT
    )
    check_range("interval_count", call.interval_count, 1, last - start)
    directions = [
        _report_direction(machine, direction, start, start + call.interval_count)
        for direction in machine.lines.initial_limits_kw
    ]
    return control.LineReport(machine.get_register("log_time_ms"), start, directions)


def _report_direction(
    machine: StateMachine, direction: int, start: int, end: int
) -> control.DirectionReport:
    lines = machine.lines
    cells = lines.read_cells(direction, start, end)
    owned_index = lines.ledger.owned_indexes[direction]
    records = [record for record in lines.records.values() if record.change.direction == direction]
    site_keys = []
    if lines.ledger.cells["curtailing_kw"][owned_index].any():
        rows = select_rows(
            machine.store.live_rows, Selection(direction=direction, include_settled=False)
        )
        site_keys = np.unique(rows["site_key"][rows["flags"] & Flag.CURTAILING.value != 0]).tolist()
    quotas = enumerate(lines.ledger.quota_kw[owned_index].tolist())
    return control.DirectionReport(
        direction=direction,
        limit_kw=cells["limit_kw"].tolist(),
        booked_kw=cells["booked_kw"].tolist(),
        held_kw=cells["held_kw"].tolist(),
        closed=(cells["closed"] & CLOSED_BIT != 0).tolist(),
        quota_kw_by_operator={
            operator: quota for operator, quota in quotas if quota != NO_QUOTA_KW
        },
        changes=[
            msgspec.structs.replace(record, pending=bool(lines.find_excess(record)))
            for record in records[-_REPORTED_CHANGE_COUNT:]
        ],
        unacknowledged_site_keys=site_keys,
        unconfirmed=lines.is_unconfirmed(direction),
        recovery_epoch=lines.get_recovery_epoch(),
    )
