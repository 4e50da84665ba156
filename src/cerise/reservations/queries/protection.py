"""Which unprotected outcomes (`transitions/protection.py`) a listing, export or feed would show."""

from collections.abc import Callable

from cerise.protocol.codes import Status
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.store.view import select_rows
from cerise.reservations.table.scanning import ANY, Selection
from cerise.reservations.transitions.protection import find_first_outcome

_KEY_FIELDS = ["id_high", "id_low", "site_key"]


def find_last_protected_event(machine: StateMachine, selection: Selection) -> int:
    """Return the timestamp up to which the events of `selection` may be read.

    A revocation never waits, and its acknowledgement is no event.
    """
    status_mask = selection.status_mask & ~(1 << Status.REVOKED)
    timestamp = find_first_outcome(
        machine.arrays, selection._replace(status_mask=status_mask), False
    )
    return int(timestamp) if timestamp >= 0 else machine.get_register("timestamp")


def create_protection_check(
    machine: StateMachine, selection: Selection, *, includes_revocations: bool
) -> Callable[[], bool]:
    """Return a check for whether the outcomes that `selection` has now are all protected.

    A recovery would accept a shift whose refusal it has lost, so refusals count in any selection.
    With `includes_revocations`, so do undecided replacements: an acceptance by a recovery would
    move the termination of their replaced shift.
    """
    selection = selection._replace(status_mask=ANY, after_timestamp=ANY)
    last_timestamp = machine.get_register("timestamp")
    awaited_keys = _list_pending_replacements(machine, selection) if includes_revocations else set()

    def is_protected() -> bool:
        nonlocal last_timestamp
        if awaited_keys:
            awaited_keys.intersection_update(_list_pending_replacements(machine, selection))
            last_timestamp = machine.get_register("timestamp")
        earlier = selection._replace(last_timestamp=last_timestamp)
        is_found = find_first_outcome(machine.arrays, earlier, includes_revocations) >= 0
        return not (awaited_keys or is_found)

    return is_protected


def create_decision_check(machine: StateMachine, selection: Selection) -> Callable[[], bool]:
    """Return a check for whether the holds that could change the past of `selection` are decided.

    An acceptance is dated to its hold, and so is the termination of the shift that it replaces.
    """
    begun = selection._replace(
        source=machine.region,
        status_mask=1 << Status.PENDING,
        after_timestamp=ANY,
        end_interval=min(selection.end_interval, machine.get_register("current_interval") + 2),
    )

    def list_keys() -> set[tuple[int, ...]]:
        keys = _list_pending_replacements(machine, selection)
        return keys | set(select_rows(machine.store.live_rows, begun)[_KEY_FIELDS].tolist())

    def is_decided() -> bool:
        if awaited_keys:
            awaited_keys.intersection_update(list_keys())
        return not awaited_keys

    awaited_keys = list_keys()
    return is_decided


def _list_pending_replacements(machine: StateMachine, selection: Selection) -> set[tuple[int, ...]]:
    of_sites = Selection(
        source=machine.region,
        operator_index=selection.operator_index,
        site_key=selection.site_key,
        status_mask=1 << Status.PENDING,
    )
    rows = select_rows(machine.store.live_rows, of_sites)
    replacements = rows.compress(rows["replaced_id_high"] != 0)
    return set(replacements[_KEY_FIELDS].tolist())
