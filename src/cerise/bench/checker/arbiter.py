"""A serial arbiter with no delay and no holds, as the reference for the accepted energy."""

from typing import Any

import numpy as np

from cerise.bench.checker.history import ShiftHistory
from cerise.bench.checker.line_loads import add_load, create_free_table
from cerise.bench.load.record import ROUTE_PADDING, Record, Rows
from cerise.config.routes import compute_routes
from cerise.jit import compile_kernel
from cerise.protocol.codes import HORIZON_INTERVAL_COUNT, INTERVAL_SECONDS, SINK_REQUEST_MARK, Kind

_RESERVE, _CANCEL = int(Kind.RESERVE), int(Kind.CANCEL)
_BOOKING_DTYPE = np.dtype(
    [
        *[("power_kw", "<i8"), ("column", "<i4"), ("count", "<i4")],
        *[("destination", "u1"), ("route_index", "u1"), ("is_decided", "?")],
    ],
    align=True,
)


@compile_kernel
def _book_shift(free_kw: Rows, routes: Rows, booking: Any, sign: int) -> None:
    route = routes[booking.destination, booking.route_index]
    add_load(free_kw, route, booking.column, booking.count, sign * booking.power_kw)


@compile_kernel
def _choose_booking(free_kw: Rows, routes: Rows, row: Any, column: int, booking: Any) -> None:
    """Prefer the most power, then the destination, then the start, then the route."""
    requested_kw: Any = np.int64(row.power_kw)
    best_kw = np.int64(row.min_power_kw if row.min_power_kw else row.power_kw) - 1
    # No sink or interface limits this arbiter.
    for rank in range(1 + row.alternative_count * (row.alternative_count < SINK_REQUEST_MARK)):
        destination = row.alternatives[rank - 1] if rank else row.destination
        for start in range(column, column + row.max_delay + 1):
            for route_index, route in enumerate(routes[destination]):
                if route[0] == ROUTE_PADDING:
                    break
                power_kw = min(add_load(free_kw, route, start, row.interval_count, 0), requested_kw)
                if power_kw > best_kw:
                    booking.power_kw = best_kw = np.int64(power_kw)
                    booking.column, booking.count = start, row.interval_count
                    booking.destination, booking.route_index = destination, route_index
                if best_kw == requested_kw:
                    return


@compile_kernel
def _decide_requests(
    free_kw: Rows, first_interval: int, all_routes: Rows, rows: Rows, order: Rows, bookings: Rows
) -> None:
    for index in order:
        row = rows[index]
        routes, booking = all_routes[row.source], bookings[row.number]
        if row.kind == _CANCEL:
            _book_shift(free_kw, routes, booking, -1)
            booking.power_kw = 0
        elif not booking.is_decided:
            # The last booking is always empty.
            replaced = bookings[np.int64(row.replaced_number) if row.replaced_marker else -1]
            if replaced.power_kw or not row.replaced_marker:
                _book_shift(free_kw, routes, replaced, -1)
                _choose_booking(free_kw, routes, row, row.start - first_interval, booking)
                replaced.power_kw *= booking.power_kw == 0
                _book_shift(free_kw, routes, booking if booking.power_kw else replaced, 1)
        booking.is_decided = True


def compute_serial_energy(record: Record) -> int:
    """Return the kW times intervals that stay booked if requests are decided in order of time."""
    observations, rows = record.observations, record.requests
    topology = observations.topology
    region_count = len(topology.regions)
    shape = (region_count, region_count, topology.reservations.max_route_count, 10)
    routes = np.full(shape, ROUTE_PADDING, np.uint8)
    for source in range(region_count):
        for destination, candidates in enumerate(compute_routes(topology, source)):
            for route_index, route in enumerate(candidates):
                routes[source, destination, route_index, : len(route)] = route
    leads = rows["start"] - (rows["time"] + observations.unix_offset_seconds) // INTERVAL_SECONDS
    is_valid = (leads >= 0) & (leads + rows["interval_count"] <= HORIZON_INTERVAL_COUNT + 1)
    indexes = np.flatnonzero((rows["kind"] == _CANCEL) | (is_valid & (rows["kind"] == _RESERVE)))
    order = indexes[np.argsort(rows["time"][indexes], kind="stable")]
    bookings = np.zeros(int(rows["number"].max(initial=0)) + 2, _BOOKING_DTYPE)
    first_interval = observations.initial_lines.first_interval
    _decide_requests(create_free_table(observations), first_interval, routes, rows, order, bookings)
    return int((bookings["power_kw"] * bookings["count"]).sum())


def compute_accepted_energy(history: ShiftHistory) -> int:
    """Return the same for the shifts that the cluster accepted, and that their sites kept."""
    energies = history.grants["power_kw"].astype(np.int64) * history.grants["interval_count"]
    return int(energies[np.isinf(history.release_time)].sum())
