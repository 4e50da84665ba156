"""Delays the reply to a call until another region has applied the outcomes that it shows."""

from collections.abc import Callable
from functools import partial

from cerise.errors import CeriseError, UnavailableError
from cerise.protocol import control
from cerise.reservations.leader.leader import RegionLeader
from cerise.reservations.queries.jobs import Query, create_selection
from cerise.reservations.queries.protection import create_decision_check, create_protection_check
from cerise.reservations.queries.scheduler import Caller, Job, Reply, Result
from cerise.reservations.state.state_machine import StateMachine

# Above the longest timeout of a vote, and a round trip.
_MAX_QUERY_TICK_COUNT = 60
_UNPROTECTED_MESSAGE = (
    "no other region has stored a refusal, cancellation or revocation that the result shows; "
    "repeat the call once the other regions are reachable"
)
_UNDECIDED_MESSAGE = "a shift of the exported period awaits its votes; repeat the export"
_UNSTORED_LEAD_MESSAGE = "no other region has stored the new leader's time yet; repeat the call"


def wait_for_protection(
    leader: RegionLeader,
    is_protected: Callable[[], bool],
    max_tick_count: int,
    callback: Callable[[bool], None],
    is_leading: bool = True,
) -> None:
    """Call back with True once `is_protected`, or with False at the timeout or the term's end."""
    if is_leading and is_protected():
        callback(True)
    elif is_leading and max_tick_count > 0:
        leader.call_at_next_tick(
            partial(wait_for_protection, leader, is_protected, max_tick_count - 1, callback)
        )
    else:
        callback(False)


def add_protected_query(
    machine: StateMachine,
    leader: RegionLeader,
    caller: Caller,
    call: Query,
    reply: Reply,
    create_job: Callable[[], Job],
) -> None:
    """Run a listing or export, and reply once the outcomes in it are protected.

    The event feed ends before the first unprotected outcome instead. An export starts once the
    region's present holds are decided.
    """

    def create_checked_job() -> Job:
        job = create_job()
        if not isinstance(call, control.ReadEvents):
            selection = create_selection(machine, call.filter)
            checks.append(
                create_protection_check(machine, selection, includes_revocations=is_export)
            )
        return job

    def handle_result(result: Result) -> None:
        def finish_wait(is_protected: bool) -> None:
            reply(result if is_protected else UnavailableError(_UNPROTECTED_MESSAGE))

        if checks and not isinstance(result, CeriseError):
            wait_for_protection(leader, checks[0], _MAX_QUERY_TICK_COUNT, finish_wait)
        else:
            reply(result)

    def start_query(timeout_message: str, is_ready: bool) -> None:
        if is_ready:
            leader.queries.add_query(caller, create_checked_job, handle_result)
        else:
            reply(UnavailableError(timeout_message))

    checks: list[Callable[[], bool]] = []
    is_export = not isinstance(call, control.ListShifts | control.ReadEvents)
    if is_export and not call.cursor:
        is_decided = create_decision_check(machine, create_selection(machine, call.filter))
        start = partial(start_query, _UNDECIDED_MESSAGE)
        wait_for_protection(leader, is_decided, _MAX_QUERY_TICK_COUNT, start)
    elif isinstance(call, control.ReadEvents):
        is_ready = leader.lead_monitor.permits_cursors
        start = partial(start_query, _UNSTORED_LEAD_MESSAGE)
        wait_for_protection(leader, is_ready, _MAX_QUERY_TICK_COUNT, start)
    else:
        leader.queries.add_query(caller, create_checked_job, handle_result)
