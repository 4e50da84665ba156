"""Checks a history against the promises, using only what the clients sent and saw."""

from collections import Counter
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from cerise.bench.shifts.history import (
    NEVER_US,
    Action,
    AnswerError,
    has_final_answer,
    is_not_found,
    take_rows,
)
from cerise.config.routes import MAX_ROUTE_LENGTH
from cerise.config.topology import Topology
from cerise.protocol.codes import NO_DIRECTION, Reason, Status
from cerise.protocol.records import Records

# A change in the load of a route: positive at an acceptance, negative at a cancellation.
LOAD_EVENT_DTYPE = np.dtype(
    [
        ("time_us", "<i8"),
        ("power_kw", "<i8"),
        ("start_interval", "<i4"),
        ("interval_count", "<u2"),
        ("route", "u1", (MAX_ROUTE_LENGTH,)),
    ]
)


@dataclass(frozen=True)
class PartitionCheck:
    """The result of checking the shifts of one partition."""

    violations: Counter[str]
    # Sorted by time. A shift counts from when its client saw the acceptance until it sent the first
    # cancellation. The cluster certainly held its capacity for that long.
    load_events: Records
    # The shifts that stand at the end, as positive load events.
    standing_shifts: Records
    # kW times intervals, of the accepted shifts that no request tried to cancel.
    accepted_energy: int
    # Shifts whose last state no answer or lookup revealed.
    unresolved_count: int


def _find_earliest(
    partition: Records, is_selected: NDArray[np.bool_], field: str
) -> NDArray[np.int64]:
    """Return the least `field` of each shift's selected requests, indexed by `shift_row`."""
    earliest = np.full(len(partition), NEVER_US)
    np.minimum.at(earliest, partition["shift_row"][is_selected], partition[field][is_selected])
    return earliest


def _mark_shifts(partition: Records, is_selected: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """Return whether each shift has a selected request, indexed by `shift_row`."""
    is_marked = np.zeros(len(partition), np.bool_)
    is_marked[partition["shift_row"][is_selected]] = True
    return is_marked


def find_unresolved_shifts(partition: Records) -> NDArray[np.bool_]:
    """Return, by `shift_row`, which shifts may have changed without a client's knowledge."""
    action, status = partition["action"], partition["status"]
    is_final = has_final_answer(partition)
    is_open = ~is_final & (status != Status.REJECTED) & (action != Action.LOOKUP)
    has_ended = is_final & (status != Status.ACCEPTED)
    was_looked_up = (action == Action.LOOKUP) & (is_final | is_not_found(partition))
    return _mark_shifts(partition, is_open) & ~_mark_shifts(partition, has_ended | was_looked_up)


def _find_invalid_routes(rows: Records, topology: Topology) -> NDArray[np.bool_]:
    """Return which routes are not a path from the request's source to its destination."""
    # next_regions[region, direction] is where the direction leads from that region.
    nowhere = 255
    next_regions = np.full((256, 256), nowhere, np.uint8)
    next_regions[:, NO_DIRECTION] = np.arange(256)
    for number, direction in enumerate(topology.list_directions()):
        next_regions[direction.source, number] = direction.destination
    regions = rows["source"]
    for directions in rows["route"].T:
        if (directions != NO_DIRECTION).any():
            regions = next_regions[regions, directions]
    result: NDArray[np.bool_] = (regions != rows["destination"]) | (regions == rows["source"])
    return result


def _create_load_events(rows: Records, times_us: NDArray[np.int64], sign: int) -> Records:
    events = np.empty(len(rows), LOAD_EVENT_DTYPE)
    events["time_us"] = times_us
    events["power_kw"] = sign * rows["power_kw"].astype(np.int64)
    for field in ("start_interval", "interval_count", "route"):
        events[field] = rows[field]
    return events


def check_partition(partition: Records, topology: Topology) -> PartitionCheck:
    """Check that each shift has one outcome, which every answer about it respects."""
    action, status, reason = (partition[name].copy() for name in ("action", "status", "reason"))
    shift_rows = partition["shift_row"].astype(np.intp)
    is_accepted = status == Status.ACCEPTED
    is_refused = status == Status.REFUSED
    is_ended = np.isin(status, [Status.CANCELLING, Status.CANCELLED, Status.REVOKED])
    is_cancel = action == Action.CANCEL
    is_reservation = (action == Action.RESERVE) | (action == Action.RETRY)
    accepted_us = _find_earliest(partition, is_accepted, "answer_us")
    ended_us = _find_earliest(partition, is_ended, "answer_us")
    cancel_sent_us = _find_earliest(partition, is_cancel, "send_us")
    was_accepted, has_ended = accepted_us < NEVER_US, ended_us < NEVER_US
    # An expired ID is refused without a record, so its cancellation may still leave a tombstone.
    was_refused = _mark_shifts(partition, is_refused)
    was_recorded_refused = _mark_shifts(partition, is_refused & (reason != Reason.EXPIRED))
    was_attempted = _mark_shifts(partition, is_reservation & (status != Status.REJECTED))

    acceptances = take_rows(partition, np.flatnonzero(is_accepted))
    is_invalid_route = _find_invalid_routes(acceptances, topology)
    # One acceptance represents each shift, and the others must name the same route.
    representatives = np.zeros(len(partition), np.intp)
    representatives[acceptances["shift_row"]] = np.arange(len(acceptances))
    other_indexes = representatives[acceptances["shift_row"]]
    is_repeat = other_indexes != np.arange(len(acceptances))
    routes = acceptances["route"]

    is_violation_by_name = {
        "mismatched_answer": partition["errors"] & AnswerError.MISMATCHED,
        "duplicate_answer": partition["errors"] & AnswerError.DUPLICATE,
        "conflicting_outcome": (was_accepted & was_refused) | (was_recorded_refused & has_ended),
        "invalid_route": is_invalid_route,
        "changed_route": (routes[is_repeat] != routes[other_indexes[is_repeat]]).any(axis=1),
        "unrequested_cancellation": ended_us < cancel_sent_us,
        "ignored_cancellation": is_cancel & is_accepted & (reason != Reason.EXPIRED),
        "accepted_after_cancellation": is_accepted & (partition["send_us"] > ended_us[shift_rows]),
        "executed_after_rejection": (was_accepted | was_recorded_refused) & ~was_attempted,
        "lost_shift": (is_not_found(partition) & was_accepted[shift_rows])
        | ((reason == Reason.NOT_FOUND) & was_recorded_refused[shift_rows]),
        "unjustified_refusal": is_refused
        & (reason == Reason.CAPACITY)
        & (partition["free_kw"] >= partition["power_kw"]),
    }

    shifts = take_rows(acceptances, np.flatnonzero(~is_repeat & ~is_invalid_route))
    start_us, end_us = accepted_us[shifts["shift_row"]], cancel_sent_us[shifts["shift_row"]]
    bookings = _create_load_events(shifts, start_us, 1)
    is_kept = end_us == NEVER_US
    events = np.concatenate(
        [
            # Releases come first, so that they also sort first at equal times.
            _create_load_events(shifts, end_us, -1).compress((start_us < end_us) & ~is_kept),
            bookings.compress(start_us < end_us),
        ]
    )
    return PartitionCheck(
        violations=Counter(
            {name: int(np.count_nonzero(flags)) for name, flags in is_violation_by_name.items()}
        ),
        load_events=take_rows(events, np.argsort(events["time_us"], kind="stable")),
        standing_shifts=bookings.compress(~has_ended[shifts["shift_row"]]),
        accepted_energy=int((bookings["power_kw"] * bookings["interval_count"])[is_kept].sum()),
        unresolved_count=int(np.count_nonzero(find_unresolved_shifts(partition))),
    )
