"""What other regions are told of a line, and the flexible choices that follow from it."""

import random

import numpy as np
import pytest

from cerise.config.sharing import SharingSettings
from cerise.config.topology import MAX_OPERATOR_COUNT
from cerise.native.reference import create_reference
from cerise.protocol.codes import HORIZON_INTERVAL_COUNT, INTERVAL_MS, Kind, Status
from cerise.protocol.control import SetQuota
from cerise.protocol.hints import RUN_DTYPE
from cerise.reservations.capacity.hints import TABLE_SIZE
from cerise.reservations.leader.stages.proposal import add_route_hints
from cerise.reservations.state.batch import FORMAT_VERSION
from cerise.reservations.state.hints import create_hints, encode_hints, is_valid_hint, load_hints
from cerise.reservations.table.layout import RING_MASK
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid
from tests.reservations.support import CENTRAL, CENTRAL_TO_SOUTH, CHAIN, SOUTH, create_change

FAR = START_INTERVAL + 100
EAST = 3
GRANT = ["status", "power_kw", "destination", "start_interval"]


def create_grid(restriction):
    """Return a grid in which operator 0 may hold 20 kW from central to south, and holds 19."""
    sharing = SharingSettings(operator_percent=20) if restriction == "share" else None
    grid = ScriptedGrid(limit_kw=100, lines=(*CHAIN, (CENTRAL, EAST)), sharing=sharing)
    north, central, south, _ = grid.regions
    if restriction == "quota":
        central.commit(changes=[create_change(SetQuota, operator_index=0, quota_kw=20)])
    grid.book_shift(central, south, 19, start_interval=FAR, interval_count=3)
    grid.log_hints(north)
    north.restore_snapshot(north.take_snapshot())
    return grid


@pytest.mark.parametrize("restriction", ["share", "quota"])
@pytest.mark.parametrize(
    ("options", "expected_grant"),
    [
        ({"max_delay_intervals": 9}, (20, SOUTH, FAR + 3)),
        ({"max_delay_intervals": 9, "min_power_kw": 1}, (20, SOUTH, FAR + 3)),
        ({"alternatives": [EAST]}, (20, EAST, FAR)),
        ({"min_power_kw": 1}, (1, SOUTH, FAR)),
        ({"max_delay_intervals": 9, "operator_index": 1}, (20, SOUTH, FAR)),
    ],
)
def test_choice_respects_the_allowance_on_a_transit_line(restriction, options, expected_grant):
    grid = create_grid(restriction)

    response = grid.decide(grid.regions[0], grid.create_request(SOUTH, 20, FAR, **options))

    assert response[GRANT].item() == (Status.ACCEPTED, *expected_grant)


def test_requests_between_two_hints_do_not_choose_the_same_allowance():
    grid = create_grid("quota")
    requests = [grid.create_request(SOUTH, 20, FAR, max_delay_intervals=9) for _ in range(3)]

    grid.regions[0].commit(requests)
    grid.exchange_messages()

    assert [grid.regions[0].get_last_response(each)[GRANT].item() for each in requests] == [
        (Status.ACCEPTED, 20, SOUTH, FAR + delay) for delay in (3, 4, 5)
    ]


def test_next_hint_removes_a_quota():
    grid = create_grid("quota")
    north, central, *_ = grid.regions
    central.commit(changes=[create_change(SetQuota, operator_index=0, quota_kw=None)])
    grid.log_hints(north)

    response = grid.decide(north, grid.create_request(SOUTH, 50, FAR, max_delay_intervals=9))

    assert response[GRANT].item() == (Status.ACCEPTED, 50, SOUTH, FAR)


@pytest.mark.parametrize(("operator_index", "expected_mask"), [(0, 0), (1, 1)])
def test_route_of_a_plain_request_appears_full_beyond_its_allowance(operator_index, expected_mask):
    grid = create_grid("quota")
    request = grid.create_request(SOUTH, 2, FAR, operator_index=operator_index, kind=Kind.RESERVE)
    routing = grid.regions[0].machine.routing

    add_route_hints(routing.routes, routing.weights, create_reference(routing.hints), request)

    assert request["route_mask"] == expected_mask


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize(("operator_count", "exact_kw"), [(1, 1000), (MAX_OPERATOR_COUNT, 400)])
def test_hint_is_exact_up_to_a_ceiling_that_bounds_its_size(seed, operator_count, exact_kw):
    grid = ScriptedGrid(limit_kw=2000, sharing=SharingSettings(operator_percent=50, beyond_hours=0))
    grid.time_ms += random.Random(seed).randrange(1024) * INTERVAL_MS
    central, generator = grid.regions[CENTRAL], np.random.default_rng(seed)
    central.commit()
    ledger, first = central.machine.lines.ledger, central.machine.lines.current_interval + 1
    owned_index = ledger.owned_indexes[CENTRAL_TO_SOUTH]
    used_kw = ledger.operator_kw[owned_index, :operator_count]
    used_kw[:] = generator.integers(0, 30, used_kw.shape)
    used_kw[0] = generator.integers(0, 1001, used_kw.shape[1])
    ledger.cells["booked_kw"][owned_index] = used_kw.sum(axis=0)
    hints = create_hints(CENTRAL_TO_SOUTH + 1)

    encoded = encode_hints(central.machine.arrays, [CENTRAL_TO_SOUTH], operator_count)
    load_hints(hints, encoded, FORMAT_VERSION)

    assert is_valid_hint(encoded[CENTRAL_TO_SOUTH])
    positions = np.arange(first, first + HORIZON_INTERVAL_COUNT) & RING_MASK
    free_kw, has_allowance, allowed_kw = (array[CENTRAL_TO_SOUTH] for array in hints[:3])
    actual_kw = np.minimum(free_kw, np.where(has_allowance[:, None], allowed_kw, free_kw))
    expected_kw = np.minimum(2000 - used_kw.sum(axis=0), 1000 - used_kw)
    assert np.array_equal(
        actual_kw[:operator_count, positions].clip(0, exact_kw),
        expected_kw[:, positions].clip(0, exact_kw),
    )


@pytest.mark.parametrize("indexes", [[5, 5], [6, 5], [TABLE_SIZE], range(2000)])
def test_malformed_hint_is_invalid(indexes):
    hint = np.array([(index, 0) for index in indexes], RUN_DTYPE).tobytes()

    assert not is_valid_hint(hint)
    assert not is_valid_hint(hint[:5])
