"""The default share of a line direction for an operator and for a site."""

import pytest

from cerise.config.sharing import SharingSettings
from cerise.protocol.codes import INTERVAL_MS, Kind, Reason
from cerise.protocol.control import SetQuota
from cerise.reservations.capacity.site_usage import count_site_rows
from cerise.reservations.state.batch import create_configuration
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid
from tests.reservations.support import CENTRAL_TO_SOUTH, SOUTH, create_alliance, create_change

# The first interval that starts more than 6 hours ahead.
FAR = START_INTERVAL + 73


def create_grid(**settings):
    return ScriptedGrid(limit_kw=100, sharing=SharingSettings(**settings))


def book_maximum_kw(grid, region, interval, **options):
    response = grid.decide(
        region, grid.create_request(SOUTH, 999, interval, min_power_kw=1, **options)
    )
    assert response["reason"] in (Reason.NONE, Reason.QUOTA)
    return 0 if response["reason"] else response["power_kw"]


def test_operator_holds_its_share_far_ahead_and_everything_nearer():
    grid = create_grid(operator_percent=50)
    north, central, _ = grid.regions

    assert [book_maximum_kw(grid, central, interval) for interval in (FAR - 1, FAR, FAR)] == [
        100,
        50,
        0,
    ]
    in_transit = grid.decide(north, grid.create_request(SOUTH, 1, FAR))
    assert in_transit[["reason", "limiting_direction"]].item() == (Reason.QUOTA, CENTRAL_TO_SOUTH)
    grid.book_shift(central, grid.regions[SOUTH], 20, start_interval=FAR, operator_index=1)
    grid.time_ms += INTERVAL_MS
    assert book_maximum_kw(grid, central, FAR) == 30


def test_quota_overrides_both_shares_until_it_is_removed():
    grid = create_grid(operator_percent=50, site_percent=10)
    central = grid.regions[1]

    for interval, (quota_kw, expected_kw) in enumerate([(80, 80), (5, 5), (None, 10)], FAR):
        central.commit(changes=[create_change(SetQuota, operator_index=0, quota_kw=quota_kw)])
        assert book_maximum_kw(grid, central, interval) == expected_kw


def test_each_site_has_its_own_share_across_restarts_and_cancellations():
    grid = create_grid(operator_percent=50, site_percent=20)
    north, central, south = grid.regions
    first = grid.book_shift(north, south, 15, start_interval=FAR, site_key=9)
    assert [book_maximum_kw(grid, central, FAR, site_key=key) for key in (9, 3, 5)] == [5, 20, 10]

    central.restore_snapshot(central.take_snapshot())
    grid.decide(north, first, Kind.CANCEL)

    assert [book_maximum_kw(grid, central, FAR, site_key=key) for key in (3, 5, 9)] == [0, 10, 5]


def test_replacement_counts_once_toward_the_shares():
    grid = create_grid(operator_percent=50, site_percent=20)
    north, _, south = grid.regions
    old = grid.book_shift(north, south, 15, start_interval=FAR)

    grid.book_shift(north, south, 18, start_interval=FAR, replaces=old)

    assert book_maximum_kw(grid, north, FAR) == 2


def test_rows_of_sites_without_bookings_are_freed():
    grid = create_grid(site_percent=2)
    _, central, south = grid.regions
    shifts = [
        grid.book_shift(central, south, 1, start_interval=FAR + 1, site_key=key)
        for key in range(30, 0, -1)
    ]
    for shift in shifts[:-2]:
        central.submit(shift, Kind.CANCEL)

    grid.time_ms += INTERVAL_MS
    central.commit()

    assert count_site_rows(central.machine.lines.ledger) == 2
    assert [book_maximum_kw(grid, central, FAR + 1, site_key=key) for key in (1, 2, 3)] == [1, 1, 2]


def apply_sharing(grid, **settings):
    revision = grid.regions[0].machine.configuration.revision + 1
    alliance = create_alliance(revision=revision, sharing=SharingSettings(**settings))
    for region in grid.regions:
        region.commit(configuration=create_configuration(alliance, region.index))


@pytest.mark.parametrize("is_sealed", [False, True])
@pytest.mark.parametrize("settings", [{}, {"site_percent": 20, "beyond_hours": 12}])
def test_new_site_share_counts_earlier_shifts(settings, is_sealed):
    grid = create_grid(**settings)
    north, central, south = grid.regions
    earlier = grid.book_shift(north, south, 15, start_interval=FAR)
    grid.book_shift(central, south, 50, start_interval=FAR + 1)
    if is_sealed:
        central.restore_snapshot(central.take_snapshot())

    apply_sharing(grid, site_percent=20)

    assert [book_maximum_kw(grid, central, interval) for interval in (FAR, FAR + 1)] == [5, 0]
    grid.decide(north, earlier, Kind.CANCEL)
    assert book_maximum_kw(grid, central, FAR) == 15


def test_new_site_share_counts_a_replacement_once_and_a_hold():
    grid = create_grid()
    north, central, south = grid.regions
    base = grid.book_shift(north, south, 15, start_interval=FAR, interval_count=2)
    grid.book_shift(north, south, 12, start_interval=FAR + 1, interval_count=2, replaces=base)
    central.submit(grid.create_request(SOUTH, 1, FAR, 3))
    central.take_snapshot()

    apply_sharing(grid, site_percent=20)

    assert [book_maximum_kw(grid, central, FAR + offset) for offset in range(3)] == [4, 4, 7]
    grid.decide(north, base, Kind.ACKNOWLEDGE_REVOCATION)
    assert [book_maximum_kw(grid, central, FAR + offset) for offset in range(3)] == [15, 3, 0]


def test_restored_site_share_counts_the_changes_since_its_removal():
    grid = create_grid(site_percent=20)
    _, central, south = grid.regions
    cancelled = grid.book_shift(central, south, 15, start_interval=FAR)
    grid.book_shift(central, south, 1, start_interval=FAR)
    apply_sharing(grid)
    grid.decide(central, cancelled, Kind.CANCEL)
    grid.book_shift(central, south, 2, start_interval=FAR)

    apply_sharing(grid, site_percent=20)

    assert book_maximum_kw(grid, central, FAR) == 17


def test_version_5_counts_the_shifts_that_version_4_omitted(monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr("tests.reservations.scripted.FORMAT_VERSION", 4)
        grid = create_grid()
        _, central, south = grid.regions
        grid.book_shift(central, south, 15, start_interval=FAR, interval_count=2)
        apply_sharing(grid, site_percent=20)
        assert book_maximum_kw(grid, central, FAR) == 20

    assert book_maximum_kw(grid, central, FAR + 1) == 5
