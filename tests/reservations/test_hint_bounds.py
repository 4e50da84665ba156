"""A missing or truncated hint does not read as free capacity."""

import numpy as np
import pytest
from msgspec.structs import replace

from cerise.config.sharing import SharingSettings
from cerise.config.topology import MAX_OPERATOR_COUNT
from cerise.gateway.capacity import CapacitySnapshot
from cerise.protocol.capacity import HintTable, ReadCapacity
from cerise.protocol.codes import (
    HORIZON_INTERVAL_COUNT,
    MAX_POWER_KW,
    SITE_INDEX_BITS,
    Reason,
    Status,
)
from cerise.protocol.control import SetLimit, SetQuota
from cerise.protocol.hints import RUN_DTYPE, SHARE_ROW
from cerise.reservations.state.hints import (
    SitePeaks,
    create_hints,
    encode_hints,
    is_valid_hint,
    load_hints,
)
from cerise.reservations.table.layout import RING_LENGTH, RING_MASK
from tests.gateway.test_capacity_copy import create_site
from tests.reservations.scripted import ScriptedGrid
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.simulation.test_cold_start import get_rejection_cause
from tests.reservations.support import (
    CENTRAL,
    CENTRAL_TO_SOUTH,
    CHAIN,
    NORTH,
    NORTH_TO_CENTRAL,
    SOUTH,
    change_fields,
    create_alliance,
    create_change,
)
from tests.reservations.test_hints import FAR
from tests.reservations.test_schedules import commit_change, create_schedule
from tests.reservations.test_sinks import NAME, book_sink, request_sink, send_offer
from tests.support.known_bugs import KnownBugError, check_required_behavior

WEST, EAST = 3, 4


def test_hint_under_a_quarter_hour_schedule_does_not_exceed_the_operator_share():
    """Case `capacity_wrong_under_schedule`."""
    grid = ScriptedGrid(sharing=SharingSettings(operator_percent=50))
    north, central, _ = grid.regions
    limits_kw = [300_000 + 20_000 * (index % 5) for index in range(HORIZON_INTERVAL_COUNT // 3)]
    commit_change(central, create_schedule(*limits_kw, length=3))
    grid.exchange_messages()

    grid.log_hints(north)

    hints, position = north.machine.routing.hints, FAR & RING_MASK
    free_kw, has_allowance, allowed_kw = (array[CENTRAL_TO_SOUTH] for array in hints[:3])
    hinted_kw = int(free_kw[position])
    if has_allowance[0]:
        hinted_kw = min(hinted_kw, int(allowed_kw[0, position]))
    assert hinted_kw > 0
    response = grid.decide(north, grid.create_request(SOUTH, hinted_kw, FAR))
    assert response[["status", "reason"]].item() == (Status.ACCEPTED, Reason.NONE)
    assert grid.decide(north, grid.create_request(SOUTH, 1, FAR))["reason"] == Reason.QUOTA


def test_shift_avoids_a_transit_region_in_its_cold_start():
    """Case `restarting_transit_blocks_other_routes`."""
    grid = SimulatedGrid(0, lines=(*CHAIN, (NORTH, WEST), (WEST, SOUTH), (CENTRAL, EAST)))

    def request_shifts():
        shifts = []
        for _ in range(4):
            shifts.append(grid.request_shift(NORTH, SOUTH, 1000))
            grid.simulation.run_for(0.25)
        return {shift.last_status for shift in shifts}

    for node in (*grid.groups[CENTRAL].nodes, *grid.groups[EAST].nodes):
        node.crash()
    grid.simulation.run_for(1)
    assert request_shifts() == {Status.ACCEPTED}
    for node in grid.groups[CENTRAL].nodes:
        node.start()
    grid.simulation.run_for(2)
    assert get_rejection_cause(grid) == "cold_start"

    statuses = request_shifts()

    assert statuses == {Status.ACCEPTED}


@pytest.mark.parametrize("version", [6, 7])
@pytest.mark.parametrize("step_length", [1, 3, 600])
@pytest.mark.parametrize("max_used_kw", [0, 100, 9000, 140_000])
@pytest.mark.parametrize("operator_count", [14, MAX_OPERATOR_COUNT])
def test_no_hint_exceeds_the_bookable_power(operator_count, max_used_kw, step_length, version):
    grid = ScriptedGrid(sharing=SharingSettings(operator_percent=50, beyond_hours=0))
    central, generator = grid.regions[CENTRAL], np.random.default_rng(0)
    central.commit(changes=[create_change(SetQuota, operator_index=1, quota_kw=290_000)])
    machine = central.machine
    machine.arrays.registers[0]["entry_version"] = version
    ledger, first = machine.lines.ledger, machine.lines.current_interval + 1
    owned_index = ledger.owned_indexes[CENTRAL_TO_SOUTH]
    limits_kw = generator.integers(300_000, 400_000, RING_LENGTH).repeat(step_length)[:RING_LENGTH]
    used_kw = ledger.operator_kw[owned_index, :operator_count]
    used_kw[:] = generator.integers(0, min(max_used_kw, 9000) + 1, used_kw.shape)
    used_kw[2:, ::2] //= 4
    used_kw[0] = generator.integers(0, max_used_kw + 1, RING_LENGTH)
    ledger.cells["limit_kw"][owned_index] = limits_kw
    ledger.cells["booked_kw"][owned_index] = used_kw.sum(axis=0)
    allowed_kw = limits_kw // 2 - used_kw
    allowed_kw[1] = 290_000 - used_kw[1]
    positions = np.arange(first, first + HORIZON_INTERVAL_COUNT) & RING_MASK
    expected_kw = np.minimum(allowed_kw, limits_kw - used_kw.sum(axis=0)).clip(0)[:, positions]
    hints = create_hints(CENTRAL_TO_SOUTH + 1)

    encoded = encode_hints(machine.arrays, [CENTRAL_TO_SOUTH], operator_count)
    load_hints(hints, encoded, version)

    assert is_valid_hint(encoded[CENTRAL_TO_SOUTH])
    free_kw, has_allowance, allowed_kw = (array[CENTRAL_TO_SOUTH] for array in hints[:3])
    hinted_kw = np.minimum(free_kw, np.where(has_allowance[:, None], allowed_kw, free_kw))
    errors_kw = expected_kw - hinted_kw[:operator_count, positions]
    assert errors_kw.min() == 0
    if version == 6:
        # Release 0.5.0 reads neither of these.
        runs = np.frombuffer(encoded[CENTRAL_TO_SOUTH], RUN_DTYPE)
        assert runs["power_kw"].min() >= 0 and runs["index"].max() < SHARE_ROW * RING_LENGTH
    elif max_used_kw <= 100:
        assert np.delete(errors_kw, 1, axis=0).max() <= max_used_kw


@pytest.mark.parametrize("step_length", [3, HORIZON_INTERVAL_COUNT])
@pytest.mark.parametrize(("site_count", "interval_count"), [(5, 400), (600, 1), (3000, 200)])
def test_no_site_is_shown_more_than_its_share_leaves(site_count, interval_count, step_length):
    grid = ScriptedGrid(limit_kw=10**8, sharing=SharingSettings(site_percent=1, beyond_hours=0))
    central, generator = grid.regions[CENTRAL], np.random.default_rng(0)
    limits_kw = generator.integers(90, 99, HORIZON_INTERVAL_COUNT // step_length) * 10**6
    commit_change(central, create_schedule(*limits_kw.tolist(), length=step_length))
    powers_kw = generator.integers(1, 20_000, site_count).tolist()
    for site_key, power_kw in enumerate(powers_kw):
        fields = {"site_key": site_key, "interval_count": interval_count}
        central.commit([grid.create_request(SOUTH, power_kw, FAR, **fields)])
        # A hold times out after 1,000 further requests.
        if site_key % 500 == 0:
            grid.exchange_messages()
    grid.exchange_messages()
    machine = central.machine
    hints = encode_hints(machine.arrays, [CENTRAL_TO_SOUTH], 1)
    table = HintTable(grid.time_ms, RING_LENGTH, [[], [], [(CENTRAL_TO_SOUTH,)]], hints)
    snapshot = CapacitySnapshot(table, create_alliance().topology)
    cells = machine.lines.ledger.cells[machine.lines.ledger.owned_indexes[CENTRAL_TO_SOUTH]]
    shares_kw = cells["limit_kw"][np.arange(FAR, FAR + interval_count) & RING_MASK] // 100
    call = ReadCapacity(destination=SOUTH, start_interval=FAR, interval_count=interval_count)

    for site_index, power_kw in enumerate(powers_kw):
        (route,) = snapshot.create_report(create_site(site_index), call).routes[SOUTH]

        errors_kw = shares_kw - power_kw - route.powers_kw
        # Rounding takes up to 10,000 kW.
        assert errors_kw.min() >= 0 and errors_kw.max() < 30_000


def read_power_of_idle_site(interval, quota_kw=None):
    """600 sites hold up to 9 of their 20 MW at FAR. From FAR + 9 on, their share is 5 MW."""
    grid = ScriptedGrid(limit_kw=10**7, sharing=SharingSettings(site_percent=1, beyond_hours=0))
    central = grid.regions[CENTRAL]
    for limit_kw, start in ((2 * 10**6, FAR), (500_000, FAR + 9)):
        commit_change(central, create_change(SetLimit, limit_kw=limit_kw, start_interval=start))
    if quota_kw is not None:
        commit_change(central, create_change(SetQuota, operator_index=1, quota_kw=quota_kw))
    for key in range(600):
        power_kw = 9000 if key < 3 else 1000
        fields = {"site_key": key, "interval_count": 1}
        central.commit([grid.create_request(SOUTH, power_kw, FAR, **fields)])
    grid.exchange_messages()
    hints = encode_hints(central.machine.arrays, [CENTRAL_TO_SOUTH], 2)
    table = HintTable(grid.time_ms, RING_LENGTH, [[], [], [(CENTRAL_TO_SOUTH,)]], hints)
    call = ReadCapacity(destination=SOUTH, start_interval=interval, interval_count=1)
    site = replace(create_site(600), operator_index=int(quota_kw is not None))
    report = CapacitySnapshot(table, create_alliance().topology).create_report(site, call)
    return report.routes[SOUTH][0].powers_kw[0]


def test_omitted_usage_does_not_lower_a_smaller_share():
    """Case `capacity_reads_zero_for_idle_site`."""
    assert read_power_of_idle_site(FAR + 9) == 5000


def test_site_that_holds_nothing_is_shown_its_whole_share():
    assert read_power_of_idle_site(FAR) == 20_000


@pytest.mark.parametrize("quota_kw", [400_000, 500_000, 10**6, 10**7, MAX_POWER_KW])
def test_site_share_does_not_lower_the_figure_under_a_quota(quota_kw):
    """Case `capacity_applies_share_under_quota`."""
    assert read_power_of_idle_site(FAR + 9, quota_kw) == min(quota_kw, 500_000)


def read_errors_of_sites(powers_kw, has_cached_peaks=False):
    """Sites of 14 operators hold `powers_kw` of their 20 MW, each in one of 100 intervals.

    Return by how much each site's figures are too low, by site and interval.
    """
    grid = ScriptedGrid(limit_kw=2 * 10**6, sharing=SharingSettings(site_percent=1, beyond_hours=0))
    central, expected_kw = grid.regions[CENTRAL], np.full((len(powers_kw), 100), 20_000)
    sites = [replace(create_site(x // 14), operator_index=x % 14) for x in range(len(powers_kw))]
    for index, (site, power_kw) in enumerate(zip(sites, powers_kw, strict=True)):
        site_key = site.operator_index << SITE_INDEX_BITS | site.site_index
        fields = {"site_key": site_key, "interval_count": 1}
        if power_kw:
            central.commit([grid.create_request(SOUTH, power_kw, FAR + index % 100, **fields)])
        expected_kw[index, index % 100] -= power_kw
        if index % 500 == 0:
            grid.exchange_messages()
    grid.exchange_messages()
    peaks = SitePeaks()
    for _ in range(4 * has_cached_peaks):
        peaks.refresh_slice(central.machine.lines.ledger)
    assert (len(peaks.peaks_kw) > 0) == has_cached_peaks
    hints = encode_hints(central.machine.arrays, [CENTRAL_TO_SOUTH], 14, peaks.peaks_kw)
    assert is_valid_hint(hints[CENTRAL_TO_SOUTH])
    table = HintTable(grid.time_ms, RING_LENGTH, [[], [], [(CENTRAL_TO_SOUTH,)]], hints)
    snapshot = CapacitySnapshot(table, create_alliance().topology)
    call = ReadCapacity(destination=SOUTH, start_interval=FAR, interval_count=100)
    return expected_kw - [snapshot.create_report(x, call).routes[SOUTH][0].powers_kw for x in sites]


@pytest.mark.parametrize("max_power_kw", [3000, 30_000])
@pytest.mark.parametrize("site_count", [1500, 5000])
def test_site_is_shown_its_share_less_at_most_its_own_peak(site_count, max_power_kw):
    generator = np.random.default_rng(0)
    powers_kw = generator.integers(-max_power_kw // 2, max_power_kw, site_count).clip(0, 20_000)

    errors_kw = read_errors_of_sites(powers_kw.tolist(), has_cached_peaks=site_count > 3072)

    assert errors_kw.min() >= 0
    # The levels take up to 1,334 kW, and rounding 1,000. More sites share the table's buckets.
    is_close = errors_kw.max(axis=1) <= powers_kw + 2334 * (powers_kw > 0)
    assert is_close.all() if site_count == 1500 else is_close.mean() > 0.4


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="a hint has room for 383 site ranges")
def test_site_is_shown_its_whole_share_outside_its_own_shifts():
    errors_kw = read_errors_of_sites([20_000] * 600)

    assert errors_kw.min() == 0
    with check_required_behavior():
        assert errors_kw.max() == 0


def retry_after_refusals(refusal_count):
    """Return the reason of a retry, before which another operator gets `refusal_count` refusals."""
    grid = ScriptedGrid()
    north = grid.regions[NORTH]
    send_offer(grid, 1000)
    book_sink(grid, 1000, interval_count=6)
    assert request_sink(grid, 1000, max_delay_intervals=9)["reason"] == Reason.CONTENDED
    request = grid.create_request(SOUTH, 1, sink=NAME, max_delay_intervals=9)
    for indexes in np.split(np.arange(refusal_count), max(refusal_count // 1000, 12)):
        fields = {"id_low": 2**40 + indexes, "site_key": 1 << SITE_INDEX_BITS | indexes}
        north.commit([change_fields(request.repeat(len(indexes)), **fields)])
        grid.exchange_messages()
    return Reason(request_sink(grid, 1000, max_delay_intervals=9)["reason"])


@pytest.mark.parametrize("refusal_count", [12, 12_000, 120_000])
def test_flexible_request_finds_a_later_start_of_a_sink_beside_other_refusals(refusal_count):
    """Case `evicted_votes_starve_flexible_request`."""
    assert retry_after_refusals(refusal_count) == Reason.NONE


def test_omitted_sites_share_few_accounts_and_are_shown_no_more_than_any_line_leaves():
    """Case `capacity_streams_saturate_gateway`. The two lines have independent bookings."""
    grid = ScriptedGrid(limit_kw=2 * 10**7, sharing=SharingSettings(site_percent=1, beyond_hours=0))
    powers_kw = np.random.default_rng(0).integers(1, 200_000, (2, 2000))
    hints = {}
    for source, counter, line_powers_kw in zip(
        (NORTH, CENTRAL), (NORTH_TO_CENTRAL, CENTRAL_TO_SOUTH), powers_kw.tolist(), strict=True
    ):
        region = grid.regions[source]
        for key, power_kw in enumerate(line_powers_kw):
            fields = {"site_key": key, "interval_count": 1}
            region.commit([grid.create_request(source + 1, power_kw, FAR + key % 50, **fields)])
            if key % 500 == 0:
                grid.exchange_messages()
        grid.exchange_messages()
        hints |= encode_hints(region.machine.arrays, [counter], 1)
    routes = [[], [], [(NORTH_TO_CENTRAL, CENTRAL_TO_SOUTH)]]
    table = HintTable(grid.time_ms, RING_LENGTH, routes, hints)
    snapshot = CapacitySnapshot(table, create_alliance().topology)
    sites = list(map(create_site, range(2000)))

    accounts = {snapshot.find_account(site, SOUTH) for site in sites}

    assert len(accounts - {(0, key) for key in snapshot._site_keys[SOUTH]}) <= 16
    for key, site in enumerate(sites):
        call = ReadCapacity(destination=SOUTH, start_interval=FAR + key % 50, interval_count=1)
        (shown_kw,) = snapshot.create_report(site, call).routes[SOUTH][0].powers_kw
        assert shown_kw <= 200_000 - powers_kw[:, key].max()
