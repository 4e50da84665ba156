"""A gateway's copy of the hints, and the events that its subscribers share."""

import asyncio
import json

import msgspec
import numpy as np
import pytest

from cerise.errors import UnavailableError
from cerise.gateway import capacity
from cerise.gateway.capacity import CapacityCopy, CapacitySnapshot, round_powers
from cerise.gateway.http.capacity import CapacityEvents
from cerise.identity.principal import Principal, TokenRole
from cerise.protocol.capacity import BOOKABLE_INTERVAL_COUNT, HintTable
from cerise.protocol.codes import INTERVAL_MS, MAX_POWER_KW
from cerise.protocol.hints import RUN_DTYPE
from cerise.protocol.shifts import get_interval_start
from tests.reservations.support import create_alliance

TOPOLOGY = create_alliance().topology


def create_site(site_index):
    return Principal(
        role=TokenRole.SITE,
        operator_index=0,
        site_index=site_index,
        region_index=0,
        subject="",
        cluster_id="",
        expiry_seconds=0,
        token_id="id",
    )


def create_table(runs, first_interval=0):
    """`runs` has (interval, free kW) of the only route, from region 0 to region 1."""
    hint = np.array(runs, RUN_DTYPE).tobytes()
    return HintTable(first_interval * INTERVAL_MS, 1024, [[], [(0,)]], {0: hint})


def test_power_is_rounded_down_to_two_digits():
    powers_kw = np.array([0, 9, 99, 100, 109, 999, 399_999, 400_000, MAX_POWER_KW])

    expected = [0, 9, 99, 100, 100, 990, 390_000, 400_000, 2_100_000_000]
    assert round_powers(powers_kw).tolist() == expected


@pytest.mark.parametrize("is_available", [True, False])
def test_callers_share_one_call_to_the_leader_for_a_second(monkeypatch, is_available):
    calls = []

    async def call_leader(call):
        calls.append(call)
        await asyncio.sleep(0)
        if not is_available:
            raise UnavailableError("no leader")
        return msgspec.msgpack.encode(create_table([(0, 5)]))

    async def read_twice(refresh_seconds):
        monkeypatch.setattr(capacity, "REFRESH_SECONDS", refresh_seconds)
        copy, results = CapacityCopy(call_leader, lambda: TOPOLOGY), []
        for _ in range(2):
            readers = (copy.get_snapshot() for _ in range(100))
            results += await asyncio.gather(*readers, return_exceptions=True)
        return {type(result) for result in results}

    expected_type = CapacitySnapshot if is_available else UnavailableError
    assert (asyncio.run(read_twice(3600)), len(calls)) == ({expected_type}, 1)
    assert (asyncio.run(read_twice(0)), len(calls)) == ({expected_type}, 3)


def test_events_have_only_the_changed_intervals_and_are_shared():
    events, views = CapacityEvents(), {}

    def advance(site_indexes, runs, first_interval=0):
        snapshot, results = CapacitySnapshot(create_table(runs, first_interval), TOPOLOGY), []
        for index in site_indexes:
            views[index], event = events.advance_view(
                snapshot, create_site(index), 1, views.get(index)
            )
            results.append(event)
        return results

    def parse_event(event):
        intervals = {f"{get_interval_start(x):%Y-%m-%dT%H:%M:%SZ}": x for x in range(600)}
        periods = json.loads(event.removeprefix(b"data: "))["periods"]
        return [(intervals[x["start"]], intervals[x["end"]], x["power_kw"]) for x in periods]

    first, second, _ = advance([1, 2, 3], [(0, 505)])
    assert first is second and parse_event(first) == [(0, BOOKABLE_INTERVAL_COUNT, 500)]
    assert advance([1, 2], [(0, 501)]) == [b"", b""]
    assert parse_event(advance([1], [(0, 501), (3, 7), (5, 500)])[0]) == [(3, 5, 7)]

    current, behind = advance([1, 3], [(0, 501), (3, 7), (4, 0), (5, 500)], first_interval=1)

    added = BOOKABLE_INTERVAL_COUNT, BOOKABLE_INTERVAL_COUNT + 1, 500
    assert parse_event(current) == [(4, 5, 0), added]
    assert parse_event(behind) == [(3, 4, 7), (4, 5, 0), added]
