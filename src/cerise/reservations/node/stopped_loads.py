"""Serves the two declarations that a site has stopped its revoked shifts, on the leader.

The site's operator acknowledges, which releases every line. A line's owner attests, which frees
only its own.
"""

from collections.abc import Callable
from functools import partial
from itertools import islice

import msgspec
import numpy as np
from msgspec.structs import astuple, replace

from cerise.config.version_rules import applies_version_7_rules
from cerise.errors import InputError, UnavailableError
from cerise.protocol import control
from cerise.protocol.codes import SITE_INDEX_BITS, TIMESTAMP_COUNTER_BITS, Flag, Kind, Status
from cerise.protocol.records import Records
from cerise.reservations.leader.background_scans import create_commands
from cerise.reservations.leader.declarations import (
    STEP_PAGE_COUNT,
    order_revocations,
    select_open_shifts,
)
from cerise.reservations.leader.leader import RegionLeader
from cerise.reservations.node.line_receipts import (
    LEADER_CHANGED,
    MAX_PEER_WAIT_TICK_COUNT,
    RECORD_DROPPED,
    reply_after_receipts,
)
from cerise.reservations.node.protected_replies import wait_for_protection
from cerise.reservations.queries.protection import create_protection_check
from cerise.reservations.queries.scheduler import Caller, Job, Reply, Result
from cerise.reservations.records import join_rows
from cerise.reservations.state.audit_trail import is_withdrawal
from cerise.reservations.state.batch import LeaderCommand
from cerise.reservations.state.outcome_queue import mark_unprotected_rows
from cerise.reservations.state.refused_limits import INVALID_EXCESS
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.store.sealed_file import MIN_KEY, Key, get_key
from cerise.reservations.table.layout import OUTCOME_DTYPE
from cerise.reservations.table.scanning import ANY, Selection

# A call commits commands for at most this many shifts, and is `pending` if more remain.
_MAX_COMMAND_KEY_COUNT = 2**17
LISTED_SHIFT_COUNT = 10_000
_UNSTORED_WITHDRAWAL = "too few other regions store the withdrawal; repeat the call"

_Declaration = control.AcknowledgeSite | control.AttestStopped


class _Unacknowledged(msgspec.Struct):
    """How many revocations a declaration covers, and the first of those from selected sources."""

    shift_count: int
    rows: Records
    # Those that this region has curtailed and their source has yet to revoke, and the region's
    # own revocations that no other region has.
    unrevoked_count: int
    # Whether a source may have revoked another shift, in a message that this region lacks.
    is_outdated: bool
    # Those that were revoked too close to the first call to tell whether it covers them.
    uncovered_rows: Records
    # Where the search continues, or None if it has read all.
    next_key: Key | None


def _create_empty_result(start_key: Key) -> _Unacknowledged:
    return _Unacknowledged(0, join_rows([]), 0, False, join_rows([]), start_key)


def describe_shifts(shifts: Records) -> tuple[control.Victim, ...]:
    listed = shifts[list(control.Victim.__struct_fields__)][:LISTED_SHIFT_COUNT].tolist()
    return tuple(control.Victim(*each) for each in listed)


def report_invalid_change(
    machine: StateMachine,
    leader: RegionLeader,
    change: control.LineChange,
    error: InputError,
    reply: Reply,
) -> None:
    """Reply with `error` once no later state of the region can admit a copy of `change`.

    A withdrawal also supersedes other changes, so it is unavailable until enough peers store it.
    """

    def handle_commit(is_committed: bool) -> None:
        if not is_committed:
            reply(UnavailableError(LEADER_CHANGED))
        elif is_withdrawal(change) and applies_version_7_rules(machine.entry_version):
            result = control.ChangeResult("applied")
            reply_after_receipts(machine, leader, change, handle_receipts, result)
        else:
            reply(error)

    def handle_receipts(result: Result) -> None:
        is_stored = isinstance(result, control.ChangeResult) and result.status == "applied"
        reply(error if is_stored else UnavailableError(_UNSTORED_WITHDRAWAL))

    if change.preview:
        reply(error)
    elif machine.lines.find_refusal(change) == INVALID_EXCESS:
        handle_commit(is_committed=True)
    else:
        leader.commands.submit_invalid_change(change, handle_commit)


def acknowledge_for_site(
    machine: StateMachine, leader: RegionLeader, change: control.AcknowledgeSite, reply: Reply
) -> None:
    """Record `change`, and release the site's revoked shifts that start with its direction."""

    def submit_acknowledgement(found: _Unacknowledged) -> None:
        rows = found.rows[:_MAX_COMMAND_KEY_COUNT]
        result = _create_result(found, is_complete=len(rows) == len(found.rows))
        commands = create_commands(Kind.ACKNOWLEDGE_REVOCATION, machine.region, rows)
        _commit_commands(leader, change, commands, partial(await_protection, result), reply)

    def await_protection(result: Result) -> None:
        # A repetition or preview no longer finds the shifts that an earlier call has released.
        if not isinstance(result, control.ChangeResult):
            reply(result)
            return
        selection = Selection(site_key=change.site_key, direction=change.direction)
        wait_for_protection(
            leader,
            create_protection_check(machine, selection, includes_revocations=False),
            MAX_PEER_WAIT_TICK_COUNT,
            lambda is_done: await_receipts(
                result if is_done else replace(result, status="pending")
            ),
        )

    def await_receipts(result: control.ChangeResult) -> None:
        # If the change has released nothing, no protected outcome shows that a peer has its record.
        if change.preview:
            reply(result)
        else:
            reply_after_receipts(machine, leader, change, reply, result)

    _search_shifts(
        machine, leader, change, 1 << machine.region, submit_acknowledgement, await_protection
    )


def attest_for_site(
    machine: StateMachine, leader: RegionLeader, change: control.AttestStopped, reply: Reply
) -> None:
    """Call `_attest_shifts` once the revocations of the peers that can report them are applied."""

    def check_progress(tick_count: int, is_leading: bool) -> None:
        complete_ms_by_source = leader.find_lagging_peers(start_seconds)
        if not is_leading:
            reply(UnavailableError(LEADER_CHANGED))
        elif tick_count < MAX_PEER_WAIT_TICK_COUNT and any(
            map(leader.peers.may_catch_up, complete_ms_by_source)
        ):
            leader.call_at_next_tick(partial(check_progress, tick_count + 1))
        else:
            key = "\nattestation" + msgspec.json.encode(change).decode()
            if reply_to_all := leader.queries.share_result(key, reply):
                _attest_shifts(
                    machine, leader, change, complete_ms_by_source, tick_count, reply_to_all
                )

    start_seconds = leader.get_monotonic_seconds()
    if change.change_id in machine.lines.settings.trail.completed_ids:
        reply_after_receipts(machine, leader, change, reply, control.ChangeResult("applied"))
    else:
        check_progress(0, is_leading=True)


def _attest_shifts(
    machine: StateMachine,
    leader: RegionLeader,
    change: control.AttestStopped,
    complete_ms_by_source: dict[int, float],
    waited_tick_count: int,
    reply: Reply,
) -> None:
    """Record `change`, and have the source of each covered shift free the direction."""

    def submit_attestation(found: _Unacknowledged) -> None:
        rows, commands = found.rows[:_MAX_COMMAND_KEY_COUNT], []
        for source in np.unique(rows["source"]).tolist():
            source_rows = rows.compress(rows["source"] == source)
            commands += create_commands(Kind.ATTEST, source, source_rows)
        # Another source commits only after this region has, so a repetition reports its shifts.
        own_count = np.count_nonzero(rows["source"] == machine.region)
        is_complete = int(own_count) == found.shift_count and not found.unrevoked_count
        result = _create_result(found, is_complete=is_complete)
        if is_complete and len(found.uncovered_rows) > 0:
            victims = describe_shifts(found.uncovered_rows)
            result = control.ChangeResult("pending", (), found.shift_count, victims)
        _commit_commands(leader, change, commands, partial(report_result, result), reply)

    def report_result(result: control.ChangeResult) -> None:
        if result.status == "applied" and change.change_id in machine.lines.records:
            machine.lines.settings.trail.completed_ids.add(change.change_id)
        reply_after_receipts(machine, leader, change, reply, result, waited_tick_count)

    # Repetitions must not fill the outbox of an unreachable source, which has the first request.
    is_repetition = change.change_id in machine.lines.records
    source_mask = ~machine.get_register("unreachable_mask") if is_repetition else ANY
    _search_shifts(
        machine, leader, change, source_mask, submit_attestation, reply, complete_ms_by_source
    )


def _create_result(found: _Unacknowledged, *, is_complete: bool) -> control.ChangeResult:
    is_complete = is_complete and not found.is_outdated
    result = control.ChangeResult("applied" if is_complete else "pending", (), found.shift_count)
    return replace(result, has_more_shifts=found.next_key is not None)


def _commit_commands(
    leader: RegionLeader,
    change: _Declaration,
    commands: list[LeaderCommand],
    handle_commit: Callable[[], None],
    reply: Reply,
) -> None:
    """Commit one command at a time, so that prepares do not queue behind the releases."""
    remaining = iter(commands)

    def submit_next(is_committed: bool) -> None:
        if not is_committed:
            reply(UnavailableError(LEADER_CHANGED))
        elif (command := next(remaining, None)) is not None:
            leader.commands.submit_command(command, submit_next)
        else:
            handle_commit()

    if commands:
        # The change commits with the first command, or earlier if that waits for its rows.
        leader.commands.submit_change(change, lambda _result: None)
        submit_next(is_committed=True)
    else:
        leader.commands.submit_change(change, lambda result: submit_next(result is not None))


def _search_shifts(
    machine: StateMachine,
    leader: RegionLeader,
    change: _Declaration,
    source_mask: int,
    handle_shifts: Callable[[_Unacknowledged], None],
    reply: Reply,
    complete_ms_by_source: dict[int, float] | None = None,
) -> None:
    """Pass the shifts that `change` covers to `handle_shifts`. Reply to an error or a preview.

    A repetition stops once it has more than one call commits, and the next one continues there.
    """

    def start_step(found: _Unacknowledged, is_from_start: bool) -> None:
        # A source's delayed revocation could turn up among the shifts that were already read.
        lagging = complete_ms_by_source if found.next_key == MIN_KEY else None
        create_search = partial(_create_search, machine, change, source_mask, lagging, found)
        leader.queries.add_query(caller, create_search, partial(finish_step, is_from_start))

    def finish_step(is_from_start: bool, found: Result) -> None:
        if not isinstance(found, _Unacknowledged):
            reply(found)
            return
        has_surplus = len(found.rows) > _MAX_COMMAND_KEY_COUNT
        if found.next_key is not None and not (has_surplus and is_repetition):
            start_step(found, is_from_start)
        elif change.preview:
            reply(_create_result(found, is_complete=found.unrevoked_count == 0))
        elif has_surplus:
            next_key = get_key(found.rows[_MAX_COMMAND_KEY_COUNT])
            leader.declaration_cursors[change.change_id] = next_key
            handle_shifts(found if is_from_start else replace(found, next_key=next_key))
        elif is_from_start:
            handle_shifts(found)
        else:
            start_step(_create_empty_result(MIN_KEY), is_from_start=True)

    if isinstance(change, control.AcknowledgeSite):
        caller = Caller((change.site_key >> SITE_INDEX_BITS, None))
    else:
        caller = Caller((None, change.direction))
    is_repetition = change.change_id in machine.lines.records
    start_key = leader.declaration_cursors.pop(change.change_id, MIN_KEY)
    start_step(_create_empty_result(start_key), is_from_start=start_key == MIN_KEY)


def _create_search(
    machine: StateMachine,
    change: _Declaration,
    source_mask: int,
    complete_ms_by_source: dict[int, float] | None = None,
    previous: _Unacknowledged | None = None,
) -> Job:
    """Return the step that adds to `previous`.

    `complete_ms_by_source` is a result of `RegionLeader.find_lagging_peers`.
    """
    previous = previous or _create_empty_result(MIN_KEY)
    if machine.lines.is_dropped(change):
        raise UnavailableError(RECORD_DROPPED)
    record = machine.lines.records.get(change.change_id)
    # A repetition does not speak for later revocations, unless their curtailment came before.
    last_timestamp = record.timestamp if record else machine.get_register("timestamp")
    selection, region = select_open_shifts(machine, change.direction), machine.region
    tested_flags, outcomes = Flag.UNACKNOWLEDGED, np.empty(0, OUTCOME_DTYPE)
    if isinstance(change, control.AcknowledgeSite):
        # A preview finds the lines that the shifts hold, whose owners get an audit entry.
        source = ANY if change.preview else machine.region
        selection = selection._replace(site_key=change.site_key, source=source)
    else:
        tested_flags |= Flag.ATTESTED
        # A recovery would book such a shift again, beside those that have taken its capacity.
        outcomes = machine.unprotected.list_outcomes()
        selection = selection._replace(operator_index=change.operator_index)
        if change.site_index is not None:
            site_key = change.operator_index << SITE_INDEX_BITS | change.site_index
            selection = selection._replace(site_key=site_key)
    view = machine.store.create_open_view(selection)
    status_mask = 1 << Status.PENDING | 1 << Status.ACCEPTED
    revocable = selection._replace(include_settled=True, status_mask=status_mask)
    outdated_views = [
        machine.store.create_view(revocable._replace(source=source))
        for source, time_ms in (complete_ms_by_source or {}).items()
        if time_ms <= last_timestamp >> TIMESTAMP_COUNTER_BITS
    ]

    def find_unacknowledged() -> _Unacknowledged:
        shift_count, found_rows, unrevoked_count, is_outdated, uncovered_rows, next_key = astuple(
            previous
        )
        for page, next_key in islice(view.iterate_ranges(next_key), STEP_PAGE_COUNT):  # noqa: B007, B020
            rows = page.compress(page["flags"] & tested_flags.value == Flag.UNACKNOWLEDGED.value)
            is_earlier, may_be_earlier = order_revocations(rows, region, last_timestamp)
            if len(uncovered_rows) < LISTED_SHIFT_COUNT:
                uncovered_rows = join_rows([uncovered_rows, rows.compress(may_be_earlier)])
            rows = rows.compress(is_earlier)
            flags = page["flags"] & (tested_flags | Flag.CURTAILING).value
            unrevoked = page.compress(flags == Flag.CURTAILING.value)
            shift_count += len(rows) + len(unrevoked)
            is_unprotected = (rows["source"] == region) & mark_unprotected_rows(rows, outcomes)
            rows = rows.compress(~is_unprotected)
            unrevoked_count += len(unrevoked) + int(is_unprotected.sum())
            if record is None:
                # The attestation follows the request to revoke them in their source's stream.
                rows = join_rows([rows, unrevoked.compress(unrevoked["source"] != region)])
            if len(found_rows) <= _MAX_COMMAND_KEY_COUNT:
                is_selected = source_mask >> rows["source"].astype(np.int64) & 1 == 1
                found_rows = join_rows([found_rows, rows.compress(is_selected)])
        is_outdated |= any(any(map(len, each.iterate_pages())) for each in outdated_views)
        return _Unacknowledged(
            shift_count, found_rows, unrevoked_count, is_outdated, uncovered_rows, next_key
        )

    return find_unacknowledged
