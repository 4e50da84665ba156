"""Creates the arrays in which kernels read a Configuration."""

import numpy as np
from numpy.typing import NDArray

from cerise.config.routes import MAX_ROUTE_LENGTH
from cerise.config.topology import LAST_INTERFACE_COUNTER
from cerise.protocol.codes import NO_DIRECTION, NO_REGION
from cerise.reservations.capacity.windows import Measure
from cerise.reservations.state.batch import Configuration
from cerise.reservations.state.hints import create_hints
from cerise.reservations.table.layout import (
    BACKOFF_DTYPE,
    QUOTA_REFUSAL_DTYPE,
    QUOTA_REFUSALS_SHAPE,
    RING_LENGTH,
    SETTINGS_DTYPE,
    Routing,
    SearchCache,
)


def create_routing(configuration: Configuration, sink_checks: NDArray[np.uint16]) -> Routing:
    importers = np.zeros(NO_DIRECTION + 1, np.uint8)
    importers[: len(configuration.directions)] = [item[1] for item in configuration.directions]
    route_count = max([1, *map(len, configuration.routes)])
    routes = np.full(
        (len(configuration.routes), route_count, MAX_ROUTE_LENGTH), NO_DIRECTION, np.uint8
    )
    for destination, candidates in enumerate(configuration.routes):
        for route_index, route in enumerate(candidates):
            routes[destination, route_index, : len(route)] = route
    owners = np.full(len(importers), NO_REGION, np.uint8)
    owners[: len(configuration.directions)] = [item[0] for item in configuration.directions]
    weights = np.zeros((len(configuration.interfaces), len(importers)), np.int32)
    for index, interface in enumerate(configuration.interfaces):
        owners[LAST_INTERFACE_COUNTER - index] = interface.region_index
        weights[index, interface.directions] = interface.weights
    counter_count = LAST_INTERFACE_COUNTER + 1 if len(weights) else len(configuration.directions)
    search = SearchCache(
        np.zeros((len(Measure), counter_count, RING_LENGTH), np.int32),
        np.zeros((len(Measure), counter_count), np.int32),
        np.zeros(RING_LENGTH, np.int32),
    )
    backoffs = np.zeros(len(importers), BACKOFF_DTYPE)
    refusals = np.zeros(QUOTA_REFUSALS_SHAPE, QUOTA_REFUSAL_DTYPE)
    settings = np.zeros(1, SETTINGS_DTYPE)
    settings[0] = (
        configuration.admission_window_seconds,
        configuration.refusal_retention_seconds,
        configuration.retention_seconds,
        round(3_600_000 * configuration.sharing.beyond_hours),
    )
    hints = create_hints(counter_count)
    return Routing(
        importers, owners, weights, sink_checks, routes, hints, backoffs, refusals, search, settings
    )
