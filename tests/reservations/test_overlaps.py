"""`overlap_mwh` is the part of a replaced shift's `held_mwh` that its replacement counts too."""

from datetime import timedelta
from itertools import pairwise

import numpy as np
import pytest

from cerise.client.export import ExportQuery
from cerise.protocol.codes import MAX_POWER_KW, Kind, Status
from cerise.protocol.control import ReadTotals, ScanShifts, SetLimit
from cerise.protocol.records import TERMS_DTYPE
from cerise.protocol.shifts import ShiftCodec, get_interval_start
from cerise.reservations.queries.jobs import create_job
from tests.reservations import scripted
from tests.reservations.exports import check_overlaps, check_totals, read_overlaps, read_totals
from tests.reservations.recovery import force_recovery, recover_without_loss, resend_records
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid
from tests.reservations.support import (
    CENTRAL,
    CENTRAL_TO_SOUTH,
    NORTH,
    NORTH_TO_CENTRAL,
    SOUTH,
    create_change,
    shrink_store,
)
from tests.reservations.test_attestation import (
    START,
    attest_line,
    book_hour,
    restore_from_sealed_files,
    set_minute,
)
from tests.reservations.test_settlement import advance_days

NAMES = ("held_mwh", "overlap_mwh")


def replace_shift(grid, base, power_kw=30_000, start_index=3, count=6, destination=SOUTH):
    """By default, half of the power of `book_hour` from its minute 15 to 45."""
    window = {"start_interval": START + start_index, "interval_count": count}
    north, destination = grid.regions[NORTH], grid.regions[destination]
    return grid.book_shift(north, destination, power_kw, replaces=base, **window)


def sum_totals(region, **conditions):
    return tuple(np.sum(list(read_totals(region.machine, NAMES, **conditions).values()), axis=0))


def sum_rows(grid, region, query=None, direction=None):
    query = query or ExportQuery()
    page = create_job(region.machine, ScanShifts(filter=query.create_filter(direction)))()
    table = query.create_table(ShiftCodec(grid.alliance.topology), page)
    sums = tuple(sum(table[name].to_pylist()) for name in NAMES)
    assert tuple(map(sum, query.measure_page(page)[1][-2:])) == pytest.approx(sums)
    return sums


def check_settlement(grid, held_mwh, overlap_mwh, regions=(NORTH, CENTRAL, SOUTH)):
    """Check the rows and totals of the source, and of each line that `regions` own or end."""
    directions = {NORTH: NORTH_TO_CENTRAL, CENTRAL: NORTH_TO_CENTRAL, SOUTH: CENTRAL_TO_SOUTH}
    views = [(NORTH, None), *((index, directions[index]) for index in regions)]
    expected = pytest.approx((held_mwh, overlap_mwh), abs=1e-4)
    for index, direction in views:
        region = grid.regions[index]
        assert sum_totals(region, direction=direction) == expected
        assert sum_rows(grid, region, direction=direction) == expected
        check_totals(region.machine)


def test_held_energy_excludes_that_of_the_replacement():
    grid = ScriptedGrid()
    _, central, south = grid.regions
    grid.book_shift(central, south, 300, replaces=grid.book_shift(central, south, 300))
    totals = create_job(central.machine, ReadTotals())().totals

    assert sum(total.held_mwh for total in totals) == 0.025
    assert sum(total.held_mwh - total.overlap_mwh for total in totals) == 0


@pytest.mark.parametrize(
    ("power_kw", "start_index", "count", "expected_mwh"),
    [
        (30_000, 3, 6, 15),
        (120_000, 3, 6, 30),
        (60_000, 2, 20, 50),
        (6, 11, 1, 0.0005),
        (60_000, 12, 2, 0),
    ],
)
def test_overlap_is_the_common_time_at_the_lower_power(power_kw, start_index, count, expected_mwh):
    grid = ScriptedGrid()
    base = book_hour(grid)
    set_minute(grid, 10)
    replace_shift(grid, base, power_kw, start_index, count)

    check_settlement(grid, 50, expected_mwh)


@pytest.mark.parametrize("is_sealed", [False, True])
@pytest.mark.parametrize("is_attested", [False, True])
@pytest.mark.parametrize(("release_minute", "expected_mwh"), [(18, 1), (32, 8), (50, 14.5)])
def test_overlap_lasts_from_the_acceptance_to_the_release(
    release_minute, expected_mwh, is_attested, is_sealed
):
    grid = ScriptedGrid()
    base = book_hour(grid)
    set_minute(grid, 16)
    replace_shift(grid, base)
    if is_sealed:
        restore_from_sealed_files(grid)

    set_minute(grid, release_minute)
    for owner in (CENTRAL, NORTH) if is_attested else ():
        attest_line(grid, owner, base)
    response = grid.decide(grid.regions[NORTH], base, Kind.ACKNOWLEDGE_REVOCATION)
    if is_sealed:
        restore_from_sealed_files(grid)

    assert response["limiting_interval"] == 0
    check_settlement(grid, release_minute - 16, expected_mwh)


def test_periods_add_up_whether_or_not_they_cut_intervals():
    grid = ScriptedGrid()
    north, base = grid.regions[NORTH], book_hour(grid)
    set_minute(grid, 10)
    replace_shift(grid, base)
    set_minute(grid, 42)
    grid.decide(north, base, Kind.ACKNOWLEDGE_REVOCATION)
    times = [get_interval_start(START) + timedelta(minutes=x) for x in (0, 13, 17, 41, 44, 60)]

    rows = [sum_rows(grid, north, ExportQuery(start=x, end=y))[1] for x, y in pairwise(times)]
    totals = [
        sum_totals(north, start_interval=START + x, end_interval=START + y)[1]
        for x, y in pairwise((0, 3, 4, 8, 12))
    ]

    assert rows == pytest.approx([0, 1, 12, 0.5, 0])
    assert totals == pytest.approx([0, 2.5, 10, 1])


def test_overlap_remains_if_the_replacement_is_cancelled_first():
    grid = ScriptedGrid()
    replacement = replace_shift(grid, book_hour(grid))
    grid.decide(grid.regions[NORTH], replacement, Kind.CANCEL)

    check_settlement(grid, 60, 15)


def test_overlap_needs_every_line_of_the_old_route():
    shorter, longer = ScriptedGrid(), ScriptedGrid()
    replace_shift(shorter, book_hour(shorter), destination=CENTRAL)
    replace_shift(longer, longer.book_shift(*longer.regions[:2], 60_000, interval_count=12))

    check_settlement(shorter, 60, 0)
    check_settlement(longer, 60, 15, regions=(NORTH, CENTRAL))


def test_totals_keep_the_overlap_after_retention_and_a_recovery():
    grid = ScriptedGrid()
    north, base = grid.regions[NORTH], book_hour(grid)
    replace_shift(grid, base)
    set_minute(grid, 25)
    grid.decide(north, base, Kind.ACKNOWLEDGE_REVOCATION)
    for _ in range(9):
        advance_days(grid, 1)
    assert read_overlaps(north.machine) == {}

    force_recovery(north, None)
    resend_records(grid)

    for region in grid.regions:
        assert sum_totals(region, direction=CENTRAL_TO_SOUTH) == (25, 5)


@pytest.mark.parametrize("lost_region", [NORTH, CENTRAL, SOUTH])
@pytest.mark.parametrize("saved_step_count", range(4))
@pytest.mark.parametrize("is_released", [False, True])
def test_recovery_restores_the_overlap(lost_region, saved_step_count, is_released):
    grid = ScriptedGrid()
    region = grid.regions[lost_region]
    backups = [None, region.take_snapshot()]
    base = book_hour(grid)
    backups.append(region.take_snapshot())
    replace_shift(grid, base)
    backups.append(region.take_snapshot())
    set_minute(grid, 25)
    if is_released:
        grid.decide(grid.regions[NORTH], base, Kind.ACKNOWLEDGE_REVOCATION)

    force_recovery(region, backups[saved_step_count])
    resend_records(grid)

    check_settlement(grid, *((25, 5) if is_released else (60, 15)))


@pytest.mark.parametrize("is_base_id_later", [False, True])
@pytest.mark.parametrize("base_destination", [CENTRAL, SOUTH])
@pytest.mark.parametrize("informed_region", [None, CENTRAL, SOUTH])
@pytest.mark.parametrize("saved_step_count", range(3))
def test_recovery_derives_the_overlap_of_an_acceptance_that_was_not_sent(
    saved_step_count, informed_region, base_destination, is_base_id_later
):
    grid = ScriptedGrid()
    north, central, south = grid.regions
    base = grid.create_request(base_destination, 60_000, interval_count=12)
    grid.time_ms -= 2 * is_base_id_later
    replacement = grid.create_request(SOUTH, 30_000, START + 3, 6, replaces=base)
    grid.time_ms += 2
    north.submit(base)
    backups = [None, north.take_snapshot()]
    grid.exchange_messages()
    backups.append(north.take_snapshot())
    north.submit(replacement)
    for participant in (central, south):
        north.send_to(participant)
    for participant in (central, south):
        participant.send_to(north)
    assert north.get_last_response(replacement)["status"] == Status.ACCEPTED
    if informed_region is not None:
        north.send_to(grid.regions[informed_region])

    force_recovery(north, backups[saved_step_count])
    resend_records(grid)

    check_settlement(grid, 60, 15, regions=range(base_destination + 1))


def test_recovery_restores_the_largest_options_and_overlap():
    grid = ScriptedGrid(limit_kw=MAX_POWER_KW)
    north, _, south = grid.regions
    window = {"start_interval": START_INTERVAL, "end_interval": START_INTERVAL + 570}
    north.commit(changes=[create_change(SetLimit, NORTH_TO_CENTRAL, limit_kw=0, **window)])
    options = {"start_interval": START_INTERVAL, "interval_count": 4, "max_delay_intervals": 573}
    base = grid.book_shift(north, south, MAX_POWER_KW, **options)
    replace_shift(grid, base, MAX_POWER_KW, 569, 2)
    expected_terms = create_job(north.machine, ScanShifts())().terms
    assert np.frombuffer(expected_terms, TERMS_DTYPE)["latest_start_interval"][0] > START + 570

    force_recovery(north, None)
    resend_records(grid)

    assert create_job(north.machine, ScanShifts())().terms == expected_terms
    for region in grid.regions:
        assert list(read_overlaps(region.machine).values()) == [(MAX_POWER_KW, START + 569, 2)]
        check_overlaps(region.machine)


def test_replacement_of_version_5_has_no_overlap(monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(scripted, "FORMAT_VERSION", 5)
        grid = ScriptedGrid()
        base = book_hour(grid)
        replace_shift(grid, base)
        restore_from_sealed_files(grid)
        check_settlement(grid, 60, 0)
    set_minute(grid, 25)
    grid.decide(grid.regions[NORTH], base, Kind.ACKNOWLEDGE_REVOCATION)

    recover_without_loss(grid, grid.regions[NORTH])

    check_settlement(grid, 25, 0)


def create_pair(grid, base_destination, is_base_id_later):
    base = grid.create_request(base_destination, 60_000, interval_count=12)
    grid.time_ms -= 2 * is_base_id_later
    replacement = grid.create_request(SOUTH, 30_000, START + 3, 6, replaces=base)
    grid.time_ms += 2
    return base, replacement


def recover_north(grid, backup, first_reporter):
    north = grid.regions[NORTH]
    force_recovery(north, backup)
    resend_records(grid, [grid.regions[CENTRAL + SOUTH - first_reporter]])
    for _ in range(2):
        resend_records(grid)


@pytest.mark.parametrize("is_base_id_later", [False, True])
@pytest.mark.parametrize("base_destination", [CENTRAL, SOUTH])
@pytest.mark.parametrize("first_reporter", [CENTRAL, SOUTH])
@pytest.mark.parametrize("saved_step_count", range(3))
def test_recovery_derives_the_overlap_if_a_peer_has_only_the_acceptance(
    saved_step_count, first_reporter, base_destination, is_base_id_later
):
    grid = ScriptedGrid()
    north, central, south = grid.regions
    base, replacement = create_pair(grid, base_destination, is_base_id_later)
    north.submit(base)
    backups = [None, north.take_snapshot()]
    grid.exchange_messages()
    backups.append(north.take_snapshot())
    north.submit(replacement)
    for participant in (central, south):
        north.send_to(participant)
    for participant in (central, south):
        participant.send_to(north)
    south.commit(chunks=[north.create_chunk(south, 1)])
    with shrink_store():
        for participant in (central, south):
            participant.restore_snapshot(participant.take_snapshot())

    recover_north(grid, backups[saved_step_count], first_reporter)

    check_settlement(grid, 60, 15, regions=range(base_destination + 1))


@pytest.mark.parametrize("is_released", [False, True])
@pytest.mark.parametrize("is_base_id_later", [False, True])
@pytest.mark.parametrize("base_destination", [CENTRAL, SOUTH])
@pytest.mark.parametrize("first_reporter", [CENTRAL, SOUTH])
@pytest.mark.parametrize("saved_step_count", range(3))
def test_recovery_adds_no_overlap_to_a_replacement_of_version_5(
    monkeypatch, saved_step_count, first_reporter, base_destination, is_base_id_later, is_released
):
    with monkeypatch.context() as patch:
        patch.setattr(scripted, "FORMAT_VERSION", 5)
        grid = ScriptedGrid()
        north, backups = grid.regions[NORTH], [None]
        base, replacement = create_pair(grid, base_destination, is_base_id_later)
        for request in (base, replacement):
            assert grid.decide(north, request)["status"] == Status.ACCEPTED
            backups.append(north.take_snapshot())
    set_minute(grid, 25)
    if is_released:
        grid.decide(north, base, Kind.ACKNOWLEDGE_REVOCATION)

    recover_north(grid, backups[saved_step_count], first_reporter)

    check_settlement(grid, 25 if is_released else 60, 0, regions=range(base_destination + 1))
