"""Serves the calls that read and change line directions, on the leader."""

import msgspec
import numpy as np
from msgspec.structs import replace

from cerise.errors import UnavailableError
from cerise.protocol import control
from cerise.protocol.codes import (
    HORIZON_INTERVAL_COUNT,
    SITE_INDEX_BITS,
    STAMP_COUNTER_BITS,
    Flag,
    Kind,
)
from cerise.protocol.records import Records, copy_prefixes, join_records
from cerise.reservations.kernels.layout import CLOSED_BIT, NO_QUOTA_KW, PAST_INTERVAL_COUNT
from cerise.reservations.kernels.scanning import Selection
from cerise.reservations.leader.bulk_work import create_directives
from cerise.reservations.leader.curtailment import create_victim_scan
from cerise.reservations.leader.leader import RegionLeader
from cerise.reservations.node.validation import check_range
from cerise.reservations.queries.curtailed_sites import CurtailedSites
from cerise.reservations.queries.scheduler import Caller, Job, Reply, Result
from cerise.reservations.records import KEY_DTYPE
from cerise.reservations.state.batch import Directive
from cerise.reservations.state.lines import FUTURE_INTERVAL_COUNT
from cerise.reservations.state.state_machine import StateMachine

_REPORTED_CHANGE_COUNT = 100
_LISTED_VICTIM_COUNT = 10_000
# An acknowledgement releases this many shifts, and is `pending` if more remain.
_MAX_ACKNOWLEDGED_COUNT = 2**17
_LEADER_CHANGED = "the leader changed; repeat the call with the same change_id"


class _Unacknowledged(msgspec.Struct):
    """How many revocations an acknowledgement covers, and the first of this region's own."""

    shift_count: int
    own_keys: Records


def serve_change(
    machine: StateMachine, leader: RegionLeader, change: control.LineChange, reply: Reply
) -> None:
    """Preview or commit a change that `check_change` has accepted."""
    if isinstance(change, control.AcknowledgeSite):
        _acknowledge_for_site(machine, leader, change, reply)
    elif not change.preview:
        lost = UnavailableError(_LEADER_CHANGED)
        leader.submit_change(change, lambda result: reply(result or lost))
    else:
        caller = Caller((None, change.direction))
        leader.queries.add_query(caller, lambda: _create_preview(machine, change), reply)


def _create_preview(machine: StateMachine, change: control.LineChange) -> Job:
    stamp = machine.get_register("stamp")
    result = machine.lines.evaluate_change(change, stamp)
    excess_kw = machine.lines.compute_excess_kw(
        change.direction, control.ChangeRecord(change, stamp)
    )
    scan = result.status == "pending" and create_victim_scan(machine, change.direction, excess_kw)

    def list_victims() -> control.ChangeResult:
        if not scan:
            return result
        victims = scan()
        listed = victims[list(control.Victim.__struct_fields__)][:_LISTED_VICTIM_COUNT].tolist()
        return replace(
            result,
            shift_count=len(victims),
            victims=tuple(control.Victim(*each) for each in listed),
        )

    return list_victims


def _acknowledge_for_site(
    machine: StateMachine, leader: RegionLeader, change: control.AcknowledgeSite, reply: Reply
) -> None:
    """Record `change`, and release the site's revoked shifts that start with its direction."""

    def submit_directives(directives: list[Directive], result: control.ChangeResult) -> None:
        """Commit one directive at a time, so that prepares do not queue behind the releases."""

        def finish_entry(outcome: control.ChangeResult | None) -> None:
            if outcome is not None and len(directives) > 1:
                submit_directives(directives[1:], result)
            else:
                reply(result if outcome else UnavailableError(_LEADER_CHANGED))

        leader.submit_change(change, finish_entry, directives[:1])

    def submit_acknowledgement(found: Result) -> None:
        if not isinstance(found, _Unacknowledged):
            reply(found)
        elif change.preview:
            reply(control.ChangeResult("applied", (), found.shift_count))
        else:
            keys = found.own_keys[:_MAX_ACKNOWLEDGED_COUNT]
            is_complete = len(keys) == len(found.own_keys)
            result = control.ChangeResult(
                "applied" if is_complete else "pending", (), found.shift_count
            )
            directives = create_directives(Kind.ACKNOWLEDGE_REVOCATION, machine.region, keys)
            submit_directives(directives, result)

    caller = Caller((change.site_key >> SITE_INDEX_BITS, None))
    leader.queries.add_query(
        caller, lambda: _create_search(machine, change), submit_acknowledgement
    )


def _create_search(machine: StateMachine, change: control.AcknowledgeSite) -> Job:
    record = machine.lines.records.get(change.change_id)
    # A repetition does not speak for later revocations.
    last_stamp = record.stamp if record else machine.get_register("stamp")
    last_stamp |= (1 << STAMP_COUNTER_BITS) - 1
    selection = Selection(
        direction=change.direction,
        site_key=change.site_key,
        start_interval=machine.lines.current_interval,
        include_settled=False,
    )
    view = machine.store.create_view(selection)

    def find_unacknowledged() -> _Unacknowledged:
        count, own_keys = 0, np.empty(0, KEY_DTYPE)
        for page in view.iterate_pages():
            is_unacknowledged = page["flags"] & Flag.UNACKNOWLEDGED.value != 0
            rows = page.compress(is_unacknowledged & (page["ended_stamp"] <= last_stamp))
            count += len(rows)
            if len(own_keys) <= _MAX_ACKNOWLEDGED_COUNT:
                keys = copy_prefixes(rows.compress(rows["source"] == machine.region), KEY_DTYPE)
                own_keys = join_records([own_keys, keys], KEY_DTYPE)
        return _Unacknowledged(count, own_keys)

    return find_unacknowledged


def report_lines(
    machine: StateMachine, sites: CurtailedSites, call: control.ListLines
) -> control.LineReport:
    current = machine.lines.current_interval
    start = current if call.start_interval is None else call.start_interval
    last = current + FUTURE_INTERVAL_COUNT
    check_range(
        "start_interval", start, current - PAST_INTERVAL_COUNT, current + HORIZON_INTERVAL_COUNT
    )
    check_range("interval_count", call.interval_count, 1, last - start)
    directions = [
        _report_direction(machine, sites, direction, start, start + call.interval_count)
        for direction in machine.lines.initial_limits_kw
    ]
    return control.LineReport(machine.get_register("log_time_ms"), start, directions)


def _report_direction(
    machine: StateMachine, sites: CurtailedSites, direction: int, start: int, end: int
) -> control.DirectionReport:
    lines = machine.lines
    cells = lines.read_cells(direction, start, end)
    owned_index = lines.ledger.owned_indexes[direction]
    records: list[control.ChangeRecord] = []
    acknowledgements: list[control.ChangeRecord] = []
    for record in lines.records.values():
        if record.change.direction == direction:
            is_acknowledgement = isinstance(record.change, control.AcknowledgeSite)
            (acknowledgements if is_acknowledgement else records).append(record)
    site_keys = []
    if lines.ledger.cells["curtailing_kw"][owned_index].any():
        site_keys = sites.list_site_keys(direction)
    quotas = enumerate(lines.ledger.quota_kw[owned_index].tolist())
    return control.DirectionReport(
        direction=direction,
        limit_kw=cells["limit_kw"].tolist(),
        booked_kw=(cells["booked_kw"] - cells["revoked_kw"]).tolist(),
        held_kw=(cells["held_kw"] + cells["revoked_kw"]).tolist(),
        closed=(cells["closed"] & CLOSED_BIT != 0).tolist(),
        quota_kw_by_operator={
            operator: quota for operator, quota in quotas if quota != NO_QUOTA_KW
        },
        changes=[
            replace(record, pending=bool(lines.find_excess(record)))
            for record in records[-_REPORTED_CHANGE_COUNT:]
        ],
        unacknowledged_site_keys=site_keys,
        unconfirmed=lines.is_unconfirmed(direction),
        recovery_epoch=lines.get_recovery_epoch(),
        acknowledgements=acknowledgements[-_REPORTED_CHANGE_COUNT:],
    )
