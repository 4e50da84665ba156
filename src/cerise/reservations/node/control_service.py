"""Serves the calls of `cerise.protocol.control` on one replica."""

import math
from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from cerise.config.alliance import Alliance
from cerise.config.recovery_command import format_recovery_command
from cerise.config.units import format_time
from cerise.errors import AuthorizationError, InputError, UnavailableError
from cerise.protocol import control
from cerise.protocol.capacity import ReadHints
from cerise.protocol.codes import INTERVAL_MS, SINK_COUNTER_BASE
from cerise.protocol.listings import is_listing_start
from cerise.raft.core.clock import MAX_TIME_ERROR_MS, UNUSABLE_CLOCK_STATES
from cerise.raft.driver.administrator_calls import describe_member
from cerise.reservations.leader.leader import RegionLeader
from cerise.reservations.node.hint_service import read_hint_table
from cerise.reservations.node.line_exports import serve_line_export
from cerise.reservations.node.line_reports import serve_line_report
from cerise.reservations.node.line_schedules import read_schedule
from cerise.reservations.node.line_service import (
    check_not_invalid,
    prepare_change,
    reply_after_commit_record,
    serve_change,
)
from cerise.reservations.node.protected_replies import add_protected_query
from cerise.reservations.node.replica import Replica
from cerise.reservations.node.sink_service import (
    authorize_sink_change,
    list_sink_names,
    restrict_sink_query,
    serve_sink_page,
)
from cerise.reservations.node.stopped_loads import report_invalid_change
from cerise.reservations.node.unconfirmed_changes import is_safe_before_confirmation
from cerise.reservations.queries.jobs import Query, create_job
from cerise.reservations.queries.paging import PageReader
from cerise.reservations.queries.scheduler import Caller, Job, Reply, Result
from cerise.reservations.state.audit_trail import get_interval
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.state.validation import check_limit_form, check_regions_restored

LeaderCall = control.ControlCall | ReadHints

_REBUILD_CAUSE = "the region is rebuilding its bookings from the other regions"
# The calls that read or release shifts. An unconfirmed log may lack their latest state.
# An offer must not change the price of such a shift.
_SHIFT_CALLS = Query | control.AcknowledgeSite | control.AttestStopped | control.OfferSink


def list_awaited_regions(replica: Replica) -> list[str]:
    """Return the names of the regions that a rebuild or a cold start awaits."""
    machine, leader = replica.machine, replica.leader
    if machine.streams.get_own_epoch() < replica.raft.epoch:
        awaited_mask = ~(1 << machine.region)
    elif leader is not None and leader.status.is_unconfirmed():
        awaited_mask = machine.recovery.unverifiable_mask or leader.cold_start.get_awaited_mask()
    else:
        awaited_mask = machine.recovery.awaited_mask
    regions = replica.alliance.topology.regions
    return [region.name for index, region in enumerate(regions) if awaited_mask >> index & 1]


def describe_cold_start(replica: Replica) -> str:
    """Return the action for a leader whose log is unconfirmed."""
    names = ", ".join(list_awaited_regions(replica)) or "every other region"
    if replica.machine.recovery.unverifiable_mask:
        command = format_recovery_command(replica.alliance, replica.machine.region)
        return (
            f"the region has restarted, and {names} cannot confirm its log after a recovery; if no "
            "replica's disk was rolled back to a copy, run `cerise node resume NODE` on one of "
            f"them, and otherwise `{command}`"
        )
    return (
        f"the region has restarted, and waits for {names} to confirm its log; start or reconnect "
        "them or, if no replica's disk was rolled back to a copy, run `cerise node resume NODE`"
    )


def describe_rollback(alliance: Alliance, region: int) -> str:
    """Return the action for a region whose log is an old copy."""
    command = format_recovery_command(alliance, region)
    return f"the region's log has lost committed entries; run `{command}`"


def handle_call(replica: Replica, call: LeaderCall, reply: Reply) -> None:
    """Call `reply` once, with the result of `call` or an error."""
    if isinstance(call, control.GetStatus):
        reply(get_status(replica))
    elif isinstance(call, control.ScanShifts):
        run_step = partial(_serve_as_leader, replica)
        PageReader(call, run_step, replica.host.get_monotonic_seconds, reply).read_page()
    else:
        _serve_as_leader(replica, call, reply)


def _serve_as_leader(replica: Replica, call: LeaderCall, reply: Reply) -> None:
    def serve_call(is_current: bool) -> None:
        try:
            if not is_current or replica.leader is None:
                raise UnavailableError("this replica is not the leader; repeat the call")
            _check_first_batch(replica)
            if replica.leader.status.is_rolled_back():
                raise UnavailableError(describe_rollback(replica.alliance, replica.machine.region))
            _serve_call(replica, replica.leader, call, reply)
        except (AuthorizationError, InputError, UnavailableError) as error:
            reply(error)

    replica.raft.request_read(serve_call)


def _check_first_batch(replica: Replica) -> None:
    """Until its first batch, a region's state shows neither its configuration nor a recovery."""
    if replica.machine.streams.get_own_epoch() < replica.raft.epoch:
        cause = _REBUILD_CAUSE
    elif replica.machine.configuration.revision < 0:
        cause = "the region is starting"
    else:
        return
    if replica.raft.get_clock_state() == "unknown":
        cause += ", and its time is not confirmed yet (see `cerise node status` on its replicas)"
    raise UnavailableError(f"{cause}; repeat the call")


def _find_rejection_cause(replica: Replica) -> str:
    if not replica.host.has_free_disk:
        return "disk_full"
    if replica.leader is not None and replica.leader.status.is_rolled_back():
        return "rolled_back"
    if replica.leader is not None and replica.leader.status.clock_state in UNUSABLE_CLOCK_STATES:
        return "clock"
    if replica.leader is not None and replica.leader.status.is_unconfirmed():
        return "cold_start"
    if replica.leader is not None and replica.leader.is_overloaded():
        return "overloaded"
    if replica.leader is not None and replica.leader.status.awaits_old_lease():
        return "rebuilding"
    return "rebuilding" if replica.machine.get_register("rebuilding_mask") != 0 else ""


def _find_action(replica: Replica, rejection_cause: str) -> str:
    if rejection_cause == "rolled_back":
        return describe_rollback(replica.alliance, replica.machine.region)
    if rejection_cause == "cold_start":
        return describe_cold_start(replica)
    if rejection_cause == "rebuilding" and (names := list_awaited_regions(replica)):
        return f"the rebuild waits for {', '.join(names)}; if this lasts, start or reconnect them"
    command = format_recovery_command(replica.alliance, replica.machine.region)
    return str(describe_member(replica.raft, command)["action"] or "")


def _get_round_trip_ms(replica: Replica, peer: int) -> int:
    seconds = float(replica.peers.arrays.channels["round_trip_seconds"][peer])
    return round(1000 * seconds) if 0 < seconds < math.inf else 0


def get_status(replica: Replica) -> control.ReplicaStatus:
    machine = replica.machine
    topology = replica.alliance.topology
    rejection_cause = _find_rejection_cause(replica)
    return control.ReplicaStatus(
        is_leader=replica.leader is not None,
        is_recovering=replica.raft.is_recovering,
        term=replica.raft.term,
        applied_index=replica.applied_index,
        log_time_ms=machine.get_register("log_time_ms"),
        accepted_count=machine.get_register("accepted_count"),
        refused_count=machine.get_register("refused_count"),
        open_count=machine.get_register("open_count"),
        rejection_cause=rejection_cause,
        action=_find_action(replica, rejection_cause),
        has_leader=replica.raft.leader_slot is not None,
        streams=[
            control.StreamStatus(
                peer,
                replica.peers.count_backlog(peer),
                replica.peers.is_reachable(peer),
                peer in machine.streams.halted_regions,
                _get_round_trip_ms(replica, peer),
            )
            for peer in replica.peers.channel_peers
        ],
        unconfirmed_lines=[
            topology.get_direction(direction).line_name
            for direction in machine.lines.initial_limits_kw
            if topology.has_counter(direction) and machine.lines.is_unconfirmed(direction)
        ],
    )


def _serve_call(replica: Replica, leader: RegionLeader, call: LeaderCall, reply: Reply) -> None:
    machine = replica.machine
    if leader.status.detect_rollback():
        raise UnavailableError(
            "another region has seen entries that this leader lacks; repeat the call, and see "
            "`cerise node status` if this persists"
        )
    is_listing = isinstance(call, control.ListLines) and call.include_directions
    is_listing |= isinstance(call, control.ReadSchedule | control.ListSinks)
    if (
        is_listing or isinstance(call, ReadHints | _SHIFT_CALLS)
    ) and leader.status.is_unconfirmed():
        raise UnavailableError(describe_cold_start(replica))
    if isinstance(call, control.ListLines):
        if call.include_directions:
            _check_rebuilt(machine, "call")
        serve_line_report(machine, leader, call, reply)
    elif isinstance(call, ReadHints):
        _check_rebuilt(machine, "call")
        reply(read_hint_table(machine, leader))
    elif isinstance(call, control.ReadSchedule):
        _check_rebuilt(machine, "call")
        reply(read_schedule(machine, call))
    elif isinstance(call, control.ListSinks):
        _check_rebuilt(machine, "call")
        serve_sink_page(machine, leader, call, reply)
    elif isinstance(call, control.ListSinkNames):
        reply(list_sink_names(machine))
    elif isinstance(call, Query):
        _check_rebuilt(machine, "call" if isinstance(call, control.ReadEvents) else "export")
        call = restrict_sink_query(machine, call)
        # A listing shows an undecided shift as such, and the event feed reports it later.
        is_export = not isinstance(call, control.ListShifts | control.ReadEvents)
        if is_export and leader.has_inherited_holds():
            raise UnavailableError(
                "the region's new leader awaits votes on shifts that may have been accepted; "
                "repeat the export once the other regions are reachable"
            )

        def add_query(prepare_job: Callable[[], Job]) -> None:
            caller = _identify_caller(call.filter)._replace(starts_listing=is_listing_start(call))
            # The result may show an acceptance whose response still waits.
            delayed_reply = partial(reply_after_commit_record, leader, reply)
            add_protected_query(machine, leader, caller, call, delayed_reply, prepare_job)

        if is_export and call.filter.direction is not None:
            serve_line_export(machine, leader, call, add_query, reply)
        else:
            add_query(lambda: create_job(machine, call, leader.status.update_leased_timestamp()))
    elif isinstance(call, control.LineChange):
        if leader.status.clock_state in UNUSABLE_CLOCK_STATES:
            raise UnavailableError(
                f"the region's time is {leader.status.clock_state}; see `cerise node status`"
            )
        # A repetition must equal the change in the audit trail.
        change = authorize_sink_change(machine, replace(call, region_count=0))
        # Until then a limit would be reported as in force although bookings yet to be restored
        # exceed it, and a change that depends on unrestored settings would be recorded as invalid.
        _check_rebuilt(machine, "change")
        check_regions_restored(call, machine)
        if isinstance(change, control.LimitSetting):
            check_limit_form(change)
        if isinstance(change, control.LimitSetting) and change.caller_time_ms != 0:
            _check_caller_time(leader.status.get_time_ms(), change)
            reply = partial(_reply_in_caller_time, machine, change, reply)
            change = replace(change, caller_time_ms=0)
        if leader.status.is_unconfirmed() and not change.preview:
            if not is_safe_before_confirmation(change, machine.lines, leader):
                raise UnavailableError(
                    f"{describe_cold_start(replica)}; until then it takes no document, and a "
                    "change only with a new default change_id, so run the command again; a limit's "
                    "future start and its end must be multiples of 5 minutes"
                )
            reply = partial(_reply_before_confirmation, reply)
        check_not_invalid(machine, leader, change)
        try:
            change = prepare_change(machine, leader, change)
        except InputError as error:
            if leader.status.is_unconfirmed() and not change.preview:
                # An old copy of the log may lack the settings that make the change valid.
                raise UnavailableError(f"{error}; {describe_cold_start(replica)}") from None
            report_invalid_change(machine, leader, change, error, reply)
            return
        serve_change(machine, leader, change, reply)


def _check_caller_time(time_ms: int, change: control.LimitSetting) -> None:
    """Refuse a limit for an interval that has passed in the region but not for the caller.

    The limit would not reach that interval's shifts, and would still be reported as applied.
    """
    caller_interval = (change.caller_time_ms + MAX_TIME_ERROR_MS) // INTERVAL_MS
    if max(change.start_interval or 0, caller_interval) < time_ms // INTERVAL_MS:
        raise UnavailableError(
            f"the region's time, {format_time(time_ms / 1000)}, is "
            f"{(time_ms - change.caller_time_ms) // 1000} s ahead of the caller's clock; correct "
            "the wrong one or, if the region is right, pass its time as the start"
        )


def _reply_in_caller_time(
    machine: StateMachine, change: control.LimitSetting, reply: Reply, result: Result
) -> None:
    """Reply `pending` while the caller's clock is in an interval that `change` has missed."""
    record = None if change.preview else machine.lines.records.get(change.change_id)
    if record and isinstance(result, control.ChangeResult) and result.status == "applied":
        first_interval = max(change.start_interval or 0, change.caller_time_ms // INTERVAL_MS)
        if first_interval < get_interval(record.timestamp):
            result = replace(result, status="pending")
    reply(result)


def _reply_before_confirmation(reply: Reply, result: Result) -> None:
    """A log that may be an old copy can lack running shifts, so no change is in force yet."""
    if isinstance(result, control.ChangeResult) and result.status == "applied":
        result = replace(result, status="pending")
    reply(result)


def _check_rebuilt(machine: StateMachine, action: str) -> None:
    if machine.get_register("rebuilding_mask") != 0:
        raise UnavailableError(f"{_REBUILD_CAUSE}; repeat the {action}")


def _identify_caller(shift_filter: control.ShiftFilter) -> Caller:
    """The owner of a line or sink chooses the filter's operator and site, so they may be anyone.

    A gateway of release 0.5.0 sets `caller_index` only for a sink.
    """
    operator_index, caller_index = shift_filter.operator_index, shift_filter.caller_index
    if operator_index is not None and caller_index in (None, operator_index):
        return Caller((operator_index, None), shift_filter.site_key)
    if (shift_filter.direction or 0) >= SINK_COUNTER_BASE:
        return Caller((caller_index, None))
    return Caller((None, shift_filter.direction))
