"""Lists a region's sinks and authorizes the calls about them, on the leader.

No manifest has the sinks, so a gateway cannot tell their owners.
"""

from typing import TypeVar

import numpy as np
from msgspec.structs import replace

from cerise.errors import AuthorizationError, InputError
from cerise.protocol import control
from cerise.protocol.codes import SINK_COUNTER_BASE
from cerise.reservations.leader.leader import RegionLeader
from cerise.reservations.node.line_reports import check_window, read_any_cells
from cerise.reservations.queries.curtailed_sites import CurtailedSites
from cerise.reservations.queries.jobs import Query
from cerise.reservations.queries.loop_tasks import LoopTask
from cerise.reservations.queries.scheduler import Reply
from cerise.reservations.state.line_settings import PRICE_SUBJECT
from cerise.reservations.state.sink_offers import read_prices
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.table.layout import HINTED_INTERVAL_COUNT

# It keeps a page's work near a millisecond.
_PAGE_SINK_COUNT = 8

_Query = TypeVar("_Query", bound=Query)


def authorize_sink_change(machine: StateMachine, change: control.LineChange) -> control.LineChange:
    """Return `change` without its caller, or raise unless that may make it."""
    caller_index, sink = change.caller_index, machine.lines.settings.sinks.get(change.direction)
    if change.direction < SINK_COUNTER_BASE:
        return replace(change, caller_index=None)
    if caller_index is None:
        raise InputError("caller_index is missing; upgrade the gateway")
    if isinstance(change, control.OfferSink):
        # An offer of another operator's sink is invalid.
        return replace(change, caller_index=None, owner_index=caller_index)
    if sink is not None and sink.owner_index != caller_index:
        raise AuthorizationError(
            f"sink {sink.name} belongs to another operator; use its token with role=control"
        )
    return replace(change, caller_index=None)


def restrict_sink_query(machine: StateMachine, call: _Query) -> _Query:
    """Narrow a query of a sink to the caller's own shifts, unless the caller owns the sink."""
    shift_filter = call.filter
    is_settlement = isinstance(call, control.SettleSinks)
    if (shift_filter.direction or 0) < SINK_COUNTER_BASE and not is_settlement:
        return call
    if (shift_filter.direction or 0) < SINK_COUNTER_BASE or shift_filter.caller_index is None:
        raise InputError("filter.direction must be a sink, and the gateway must set caller_index")
    sink = machine.lines.settings.sinks.get(shift_filter.direction or 0)
    if sink is None and shift_filter.direction != SINK_COUNTER_BASE:
        raise InputError("the sink is unknown in this region; see `cerise sink list`")
    caller_index = shift_filter.caller_index
    if not is_settlement and (sink is None or sink.owner_index != caller_index):
        return replace(call, filter=replace(shift_filter, operator_index=caller_index))
    if shift_filter.operator_index == caller_index:
        return call
    # A settlement covers several sinks, and omits the shifts of other operators in others' sinks.
    if is_settlement and (shift_filter.operator_index, shift_filter.site_key) != (None, None):
        raise AuthorizationError(
            "a settlement cannot select another operator's shifts; omit filter.operator_index and "
            "filter.site_key"
        )
    # A refusal has booked nothing, and has the power that its job requested.
    return replace(call, filter=replace(shift_filter, include_refused=False))


def list_sink_names(machine: StateMachine) -> control.SinkNames:
    settings_by_region = machine.line_replication.copies | {machine.region: machine.lines.settings}
    return control.SinkNames(
        {
            region: [sink.name for sink in settings.sinks.values()]
            for region, settings in settings_by_region.items()
        }
    )


def serve_sink_page(
    machine: StateMachine, leader: RegionLeader, call: control.ListSinks, reply: Reply
) -> None:
    def read_page() -> LoopTask:
        yield from leader.curtailed_sites.await_scan(call.include_sites)
        return report_sinks(machine, leader.curtailed_sites, call)

    leader.listings.add_task(
        (call.include_sites, "sinks", call.caller_index), call, read_page(), reply
    )


def report_sinks(
    machine: StateMachine, sites: CurtailedSites, call: control.ListSinks
) -> control.SinkPage:
    start = check_window(machine, call.start_interval, call.interval_count)
    names = sorted(
        (sink.name, counter)
        for counter, sink in machine.lines.settings.sinks.items()
        if sink.name >= call.first_name and machine.lines.is_bookable(sink, call.caller_index)
    )
    reports = []
    for _, counter in names[:_PAGE_SINK_COUNT]:
        sink = machine.lines.settings.sinks[counter]
        is_owner = sink.owner_index == call.caller_index
        reports.append(
            control.SinkReport(
                sink.name,
                sink.owner_index,
                sink.operator_indexes,
                sink.contract,
                _list_periods(machine, counter, start, start + call.interval_count, is_owner),
                machine.lines.is_unconfirmed(counter),
                machine.lines.get_recovery_epoch(),
                sites.list_site_keys(counter) if call.include_sites and is_owner else [],
            )
        )
    next_name = names[_PAGE_SINK_COUNT][0] if len(names) > _PAGE_SINK_COUNT else None
    return control.SinkPage(reports, next_name)


def _list_periods(
    machine: StateMachine, counter: int, start: int, end: int, is_owner: bool
) -> list[control.SinkPeriod]:
    cells = read_any_cells(machine, counter, start, end)
    prices = read_prices(machine.lines.settings, counter, start, end)
    values = np.column_stack([cells["limit_kw"], cells["booked_kw"] + cells["held_kw"], prices])
    if not is_owner:
        # A buyer sees no price that a later offer can raise, or that a recovery can undo.
        values[max(machine.lines.current_interval + HINTED_INTERVAL_COUNT - start, 0) :] = 0
        for step in machine.lines.settings.list_steps(counter, PRICE_SUBJECT, start, end):
            if not machine.line_replication.is_stored(step.version):
                values[max(step.start - start, 0) : step.end - start] = 0
    firsts = np.flatnonzero(np.append(True, (values[1:] != values[:-1]).any(axis=1)))
    table = np.column_stack([start + firsts, np.append(start + firsts[1:], end), values[firsts]])
    return [control.SinkPeriod(*row) for row in table[table[:, 2:4].any(axis=1)].tolist()]
